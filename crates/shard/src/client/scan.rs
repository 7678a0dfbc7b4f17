//! Reading a whole table, or a range of a scattered source, at one epoch, a page at a time.
//!
//! A page says where the next one starts, so any replica can carry on from another.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use tributary_epoch::{Epoch, Membership, ShardId};
use tributary_host::Bug;
use tributary_schema::{Definition, Source, Window};

use super::epochs::{moment, reach};
use super::lookup::Lookups;
use super::{Fetcher, ReadClass, ReadError};
use crate::KeyRange;
use crate::messages::{Answer, Question};

/// How many shards are asked at once.
const WIDTH: usize = 4;

/// A scan in progress.
pub struct Scan {
    fetcher: Arc<Fetcher>,
    definition: Arc<Definition>,
    epoch: Epoch,
    /// The hashes that have more, and where that starts. They are read from the back.
    remaining: Vec<(RangeInclusive<u32>, Option<Bytes>)>,
    started: bool,
}

impl Scan {
    pub(super) fn new(fetcher: Arc<Fetcher>, definition: Arc<Definition>, epoch: Epoch) -> Scan {
        let remaining = vec![(0..=u32::MAX, None)];
        Scan { fetcher, definition, epoch, remaining, started: false }
    }

    /// Reads the remaining pages at `epoch`. A row that is there throughout is still seen once.
    pub fn continue_at(&mut self, epoch: Epoch) {
        self.epoch = epoch;
    }

    /// Reads the remaining pages, and one that has just failed, with another filter and columns.
    pub fn redefine(&mut self, definition: Arc<Definition>) {
        self.definition = definition;
    }

    /// Some more rows, each the definition's `columns` encoded, or `None` at the end.
    pub async fn next_page(&mut self) -> Result<Option<Vec<Bytes>>, ReadError> {
        while !self.remaining.is_empty() {
            // Local pages are ready at once, and a long scan must not keep the thread to itself.
            if std::mem::replace(&mut self.started, true) {
                tokio::task::yield_now().await;
            }
            let rows = self.read().await?;
            if !rows.is_empty() {
                return Ok(Some(rows));
            }
        }
        Ok(None)
    }

    /// About how many rows it has. They are stored by hash, so the first pages are a fair sample.
    pub async fn estimate(mut self) -> Result<usize, ReadError> {
        const HASHES: u64 = 1 << 32;
        let rows = self.next_page().await?.map_or(0, |page| page.len()) as u64;
        let unread = |(hashes, from): &(RangeInclusive<u32>, Option<Bytes>)| {
            let reached = from
                .as_ref()
                .and_then(|it| it.first_chunk())
                .map_or(0, |it| u32::from_be_bytes(*it));
            (u64::from(*hashes.end()) + 1).saturating_sub(reached.max(*hashes.start()).into())
        };
        let read = HASHES - self.remaining.iter().map(unread).sum::<u64>();
        Ok((rows * HASHES / read.max(1)) as usize)
    }

    async fn read(&mut self) -> Result<Vec<Bytes>, ReadError> {
        let cluster = &self.fetcher.cluster;
        reach(cluster, self.epoch).await?;
        let shards = carve(&mut self.remaining, &cluster.membership());
        let first = self.remaining.len() - shards.len();
        let mut questions = Vec::new();
        for (shard, (_, from)) in shards.iter().zip(&self.remaining[first..]) {
            let (definition, moment) =
                (self.definition.clone(), moment(cluster, *shard, self.epoch)?);
            questions.push((*shard, Question::Scan { definition, moment, from: from.clone() }));
        }
        let answers = self.fetcher.fetch(questions, ReadClass::Uncached).await?;
        let mut rows = Vec::new();
        for ((hashes, _), answer) in self.remaining.split_off(first).into_iter().zip(answers) {
            let Answer::Scan(page) = answer else { return Err(ReadError::Unavailable) };
            rows.extend(page.rows);
            self.remaining.extend(page.next.map(|next| (hashes, Some(next))));
        }
        Ok(rows)
    }
}

/// See [`Shards::first_of`](super::Shards::first_of).
pub(super) async fn first_of(
    lookups: &Lookups,
    source: &Source,
    epoch: Epoch,
    range: &KeyRange,
) -> Result<Window, ReadError> {
    let cluster = &lookups.fetcher.cluster;
    reach(cluster, epoch).await?;
    // Rows are spread by hash, so a shard seldom has two standard deviations more than its share.
    let share = range.limit.div_ceil(cluster.membership().shards().len());
    let each = KeyRange { limit: range.limit.min(share + 2 * share.isqrt() + 2), ..range.clone() };
    let mut window =
        lookups.scatter(source, epoch, (each, range.limit), ReadClass::Uncached).await?;
    if lookups.fetcher.host.has_bug(Bug::WalkEndsEarly) && window.entries.len() < range.limit {
        window.boundary = None;
    }
    Ok(window)
}

/// Cuts the last few ranges down to one shard each, and returns those shards. Since that is done
/// for every page, a scan that goes on at a later epoch follows the splits in between.
fn carve(
    remaining: &mut Vec<(RangeInclusive<u32>, Option<Bytes>)>,
    membership: &Membership,
) -> Vec<ShardId> {
    let mut carved = Vec::new();
    while carved.len() < WIDTH
        && let Some((hashes, from)) = remaining.pop()
    {
        let shard = membership.shard(membership.shard_of(*hashes.end()));
        let shard = shard.expect("every hash has a shard");
        if hashes.start() < shard.hashes.start() {
            remaining.push((*hashes.start()..=shard.hashes.start() - 1, from.clone()));
        }
        carved.push((shard.id, (shard.hashes.clone(), from)));
    }
    let (shards, ranges): (_, Vec<_>) = carved.into_iter().rev().unzip();
    remaining.extend(ranges);
    shards
}
