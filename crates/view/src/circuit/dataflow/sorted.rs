//! A sequence in an order of its user's choosing, in which one item comes or goes in about the same
//! time whatever its length.
//!
//! Nearly all are short, and are one small vector. A long one is a list of runs, so that an insertion
//! moves one run's tail. A B-tree would need its items to know their order, which rows do not, and
//! costs an allocation for the first item.
//!
//! Invariant: no run is empty.

use std::cmp::Ordering;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// A run that grows longer is cut in two.
const LONGEST_RUN: usize = 128;

#[derive(Debug)]
pub enum Sorted<T> {
    /// It may be long until it is first changed, since most that a fill makes never are.
    Flat(SmallVec<[T; 1]>),
    Runs {
        runs: Vec<Vec<T>>,
        length: usize,
    },
}

/// Where an item is or would go, until the sequence is next changed.
#[derive(Clone, Copy)]
pub struct At {
    run: usize,
    index: usize,
}

impl At {
    pub const START: At = At { run: 0, index: 0 };
}

impl<T> Default for Sorted<T> {
    fn default() -> Self {
        Self::Flat(SmallVec::new())
    }
}

impl<T> FromIterator<T> for Sorted<T> {
    /// The items must be in order.
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Self::Flat(items.into_iter().collect())
    }
}

impl<T> Sorted<T> {
    pub fn len(&self) -> usize {
        match self {
            Self::Flat(items) => items.len(),
            Self::Runs { length, .. } => *length,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> + Clone {
        let (flat, runs): (&[T], &[Vec<T>]) = match self {
            Self::Flat(items) => (items, &[]),
            Self::Runs { runs, .. } => (&[], runs),
        };
        flat.iter().chain(runs.iter().flatten())
    }

    /// The caller must keep the items in order.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        let (flat, runs): (&mut [T], &mut [Vec<T>]) = match self {
            Self::Flat(items) => (items, &mut []),
            Self::Runs { runs, .. } => (&mut [], runs),
        };
        flat.iter_mut().chain(runs.iter_mut().flatten())
    }

    /// A binary search. `compare` says how an item compares with the one that is wanted.
    pub fn find(&self, mut compare: impl FnMut(&T) -> Ordering) -> Result<At, At> {
        let (run, items): (_, &[T]) = match self {
            Self::Flat(items) => (0, items),
            Self::Runs { runs, .. } => {
                let is_before = |run: &Vec<T>| run.last().is_some_and(|it| compare(it).is_lt());
                let run = runs[..runs.len() - 1].partition_point(is_before);
                (run, &runs[run])
            }
        };
        let at = |index| At { run, index };
        items.binary_search_by(compare).map(at).map_err(at)
    }

    pub fn get(&self, At { run, index }: At) -> &T {
        match self {
            Self::Flat(items) => &items[index],
            Self::Runs { runs, .. } => &runs[run][index],
        }
    }

    pub fn get_mut(&mut self, At { run, index }: At) -> &mut T {
        match self {
            Self::Flat(items) => &mut items[index],
            Self::Runs { runs, .. } => &mut runs[run][index],
        }
    }

    pub fn insert(&mut self, At { run, index }: At, item: T) {
        match self {
            Self::Flat(items) => items.insert(index, item),
            Self::Runs { runs, length } => {
                runs[run].insert(index, item);
                *length += 1;
                if runs[run].len() > LONGEST_RUN {
                    let tail = runs[run].split_off(LONGEST_RUN / 2);
                    runs[run].shrink_to_fit();
                    runs.insert(run + 1, tail);
                }
            }
        }
        self.cut_into_runs();
    }

    pub fn remove(&mut self, At { run, index }: At) -> T {
        let item = match self {
            Self::Flat(items) => items.remove(index),
            Self::Runs { runs, length } => {
                let item = runs[run].remove(index);
                *length -= 1;
                if *length == 0 {
                    *self = Self::default();
                } else if runs[run].is_empty() {
                    runs.remove(run);
                }
                item
            }
        };
        self.cut_into_runs();
        item
    }

    fn cut_into_runs(&mut self) {
        let length = self.len();
        if let Self::Flat(items) = self
            && length > LONGEST_RUN
        {
            let mut items = std::mem::take(items).into_iter();
            let run = |_| items.by_ref().take(LONGEST_RUN / 2).collect();
            let runs = (0..length.div_ceil(LONGEST_RUN / 2)).map(run).collect();
            *self = Self::Runs { runs, length };
        }
    }
}

impl<T: Serialize> Serialize for Sorted<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Flat(items) => items.serialize(serializer),
            Self::Runs { .. } => self.iter().collect::<Vec<_>>().serialize(serializer),
        }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Sorted<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut sorted = Self::Flat(SmallVec::deserialize(deserializer)?);
        sorted.cut_into_runs();
        Ok(sorted)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_holds_what_a_set_does_as_it_grows_long_and_empties() {
        let rng = &mut StdRng::seed_from_u64(0);
        let mut model: BTreeSet<u32> = (0..1000).step_by(3).collect();
        let mut sorted: Sorted<u32> = model.iter().copied().collect();
        for step in 0..40_000 {
            let (item, is_growing) = (rng.random_range(0..1000), step / 10_000 % 2 == 0);
            match sorted.find(|held| held.cmp(&item)) {
                Err(gap) if is_growing && model.insert(item) => sorted.insert(gap, item),
                Ok(at) if !is_growing && model.remove(&item) => assert_eq!(sorted.remove(at), item),
                found => assert_eq!(found.is_ok(), model.contains(&item)),
            }
            if step % 500 == 0 {
                assert!(sorted.iter().eq(&model) && sorted.len() == model.len());
            }
        }
    }
}
