//! What stands in for PostgreSQL's row locks.
//!
//! Programs use a row as a mutex: they select it `FOR UPDATE` or update it, and then read and write
//! other rows. That works because whatever they read after taking the lock includes all that its
//! earlier holders wrote. Nobody waits here, so the commit checks instead that no other holder has
//! committed since that read.
//!
//! A holder that changed the row shows in the row. One that may have left it as it was writes a new
//! random *stamp* into the row's slot of a hidden table. Rows share slots, which bounds that table.
//! A conflict over a shared slot only makes the transaction's statements run again.
//!
//! Invariant: a transaction's guards hold only if each row that it had locked when it read other
//! rows, and that row's stamp, are as they were at the epoch of that read.

use std::collections::{BTreeMap, BTreeSet};

use tributary_epoch::{Cluster, Epoch};
use tributary_schema::{Catalog, TableId, Upsert};
use tributary_shard::{Expect, OnDuplicate, Op, Verb};
use tributary_value::{Expr, SqlResult, Value, key};

use crate::engine::serialization_failure;
use crate::exec::fetch;
use crate::tables::{Tables, table_of};
use crate::write::Draft;

/// Few enough that the table of stamps stays small, and enough that open transactions seldom share
/// one.
const SLOTS: u32 = 1 << 14;

/// Why a row counts as locked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cause {
    /// `FOR UPDATE` or `FOR SHARE`, which have guards of their own on the row.
    Selected,
    Changed,
    /// By an update that left it as it was.
    Touched,
}

/// The rows that one statement locked.
#[derive(Default)]
pub(crate) struct RowLocks {
    rows: Vec<(TableId, Vec<u8>, Cause)>,
    /// Whether a later statement has read other rows.
    is_relied_on: bool,
    /// On the stored tables, so they go before any of the transaction's writes.
    pub guards: Vec<Op>,
}

fn slot(table: TableId, key: &[u8]) -> u32 {
    key::shard_hash(&Value::Bytes(key.into())).wrapping_add(table.0) % SLOTS
}

impl RowLocks {
    pub fn take(&mut self, table: TableId, key: Vec<u8>, cause: Cause) {
        self.rows.push((table, key, cause));
    }

    /// Takes the rows that `guards` pin.
    pub fn take_pinned(&mut self, guards: &[Op]) {
        for Op { table, verb, expect, .. } in guards {
            if let (Verb::Read { key, .. }, Some(Expect::Count(1))) = (verb, expect) {
                self.take(*table, key::encode(key), Cause::Selected);
            }
        }
    }

    /// For the tables that are locked as a whole.
    pub fn forget(&mut self, is_held: impl Fn(TableId) -> bool) {
        self.rows.retain(|(table, ..)| !is_held(*table));
    }

    pub fn is_relied_on(&self) -> bool {
        self.is_relied_on
    }

    /// Notes that other rows were read under these locks, in a state that the commit checks anyway.
    pub fn rely(&mut self) {
        self.is_relied_on = true;
    }

    /// Notes that other rows were read from `stored` under these locks, and guards them there. Only
    /// the first such read needs that, since later ones see no less.
    pub async fn guard(
        mut all: Vec<&mut RowLocks>,
        stored: &dyn Tables,
        catalog: &Catalog,
    ) -> SqlResult<()> {
        let mut wanted = BTreeMap::<TableId, BTreeSet<Vec<u8>>>::new();
        for (table, key) in all.iter().flat_map(|locks| locks.witnesses()) {
            wanted.entry(table).or_default().insert(key);
        }
        let mut guards = BTreeMap::new();
        for (id, keys) in wanted {
            // Nobody can write to a table that is gone.
            let Some(table) = catalog.tables.get(&id) else { continue };
            let keys = Vec::from_iter(keys);
            let rows = fetch(stored, table, &keys).await?;
            for (key, row) in keys.into_iter().zip(rows) {
                let read = Op::new(table, Verb::Read { key: key::decode(&key)?, filter: None });
                let expect = Some(Expect::Rows(Vec::from_iter(row)));
                guards.insert((id, key), Op { expect, ..read });
            }
        }
        // A guard goes to the first statement that needs it, which is the last to be rolled back.
        for locks in &mut all {
            let own: Vec<Op> = locks.witnesses().filter_map(|row| guards.remove(&row)).collect();
            locks.guards.extend(own);
            locks.rely();
        }
        Ok(())
    }

    /// The rows in which another holder's commit would show.
    fn witnesses(&self) -> impl Iterator<Item = (TableId, Vec<u8>)> {
        self.rows.iter().flat_map(|(table, key, cause)| {
            let stamp = (TableId::LOCKS, key::encode([&Value::Int(slot(*table, key).into())]));
            [stamp].into_iter().chain((*cause != Cause::Selected).then(|| (*table, key.clone())))
        })
    }

    /// The ops that tell other holders of this commit. A row that it changes tells them itself. But
    /// a mutex is often changed back and forth, so a row that was used as one is stamped as well.
    pub fn stamps<'a>(
        all: impl Iterator<Item = &'a RowLocks>,
        stamp: impl FnOnce() -> i64,
        catalog: &Catalog,
    ) -> SqlResult<Vec<Op>> {
        let slots = all.flat_map(|locks| {
            let rows = locks.rows.iter();
            let stamped = rows.filter(|(.., cause)| locks.is_relied_on || *cause != Cause::Changed);
            stamped.map(|(table, key, _)| slot(*table, key))
        });
        let slots: BTreeSet<u32> = slots.collect();
        if slots.is_empty() {
            return Ok(Vec::new());
        }
        let (table, stamp) = (table_of(catalog, TableId::LOCKS)?, Value::Int(stamp()));
        let write = |slot: u32| {
            let upsert = Upsert { set: vec![(1, Expr::Const(stamp.clone()))], condition: None };
            let row = vec![Value::Int(slot.into()), stamp.clone()];
            Op::new(table, Verb::Insert { row, on_duplicate: OnDuplicate::Update(upsert.into()) })
        };
        Ok(slots.into_iter().map(write).collect())
    }
}

/// For `REPEATABLE READ`: makes `draft` fail if anyone has written one of the rows that it changes
/// or locks since `snapshot`, even to what it was. Comparing values is not enough there, because
/// the transaction's searches are not checked, and so may have missed what that writer added.
pub(crate) fn forbid_rewrites(
    draft: &mut Draft,
    snapshot: Epoch,
    (cluster, catalog): (&Cluster, &Catalog),
) -> SqlResult<()> {
    let membership = cluster.membership();
    let unwritten = |key: &[Value]| {
        let shard = membership.shard_of(key.first().map_or(0, key::shard_hash));
        let moment = cluster.moment(shard, snapshot).map_err(|_| serialization_failure())?;
        SqlResult::Ok(Some(Expect::Unwritten { shard, position: moment.position, epoch: snapshot }))
    };
    for Op { verb, expect, .. } in &mut draft.ops {
        if let Verb::Swap { key, old: Some(_), .. } = verb {
            *expect = unwritten(key)?;
        }
    }
    let RowLocks { rows, guards, .. } = &mut draft.locks;
    for (table, key, _) in rows.iter().filter(|(.., cause)| *cause == Cause::Selected) {
        let (table, key) = (table_of(catalog, *table)?, key::decode(key)?);
        let expect = unwritten(&key)?;
        guards.push(Op { expect, ..Op::new(table, Verb::Read { key, filter: None }) });
    }
    Ok(())
}
