//! Reading a small bucket straight from RocksDB's files, with one read of each file that has it.
//!
//! A cold read through RocksDB spends most of its time setting up iterators and searching indexes, in
//! code and memory that the processor has long since evicted. Its files never change, so those that
//! are being read get a [`Chart`], which leads from a prefix to its pages. RocksDB still writes them
//! all, and answers whenever a chart is missing, a bucket is awkward or a page is damaged.
//!
//! Invariant: [`Files`] are listed only while the memtables are empty. So they hold the whole disk as
//! it was then, and their charts keep them readable after a compaction has replaced them.

mod chart;
mod format;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::path::PathBuf;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rocksdb::LiveFile;
use smallvec::SmallVec;

use self::chart::{Chart, Pages, Whereabouts};
use super::disk::{Disk, Version};
use super::pace::Pace;
use crate::batch::merge;
use crate::block::{Builder, Entry};
use crate::{Cursor, Order, PREFIX_LEN, Result, Visitor};

/// A file is charted once it has been wanted by a read for each so many of its bytes. A store that
/// is hardly read is then never read whole for this.
const BYTES_PER_READ: usize = 1 << 20;

/// The first bytes of any key as a number, which rises or stays as keys do.
fn prefix_of(key: &[u8]) -> u64 {
    u64::from_be_bytes(crate::padded(key))
}

/// A read needs the charts of all the runs, and the upper ones keep being replaced. So the last run, which is most of
/// the store, gets no more once all take this much.
fn for_last_run(most_bytes: usize) -> usize {
    most_bytes / 3 * 2
}

/// The latest list of files, whose charts outlive it in the next.
#[derive(Default)]
pub struct Atlas {
    latest: Mutex<(Option<Version>, Arc<Files>)>,
}

/// All of the disk's files at one time.
#[derive(Default)]
pub struct Files {
    /// The newest first. Each has files in the order of their keys: a level, or one file of level 0.
    runs: Vec<Vec<Listed>>,
}

#[derive(Clone)]
struct Listed {
    /// The prefixes of its first and last key, counting the ends of deleted ranges.
    first: u64,
    last: u64,
    file: Arc<File>,
}

struct File {
    path: PathBuf,
    bytes: usize,
    /// How many reads have gone to RocksDB while it had no chart.
    wanted: AtomicUsize,
    /// `None` inside if it cannot have one.
    chart: OnceLock<Option<Chart>>,
}

impl File {
    fn chart_bytes(&self) -> usize {
        self.chart.get().and_then(Option::as_ref).map_or(0, Chart::bytes)
    }

    /// How much reads want a chart of it, for its size.
    fn demand(&self) -> usize {
        let wanted = if self.chart.get().is_none() { self.wanted.load(Relaxed) } else { 0 };
        wanted / (1 + self.bytes / BYTES_PER_READ)
    }
}

impl Atlas {
    /// The files with all that the disk was given before this call, unless some of it is in none.
    pub fn list(&self, disk: &Disk) -> Option<Arc<Files>> {
        let version = disk.version_in_files()?;
        let mut latest = self.latest.lock();
        if latest.0 != Some(version) {
            *latest = (Some(version), Arc::new(latest.1.succeeded_by(disk)?));
        }
        Some(latest.1.clone())
    }

    /// Lets go of files that have been deleted, even while the memtables are never empty.
    pub fn prune(&self, disk: &Disk) {
        let mut latest = self.latest.lock();
        if disk.version_in_files().is_none() {
            *latest = (None, Arc::new(latest.1.succeeded_by(disk).unwrap_or_default()));
        }
    }

    /// The memory that its charts take.
    pub fn bytes(&self) -> usize {
        self.latest.lock().1.chart_bytes()
    }

    /// Forgets charts of the last run until all take `most_bytes`, but none that would be drawn again at once.
    pub fn shed(&self, most_bytes: usize) {
        let mut latest = self.latest.lock();
        let mut used = latest.1.chart_bytes();
        let mut runs = if used > most_bytes { latest.1.runs.clone() } else { return };
        runs.last_mut().expect("only files have charts").retain(|listed| {
            let without = used - listed.file.chart_bytes();
            let is_shed = used > most_bytes && (for_last_run(most_bytes)..used).contains(&without);
            used = if is_shed { without } else { used };
            !is_shed
        });
        // With no version, this list is never read by. The next has those files afresh.
        *latest = (None, Arc::new(Files { runs }));
    }

    /// Charts the file that is most in demand, unless charts take `most_bytes` already. Says whether it did.
    pub fn draw_next(&self, most_bytes: usize, pace: &mut Pace) -> bool {
        let files = self.latest.lock().1.clone();
        let used = files.chart_bytes();
        let Some((last, upper)) = files.runs.split_last().filter(|_| used < most_bytes) else {
            return false;
        };
        let runs = upper.iter().chain((used < for_last_run(most_bytes)).then_some(last));
        let due = runs.flatten().map(|listed| &listed.file).filter(|file| file.demand() > 0);
        let next = due.max_by_key(|file| file.demand());
        next.inspect(|it| _ = it.chart.set(Chart::draw(&it.path, it.bytes, pace))).is_some()
    }
}

/// A file's chart, and the pages in which it may have some bucket.
type Found<'a> = SmallVec<[(&'a Chart, Range<usize>); 4]>;

impl Files {
    fn each(&self) -> impl Iterator<Item = &Arc<File>> {
        self.runs.iter().flatten().map(|listed| &listed.file)
    }

    fn chart_bytes(&self) -> usize {
        self.each().map(|file| file.chart_bytes()).sum()
    }

    /// RocksDB lists them level by level, in the order in which its own reads ask them.
    fn succeeded_by(&self, disk: &Disk) -> Option<Self> {
        let known = BTreeMap::from_iter(self.each().map(|file| (file.path.as_os_str(), file)));
        let is_in_use = self.each().any(|file| file.chart.get().is_some());
        let listed = |live: &LiveFile| {
            let path = disk.path().join(live.name.trim_start_matches('/'));
            let file = known.get(path.as_os_str()).map(|file| Arc::clone(file));
            // Every read asks each file of level 0, so while any are direct it will soon be wanted.
            let wanted = if live.level == 0 && is_in_use { live.size } else { 0 };
            let (wanted, chart) = (wanted.into(), OnceLock::new());
            let file =
                file.unwrap_or_else(|| File { path, bytes: live.size, wanted, chart }.into());
            let [first, last] = [&live.start_key, &live.end_key]
                .map(|key| prefix_of(key.as_deref().unwrap_or_default()));
            Listed { first, last, file }
        };
        let live = disk.live_files().ok()?;
        let runs = live.chunk_by(|a, b| a.level == b.level && a.level > 0);
        Some(Self { runs: runs.map(|run| run.iter().map(listed).collect()).collect() })
    }

    /// Where the bucket of `key` is, the newest first. `None` leaves it to RocksDB.
    fn find(&self, key: &[u8], one_key: bool) -> Option<Found<'_>> {
        let prefix = prefix_of(key.get(..PREFIX_LEN)?);
        let (mut found, mut is_known) = (Found::new(), true);
        for run in &self.runs {
            let later = run[run.partition_point(|it| it.last < prefix)..].iter();
            for Listed { file, .. } in later.take_while(|it| it.first <= prefix) {
                let Some(chart) = file.chart.get() else {
                    // The other runs should hear that they are wanted too.
                    file.wanted.fetch_add(1, Relaxed);
                    is_known = false;
                    break;
                };
                let chart = chart.as_ref()?;
                match chart.find(prefix, one_key) {
                    Whereabouts::Nowhere => {}
                    Whereabouts::Pages(pages) => found.push((chart, pages)),
                    Whereabouts::Awkward => return None,
                }
            }
        }
        is_known.then_some(found)
    }

    /// Shows `visit` the key's value, if it has one. `None` leaves it to RocksDB.
    pub fn peek(&self, key: &[u8], visit: &mut dyn FnMut(&[u8])) -> Option<()> {
        for (chart, pages) in self.find(key, true)? {
            let (mut end, mut is_found) = (SmallVec::<[u8; 64]>::from_slice(key), false);
            end.push(0);
            chart.read(pages)?.scan(key, &end, |_, value| {
                is_found = true;
                value.map(&mut *visit);
                ControlFlow::Break(())
            });
            if is_found {
                break;
            }
        }
        Some(())
    }

    /// For scans within the bucket of `key`. `None` leaves them to RocksDB.
    pub fn cursor(&self, key: &[u8]) -> Option<Bucket<'_>> {
        // All are tried even if one is refused, so that the disk fetches for them at once.
        let read = self.find(key, false)?.into_iter().map(|(chart, pages)| chart.read(pages));
        read.collect::<SmallVec<[_; 4]>>().into_iter().collect::<Option<_>>().map(Bucket)
    }
}

/// One bucket's pages in each file that has it, the newest first.
pub struct Bucket<'a>(SmallVec<[Pages<'a>; 4]>);

impl Cursor for Bucket<'_> {
    fn scan(&mut self, start: &[u8], end: &[u8], order: Order, visit: &mut Visitor) -> Result<()> {
        scan(&self.0, start, end, order, visit)
    }
}

fn scan(
    files: &[Pages],
    start: &[u8],
    end: &[u8],
    order: Order,
    visit: &mut Visitor,
) -> Result<()> {
    let Some((newest, older)) = files.split_first() else { return Ok(()) };
    if older.is_empty() && order == Order::Forward {
        let go_on = ControlFlow::Continue(());
        newest.scan(start, end, |key, value| value.map_or(go_on, |value| visit(key, value)));
        return Ok(());
    }
    let mut builder = Builder::default();
    newest.scan(start, end, |key, value| {
        builder.push(Entry::new(key, value));
        ControlFlow::Continue(())
    });
    merge(builder.block().all(), order, visit, |visit| scan(older, start, end, order, visit))
}
