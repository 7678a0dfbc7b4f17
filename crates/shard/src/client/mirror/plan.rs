//! Which sources are mirrored, and in how many slices. It does no I/O.
//!
//! A source is worth mirroring if the lookups that it saves outweigh what every node spends on its
//! changes. Nothing but measurements goes into that, so it holds for any schema.
//!
//! But a large cluster cannot wait to measure: its first seconds without mirrors are enough to swamp
//! it. So room that is left over goes to sources that the caches are *expected* to probe.
//!
//! Invariant: a plan fits in a node's memory by the sizes that were measured, and stays as it is for
//! as long as it does and is nearly as good as a new one, since changing it means seeding again.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use tributary_schema::SourceId;

/// A block of about this size is read in the time that its first byte takes to arrive from memory,
/// and its pointer and checksum add little to it.
pub const BLOCK_BYTES: usize = 384;
/// Each mirror has a task that looks at every frame.
pub const MOST_SOURCES: usize = 32;
/// Prices, in what it costs a mirror to apply one change, which is about half a microsecond.
const STORE_LOOKUP: f64 = 4.0;
/// A call to another node, counting both ends.
const CALL: f64 = 128.0;
/// Copying one byte into a new mirror.
const SEEDED_BYTE: f64 = 1.0 / 64.0;
/// A mirror must pay for its seeding within this many seconds.
const PAYBACK: f64 = 600.0;
/// A source that is mirrored stays so until it earns this much less than it costs.
const LOYALTY: f64 = 4.0;

/// What each node is taken to look up of an expected source, in keys a second. Where fills are wide, that pays
/// for some 50,000 changes a second.
const EXPECTED_LOOKUPS: f64 = 1000.0;

pub type Plan = BTreeMap<SourceId, Layout>;

/// All the shard hashes, cut into equal slices, and each of those into equal blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub slices: usize,
    pub blocks_each: usize,
}

impl Layout {
    fn new(bytes: usize, slices: usize) -> Self {
        Self { slices, blocks_each: (bytes / slices / BLOCK_BYTES).clamp(1, (1 << 30) / slices) }
    }

    fn blocks(self) -> u64 {
        (self.slices * self.blocks_each) as u64
    }

    /// Whether a slice's pointers leave room for its blocks. The plan's maker may have more memory.
    pub fn may_fit(self, memory: usize) -> bool {
        let pointers = self.blocks_each.saturating_mul(size_of::<Box<[u8]>>());
        self.slices > 0 && (1..memory / 4).contains(&pointers)
    }

    pub fn block_of(self, hash: u32) -> usize {
        ((u64::from(hash) * self.blocks()) >> 32) as usize
    }

    pub fn slice_of(self, hash: u32) -> usize {
        self.block_of(hash) / self.blocks_each
    }

    pub fn blocks_of(self, slice: usize) -> Range<usize> {
        slice * self.blocks_each..(slice + 1) * self.blocks_each
    }

    /// `blocks` must not be empty.
    pub fn hashes_of(self, blocks: &Range<usize>) -> RangeInclusive<u32> {
        let first = |block: usize| ((block as u64) << 32).div_ceil(self.blocks());
        first(blocks.start) as u32..=(first(blocks.end) - 1) as u32
    }

    /// How many other slices so many keys fall in, on average.
    pub fn calls_for(self, keys: usize) -> f32 {
        let others = self.slices as f32 - 1.0;
        others * (1.0 - (others / (others + 1.0)).powi(keys.try_into().unwrap_or(i32::MAX)))
    }
}

/// What is known of one source, over the whole cluster.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Keys looked up in batches, and keys changed, each second.
    pub lookups: f64,
    pub changes: f64,
    pub bytes: usize,
    /// Some cache probes it for each row, and without a mirror that would be a wide fill.
    pub is_expected: bool,
}

impl Usage {
    /// Whether one node, whose lookups these are, gains by a slice of its own if it could ask a pod instead.
    pub fn pays_for(self, layout: Layout, batch: usize, is_kept: bool) -> bool {
        let bytes = layout.blocks() as usize * BLOCK_BYTES;
        let calls_each = f64::from(layout.calls_for(batch) + 1.0) / batch as f64;
        let alone = Fleet { nodes: 1, most_slices: 1, calls_each, memory: bytes };
        alone.gain(&Usage { bytes, ..self }) > if is_kept { 1.0 / LOYALTY } else { 1.0 }
    }
}

/// What is known of the cluster.
#[derive(Clone, Copy)]
pub struct Fleet {
    pub nodes: usize,
    /// With more slices than this, a lookup would call as many nodes as it does without mirrors.
    pub most_slices: usize,
    /// Without mirrors, for each key of a batch.
    pub calls_each: f64,
    /// Of each node.
    pub memory: usize,
}

impl Fleet {
    /// What mirroring a source saves, over what it costs.
    fn gain(&self, usage: &Usage) -> f64 {
        let holders = (self.nodes as f64) / usage.bytes.div_ceil(self.memory).max(1) as f64;
        let cost = holders * (usage.changes + usage.bytes as f64 * SEEDED_BYTE / PAYBACK);
        usage.lookups * (STORE_LOOKUP + CALL * self.calls_each) / cost.max(f64::MIN_POSITIVE)
    }

    /// The fewest slices of each source that fit in `memory` together, if any do.
    fn slices(&self, sizes: &[usize], memory: usize) -> Option<Vec<usize>> {
        let mut slices = vec![1; sizes.len()];
        while sizes.iter().zip(&slices).map(|(size, slices)| size / slices).sum::<usize>() > memory
        {
            let saving = |at: &usize| sizes[*at] / slices[*at] - sizes[*at] / (slices[*at] + 1);
            let open = (0..sizes.len()).filter(|at| slices[*at] < self.most_slices);
            let best = open.max_by_key(saving)?;
            slices[best] += 1;
        }
        Some(slices)
    }

    /// Takes the sources that save most for their size first, and leaves a tenth for them to grow.
    fn ideal(&self, usages: &BTreeMap<SourceId, Usage>, current: &Plan) -> Plan {
        let bar = |id: &SourceId| if current.contains_key(id) { 1.0 / LOYALTY } else { 1.0 };
        let mut worthy: Vec<_> = usages.iter().filter(|(id, it)| self.gain(it) > bar(id)).collect();
        let merit = |(id, it): &(&SourceId, &Usage)| it.lookups / bar(id) / (it.bytes + 1) as f64;
        worthy.sort_by(|a, b| merit(b).total_cmp(&merit(a)));
        let (mut ids, mut sizes, mut slices) = (Vec::new(), Vec::new(), Vec::new());
        for (id, usage) in worthy {
            sizes.push(usage.bytes);
            // One that is there already may use the room that was left for it.
            let spare = self.slices(&sizes, self.memory - self.memory / 10);
            let tight = || current.get(id).and_then(|_| self.slices(&sizes, self.memory));
            match spare.or_else(tight).filter(|_| ids.len() < MOST_SOURCES) {
                Some(fitting) => (slices, _) = (fitting, ids.push(*id)),
                None => _ = sizes.pop(),
            }
        }
        let layouts = sizes.into_iter().zip(slices).map(|(size, slices)| Layout::new(size, slices));
        let mut plan = ids.into_iter().zip(layouts).collect();
        self.add_expected(&mut plan, usages);
        plan
    }

    /// They are whole or not at all, and the smallest come first. None costs another its room.
    fn add_expected(&self, plan: &mut Plan, usages: &BTreeMap<SourceId, Usage>) {
        let taken: usize = plan.iter().map(|(id, layout)| usages[id].bytes / layout.slices).sum();
        let mut room = (self.memory - self.memory / 4).saturating_sub(taken);
        let lookups = EXPECTED_LOOKUPS * self.nodes as f64;
        // Seeding is not counted, since it costs least before there is any traffic.
        let would_pay =
            |it: &Usage| it.is_expected && self.gain(&Usage { lookups, bytes: 0, ..*it }) > 1.0;
        let mut expected: Vec<_> = usages.iter().filter(|(_, it)| would_pay(it)).collect();
        expected.sort_by_key(|(_, it)| it.bytes);
        for (id, Usage { bytes, .. }) in expected {
            if *bytes <= room && plan.len() < MOST_SOURCES && !plan.contains_key(id) {
                room -= bytes;
                plan.insert(*id, Layout::new(*bytes, 1));
            }
        }
    }

    pub fn plan(&self, usages: &BTreeMap<SourceId, Usage>, current: &Plan) -> Plan {
        let ideal = self.ideal(usages, current);
        let keeping = |is_near: fn(&Layout, &Layout) -> bool| -> Plan {
            let choose = |(id, new): (&SourceId, &Layout)| {
                let has_room = |old: &&Layout| old.blocks() * 3 > new.blocks();
                let old = current.get(id).filter(|old| is_near(old, new)).filter(has_room);
                (*id, *old.unwrap_or(new))
            };
            ideal.iter().map(choose).collect()
        };
        let loyal = keeping(|old, new| old.slices < 2 * new.slices);
        let bytes: usize = loyal.iter().map(|(id, layout)| usages[id].bytes / layout.slices).sum();
        if bytes <= self.memory { loyal } else { keeping(|old, new| old.slices == new.slices) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLEET: Fleet = Fleet { nodes: 48, most_slices: 16, calls_each: 0.3, memory: 1000 << 20 };

    fn usages(sources: &[(f64, f64, usize)]) -> BTreeMap<SourceId, Usage> {
        let usage = |&(lookups, changes, mebibytes): &(f64, f64, usize)| Usage {
            lookups,
            changes,
            bytes: mebibytes << 20,
            is_expected: lookups == 0.0,
        };
        (1..).map(SourceId).zip(sources.iter().map(usage)).collect()
    }

    fn slices(plan: &Plan) -> Vec<(u32, usize)> {
        plan.iter().map(|(id, layout)| (id.0, layout.slices)).collect()
    }

    #[test]
    fn small_sources_stay_whole_and_the_costly_or_vast_are_left_out() {
        let sources = [(1e6, 1e3, 100), (1e6, 1e3, 1500), (1e3, 1e5, 1), (1e7, 0.0, 90_000)];
        assert_eq!(slices(&FLEET.plan(&usages(&sources), &Plan::new())), [(1, 1), (2, 2)]);
    }

    #[test]
    fn sources_that_are_only_expected_get_the_room_that_is_left_if_they_are_quiet() {
        let idle = [(0.0, 0.0, 40), (0.0, 1e6, 1), (0.0, 0.0, 10), (0.0, 0.0, 900)];
        let first = FLEET.plan(&usages(&idle), &Plan::new());
        assert_eq!(slices(&first), [(1, 1), (3, 1)]);
        let busy = [&idle[..], &[(1e6, 1e3, 720)]].concat();
        assert_eq!(slices(&FLEET.plan(&usages(&busy), &first)), [(3, 1), (5, 1)]);
    }

    #[test]
    fn a_plan_changes_only_once_it_no_longer_fits() {
        let first = FLEET.plan(&usages(&[(1e6, 1e3, 880)]), &Plan::new());
        for (mebibytes, expected) in [(700, 1), (990, 1), (1010, 2)] {
            let next = FLEET.plan(&usages(&[(1e6, 1e3, mebibytes)]), &first);
            assert_eq!((slices(&next), next == first), (vec![(1, expected)], expected == 1));
        }
    }

    #[test]
    fn blocks_share_out_every_hash() {
        let layout = Layout { slices: 7, blocks_each: 13 };
        for block in 0..91 {
            let (first, last) = layout.hashes_of(&(block..block + 1)).into_inner();
            assert_eq!([first, last].map(|hash| layout.block_of(hash)), [block; 2]);
            assert!(first.checked_sub(1).is_none_or(|hash| layout.block_of(hash) == block - 1));
        }
        assert_eq!(layout.hashes_of(&(0..91)), 0..=u32::MAX);
    }
}
