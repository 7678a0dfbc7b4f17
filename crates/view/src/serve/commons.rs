//! Lookups that the fills of different lists have in common.
//!
//! A list that cannot be [split](super::list) is one key, so a herd on one element is many fills. But
//! whatever their query's shape, they ask the same of the sources. So each range of such a fill is
//! posted here, while it is looked up and for a moment after, and a fill that finds it takes that answer.
//!
//! Invariants: a lookup is exact at its epoch and is shared only at that epoch, so sharing changes no
//! answer. A fill makes its own lookups before it waits for another's, so no two wait for each other.
//! An error is never shared, since it may be due to a range that only its own fill asked for.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep, timeout_at};
use tributary_epoch::Epoch;
use tributary_host::workers::{COSTLY, aside_if_costly};
use tributary_host::{Host, watch};
use tributary_schema::{Blob, SourceId, Window};
use tributary_shard::KeyRange;
use tributary_value::SqlResult;

use crate::dataflow::size_of_windows;

/// A board is taken down after one to two times this.
const LINGER: Duration = Duration::from_millis(500);
/// It is replaced sooner once it holds this much.
const MOST_BYTES: usize = 16 << 20;
/// What a range takes on a board and in its batch, beside its key and its entries.
const RANGE_SIZE: usize = 320;
/// What a batch's rows may keep alive beside themselves.
const BATCH_SIZE: usize = 2048;
/// A batch that takes longer may be waiting for a shard that its followers do not need.
const PATIENCE: Duration = Duration::from_millis(500);

/// A source, an epoch, a key, and where its range starts.
type Name = (SourceId, Epoch, Blob, Option<Blob>);
type Board = FxHashMap<Name, Posting>;
type Windows = Option<Arc<Vec<Window>>>;

/// Where a range ends, and where its window will be.
struct Posting {
    through: Option<Blob>,
    limit: usize,
    batch: Arc<Batch>,
    position: usize,
}

/// One fill's lookup.
struct Batch {
    answer: watch::Receiver<Windows>,
    began: Instant,
    /// It has failed, or is overdue.
    is_given_up: AtomicBool,
}

pub struct Commons {
    host: Host,
    boards: Arc<Mutex<Boards>>,
}

#[derive(Default)]
struct Boards {
    newer: Board,
    older: Board,
    /// Of the newer.
    bytes: usize,
    has_timer: bool,
}

/// The positions of the ranges that a fill has to look up, and of those that others have posted.
struct Shares {
    own: Vec<usize>,
    answer: watch::Sender<Windows>,
    others: Vec<(usize, Arc<Batch>, usize)>,
}

impl Commons {
    pub fn new(host: Host) -> Self {
        Self { host, boards: Arc::default() }
    }

    /// A window for each range, from another fill or else by way of `look_up`.
    ///
    /// If another's batch fails or is overdue, one of its followers looks up what they have in common.
    /// Only if that fails too does each ask for itself.
    pub async fn share<F: Future<Output = SqlResult<Vec<Window>>>>(
        &self,
        at: (SourceId, Epoch),
        ranges: &[KeyRange],
        look_up: impl Fn(Vec<KeyRange>) -> F,
    ) -> SqlResult<Vec<Window>> {
        let mut windows = vec![Window::default(); ranges.len()];
        let mut open: Vec<_> = (0..ranges.len()).collect();
        let pick = |slots: &[usize]| slots.iter().map(|slot| ranges[*slot].clone()).collect();
        for is_patient in [false, true] {
            let Shares { own, answer, others } = self.post(at, ranges, std::mem::take(&mut open));
            if !own.is_empty() {
                let found = look_up(pick(&own)).await?;
                self.charge(size_of_windows(&found));
                answer.send_replace(Some(Arc::new(found.clone())));
                own.into_iter().zip(found).for_each(|(slot, window)| windows[slot] = window);
            }
            for (slot, batch, position) in others {
                match batch.wait(is_patient).await {
                    Some(found) => windows[slot] = narrow(&found[position], &ranges[slot]),
                    None => open.push(slot),
                }
            }
            if open.is_empty() {
                return Ok(windows);
            }
        }
        let found = look_up(pick(&open)).await?;
        open.into_iter().zip(found).for_each(|(slot, window)| windows[slot] = window);
        Ok(windows)
    }

    /// Posts those of the `open` ranges that nobody else has.
    fn post(
        &self,
        (source, epoch): (SourceId, Epoch),
        all: &[KeyRange],
        open: Vec<usize>,
    ) -> Shares {
        let ((answer, receiver), is_given_up) = (watch::channel(None), AtomicBool::new(false));
        let batch = Arc::new(Batch { answer: receiver, began: Instant::now(), is_given_up });
        let (mut own, mut others, mut bytes) = (Vec::new(), Vec::new(), BATCH_SIZE);
        let mut boards = self.boards.lock();
        for slot in open {
            let range @ KeyRange { key, after, through, limit } = &all[slot];
            let name = (source, epoch, key.clone(), after.clone());
            let posted = boards.newer.get(&name).or_else(|| boards.older.get(&name));
            if let Some(posting) = posted.filter(|posting| posting.covers(range)) {
                others.push((slot, posting.batch.clone(), posting.position));
                continue;
            }
            let bounds = after.iter().chain(through).map(|place| place.len());
            bytes += RANGE_SIZE + key.len() + bounds.sum::<usize>();
            let (through, batch, position) = (through.clone(), batch.clone(), own.len());
            boards.newer.insert(name, Posting { through, limit: *limit, batch, position });
            own.push(slot);
        }
        drop(boards);
        if !own.is_empty() {
            self.charge(bytes);
        }
        Shares { own, answer, others }
    }

    fn charge(&self, bytes: usize) {
        let mut boards = self.boards.lock();
        boards.bytes += bytes;
        if boards.bytes > MOST_BYTES {
            boards.renew(&self.host);
        }
        if !std::mem::replace(&mut boards.has_timer, true) {
            self.host.spawn(expire(self.boards.clone(), self.host.clone()));
        }
    }
}

/// Takes the boards down as they grow old, until none is left.
async fn expire(boards: Arc<Mutex<Boards>>, host: Host) {
    loop {
        sleep(LINGER).await;
        let mut boards = boards.lock();
        boards.renew(&host);
        if boards.older.is_empty() {
            return boards.has_timer = false;
        }
    }
}

impl Boards {
    fn renew(&mut self, host: &Host) {
        let oldest = std::mem::replace(&mut self.older, std::mem::take(&mut self.newer));
        self.bytes = 0;
        if !oldest.is_empty() {
            host.spawn(aside_if_costly(COSTLY, Box::pin(async { drop(oldest) })));
        }
    }
}

impl Posting {
    /// Whether it will have all that is `wanted`, given that they start alike.
    fn covers(&self, wanted: &KeyRange) -> bool {
        let reaches = |through| wanted.through.as_ref().is_some_and(|wanted| wanted <= through);
        !self.batch.is_given_up.load(Relaxed)
            && self.limit >= wanted.limit
            && self.through.as_ref().is_none_or(reaches)
    }
}

impl Batch {
    async fn wait(&self, is_patient: bool) -> Windows {
        if let found @ Some(_) = &*self.answer.borrow() {
            return found.clone();
        }
        let mut answer = self.answer.clone();
        let answered = async { answer.wait_for(Option::is_some).await.ok()?.clone() };
        let found = match is_patient {
            true => answered.await,
            false => timeout_at(self.began + PATIENCE, answered).await.ok().flatten(),
        };
        self.is_given_up.store(found.is_none(), Relaxed);
        found
    }
}

/// What a range has of the window of one that [covers](Posting::covers) it.
fn narrow(wide: &Window, range: &KeyRange) -> Window {
    let through = range.through.as_ref();
    let within = wide.entries.partition_point(|it| through.is_none_or(|last| it.place <= *last));
    let entries = &wide.entries[..within.min(range.limit)];
    let boundary = match within > range.limit {
        true => {
            let last = entries.last().map(|entry| &entry.place).or(range.after.as_ref());
            Some(last.cloned().unwrap_or_default())
        }
        false => wide.boundary.clone().filter(|it| through.is_none_or(|last| it < last)),
    };
    Window { entries: entries.iter().cloned().collect(), boundary }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tributary_host::memory::Network;
    use tributary_schema::Entry;
    use tributary_value::SqlError;

    use super::*;

    const AT: (SourceId, Epoch) = (SourceId(1), Epoch(1));

    fn byte(byte: u8) -> Blob {
        Blob::copy(&[byte])
    }

    /// Every key has the places 2, 4 and 6.
    fn window_of(range: &KeyRange) -> Window {
        let is_within = |place: &Blob| range.through.as_ref().is_none_or(|last| place <= last);
        let all: Vec<_> = [2, 4, 6].map(byte).into_iter().filter(is_within).collect();
        let boundary = all.get(range.limit).map(|_| all[range.limit - 1].clone());
        let entry = |place| Entry { place, row: range.key.clone() };
        Window { entries: all.into_iter().take(range.limit).map(entry).collect(), boundary }
    }

    #[tokio::test(start_paused = true)]
    async fn a_shared_window_has_just_what_was_asked_for() {
        let ends = (1..8).map(|last| Some(byte(last))).chain([None]);
        let range = |through, limit| KeyRange { through, limit, ..KeyRange::all(byte(0)) };
        let ranges = ends.flat_map(|end| (1..5).map(move |limit| range(end.clone(), limit)));
        let (host, ranges) = (Network::new(1).start("a:1"), ranges.collect::<Vec<_>>());
        let look_up = async |ranges: Vec<KeyRange>| Ok(ranges.iter().map(window_of).collect());
        for (first, second) in ranges.iter().flat_map(|a| ranges.iter().map(move |b| (a, b))) {
            let commons = Commons::new(host.clone());
            let found = commons.share(AT, &[first.clone(), second.clone()], look_up).await;
            let (found, expected) = (&found.unwrap()[1], window_of(second));
            assert_eq!(found.entries, expected.entries, "{first:?} {second:?}");
            let last = found.entries.last().filter(|_| found.entries.len() == second.limit);
            let may_end = expected.boundary.is_none() && found.boundary.is_none();
            assert!(may_end || last.is_some_and(|it| Some(&it.place) == found.boundary.as_ref()));
        }
    }

    /// The first list also has a key whose shard is lost.
    #[tokio::test(start_paused = true)]
    async fn one_follower_takes_over_from_a_batch_that_is_stuck_or_fails() {
        for fails_after in [PATIENCE / 10, PATIENCE * 100] {
            let (commons, asked) = (Commons::new(Network::new(1).start("a:1")), Mutex::new(0));
            let look_up = async |ranges: Vec<KeyRange>| {
                *asked.lock() += ranges.iter().filter(|it| it.key == byte(0)).count();
                let is_lost = ranges.iter().any(|it| it.key == byte(1));
                sleep(if is_lost { fails_after } else { 2 * PATIENCE }).await;
                let found = ranges.iter().map(window_of).collect();
                if is_lost { Err(SqlError::refused("no shard answers")) } else { Ok(found) }
            };
            let read = async |key| {
                let (ranges, began) = ([0, key].map(byte).map(KeyRange::all), Instant::now());
                let found = commons.share(AT, &ranges, look_up).await;
                found.is_ok_and(|it| it == ranges.each_ref().map(window_of))
                    && began.elapsed() < 5 * PATIENCE
            };
            assert!(join_all((1..20).map(read)).await[1..].iter().all(|is_right| *is_right));
            assert_eq!(*asked.lock(), 2);
        }
    }
}
