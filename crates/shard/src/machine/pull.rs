//! Pulls: what a span of the change log did to some keys.
//!
//! Invariant: a pull costs what it returns, and a search in each record of its span. One that
//! [must not wait](tributary_store::without_waiting) gives up before it has returned very much.

use std::cell::LazyCell;
use std::ops::RangeInclusive;
use std::sync::Arc;

use prefetch_index::prefetch_index;
use tributary_epoch::{Position, Span};
use tributary_schema::{Blob, ChangeList, KeyChangesRef, KeyHash, SourceId};
use tributary_store::need_thread;

use super::log::{Keyed, Logged, Member, Mention, Name, Prepares, Reach, Untold};
use super::reader::{Answer, Reader, known};
use super::report;
use super::status::{Stage, Status};
use crate::{KeyChanges, KeyRange, PlaceChanges, Pulled, ReadFailure, Selection, Sieve};

/// Netting and copying so many changes takes a thread about a millisecond.
const PROMPT_CHANGES: usize = 4096;
/// And naming so many keys.
const PROMPT_KEYS: usize = 64 << 10;
/// An answer with more changes than the first is [abridged](crate::Abridged) by the keys that have more than the second.
/// If it is of named keys, and that is not enough, it is abridged by all.
const MOST_UNABRIDGED: (usize, usize) = (32 << 10, 512);
/// A list makes room for one ordinary row in each change, and a large write's mostly have two.
const ROWS_TO_A_CHANGE: usize = 2;
/// Of further rounds than so many bytes of them, a pull keeps only what it was asked for.
const HELD_BYTES: usize = 256 << 20;

/// The records of a span, each with whether it counts as a prepare or for its plain writes. They are in the order in
/// which they apply.
struct Entries(Vec<(Arc<Logged>, bool)>);

impl Entries {
    fn lists(&self) -> impl Iterator<Item = Keyed<'_>> {
        self.0.iter().filter_map(|(record, is_prepare)| match is_prepare {
            true => record.prepared_changes(),
            false => Some(record.plain_changes()),
        })
    }

    /// The most shards that any of the transactions has.
    fn shards_of_a_write(&self) -> usize {
        let prepared = self.0.iter().flat_map(|(record, _)| &record.prepared);
        prepared.map(|it| it.transaction.participants.len()).fold(1, usize::max)
    }

    fn untold(&self) -> impl Iterator<Item = &Untold> {
        self.0.iter().flat_map(
            |(it, is_prepare)| if *is_prepare { &it.untold[..] } else { it.plainly_untold() },
        )
    }

    /// Fails if they do not tell all that they did to `selection`, although they may name its keys.
    fn check_told(&self, selection: &Selection) -> Answer<()> {
        let is_untold = self.untold().any(|(source, keys)| selection.meets(*source, keys));
        if is_untold { Err(ReadFailure::Untold) } else { Ok(()) }
    }
}

impl Reader {
    /// What `span` changed of the selected keys: each key once, with at most one change for each
    /// place. `Gone` if one is of a source that has since been dropped, which its caller may not know.
    pub fn changes(&self, span: &Span, selection: &Selection) -> Answer<Vec<KeyChanges>> {
        self.read_span(span, selection, |entries, status| {
            entries.check_told(selection)?;
            let (names, mut found, mut count) = (names(selection), Vec::new(), 0);
            for changes in entries.lists().flat_map(|list| list.named(&names)) {
                self.count(changes, &mut count)?;
                found.push(changes);
            }
            report::net(found, &status.catalog).ok_or(ReadFailure::Gone)
        })
    }

    /// The same in order of name, for a caller that can read a key again. A ranking that shows ten rows would
    /// otherwise cost every node all the changes of a large write, just as that shows.
    pub fn abridged_changes(&self, span: &Span, selection: &Selection) -> Answer<Pulled> {
        self.read_span(span, selection, |entries, status| {
            entries.check_told(selection)?;
            let (names, mut found) = (names(selection), Vec::new());
            for mention in entries.lists().flat_map(|list| list.mentions(&names)) {
                found.push(mention);
                if found.len() == PROMPT_CHANGES {
                    need_thread()?;
                }
            }
            found.sort_by_key(|it| it.name);
            let (mut kept, left_out) = abridge(&found, selection, entries.shards_of_a_write());
            let mut count = 0;
            kept.iter().try_for_each(|(_, changes)| self.count(*changes, &mut count))?;
            kept.iter().for_each(|(_, changes)| prefetch(*changes));
            let mut changes = ChangeList::with_capacity(ROWS_TO_A_CHANGE * count);
            for namesakes in kept.chunk_by_mut(|a, b| a.0 == b.0) {
                let source = status.catalog.sources.get(&namesakes[0].1.source);
                let source = source.ok_or(ReadFailure::Gone)?;
                namesakes.sort_by_key(|(_, it)| it.key);
                for run in namesakes.chunk_by(|a, b| a.1.key == b.1.key) {
                    report::push_net(run.iter().map(|it| it.1), source, &mut changes);
                }
            }
            Ok(Pulled { changes, left_out })
        })
    }

    /// The same for the places in each of some ranges. If one entry changed more of a range's than its limit,
    /// the answer for that range ends early.
    pub fn changes_in(
        &self,
        span: &Span,
        source: SourceId,
        ranges: &[KeyRange],
    ) -> Answer<Vec<PlaceChanges>> {
        let names = Vec::from_iter(ranges.iter().map(|it| (source, KeyHash::of(source, &it.key))));
        let selection = Selection::Named { hashes: names.clone(), sources: Vec::new() };
        self.read_span(span, &selection, |entries, status| {
            entries.check_told(&selection)?;
            let (lists, mut count) = (Vec::from_iter(entries.lists()), 0);
            let each = ranges.iter().zip(names).map(|(range, name)| {
                let (after, through) = (range.after.as_deref(), range.through.as_deref());
                let (mut found, mut boundary) = (Vec::new(), None);
                for list in &lists {
                    let reach = Reach { after, through: boundary.or(through), most: range.limit };
                    for (changes, end) in list.of_key(name, &range.key, reach) {
                        boundary = boundary.into_iter().chain(end).min();
                        self.count(changes, &mut count)?;
                        found.push(changes);
                    }
                }
                let mut net = report::net(found, &status.catalog).ok_or(ReadFailure::Gone)?;
                let mut changes = net.pop().map_or(Vec::new(), |it| it.changes);
                changes.retain(|it| {
                    after.is_none_or(|after| *it.place > *after)
                        && boundary.or(through).is_none_or(|end| *it.place <= *end)
                });
                Ok(PlaceChanges { changes, boundary: boundary.map(Blob::copy) })
            });
            each.collect()
        })
    }

    /// Adds to the `count` of one answer's changes.
    fn count(&self, changes: KeyChangesRef, count: &mut usize) -> Answer<()> {
        *count += changes.changes().len();
        if *count > PROMPT_CHANGES {
            need_thread()?;
        }
        self.0.log.count_read(changes.changes().len());
        Ok(())
    }

    /// The keys of `source` that `span` changed, even if it changed them back. They may be millions, and
    /// every node waits for them, so nothing is netted, and one round is open at a time.
    pub(crate) fn changed_keys(
        &self,
        span: &Span,
        source: SourceId,
        among: &Sieve,
    ) -> Answer<Vec<KeyHash>> {
        let all = Selection::Named { hashes: Vec::new(), sources: vec![source] };
        self.serve(last_of(span), |status| {
            let (plain, prepares) = self.unlapsed(span, &all, status)?;
            let (names, mut hashes, mut seen) = (names(&all), Vec::new(), 0);
            let mut sift = |entries: Entries| -> Answer<()> {
                let told = entries.lists().flat_map(|it| it.mentions(&names)).map(|it| it.name.1);
                let untold = entries.untold().filter(|(it, _)| *it == source);
                for hash in told.chain(untold.flat_map(|(_, keys)| keys.hashes()).copied()) {
                    hashes.extend(among.passes(hash).then_some(hash));
                    seen += 1;
                    if seen == PROMPT_KEYS {
                        need_thread()?;
                    }
                }
                Ok(())
            };
            sift(plain)?;
            for prepare in prepares.all().filter(|it| it.may_name(&names)) {
                sift(Entries(vec![(self.0.record_of(prepare)?, true)]))?;
            }
            let is_gone = seen > 0 && !status.catalog.sources.contains_key(&source);
            if is_gone { Err(ReadFailure::Gone) } else { Ok(hashes) }
        })
    }

    /// The plain writes of `span`, and its prepares. It fails if a selected source lapsed there.
    fn unlapsed(
        &self,
        span: &Span,
        selection: &Selection,
        status: &Status,
    ) -> Answer<(Entries, Prepares)> {
        let prepares = self.prepares(&span.prepares)?;
        let plain = self.0.plain_records(span.after, span.through)?;
        let entries = Vec::from_iter(plain.into_iter().map(|record| (record, false)));
        let lapsed = prepares.unusual().flat_map(|it| &it.prepared).flat_map(|it| &it.lapsed);
        let lapsed = lapsed.chain(entries.iter().flat_map(|(it, _)| &it.lapsed));
        let Some(source) = lapsed.copied().find(|source| selection.reads(*source)) else {
            return Ok((Entries(entries), prepares));
        };
        known(source, status)?;
        let has_lapsed = status.sources[&source].stage == Stage::Lapsed;
        Err(if has_lapsed { ReadFailure::Behind } else { ReadFailure::Untold })
    }

    /// Hands `read` the entries of `span`. It fails if a selected source lapsed there.
    fn read_span<T>(
        &self,
        span: &Span,
        selection: &Selection,
        read: impl FnOnce(&Entries, &Status) -> Answer<T>,
    ) -> Answer<T> {
        self.serve(last_of(span), |status| {
            let (Entries(mut entries), prepares) = self.unlapsed(span, selection, status)?;
            // A span may join those of several epochs. A prepare follows the earlier writes to its
            // keys and later ones wait for its outcome, so the order of the log is right throughout.
            let (names, mut held) = (LazyCell::new(|| names(selection)), 0);
            for prepare in prepares.all().filter(|it| it.may_name(&names)) {
                let record = self.0.record_of(prepare)?;
                held += prepare.bytes_to_open();
                entries.push(match prepare {
                    Member::Round(_) if held > HELD_BYTES => {
                        (record.narrowed(&names).into(), false)
                    }
                    _ => (record, true),
                });
            }
            entries.sort_by_key(|(record, _)| record.position);
            read(&Entries(entries), status)
        })
    }

    /// Cuts `span` after about the first `most` bytes of records, and at least one. It gives their size, the
    /// first piece, and the rest if there is any. Both are in the order of the log, which is the order
    /// in which changes apply.
    pub(crate) fn first_portion(
        &self,
        span: &Span,
        most: usize,
    ) -> Answer<(usize, Span, Option<Span>)> {
        let last = last_of(span);
        let outside = span.prepares.iter().filter(|it| **it <= span.after || **it > span.through);
        let mut runs: Vec<_> = outside.map(|it| (Position(it.0.saturating_sub(1)), *it)).collect();
        runs.push((span.after, span.through));
        runs.sort_unstable();
        let (bytes, cut) = self.serve(last, |_| self.measure(&runs, most))?;
        let Some(cut) = cut.filter(|cut| *cut < last) else {
            return Ok((bytes, span.clone(), None));
        };
        let (early, late) = span.prepares.iter().partition(|prepare| **prepare <= cut);
        let middle = cut.max(span.after).min(span.through);
        let first = Span { through: middle, prepares: early, ..*span };
        Ok((bytes, first, Some(Span { after: middle, prepares: late, ..*span })))
    }

    /// The size of the first records in these runs of the log, and where they came to a portion, if
    /// they did.
    fn measure(
        &self,
        runs: &[(Position, Position)],
        most: usize,
    ) -> Answer<(usize, Option<Position>)> {
        let mut bytes = 0;
        for &(after, through) in runs {
            for record in self.0.list_records(after, through)? {
                bytes += record.bytes;
                if bytes >= most {
                    return Ok((bytes, Some(record.position)));
                }
            }
        }
        Ok((bytes, None))
    }
}

/// Of the keys that were `found`, in order of name: those that an [abridged](crate::Abridged) answer has, and the names
/// of the others. A caller pulls one write from each of its `shards`, so each has a share of what it may cost.
fn abridge<'a>(
    found: &[Mention<'a>],
    selection: &Selection,
    shards: usize,
) -> (Vec<(Name, KeyChangesRef<'a>)>, Vec<Name>) {
    let (in_all, of_one) = MOST_UNABRIDGED;
    let is_named = matches!(selection, Selection::Named { .. });
    let in_all = if is_named { (in_all / shards).max(of_one) } else { in_all };
    let names = || found.chunk_by(|a, b| a.name == b.name).map(|same| same[0].name);
    let mut kept = Vec::from_iter(found.iter().map(|it| (it.name, it.open())));
    let count = |keys: &[(Name, KeyChangesRef)]| -> usize {
        keys.iter().map(|(_, it)| it.changes().len()).sum()
    };
    if count(&kept) <= in_all {
        return (kept, Vec::new());
    }
    let crowded = kept.chunk_by(|a, b| a.0 == b.0).filter(|same| count(same) > of_one);
    let crowded = Vec::from_iter(crowded.map(|same| same[0].0));
    kept.retain(|(name, _)| crowded.binary_search(name).is_err());
    if is_named && count(&kept) > in_all {
        (Vec::new(), names().collect())
    } else {
        (kept, crowded)
    }
}

/// A large write's changes lie in another order than they are pulled in, and a batch can have all its misses at once.
fn prefetch(changes: KeyChangesRef) {
    prefetch_index(changes.key, 0);
    let rows = changes.changes().take(1).flat_map(|it| [it.old, it.new]).flatten();
    rows.for_each(|row| prefetch_index(row, row.len().saturating_sub(1)));
}

/// How far a replica must have applied to know all of `span`.
fn last_of(span: &Span) -> Position {
    span.prepares.iter().fold(span.through, |last, prepare| last.max(*prepare))
}

/// The names of the keys of `source` whose first values have these shard hashes.
pub(super) fn names_within(source: SourceId, hashes: &RangeInclusive<u32>) -> RangeInclusive<Name> {
    let name = |high: u32, low: u32| (source, KeyHash(u64::from(high) << 32 | u64::from(low)));
    name(*hashes.start(), 0)..=name(*hashes.end(), u32::MAX)
}

/// In order, and without overlaps.
fn names(selection: &Selection) -> Vec<RangeInclusive<Name>> {
    let mut names: Vec<_> = match selection {
        Selection::Named { hashes, sources } => {
            let single = hashes.iter().filter(|(source, _)| !sources.contains(source));
            let whole = sources.iter().map(|source| names_within(*source, &(0..=u32::MAX)));
            single.map(|name| *name..=*name).chain(whole).collect()
        }
        Selection::Hashes { sources, range } => {
            sources.iter().map(|source| names_within(*source, range)).collect()
        }
    };
    names.sort_unstable_by_key(|it| *it.start());
    names.dedup();
    names
}
