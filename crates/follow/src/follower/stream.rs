//! Gathers the stream into whole transactions, in a task that keeps reading while the last are applied.
//!
//! Invariant: what is held is bounded. A transaction too large for one write keeps only the list of
//! its tables, and when the queue is full, PostgreSQL waits.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior, interval};
use tributary_upstream::{
    Change, Commit, Connection, Deed, Event, Lsn, Parts, Replication, Snapshot,
};
use tributary_value::{SqlError, SqlResult, SqlState};

use super::Task;
use super::announcer::Ledger;
use super::backlog::Mark;
use super::start::promptly;
use crate::{Node, slot_name, upstream_of};

/// A transaction has to be applied as one write. The tables of a larger one are copied again
/// instead.
pub const MAX_CHANGES: usize = 100_000;
/// The same in bytes.
pub const MAX_BYTES: usize = 64 << 20;
/// Room for the largest transaction to arrive while another waits. Then PostgreSQL has to wait.
const QUEUE_BYTES: usize = 2 * MAX_BYTES;
/// How often PostgreSQL is shown that we are alive, and asked to show that it is.
const REPORT_PERIOD: Duration = Duration::from_millis(500);
/// After this, PostgreSQL is asked whether it is still sending. It is half as much again as
/// `wal_sender_timeout`, so a sender that cannot hear us has ended by then.
const SILENCE: Duration = Duration::from_secs(30);

/// A committed transaction, or just the news that there is none up to `end`.
#[derive(Default)]
pub struct Transaction {
    pub xid: Option<u32>,
    pub end: Lsn,
    pub commit: Option<Commit>,
    pub changes: Vec<Change>,
    /// The tables whose changes are not among `changes`.
    pub spoils: BTreeSet<u32>,
    /// If it came in parts, its rows as they came. They [may be wrong](Parts), so all its tables are among `spoils`.
    pub parts: Option<Box<Parts>>,
    pub bytes: usize,
    _room: Option<OwnedSemaphorePermit>,
}

impl Transaction {
    /// Whether it only says how far the stream has come.
    pub fn is_news(&self) -> bool {
        self.changes.is_empty() && self.spoils.is_empty()
    }

    /// Whether it changes something, and the snapshot shows that.
    pub fn is_in(&self, snapshot: &Snapshot) -> bool {
        !self.is_news() && self.xid.is_some_and(|xid| snapshot.shows(xid))
    }

    /// Of rows, with those of its parts.
    pub fn count(&self) -> usize {
        self.changes.len() + self.parts.as_ref().map_or(0, |it| it.changes.len())
    }

    /// For `parts` that have been found right.
    pub fn believe(&mut self, parts: Parts) {
        (self.changes, self.spoils) = (parts.changes, BTreeSet::new());
    }

    fn add(&mut self, deed: Deed) {
        let change = match deed {
            Deed::Change(change) if !self.spoils.contains(&change.layout.table) => change,
            Deed::Truncate(tables) => return self.spoils.extend(tables),
            Deed::Change(_) => return,
        };
        self.bytes += change.bytes();
        self.changes.push(change);
        if self.changes.len() > MAX_CHANGES || self.bytes > MAX_BYTES {
            self.spoils.extend(self.changes.drain(..).map(|change| change.layout.table));
            self.bytes = 0;
        }
    }
}

pub struct Stream {
    pub transactions: mpsc::UnboundedReceiver<SqlResult<Transaction>>,
    pub ledger: Arc<Ledger>,
    released: watch::Sender<Lsn>,
    room: Arc<Semaphore>,
    task: Task,
}

impl Stream {
    /// `backlog_end` is where PostgreSQL's log ended beforehand.
    pub fn start(
        node: &Arc<Node>,
        replication: Replication,
        backlog_end: Lsn,
        ledger: Arc<Ledger>,
    ) -> Stream {
        let (sender, transactions) = mpsc::unbounded_channel();
        let released = watch::Sender::new(Lsn(0));
        let room = Arc::new(Semaphore::new(QUEUE_BYTES));
        let reader = Reader {
            room: room.clone(),
            node: node.clone(),
            replication,
            ledger: ledger.clone(),
            backlog_end: Some(backlog_end),
            released: released.subscribe(),
            sender: sender.clone(),
        };
        let task = node.host.spawn(async move {
            let Err(error) = reader.run().await;
            _ = sender.send(Err(error));
        });
        Stream { transactions, ledger, released, room, task: Task(task) }
    }

    /// Whether a transaction waits for room. It takes whatever there is meanwhile.
    pub fn is_full(&self) -> bool {
        self.room.available_permits() == 0
    }

    /// As [`Replication::release`]. Only for a position that the shards hold.
    pub fn release(&self, position: Lsn) {
        self.released.send_if_modified(|known| std::mem::replace(known, position) != position);
    }

    /// Closes the connection, which frees the slot.
    pub fn stop(&self) {
        self.task.0.abort();
    }

    /// Reads up to the mark. Returns the last commit on the way, and the transactions that the mark
    /// holds followed by whatever was read beyond it.
    pub async fn retrace(&mut self, mark: &Mark) -> SqlResult<(Option<Commit>, Vec<Transaction>)> {
        let (mut last, mut kept) = (None, Vec::new());
        loop {
            let ended = || SqlError::refused("the stream has ended");
            let transaction = self.transactions.recv().await.ok_or_else(ended)??;
            let (end, commit) = (transaction.end, transaction.commit);
            if end > mark.lsn {
                kept.push(transaction);
                return Ok((last, kept));
            }
            last = commit.or(last);
            if commit.is_some() && mark.held.get(kept.len()).is_some_and(|it| it.end == end) {
                // Nothing can be applied yet, so it must not keep the rest from coming.
                kept.push(Transaction { _room: None, ..transaction });
            }
            if end == mark.lsn {
                return Ok((last, kept));
            }
        }
    }
}

struct Reader {
    room: Arc<Semaphore>,
    node: Arc<Node>,
    replication: Replication,
    ledger: Arc<Ledger>,
    /// Until it has been reached.
    backlog_end: Option<Lsn>,
    released: watch::Receiver<Lsn>,
    sender: mpsc::UnboundedSender<SqlResult<Transaction>>,
}

impl Reader {
    async fn run(mut self) -> SqlResult<Infallible> {
        let room = self.room.clone();
        let mut reports = interval(REPORT_PERIOD);
        reports.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut open, mut heard) = (Transaction::default(), Instant::now());
        loop {
            let event = tokio::select! {
                biased;
                Ok(()) = self.released.changed() => {
                    let released = *self.released.borrow();
                    self.replication.release(released).await?;
                    continue;
                }
                _ = reports.tick() => {
                    self.report(true).await?;
                    if heard.elapsed() > SILENCE {
                        promptly(self.check_sender()).await?;
                        heard = Instant::now();
                    }
                    continue;
                }
                event = self.replication.next() => event.inspect_err(|error| self.note(error))?,
            };
            heard = Instant::now();
            let Some(mut whole) = self.take(event, &mut open).await? else {
                tokio::task::coop::consume_budget().await;
                continue;
            };
            self.ledger.note_arrival(&self.node, &whole);
            self.backlog_end.take_if(|end| *end <= whole.end);
            let size = (whole.bytes + size_of::<Transaction>()) as u32;
            whole._room = loop {
                tokio::select! {
                    biased;
                    room = room.clone().acquire_many_owned(size) => break room.ok(),
                    _ = reports.tick() => self.report(true).await?,
                }
                heard = Instant::now();
            };
            _ = self.sender.send(Ok(whole));
        }
    }

    /// A sender says nothing while it goes through a large rewrite. Starting again would only make
    /// it do that again.
    async fn check_sender(&self) -> SqlResult<()> {
        let (catalog, slot) = (self.node.cluster.catalog(), slot_name(self.node.cluster.id()));
        let mut connection = Connection::open(&upstream_of(&catalog)?.server).await?;
        let active =
            format!("SELECT FROM pg_replication_slots WHERE slot_name = '{slot}' AND active");
        if connection.query(&active).await?.is_empty() {
            return Err(SqlError::refused("PostgreSQL's stream has gone silent"));
        }
        Ok(())
    }

    /// Counts the errors that may be the log's own, as opposed to a connection's or an operator's.
    /// A sender that is killed, as for its memory, only hangs up, and each time before it has caught up.
    fn note(&self, error: &SqlError) {
        let is_lost = error.state == SqlState::CONNECTION_FAILURE && self.backlog_end.is_none();
        let is_passing = is_lost || error.state.as_str().starts_with("57");
        self.node.desk.stream_failures.fetch_add((!is_passing).into(), Relaxed);
    }

    async fn report(&mut self, wants_reply: bool) -> SqlResult<()> {
        let released = *self.released.borrow();
        self.replication.report(released, wants_reply).await
    }

    /// Returns the transaction that `event` completes.
    async fn take(
        &mut self,
        event: Event,
        open: &mut Transaction,
    ) -> SqlResult<Option<Transaction>> {
        match event {
            Event::Begin { xid } => open.xid = Some(xid),
            Event::Deed(deed) => open.add(deed),
            Event::LateCommit { xid, commit, tables: spoils, parts } => {
                let (xid, end, commit) = (Some(xid), commit.end, Some(commit));
                return Ok(Some(Transaction {
                    xid,
                    end,
                    commit,
                    spoils,
                    bytes: parts.as_ref().map_or(0, |it| it.bytes),
                    parts: parts.map(Box::new),
                    ..Transaction::default()
                }));
            }
            Event::Commit(commit) => {
                (open.end, open.commit) = (commit.end, Some(commit));
                return Ok(Some(std::mem::take(open)));
            }
            Event::Keepalive { position, wants_reply } => {
                if wants_reply {
                    self.report(false).await?;
                }
                let news = Transaction { end: position, ..Transaction::default() };
                return Ok(open.xid.is_none().then_some(news));
            }
        }
        Ok(None)
    }
}
