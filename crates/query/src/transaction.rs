//! Transactions: statements that are drafted one by one, and sent to the shards as one write.
//!
//! Invariant: a commit succeeds only in a state in which every statement would have given the
//! answer that the client got. The ops' guards see to that. They are sometimes stricter than they
//! need be, so under `READ COMMITTED` a lost commit is drafted again at a newer epoch, and reaches
//! the client as `40001` only if an answer then differs.
//!
//! Each level adds guards of its own. `READ COMMITTED` has those of [`RowLocks`]. `REPEATABLE READ`
//! writes only rows that nobody has written since its snapshot. `SERIALIZABLE` checks all that it read.

mod confirm;
mod constraints;
mod hold;
mod repeat;

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use confirm::Confirmation;
pub use hold::Amended;
use repeat::{Repeatable, Work};
use rustc_hash::FxHashSet;
use tributary_epoch::Epoch;
use tributary_schema::{Cache, Catalog, Query, Rel, Strength, Table, TableId};
use tributary_shard::{Op, WriteError, Written};
use tributary_value::{Row, SqlError, SqlResult, SqlState, Value};

use crate::ambient::{Ambience, Tape, clock};
use crate::budget::Hold;
use crate::engine::{Attempts, failed_op, is_outdated, serialization_failure};
use crate::locks::{Cut, RowLocks, forbid_moves, forbid_rewrites};
use crate::plan::may_stop_among_ties;
use crate::scalar::row_size;
use crate::tables::{
    Edit, Evidence, Frozen, Later, Overlaid, Overlay, Reach, Scrutiny, Stored, Tables, Witness,
};
use crate::write::{Assurance, Draft, Revisions, Size};
use crate::{Affected, Context, Engine, Outcome, Outlet, PreparedWrite};

/// A transaction's level. Each forbids at least what it does in PostgreSQL.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    #[default]
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

impl Isolation {
    /// From a value of `transaction_isolation`.
    pub fn from_name(name: &str) -> Option<Self> {
        match name.to_ascii_lowercase().as_str() {
            "read uncommitted" | "read committed" => Some(Self::ReadCommitted),
            "repeatable read" => Some(Self::RepeatableRead),
            "serializable" => Some(Self::Serializable),
            _ => None,
        }
    }
}

/// How many cached reads a transaction remembers, and the largest key. Others go to the tables.
const MAX_CACHED_READS: usize = 256;
/// With the above, this bounds what is remembered to 16 MiB.
const MAX_CACHED_KEY_BYTES: usize = 64 << 10;
/// About how much a transaction keeps of its `SELECT`s in order to run them again.
const MAX_KEPT_QUERY_BYTES: usize = 1 << 20;

/// Statements that are buffered here until they commit as one write.
pub struct Transaction {
    engine: Engine,
    isolation: Isolation,
    /// For good, so that nothing that it reads from now on needs a guard.
    read_only: bool,
    /// Only until the innermost savepoint ends. It may write after that, so it reads as before.
    writes_suspended: bool,
    started: Value,
    /// Whether a statement has run.
    queried: bool,
    has_selected_for_update: bool,
    /// The epoch of its first statement since it has had to read at one.
    snapshot: Option<Epoch>,
    confirmation: Confirmation,
    /// Every table at the snapshot, once it has been asked to last.
    frozen: Option<Arc<Frozen>>,
    steps: Vec<Drafted>,
    hold: Option<Hold>,
    /// The edits of all the steps.
    overlay: Overlay,
    revisions: Revisions,
    /// What `FOR UPDATE` read from the stored tables, and what the isolation level has to check of
    /// the rest. No savepoint takes these back, since the client has seen them.
    locked: Evidence,
    read: Evidence,
    /// Under `SERIALIZABLE`, what was read by writes whose own ops guard them more loosely. It joins
    /// `read` once the client has been told something for which no op is left: by a statement that
    /// failed, or that was rolled back.
    implied: Evidence,
    /// What caches answered at the snapshot. If the transaction goes on to write, these are read
    /// from the tables at its commit, to learn what they rest on.
    cached: Vec<(Arc<Cache>, Row)>,
    /// How much more it may keep of its `SELECT`s. `None` once the client has had an answer that is
    /// not among the steps, so that drafting those again would prove nothing.
    room_for_queries: Option<usize>,
}

struct Drafted {
    /// `None` for a `SELECT` that cannot be run again.
    statement: Option<Repeatable>,
    /// A `SELECT`'s ops are its guards on the transaction's own writes, and its one row is a digest of
    /// its rows.
    draft: Draft,
    /// Of this step and all before it.
    total: Size,
}

impl Drafted {
    fn is_write(&self) -> bool {
        matches!(self.statement, Some(Repeatable { work: Work::Write(_), .. }))
    }

    fn is_undone(&self) -> bool {
        matches!(self.statement, Some(Repeatable { work: Work::Undone(_), .. }))
    }
}

/// A point that a transaction can return to. The session keeps the names.
#[derive(Clone, Copy, Debug)]
pub struct Savepoint {
    steps: usize,
    writes_suspended: bool,
}

impl Engine {
    /// Starts a transaction. Dropping it rolls it back.
    pub fn begin(&self, isolation: Isolation, read_only: bool) -> Transaction {
        Transaction {
            engine: self.clone(),
            isolation,
            read_only,
            writes_suspended: false,
            started: clock(self.host()),
            queried: false,
            has_selected_for_update: false,
            snapshot: None,
            confirmation: Confirmation::None,
            frozen: None,
            steps: Vec::new(),
            hold: None,
            overlay: Overlay::default(),
            revisions: Revisions::default(),
            locked: Evidence::default(),
            read: Evidence::default(),
            implied: Evidence::default(),
            cached: Vec::new(),
            room_for_queries: Some(MAX_KEPT_QUERY_BYTES),
        }
    }
}

impl Transaction {
    /// `SET TRANSACTION`. Fails with `25001` if it is too late.
    pub fn set_mode(
        &mut self,
        isolation: Option<Isolation>,
        read_only: Option<bool>,
    ) -> SqlResult<()> {
        let (isolation, read_only) =
            (isolation.unwrap_or(self.isolation), read_only.unwrap_or(self.read_only));
        let late = |message| Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        if self.queried && isolation != self.isolation {
            return late("SET TRANSACTION ISOLATION LEVEL must be called before any query");
        }
        if self.queried && self.read_only && !read_only {
            return late("transaction read-write mode must be set before any query");
        }
        (self.isolation, self.read_only) = (isolation, read_only);
        Ok(())
    }

    /// `SET TRANSACTION` under a savepoint, whose end also ends a `READ ONLY`.
    pub fn set_nested_mode(
        &mut self,
        isolation: Option<Isolation>,
        read_only: Option<bool>,
    ) -> SqlResult<()> {
        let refuse = |message| Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        if isolation.is_some_and(|new| new != self.isolation) {
            return refuse(
                "SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction",
            );
        }
        if read_only == Some(false) && (self.read_only || self.writes_suspended) {
            return refuse("cannot set transaction read-write mode inside a read-only transaction");
        }
        self.writes_suspended |= read_only == Some(true);
        Ok(())
    }

    /// Notes a statement of this transaction that was answered without it, as by a cache.
    pub fn note_query(&mut self) {
        self.queried = true;
    }

    /// Whether a plain `SELECT` may be answered by a cache instead of by [`Transaction::select`].
    pub fn may_read_caches(&self) -> bool {
        !self.has_snapshot() && self.steps.is_empty()
    }

    /// Otherwise, the epoch at which `cache` may answer, if it may. Unless a statement has already
    /// run, `now` becomes that epoch.
    pub fn snapshot_for(
        &mut self,
        cache: &Arc<Cache>,
        args: &[Value],
        now: Epoch,
    ) -> Option<Epoch> {
        if !self.steps.is_empty() {
            return None;
        }
        let is_noted = |(known, key): &(Arc<Cache>, Row)| known.id == cache.id && key == args;
        if !self.read_only && !self.cached.iter().any(is_noted) {
            let size: usize = args.iter().map(Value::heap_size).sum();
            if self.cached.len() == MAX_CACHED_READS || size > MAX_CACHED_KEY_BYTES {
                return None;
            }
            // The tables might give other rows than the cache, and so not show what those rest on.
            if may_stop_among_ties(&cache.query.rel, &self.engine.cluster().catalog()) {
                return None;
            }
            self.cached.push((cache.clone(), args.to_vec()));
        }
        Some(self.epoch(now))
    }

    /// Gathers the evidence for what caches answered, as if they had not.
    async fn witness_cached(&mut self, context: &mut Context<'_>) -> SqlResult<()> {
        let stored = self.engine.stored(context.catalog, self.snapshot.unwrap_or(context.epoch));
        let phantoms = self.isolation == Isolation::Serializable;
        for (cache, args) in std::mem::take(&mut self.cached) {
            let witness =
                Witness::new(&stored, Scrutiny { whole_rows: false, phantoms }, &mut self.read);
            let ambience =
                Ambience::new(&self.engine, context, self.started.clone(), Tape::default());
            ambience.query(&cache.query.rel, &args, &witness).await?;
        }
        Ok(())
    }

    /// For a transaction that began before it needed this, if it did.
    pub fn backdate(&mut self, started: Option<Value>) {
        started.into_iter().for_each(|started| self.started = started);
    }

    /// What `now()` is.
    pub fn started(&self) -> Value {
        self.started.clone()
    }

    /// Whether it may go on to search for rows to write at a snapshot that it has yet to take, with
    /// nothing at its commit to notice rows that the snapshot lacked.
    pub fn will_trust_snapshot(&self) -> bool {
        self.isolation == Isolation::RepeatableRead && !self.read_only && self.snapshot.is_none()
    }

    /// Whether its commit notices any row that its searches missed.
    pub fn checks_searches(&self) -> bool {
        self.isolation == Isolation::Serializable
    }

    /// Whether it has a snapshot that lacks `epoch`.
    pub fn is_before(&self, epoch: Epoch) -> bool {
        self.snapshot.is_some_and(|snapshot| snapshot < epoch)
    }

    /// Whether a write is waiting for its commit.
    pub fn has_writes(&self) -> bool {
        self.steps.iter().any(Drafted::is_write)
    }

    fn has_snapshot(&self) -> bool {
        self.isolation != Isolation::ReadCommitted
    }

    /// The epoch for a statement to read at, when the session is at `now`.
    fn epoch(&mut self, now: Epoch) -> Epoch {
        self.queried = true;
        if self.has_snapshot() { *self.snapshot.get_or_insert(now) } else { now }
    }

    fn check_writable(&self, command: &str) -> SqlResult<()> {
        if !self.read_only && !self.writes_suspended {
            return Ok(());
        }
        let message = format!("cannot execute {command} in a read-only transaction");
        Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message))
    }

    /// Evaluates `query` over this transaction's writes. `locks` is `FOR UPDATE` or `FOR SHARE`.
    pub async fn select(
        &mut self,
        query: &Query,
        params: &[Value],
        locks: Option<Strength>,
        context: &mut Context<'_>,
    ) -> SqlResult<Vec<Row>> {
        if locks.is_some() {
            self.check_writable("SELECT FOR UPDATE")?;
        }
        let epoch = self.epoch(context.epoch);
        self.query((&query.rel, locks), params, Tape::default(), epoch, None, context).await
    }

    /// [`Transaction::select`] for `COPY … TO`, whose scans may take any time.
    pub async fn export(
        &mut self,
        query: &Query,
        outlet: Outlet,
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        let epoch = self.epoch(context.epoch);
        let frozen = match self.has_snapshot() {
            true => self.frozen(context),
            false => {
                Arc::new(Frozen::new(&self.engine, epoch, query.rel.tables(), context.environment))
            }
        };
        let export = Some((&outlet, &*frozen));
        self.query((&query.rel, None), &[], Tape::default(), epoch, export, context).await.map(drop)
    }

    /// `LOCK TABLE … IN ACCESS SHARE MODE`: scans will find every table as it is now, however late.
    pub async fn hold_tables(&mut self, context: &Context<'_>) -> SqlResult<()> {
        if !self.has_snapshot() && self.read_only {
            // Each statement reads the tables as they are by then, so there is nothing to keep.
            return Ok(());
        } else if !self.has_snapshot() {
            let error = SqlError::unsupported("LOCK TABLE in a transaction without a snapshot");
            return Err(error.with_hint("Use REPEATABLE READ."));
        }
        self.frozen(context).snapshot().await.map(drop)
    }

    fn frozen(&mut self, context: &Context<'_>) -> Arc<Frozen> {
        let epoch = self.epoch(context.epoch);
        let tables = context.catalog.tables.values().filter(|table| !table.hidden);
        let tables = tables.map(|table| table.id);
        let all = || Frozen::new(&self.engine, epoch, tables.collect(), context.environment).into();
        self.frozen.get_or_insert_with(all).clone()
    }

    async fn query(
        &mut self,
        (rel, strength): (&Rel, Option<Strength>),
        params: &[Value],
        tape: Tape,
        epoch: Epoch,
        export: Option<(&Outlet, &Frozen)>,
        context: &mut Context<'_>,
    ) -> SqlResult<Vec<Row>> {
        self.revisions.check_overlay(&self.overlay, context.catalog)?;
        let (outlet, frozen) = export.unzip();
        let frozen = frozen.or(self.frozen.as_deref());
        let stored = Stored { frozen, ..self.engine.stored(context.catalog, epoch) };
        let may_write = !self.read_only || !self.steps.is_empty();
        let (locks, mut locked) = (strength.is_some(), Evidence::default());
        let evidence = match self.isolation {
            _ if locks => Some(&mut locked),
            Isolation::ReadCommitted => None,
            _ => may_write.then_some(&mut self.read),
        };
        let phantoms = self.isolation == Isolation::Serializable;
        let scrutiny = Scrutiny { whole_rows: locks, phantoms };
        let witness = evidence.map(|evidence| Witness::new(&stored, scrutiny, evidence));
        let base = witness.as_ref().map_or(&stored as &dyn Tables, |witness| witness);
        let tables = Overlaid::new(base, &self.overlay);
        let ambience = Ambience::new(&self.engine, context, self.started.clone(), tape);
        let rows = ambience.query_into(rel, params, &tables, outlet).await;
        let (mut draft, reach) = (Draft::of_guards(tables.take_guards()), tables.reach());
        let (mut tape, searched) = (ambience.into_tape(), tables.searched());
        let taken = match (strength, locked.guards()) {
            (Some(strength), Some(pins)) => {
                let tables = (&stored as &dyn Tables, &self.overlay, context.catalog);
                Box::pin(draft.locks.take_pinned(pins, strength, tables)).await
            }
            _ => Ok(()),
        };
        self.locked.absorb(locked);
        let (engine, rows) = (self.engine.clone(), rows.and_then(|rows| taken.map(|()| rows)));
        let mut cut = Cut::new(engine.cluster(), epoch);
        self.watch_children(&searched, context.catalog, &mut cut);
        if rows.is_err() && reach != Reach::Nothing && !self.steps.is_empty() {
            self.note_unguarded_answer();
            self.room_for_queries = None;
        }
        let rows = rows?;
        if locks {
            Box::pin(self.check_locked((rel, params), &rows, &mut tape, context)).await?;
        }
        self.watch_rows(&mut draft, None, &mut cut);
        if reach == Reach::OtherRows {
            self.rely_on_locks();
        }
        if reach == Reach::Nothing || !locks && self.steps.is_empty() {
            return Ok(rows);
        }
        if outlet.is_some() {
            self.room_for_queries = None;
        }
        let statement = self.keep(rel, params).map(|rel| {
            draft.affected.rows = vec![vec![self.engine.digester().of_list(&rows)]];
            let work = Work::Select { rel, locks: strength };
            Repeatable { work, params: params.to_vec(), tape }
        });
        if statement.is_some() || locks || !draft.ops.is_empty() {
            self.push(statement, draft)?;
        }
        Ok(rows)
    }

    /// A copy of a `SELECT`, if the commit may run it again.
    fn keep(&mut self, rel: &Rel, params: &[Value]) -> Option<Rel> {
        let room = self.room_for_queries.take()?;
        let (mut bytes, mut is_volatile) = (size_of::<Drafted>() + row_size(params), false);
        rel.each_expression(0, &mut |expr, _| {
            is_volatile |= expr.is_volatile();
            expr.visit(&mut |node| bytes += 64 + node.as_const().map_or(0, Value::heap_size));
        });
        if is_volatile || self.isolation != Isolation::ReadCommitted {
            return None;
        }
        self.room_for_queries = Some(room.checked_sub(bytes)?);
        Some(rel.clone())
    }

    /// For a read of rows that the locks taken so far may be meant to protect.
    fn rely_on_locks(&mut self) {
        let first = self.steps.partition_point(|step| step.draft.locks.is_relied_on());
        let mut guarded = BTreeSet::new();
        for Drafted { draft, .. } in &mut self.steps[first..] {
            draft.locks.rely(&mut draft.ops, &mut guarded);
            // The other levels have no guards on their locks: they check what they read anyway.
            if self.isolation == Isolation::ReadCommitted {
                self.overlay.make_exact(&mut draft.edits);
            }
        }
    }

    /// For a search of `tables` at the `cut`: the parents that it has locked must get no further child there.
    fn watch_children(&mut self, tables: &[TableId], catalog: &Catalog, cut: &mut Cut) {
        if !self.has_selected_for_update || self.has_snapshot() {
            return;
        }
        let is_searched = |child: &Arc<Table>| {
            let mut claims = child.uniques.iter().map(|unique| &unique.claims);
            tables.contains(&child.id) || claims.any(|it| tables.contains(it))
        };
        for key in catalog.foreign_keys() {
            // Nobody else writes either side of a key while one of its tables is held.
            let is_open = !self.holds(key.child) && !self.holds(key.parent);
            if is_open && catalog.tables.get(&key.child).is_some_and(is_searched) {
                let anchors = catalog.anchor(key).map_or(key.parent, |unique| unique.claims);
                let first = self.steps.partition_point(|it| it.draft.locks.is_watching(anchors));
                for Drafted { draft, .. } in &mut self.steps[first..] {
                    draft.locks.forbid_children(anchors, cut);
                }
            }
        }
    }

    /// The client has been told something for which no op is left, by a statement that failed or was
    /// rolled back. It may rest on any row that the transaction has written, or on any of its locks.
    fn note_unguarded_answer(&mut self) {
        self.read.absorb(std::mem::take(&mut self.implied));
        self.rely_on_locks();
    }

    /// Buffers a statement. It reads at the context's epoch, which it may raise, or earlier. An error
    /// changes nothing.
    pub async fn write(
        &mut self,
        write: &Arc<PreparedWrite>,
        params: &[Value],
        context: &mut Context<'_>,
    ) -> SqlResult<Affected> {
        self.check_writable(write.command())?;
        let epoch = self.epoch(context.epoch);
        let mut tape = Tape::default();
        let later = (!self.has_snapshot() && write.inserts_given_rows()).then(Later::default);
        let mut draft =
            self.draft((write, params), &mut tape, (epoch, later.as_ref()), context).await;
        context.epoch = later.map_or(context.epoch, |later| later.or(context.epoch));
        if let Err(error) = &draft
            && self.doubts(error, context).await?
        {
            draft =
                Box::pin(self.draft((write, params), &mut tape, (context.epoch, None), context))
                    .await;
        }
        if let Err(error) = &draft
            && let Some(epoch) = self.doubts_snapshot(error, context).await?
        {
            Box::pin(self.check_violation((write, params), (&mut tape, epoch), context)).await?;
        }
        self.tell(write.clone(), params.to_vec(), tape, draft)
    }

    /// What a write does, when it follows the steps so far.
    async fn draft(
        &mut self,
        (write, params): (&PreparedWrite, &[Value]),
        tape: &mut Tape,
        (epoch, later): (Epoch, Option<&Later>),
        context: &mut Context<'_>,
    ) -> SqlResult<Draft> {
        self.revisions.check_overlay(&self.overlay, context.catalog)?;
        let (searches, strength) = (!write.is_self_contained(), write.locks_what_it_reads());
        let (engine, locks) = (self.engine.clone(), strength.is_some());
        let mut cut = Cut::before(write, engine.cluster(), epoch);
        if searches {
            self.rely_on_locks();
            self.watch_children(&write.tables_searched(), context.catalog, &mut cut);
        }
        let (is_witnessed, assurance) = match self.isolation {
            Isolation::ReadCommitted => (locks, Assurance::Guarded),
            Isolation::RepeatableRead => (searches, Assurance::Exact),
            Isolation::Serializable => (true, Assurance::Guarded),
        };
        let catalog = context.catalog;
        let stored = Stored { later, ..self.engine.stored(catalog, epoch) };
        let ambience =
            Ambience::new(&self.engine, context, self.started.clone(), std::mem::take(tape));
        let mut evidence = Evidence::default();
        let phantoms = self.isolation == Isolation::Serializable;
        let witness =
            Witness::new(&stored, Scrutiny { whole_rows: locks, phantoms }, &mut evidence);
        let base: &dyn Tables = if is_witnessed { &witness } else { &stored };
        let mut draft =
            ambience.draft(write, params, ([base, &stored], &self.overlay), assurance).await;
        *tape = ambience.into_tape();
        if let (Some(strength), Ok(draft)) = (strength, &mut draft) {
            let guards = evidence.guards().ok_or_else(read_too_much)?;
            Box::pin(draft.locks.take_pinned(guards, strength, (&stored, &self.overlay, catalog)))
                .await?;
            draft.locks.guards = guards.to_vec();
        }
        if self.isolation != Isolation::ReadCommitted {
            if searches { &mut self.read } else { &mut self.implied }.absorb(evidence);
        }
        if tape.is_broken() {
            return Err(serialization_failure());
        }
        write.tables(context.catalog).iter().for_each(|table| self.revisions.note(table));
        let mut draft = draft?;
        Box::pin(self.check_search((write, params), &draft, tape, context)).await?;
        self.forbid_new_children(&mut draft, &mut cut);
        self.settle(&mut draft);
        self.watch_rows(&mut draft, write.searched_table(), &mut cut);
        Ok(draft)
    }

    /// Has the shards watch the rows that `draft` read at the `cut`, as far as the level needs. It found
    /// those of the `searched` table by searching.
    fn watch_rows(&self, draft: &mut Draft, searched: Option<TableId>, cut: &mut Cut) {
        match self.isolation {
            Isolation::ReadCommitted => {
                draft.locks.date(&draft.ops, cut);
                searched.into_iter().for_each(|table| forbid_moves(&mut draft.ops, table, cut));
            }
            Isolation::RepeatableRead => forbid_rewrites(draft, cut),
            // It checks its searches.
            Isolation::Serializable => {}
        }
    }

    fn push(&mut self, statement: Option<Repeatable>, draft: Draft) -> SqlResult<&Affected> {
        let before = self.steps.last().map(|step| step.total).unwrap_or_default();
        let kept = statement.as_ref().map_or(0, |it| row_size(&it.params) + it.tape.bytes());
        let total = before.plus(draft.size().with_statement(kept))?;
        // The overlay has a second copy of each row.
        let holding = self.engine.holdings().resize(&mut self.hold, 2 * total.footprint());
        holding.map_err(SqlError::refused)?;
        self.overlay.apply(&draft.edits);
        self.has_selected_for_update |= draft.locks.has_exclusive();
        self.steps.push(Drafted { statement, draft, total });
        Ok(&self.steps[self.steps.len() - 1].draft.affected)
    }

    /// The point that it has reached.
    pub fn savepoint(&self) -> Savepoint {
        Savepoint { steps: self.steps.len(), writes_suspended: self.writes_suspended }
    }

    /// The keys that it has written since `mark`, or else since it began. `None` stands for all of a table's.
    fn written_since(
        &self,
        mark: Option<Savepoint>,
    ) -> impl Iterator<Item = (TableId, Option<&[u8]>)> {
        let later = self.steps.iter().skip(mark.map_or(0, |mark| mark.steps));
        let edits = later.filter(|step| step.is_write()).flat_map(|step| &step.draft.edits);
        edits.filter_map(|edit| match edit {
            Edit::Row { table, key, .. } => Some((*table, Some(&key[..]))),
            Edit::Clear(table) => Some((*table, None)),
            Edit::Hold(_) | Edit::Defer(_) => None,
        })
    }

    /// Whether it has changed rows of `tables` since `mark`, or else since it began.
    pub fn has_written_since(&self, mark: Option<Savepoint>, tables: &[TableId]) -> bool {
        self.written_since(mark).any(|(table, _)| tables.contains(&table))
    }

    /// The same question for single rows, by their encoded keys.
    pub fn changes_since(&self, mark: Option<Savepoint>) -> impl Fn(&(TableId, Vec<u8>)) -> bool {
        let written = LazyCell::new(move || FxHashSet::from_iter(self.written_since(mark)));
        move |(table, key)| {
            self.overlay.hides(*table, key)
                && [Some(&key[..]), None].into_iter().any(|key| written.contains(&(*table, key)))
        }
    }

    /// Ends `savepoint` and any later ones, and keeps their writes.
    pub fn release(&mut self, savepoint: Savepoint) {
        self.writes_suspended = savepoint.writes_suspended;
    }

    /// Forgets the writes since `savepoint`, and with them any later savepoints.
    pub fn rollback_to(&mut self, savepoint: Savepoint) {
        self.release(savepoint);
        // What was rolled back to here before stays as it is, or it would nest without end.
        let later = self.steps.iter().skip(savepoint.steps);
        let kept = savepoint.steps + later.take_while(|step| step.is_undone()).count();
        let undone = self.steps.split_off(kept.min(self.steps.len()));
        if undone.is_empty() {
            return;
        }
        self.overlay = Overlay::default();
        self.steps.iter().for_each(|step| self.overlay.apply(&step.draft.edits));
        self.note_unguarded_answer();
        self.keep_undone(undone);
    }

    /// Costs nothing if nothing was written or locked.
    pub async fn commit(mut self, context: &mut Context<'_>) -> Outcome<()> {
        let checked = self.check_deferred(context).await;
        let Context { mut epoch, deadline, .. } = *context;
        if let Err(error) = checked {
            return Outcome::at(epoch, Err(error));
        }
        let needs_no_check = match &self.steps[..] {
            [] => true,
            // It may as well have ended with its only statement.
            [only] => !only.is_write() && !only.draft.locks.is_relied_on() && !self.has_snapshot(),
            _ => false,
        };
        if needs_no_check {
            return Outcome::at(epoch, Ok(()));
        }
        // The context has the catalog of the snapshot, if there is one.
        let catalog = &self.engine.cluster().catalog();
        let guards = match self.guards(catalog, context).await {
            Ok(guards) => guards,
            Err(error) => return Outcome::at(epoch, Err(error)),
        };
        let engine = self.engine.clone();
        let mut attempts = Attempts::new(&engine, epoch, deadline);
        loop {
            let ops = match self.ops(catalog) {
                Ok(ops) => guards.iter().cloned().chain(ops).collect(),
                Err(error) => return Outcome::at(epoch, Err(error)),
            };
            let Written { result, commit } = engine.commit(catalog, ops, deadline).await;
            let error = match result {
                Ok(_) => return Outcome { result: Ok(()), epoch, commit },
                Err(error) => error,
            };
            let may_repeat = self.isolation == Isolation::ReadCommitted
                && self.room_for_queries.is_some()
                && failed_op(&error).is_some_and(|op| op >= guards.len());
            if !(may_repeat && is_outdated(&error)) {
                let reference = self.failed_reference(&error, guards.len(), catalog);
                if let Some(reference) = reference
                    && attempts.again(commit).await.is_ok()
                    && Box::pin(self.has_parent(&reference, catalog, attempts.epoch())).await
                {
                    // It was only asked to give way.
                    continue;
                }
                return Outcome { result: Err(as_told(error)), epoch, commit };
            }
            if let Err(error) = attempts.again(commit).await {
                return Outcome::at(epoch, Err(error));
            }
            epoch = match attempts.epoch_under(self.revisions.first_version.unwrap_or_default()) {
                Ok(epoch) => epoch,
                Err(error) => return Outcome::at(epoch, Err(error)),
            };
            let told = self.answers();
            // A statement may give the same answer, and yet put off a check that it did not need before.
            if self.repeat_as_told(epoch, context).await.is_err()
                || self.answers() != told
                || self.check_deferred_at(epoch, context).await.is_err()
            {
                return Outcome::at(epoch, Err(serialization_failure()));
            }
        }
    }

    /// [`Engine::write_batch`] for statements that have to read.
    pub(crate) async fn run_batch(
        engine: &Engine,
        batch: &[(Arc<PreparedWrite>, Vec<Value>)],
        context: &mut Context<'_>,
    ) -> (Outcome<Vec<Affected>>, usize) {
        let mut this = engine.begin(Isolation::ReadCommitted, false);
        this.backdate(context.started.cloned());
        let drawn = context.session.drawn.clone();
        let mut attempts = Attempts::new(engine, context.epoch, context.deadline);
        loop {
            let (mut epoch, last) = match attempts.epoch_under(context.catalog.version) {
                Ok(epoch) => (epoch, batch.len() - 1),
                Err(error) => return (Outcome::at(context.epoch, Err(error)), 0),
            };
            context.session.drawn = drawn.clone();
            if let Err(error) = this.draft_batch(batch, &mut epoch, context).await {
                return (Outcome::at(epoch, Err(error)), this.steps.len().min(last));
            }
            let ops = match this.ops(context.catalog) {
                Ok(ops) => ops,
                Err(error) => return (Outcome::at(epoch, Err(error)), last),
            };
            let is_linked = batch.iter().any(|(write, _)| write.is_linked());
            let Written { result, commit } =
                engine.send_drafted(is_linked, context.catalog, ops, context.deadline).await;
            let (result, at) = match result {
                Ok(_) => (Ok(this.answers().into_iter().take(batch.len()).collect()), last),
                Err(error) if is_outdated(&error) => match attempts.again(commit).await {
                    Ok(()) => continue,
                    Err(error) => return (Outcome::at(epoch, Err(error)), last),
                },
                Err(error) => {
                    let at = failed_op(&error).and_then(|op| this.step_of(op));
                    (Err(error.into()), at.unwrap_or(last).min(last))
                }
            };
            return (Outcome { result, epoch, commit }, at);
        }
    }

    /// The guards on the steps' locks, then the steps' own ops, and then the marks of the locks.
    fn ops(&self, catalog: &Catalog) -> SqlResult<Vec<Op>> {
        let locks = self.steps.iter().map(|step| &step.draft.locks);
        let own = self.steps.iter().flat_map(|step| &step.draft.ops);
        let guards = locks.clone().flat_map(|locks| &locks.guards);
        let mut ops: Vec<Op> = guards.chain(own).cloned().collect();
        // A lock matters to others only for what else was written under it.
        let protects = match &self.steps[..] {
            [only] => !only.draft.locks.guards.is_empty() && only.is_write(),
            steps => steps.iter().any(Drafted::is_write),
        };
        if protects {
            ops.extend(RowLocks::marks(locks));
        }
        self.revisions.revise(&mut ops, catalog)?;
        Ok(ops)
    }

    fn answers(&self) -> Vec<Affected> {
        self.steps.iter().map(|step| step.draft.affected.clone()).collect()
    }

    /// The step that has the op at this position among [`Transaction::ops`].
    fn step_of(&self, op: usize) -> Option<usize> {
        let mut end: usize = self.steps.iter().map(|step| step.draft.locks.guards.len()).sum();
        self.steps.iter().position(|step| {
            end += step.draft.ops.len();
            op < end
        })
    }

    /// The guards on the stored tables, which go before any of the transaction's own writes.
    async fn guards(&mut self, catalog: &Catalog, context: &mut Context<'_>) -> SqlResult<Vec<Op>> {
        let mut guards = self.locked.guards().ok_or_else(read_too_much)?.to_vec();
        // If it wrote nothing, it is as if it ran alone at its snapshot.
        if self.has_writes() || self.overlay.holds_any() {
            if !self.cached.is_empty() {
                Box::pin(self.witness_cached(context)).await?;
            }
            match self.read.guards() {
                Some(read) => guards.extend_from_slice(read),
                None if self.isolation == Isolation::Serializable => return Err(read_too_much()),
                // Its exact writes still make it snapshot isolation, which is all that is owed.
                None => {}
            }
        }
        self.revisions.revise(&mut guards, catalog)?;
        Ok(guards)
    }
}

fn read_too_much() -> SqlError {
    let message = "the transaction read too many rows for its commit to check them";
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
        .with_hint("Read by primary key, or use REPEATABLE READ without FOR UPDATE.")
}

/// The error for a commit. The client was told that each statement succeeded, so one that breaks a
/// constraint after all has met a concurrent write, and will say so itself if it is tried again.
fn as_told(error: WriteError) -> SqlError {
    match error {
        WriteError::Conflict { .. } => serialization_failure(),
        WriteError::Failed { error, .. } if matches!(&error.state.0[..2], b"22" | b"23") => {
            serialization_failure().with_detail(format!("By now, {}.", error.message))
        }
        error => error.into(),
    }
}
