//! Keys of any length, on a disk that keeps some of each file's keys in memory.
//!
//! A key of over [`KEPT`] bytes is stored *abridged*, and what the disk's key lacks of it goes in front
//! of the value. Readers get it back whole, and in its place in the order.
//!
//! ```text
//! [head: KEPT bytes][0][hash of the middle][the rest, abridged once more if it is long]
//! ```
//!
//! The keys with one head are a *run*, which the disk has in the order of their hashes, so a scan sorts
//! the run's middles. A middle ends where an encoded string may, at the first `0x00` or `0xff`. The many
//! entries of one long value therefore share a middle, and lie in their own order after it.
//!
//! Invariant: no middle is a prefix of another unless its key ends with it. So keys with one head sort by
//! their middles, and then by the rest.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Break, Continue};

use ring::digest::{SHA256, SHA256_OUTPUT_LEN, digest};

use crate::block::Entry;
use crate::waiting::check_is_wanted;
use crate::{Batch, Cursor, Error, Order, Result, Visitor, successor};

/// More than a key of PostgreSQL's can have, uncompressed. It is part of the disk format.
pub const KEPT: usize = 4 << 10;
/// The second middle is all that is left, which bounds the stored key.
const MIDDLES: usize = 2;
/// After a head: what all of its run begins with, and what is above the run.
const IN_RUN: u8 = 0;
const PAST_RUN: u8 = 1;
/// A run whose middles take more than this is sorted in several passes.
const SORTED_BYTES: usize = if cfg!(test) { 64 } else { 64 << 20 };
/// A sort asks whether it is still wanted after each so many middles, which take milliseconds.
const MIDDLES_PER_LOOK: usize = 256;

/// The middle at the start of `tail`, which follows the head of a key that has had `before` middles.
fn middle(tail: &[u8], before: usize) -> &[u8] {
    let end = tail.iter().position(|byte| matches!(byte, 0 | 0xff));
    end.filter(|_| before + 1 < MIDDLES).map_or(tail, |end| &tail[..=end])
}

/// Clients choose keys, so the hash must not let them make two that collide.
fn group(run: &[u8], middle: &[u8]) -> Vec<u8> {
    [run, &[IN_RUN], digest(&SHA256, middle).as_ref()].concat()
}

fn abridge(mut key: &[u8]) -> Vec<u8> {
    let (mut stored, mut middles) = (Vec::new(), 0);
    while key.len() > KEPT {
        let (head, tail) = key.split_at(KEPT);
        let middle = middle(tail, middles);
        stored = group(&[&stored, head].concat(), middle);
        (key, middles) = (&tail[middle.len()..], middles + 1);
    }
    stored.extend_from_slice(key);
    stored
}

fn pack(key: &[u8], value: &[u8]) -> Vec<u8> {
    let tail = &key[KEPT..];
    [&(tail.len() as u64).to_le_bytes()[..], tail, value].concat()
}

/// All of the key after its first head, and the value.
fn unpack(packed: &[u8]) -> Result<(&[u8], &[u8])> {
    let parts = packed.split_first_chunk().and_then(|(length, rest)| {
        rest.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)
    });
    parts.ok_or_else(|| Error::Corrupt("a long key is cut short".into()))
}

/// What the disk has for a key and its value, if the key is long.
pub fn stored_as(key: &[u8], value: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
    (key.len() > KEPT).then(|| (abridge(key), pack(key, value)))
}

/// What the disk is to be given in place of `batch`, if that has long keys.
pub fn for_disk(batch: &Batch) -> Option<Batch> {
    let mut bounds = batch.ranges.iter().flat_map(|range| [&range.start, &range.end]);
    assert!(bounds.all(|it| it.len() <= KEPT), "ranges are deleted only by short prefixes");
    batch.entries().find(|it| it.key.len() > KEPT)?;
    let mut stored = Batch::new();
    stored.ranges.clone_from(&batch.ranges);
    for Entry { key, value, is_new } in batch.entries() {
        match key.len() <= KEPT {
            true => stored.set(key, value, is_new),
            false => stored.set(&abridge(key), value.map(|it| pack(key, it)).as_deref(), is_new),
        }
    }
    Some(stored)
}

/// Whether it is stored abridged.
#[inline]
pub fn is_long(key: &[u8]) -> bool {
    key.len() > KEPT
}

/// [`Reader::peek`](crate::Reader::peek), by something that reads stored keys.
#[inline]
pub fn peek(
    key: &[u8],
    visit: &mut dyn FnMut(&[u8]),
    read: impl Fn(&[u8], &mut dyn FnMut(&[u8])) -> Result<()>,
) -> Result<()> {
    if !is_long(key) {
        return read(key, visit);
    }
    let mut unpacked = Ok(());
    read(&abridge(key), &mut |packed| unpacked = unpack(packed).map(|(_, value)| visit(value)))?;
    unpacked
}

/// The stored keys that a scan of `start..end` may have to look at.
pub fn widen<'a>(start: &'a [u8], end: &'a [u8]) -> (&'a [u8], Cow<'a, [u8]>) {
    let end = match end.len() > KEPT {
        true => Cow::Owned([&end[..KEPT], &[PAST_RUN]].concat()),
        false => Cow::Borrowed(end),
    };
    (&start[..start.len().min(KEPT)], end)
}

/// Whether a stored entry is one that was written whole, by a format that had no abridged keys.
fn is_whole(key: &[u8], value: &[u8]) -> bool {
    let is_abridged = |(tail, _): (&[u8], &[u8])| abridge(&[&key[..KEPT], tail].concat()) == key;
    key.len() > KEPT && !unpack(value).is_ok_and(is_abridged)
}

/// The first such entry in `start..end`.
pub fn next_whole(
    stored: &mut dyn Cursor,
    start: &[u8],
    end: &[u8],
) -> Result<Option<(Vec<u8>, Vec<u8>)>> {
    let mut found = None;
    stored.scan(start, end, Order::Forward, &mut |key, value| {
        found = is_whole(key, value).then(|| (key.to_vec(), value.to_vec()));
        if found.is_some() { Break(()) } else { Continue(()) }
    })?;
    Ok(found)
}

/// [`Cursor::scan`] of whole keys. All scans of `stored` must see one state, within the [widened](widen) bounds.
pub fn scan(
    stored: &mut dyn Cursor,
    start: &[u8],
    end: &[u8],
    order: Order,
    visit: &mut Visitor,
) -> Result<()> {
    if start >= end {
        return Ok(());
    }
    let all = Group { prefix: &[], middles: 0, skipped: 0, start, end: Some(end) };
    Scan { stored, order, visit }.group(&all).map(drop)
}

/// The keys that are alike up to the end of some middle, or all keys, and which of them are wanted.
struct Group<'a> {
    /// What their stored keys begin with.
    prefix: &'a [u8],
    middles: usize,
    /// The length of what that stands for. The bounds are of what follows it.
    skipped: usize,
    start: &'a [u8],
    end: Option<&'a [u8]>,
}

impl<'a> Group<'a> {
    fn stored_bounds(&self) -> (Cow<'a, [u8]>, Cow<'a, [u8]>) {
        let (start, end) = widen(self.start, self.end.unwrap_or_default());
        if self.prefix.is_empty() {
            return (start.into(), end);
        }
        let end = self.end.map_or_else(|| successor(self.prefix), |_| [self.prefix, &end].concat());
        ([self.prefix, start].concat().into(), end.into())
    }

    /// Its keys that go on with `bytes`, which some wanted ones do.
    fn past(&self, bytes: &[u8], prefix: &'a [u8], middles: usize) -> Group<'a> {
        let start = self.start.strip_prefix(bytes).unwrap_or_default();
        let end = self.end.and_then(|end| end.strip_prefix(bytes));
        Group { prefix, middles, skipped: self.skipped + bytes.len(), start, end }
    }

    /// For a run: whether it may want a key with this middle.
    fn reaches(&self, middle: &[u8]) -> bool {
        (middle >= self.start || self.start.starts_with(middle))
            && self.end.is_none_or(|end| middle < end)
    }

    /// For a run: the middle that all its wanted keys have, as in a lookup of one value.
    fn only_middle(&self) -> Option<&'a [u8]> {
        let first = middle(self.start, self.middles);
        let is_ended = self.middles + 1 < MIDDLES && first.last() == Some(&0);
        (is_ended && *self.end? <= *successor(first)).then_some(first)
    }
}

struct Scan<'a, 'v> {
    stored: &'a mut dyn Cursor,
    order: Order,
    visit: &'a mut Visitor<'v>,
}

impl Scan<'_, '_> {
    fn group(&mut self, group: &Group) -> Result<ControlFlow<()>> {
        let (mut start, mut end) = group.stored_bounds();
        while start < end {
            let run = match self.until_run(group, &start, &end)? {
                Continue(run) => run,
                Break(flow) => return Ok(flow),
            };
            if self.run(&group.past(&run[group.prefix.len()..], &run, group.middles))?.is_break() {
                return Ok(Break(()));
            }
            match self.order {
                Order::Forward => start = [&run[..], &[PAST_RUN]].concat().into(),
                Order::Reverse => end = [&run[..], &[IN_RUN]].concat().into(),
            }
        }
        Ok(Continue(()))
    }

    /// Visits what needs no sorting. Goes on with the stored prefix of the first run, if it meets one.
    fn until_run(
        &mut self,
        group: &Group,
        start: &[u8],
        end: &[u8],
    ) -> Result<ControlFlow<ControlFlow<()>, Vec<u8>>> {
        let (mut outcome, visit) = (Ok(Break(Continue(()))), &mut self.visit);
        self.stored.scan(start, end, self.order, &mut |key, value| {
            let rest = &key[group.prefix.len()..];
            let flow = if rest.len() > KEPT {
                outcome = Ok(Continue(key[..group.prefix.len() + KEPT].to_vec()));
                return Break(());
            } else if rest.len() == KEPT && rest < group.start {
                Ok(Continue(()))
            } else if key.len() <= KEPT {
                Ok(visit(key, value))
            } else {
                unpack(value).map(|(tail, value)| visit(&[&key[..KEPT], tail].concat(), value))
            };
            if flow == Ok(Continue(())) {
                return Continue(());
            }
            outcome = flow.map(Break);
            Break(())
        })?;
        outcome
    }

    fn run(&mut self, run: &Group) -> Result<ControlFlow<()>> {
        if let Some(middle) = run.only_middle() {
            return self.group(&run.past(middle, &group(run.prefix, middle), run.middles + 1));
        }
        let mut from = None;
        loop {
            let (mut sorted, left_out) = self.sort(run, from.as_deref())?;
            while let Some((middle, prefix)) = match self.order {
                Order::Forward => sorted.pop_first(),
                Order::Reverse => sorted.pop_last(),
            } {
                if self.group(&run.past(&middle, &prefix, run.middles + 1))?.is_break() {
                    return Ok(Break(()));
                }
            }
            from = left_out;
            if from.is_none() {
                return Ok(Continue(()));
            }
        }
    }

    /// The run's next middles, as many as fit, with their stored prefixes. Then the first that did not.
    fn sort(&mut self, run: &Group, from: Option<&[u8]>) -> Result<(Middles, Option<Vec<u8>>)> {
        let is_forward = self.order == Order::Forward;
        let precedes = |a: &[u8], b: &[u8]| if is_forward { a < b } else { a > b };
        let (mut sorted, mut bytes, mut left_out) = (Middles::new(), 0, None::<Vec<u8>>);
        let mut next = [run.prefix, &[IN_RUN]].concat();
        let mut seen = 0;
        while let Some((middle, prefix)) = self.first_middle(run, &next)? {
            seen += 1;
            if seen % MIDDLES_PER_LOOK == 0 {
                check_is_wanted()?;
            }
            next = successor(&prefix);
            let is_visited = from.is_some_and(|from| precedes(&middle, from));
            let is_later = left_out.as_ref().is_some_and(|first| precedes(first, &middle));
            if is_visited || is_later || !run.reaches(&middle) {
                continue;
            }
            bytes += middle.len() + prefix.len();
            sorted.insert(middle, prefix);
            while bytes > SORTED_BYTES && sorted.len() > 1 {
                let last = if is_forward { sorted.pop_last() } else { sorted.pop_first() };
                let (middle, prefix) = last.expect("it has several");
                bytes -= middle.len() + prefix.len();
                left_out = Some(middle);
            }
        }
        Ok((sorted, left_out))
    }

    /// The middle of the run's first stored key from `start` on, and its stored prefix.
    fn first_middle(&mut self, run: &Group, start: &[u8]) -> Result<Option<(Vec<u8>, Vec<u8>)>> {
        let (end, mut found) = ([run.prefix, &[PAST_RUN]].concat(), None);
        self.stored.scan(start, &end, Order::Forward, &mut |key, value| {
            let prefix = key[..run.prefix.len() + 1 + SHA256_OUTPUT_LEN].to_vec();
            let middle = |tail: &[u8]| middle(&tail[run.skipped - KEPT..], run.middles).to_vec();
            found = Some(unpack(value).map(|(tail, _)| (middle(tail), prefix)));
            Break(())
        })?;
        found.transpose()
    }
}

/// Each with the stored prefix of its keys.
type Middles = BTreeMap<Vec<u8>, Vec<u8>>;

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;
    use crate::{MemoryStore, Reader, RocksStore, Store};

    #[test]
    fn keys_that_were_stored_whole_are_abridged_once() {
        let dir = tempfile::tempdir().unwrap();
        let store = RocksStore::open(dir.path(), 1 << 20).unwrap();
        let keys = [9, KEPT, KEPT + 1, KEPT + 1 + SHA256_OUTPUT_LEN, 3 * KEPT].map(|n| vec![7; n]);
        let whole = keys.iter().map(|key| Entry::new(key, Some(&[0; 9])));
        store.shared.disk.write(std::iter::empty(), whole, 0).unwrap();
        for _ in 0..2 {
            store.abridge_long_keys().unwrap();
            let mut seen = Vec::new();
            let scan = store.scan(&[], &[8], Order::Forward, &mut |key, value| {
                assert_eq!(value, [0; 9]);
                seen.push(key.to_vec());
                Continue(())
            });
            assert!(scan.is_ok() && seen == keys);
            assert!(keys.iter().all(|key| store.get(key).unwrap().is_some()));
            store.shared.disk.peek(&keys[4], &mut |_| panic!("it is still stored whole")).unwrap();
        }
    }

    #[test]
    fn the_sorting_of_a_run_stops_once_its_read_is_not_wanted() {
        let dir = tempfile::tempdir().unwrap();
        let (store, mut batch) = (RocksStore::open(dir.path(), 64 << 20).unwrap(), Batch::new());
        (0..999).for_each(|n| batch.put([vec![7; KEPT], n.to_string().into()].concat(), [0]));
        store.write(&batch).unwrap();
        let first = || store.scan(&[], &[8], Order::Forward, &mut |_, _| Break(())).is_ok();
        assert_eq!(crate::while_wanted(|| false, first), None);
        assert_eq!(crate::while_wanted(|| true, first), Some(true));
        assert_eq!(crate::without_waiting(first), Some(true));
    }

    /// Up to three stretches that end just short of a head, each with a few bytes that matter after it.
    fn key() -> impl Strategy<Value = Vec<u8>> {
        let stretch = (KEPT - 2..=KEPT, vec(select(vec![0, 1, 7, 0xff]), 0..3));
        let bytes = |(length, end): (usize, Vec<u8>)| [vec![7; length], end].concat();
        (vec(stretch.prop_map(bytes), 0..4), vec(select(vec![0, 7]), 0..2))
            .prop_map(|(stretches, last)| [stretches.concat(), last].concat())
    }

    proptest! {
        #[test]
        fn long_keys_are_stored_short_and_read_in_order(
            model in btree_map(key(), any::<[u8; 2]>(), 0..60),
            probes in vec((key(), key(), 1..80usize), 20),
        ) {
            let (store, mut batch) = (MemoryStore::new(), Batch::new());
            model.iter().for_each(|(key, value)| batch.put(key, value));
            let batch = for_disk(&batch).unwrap_or(batch);
            for Entry { key, value, .. } in batch.entries() {
                assert!(key.len() <= MIDDLES * (KEPT + 1 + SHA256_OUTPUT_LEN));
                assert!(!is_whole(key, value.unwrap()));
            }
            store.write(&batch).unwrap();
            let stored = model.keys().map(|key| (key.clone(), vec![8], 3));
            for (start, other, limit) in probes.into_iter().chain(stored) {
                let mut value = None;
                peek(&start, &mut |it| value = Some(it.to_vec()), |key, visit| store.peek(key, visit)).unwrap();
                assert_eq!(value.as_deref(), model.get(&start).map(|it| &it[..]));
                let ends = [other, [&start[..], &[0xff]].concat(), successor(&[&start[..], &[0]].concat())];
                for (end, order) in ends.iter().flat_map(|end| [(end, Order::Forward), (end, Order::Reverse)]) {
                    let wanted = model.iter().filter(|(key, _)| **key >= start && *key < end);
                    let mut expected = Vec::from_iter(wanted.map(|(key, value)| (key.clone(), value.to_vec())));
                    if order == Order::Reverse {
                        expected.reverse();
                    }
                    expected.truncate(limit);
                    let mut seen = Vec::new();
                    scan(&mut *store.cursor(), &start, end, order, &mut |key, value| {
                        seen.push((key.to_vec(), value.to_vec()));
                        if seen.len() < limit { Continue(()) } else { Break(()) }
                    }).unwrap();
                    assert!(seen == expected, "{order:?}: {} for {}", seen.len(), expected.len());
                }
            }
        }
    }
}
