//! Turning a run of the change log into a report.
//!
//! Invariant: every key whose entries differ across the run has a notice. A key's changes are
//! netted first, so a burst of votes for one thread is one small notice.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashSet;
use tributary_epoch::{Notice, Notices, Position, Prepare, Report, Vote};
use tributary_schema::{Catalog, Change, KeyHash, Source, SourceId, SourceKind};

use super::log::Record;
use crate::KeyChanges;

/// With more changed keys than this, one notice stands for the whole source.
pub(super) const MAX_KEYS: usize = 1024;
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

/// Which changes ride in their notices.
#[derive(Clone, Copy)]
struct Riding {
    bytes: usize,
    loading: bool,
}

impl Riding {
    /// The most bytes for each of a source's changed `keys`.
    fn limit(self, source: &Source, keys: usize) -> usize {
        let is_sparse = source.definition.kind == SourceKind::Index && keys <= FEW_KEYS;
        if self.loading && !is_sparse { 0 } else { self.bytes }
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
        let (position, splits) = (record.position, record.birth.is_some());
        self.records.push(record);
        if self.changes < MAX_CHANGES && !splits {
            return ControlFlow::Continue(());
        }
        self.through = position;
        ControlFlow::Break(())
    }

    /// `inline` is the most bytes of key, places and rows that may ride in a notice.
    pub fn finish(self, catalog: &Catalog, inline: usize) -> Report {
        let records = || self.records.iter();
        let bulk: Vec<SourceId> = records().flat_map(|it| it.bulk.iter().copied()).collect();
        let riding = Riding { bytes: inline, loading: records().any(|it| it.loading) };
        let lapsed = records().flat_map(|it| &it.lapsed);
        Report {
            after: self.after,
            through: self.through,
            notices: notices(records().flat_map(|it| &it.changes), &bulk, lapsed, catalog, riding),
            votes: records().flat_map(|record| votes(record, catalog, riding)).collect(),
            resolved: records().flat_map(|it| it.resolved.iter().copied()).collect(),
            backfilled: records().flat_map(|it| it.backfilled.iter().copied()).collect(),
            birth: self.records.last().and_then(|it| it.birth.clone()),
        }
    }
}

fn votes(record: &Record, catalog: &Catalog, riding: Riding) -> impl Iterator<Item = Vote> {
    let prepare = record.prepared.as_ref().map(|prepared| {
        let notices =
            notices(prepared.changes.iter(), &[], prepared.lapsed.iter(), catalog, riding);
        let prepare = Some(Prepare { position: record.position, notices });
        Vote { transaction: prepared.transaction.clone(), prepare }
    });
    let refusals = record.refused.iter().cloned();
    refusals.map(|transaction| Vote { transaction, prepare: None }).chain(prepare)
}

fn notices<'a>(
    changes: impl Iterator<Item = &'a KeyChanges>,
    bulk: &[SourceId],
    lapsed: impl Iterator<Item = &'a SourceId>,
    catalog: &Catalog,
    riding: Riding,
) -> Notices {
    let mut sources = BTreeMap::<SourceId, BTreeMap<&Bytes, Vec<&Change>>>::new();
    for it in changes {
        let keys = sources.entry(it.source).or_default();
        if keys.len() <= MAX_KEYS {
            keys.entry(&it.key).or_default().extend(&it.changes);
        }
    }
    let (mut notices, mut riders, mut large) = (Vec::new(), Vec::new(), Vec::new());
    for (source, keys) in sources {
        let Some(known) = catalog.sources.get(&source) else { continue };
        if keys.len() > MAX_KEYS || bulk.contains(&source) {
            notices.push(Notice::All { source });
            continue;
        }
        let inline = riding.limit(known, keys.len());
        for (key, changes) in keys {
            let changes = known.definition.coalesce(changes);
            if changes.is_empty() {
                continue;
            }
            let inline = inline * (changes.len() / CHANGES_TO_A_LIMIT).clamp(1, MOST_LIMITS);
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
    notices.extend(lapsed.map(|&source| Notice::All { source }));
    Notices::new(&riders, notices)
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
