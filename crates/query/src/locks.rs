//! What stands in for PostgreSQL's row locks.
//!
//! Programs use a row as a mutex: they select it `FOR UPDATE`, update it or insert it, and then read
//! and write other rows. That works because whatever they read after taking the lock includes all
//! that its earlier holders wrote. Nobody waits here, so the commit checks instead that no other holder
//! has committed since the statement that took the lock. Values cannot show that, since a holder may
//! leave the row as it was. The row's shard remembers every [`Disturbance`], and decides.
//!
//! A child's write locks its parent too, but only against `FOR UPDATE` and removal. So the child's writer
//! [relies](RowLocks::rely) on that as on any lock. The holder in turn is [guarded](RowLocks::forbid_children)
//! against new children, from when it searches their table.
//!
//! Invariant: once a lock is relied on, the transaction's ops succeed only if nobody else has held it
//! since the epoch of the statement that took it. So that row is exactly as the transaction has it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tributary_epoch::{Cluster, Epoch, Membership, Position, ShardId};
use tributary_schema::{Catalog, Strength, Table, TableId};
use tributary_shard::{Disturbance, Expect, OnDuplicate, Op, Since, Verb};
use tributary_value::{Row, SqlResult, Value, key};

use crate::PreparedWrite;
use crate::exec::fetch;
use crate::scalar::pick;
use crate::tables::{Overlay, Tables, encoded_key, table_of};
use crate::write::Draft;

/// Why a row counts as locked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cause {
    /// `FOR UPDATE` or `FOR SHARE`, which have no op that would tell the shard.
    Selected(Strength),
    /// An update, a delete or an upsert found it.
    Written,
    /// Its key was free. Another holder either still has that key, or has removed it.
    Inserted,
}

impl Cause {
    const EXCLUSIVE: Cause = Cause::Selected(Strength::Exclusive);

    fn is_selected(self) -> bool {
        matches!(self, Cause::Selected(_))
    }
}

struct Lock {
    table: Arc<Table>,
    key: Vec<u8>,
    cause: Cause,
}

impl Lock {
    fn values(&self) -> Row {
        key::decode(&self.key).expect("the draft encoded it")
    }

    fn read(&self, expect: Expect) -> Op {
        let read = Op::new(&self.table, Verb::Read { key: self.values(), filter: None });
        Op { expect: Some(expect), ..read }
    }
}

/// The rows that one statement locked.
#[derive(Default)]
pub(crate) struct RowLocks {
    rows: Vec<Lock>,
    /// When each of them was read, once the statement has been [dated](RowLocks::date).
    taken: Vec<Since>,
    /// The same for the parents that it has referred to, in the order of those ops.
    referred: Vec<Since>,
    /// Whether a later statement has read other rows.
    is_relied_on: bool,
    /// The tables of anchors whose children later statements have searched for.
    watched: BTreeSet<TableId>,
    /// On the stored tables, so they go before any of the transaction's writes.
    pub guards: Vec<Op>,
}

/// Where one epoch is in the shards' logs.
pub(crate) struct Cut<'a> {
    cluster: &'a Cluster,
    membership: Arc<Membership>,
    epoch: Epoch,
    known: BTreeMap<ShardId, Since>,
}

impl<'a> Cut<'a> {
    pub fn new(cluster: &'a Cluster, epoch: Epoch) -> Self {
        let membership = Arc::clone(&cluster.membership());
        Self { cluster, membership, epoch, known: BTreeMap::new() }
    }

    /// For `write`, before it reads. A search may take longer than this node remembers the epoch.
    pub fn before(write: &PreparedWrite, cluster: &'a Cluster, epoch: Epoch) -> Self {
        match write.searches() || write.searches_for_children() {
            true => Self::of_all(cluster, epoch),
            false => Self::new(cluster, epoch),
        }
    }

    /// With every shard's place worked out at once.
    pub fn of_all(cluster: &'a Cluster, epoch: Epoch) -> Self {
        let mut cut = Self::new(cluster, epoch);
        cut.membership.clone().shards().for_each(|shard| _ = cut.of_shard(shard.id));
        cut
    }

    fn at(&mut self, hash: u32) -> Since {
        self.of_shard(self.membership.shard_of(hash))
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

    fn of_lock(&mut self, lock: &Lock) -> Since {
        self.at(key::shard_hash_encoded(&lock.key))
    }

    fn of_key(&mut self, key: &[Value]) -> Since {
        self.at(key.first().map_or(0, key::shard_hash))
    }
}

impl RowLocks {
    pub fn take(&mut self, table: &Arc<Table>, key: Vec<u8>, cause: Cause) {
        self.rows.push(Lock { table: table.clone(), key, cause });
    }

    /// Takes those of another part of the same statement, which has not been dated.
    pub fn append(&mut self, other: RowLocks) {
        self.rows.extend(other.rows);
    }

    /// Takes the rows that `guards` pin, as they are `stored`.
    pub async fn take_pinned(
        &mut self,
        guards: &[Op],
        strength: Strength,
        (stored, overlay, catalog): (&dyn Tables, &Overlay, &Catalog),
    ) -> SqlResult<()> {
        let mut parents = BTreeMap::<TableId, Vec<Vec<u8>>>::new();
        for Op { table, verb, expect, .. } in guards {
            if let (Verb::Read { key, .. }, Some(Expect::Count(1))) = (verb, expect) {
                // An op has to describe its table as the shards have it.
                let held = overlay.held(*table);
                let table = held.map_or_else(|| table_of(catalog, *table), Ok)?;
                self.take(table, key::encode(key), Cause::Selected(strength));
                if strength == Strength::Exclusive && held.is_none() && !table.uniques.is_empty() {
                    parents.entry(table.id).or_default().push(key::encode(key));
                }
            }
        }
        for (parent, keys) in parents {
            self.take_claims(table_of(catalog, parent)?, &keys, stored, catalog).await?;
        }
        Ok(())
    }

    /// A child that refers to a `UNIQUE` meets its parent at the claim, so that is locked with the row.
    async fn take_claims(
        &mut self,
        parent: &Arc<Table>,
        keys: &[Vec<u8>],
        stored: &dyn Tables,
        catalog: &Catalog,
    ) -> SqlResult<()> {
        let referring = catalog.foreign_keys().filter(|key| key.parent == parent.id);
        let uniques: BTreeMap<_, _> =
            referring.filter_map(|key| catalog.anchor(key)).map(|it| (it.claims, it)).collect();
        if uniques.is_empty() {
            return Ok(());
        }
        for row in fetch(stored, parent, keys).await?.into_iter().flatten() {
            for (claims, unique) in &uniques {
                let (claims, values) = (table_of(catalog, *claims)?, pick(&row, &unique.columns));
                if !values.iter().any(Value::is_null) {
                    self.take(claims, encoded_key(claims, &values), Cause::EXCLUSIVE);
                }
            }
        }
        Ok(())
    }

    /// For the tables that are locked as a whole. Others can still select their rows `FOR UPDATE`.
    pub fn forget(&mut self, is_held: impl Fn(TableId) -> bool) {
        self.rows.retain(|lock| lock.cause.is_selected() || !is_held(lock.table.id));
    }

    /// Notes when its rows were read, and the parents in `ops`. By the time that it is relied on, the node may not know.
    pub fn date(&mut self, ops: &[Op], cut: &mut Cut) {
        self.taken = self.rows.iter().map(|lock| cut.of_lock(lock)).collect();
        let since = |op: &Op| match (&op.verb, &op.expect) {
            (Verb::Read { key, .. }, Some(Expect::Referring)) => Some(cut.of_key(key)),
            _ => None,
        };
        self.referred = ops.iter().filter_map(since).collect();
    }

    pub fn is_relied_on(&self) -> bool {
        self.is_relied_on
    }

    /// Notes that other rows were read under these locks, and guards those that are dated, unless
    /// they are `guarded` already. The guard of an inserted key, or of a parent, is its own op, among `ops`.
    pub fn rely(&mut self, ops: &mut [Op], guarded: &mut BTreeSet<(TableId, Vec<u8>)>) {
        self.is_relied_on = true;
        let mut inserted = BTreeMap::<TableId, (&Table, BTreeMap<&[u8], Since>)>::new();
        for (lock, since) in self.rows.iter().zip(std::mem::take(&mut self.taken)) {
            let Lock { table, key, cause } = lock;
            if *cause == Cause::Inserted {
                inserted.entry(table.id).or_insert((table, BTreeMap::new())).1.insert(key, since);
            } else if guarded.insert((table.id, key.clone())) {
                self.guards.push(lock.read(undisturbed(since, Disturbance::Lock)));
            }
        }
        let referring = ops.iter_mut().filter(|op| op.expect == Some(Expect::Referring));
        for (op, since) in referring.zip(std::mem::take(&mut self.referred)) {
            op.expect = Some(Expect::ReferringSince(since));
        }
        for Op { table, verb, expect, .. } in ops {
            // Of a statement's ops for one key, the first inserts it.
            if let Verb::Insert { row, on_duplicate } = verb
                && let Some((table, keys)) = inserted.get_mut(table)
                && let Some(since) = keys.remove(&encoded_key(table, row)[..])
            {
                *on_duplicate = OnDuplicate::Fail;
                *expect = Some(undisturbed(since, Disturbance::Removal));
            }
        }
    }

    pub fn has_exclusive(&self) -> bool {
        self.rows.iter().any(|lock| lock.cause == Cause::EXCLUSIVE)
    }

    pub fn is_watching(&self, anchors: TableId) -> bool {
        self.watched.contains(&anchors)
    }

    /// Guards that the `anchors` that it has selected `FOR UPDATE` get no child after the `cut`.
    pub fn forbid_children(&mut self, anchors: TableId, cut: &mut Cut) {
        self.watched.insert(anchors);
        let is_parent = |it: &&Lock| it.cause == Cause::EXCLUSIVE && it.table.id == anchors;
        self.guards.extend(self.rows.iter().filter(is_parent).map(|lock| {
            // That it must count tells the shard that this is a holder, and that the parent stays.
            let (since, by) = (cut.of_lock(lock), Disturbance::Reference);
            lock.read(Expect::Undisturbed { since, by, must_count: true })
        }));
    }

    /// The ops that tell other holders of this commit. A row's own write tells them itself.
    pub fn marks<'a>(all: impl Iterator<Item = &'a RowLocks>) -> Vec<Op> {
        let mut seen = BTreeSet::new();
        let mark = |lock: &'a Lock| {
            let Cause::Selected(strength) = lock.cause else { return None };
            seen.insert((lock.table.id, &lock.key, strength)).then(|| match strength {
                Strength::Weak => lock.read(Expect::Locking),
                Strength::Exclusive => lock.read(Expect::Excluding),
            })
        };
        all.flat_map(|locks| &locks.rows).filter_map(mark).collect()
    }
}

fn undisturbed(since: Since, by: Disturbance) -> Expect {
    Expect::Undisturbed { since, by, must_count: false }
}

/// For a write that found its rows in `table` by searching: makes `ops` fail if one of those has
/// moved to another key since the `cut`. The op would find no row there, or another, and PostgreSQL
/// follows a row to its new key.
pub(crate) fn forbid_moves(ops: &mut [Op], table: TableId, cut: &mut Cut) {
    for Op { verb, expect, .. } in ops.iter_mut().filter(|op| op.table == table) {
        if let Verb::Update { key, .. }
        | Verb::Delete { key, .. }
        | Verb::Swap { key, .. }
        | Verb::Vacate { key, .. } = verb
        {
            let (since, must_count) = (cut.of_key(key), expect.is_some());
            *expect = Some(Expect::Undisturbed { since, by: Disturbance::Move, must_count });
        }
    }
}

/// An op that fails its write if the parent whose anchor has this key has had a new child since the `cut`.
pub(crate) fn forbid_references(anchors: &Table, key: Row, cut: &mut Cut) -> Op {
    let expect = Some(undisturbed(cut.of_key(&key), Disturbance::Reference));
    Op { expect, ..Op::new(anchors, Verb::Read { key, filter: None }) }
}

/// For `REPEATABLE READ`: makes `draft` fail if anyone has written one of the rows that it changes
/// or locks since the `cut`, even to what it was. Comparing values is not enough there, because
/// the transaction's searches are not checked, and so may have missed what that writer added.
pub(crate) fn forbid_rewrites(draft: &mut Draft, cut: &mut Cut) {
    let mut unwritten = |key: &[Value]| {
        let Since { shard, position, epoch } = cut.of_key(key);
        Expect::Unwritten { shard, position, epoch }
    };
    let RowLocks { rows, guards, .. } = &mut draft.locks;
    for op in &mut draft.ops {
        match &op.verb {
            Verb::Swap { key, old: Some(_), .. } | Verb::Vacate { key, .. } => {
                op.expect = Some(unwritten(key))
            }
            // An upsert whose condition does not hold.
            Verb::Read { key, .. } if op.expect == Some(Expect::Locking) => {
                guards.push(Op { expect: Some(unwritten(key)), ..op.clone() })
            }
            _ => {}
        }
    }
    let selected = rows.iter().filter(|lock| lock.cause.is_selected());
    guards.extend(selected.map(|lock| lock.read(unwritten(&lock.values()))));
}
