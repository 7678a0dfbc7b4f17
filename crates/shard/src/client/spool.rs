//! The ops of a write that is too large for memory, sorted by shard hash on this node's disk.
//!
//! A statement finds its rows in any order, but a [round](super::rounds) needs all the ops of its hashes. So a [`Spool`]
//! sorts them in *runs* of a few mebibytes, and a round takes a stretch of each run.
//!
//! Invariant: the ops of one hash come back in the order in which they were added.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use tributary_host::Host;
use tributary_schema::{Catalog, TableId};
use tributary_store::{self as store, Scratch, Store};
use tributary_value::{SqlError, SqlResult, SqlState};

use super::rounds::weight_of;
use crate::Op;

/// What is sorted at once. Meanwhile there is a second copy.
const RUN_BYTES: usize = 16 << 20;
/// A run notes where a hash begins at about this distance, so a round reads as much in vain at each end.
const SIGN_BYTES: usize = 2 << 10;
/// An op's hash, and its length with whether it counts.
const HEAD_BYTES: usize = 8;
/// One shard's share of a round is one log entry, as a write that is made whole is.
const MOST_IN_A_SHARE: (usize, u64) = (250_000, 96 << 20);

/// How much one write's spools hold.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bulk {
    pub ops: usize,
    pub bytes: usize,
    /// In narrow rows.
    pub(super) weight: usize,
}

impl Bulk {
    /// With the most rounds that a write can have, each then takes a node about a tenth of a second.
    pub const MOST_OPS: usize = 20_000_000;
    pub const MOST_BYTES: usize = 4 << 30;

    pub fn of<'a>(spools: impl IntoIterator<Item = &'a Spooled>) -> Bulk {
        spools.into_iter().fold(Bulk::default(), |sum, it| sum.plus(it.0.bulk))
    }

    fn plus(self, Bulk { ops, bytes, weight }: Bulk) -> Bulk {
        Bulk { ops: self.ops + ops, bytes: self.bytes + bytes, weight: self.weight + weight }
    }

    fn check(self) -> SqlResult<()> {
        if self.ops <= Self::MOST_OPS && self.bytes <= Self::MOST_BYTES {
            return Ok(());
        }
        let (ops, bytes) = (Self::MOST_OPS, Self::MOST_BYTES >> 30);
        Err(too_large(format!("One write may hold {ops} rows and {bytes} GiB.")))
    }
}

fn too_large(detail: String) -> SqlError {
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the write is too large")
        .with_detail(detail)
        .with_hint("Split it up.")
}

fn disk_failed(error: store::Error) -> SqlError {
    SqlError::refused("a large write could not be kept on this node's disk")
        .with_detail(error.to_string())
}

/// Takes ops. If a call fails or is dropped, it is of no further use.
pub struct Spool {
    host: Host,
    store: Arc<dyn Store>,
    /// Of the same write's earlier spools.
    earlier: Bulk,
    open: Unsorted,
    sorted: Sorted,
}

#[derive(Default)]
struct Unsorted {
    bytes: Vec<u8>,
    /// Each op's hash, and where it is.
    ops: Vec<(u32, Range<u32>)>,
}

#[derive(Default)]
struct Sorted {
    file: Option<Box<dyn Scratch>>,
    runs: Vec<Run>,
    bulk: Bulk,
    /// Each with the revision that its ops were planned against.
    tables: BTreeMap<TableId, u32>,
}

struct Run {
    /// Its part of the file.
    within: Range<u64>,
    /// Some of its hashes, each with where its first op is in the run.
    signs: Vec<(u32, u32)>,
}

/// All the ops that a [`Spool`] has taken. Clones are cheap.
#[derive(Clone)]
pub struct Spooled(Arc<Sorted>);

impl Spool {
    /// The most memory that it takes, if no op is huge.
    pub const MEMORY: usize = 3 * RUN_BYTES;

    pub(super) fn new(host: Host, store: Arc<dyn Store>, earlier: Bulk) -> Self {
        Self { host, store, earlier, open: Unsorted::default(), sorted: Sorted::default() }
    }

    /// Each op comes with whether its rows count toward the write's answer.
    pub async fn add(
        &mut self,
        ops: impl IntoIterator<Item = (Op, bool)>,
        catalog: &Catalog,
    ) -> SqlResult<()> {
        for (op, counts) in ops {
            let hash = catalog.tables.get(&op.table).and_then(|table| op.shard_hash(table));
            let whole = || too_large("It has to do with a whole table at once.".into());
            let bytes = self.open.push(hash.ok_or_else(whole)?, &op, counts);
            let Sorted { bulk, tables, .. } = &mut self.sorted;
            *bulk = bulk.plus(Bulk { ops: 1, bytes, weight: weight_of(bytes) });
            tables.entry(op.table).or_insert(op.revision);
            if self.open.bytes.len() >= RUN_BYTES {
                self.end_run().await?;
            }
        }
        self.earlier.plus(self.sorted.bulk).check()
    }

    /// Whether its write has half of what one may hold.
    pub fn is_half_full(&self) -> bool {
        let Bulk { ops, bytes, .. } = self.earlier.plus(self.sorted.bulk);
        2 * ops >= Bulk::MOST_OPS || 2 * bytes >= Bulk::MOST_BYTES
    }

    pub async fn finish(mut self) -> SqlResult<Spooled> {
        if !self.open.ops.is_empty() {
            self.end_run().await?;
        }
        Ok(Spooled(Arc::new(self.sorted)))
    }

    async fn end_run(&mut self) -> SqlResult<()> {
        let (open, store) = (std::mem::take(&mut self.open), self.store.clone());
        let mut sorted = std::mem::take(&mut self.sorted);
        let work = move || sorted.append(open, &*store).map(|()| sorted);
        self.sorted = self.host.blocking(work).await.map_err(disk_failed)?;
        Ok(())
    }
}

impl Unsorted {
    /// Says how many bytes the op takes.
    fn push(&mut self, hash: u32, op: &Op, counts: bool) -> usize {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; HEAD_BYTES]);
        let bytes = postcard::to_extend(op, std::mem::take(&mut self.bytes));
        self.bytes = bytes.expect("an op can be encoded");
        let length = self.bytes.len() - start - HEAD_BYTES;
        let head = u64::from(hash) << 32 | (length as u64) << 1 | u64::from(counts);
        self.bytes[start..start + HEAD_BYTES].copy_from_slice(&head.to_le_bytes());
        self.ops.push((hash, start as u32..self.bytes.len() as u32));
        length
    }
}

impl Sorted {
    fn append(
        &mut self,
        Unsorted { bytes, mut ops }: Unsorted,
        store: &dyn Store,
    ) -> store::Result<()> {
        ops.sort_unstable_by_key(|(hash, at)| (*hash, at.start));
        let (mut run, mut signs) = (Vec::with_capacity(bytes.len()), Vec::<(u32, u32)>::new());
        for same in ops.chunk_by(|a, b| a.0 == b.0) {
            if signs.last().is_none_or(|(_, last)| run.len() - *last as usize >= SIGN_BYTES) {
                signs.push((same[0].0, run.len() as u32));
            }
            for (_, at) in same {
                run.extend_from_slice(&bytes[at.start as usize..at.end as usize]);
            }
        }
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(store.scratch()?),
        };
        file.append(&run)?;
        let start = self.runs.last().map_or(0, |last| last.within.end);
        self.runs.push(Run { within: start..start + run.len() as u64, signs });
        Ok(())
    }
}

impl Run {
    /// The part of the file that has at least its ops with these hashes.
    fn stretch(&self, hashes: &RangeInclusive<u32>) -> Range<u64> {
        let place = |sign: &(u32, u32)| self.within.start + u64::from(sign.1);
        let after = |hash: u32| self.signs.partition_point(|sign| sign.0 <= hash);
        let start = place(&self.signs[after(*hashes.start()).saturating_sub(1)]);
        start..self.signs.get(after(*hashes.end())).map_or(self.within.end, place)
    }
}

impl Spooled {
    /// Those of its ops, each with the revision that they were planned against.
    pub fn tables(&self) -> impl Iterator<Item = (TableId, u32)> {
        self.0.tables.iter().map(|(table, revision)| (*table, *revision))
    }

    /// The memory that it keeps.
    pub fn memory(&self) -> usize {
        self.0.runs.iter().map(|run| size_of_val(&run.signs[..])).sum()
    }
}

/// The ops with these hashes, each with whether it counts. It blocks.
pub(super) fn read(spools: &[Spooled], hashes: &RangeInclusive<u32>) -> SqlResult<Vec<(Op, bool)>> {
    let crowded = || too_large("Too many of its rows have one shard key.".into());
    let (mut ops, mut bytes, mut stretch) = (Vec::new(), 0, Vec::new());
    for Sorted { file, runs, .. } in spools.iter().map(|it| &*it.0) {
        let Some(file) = file else { continue };
        for Range { start, end } in runs.iter().map(|run| run.stretch(hashes)) {
            stretch.resize((end - start) as usize, 0);
            file.read(start, &mut stretch).map_err(disk_failed)?;
            let mut rest = &stretch[..];
            while let Some((head, tail)) = rest.split_first_chunk::<HEAD_BYTES>() {
                let (head, op) =
                    (u64::from_le_bytes(*head), |length| tail.split_at_checked(length));
                let damaged = || disk_failed(store::Error::Corrupt("an op does not decode".into()));
                let (op, next) = op((head as u32 >> 1) as usize).ok_or_else(damaged)?;
                rest = next;
                if hashes.contains(&((head >> 32) as u32)) {
                    ops.push((postcard::from_bytes(op).map_err(|_| damaged())?, head & 1 == 1));
                    bytes += op.len() as u64;
                }
                if ops.len() > MOST_IN_A_SHARE.0 || bytes > MOST_IN_A_SHARE.1 {
                    return Err(crowded());
                }
            }
        }
    }
    Ok(ops)
}

#[cfg(test)]
mod tests {
    use tributary_store::MemoryStore;
    use tributary_value::Value;

    use super::*;
    use crate::Verb;

    #[test]
    fn any_range_of_hashes_gives_just_its_ops_and_those_of_one_hash_in_order() {
        let op = |nth: i64| Op {
            table: TableId(1),
            revision: 0,
            verb: Verb::Read { key: vec![Value::Int(nth)], filter: None },
            returning: false,
            expect: None,
            loading: false,
        };
        // Some hashes have many signs' worth, and most have one op.
        let hash =
            |nth: i64| (if nth % 3 == 0 { nth % 5 } else { nth } as u32).wrapping_mul(0x9e37_79b9);
        let (mut sorted, store) = (Sorted::default(), MemoryStore::default());
        for run in 0..3 {
            let mut open = Unsorted::default();
            (run * 5000..(run + 1) * 5000)
                .for_each(|nth| _ = open.push(hash(nth), &op(nth), nth % 2 == 0));
            sorted.append(open, &store).unwrap();
        }
        let spools = [Spooled(Arc::new(sorted))];
        let ends = [0, 1, hash(1), hash(2), hash(77), hash(77) + 1, u32::MAX];
        for range in
            ends.iter().flat_map(|a| ends.iter().filter(move |b| a <= b).map(move |b| *a..=*b))
        {
            let wanted = (0..15_000).filter(|nth| range.contains(&hash(*nth)));
            let mut expected = Vec::from_iter(wanted.map(|nth| (op(nth), nth % 2 == 0)));
            let mut found = read(&spools, &range).unwrap();
            for ops in [&mut expected, &mut found] {
                ops.sort_by_key(|(op, _)| {
                    op.key_prefix(None).and_then(|key| key[0].as_int()).map(hash)
                });
            }
            assert_eq!(found, expected, "{range:?}");
        }
    }
}
