//! Adjusting RocksDB to what it holds and how it is being written. Only speed and memory depend on it.

use super::disk::{Disk, FILE_BYTES, Filters, LEVEL_0_FILES};
use super::pace::Hurry;
use crate::Result;

/// The shares of the cache, held by filters and indexes, above which new files get smaller ones.
/// A lean filter costs a needless read now and then, and a paged one costs one nearly every time.
const LEAN_ABOVE: f64 = 0.35;
/// Past this share, filters that stayed pinned would leave the cache no room for data.
const PAGED_ABOVE: f64 = 0.9;
/// They go back once the share has fallen to this much of that.
const RELAXED: f64 = 0.75;
/// A compaction of level 0 is falling behind.
const OVERDUE_FILES: u64 = LEVEL_0_FILES + 5;
/// RocksDB slows writes down at 20.
const BEHIND_FILES: u64 = 18;
/// Adding up the pinned memory takes a pass over the cache.
const ROUNDS_BETWEEN_SUMS: u64 = 3;
/// How many rounds without bulk writes end a load.
const QUIET_ROUNDS: u32 = 3;
/// Every file is kept open. So past this many, files grow in place of their number.
const FILES: u64 = 512;

/// The size for a new file in a store of this size.
fn size_for_files(store_bytes: u64) -> u64 {
    (store_bytes / FILES).next_power_of_two().max(FILE_BYTES)
}

#[derive(Default)]
pub struct Housekeeper {
    phase: Phase,
    filters: Filters,
    rounds: u64,
    /// The size of the files when the pinned memory was last added up.
    file_bytes: u64,
}

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Steady,
    /// Bulk writes are coming.
    Loading { quiet_rounds: u32 },
    /// What a load left in level 0 is being compacted, so that reads need not keep asking it.
    Settling { files: u64 },
}

impl Housekeeper {
    /// Called every second or so. Tells `hurry` how soon background work is needed.
    pub fn round(&mut self, disk: &Disk, is_bulk: bool, hurry: &Hurry) -> Result<()> {
        disk.check()?;
        let files = disk.level_0_files()?;
        if self.rounds.is_multiple_of(ROUNDS_BETWEEN_SUMS) {
            self.fit_to_size(disk)?;
        }
        self.rounds += 1;
        self.phase = match self.phase {
            _ if is_bulk => {
                if matches!(self.phase, Phase::Settling { .. }) {
                    disk.compact_level_0_at(LEVEL_0_FILES)?;
                }
                Phase::Loading { quiet_rounds: 0 }
            }
            Phase::Loading { quiet_rounds: QUIET_ROUNDS } => {
                disk.flush()?;
                let files = disk.level_0_files()?;
                disk.compact_level_0_at(2)?;
                Phase::Settling { files }
            }
            Phase::Loading { quiet_rounds } => Phase::Loading { quiet_rounds: quiet_rounds + 1 },
            Phase::Settling { files: before } if files < before.max(2) => {
                disk.compact_level_0_at(LEVEL_0_FILES)?;
                Phase::Steady
            }
            phase => phase,
        };
        hurry.set(is_bulk || files >= BEHIND_FILES);
        hurry.set_overdue(files >= OVERDUE_FILES || !matches!(self.phase, Phase::Steady));
        Ok(())
    }

    fn fit_to_size(&mut self, disk: &Disk) -> Result<()> {
        let before = std::mem::replace(&mut self.file_bytes, disk.file_bytes()?);
        if size_for_files(before) != size_for_files(self.file_bytes) {
            disk.set_file_bytes(size_for_files(self.file_bytes))?;
        }
        if before == self.file_bytes { Ok(()) } else { self.choose_filters(disk) }
    }

    fn choose_filters(&mut self, disk: &Disk) -> Result<()> {
        let share = disk.pinned_share();
        let filters = match self.filters {
            _ if share > PAGED_ABOVE => Filters::Paged,
            Filters::Paged if share > PAGED_ABOVE * RELAXED => Filters::Paged,
            _ if share > LEAN_ABOVE => Filters::Lean,
            Filters::Lean if share > LEAN_ABOVE * RELAXED => Filters::Lean,
            _ => Filters::Exact,
        };
        if filters != std::mem::replace(&mut self.filters, filters) {
            disk.set_filters(filters)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block::Entry;

    fn has(disk: &Disk, key: u64) -> bool {
        let mut has = false;
        disk.peek(&key.to_be_bytes(), &mut |_| has = true).unwrap();
        has
    }

    fn add_file(disk: &Disk, number: u64) {
        let keys: Vec<_> = (0..20_000).map(|key| (key * 16 + number).to_be_bytes()).collect();
        disk.write(std::iter::empty(), keys.iter().map(|key| Entry::new(key, Some(&[]))), 0)
            .unwrap();
        disk.flush().unwrap();
    }

    #[test]
    fn a_larger_store_has_larger_files_and_not_more() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(dir.path(), 1 << 20, &Hurry::default()).unwrap();
        assert_eq!(size_for_files(2 << 30), FILE_BYTES);
        for store_bytes in [5 << 30, 70 << 30, 3 << 40] {
            assert!((FILES / 2..=FILES).contains(&(store_bytes / size_for_files(store_bytes))));
            disk.set_file_bytes(size_for_files(store_bytes)).unwrap();
        }
    }

    #[test]
    fn filters_shrink_before_they_are_paged() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(dir.path(), 60 << 10, &Hurry::default()).unwrap();
        add_file(&disk, 0);
        let mut upkeep = Housekeeper::default();
        upkeep.round(&disk, false, &Hurry::default()).unwrap();
        assert_eq!(upkeep.filters, Filters::Lean);
        let exact = disk.pinned_share();
        add_file(&disk, 1);
        let lean = disk.pinned_share() - exact;
        assert!(lean > exact / 5.0 && lean < exact / 2.0, "{exact} and then {lean}");
        assert!((0..2u64).all(|key| has(&disk, key)));
    }

    #[test]
    fn filters_stop_being_pinned_when_they_outgrow_the_cache() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(dir.path(), 26 << 10, &Hurry::default()).unwrap();
        add_file(&disk, 0);
        Housekeeper::default().round(&disk, false, &Hurry::default()).unwrap();
        let whole = disk.pinned_share();
        add_file(&disk, 1);
        let both = disk.pinned_share();
        assert!(whole > PAGED_ABOVE && both < whole * 1.2, "{whole} and then {both}");
        assert!((0..2u64).all(|key| has(&disk, key)));
    }
}
