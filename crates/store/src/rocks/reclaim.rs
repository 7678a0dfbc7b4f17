//! Giving the disk back the room of ranges that were deleted.
//!
//! Deleting a range only adds a note that says so. RocksDB drops the keys under it when a compaction
//! happens to bring the two together, which on a quiet node is never. So large ranges are compacted
//! on purpose, by a thread of their own, since that may take minutes.
//!
//! The ranges that are waiting are listed in a file, so that a restart does not forget them. Only
//! room depends on that list: compacting a range is harmless whatever it holds.

use std::path::PathBuf;
use std::time::Duration;

use parking_lot::Mutex;

use super::disk::io;
use super::{Shared, pace};
use crate::{KeyRange, Result};

const LIST: &str = "reclaim";
/// A compaction also merges all of level 0, which less room than this is not worth.
const WORTH_BYTES: u64 = 1 << 20;
/// Also lets all of a node's shards drop their parts of a table first.
const INTERVAL: Duration = Duration::from_secs(1);

/// The ranges that were deleted since the last look.
#[derive(Default)]
pub struct Deleted(Mutex<Vec<KeyRange>>);

impl Deleted {
    pub fn add(&self, ranges: &[KeyRange]) {
        // Space 0 holds logs that are trimmed all the time, and that are being written too.
        for range in ranges.iter().filter(|range| !range.start.starts_with(&[0; 4])) {
            self.0.lock().push(range.clone());
        }
    }

    /// With neighbours joined.
    fn take(&self) -> Vec<KeyRange> {
        let mut ranges = std::mem::take(&mut *self.0.lock());
        ranges.sort_unstable_by(|a, b| a.start.cmp(&b.start));
        ranges.dedup_by(|next, last| {
            let touches = next.start <= last.end;
            if touches && next.end > last.end {
                last.end = next.end.clone();
            }
            touches
        });
        ranges
    }
}

impl Shared {
    pub(super) fn run_reclaimer(&self) {
        pace::lower_priority();
        self.deleted.add(&self.read_list().unwrap_or_default());
        while !self.is_closing() {
            if let Err(error) = self.reclaim() {
                _ = self.failure.set(error);
                return;
            }
            std::thread::park_timeout(INTERVAL);
        }
    }

    fn reclaim(&self) -> Result<()> {
        let mut ranges = self.deleted.take();
        if ranges.is_empty() {
            return Ok(());
        }
        ranges.retain(|it| self.disk.approximate_bytes(std::slice::from_ref(it)) >= WORTH_BYTES);
        if ranges.is_empty() {
            return Ok(());
        }
        let lines = ranges.iter().map(|it| format!("{} {}\n", hex(&it.start), hex(&it.end)));
        std::fs::write(self.list_path(), lines.collect::<String>()).map_err(io)?;
        self.save()?;
        self.hurry.set_reclaiming(true);
        ranges.iter().for_each(|range| self.disk.compact(range));
        self.hurry.set_reclaiming(false);
        std::fs::remove_file(self.list_path()).map_err(io)
    }

    fn list_path(&self) -> PathBuf {
        self.disk.path().join(LIST)
    }

    fn read_list(&self) -> Option<Vec<KeyRange>> {
        let range = |line: &str| {
            let (start, end) = line.split_once(' ')?;
            Some(KeyRange::new(unhex(start)?, unhex(end)?)).filter(|it| it.start < it.end)
        };
        Some(std::fs::read_to_string(self.list_path()).ok()?.lines().filter_map(range).collect())
    }
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn unhex(text: &str) -> Option<Vec<u8>> {
    let byte = |at| u8::from_str_radix(text.get(at..at + 2)?, 16).ok();
    (0..text.len()).step_by(2).map(byte).collect()
}
