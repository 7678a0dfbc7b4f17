//! Pulls: what a span of the change log did to some keys.
//!
//! Invariant: a pull costs what it returns, and a search in each record of its span. One that
//! [must not wait](tributary_store::without_waiting) gives up before it has returned very much.

use std::ops::{ControlFlow, RangeInclusive};

use tributary_epoch::{Position, Span};
use tributary_schema::{Blob, ChangeList, KeyChangesRef, KeyHash, SourceId};
use tributary_store::need_thread;

use super::log::{Keyed, Name, Reach, Untold};
use super::reader::{Answer, Reader, known};
use super::report;
use super::status::{Stage, Status};
use crate::{KeyChanges, KeyRange, PlaceChanges, ReadFailure, Selection, Sieve};

/// How much of the change log one pull for an index reads.
const PORTION_BYTES: usize = 4 << 20;
/// Netting and copying so many changes takes a thread about a millisecond.
const PROMPT_CHANGES: usize = 4096;
/// And naming so many keys.
const PROMPT_KEYS: usize = 64 << 10;

impl Reader {
    /// What `span` changed of the selected keys: each key once, with at most one change for each
    /// place. `Gone` if one is of a source that has since been dropped, which its caller may not know.
    pub fn changes(&self, span: &Span, selection: &Selection) -> Answer<Vec<KeyChanges>> {
        let (names, mut found) = (names(selection), ChangeList::default());
        self.serve(last_of(span), |status| {
            let untold = self.read_span(span, selection, status, |list| {
                list.named(&names).try_for_each(|(_, changes)| self.take(changes, &mut found))
            })?;
            check_told(&untold, selection)?;
            report::net(found.iter(), &status.catalog).ok_or(ReadFailure::Gone)
        })
    }

    /// The same for the places of one key that are in `range`. If one entry changed more of those than
    /// the range's limit, the answer ends early.
    pub fn changes_in(
        &self,
        span: &Span,
        source: SourceId,
        range: &KeyRange,
    ) -> Answer<PlaceChanges> {
        let KeyRange { key, after, through, limit } = range;
        let (name, mut found) = ((source, KeyHash::of(source, key)), ChangeList::default());
        let selection = Selection::Named { hashes: vec![name], sources: Vec::new() };
        let mut boundary: Option<Blob> = None;
        self.serve(last_of(span), |status| {
            let untold = self.read_span(span, &selection, status, |list| {
                let end = boundary.clone().or_else(|| through.clone());
                let reach =
                    Reach { after: after.as_deref(), through: end.as_deref(), most: *limit };
                list.of_key(name, key, reach).try_for_each(|(changes, end)| {
                    boundary = boundary.take().into_iter().chain(end.map(Blob::copy)).min();
                    self.take(changes, &mut found)
                })
            })?;
            check_told(&untold, &selection)?;
            let net = report::net(found.iter(), &status.catalog).ok_or(ReadFailure::Gone)?;
            let mut changes = net.into_iter().next().map_or(Vec::new(), |it| it.changes);
            let end = boundary.as_ref().or(through.as_ref());
            changes.retain(|it| {
                after.as_ref().is_none_or(|after| *it.place > **after)
                    && end.is_none_or(|end| *it.place <= **end)
            });
            Ok(PlaceChanges { changes, boundary })
        })
    }

    fn take(&self, changes: KeyChangesRef, found: &mut ChangeList) -> Answer<()> {
        let count = changes.changes().len();
        if found.change_count() + count > PROMPT_CHANGES {
            need_thread()?;
        }
        self.0.log.count_read(count);
        found.extend([changes]);
        Ok(())
    }

    /// The keys of `source` that `span` changed, even if it changed them back. They may be millions, and
    /// every node waits for them, so nothing is netted.
    pub(crate) fn changed_keys(
        &self,
        span: &Span,
        source: SourceId,
        among: &Sieve,
    ) -> Answer<Vec<KeyHash>> {
        let all = Selection::Named { hashes: Vec::new(), sources: vec![source] };
        let (names, mut hashes) = (names(&all), Vec::new());
        self.serve(last_of(span), |status| {
            let untold = self.read_span(span, &all, status, |list| {
                for (hash, _) in list.named(&names) {
                    hashes.push(hash);
                    if hashes.len() == PROMPT_KEYS {
                        need_thread()?;
                    }
                }
                Ok(())
            })?;
            hashes.extend(untold.iter().flat_map(|(_, keys)| keys.hashes()));
            let is_gone = !hashes.is_empty() && !status.catalog.sources.contains_key(&source);
            hashes.retain(|hash| among.passes(*hash));
            if is_gone { Err(ReadFailure::Gone) } else { Ok(hashes) }
        })
    }

    /// Hands `read` what each entry of `span` changed, in order, and returns what they left untold of the
    /// selected sources. It fails if one of those lapsed there.
    fn read_span(
        &self,
        span: &Span,
        selection: &Selection,
        status: &Status,
        mut read: impl FnMut(Keyed) -> Answer<()>,
    ) -> Answer<Vec<Untold>> {
        let mut untold = Vec::new();
        let mut read = |changes: Keyed, lapsed: &[SourceId], more: &[Untold]| {
            if let Some(source) = lapsed.iter().find(|source| selection.reads(**source)) {
                known(*source, status)?;
                let has_lapsed = status.sources[source].stage == Stage::Lapsed;
                return Err(if has_lapsed { ReadFailure::Behind } else { ReadFailure::Untold });
            }
            untold.extend(more.iter().filter(|(source, _)| selection.reads(*source)).cloned());
            read(changes)
        };
        // A span may join those of several epochs. A prepare follows the earlier writes to its
        // keys and later ones wait for its outcome, so the order of the log is right throughout.
        let mut prepares = span.prepares.clone();
        prepares.sort_unstable();
        let mut after = span.after;
        for prepare in prepares.into_iter().map(Some).chain([None]) {
            let (through, mut outcome) =
                (prepare.map_or(span.through, |it| it.min(span.through)), Ok(()));
            self.0.visit_records(after, through, |it| {
                outcome = read(it.plain_changes(), &it.lapsed, it.plainly_untold());
                if outcome.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
            outcome?;
            after = after.max(through);
            for record in self.prepares(prepare.as_slice())? {
                let (changes, prepared) = record
                    .prepared_changes()
                    .zip(record.prepared.as_ref())
                    .expect("it is a prepare");
                read(changes, &prepared.lapsed, &record.untold)?;
            }
        }
        Ok(untold)
    }

    /// Cuts `span` after about [`PORTION_BYTES`] of records, and at least one. It gives their size, the
    /// first piece, and the rest if there is any. Both are in the order of the log, which is the order
    /// in which changes apply.
    pub(crate) fn first_portion(&self, span: &Span) -> Answer<(usize, Span, Option<Span>)> {
        let last = last_of(span);
        let outside = span.prepares.iter().filter(|it| **it <= span.after || **it > span.through);
        let mut runs: Vec<_> = outside.map(|it| (Position(it.0.saturating_sub(1)), *it)).collect();
        runs.push((span.after, span.through));
        runs.sort_unstable();
        let (bytes, cut) = self.serve(last, |_| self.measure(&runs))?;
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
    fn measure(&self, runs: &[(Position, Position)]) -> Answer<(usize, Option<Position>)> {
        let mut bytes = 0;
        for &(after, through) in runs {
            for record in self.0.list_records(after, through)? {
                bytes += record.bytes;
                if bytes >= PORTION_BYTES {
                    return Ok((bytes, Some(record.position)));
                }
            }
        }
        Ok((bytes, None))
    }
}

/// How far a replica must have applied to know all of `span`.
fn last_of(span: &Span) -> Position {
    span.prepares.iter().fold(span.through, |last, prepare| last.max(*prepare))
}

fn check_told(untold: &[Untold], selection: &Selection) -> Answer<()> {
    let is_untold = untold.iter().any(|(source, keys)| selection.meets(*source, keys));
    if is_untold { Err(ReadFailure::Untold) } else { Ok(()) }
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
