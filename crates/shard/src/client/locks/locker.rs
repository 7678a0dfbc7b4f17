//! [`Locker`]: one session's locks, and its writes.
//!
//! Invariant: whatever has been asked for is either entered in the ledger or released, even if the
//! call that asked is dropped.

mod listing;
mod tables;
mod takeover;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use tributary_epoch::{ClusterTime, Epoch, Position, ShardId};
use tributary_host::Bug;
use tributary_schema::{Catalog, TableMode};

pub use self::listing::{Listed, ListedWait, Locked};
pub use self::takeover::Takeover;
use super::deadlock;
use super::ledger::{Ledger, LockMark};
use super::tenancies::{Awaited, Party, Tenancies};
use super::tenancy::Tenancy;
use crate::client::route::Leaders;
use crate::client::write::{Claims, Extra, Held, LOST, Replacement, Writer};
use crate::client::{LockError, Spools, WriteError, Written};
use crate::locks::wire::{Answer, Deletion, Handed, MAX_LOCKS_PER_STEP, Question};
use crate::locks::{Lock, LockName, Mode, Modes, Space, Want};
use crate::{Disturbance, Op};

/// The most names that one locker may hold: twice the rows of the largest write.
const MAX_LOCKS: usize = 500_000;
/// How many locks are asked about at once after one was found busy. It doubles while none is.
const CAUTIOUS_BATCH: usize = 16;
/// A release that no leader has heard by then is still sent, but not waited for.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a grant's epoch may take to arrive.
const EPOCH_TIMEOUT: Duration = Duration::from_secs(5);

/// The locks of one session, which never conflict with each other. It makes one request at a time.
///
/// A call that takes locks returns an epoch that this node has. It shows the last write to those rows,
/// and all that their earlier holders wrote. No call has a timeout. Dropping it leaves the queue, and
/// keeps what it had taken so far. Dropping the last clone releases everything.
#[derive(Clone)]
pub struct Locker(Arc<Inner>);

struct Inner {
    tenancies: Arc<Tenancies>,
    writer: Arc<Writer>,
    party: Party,
    book: Mutex<Book>,
}

type Deletions = BTreeMap<(LockName, Disturbance), (ShardId, Deletion)>;

#[derive(Default)]
struct Book {
    ledger: Ledger,
    /// The grants so far are shown by an epoch that is at least this, and that covers `uncovered`.
    epoch: Epoch,
    uncovered: BTreeMap<ShardId, Position>,
    /// Of the rows that the transaction has been granted.
    deletions: Deletions,
    /// Those that came while its present statement waited.
    awaited_deletions: Deletions,
    /// The rows that it has taken over since it last caught up, which those epochs need not show.
    inherited: Vec<Lock>,
    /// Whether one of those had only been prepared.
    is_behind: bool,
    /// The last of those, until its statement has asked for it.
    handed: Option<Handed>,
    /// Whether a write under its present locks may yet be committed.
    is_in_doubt: bool,
    /// Whether the transaction's writes prove its weak locks of tables too. They do once one has been kept out.
    proves_tables: bool,
    /// Of the releases that no caller has been given to wait for.
    receipts: Vec<oneshot::Receiver<()>>,
}

/// Ends once the leaders have heard of a release. That goes on if this is dropped.
pub struct Released(Option<BoxFuture<'static, ()>>);

impl Released {
    fn new(receipts: Vec<oneshot::Receiver<()>>) -> Self {
        let any = !receipts.is_empty();
        let heard = async { drop(timeout(RECEIPT_TIMEOUT, join_all(receipts)).await) };
        Self(any.then(|| Box::pin(heard) as _))
    }

    /// Whether no leader has anything to hear, not even that a wait was given up.
    pub fn is_nothing(&self) -> bool {
        self.0.is_none()
    }
}

impl Future for Released {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        self.0.as_mut().map_or(Poll::Ready(()), |heard| heard.as_mut().poll(context))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum How {
    Wait,
    /// Waits, ahead of the queue.
    WaitFirst,
    /// Waits, but only until the row is handed on.
    TakeOver,
    /// Tries, and is handed the last row if its last write may not show.
    TryToTakeOver,
    CatchUp,
    Try,
    Peek,
}

impl How {
    fn question(self) -> fn(Vec<Lock>) -> Question {
        match self {
            How::Wait | How::WaitFirst | How::TakeOver => {
                |mut locks| Question::Wait(locks.remove(0))
            }
            How::CatchUp => Question::CatchUp,
            How::Try | How::TryToTakeOver => Question::Try,
            How::Peek => Question::Peek,
        }
    }
}

/// Makes one lock of neighbours that have one name. A write that had part of its turn while it waited for the rest would
/// keep out the row's holder, who may go on to need that part.
fn by_name(locks: impl Iterator<Item = Lock>) -> Vec<Lock> {
    let mut merged = Vec::<Lock>::new();
    for lock in locks {
        match merged.last_mut().filter(|last| last.name == lock.name) {
            Some(last) => last.modes = last.modes.with(lock.modes),
            None => merged.push(lock),
        }
    }
    merged
}

/// Locks that were asked for. Dropping it releases those that the ledger does not have by then.
struct Attempt<'a> {
    locker: &'a Inner,
    asked: Vec<Lock>,
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let Inner { tenancies, party, book, .. } = self.locker;
        let Book { ledger, receipts, .. } = &mut *book.lock();
        self.asked.retain(|lock| !ledger.has(lock));
        if !self.asked.is_empty() {
            receipts.retain_mut(|receipt| receipt.try_recv() == Err(TryRecvError::Empty));
            receipts.extend(tenancies.release(party.number, Some(&self.asked), false));
            // A table that it has waited for in vain was still granted on the shards that were free.
            self.locker.start_epoch_after(&self.asked, receipts);
        }
    }
}

impl Inner {
    /// Releases what `drop` takes out of the ledger, unless that is still held for another reason.
    fn give_back(&self, drop: impl FnOnce(&mut Ledger) -> Vec<Lock>) -> Released {
        let Book { ledger, deletions, inherited, is_in_doubt, proves_tables, receipts, .. } =
            &mut *self.book.lock();
        let mut locks = drop(ledger);
        locks.retain(|lock| !ledger.has(lock));
        inherited.retain(|lock| ledger.has(lock));
        let is_all = ledger.len() == 0;
        if !locks.is_empty() {
            // Many are listed, so that they go in several steps.
            let listed = (!is_all || locks.len() > MAX_LOCKS_PER_STEP).then_some(&locks[..]);
            receipts.extend(self.tenancies.release(self.party.number, listed, *is_in_doubt));
        }
        *is_in_doubt &= !is_all;
        if !ledger.has_transaction() {
            deletions.clear();
            *proves_tables = false;
            self.party.standing.has_lost_rows.store(false, SeqCst);
        }
        self.start_epoch_after(&locks, receipts);
        Released::new(std::mem::take(receipts))
    }

    /// Gives every node an epoch from after a table was [reopened](crate::locks::Reopenings). Without
    /// one, the next insert would take its ids for older than the lock, and skip them. If `locks`
    /// have a whole table, the `receipts` of their release become one that waits for that epoch too.
    fn start_epoch_after(&self, locks: &[Lock], receipts: &mut Vec<oneshot::Receiver<()>>) {
        let Leaders { cluster, host, .. } = &*self.tenancies.leaders;
        let has_table = locks.iter().any(|lock| lock.name.whole_table().is_some());
        if !has_table || cluster.schema().catalog.sequences.is_empty() {
            return;
        }
        let released = Released::new(std::mem::take(receipts));
        let (cluster, (done, receipt)) = (cluster.clone(), oneshot::channel());
        host.spawn(async move {
            released.await;
            _ = timeout(RECEIPT_TIMEOUT, cluster.announce(Bytes::new())).await;
            _ = done.send(());
        });
        receipts.push(receipt);
    }
}

impl Drop for Inner {
    fn drop(&mut self) {
        let all = |it: &mut Ledger| {
            [it.take_back(LockMark::default(), |_| true), it.clear_session()].concat()
        };
        drop(self.give_back(all));
    }
}

/// Locks that last until the transaction ends.
impl Locker {
    pub(in crate::client) fn new(tenancies: Arc<Tenancies>, writer: Arc<Writer>) -> Self {
        let party = tenancies.new_party();
        Self(Arc::new(Inner { tenancies, writer, party, book: Mutex::default() }))
    }

    /// Takes them in this order: it never waits for one while it holds a later one.
    pub async fn lock(&self, wants: &[Want]) -> Result<Epoch, LockError> {
        self.take_in_order(wants.iter().map(Want::held).collect()).await?;
        self.epoch_for(wants).await
    }

    /// Waits for the turn of a write that has read nothing. Such writes do not wait for each other.
    pub async fn queue(&self, wants: &[Want]) -> Result<(), LockError> {
        self.take_in_order(by_name(wants.iter().map(Want::passing))).await
    }

    /// The same for a statement of a batch. Unless that `is_last`, later waiters for the rows that it updates do not
    /// get their turns with it, but once it [gives up its leads](Self::give_up_leads). Until then it can lock the rows first.
    pub async fn line_up(&self, wants: &[Want], is_last: bool) -> Result<(), LockError> {
        let lead = if is_last { Modes::passing(&[Mode::Lead]) } else { Modes::held(Mode::Lead) };
        let lock = |want: &Want| match (want.passing(), want.mode) {
            (Lock { name, modes }, Mode::NoKeyUpdate) => Lock { name, modes: modes.with(lead) },
            (lock, _) => lock,
        };
        self.take_in_order(by_name(wants.iter().map(lock))).await
    }

    pub fn give_up_leads(&self) {
        drop(self.0.give_back(|ledger| ledger.weaken(Modes::held(Mode::Lead))));
    }

    /// [`Locker::queue`] as far as it need not wait. Says whether that is all.
    pub async fn try_queue(&self, wants: &[Want]) -> Result<bool, LockError> {
        for batch in by_name(wants.iter().map(Want::passing)).chunks(MAX_LOCKS_PER_STEP) {
            if self.take_until_busy(batch, How::Try).await? < batch.len() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Takes all of them if they are free, and otherwise none.
    pub async fn try_lock(&self, wants: &[Want]) -> Result<Option<Epoch>, LockError> {
        let (mark, locks) = (self.mark(), Vec::from_iter(wants.iter().map(Want::held)));
        for batch in locks.chunks(MAX_LOCKS_PER_STEP) {
            if self.take_until_busy(batch, How::Try).await? < batch.len() {
                self.release_to(mark).await;
                return Ok(None);
            }
        }
        self.epoch_for(wants).await.map(Some)
    }

    /// Takes the first `most` that are free, and returns their positions. It never takes one more,
    /// even for a moment, since another would skip that.
    pub async fn lock_some(
        &self,
        wants: &[Want],
        most: usize,
    ) -> Result<(Vec<usize>, Epoch), LockError> {
        let locks_at =
            |positions: &[usize]| Vec::from_iter(positions.iter().map(|&at| wants[at].held()));
        let (mut taken, mut unseen, mut hopeful) = (Vec::new(), 0..wants.len(), Vec::new());
        let mut reach = CAUTIOUS_BATCH;
        while taken.len() < most && !(hopeful.is_empty() && unseen.is_empty()) {
            let needed = MAX_LOCKS_PER_STEP.min(most - taken.len());
            let mut batch: Vec<_> = hopeful.drain(..needed.min(hopeful.len())).collect();
            batch.extend(unseen.by_ref().take(needed - batch.len()));
            let (busy, _attempt) =
                self.attempt(&locks_at(&batch), How::Try, Ledger::covers).await?;
            for (&at, _) in batch.iter().zip(&busy).filter(|(_, is_busy)| !**is_busy) {
                self.0.book.lock().ledger.add(&wants[at].held());
                taken.push(at);
            }
            if busy.contains(&true) && hopeful.is_empty() {
                let ahead: Vec<_> = unseen.by_ref().take(reach).collect();
                let (busy, _) = self.attempt(&locks_at(&ahead), How::Peek, Ledger::covers).await?;
                hopeful.extend(ahead.into_iter().zip(busy).filter(|it| !it.1).map(|it| it.0));
                reach = MAX_LOCKS_PER_STEP.min(2 * reach);
            }
        }
        Ok((taken, self.epoch_for(wants).await?))
    }

    /// Whether a row that it has locked is known to have been deleted after `epoch`, whatever has its key now.
    /// If `only_awaited`, that counts only if it happened during the wait for this row.
    pub fn was_deleted(
        &self,
        row: &LockName,
        epoch: Epoch,
        only_awaited: bool,
    ) -> Result<bool, LockError> {
        self.was_emptied(&(row.clone(), Disturbance::Removal), epoch, only_awaited)
    }

    /// The same for a row that was given another key.
    pub fn was_vacated(&self, row: &LockName, epoch: Epoch, only_awaited: bool) -> bool {
        matches!(self.was_emptied(&(row.clone(), Disturbance::Move), epoch, only_awaited), Ok(true))
    }

    fn was_emptied(
        &self,
        row: &(LockName, Disturbance),
        epoch: Epoch,
        only_awaited: bool,
    ) -> Result<bool, LockError> {
        let (cluster, book) = (&self.0.tenancies.leaders.cluster, self.0.book.lock());
        let earlier = || book.deletions.get(row).filter(|_| !only_awaited);
        let awaited = book.awaited_deletions.get(row);
        let Some((shard, it)) = awaited.or_else(earlier) else { return Ok(false) };
        if it.is_in_doubt {
            return Err(LockError::Supplanted);
        }
        // A long wait outlasts the memory of its statement's epoch.
        let moment = cluster.moment(*shard, epoch);
        Ok(moment.map_or(awaited.is_some(), |at| it.position > at.position) || it.epoch > epoch)
    }

    /// For a new statement, to which the waits of earlier ones mean nothing.
    pub fn forget_waits(&self) {
        self.0.book.lock().awaited_deletions.clear();
        self.0.party.standing.has_waited.store(false, SeqCst);
    }

    /// Whether another may have kept the present statement waiting.
    pub fn has_waited(&self) -> bool {
        self.0.party.standing.has_waited.load(SeqCst)
    }

    /// Whether a row that it has waited for may have been deleted or moved meanwhile.
    pub fn has_awaited_deletion(&self) -> bool {
        self.0.book.lock().awaited_deletions.keys().any(|(name, _)| name.as_table().is_none())
    }

    pub fn mark(&self) -> LockMark {
        self.0.book.lock().ledger.mark()
    }

    /// Whether the transaction or the session has any lock.
    pub fn holds_any(&self) -> bool {
        self.0.book.lock().ledger.len() > 0
    }

    pub fn holds_any_for_transaction(&self) -> bool {
        self.0.book.lock().ledger.has_transaction()
    }

    pub fn holds(&self, want: &Want) -> bool {
        self.0.book.lock().ledger.covers(&want.held())
    }

    /// Whether it has any that a write would have to prove.
    pub fn has_any_to_prove(&self) -> bool {
        self.0.book.lock().ledger.needs_proof()
    }

    /// Releases all that the transaction has taken since `mark`, but for the locks of leases, which end only after those.
    pub fn release_to(&self, mark: LockMark) -> Released {
        self.0.give_back(|ledger| ledger.take_back(mark, |name| !name.is_lease()))
    }

    /// The same for a statement that starts again. It keeps its advisory locks, since it does not call for those twice.
    pub fn give_way_to(&self, mark: LockMark) -> Released {
        let is_meant = |name: &LockName| !name.is_lease() && name.space() != Space::Advisory;
        self.0.give_back(|ledger| ledger.take_back(mark, is_meant))
    }

    /// Releases what it has taken of these `names` since `mark`.
    pub fn release_some(&self, mark: LockMark, names: &[LockName]) -> Released {
        let names = BTreeSet::from_iter(names);
        self.0.give_back(|ledger| ledger.take_back(mark, |name| names.contains(name)))
    }

    /// For the end of the transaction. Its write need not be visible yet.
    pub fn release(&self) -> Released {
        self.0.give_back(|ledger| ledger.take_back(LockMark::default(), |_| true))
    }

    /// Whether the call under way waits only for other lockers, and not for a leader, for others' claims
    /// or for an epoch. It may be a tenth of a second behind.
    pub fn is_queued(&self) -> bool {
        self.0.party.standing.is_queued.load(SeqCst)
    }

    /// For how long it has lately been [called queued](Self::is_queued) although the cluster was in trouble.
    /// A silence shows that only once it has lasted.
    pub fn take_misjudged(&self) -> Duration {
        std::mem::take(&mut self.0.party.standing.misjudged.lock())
    }

    /// Fails if the transaction is known to have lost a lock.
    pub fn check(&self) -> Result<(), LockError> {
        let standing = &self.0.party.standing;
        let has_lost =
            standing.has_lost_rows.load(SeqCst) || standing.has_lost_advisory.load(SeqCst);
        if has_lost { Err(LockError::Lost) } else { Ok(()) }
    }

    /// Like [`Shards::write`](crate::Shards::write), but it passes this locker's own locks, and does not
    /// wait for others'. Every shard where the locker holds one takes part, and refuses the write if
    /// that has been lost. With no ops, that is all that it checks.
    pub async fn write(
        &self,
        catalog: &Catalog,
        ops: Vec<Op>,
        replacement: Option<Replacement<'_>>,
        deadline: Instant,
    ) -> Result<Written, Held> {
        self.write_with(catalog, ops, replacement.into(), Claims::Trusted, deadline).await
    }

    /// The same for ops that are on the disk. The counts of the replies add up to that of the ops that count.
    /// If it is held, it gives only some ops, among which is one that has met a lock.
    pub async fn write_spools(
        &self,
        spools: &Spools<'_>,
        deadline: Instant,
    ) -> Result<Written, Held> {
        let extra = Extra::Spools(spools);
        self.write_with(spools.catalog, Vec::new(), extra, Claims::Trusted, deadline).await
    }

    /// For a write that has no session: queues it for its locks, and sends it again.
    pub(in crate::client) async fn write_in_turn(
        self,
        catalog: &Catalog,
        mut held: Held,
        replacement: Option<Replacement<'_>>,
        claims: Claims,
        deadline: Instant,
    ) -> Written {
        // Early enough for the write to end in certainty.
        let last_call = deadline - deadline.saturating_duration_since(Instant::now()) / 5;
        loop {
            let turn = async {
                for table in BTreeSet::from_iter(held.0.iter().map(|op| op.table)) {
                    self.lock_table(table, TableMode::RowExclusive).await?;
                }
                self.queue(&Want::of_ops(catalog, &held.0)).await
            };
            let turn = timeout_at(last_call, turn).await;
            if !matches!(turn, Ok(Ok(()))) || Instant::now() >= last_call {
                return WriteError::Refused("a transaction kept its rows locked").into();
            }
            match self.write_with(catalog, held.0, replacement.into(), claims, deadline).await {
                Ok(written) => return written,
                Err(again) => held = again,
            }
        }
    }

    async fn write_with(
        &self,
        catalog: &Catalog,
        ops: Vec<Op>,
        extra: Extra<'_>,
        claims: Claims,
        deadline: Instant,
    ) -> Result<Written, Held> {
        let Inner { tenancies, writer, party, book } = &*self.0;
        let holds_any = self.holds_any();
        let confirm = |is_asked: fn(&Tenancy, u64) -> bool| {
            Box::pin(timeout_at(deadline, self.confirm(move |it| is_asked(it, party.number))))
        };
        let is_empty = ops.is_empty() && !matches!(extra, Extra::Spools(_));
        if holds_any && is_empty && !matches!(confirm(Tenancy::vouches_for).await, Ok(Ok(()))) {
            return Ok(LOST.into());
        }
        let has_tables = holds_any && book.lock().proves_tables;
        let passes =
            || if holds_any { tenancies.passes(party, has_tables) } else { Ok(Vec::new()) };
        let was_in_doubt = holds_any && std::mem::replace(&mut book.lock().is_in_doubt, true);
        let written = match holds_any && self.is_behind() && !is_empty {
            true => self.write_behind(catalog, (ops, extra), (claims, &passes), deadline).await,
            false => writer.write(catalog, ops, extra, (claims, &passes), deadline).await,
        };
        if holds_any {
            let is_unknown = written.as_ref().is_ok_and(|it| it.result == Err(WriteError::Unknown));
            let book = &mut *book.lock();
            book.is_in_doubt = was_in_doubt || is_unknown;
            book.proves_tables |= written.is_err() && book.ledger.has_transaction();
        }
        // A new leader may only be waiting for this node's claims. A loss shows at the next write.
        if holds_any && written.is_err() {
            _ = confirm(Tenancy::holds_for).await;
        }
        written
    }
}

/// Advisory locks that outlast transactions. Each has to be released as often as it was taken.
impl Locker {
    pub async fn lock_for_session(&self, want: &Want) -> Result<Epoch, LockError> {
        let epoch = self.take_for_session(want, How::Wait).await?;
        Ok(epoch.expect("a wait ends with the lock"))
    }

    pub async fn try_lock_for_session(&self, want: &Want) -> Result<Option<Epoch>, LockError> {
        self.take_for_session(want, How::Try).await
    }

    /// `None` if the session does not have it.
    pub fn unlock_for_session(&self, want: &Want) -> Option<Released> {
        let lock = want.held();
        let had_it = self.0.book.lock().ledger.take_back_from_session(&lock);
        had_it.then(|| self.0.give_back(|_| vec![lock]))
    }

    pub fn holds_any_for_session(&self) -> bool {
        self.0.book.lock().ledger.has_session()
    }

    pub fn unlock_all_for_session(&self) -> Released {
        self.0.give_back(Ledger::clear_session)
    }

    /// Whether one of its advisory locks, of either kind, may be granted to another at any moment.
    /// The session has to end then.
    pub fn has_lost_advisory(&self) -> bool {
        let is_late = self.advisory_until().is_some_and(|until| Instant::now() >= until);
        let has_lost = &self.0.party.standing.has_lost_advisory;
        if is_late && !self.0.tenancies.leaders.host.has_bug(Bug::LockOutlivesLease) {
            has_lost.store(true, SeqCst);
        }
        has_lost.load(SeqCst)
    }

    /// Ends once [that](Self::has_lost_advisory) is so.
    pub async fn advisory_lost(&self) {
        loop {
            let mut changed = pin!(self.0.party.standing.changed.notified());
            changed.as_mut().enable();
            match self.advisory_until() {
                _ if self.has_lost_advisory() => return,
                Some(until) => tokio::select! {
                    biased;
                    () = changed => {}
                    () = sleep_until(until) => {}
                },
                None => changed.await,
            }
        }
    }

    fn advisory_until(&self) -> Option<Instant> {
        let Inner { tenancies, party, book, .. } = &*self.0;
        let has_advisory = book.lock().ledger.has_advisory();
        has_advisory.then(|| tenancies.least(|it| it.advisory_until(party.number)))?
    }

    async fn take_for_session(&self, want: &Want, how: How) -> Result<Option<Epoch>, LockError> {
        let lock = want.held();
        let (busy, _attempt) = self.attempt(std::slice::from_ref(&lock), how, Ledger::has).await?;
        if busy[0] {
            return Ok(None);
        }
        let epoch = self.epoch().await?;
        self.0.book.lock().ledger.add_for_session(lock);
        self.0.party.standing.changed.notify_waiters();
        Ok(Some(epoch))
    }
}

impl Locker {
    /// Tries many at once. At the first that is busy it gives the later ones back, and waits.
    async fn take_in_order(&self, locks: Vec<Lock>) -> Result<(), LockError> {
        let (mut rest, mut size) = (&locks[..], MAX_LOCKS_PER_STEP);
        while !rest.is_empty() {
            let batch = &rest[..size.min(rest.len())];
            let free = match batch {
                [_] => 0,
                _ => self.take_until_busy(batch, How::Try).await?,
            };
            if free == batch.len() {
                (rest, size) = (&rest[free..], MAX_LOCKS_PER_STEP.min(2 * size));
                continue;
            }
            self.take_until_busy(&rest[free..=free], How::Wait).await?;
            (rest, size) = (&rest[free + 1..], CAUTIOUS_BATCH);
        }
        Ok(())
    }

    /// Keeps those before the first that is busy, and says how many they are.
    async fn take_until_busy(&self, locks: &[Lock], how: How) -> Result<usize, LockError> {
        let (busy, _attempt) = self.attempt(locks, how, Ledger::covers).await?;
        let free = busy.iter().take_while(|is_busy| !**is_busy).count();
        let mut book = self.0.book.lock();
        locks[..free].iter().for_each(|lock| book.ledger.add(lock));
        if book.ledger.has_advisory() {
            self.0.party.standing.changed.notify_waiters();
        }
        drop(book);
        Ok(free)
    }

    /// Asks for those that the ledger `has` not, and says of each whether it is busy.
    async fn attempt(
        &self,
        locks: &[Lock],
        how: How,
        has: fn(&Ledger, &Lock) -> bool,
    ) -> Result<(Vec<bool>, Attempt<'_>), LockError> {
        self.check()?;
        let (held, needed) = {
            let ledger = &self.0.book.lock().ledger;
            (ledger.len(), Vec::from_iter((0..locks.len()).filter(|&at| !has(ledger, &locks[at]))))
        };
        if how != How::Peek && held + needed.len() > MAX_LOCKS {
            return Err(LockError::TooMany);
        }
        let asked: Vec<_> = needed.iter().map(|&at| locks[at].clone()).collect();
        let Inner { tenancies, party, .. } = &*self.0;
        if asked.is_empty() {
            return Ok((vec![false; locks.len()], Attempt { locker: &self.0, asked }));
        }
        let since = tenancies.leaders.cluster.now();
        let (goes_first, takes_over) =
            (how == How::WaitFirst, matches!(how, How::TakeOver | How::TryToTakeOver));
        let party = &Party { goes_first, takes_over, ..party.clone() };
        loop {
            let shares = tenancies.ask_about(party, (&asked, since), how.question())?;
            let at_stake = if how == How::Peek { Vec::new() } else { asked.clone() };
            let mut attempt = Attempt { locker: &self.0, asked: at_stake };
            let Some(refused) = self.hear(shares, how, since).await? else { continue };
            if how != How::Peek && asked.iter().any(|lock| lock.name.space() == Space::Advisory) {
                let (number, now) = (party.number, Instant::now());
                self.confirm(|it| it.holds_for(number) && !it.is_freshly_confirmed(now)).await?;
            }
            let mut busy = vec![false; locks.len()];
            refused.into_iter().for_each(|at| busy[needed[at]] = true);
            // One that is for every shard may have been granted on some.
            let mut was_busy = needed.iter().map(|&at| busy[at]);
            attempt
                .asked
                .retain(|it| was_busy.next() == Some(false) || it.name.shard_hash().is_none());
            return Ok((busy, attempt));
        }
    }

    /// The positions of those that are busy, or `None` if all have to be given back and asked for again.
    async fn hear(
        &self,
        shares: Vec<(Vec<usize>, Awaited<'_>)>,
        how: How,
        since: ClusterTime,
    ) -> Result<Option<Vec<usize>>, LockError> {
        let Inner { tenancies, party, book, .. } = &*self.0;
        let answers = async {
            let mut refused = Vec::new();
            for (positions, mut awaited) in shares {
                let Some((shard, answer)) = awaited.answer().await? else { return Ok(None) };
                let Answer::Locks { busy, position, epoch, deletions, handed, was_queued } = answer
                else {
                    return Err(LockError::Full);
                };
                party.standing.has_waited.fetch_or(was_queued, SeqCst);
                refused.extend(busy.into_iter().map(|at| positions[at]));
                let mut book = book.lock();
                book.epoch = book.epoch.max(epoch);
                book.handed = handed.or(book.handed.take());
                for it in deletions {
                    if it.was_awaited {
                        book.awaited_deletions.insert((it.row.clone(), it.by), (shard, it));
                    } else {
                        book.deletions.insert((it.row.clone(), it.by), (shard, it));
                    }
                }
                if position > book.uncovered.get(&shard).copied().unwrap_or_default() {
                    book.uncovered.insert(shard, position);
                }
            }
            Ok(Some(refused))
        };
        tokio::select! {
            biased;
            answers = answers => answers,
            () = deadlock::watch(tenancies, party, since), if matches!(how, How::Wait | How::WaitFirst | How::TakeOver) => {
                tenancies.deadlocks.increment();
                Err(LockError::Deadlock)
            }
        }
    }

    /// Has the log of each `chosen` shard show that the tenancy still stands.
    async fn confirm(&self, chosen: impl Fn(&Tenancy) -> bool) -> Result<(), LockError> {
        let mut has_split = true;
        while std::mem::take(&mut has_split) {
            let Inner { tenancies, party, .. } = &*self.0;
            for mut awaited in tenancies.ask_where(party, Question::Confirm, &chosen) {
                has_split |= awaited.answer().await?.is_none();
            }
        }
        self.check()
    }

    /// Waits for an epoch that shows what the grants so far call for.
    async fn epoch(&self) -> Result<Epoch, LockError> {
        let Leaders { cluster, host, .. } = &*self.0.tenancies.leaders;
        if host.has_bug(Bug::GrantBeforePublished) {
            return Ok(cluster.newest());
        }
        let (mut epoch, uncovered) = {
            let book = self.0.book.lock();
            (book.epoch.max(cluster.floor()), book.uncovered.clone())
        };
        let arrival = async {
            for (shard, position) in uncovered {
                epoch = epoch.max(cluster.wait_covered(shard, position).await);
            }
            cluster.wait_epoch(epoch).await
        };
        timeout(EPOCH_TIMEOUT, arrival).await.map_err(|_| LockError::Unavailable)?;
        let mut book = self.0.book.lock();
        book.uncovered.clear();
        book.epoch = epoch;
        self.check().map(|()| epoch)
    }
}
