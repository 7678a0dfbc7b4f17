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
use tributary_upstream::{Lsn, Snapshot};

use crate::survey::Probe;

/// Those of all copies.
#[derive(Default)]
pub struct Transitions {
    /// Oldest first.
    lists: BTreeMap<TableId, VecDeque<Transition>>,
    /// No copy's columns have changed beyond this place in the log. `None` before the first survey.
    last: Option<Lsn>,
}

struct Transition {
    /// The definitions before and after.
    ends: [Relation; 2],
    snapshot: Snapshot,
    /// A cut that is asked for after this shows all that the snapshot does.
    noted: Instant,
}

impl Transitions {
    /// For each survey, with every copy as the catalog had it and as the survey has found it.
    pub fn note<'a>(&mut self, copies: impl Iterator<Item = [&'a Followed; 2]>, probe: &Probe) {
        self.last.get_or_insert(probe.inserted);
        for both in copies.filter(|[a, b]| a.relation.attributes != b.relation.attributes) {
            let (ends, snapshot) = (both.map(|it| it.relation.clone()), probe.snapshot.clone());
            let transition = Transition { ends, snapshot, noted: Instant::now() };
            self.lists.entry(both[1].id).or_default().push_back(transition);
            self.last = Some(probe.inserted);
        }
    }

    /// Whether every copy has had the columns that it has since this `place` in the log.
    pub fn are_all_before(&self, place: Lsn) -> bool {
        self.last.is_some_and(|last| last <= place)
    }

    /// The known definitions that the transaction `xid` may have written under.
    pub fn definitions<'a>(&'a self, followed: &'a Followed, xid: u32) -> &'a [Relation] {
        let first =
            self.lists.get(&followed.id).into_iter().flatten().find(|it| it.snapshot.shows(xid));
        first.map_or(std::slice::from_ref(&followed.relation), |it| &it.ends)
    }

    /// Forgets those that were noted before the last cut that was `reached` was asked for.
    pub fn pass(&mut self, reached: Instant) {
        self.lists.retain(|_, list| {
            list.retain(|it| it.noted >= reached);
            !list.is_empty()
        });
    }

    /// Those of the copies that have none left.
    pub fn settled(&self, copies: &BTreeSet<TableId>) -> BTreeSet<TableId> {
        copies.iter().copied().filter(|id| !self.lists.contains_key(id)).collect()
    }
}
