//! The transactions that have arrived, and which of them go into the next write.
//!
//! PostgreSQL logs a commit before it shows it, and may show a later one in between. So not every
//! prefix of its log is a state that it was ever in, and a client that reads both it and a cache could
//! tell. The copies therefore go from one of its snapshots, a *cut*, to another. A transaction that a
//! cut does not show is *held* while later ones pass it. They cannot have touched its rows, since it
//! keeps its locks until it is shown.
//!
//! When the way to the next cut is too long for one write, it is gone in pieces. That waits until no
//! node has a lease, which is one lease after the last cut that was reached.
//!
//! Invariant: while any node has a lease, what is applied is exactly what some cut shows.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;
use tributary_upstream::{Commit, Lsn, Snapshot};

use super::flush::Unflushed;
use super::laggards::Waiting;
use super::stream::{MAX_BYTES, MAX_CHANGES, Transaction};
use crate::freshness::LEASE;

/// A write of this many changes or bytes holds up no shard for long.
const BATCH: Size = Size { changes: 10_000, bytes: 8 << 20 };
/// What one write may hold: the largest transaction, and a batch beside it.
const WRITE: Size = Size { changes: MAX_CHANGES + BATCH.changes, bytes: MAX_BYTES + BATCH.bytes };
/// Time for a read that began under a lease to choose its epoch.
const GRACE: Duration = Duration::from_millis(100);
/// Beyond this many, every other cut is forgotten.
const MAX_CUTS: usize = 1024;

#[derive(Clone, Copy, Default)]
struct Size {
    changes: usize,
    bytes: usize,
}

impl Size {
    /// Returns whether the sum is still within `limit`.
    fn grow(&mut self, changes: usize, bytes: usize, limit: Size) -> bool {
        (self.changes, self.bytes) = (self.changes + changes, self.bytes + bytes);
        self.changes <= limit.changes && self.bytes <= limit.bytes
    }
}

/// One of PostgreSQL's snapshots.
#[derive(Clone)]
pub struct Cut {
    pub snapshot: Snapshot,
    /// It shows no commit beyond this.
    pub end: Lsn,
    /// Unless the stream can come that far.
    pub unflushed: Option<Unflushed>,
    /// It shows all that PostgreSQL did by then.
    pub asked: Instant,
}

impl Cut {
    pub fn new(snapshot: Snapshot, [end, flushed]: [Lsn; 2], asked: Instant) -> Cut {
        let unflushed =
            (flushed < end).then_some(Unflushed { since: asked, may_have_writers: true });
        Cut { snapshot, end, unflushed, asked }
    }
}

/// How much of the stream is applied: all up to `lsn`, but for the transactions that are held.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Mark {
    pub lsn: Lsn,
    /// The last transaction up to `lsn`.
    pub last: Commit,
    /// In the log's order.
    pub held: Vec<Held>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Held {
    /// A stream that begins here has the transaction.
    pub after: Lsn,
    pub end: Lsn,
}

impl Mark {
    /// PostgreSQL has to keep its log from here.
    pub fn needed(&self) -> Lsn {
        self.held.first().map_or(self.lsn, |held| held.after)
    }

    fn pass(&mut self, transaction: &Transaction) {
        self.lsn = self.lsn.max(transaction.end);
        self.last = transaction.commit.unwrap_or(self.last);
    }
}

/// Those of the first `length` transactions that a cut shows.
#[derive(Clone, Copy)]
pub struct Batch {
    cut: usize,
    length: usize,
    /// Whether the cut shows no others.
    pub is_whole: bool,
    /// Whether it is only for the sake of the cut that so much is in one write.
    pub is_stretched: bool,
}

pub struct Backlog {
    applied: Mark,
    /// It begins with those that are held.
    pending: VecDeque<Transaction>,
    /// Those that are yet to be reached, oldest first.
    cuts: VecDeque<Cut>,
    /// When the last cut that was reached was asked for. No lease began later.
    reached: Instant,
    /// Whether the shards could not take the way to the first cut as one write.
    must_split: bool,
}

impl Backlog {
    /// `pending` begins with the transactions that `applied` holds. An earlier follower's leases
    /// began before `now`.
    pub fn new(applied: Mark, pending: Vec<Transaction>, now: Instant) -> Backlog {
        let (pending, cuts) = (pending.into(), VecDeque::new());
        Backlog { applied, pending, cuts, reached: now, must_split: false }
    }

    pub fn applied(&self) -> &Mark {
        &self.applied
    }

    /// All that PostgreSQL showed before this is applied.
    pub fn reached(&self) -> Instant {
        self.reached
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn waiting(&self) -> Waiting {
        let mut waiting = Waiting::new();
        let changes = self.pending.iter().map(|it| &it.changes[..]);
        for run in changes.flat_map(|it| it.chunk_by(|a, b| a.layout.table == b.layout.table)) {
            *waiting.entry(run[0].layout.table).or_default() += run.len();
        }
        waiting
    }

    /// Whether the stream has brought all that was committed by `moment`, as far as the cuts say.
    pub fn has_received(&self, moment: Instant) -> bool {
        self.cuts.iter().all(|cut| cut.asked > moment || cut.end <= self.received())
    }

    /// Whether the stream has yet to bring all that some cut shows.
    pub fn awaits_stream(&self) -> bool {
        self.cuts.back().is_some_and(|cut| cut.end > self.received())
    }

    fn received(&self) -> Lsn {
        self.pending.back().map_or(self.applied.lsn, |last| last.end.max(self.applied.lsn))
    }

    pub fn push(&mut self, transaction: Transaction) {
        if transaction.is_news() && self.pending.len() == self.applied.held.len() {
            self.applied.pass(&transaction);
        } else {
            self.pending.push_back(transaction);
        }
    }

    /// For a stream that begins again at the mark.
    pub fn rewind(&mut self) {
        self.pending.truncate(self.applied.held.len());
    }

    pub fn add_cut(&mut self, cut: Cut) {
        if self.cuts.len() >= MAX_CUTS {
            self.cuts = self.cuts.drain(..).step_by(2).collect();
        }
        match self.cuts.back_mut() {
            Some(last) if last.snapshot == cut.snapshot => last.asked = cut.asked,
            _ => self.cuts.push_back(cut),
        }
    }

    /// The stream carries only what is flushed. This is the cut that waits for that.
    pub fn unflushed(&mut self) -> Option<&mut Cut> {
        let received = self.received();
        let next = self.cuts.iter_mut().find(|cut| cut.end > received);
        next.filter(|cut| cut.unflushed.is_some())
    }

    /// Uses only the cuts that were asked for by `probed`. `is_full` is whether the stream can bring
    /// no more until something is applied.
    pub fn next(&mut self, probed: Instant, is_full: bool, now: Instant) -> Option<Batch> {
        let (received, usable) =
            (self.received(), self.cuts.partition_point(|it| it.asked <= probed));
        let arrived = self.cuts.partition_point(|cut| cut.end <= received).min(usable);
        // A later cut shows all that an earlier one does.
        let small = self.cuts.partition_point(|cut| self.take(cut, BATCH).1).min(arrived);
        if let Some(cut) = small.checked_sub(1) {
            let length = self.take(&self.cuts[cut], BATCH).0;
            return Some(Batch { cut, length, is_whole: true, is_stretched: false });
        }
        let first = self.cuts.front().filter(|_| usable > 0)?;
        let (length, fits) = self.take(first, WRITE);
        if fits && arrived > 0 && !self.must_split {
            return Some(Batch { cut: 0, length, is_whole: true, is_stretched: true });
        }
        let is_stuck = !fits || is_full || self.must_split;
        if !is_stuck || now < self.reached + LEASE + GRACE {
            return None;
        }
        let Some(least) = self.pending.iter().position(|it| it.is_in(&first.snapshot)) else {
            // The room is taken by what only a later cut shows.
            self.cuts.pop_front();
            return None;
        };
        let length = self.take(first, BATCH).0.max(least + 1);
        Some(Batch { cut: 0, length, is_whole: false, is_stretched: false })
    }

    /// How far towards `cut` a write can go within `limit`, and whether that is all that has arrived.
    fn take(&self, cut: &Cut, limit: Size) -> (usize, bool) {
        let mut size = Size::default();
        for (at, it) in self.pending.iter().enumerate() {
            let is_beyond = it.end > cut.end;
            if is_beyond || it.is_in(&cut.snapshot) && !size.grow(it.count(), it.bytes, limit) {
                return (at, is_beyond);
            }
        }
        (self.pending.len(), true)
    }

    /// For a stretched batch that the shards would not take.
    pub fn split(&mut self) {
        self.must_split = true;
    }

    pub fn transactions(&self, batch: Batch) -> impl Iterator<Item = &Transaction> {
        let snapshot = &self.cuts[batch.cut].snapshot;
        self.pending.range(..batch.length).filter(|it| it.is_in(snapshot))
    }

    /// The same, with the snapshot that shows them.
    pub fn transactions_mut(
        &mut self,
        batch: Batch,
    ) -> (impl Iterator<Item = &mut Transaction>, &Snapshot) {
        let snapshot = &self.cuts[batch.cut].snapshot;
        (self.pending.range_mut(..batch.length).filter(|it| it.is_in(snapshot)), snapshot)
    }

    pub fn mark_after(&self, batch: Batch) -> Mark {
        let snapshot = &self.cuts[batch.cut].snapshot;
        let mut mark = Mark { held: Vec::new(), ..self.applied };
        for (at, it) in self.pending.range(..batch.length.max(self.applied.held.len())).enumerate()
        {
            let stays = at >= batch.length || !(it.is_news() || it.is_in(snapshot));
            match self.applied.held.get(at) {
                Some(held) => mark.held.extend(stays.then_some(*held)),
                None => {
                    mark.held.extend(stays.then_some(Held { after: mark.lsn, end: it.end }));
                    mark.pass(it);
                }
            }
        }
        mark
    }

    /// For a batch that has been applied, with no cut added since it was made. Returns its transactions.
    pub fn remove(&mut self, batch: Batch) -> Vec<Transaction> {
        self.applied = self.mark_after(batch);
        let Cut { snapshot, asked, .. } = &self.cuts[batch.cut];
        let passed = self.pending.drain(..batch.length).filter(|it| !it.is_news());
        let (done, held): (Vec<_>, Vec<_>) = passed.partition(|it| it.is_in(snapshot));
        held.into_iter().rev().for_each(|it| self.pending.push_front(it));
        if batch.is_whole {
            (self.reached, self.must_split) = (*asked, false);
            self.cuts.drain(..=batch.cut);
        }
        let (start, rest) = (self.applied.held.len(), self.pending.iter());
        let news = rest.skip(start).take_while(|it| it.is_news()).count();
        self.pending.drain(start..start + news).for_each(|it| self.applied.pass(&it));
        done
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Transaction `n` ends at `10 * n`.
    fn backlog(megabytes: &[usize], now: Instant) -> Backlog {
        let mut backlog = Backlog::new(Mark::default(), Vec::new(), now);
        for (xid, megabytes) in (1..).zip(megabytes) {
            let mut it = Transaction::default();
            (it.xid, it.end, it.bytes) = (Some(xid), Lsn(10 * u64::from(xid)), megabytes << 20);
            it.spoils.insert(1);
            backlog.push(it);
        }
        backlog
    }

    fn cut(snapshot: &str, end: u64, asked: Instant) -> Cut {
        Cut { snapshot: snapshot.parse().unwrap(), end: Lsn(end), unflushed: None, asked }
    }

    fn step(backlog: &mut Backlog, is_full: bool, now: Instant) -> Option<Vec<u32>> {
        let batch = backlog.next(now, is_full, now)?;
        Some(backlog.remove(batch).iter().filter_map(|it| it.xid).collect())
    }

    #[test]
    fn a_commit_that_is_not_shown_is_passed_and_keeps_the_log() {
        let now = Instant::now();
        let mut backlog = backlog(&[5, 5, 5], now);
        backlog.add_cut(cut("2:4:2", 30, now));
        assert_eq!(step(&mut backlog, false, now), Some(vec![1, 3]));
        assert_eq!((backlog.applied().lsn, backlog.applied().needed()), (Lsn(30), Lsn(10)));
        backlog.add_cut(cut("4:4:", 30, now));
        assert_eq!(step(&mut backlog, false, now), Some(vec![2]));
        assert_eq!(backlog.applied().needed(), Lsn(30));
    }

    #[test]
    fn a_cut_waits_for_the_stream() {
        let now = Instant::now();
        let mut backlog = backlog(&[1], now);
        backlog.add_cut(cut("3:3:", 20, now));
        assert_eq!(step(&mut backlog, false, now + 2 * LEASE), None);
    }

    #[test]
    fn a_long_way_is_gone_in_pieces_only_when_no_lease_is_left() {
        let (start, late) = (Instant::now(), Instant::now() + 2 * LEASE);
        let mut backlog = backlog(&[40, 40, 40], start);
        backlog.add_cut(cut("4:4:", 30, start + LEASE / 2));
        assert_eq!(step(&mut backlog, false, start + LEASE), None);
        assert_eq!(step(&mut backlog, false, late), Some(vec![1]));
        assert_eq!(step(&mut backlog, false, late), Some(vec![2]));
        assert_eq!(backlog.reached(), start);
        assert_eq!(step(&mut backlog, false, late), Some(vec![3]));
        assert_eq!(backlog.reached(), start + LEASE / 2);
    }

    #[test]
    fn commits_that_stalled_and_fill_the_queue_do_not_stop_it_for_good() {
        let (start, late) = (Instant::now(), Instant::now() + 2 * LEASE);
        let mut backlog = backlog(&[60, 60], start);
        backlog.add_cut(cut("1:4:1,2", 30, start));
        backlog.add_cut(cut("4:4:", 30, start));
        assert_eq!(step(&mut backlog, true, late), None);
        assert_eq!(step(&mut backlog, true, late), Some(vec![1]));
    }
}
