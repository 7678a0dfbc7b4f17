//! Learning what some frames did to a mirror's keys.
//!
//! Invariant: each change is in the news once, or its hash is among those that are lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use tributary_epoch::{Epoch, Frame, Notice, Span};
use tributary_schema::{KeyHash, SourceId};
use tributary_value::key;

use super::copy::{Changes, Edit, News};
use crate::client::{Fetcher, changes};
use crate::{Pulled, Selection};

/// Meanwhile the label stands still, and lookups have further to roll.
pub const PULL_PATIENCE: Duration = Duration::from_millis(200);
/// For a slice of a large write. Every node is at its busiest, and a mirror that gives up cannot be seeded until its
/// index has taken the write too.
pub const SLICE_PATIENCE: Duration = Duration::from_secs(2);
/// All the mirrors of a source pull the same changes at once. Beyond this many calls between them,
/// it is better to drop the blocks, which come back down the tree of donors.
const MOST_PULLS_IN_ALL: usize = 512;
/// Enough to hide the round trips to nodes that are busy.
const MOST_SLICES_AT_ONCE: usize = 4;

/// How many slices of a large write in `frames` a mirror may be pulling.
pub fn slices_at_once(fetcher: &Fetcher, frames: &[Arc<Frame>]) -> usize {
    let spans = frames.iter().flat_map(|frame| &frame.spans);
    let shards = BTreeSet::from_iter(spans.map(|span| span.shard));
    let far = shards.into_iter().filter(|it| !fetcher.service.has_replica(*it)).count();
    let in_all = far * fetcher.cluster.membership().nodes().len();
    MOST_PULLS_IN_ALL.checked_div(in_all).unwrap_or(1).clamp(1, MOST_SLICES_AT_ONCE)
}

/// The keys of a source that have some shard hashes.
pub struct Wanted<'a> {
    pub fetcher: &'a Fetcher,
    pub source: SourceId,
    pub hashes: &'a RangeInclusive<u32>,
    pub patience: Duration,
}

/// A span with its epoch, and the keys whose changes did not ride along. `None` is all that are wanted.
type Pull<'a> = ((&'a Span, Epoch), Option<Vec<KeyHash>>);
/// By [`Edit::span`].
type Pulls<'a> = BTreeMap<usize, Pull<'a>>;

impl Wanted<'_> {
    /// `None` if any of the keys may have changed in a way that could not be learned.
    pub async fn news<'a>(&self, frames: &'a [Arc<Frame>]) -> Option<News<'a>> {
        let ((mut edits, pulls), mut lost) = (self.read(frames), Vec::new());
        let alone = |it: &KeyHash| it.shard_hash()..=it.shard_hash();
        let is_far = |((span, _), _): &Pull| !self.fetcher.service.has_replica(span.shard);
        let far = pulls.values().filter(|it| is_far(it)).count();
        let may_call = far * self.fetcher.cluster.membership().nodes().len() <= MOST_PULLS_IN_ALL;
        let pulling =
            Vec::from_iter(pulls.values().map(|it| self.pull(it, may_call || !is_far(it))));
        for (pulled, (&span, &((_, epoch), ref keys))) in
            join_all(pulling).await.into_iter().zip(&pulls)
        {
            match pulled {
                Some(Pulled { changes, left_out }) => {
                    let list = Arc::new(changes);
                    edits.extend(list.iter().enumerate().map(|(at, it)| {
                        let hash = key::shard_hash_encoded(it.key);
                        Edit { hash, span, epoch, changes: Changes::Pulled(list.clone(), at) }
                    }));
                    lost.extend(left_out.iter().map(|(_, it)| alone(it)));
                }
                None => lost.extend(keys.as_ref()?.iter().map(alone)),
            }
        }
        edits.sort_by_key(|edit| (edit.hash, edit.span));
        Some(News { edits, lost })
    }

    fn read<'a>(&self, frames: &'a [Arc<Frame>]) -> (Vec<Edit<'a>>, Pulls<'a>) {
        let (mut edits, mut pulls, mut first) = (Vec::new(), Pulls::new(), 0);
        for &Frame { ref spans, ref digest, epoch, .. } in frames.iter().map(|frame| &**frame) {
            let (sweeps, column) =
                (digest.sweeps_of(self.source), digest.column(self.source).within(self.hashes));
            pulls.extend(
                sweeps.iter().map(|it| (first + it.span, ((&spans[it.span], epoch), None))),
            );
            edits.reserve(column.len());
            for Notice { hash, span: at, body, .. } in column.iter() {
                let (span, is_swept) =
                    (first + at, sweeps.binary_search_by_key(&at, |it| it.span).is_ok());
                // The pull for a sweep brings the keys that rode along too.
                if let Some(body) = body.filter(|_| !is_swept) {
                    edits.push(Edit {
                        hash: hash.shard_hash(),
                        span,
                        epoch,
                        changes: Changes::Riding(body),
                    });
                } else if let (_, Some(keys)) =
                    pulls.entry(span).or_insert(((&spans[at], epoch), Some(Vec::new())))
                {
                    keys.push(hash);
                }
            }
            first += spans.len();
        }
        (edits, pulls)
    }

    async fn pull(&self, ((span, _), keys): &Pull<'_>, is_allowed: bool) -> Option<Pulled> {
        if !is_allowed {
            return None;
        }
        let selection = match keys {
            Some(keys) => {
                let hashes = keys.iter().map(|hash| (self.source, *hash)).collect();
                Selection::Named { hashes, sources: Vec::new() }
            }
            None => Selection::Hashes { sources: vec![self.source], range: self.hashes.clone() },
        };
        timeout(self.patience, changes::pull(self.fetcher, span, selection, true)).await.ok()?.ok()
    }
}
