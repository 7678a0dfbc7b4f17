//! Turning a run of the change log into a report.
//!
//! Invariant: every key whose entries differ across the run has a notice. A key's changes are
//! netted first, so a burst of votes for one thread is one small notice. A large write's keys are
//! only listed, and the small writes beside it get their notices as if it were not there.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashSet;
use tributary_epoch::{Naming, Notice, Notices, Position, Prepare, Report, Roster, Vote};
use tributary_schema::{Catalog, Change, KeyHash, Source, SourceId, SourceKind};

use super::log::{Record, Untold};
use crate::KeyChanges;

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
/// What a change adds to a pack that has an equal one.
const REPEAT_BYTES: usize = 2;

/// What one entry of the log changed.
#[derive(Clone, Copy)]
struct Entry<'a> {
    changes: &'a [KeyChanges],
    loading: bool,
}

/// Each changed key of a source, with its changes and whether a bulk load made any of them.
type Keys<'a> = BTreeMap<&'a Bytes, (Vec<&'a Change>, bool)>;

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
    records: Vec<Arc<Record>>,
    changes: usize,
}

impl ReportMaker {
    pub fn new(after: Position, through: Position) -> Self {
        Self { after, through, records: Vec::new(), changes: 0 }
    }

    pub fn add(&mut self, record: Arc<Record>) -> ControlFlow<()> {
        self.changes += 1 + record.changes.iter().map(|it| it.changes.len()).sum::<usize>();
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
    pub fn finish(self, catalog: &Catalog, inline: usize, naming: Naming) -> Report {
        let records = || self.records.iter();
        let bulk: Vec<SourceId> = records().flat_map(|it| it.bulk.iter().copied()).collect();
        let telling = Telling { catalog, inline, naming };
        let entries = records().map(|it| Entry { changes: &it.changes, loading: it.loading });
        let lapsed = records().flat_map(|it| &it.lapsed);
        let untold = records().flat_map(|it| it.plainly_untold());
        Report {
            after: self.after,
            through: self.through,
            notices: notices(&entries.collect::<Vec<_>>(), &bulk, lapsed, untold, telling),
            votes: records().flat_map(|record| votes(record, telling)).collect(),
            resolved: records().flat_map(|it| it.resolved.iter().copied()).collect(),
            backfilled: records().flat_map(|it| it.backfilled.iter().copied()).collect(),
            birth: self.records.last().and_then(|it| it.birth.clone()),
        }
    }
}

fn votes(record: &Record, mut telling: Telling) -> impl Iterator<Item = Vote> {
    let prepare = record.prepared.as_ref().map(|prepared| {
        // All the shards' rosters come together in the frame that commits it.
        telling.naming.listed /= prepared.transaction.participants.len().max(1);
        let entry = Entry { changes: &prepared.changes, loading: record.loading };
        let notices = notices(&[entry], &[], prepared.lapsed.iter(), record.untold.iter(), telling);
        let prepare = Some(Prepare { position: record.position, notices });
        Vote { transaction: prepared.transaction.clone(), prepare }
    });
    let refusals = record.refused.iter().cloned();
    refusals.map(|transaction| Vote { transaction, prepare: None }).chain(prepare)
}

/// By source. It stops at one more of a source's keys than `most`.
fn by_key<'a>(
    entries: impl Iterator<Item = Entry<'a>>,
    most: usize,
) -> BTreeMap<SourceId, Keys<'a>> {
    let mut sources = BTreeMap::<SourceId, Keys>::new();
    for Entry { changes, loading } in entries {
        for it in changes {
            let keys = sources.entry(it.source).or_default();
            if keys.len() <= most {
                let key = keys.entry(&it.key).or_default();
                key.0.extend(&it.changes);
                key.1 |= loading;
            }
        }
    }
    sources
}

/// Of a source with more than `most` changed keys: those that only small writes changed, unless
/// even they are too many, and a roster of the others.
fn set_apart<'a>(entries: &[Entry<'a>], source: SourceId, most: usize) -> (Keys<'a>, Roster) {
    let is_small = |entry: &Entry| !entry.loading && entry.changes.len() <= most;
    let mut small = by_key(entries.iter().copied().filter(is_small), most);
    let small = small.remove(&source).filter(|keys| keys.len() <= most);
    let listed = entries.iter().filter(|entry| small.is_none() || !is_small(entry));
    let listed = listed.flat_map(|entry| entry.changes).filter(|it| it.source == source);
    let roster = Roster::new(listed.map(|it| KeyHash::of(source, &it.key)).collect());
    let mut small = small.unwrap_or_default();
    small.retain(|key, _| !roster.contains(KeyHash::of(source, key)));
    (small, roster)
}

fn notices<'a>(
    entries: &[Entry],
    bulk: &[SourceId],
    lapsed: impl Iterator<Item = &'a SourceId>,
    untold: impl Iterator<Item = &'a Untold>,
    telling: Telling,
) -> Notices {
    let Naming { noticed, listed: mut room, .. } = telling.naming;
    let (mut notices, mut riders, mut large, mut rosters) =
        <(Vec<_>, Vec<_>, Vec<_>, Vec<_>)>::default();
    for (source, mut keys) in by_key(entries.iter().copied(), noticed) {
        let Some(known) = telling.catalog.sources.get(&source) else { continue };
        if bulk.contains(&source) {
            notices.push(Notice::All { source });
            continue;
        }
        if keys.len() > noticed {
            let (small, roster) = set_apart(entries, source, noticed);
            let Some(left) = room.checked_sub(roster.hashes().len()) else {
                notices.push(Notice::All { source });
                continue;
            };
            (keys, room) = (small, left);
            rosters.push((source, roster));
        }
        let count = keys.len();
        for (key, (changes, loading)) in keys {
            let changes = known.definition.coalesce(changes);
            if changes.is_empty() {
                continue;
            }
            let inline = telling.limit(known, count, loading)
                * (changes.len() / CHANGES_TO_A_LIMIT).clamp(1, MOST_LIMITS);
            let changes = KeyChanges { source, key: key.clone(), changes };
            if key.len() + changes.changes.iter().map(size).sum::<usize>() <= inline {
                riders.push(changes);
            } else {
                large.push((changes, inline));
            }
        }
    }
    for (changes, rides) in repeats(large, &riders) {
        let KeyChanges { source, key, .. } = &changes;
        match rides {
            true => riders.push(changes),
            false => notices.push(Notice::Key { source: *source, hash: KeyHash::of(*source, key) }),
        }
    }
    for &(source, ref keys) in untold {
        let hashes = keys.hashes();
        if hashes.len() <= noticed {
            notices.extend(hashes.iter().map(|&hash| Notice::Key { source, hash }));
        } else if let Some(left) = room.checked_sub(hashes.len()) {
            room = left;
            rosters.push((source, keys.clone()));
        } else {
            notices.push(Notice::All { source });
        }
    }
    notices.extend(lapsed.map(|&source| Notice::All { source }));
    let mut notices = Notices::new(&riders, notices);
    rosters.into_iter().for_each(|(source, roster)| notices.list(source, roster));
    notices
}

/// Says of each key that is over its limit whether it fits after all, because `riders` already have
/// most of its changes. The moves in one ranking of everything repeat those in the rankings by group.
fn repeats(large: Vec<(KeyChanges, usize)>, riders: &[KeyChanges]) -> Vec<(KeyChanges, bool)> {
    let riders = riders.iter().filter(|_| !large.is_empty());
    let riding: FxHashSet<&Change> = riders.flat_map(|it| &it.changes).collect();
    let cost = |change: &Change| if riding.contains(change) { REPEAT_BYTES } else { size(change) };
    let fits = |(it, limit): &(KeyChanges, usize)| {
        it.key.len() + it.changes.iter().map(cost).sum::<usize>() <= *limit
    };
    let verdicts: Vec<bool> = large.iter().map(fits).collect();
    large.into_iter().map(|(changes, _)| changes).zip(verdicts).collect()
}

fn size(change: &Change) -> usize {
    change.place.len() + change.old.iter().chain(&change.new).map(|row| row.len()).sum::<usize>()
}
