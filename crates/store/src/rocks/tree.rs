//! A tree of two levels whose copies share all that neither has changed.
//!
//! Each item stands for the keys from its *fence* up to the next item's. It is searched from cold, by a
//! thread that has just woken, so what counts is how many loads wait for one another: about two in
//! each level. A library's persistent map took as long as all the rest of a write.
//!
//! Invariants: no branch is empty. The first item of a level stands for all the lesser keys that reach
//! it, whatever its fence, and the other fences ascend.

use std::ops::Range;
use std::sync::Arc;

use crate::prefetch_all;

/// A write buffer then has some hundreds of branches at most.
const BRANCH_ITEMS: usize = 64;

/// A key's first bytes as a number, which rises or stays as keys do.
fn head(key: &[u8]) -> u128 {
    u128::from_be_bytes(crate::padded(key))
}

#[derive(Clone)]
struct Level<T> {
    /// Of the fences, which are seldom needed besides.
    heads: Vec<u128>,
    items: Vec<(Arc<[u8]>, T)>,
}

impl<T> Default for Level<T> {
    fn default() -> Self {
        Self { heads: Vec::new(), items: Vec::new() }
    }
}

impl<T> Level<T> {
    /// The item that stands for `key`. The first fence is never asked.
    fn find(&self, key: &[u8]) -> usize {
        let (head, heads) = (head(key), self.heads.get(1..).unwrap_or_default());
        prefetch_all(&heads[..heads.len().min(BRANCH_ITEMS)]);
        let below = heads.partition_point(|it| *it < head);
        if heads.get(below) != Some(&head) {
            return below;
        }
        below + self.items[1 + below..].partition_point(|(fence, _)| **fence <= *key)
    }

    /// The items that stand for some of `start..end`.
    fn span(&self, start: &[u8], end: &[u8]) -> Range<usize> {
        self.find(start)..self.items.len().min(self.find(end) + 1)
    }

    fn around(&self, start: &[u8], end: &[u8]) -> impl DoubleEndedIterator<Item = &T> {
        self.items[self.span(start, end)].iter().map(|(_, item)| item)
    }

    /// Puts it after the item that has stood for `fence`.
    fn insert(&mut self, fence: Arc<[u8]>, item: T) {
        let at = self.items.len().min(self.find(&fence) + 1);
        self.heads.insert(at, head(&fence));
        self.items.insert(at, (fence, item));
    }

    fn remove(&mut self, at: usize) {
        self.heads.remove(at);
        self.items.remove(at);
    }
}

#[derive(Clone)]
pub struct Tree<T>(Arc<Level<Arc<Level<T>>>>);

impl<T> Default for Tree<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Clone> Tree<T> {
    /// The item that stands for `key`, unless there are none.
    pub fn get(&self, key: &[u8]) -> Option<&T> {
        let (_, branch) = self.0.items.get(self.0.find(key))?;
        Some(&branch.items[branch.find(key)].1)
    }

    pub fn get_mut(&mut self, key: &[u8]) -> Option<&mut T> {
        let at = self.0.find(key);
        let (_, branch) = Arc::make_mut(&mut self.0).items.get_mut(at)?;
        let at = branch.find(key);
        Some(&mut Arc::make_mut(branch).items[at].1)
    }

    pub fn all(&self) -> impl Iterator<Item = &T> {
        self.0.items.iter().flat_map(|(_, branch)| &branch.items).map(|(_, item)| item)
    }

    /// The items that stand for some of `start..end`, in order.
    pub fn around(&self, start: &[u8], end: &[u8]) -> impl DoubleEndedIterator<Item = &T> {
        self.0.around(start, end).flat_map(|branch| branch.around(start, end))
    }

    /// Gives `item` the keys from `fence` on of the item that has stood for them, or all if it is the first.
    pub fn insert(&mut self, fence: &[u8], item: T) {
        let root = Arc::make_mut(&mut self.0);
        if root.items.is_empty() {
            root.insert(Arc::default(), Arc::default());
        }
        let at = root.find(fence);
        let branch = Arc::make_mut(&mut root.items[at].1);
        branch.insert(fence.into(), item);
        if branch.items.len() == BRANCH_ITEMS {
            let heads = branch.heads.split_off(BRANCH_ITEMS / 2);
            let items = branch.items.split_off(BRANCH_ITEMS / 2);
            root.insert(items[0].0.clone(), Arc::new(Level { heads, items }));
        }
    }

    /// Removes the item that stands for `key`, which leaves its keys to a neighbour.
    pub fn remove(&mut self, key: &[u8]) {
        let (at, root) = (self.0.find(key), Arc::make_mut(&mut self.0));
        let branch = Arc::make_mut(&mut root.items[at].1);
        branch.remove(branch.find(key));
        if branch.items.is_empty() {
            root.remove(at);
        }
    }

    /// Frees it branch by branch, calling `step` in between.
    pub fn dismantle(self, mut step: impl FnMut()) {
        Arc::into_inner(self.0).into_iter().flat_map(|root| root.items).for_each(|_| step());
    }
}
