//! Transactions: statements that are drafted one by one, and sent to the shards as one write.
//!
//! Each statement [locks](crate::locks) what it writes, so under `READ COMMITTED` a commit has nothing left to
//! lose to. The other levels add guards. `REPEATABLE READ` writes only rows that nobody has written since
//! its snapshot, and `SERIALIZABLE` checks all that it read.
//!
//! Invariant: the overlay holds the edits of exactly the steps, and no lock outlives the transaction or
//! the savepoint that it was taken under.

mod commit;
mod confirm;
mod constraints;
mod early;
mod hold;
mod large;
mod read;
mod write;

use std::cell::LazyCell;
use std::sync::Arc;

pub(crate) use confirm::breaks_constraint;
pub use hold::Amended;
pub(crate) use large::Spooler;
use rustc_hash::FxHashSet;
use tributary_epoch::Epoch;
use tributary_schema::{Cache, TableId};
use tributary_shard::{Disturbance, Expect, LockMark, Op, Spooled, Verb};
use tributary_value::{Row, SqlError, SqlResult, SqlState, Value, key};

use self::confirm::Confirmation;
use crate::ambient::clock;
use crate::budget::Hold;
use crate::locks::{Inherited, Locks, Taken};
use crate::tables::{Edit, Evidence, Frozen, Lasting, Overlay, spooled};
use crate::write::{Draft, Revisions, Size};
use crate::{Context, Engine};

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

/// Statements that are buffered here until they commit as one write.
pub struct Transaction {
    engine: Engine,
    isolation: Isolation,
    /// For good, so that nothing that it reads from now on needs a guard.
    read_only: bool,
    /// Only until the innermost savepoint ends. It may write after that, so it reads as before.
    writes_suspended: bool,
    /// Whether it stands for a lone statement or a batch, whose client is answered only at the end.
    pub(crate) is_alone: bool,
    started: Value,
    /// Whether a statement has run.
    queried: bool,
    /// The epoch of its first statement since it has had to read at one.
    snapshot: Option<Epoch>,
    confirmation: Confirmation,
    /// Every table at the snapshot, once it has been asked to last.
    frozen: Option<Arc<Frozen>>,
    /// The same for plain queries, which have not asked.
    lasting: Option<Arc<Lasting>>,
    steps: Vec<Step>,
    hold: Option<Hold>,
    /// The edits of all the steps.
    overlay: Overlay,
    revisions: Revisions,
    /// Its session's, once it has had need of them.
    locks: Option<Locks>,
    has_run_write: bool,
    has_answered_early: bool,
    /// The rows that it was handed and has yet to find stored, each with the position of its step.
    inherited: Vec<(usize, Inherited)>,
    /// Under `REPEATABLE READ`, the guards on the rows that it has locked and not written.
    locked: Vec<Op>,
    /// What the isolation level has to check. No savepoint takes it back, since the client has seen it.
    read: Evidence,
    /// Under `SERIALIZABLE`, what was read by writes whose own ops guard them more loosely. It joins
    /// `read` once the client has been told something for which no op is left: by a statement that
    /// failed, or that was rolled back.
    implied: Evidence,
    /// What caches answered at the snapshot. If the transaction goes on to write, these are read
    /// from the tables at its commit, to learn what they rest on.
    cached: Vec<(Arc<Cache>, Row)>,
}

/// What one statement adds to the commit.
struct Step {
    ops: Vec<Op>,
    /// Or else its ops, if they are [too many](large) for memory.
    spool: Option<(Spooled, Option<Hold>)>,
    edits: Vec<Edit>,
    /// Whether it is an `INSERT`, `UPDATE`, `DELETE` or `TRUNCATE`.
    is_write: bool,
    /// Of this step and all before it.
    total: Size,
}

/// A point that a transaction can return to. The session keeps the names.
#[derive(Clone, Copy, Debug)]
pub struct Savepoint {
    steps: usize,
    locks: Option<LockMark>,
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
            is_alone: false,
            queried: false,
            snapshot: None,
            confirmation: Confirmation::None,
            frozen: None,
            lasting: None,
            steps: Vec::new(),
            hold: None,
            overlay: Overlay::default(),
            revisions: Revisions::default(),
            locks: None,
            has_run_write: false,
            has_answered_early: false,
            inherited: Vec::new(),
            locked: Vec::new(),
            read: Evidence::default(),
            implied: Evidence::default(),
            cached: Vec::new(),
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
    fn checks_searches(&self) -> bool {
        self.isolation == Isolation::Serializable
    }

    /// Whether it has a snapshot that lacks `epoch`.
    pub fn is_before(&self, epoch: Epoch) -> bool {
        self.snapshot.is_some_and(|snapshot| snapshot < epoch)
    }

    /// Whether a write is waiting for its commit.
    pub fn has_writes(&self) -> bool {
        self.steps.iter().any(|step| step.is_write)
    }

    /// Whether it has run a statement that writes, even one that found nothing to do.
    pub fn has_run_write(&self) -> bool {
        self.has_run_write
    }

    pub fn has_snapshot(&self) -> bool {
        self.isolation != Isolation::ReadCommitted
    }

    /// The epoch for a statement to read at, when the session is at `now`.
    fn epoch(&mut self, now: Epoch) -> Epoch {
        self.queried = true;
        if self.has_snapshot() && self.snapshot.is_none() {
            self.snapshot = Some(now);
            self.lasting = (!self.is_alone).then(|| Lasting::new(&self.engine, now));
        }
        self.snapshot.unwrap_or(now)
    }

    fn check_writable(&self, command: &str) -> SqlResult<()> {
        if !self.read_only && !self.writes_suspended {
            return Ok(());
        }
        let message = format!("cannot execute {command} in a read-only transaction");
        Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message))
    }

    fn locks(&mut self, context: &mut Context<'_>) -> Locks {
        self.locks.get_or_insert_with(|| self.engine.locks_of(context.session)).clone()
    }

    /// After a statement that could take locks, however it ended.
    fn note_taken(&mut self, taken: Taken, context: &mut Context<'_>) {
        context.epoch = context.epoch.max(taken.epoch);
        taken.tables.iter().for_each(|table| self.revisions.note_locked(table));
        self.locked.extend(taken.guards);
    }

    /// The client has been told something for which no op is left, by a statement that failed or was
    /// rolled back. It may rest on any row that the transaction has written.
    fn note_unguarded_answer(&mut self) {
        self.read.absorb(std::mem::take(&mut self.implied));
    }

    fn push(&mut self, draft: Draft, is_write: bool) -> SqlResult<()> {
        // Spools come last in the commit, so a `TRUNCATE` could not follow one.
        if draft
            .edits
            .iter()
            .any(|it| matches!(it, Edit::Clear(id) if self.overlay.is_spooled(*id)))
        {
            return Err(spooled());
        }
        let before = self.steps.last().map(|step| step.total).unwrap_or_default();
        let total = before.plus(draft.size().with_statement())?;
        // The overlay has a second copy of each row.
        let holding = self.engine.holdings().resize(&mut self.hold, 2 * total.footprint());
        holding.map_err(SqlError::refused)?;
        self.overlay.apply(&draft.edits);
        self.inherited.extend(draft.inherited.map(|row| (self.steps.len(), row)));
        self.steps.push(Step { ops: draft.ops, spool: None, edits: draft.edits, is_write, total });
        Ok(())
    }

    /// The point that it has reached.
    pub fn savepoint(&self) -> Savepoint {
        let locks = self.locks.as_ref().map(|locks| locks.locker.mark());
        Savepoint { steps: self.steps.len(), locks, writes_suspended: self.writes_suspended }
    }

    /// The keys that it has written since `mark`, or else since it began. `None` stands for all of a table's.
    fn written_since(
        &self,
        mark: Option<Savepoint>,
    ) -> impl Iterator<Item = (TableId, Option<&[u8]>)> {
        let later = self.steps.iter().skip(mark.map_or(0, |mark| mark.steps));
        let edits = later.filter(|step| step.is_write).flat_map(|step| &step.edits);
        edits.filter_map(|edit| match edit {
            Edit::Row { table, key, .. } => Some((*table, Some(&key[..]))),
            Edit::Clear(table) | Edit::Spool(table) => Some((*table, None)),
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

    /// Forgets the writes since `savepoint`, and with them their locks and any later savepoints.
    pub fn rollback_to(&mut self, savepoint: Savepoint) {
        self.release(savepoint);
        self.unlock_since(Some(savepoint));
        if self.steps.len() > savepoint.steps {
            let undone = self.steps.split_off(savepoint.steps);
            self.inherited.retain(|(step, _)| *step < savepoint.steps);
            if self.isolation == Isolation::Serializable {
                self.keep_checks_of_keys(undone);
            }
            self.overlay = Overlay::default();
            self.steps.iter().for_each(|step| self.overlay.apply(&step.edits));
            self.note_unguarded_answer();
        }
    }

    /// The client has seen that foreign keys allowed the `undone` steps: their parents were there, and those
    /// that they took away had no other children. Only the steps' own ops were guarding that.
    fn keep_checks_of_keys(&mut self, undone: Vec<Step>) {
        let guard = |op: Op| {
            let Verb::Read { key, .. } = &op.verb else { return None };
            match op.expect {
                Some(Expect::Undisturbed { by: Disturbance::Reference, .. }) => Some(op),
                // A parent that it has written itself is guarded by what that write read.
                Some(Expect::Referring) if !self.overlay.hides(op.table, &key::encode(key)) => {
                    Some(Op { expect: Some(Expect::Count(1)), ..op })
                }
                _ => None,
            }
        };
        let ops = undone.into_iter().flat_map(|step| step.ops);
        self.read.record(ops.filter(|op| self.overlay.held(op.table).is_none()).filter_map(guard));
    }

    /// Gives up the locks that it has taken since `savepoint`, or else all. It can then only roll back so far.
    pub fn unlock_since(&self, savepoint: Option<Savepoint>) {
        self.locks
            .iter()
            .for_each(|locks| locks.release(savepoint.map(|it| it.locks.unwrap_or_default())));
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        self.unlock_since(None);
    }
}
