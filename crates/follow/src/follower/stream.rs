//! Gathers the stream into whole transactions, in a task that keeps reading while the last are applied.
//!
//! Invariant: what is held is bounded. A transaction too large for one write keeps only the list of
//! its tables, and when the queue is full, PostgreSQL waits.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, MissedTickBehavior, interval};
use tributary_host::Host;
use tributary_upstream::{Change, Event, Lsn, Replication};
use tributary_value::{SqlError, SqlResult};

use super::Task;

/// A transaction has to be applied as one write. The tables of a larger one are copied again
/// instead.
const MAX_CHANGES: usize = 100_000;
/// The same in bytes.
const MAX_BYTES: usize = 64 << 20;
/// Room for the largest transaction to arrive while another waits. Then PostgreSQL has to wait.
const QUEUE_BYTES: usize = 2 * MAX_BYTES;
/// How often PostgreSQL is told what it may discard, which also shows it that we are alive.
const CONFIRM_PERIOD: Duration = Duration::from_millis(500);
/// Half as much again as `wal_sender_timeout`.
const SILENCE: Duration = Duration::from_secs(30);

/// A committed transaction, or just the news that there is none up to `end`.
#[derive(Default)]
pub struct Transaction {
    pub xid: Option<u32>,
    pub end: Lsn,
    pub changes: Vec<Change>,
    /// The tables whose changes are not among `changes`.
    pub spoils: BTreeSet<u32>,
    pub bytes: usize,
    _room: Option<OwnedSemaphorePermit>,
}

impl Transaction {
    fn add(&mut self, change: Change) {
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
    applied: Arc<AtomicU64>,
    _task: Task,
}

impl Stream {
    pub fn start(host: &Host, replication: Replication, from: Lsn) -> Stream {
        let (sender, transactions) = mpsc::unbounded_channel();
        let applied = Arc::new(AtomicU64::new(from.0));
        let reader = Reader { replication, applied: applied.clone(), sender: sender.clone() };
        let task = host.spawn(async move {
            let Err(error) = reader.run().await;
            _ = sender.send(Err(error));
        });
        Stream { transactions, applied, _task: Task(task) }
    }

    /// Only for a position that the shards hold.
    pub fn confirm(&self, applied: Lsn) {
        self.applied.store(applied.0, Relaxed);
    }
}

struct Reader {
    replication: Replication,
    applied: Arc<AtomicU64>,
    sender: mpsc::UnboundedSender<SqlResult<Transaction>>,
}

impl Reader {
    async fn run(mut self) -> SqlResult<Infallible> {
        let room = Arc::new(Semaphore::new(QUEUE_BYTES));
        let mut confirmation = interval(CONFIRM_PERIOD);
        confirmation.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut open, mut heard) = (Transaction::default(), Instant::now());
        loop {
            let event = tokio::select! {
                biased;
                _ = confirmation.tick() => {
                    self.confirm().await?;
                    if heard.elapsed() > SILENCE {
                        return Err(SqlError::refused("PostgreSQL's stream has gone silent"));
                    }
                    continue;
                }
                event = self.replication.next() => event?,
            };
            heard = Instant::now();
            let Some(mut whole) = self.take(event, &mut open).await? else {
                tokio::task::coop::consume_budget().await;
                continue;
            };
            let size = (whole.bytes + size_of::<Transaction>()) as u32;
            whole._room = loop {
                tokio::select! {
                    biased;
                    room = room.clone().acquire_many_owned(size) => break room.ok(),
                    _ = confirmation.tick() => self.confirm().await?,
                }
                heard = Instant::now();
            };
            _ = self.sender.send(Ok(whole));
        }
    }

    async fn confirm(&mut self) -> SqlResult<()> {
        self.replication.confirm(Lsn(self.applied.load(Relaxed)), true).await
    }

    /// Returns the transaction that `event` completes.
    async fn take(
        &mut self,
        event: Event,
        open: &mut Transaction,
    ) -> SqlResult<Option<Transaction>> {
        match event {
            Event::Begin { xid } => open.xid = Some(xid),
            Event::Change(change) if open.spoils.contains(&change.layout.table) => {}
            Event::Change(change) => open.add(change),
            Event::Truncate(tables) => open.spoils.extend(tables),
            Event::Commit(end) => return Ok(Some(Transaction { end, ..std::mem::take(open) })),
            Event::Keepalive { position, wants_reply } => {
                if wants_reply {
                    self.replication.confirm(Lsn(self.applied.load(Relaxed)), false).await?;
                }
                let news = Transaction { end: position, ..Transaction::default() };
                return Ok(open.xid.is_none().then_some(news));
            }
        }
        Ok(None)
    }
}
