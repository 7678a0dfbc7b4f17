//! Which definitions a change in the stream can have been made under.
//!
//! The catalog is ahead of the stream, so the follower notes each *transition* that a survey finds. Changing a
//! table's columns waits for its writers and keeps them out. So a commit that a survey does not show wrote under
//! that survey's definition or a later one, and one that it shows, under that or an earlier one.
//!
//! Invariant: a transition is kept until all that its survey shows has been applied.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tokio::time::Instant;
use tributary_schema::{Followed, Relation, TableId};
use tributary_upstream::Snapshot;

/// For each copy, oldest first.
#[derive(Default)]
pub struct Transitions(BTreeMap<TableId, VecDeque<Transition>>);

struct Transition {
    /// The definitions before and after.
    ends: [Relation; 2],
    snapshot: Snapshot,
    /// A cut that is asked for after this shows all that the snapshot does.
    noted: Instant,
}

impl Transitions {
    /// For a copy as the catalog had it, and as a survey with this snapshot has found it.
    pub fn note(&mut self, before: &Followed, now: &Followed, snapshot: &Snapshot) {
        if before.relation.attributes != now.relation.attributes {
            let (ends, snapshot) = ([before, now].map(|it| it.relation.clone()), snapshot.clone());
            self.0.entry(now.id).or_default().push_back(Transition {
                ends,
                snapshot,
                noted: Instant::now(),
            });
        }
    }

    /// The known definitions that the transaction `xid` may have written under.
    pub fn definitions<'a>(&'a self, followed: &'a Followed, xid: u32) -> &'a [Relation] {
        let first =
            self.0.get(&followed.id).into_iter().flatten().find(|it| it.snapshot.shows(xid));
        first.map_or(std::slice::from_ref(&followed.relation), |it| &it.ends)
    }

    /// Forgets those that were noted before the last cut that was `reached` was asked for.
    pub fn pass(&mut self, reached: Instant) {
        self.0.retain(|_, list| {
            list.retain(|it| it.noted >= reached);
            !list.is_empty()
        });
    }

    /// Those of the copies that have none left.
    pub fn settled(&self, copies: &BTreeSet<TableId>) -> BTreeSet<TableId> {
        copies.iter().copied().filter(|id| !self.0.contains_key(id)).collect()
    }
}
