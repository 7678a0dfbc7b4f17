//! Sends the rows of a `COPY` outside a transaction, in batches that commit one by one.
//!
//! A batch has rows of one shard, so it is a plain write. Claims lie on other shards, so for a
//! table with a `UNIQUE` a batch takes rows as they come, and commits through the sequencer.
//!
//! Beside caches or other clients, a shard is sent its next batch only once every node shows the last. Shards share
//! their nodes' threads, so [fewer](super::window) get one at once while that is slow. Other clients' writes then wait behind little,
//! and a load goes no faster than the caches can follow.
//!
//! Each batch also spends the node's budget for background work, and is smaller while that is.
//!
//! A session with an advisory lock sends one batch at a time, as a write of its own. Only such a write
//! is sure to commit before the lock passes on, or never.
//!
//! Invariant: `loaded` counts exactly the rows of the batches that are known to have committed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};
use tributary_epoch::{Epoch, ShardId};
use tributary_host::Chore;
use tributary_schema::{Catalog, TableId, TableMode};
use tributary_shard::{Commit, Held, OnDuplicate, Op, WriteError, Written};
use tributary_value::{Row, SqlError, SqlResult, SqlState, key};

use super::Fault;
use super::window::{Trip, Window};
use crate::engine::failed_op;
use crate::scalar::row_size;
use crate::write::Target;
use crate::{Context, Deadline, Engine, Isolation};

/// About 4,000 narrow rows. A shard applies nothing else while it applies a batch.
pub(super) const BATCH_BYTES: usize = 256 << 10;
/// Past this, the fullest batch goes out although it is not full.
const BUFFERED_BYTES: usize = 16 << 20;
/// With many shards, batches are small.
const IN_FLIGHT: usize = 64;
/// With no other clients and no caches, a shard gets so many at once: one to apply, while the next is synced and the last is shown.
const IDLE_DEPTH: usize = 3;
/// How long one batch may take, elections included.
pub(super) const PATIENCE: Duration = Duration::from_secs(30);
/// A refused batch is sent again for this long, which outlasts an election. Failing would lose the
/// rest of the load.
pub(super) const INSISTENCE: Duration = Duration::from_secs(10);
/// A load goes on after this long, even if its last batch does not show yet.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// About what the cluster takes to store so many rows of so many bytes on three replicas, and to hear of them.
pub(super) fn cost(rows: usize, bytes: usize) -> Duration {
    Duration::from_nanos(20_000 * rows as u64 + 30 * bytes as u64)
}

fn has_clients(engine: &Engine) -> bool {
    engine.host().stride(Chore::Load).is_some()
}

/// With when it came.
type Reply = BoxFuture<'static, Option<(Result<Written, Held>, Instant)>>;

#[derive(Default)]
struct Batch {
    /// If the load is by shard.
    shard: Option<ShardId>,
    sent: Option<Instant>,
    ops: Vec<Op>,
    /// The line that each op came from.
    lines: Vec<u64>,
    rows: u64,
    bytes: usize,
}

impl Batch {
    fn cost(&self) -> Duration {
        cost(self.rows as usize, self.bytes)
    }
}

pub(super) struct Loader {
    engine: Engine,
    catalog: Arc<Catalog>,
    target: Target,
    /// The first rows and their size, until they are too many for one batch. A small load is all or
    /// nothing, and a large one must not begin with a transaction that locks keys on every shard.
    head: Option<(Vec<(u64, Row)>, usize)>,
    /// By shard, if `sharded`.
    open: BTreeMap<Option<ShardId>, Batch>,
    sharded: bool,
    /// Whether it has outgrown its head, and so may be cut anywhere.
    is_large: bool,
    buffered: usize,
    in_flight: VecDeque<(Batch, Reply)>,
    window: Window,
    /// Between them, they cover every batch that has been answered.
    commits: Vec<Commit>,
    loaded: u64,
}

impl Loader {
    pub fn new(engine: Engine, catalog: Arc<Catalog>, target: Target) -> Self {
        let (open, in_flight, commits) = Default::default();
        Self {
            window: Window::new(engine.last_window(), has_clients(&engine)),
            engine,
            catalog,
            target,
            head: Some(Default::default()),
            open,
            sharded: false,
            is_large: false,
            buffered: 0,
            in_flight,
            commits,
            loaded: 0,
        }
    }

    pub fn loaded(&self) -> u64 {
        self.loaded
    }

    /// Of the rows that it holds.
    pub fn bytes(&self) -> usize {
        self.buffered + self.in_flight.iter().map(|(batch, _)| batch.bytes).sum::<usize>()
    }

    /// Takes rows, each with its line, and waits while too many are in flight.
    pub async fn add(
        &mut self,
        mut rows: Vec<(u64, Row)>,
        context: &mut Context<'_>,
    ) -> Result<(), Fault> {
        if let Some((head, bytes)) = &mut self.head {
            *bytes += rows.iter().map(|(_, row)| row_size(row)).sum::<usize>();
            head.append(&mut rows);
            if *bytes < BATCH_BYTES {
                return Ok(());
            }
            rows = std::mem::take(head);
            (self.head, self.is_large) = (None, true);
            self.sharded = self.target.table.uniques.is_empty();
        }
        let membership = Arc::clone(&self.engine.cluster().membership());
        let shard_key = self.target.table.key[0];
        let mut stride = self.engine.host().stride(Chore::Load);
        for (line, row) in rows {
            let shard = self.sharded.then(|| membership.shard_of(key::shard_hash(&row[shard_key])));
            let (batch, bytes) = (self.open.entry(shard).or_default(), row_size(&row));
            self.target
                .insert(row, OnDuplicate::Fail, false, &mut batch.ops)
                .map_err(|error| Fault { line: Some(line), ..error.into() })?;
            batch.lines.resize(batch.ops.len(), line);
            (batch.rows, batch.bytes) = (batch.rows + 1, batch.bytes + bytes);
            self.buffered += bytes;
            let is_a_stride = stride.is_some_and(|it| self.is_large && batch.cost() >= it);
            if batch.bytes >= BATCH_BYTES || is_a_stride {
                self.send(shard, context).await?;
                stride = self.engine.host().stride(Chore::Load);
            } else if self.buffered >= BUFFERED_BYTES {
                self.send(self.fullest().flatten(), context).await?;
            }
        }
        Ok(())
    }

    pub async fn send_rest(&mut self, context: &mut Context<'_>) -> Result<(), Fault> {
        if let Some((head, _)) = self.head.take() {
            self.add(head, context).await?;
        }
        // In the order of the shards, loads that end together would all queue at the same few.
        while let Some(shard) = self.fullest() {
            self.send(shard, context).await?;
        }
        Ok(())
    }

    fn fullest(&self) -> Option<Option<ShardId>> {
        self.open.iter().max_by_key(|(_, batch)| batch.bytes).map(|(shard, _)| *shard)
    }

    fn has_room(&self, shard: Option<ShardId>) -> bool {
        let bytes: usize = self.in_flight.iter().map(|(batch, _)| batch.bytes).sum();
        let is_idle = !has_clients(&self.engine) && self.catalog.caches.is_empty();
        let most = if is_idle && shard.is_some() { IDLE_DEPTH } else { 1 };
        let is_free =
            self.in_flight.iter().filter(|(batch, _)| batch.shard == shard).count() < most;
        is_free && self.in_flight.len() < IN_FLIGHT && bytes < self.window.bytes()
    }

    async fn send(
        &mut self,
        shard: Option<ShardId>,
        context: &mut Context<'_>,
    ) -> Result<(), Fault> {
        while !self.has_room(shard) {
            self.pace(context).await?;
        }
        let cost = self.open.get(&shard).map(Batch::cost);
        self.engine.host().spend(Chore::Load, cost.unwrap_or_default()).await;
        context.deadline.allow(PATIENCE);
        let mut batch = Batch {
            shard,
            sent: Some(Instant::now()),
            ..self.open.remove(&shard).unwrap_or_default()
        };
        self.buffered -= batch.bytes;
        let (engine, catalog) = (self.engine.clone(), self.catalog.clone());
        let mut ops = std::mem::take(&mut batch.ops);
        ops.iter_mut().for_each(|op| op.loading = self.sharded);
        if context.session.locks.as_ref().is_some_and(|it| it.locker.holds_any_for_session()) {
            self.in_flight
                .push_back((batch, ready(Some((Err(Held(ops)), Instant::now()))).boxed()));
            return self.pace(context).await;
        }
        // It ends with the load, whose client may leave and start again by way of another node.
        let (mut reply, written) = oneshot::channel();
        let end = context.deadline.within_limit(PATIENCE);
        self.engine.host().spawn(async move {
            tokio::select! {
                biased;
                () = reply.closed() => {}
                written = insist(&engine, &catalog, ops, end) => drop(reply.send((written, Instant::now()))),
            }
        });
        self.in_flight.push_back((batch, written.map(Result::ok).boxed()));
        Ok(())
    }

    /// Waits until the oldest batch in flight shows, and fits the window to how long that took.
    async fn pace(&mut self, context: &mut Context<'_>) -> Result<(), Fault> {
        let sent = self.in_flight.front().and_then(|(batch, _)| batch.sent);
        let (commit, stored) = self.receive(Some(context)).await?;
        if let Some(commit) = commit {
            let (cluster, shards) = (self.engine.cluster(), self.engine.shards());
            let shown = async { cluster.wait_settled(shards.visible(commit).await).await };
            _ = timeout(LONGEST_PAUSE, shown).await;
        }
        context.deadline.allow(PATIENCE);
        if let Some((sent, stored)) = sent.zip(stored) {
            let trip = Trip { sent, stored, shown: Instant::now() };
            self.window.note(trip, has_clients(&self.engine));
        }
        Ok(())
    }

    /// Waits for the oldest batch in flight. One that has met a lock is dropped, unless there is a `context` to wait in.
    /// It also says when the shard answered.
    async fn receive(
        &mut self,
        context: Option<&mut Context<'_>>,
    ) -> Result<(Option<Commit>, Option<Instant>), Fault> {
        let Some((batch, write)) = self.in_flight.pop_front() else { return Ok((None, None)) };
        let _shield = context.as_ref().map(|it| it.deadline).map(Deadline::shield);
        let unknown = Written { result: Err(WriteError::Unknown), commit: None };
        let (written, answered) = write.await.unzip();
        let Written { result, commit } = match (written.unwrap_or(Ok(unknown)), context) {
            (Ok(written), _) => written,
            (Err(held), Some(context)) => {
                Box::pin(wait_and_send(
                    &self.engine,
                    (&self.catalog, self.target.table.id),
                    held,
                    context,
                ))
                .await
            }
            (Err(_), None) => return Ok((None, answered)),
        };
        let commit = commit.filter(Commit::is_known);
        if let Some(commit) = commit.filter(|new| !self.commits.iter().any(|old| old.covers(new))) {
            self.commits.retain(|old| !commit.covers(old));
            self.commits.push(commit);
        }
        result.map(|_| self.loaded += batch.rows).map_err(|error| {
            let line = failed_op(&error).and_then(|op| batch.lines.get(op)).copied();
            Fault { error: error.into(), line, column: None }
        })?;
        Ok((commit, answered))
    }

    /// Waits for every batch in flight, and adds to `faults`. Once there is one, no lock is waited for.
    pub async fn drain(&mut self, faults: &mut Vec<Fault>, context: &mut Context<'_>) {
        while !self.in_flight.is_empty() {
            faults.extend(self.receive(faults.is_empty().then_some(context)).await.err());
        }
    }

    /// An epoch, from `epoch` on, that shows every batch that has been answered.
    pub async fn visible(&mut self, mut epoch: Epoch, deadline: &Deadline) -> SqlResult<Epoch> {
        let deadline = deadline.within_limit(PATIENCE);
        for commit in self.commits.clone() {
            let visible = timeout_at(deadline, self.engine.shards().visible(commit)).await;
            let unseen =
                |_| SqlError::new(SqlState::OUTCOME_UNKNOWN, "the rows are not yet visible");
            epoch = epoch.max(visible.map_err(unseen)?);
        }
        Ok(epoch)
    }
}

/// Sends a batch, unless a lock is in the way.
async fn insist(
    engine: &Engine,
    catalog: &Catalog,
    ops: Vec<Op>,
    end: Instant,
) -> Result<Written, Held> {
    if let Some(written) = engine.without_sending(&ops) {
        return Ok(written);
    }
    let started = Instant::now();
    loop {
        let written = engine.shards().write_while(catalog, ops.clone(), || true, end).await?;
        if Instant::now() >= end || !pause_to_repeat(&written, started).await {
            return Ok(written);
        }
    }
}

/// Sends one that has met a lock, or must prove one, as a transaction of its session's.
async fn wait_and_send(
    engine: &Engine,
    (catalog, table): (&Catalog, TableId),
    Held(ops): Held,
    context: &mut Context<'_>,
) -> Written {
    let started = Instant::now();
    loop {
        let mut transaction = engine.begin(Isolation::ReadCommitted, false);
        let written =
            match transaction.lock_tables(&[(table, TableMode::RowExclusive)], context).await {
                Ok(_) => transaction.send((catalog, ops.clone()), None, context).await,
                Err(error) => WriteError::Failed { op: ops.len(), error }.into(),
            };
        if context.deadline.has_passed() || !pause_to_repeat(&written, started).await {
            return written;
        }
    }
}

/// A batch that is refused is repeated for a while. The client could only start the whole load again.
async fn pause_to_repeat(written: &Written, started: Instant) -> bool {
    let is_refused = match &written.result {
        Err(WriteError::Failed { error, .. }) => error.state == SqlState::REFUSED,
        result => matches!(result, Err(WriteError::Refused(_))),
    };
    let repeats = is_refused && started.elapsed() <= INSISTENCE;
    if repeats {
        tokio::time::sleep(INSISTENCE / 100).await;
    }
    repeats
}
