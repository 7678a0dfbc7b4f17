//! What is left of a node's groups, and how they are restarted once a loss has been accepted.
//!
//! Invariant: nothing here changes a replica unless its node [accepts a loss](crate::Options).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};
use tributary_host::Address;

use crate::shared::Shared;
use crate::{EntryId, GroupId, Obstacle, Replicas, notes};

/// What a node has of one group.
#[derive(Default, Serialize, Deserialize)]
pub struct Remains {
    /// There is a state in the store, or an entry in the log.
    pub has_data: bool,
    /// Where its log ends, if the replica is open.
    pub logged: Option<EntryId>,
    /// It is open, and does not wait for a snapshot that only a working group could send.
    pub takes_entries: bool,
    /// See [`Status`](crate::Status).
    pub voters: Vec<Address>,
    pub leads: bool,
    /// It takes no part in elections, since the voters' logs fall short.
    pub gives_way: bool,
    /// An operator has [said](Replicas::trust_disk) that it is not to wait for missing nodes.
    pub is_trusted: bool,
}

impl Replicas {
    /// Of every group that is open, or of which the disk has anything.
    pub fn remains(&self) -> tributary_store::Result<BTreeMap<GroupId, Remains>> {
        let log = &*self.node.log;
        let logged = notes::groups(log).into_iter().filter(|id| log.last_index(*id).is_some());
        let stored = |id| (id, Remains { has_data: true, ..Remains::default() });
        let mut all = BTreeMap::from_iter(logged.chain(self.in_store()?).map(stored));
        for (id, group) in self.node.groups.lock().iter() {
            let (it, status) = (all.entry(*id).or_default(), group.status.borrow());
            // Its log's end is zero for as long as it is being opened.
            it.logged = Some(*group.logged.lock()).filter(|end| end.index > 0 || !it.has_data);
            it.takes_entries = it.has_data || group.floor.load(Relaxed) == 0;
            (it.voters, it.leads) = (status.voters.clone(), status.leading);
            it.gives_way = self.accepts_loss() && *group.obstacle.lock() == Some(Obstacle::Loss);
            it.is_trusted = group.is_trusted.load(Relaxed);
        }
        Ok(all)
    }

    /// Has a replica take itself for its group's only member. It must have the best log that is left,
    /// and no other may be told the same.
    pub fn go_on_alone(&self, group: GroupId) {
        self.salvageable(group).into_iter().for_each(|it| it.goes_alone.store(true, Relaxed));
    }

    /// Has a replica that has no vote, and a better log than the voters, give them that log.
    pub fn bequeath(&self, group: GroupId) {
        self.salvageable(group).into_iter().for_each(|it| it.bequeaths.store(true, Relaxed));
    }

    /// Lets a replica that was opened [from](Self::open_from) a later floor take a snapshot of this one.
    pub fn lower_floor(&self, group: GroupId, floor: u64) {
        let group =
            self.node.groups.lock().get(&group).filter(|_| self.node.has_accepted_loss()).cloned();
        group.into_iter().for_each(|it| _ = it.floor.fetch_min(floor, Relaxed));
    }

    fn salvageable(&self, group: GroupId) -> Option<Arc<Shared>> {
        self.node.groups.lock().get(&group).filter(|_| self.accepts_loss()).cloned()
    }
}
