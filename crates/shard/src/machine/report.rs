//! Turning a run of the change log into a report.
//!
//! Invariant: every key whose entries differ across the run has a notice. A key's changes are
//! netted first, so a burst of votes for one thread is one small notice. A large write's keys are
//! only listed, and the small writes beside it get their notices as if it were not there.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use rustc_hash::FxHashSet;
use tributary_epoch::{
    Choice, Digest, Naming, Position, Prepare, Report, Roster, Transaction, Vote,
};
use tributary_schema::{
    Catalog, ChangeList, ChangeRef, KeyChangesRef, KeyHash, Source, SourceId, SourceKind,
};

use super::log::{Logged, Record, Untold};
use crate::{KeyChanges, Status};

/// A report ends once it has this many changes, which also bounds a pull of its span.
const MAX_CHANGES: usize = 32 * 1024;

/// With no more changed keys than this, an index is sent even the rows of a bulk load. Each of its
/// shards would otherwise connect to this one for a row or two.
const FEW_KEYS: usize = 8;

/// A key that many writers change is one that many nodes hold, and all of them would pull it from one
/// shard. So each of its changes earns it this share of the limit, up to so many limits in all.
const CHANGES_TO_A_LIMIT: usize = 4;
/// Every node gets what rides, so even the hottest key has a bound.
const MOST_LIMITS: usize = 64;
/// What a change adds to a digest that has an equal one.
const REPEAT_BYTES: usize = 2;

/// What one entry of the log changed.
#[derive(Clone, Copy)]
struct Entry<'a> {
    changes: &'a ChangeList,
    loading: bool,
}

/// What one entry did to one key.
#[derive(Clone, Copy)]
struct Changed<'a> {
    changes: KeyChangesRef<'a>,
    loading: bool,
    /// Whether the entry is neither a load nor has more keys than get notices.
    is_small: bool,
}

/// How much notices tell.
#[derive(Clone, Copy)]
struct Telling<'a> {
    catalog: &'a Catalog,
    inline: usize,
    naming: Naming,
}

impl Telling<'_> {
    /// The most bytes that ride for one of a source's changed `keys`.
    fn limit(self, source: &Source, keys: usize, loading: bool) -> usize {
        let is_sparse = source.definition.kind == SourceKind::Index && keys <= FEW_KEYS;
        if loading && !is_sparse { 0 } else { self.inline }
    }
}

pub(super) struct ReportMaker {
    after: Position,
    through: Position,
    records: Vec<Arc<Logged>>,
    changes: usize,
}

impl ReportMaker {
    pub fn new(after: Position, through: Position) -> Self {
        Self { after, through, records: Vec::new(), changes: 0 }
    }

    pub fn add(&mut self, record: Arc<Logged>) -> ControlFlow<()> {
        self.changes += 1 + record.changes.change_count();
        self.changes += record.untold.iter().map(|(_, keys)| keys.hashes().len()).sum::<usize>();
        let (position, splits) = (record.position, record.birth.is_some());
        self.records.push(record);
        if self.changes < MAX_CHANGES && !splits {
            return ControlFlow::Continue(());
        }
        self.through = position;
        ControlFlow::Break(())
    }

    /// `inline` is the most bytes of key, places and rows that may ride in a notice.
    pub fn finish(self, status: &Status, inline: usize, naming: Naming) -> Report {
        let records = || self.records.iter();
        let bulk: Vec<SourceId> = records().flat_map(|it| it.bulk.iter().copied()).collect();
        let telling = Telling { catalog: &status.catalog, inline, naming };
        let entries = records().map(|it| Entry { changes: &it.changes, loading: it.loading });
        let lapsed = records().flat_map(|it| &it.lapsed);
        let untold = records().flat_map(|it| it.plainly_untold());
        Report {
            after: self.after,
            through: self.through,
            digest: digest(&entries.collect::<Vec<_>>(), &bulk, lapsed, untold, telling),
            votes: records().flat_map(|record| votes(record, status, telling)).collect(),
            resolved: records().flat_map(|it| it.resolved.iter().copied()).collect(),
            backfilled: records().flat_map(|it| it.backfilled.iter().copied()).collect(),
            birth: self.records.last().and_then(|it| it.birth.clone()),
        }
    }
}

fn votes(record: &Record, status: &Status, mut telling: Telling) -> impl Iterator<Item = Vote> {
    let prepare = record.prepared.as_ref().map(|prepared| {
        // All the shards' rosters come together in the frame that commits it.
        let Transaction { id, participants, .. } = &prepared.transaction;
        telling.naming.listed /= participants.len().max(1) * id.rounds().len();
        // A round may be small, but its write is not.
        telling.naming.noticed *= usize::from(!id.is_round());
        let entry = Entry { changes: &prepared.changes, loading: record.loading };
        let digest = digest(&[entry], &[], prepared.lapsed.iter(), record.untold.iter(), telling);
        let prepare = Prepare { position: record.position, digest };
        // It is pending until the sequencer has had its vote.
        let choice = match status.pending.get(&record.position).map(|it| &it.terms.after) {
            Some(after) if !after.is_empty() => Choice::After(prepare, after.clone()),
            _ => Choice::For(prepare),
        };
        Vote { transaction: prepared.transaction.clone(), choice }
    });
    let refusals = record.refused.iter().cloned();
    refusals.map(|transaction| Vote { transaction, choice: Choice::Against }).chain(prepare)
}

/// Adds the net of what some entries, in order, did to one key, unless that is nothing.
pub(super) fn push_net<'a>(
    mut entries: impl ExactSizeIterator<Item = KeyChangesRef<'a>>,
    source: &Source,
    into: &mut ChangeList,
) {
    let Some(first) = entries.next() else { return };
    if entries.len() == 0 {
        // They were netted as they were derived.
        return into.extend([first]);
    }
    let mut changes = Vec::from_iter(first.changes().chain(entries.flat_map(|it| it.changes())));
    let before = into.len();
    source.definition.coalesce(&mut changes, |change| {
        if into.len() == before {
            into.open(source.id, first.key);
        }
        into.push(change);
    });
}

/// Each of these keys once, with at most one change for each place. `None` if a source is gone.
pub(super) fn net(mut keys: Vec<KeyChangesRef>, catalog: &Catalog) -> Option<Vec<KeyChanges>> {
    let (mut net, mut one) = (Vec::new(), ChangeList::default());
    keys.sort_by_key(|it| (it.source, it.key));
    for run in keys.chunk_by(|a, b| (a.source, a.key) == (b.source, b.key)) {
        let (source, run) = (catalog.sources.get(&run[0].source)?, run.iter().copied());
        if run.len() == 1 {
            net.extend(run.map(KeyChanges::from));
            continue;
        }
        push_net(run, source, &mut one);
        net.extend(one.iter().map(KeyChanges::from));
        one.truncate(0);
    }
    Some(net)
}

fn has_more_keys(changed: &[Changed], most: usize) -> bool {
    let mut keys = FxHashSet::default();
    changed.len() > most
        && changed.iter().any(|it| keys.insert(it.changes.key) && keys.len() > most)
}

/// Of a source with more than `most` changed keys: keeps those that only small writes changed, unless
/// even they are too many, and returns a roster of the others.
fn set_apart(changed: &mut Vec<Changed>, most: usize) -> Roster {
    let hash = |it: &Changed| KeyHash::of(it.changes.source, it.changes.key);
    let mut listed = Vec::from_iter(changed.extract_if(.., |it| !it.is_small).map(|it| hash(&it)));
    if has_more_keys(changed, most) {
        listed.extend(changed.drain(..).map(|it| hash(&it)));
    }
    let roster = Roster::new(listed);
    changed.retain(|it| !roster.contains(hash(it)));
    roster
}

fn by_source<'a>(entries: &[Entry<'a>], most: usize) -> BTreeMap<SourceId, Vec<Changed<'a>>> {
    let mut sources = BTreeMap::<_, Vec<_>>::new();
    for &Entry { changes, loading } in entries {
        let is_small = !loading && changes.len() <= most;
        for changes in changes.iter() {
            sources.entry(changes.source).or_default().push(Changed { changes, loading, is_small });
        }
    }
    sources
}

/// The keys that get a notice each.
#[derive(Default)]
struct Noticed {
    riders: ChangeList,
    /// Those that are over their limits, and those limits.
    large: ChangeList,
    limits: Vec<usize>,
}

impl Noticed {
    fn add(&mut self, source: &Source, mut changed: Vec<Changed>, telling: Telling) {
        changed.sort_by_key(|it| it.changes.key);
        let runs = || changed.chunk_by(|a, b| a.changes.key == b.changes.key);
        let count = runs().count();
        for run in runs() {
            let before = self.riders.len();
            push_net(run.iter().map(|it| it.changes), source, &mut self.riders);
            let Some(net) = self.riders.iter_from(before).next() else { continue };
            let limit = telling.limit(source, count, run.iter().any(|it| it.loading))
                * (net.changes().len() / CHANGES_TO_A_LIMIT).clamp(1, MOST_LIMITS);
            if net.key.len() + net.changes().map(ChangeRef::bytes).sum::<usize>() > limit {
                self.large.extend([net]);
                self.limits.push(limit);
                self.riders.truncate(before);
            }
        }
    }

    /// The riders, and the name of each other key. One that is over its limit may fit after all, if the riders
    /// already have most of its changes: the moves in one ranking of everything repeat those in the rankings by group.
    fn finish(self) -> (ChangeList, Vec<(SourceId, KeyHash)>) {
        let Self { mut riders, large, limits } = self;
        let riding = riders.iter().filter(|_| !large.is_empty());
        let riding: FxHashSet<ChangeRef> = riding.flat_map(|it| it.changes()).collect();
        let cost = |it: ChangeRef| if riding.contains(&it) { REPEAT_BYTES } else { it.bytes() };
        let (fitting, bare): (Vec<_>, Vec<_>) =
            (large.iter().zip(limits)).partition(|(it, limit)| {
                it.key.len() + it.changes().map(cost).sum::<usize>() <= *limit
            });
        riders.extend(fitting.into_iter().map(|(it, _)| it));
        let name = |(KeyChangesRef { source, key, .. }, _)| (source, KeyHash::of(source, key));
        (riders, bare.into_iter().map(name).collect())
    }
}

fn digest<'a>(
    entries: &[Entry],
    bulk: &[SourceId],
    lapsed: impl Iterator<Item = &'a SourceId>,
    untold: impl Iterator<Item = &'a Untold>,
    telling: Telling,
) -> Digest {
    let Naming { noticed: most, listed: mut room, .. } = telling.naming;
    let mut swept = Vec::new();
    let changes = entries.iter().map(|it| it.changes.change_count()).sum();
    let riders = ChangeList::with_capacity(most.min(changes));
    let mut noticed = Noticed { riders, ..Noticed::default() };
    for (source, mut changed) in by_source(entries, most) {
        let Some(known) = telling.catalog.sources.get(&source) else { continue };
        if bulk.contains(&source) {
            swept.push((source, None));
            continue;
        }
        if has_more_keys(&changed, most) {
            let roster = set_apart(&mut changed, most);
            let Some(left) = room.checked_sub(roster.hashes().len()) else {
                swept.push((source, None));
                continue;
            };
            room = left;
            swept.push((source, Some(roster)));
        }
        noticed.add(known, changed, telling);
    }
    let (riders, mut bare) = noticed.finish();
    for &(source, ref keys) in untold {
        let hashes = keys.hashes();
        if hashes.len() <= most {
            bare.extend(hashes.iter().map(|&hash| (source, hash)));
        } else if let Some(left) = room.checked_sub(hashes.len()) {
            room = left;
            swept.push((source, Some(keys.clone())));
        } else {
            swept.push((source, None));
        }
    }
    swept.extend(lapsed.map(|&source| (source, None)));
    Digest::new(&riders, bare, swept)
}
