//! Statements that are too large for memory. They are drafted in [pieces](crate::write::Pieces), into a spool on the disk.
//!
//! So many rows cannot be locked one by one. New rows need no locks, and neither do those of a lone statement, whose
//! ops say what it rests on. Any other statement locks its table against writers instead.
//!
//! Invariant: nothing reads or changes a table after it has been spooled, but to add rows. So at the commit, the spools
//! can follow all other ops.

use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use rustc_hash::FxHashSet;
use tokio::time::{Instant, sleep};
use tributary_epoch::Epoch;
use tributary_schema::{Catalog, TableId, TableMode};
use tributary_shard::{Bulk, Held, Op, Spool, Spooled, Spools, Verb, Want, WriteError, Written};
use tributary_value::{Cause, Row, SqlError, SqlResult, Value};

use super::{Isolation, Savepoint, Transaction};
use crate::ambient::{Ambience, Tape};
use crate::budget::Hold;
use crate::cut::Cut;
use crate::engine::serialization_failure;
use crate::scalar::{pick, row_size};
use crate::tables::{
    Edit, Frozen, Later, Outlasted, Overlaid, Selection, Stored, Tables, table_of,
};
use crate::write::{Draft, Pieces, Views, too_large};
use crate::{Context, Engine, Outcome, Outlet, PreparedWrite, SessionState};

const PIECE_ROWS: usize = 1024;
const PIECE_BYTES: usize = 4 << 20;
/// How long one piece may take to be found and drafted, unless the client has chosen a timeout.
const PIECE_TIME: Duration = Duration::from_secs(30);
/// Each is a file, from which every round reads.
const MOST_SPOOLS: usize = 64;
/// What a finished spool counts as at least, so that a node has only so many files.
const SPOOL_BYTES: usize = 1 << 20;
/// With more committed rounds than this yet to be stored, reads of a shard are slow, and snapshots may be refused.
const FEW_ROUNDS: usize = 128;
/// Between looks at that.
const STORING_PAUSE: Duration = Duration::from_millis(100);

/// The ops of one statement so far.
pub(crate) struct Spooler {
    spool: Spool,
    hold: Option<Hold>,
    /// Of the rows that it would count if no other write came between.
    count: u64,
    /// For a statement that has not locked the rows that it found: where it found them.
    unlocked: Option<Cut>,
}

impl Transaction {
    pub(super) fn spools(&self) -> impl Iterator<Item = &Spooled> {
        self.steps.iter().filter_map(|step| Some(&step.spool.as_ref()?.0))
    }

    /// A write in rounds cannot change the catalog.
    pub(super) fn check_has_no_spools(&self) -> SqlResult<()> {
        if self.spools().next().is_some() { Err(too_large()) } else { Ok(()) }
    }

    /// `None` unless this transaction can have `write` in pieces.
    pub(crate) fn in_pieces<'w>(&self, write: &'w PreparedWrite) -> Option<Pieces<'w>> {
        let may = self.isolation == Isolation::ReadCommitted
            && !self.overlay.holds_any()
            && !self.owes_checks()
            && self.spools().count() < MOST_SPOOLS;
        write.in_pieces(self.overlay.deferrals(), false).filter(|_| may)
    }

    pub(crate) fn spooler(&self) -> SqlResult<Spooler> {
        let spool = self.engine.shards().spool(Bulk::of(self.spools()));
        let mut spooler = Spooler { spool, hold: None, count: 0, unlocked: None };
        self.hold_memory(&mut spooler.hold, Spool::MEMORY)?;
        Ok(spooler)
    }

    fn hold_memory(&self, hold: &mut Option<Hold>, bytes: usize) -> SqlResult<()> {
        self.engine.holdings().resize(hold, bytes).map_err(SqlError::refused)
    }

    /// The newest epoch, if the statement's catalog still describes it.
    fn newest(&self, context: &Context<'_>) -> SqlResult<Epoch> {
        let (cluster, version) = (self.engine.cluster(), context.catalog.version);
        let epoch = context.epoch.max(cluster.newest());
        let changed = || serialization_failure().with_detail("The catalog has changed.");
        cluster.describes(version, epoch).then_some(epoch).ok_or_else(changed)
    }

    /// Runs a statement, and says how many rows it has found. Unless it `locks`, its commit may find fewer, or conflict.
    pub(crate) fn write_in_pieces<'a>(
        &'a mut self,
        (pieces, params): (&'a Pieces<'a>, &'a [Value]),
        locks: bool,
        context: &'a mut Context<'_>,
    ) -> BoxFuture<'a, SqlResult<u64>> {
        async move {
            context.deadline.allow(PIECE_TIME);
            let table = &pieces.target().table;
            let mode = if locks && !pieces.inserts() { TableMode::Exclusive } else { TableMode::RowExclusive };
            self.lock_tables(&[(table.id, mode)], context).await?;
            self.catch_up(context).await?;
            context.epoch = self.newest(context).map_err(|it| it.because(Cause::CatalogChanged))?;
            let (engine, epoch, mut spooler) = (&self.engine, context.epoch, self.spooler()?);
            spooler.unlocked = (!locks).then(|| Cut::of_all(engine.cluster(), epoch));

            // The source asks nothing of the session, which the pieces need meanwhile.
            let session = &mut SessionState::default();
            let (reading, (outlet, mut batches)) = (&mut Context { session, ..*context }, Outlet::new());
            let frozen = &Frozen::new(engine, epoch, pieces.source.tables(), context.environment);
            let stored = Outlasted { frozen, newest: engine.stored(reading.catalog, epoch) };
            let tables = &Overlaid::new(&stored, &self.overlay);
            let read = async {
                if !pieces.source.tables().is_empty() {
                    frozen.snapshot().await?;
                }
                let (ambience, outlet) = (Ambience::new(engine, reading, self.started(), Tape::default()), outlet);
                let outlet = Some(&outlet);
                ambience.run(|it| async move { it.query_into(pieces.source, params, tables, outlet).await }).await
            };
            let draft = async {
                let (mut piece, mut bytes, mut seen) = (Vec::new(), 0, FxHashSet::default());
                while let Some(mut rows) = batches.recv().await {
                    context.deadline.allow(PIECE_TIME);
                    if pieces.may_repeat_rows() {
                        rows.retain(|row| seen.insert(engine.digester().of_member(&pick(row, &table.key))));
                        self.hold_memory(&mut spooler.hold, Spool::MEMORY + seen.capacity() * size_of::<u128>())?;
                    }
                    for row in rows {
                        bytes += row_size(&row);
                        piece.push(row);
                        if piece.len() >= PIECE_ROWS || bytes >= PIECE_BYTES {
                            self.add_piece(&mut spooler, pieces, (&piece, params), context).await?;
                            (piece, bytes) = (Vec::new(), 0);
                        }
                    }
                }
                self.add_piece(&mut spooler, pieces, (&piece, params), context).await
            };
            tokio::try_join!(biased; read.boxed(), draft.boxed())?;
            self.add_spool(spooler, pieces).await
        }
        .boxed()
    }

    pub(crate) async fn add_piece(
        &self,
        spooler: &mut Spooler,
        pieces: &Pieces<'_>,
        (rows, params): (&[Row], &[Value]),
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        if pieces.is_linked() {
            context.epoch = self.newest(context)?;
        }
        let (catalog, epoch, later) = (context.catalog, context.epoch, Later::default());
        let stored = Stored { later: Some(&later), ..self.engine.stored(catalog, epoch) };
        let tables = &Overlaid::new(&stored, &self.overlay);
        let ambience = Ambience::new(&self.engine, context, self.started(), Tape::default());
        ambience.provide(&pieces.draws(), rows.len() as u64).await?;
        let views = Views { witnessed: tables, plain: tables };
        let draft = ambience
            .run(|it| async move { pieces.draft((rows.to_vec(), params), &it, views).await });
        let Draft { mut ops, counted, .. } = draft.boxed().await?;
        drop(ambience);
        context.epoch = later.or(epoch);
        if let Some(cut) = &mut spooler.unlocked {
            cut.forbid_moves(&mut ops, pieces.target().table.id);
        }
        spooler.count += counted.len() as u64;
        let mut counts = vec![false; ops.len()];
        counted.into_iter().for_each(|at| counts[at] = true);
        spooler.spool.add(ops.into_iter().zip(counts), catalog).await
    }

    /// Ends a statement, and says how many rows it has found.
    pub(crate) async fn add_spool(
        &mut self,
        spooler: Spooler,
        pieces: &Pieces<'_>,
    ) -> SqlResult<u64> {
        let Spooler { spool, mut hold, count, .. } = spooler;
        let spool = spool.finish().await?;
        self.hold_memory(&mut hold, spool.memory().max(SPOOL_BYTES))?;
        let mut draft = Draft::default();
        draft.edits.extend(pieces.target().tables().map(|table| Edit::Spool(table.id)));
        self.push(draft, true)?;
        self.revisions.note(&pieces.target().table);
        self.steps.last_mut().expect("it was just added").spool = Some((spool, hold));
        (self.queried, self.has_run_write, self.has_answered_early) = (true, true, false);
        Ok(count)
    }

    /// Undoes the statements since `savepoint`, which have only added rows to `table`, and gives those.
    pub(crate) fn take_back_rows(&mut self, savepoint: Savepoint, table: TableId) -> Vec<Row> {
        let edits = self.steps[savepoint.steps..].iter_mut().flat_map(|step| &mut step.edits);
        let rows = Vec::from_iter(edits.filter_map(|edit| match edit {
            Edit::Row { table: of, row, .. } if *of == table => row.take(),
            _ => None,
        }));
        self.rollback_to(savepoint);
        rows
    }

    /// The commit of a transaction that has spools, with their count. Unless it `waits` for others, it gives
    /// `None` if one has come between. It has then had no effect.
    pub(crate) fn commit_spools<'a>(
        &'a mut self,
        waits: bool,
        context: &'a mut Context<'_>,
    ) -> BoxFuture<'a, Option<Outcome<u64>>> {
        async move {
            let Written { result, commit } = match self.send_spools(waits, context).await {
                Ok(Ok(Written { result: Err(WriteError::Conflict { .. }), .. })) if !waits => {
                    return None;
                }
                Ok(written) => written.ok()?,
                Err(error) => return Some(Outcome::at(context.epoch, Err(error))),
            };
            if result.is_ok() {
                self.unlock_since(None);
                let Context { deadline, environment, .. } = *context;
                let has_time = || {
                    Instant::now() + PIECE_TIME < deadline.at()
                        && environment.check_is_wanted().is_ok()
                };
                self.engine.await_storing(has_time).await;
            }
            context.deadline.allow(PIECE_TIME);
            // Unlike in other commits, a duplicate may be the transaction's own doing, and would be there again.
            let result = result.map(|all| all.iter().map(|it| it.count).sum()).map_err(Into::into);
            Some(Outcome { result, epoch: context.epoch, commit })
        }
        .boxed()
    }

    async fn send_spools(
        &mut self,
        waits: bool,
        context: &mut Context<'_>,
    ) -> SqlResult<Result<Written, Held>> {
        let (locks, environment) = (self.locks(context), context.environment);
        loop {
            let catalog = &self.engine.cluster().catalog();
            let first = self.spool_the_rest(catalog, context).await?;
            let all = &Vec::from_iter([first].into_iter().chain(self.spools().cloned()));
            let spools =
                Spools { all, catalog, check_is_wanted: &|| environment.check_is_wanted() };
            context.deadline.allow(PIECE_TIME + 3 * spools.allowance());
            match locks.write_spools(&spools, context.deadline).await {
                Err(Held(ops)) if waits => {
                    locks.await_turn(&Want::of_ops(catalog, &ops), context).await?
                }
                Ok(Written { result: Err(WriteError::Stale), .. })
                    if self.engine.cluster().catalog_version() != catalog.version => {}
                written => return Ok(written),
            }
        }
    }

    /// The ops that are in memory. It also fails if the spools have not outlasted others' DDL.
    async fn spool_the_rest(
        &mut self,
        catalog: &Catalog,
        context: &mut Context<'_>,
    ) -> SqlResult<Spooled> {
        self.revisions.check_tables(self.spools().flat_map(Spooled::tables), catalog)?;
        let (mut ops, mut emptied) = (self.final_ops(catalog, context).await?, Vec::new());
        // A truncation is for all hashes at once. So its rows are deleted one by one, and what came before it is moot.
        ops.reverse();
        ops.retain(|op| {
            let is_moot = emptied.contains(&op.table);
            emptied.extend((op.is_truncation() && !is_moot).then_some(op.table));
            !is_moot && !op.is_truncation()
        });
        let Spooler { mut spool, hold: _hold, .. } = self.spooler()?;
        for id in emptied {
            // Its lock has kept all others out, since an epoch that the context has.
            let epoch = context.epoch.max(self.engine.cluster().newest());
            let (table, stored) = (table_of(catalog, id)?, self.engine.stored(catalog, epoch));
            let keys = Selection {
                columns: table.key.iter().copied().collect(),
                ..Selection::whole(table)
            };
            let stored = Stored { drifting: true, ..stored };
            let mut scan = stored.scan(keys);
            while let Some(rows) = scan.try_next().await? {
                context.deadline.allow(PIECE_TIME);
                let delete = |row: Row| Verb::Delete { key: pick(&row, &table.key), filter: None };
                let ops = Vec::from_iter(
                    rows.into_iter().map(|row| (Op::new(table, delete(row)), false)),
                );
                spool.add(ops, catalog).await?;
            }
        }
        while !ops.is_empty() {
            let piece = ops.split_off(ops.len().saturating_sub(PIECE_ROWS));
            spool
                .add(Vec::from_iter(piece.into_iter().rev().map(|op| (op, false))), catalog)
                .await?;
            tokio::task::yield_now().await;
        }
        spool.finish().await
    }
}

impl Engine {
    /// After a write by way of the disk, for as long as its writer `has_time`. A client that went on at once would find the
    /// tables slow, and could pile up such writes without end.
    pub(crate) async fn await_storing(&self, has_time: impl Fn() -> bool) {
        let cluster = self.cluster();
        let is_behind = |shard| {
            cluster.moment(shard, cluster.newest()).is_ok_and(|it| it.committed.len() > FEW_ROUNDS)
        };
        while cluster.membership().shards().any(|shard| is_behind(shard.id)) && has_time() {
            sleep(STORING_PAUSE).await;
        }
    }
}
