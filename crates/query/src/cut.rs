//! Guards that ask a shard's leader what has been done to a row since an epoch. Values cannot show that
//! a row has moved to another key, has a new child, or was changed and changed back.
//!
//! Invariant: a guard passes only if the leader knows that nothing of the kind has happened.

use std::collections::BTreeMap;
use std::sync::Arc;

use tributary_epoch::{Cluster, Epoch, Membership, Position, ShardId};
use tributary_schema::{Table, TableId};
use tributary_shard::{Disturbance, Expect, Op, Since, Verb};
use tributary_value::{Row, Value, key};

/// Where one epoch is in the shards' logs.
#[derive(Clone)]
pub(crate) struct Cut {
    cluster: Cluster,
    membership: Arc<Membership>,
    epoch: Epoch,
    known: BTreeMap<ShardId, Since>,
}

impl Cut {
    pub fn new(cluster: &Cluster, epoch: Epoch) -> Self {
        let membership = Arc::clone(&cluster.membership());
        Self { cluster: cluster.clone(), membership, epoch, known: BTreeMap::new() }
    }

    /// With every shard's place worked out at once, since a search may outlast this node's memory of the epoch.
    pub fn of_all(cluster: &Cluster, epoch: Epoch) -> Self {
        let mut cut = Self::new(cluster, epoch);
        cut.membership.clone().shards().for_each(|shard| _ = cut.of_shard(shard.id));
        cut
    }

    /// Works out the place of the shard that has `hash`, since a wait may outlast this node's memory of the epoch.
    pub fn remember(&mut self, hash: u32) {
        self.of_shard(self.membership.shard_of(hash));
    }

    /// If the shard is younger than the epoch, or this node has forgotten the epoch, it is the start
    /// of the log, since which everything has happened.
    fn of_shard(&mut self, shard: ShardId) -> Since {
        let epoch = self.epoch;
        *self.known.entry(shard).or_insert_with(|| match self.cluster.moment(shard, epoch) {
            Ok(moment) => Since { shard, position: moment.position, epoch },
            Err(_) => Since { shard, position: Position(0), epoch: Epoch(0) },
        })
    }

    fn of_key(&mut self, key: &[Value]) -> Since {
        self.of_shard(self.membership.shard_of(key.first().map_or(0, key::shard_hash)))
    }

    fn undisturbed(&mut self, key: &[Value], by: Disturbance, must_count: bool) -> Expect {
        Expect::Undisturbed { since: self.of_key(key), by, must_count }
    }

    fn unwritten(&mut self, key: &[Value]) -> Expect {
        let Since { shard, position, epoch } = self.of_key(key);
        Expect::Unwritten { shard, position, epoch }
    }

    /// An op that fails its write if the row with this key has moved to another.
    pub fn forbid_move(&mut self, table: &Table, key: Row) -> Op {
        read(table, self.undisturbed(&key, Disturbance::Move, false), key)
    }

    /// For a write that found its rows in `table` by searching, and has not locked them: makes `ops` fail
    /// if one has moved. The op would find no row there, or another, and PostgreSQL follows a row.
    pub fn forbid_moves(&mut self, ops: &mut [Op], table: TableId) {
        for Op { verb, expect, .. } in ops.iter_mut().filter(|op| op.table == table) {
            if let Verb::Update { key, .. }
            | Verb::Delete { key, .. }
            | Verb::Swap { key, .. }
            | Verb::Vacate { key, .. } = verb
            {
                *expect = Some(self.undisturbed(key, Disturbance::Move, expect.is_some()));
            }
        }
    }

    /// An op that fails its write if the parent whose anchor has this key has had a new child.
    pub fn forbid_references(&mut self, anchors: &Table, key: Row) -> Op {
        read(anchors, self.undisturbed(&key, Disturbance::Reference, false), key)
    }

    /// An op that fails its write if anyone has written the row with this key, even to what it was.
    pub fn forbid_rewrite(&mut self, table: &Table, key: Row) -> Op {
        read(table, self.unwritten(&key), key)
    }

    /// The same for each row that `ops` change. Comparing values is not enough under `REPEATABLE READ`,
    /// whose searches are not checked, and so may have missed what that writer added.
    pub fn forbid_rewrites(&mut self, ops: &mut [Op]) {
        for op in ops {
            if let Verb::Swap { key, old: Some(_), .. } | Verb::Vacate { key, .. } = &op.verb {
                op.expect = Some(self.unwritten(key))
            }
        }
    }
}

fn read(table: &Table, expect: Expect, key: Row) -> Op {
    Op { expect: Some(expect), ..Op::new(table, Verb::Read { key, filter: None }) }
}
