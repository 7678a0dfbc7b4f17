//! Keeping one mirror current from the frames, and having its gaps filled.
//!
//! Invariant: the feeder is its copy's only writer, and moves the label only together with all the
//! changes up to it. What it cannot learn in time becomes a gap.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::RwLock;
use tokio::time::{Instant, sleep_until, timeout};
use tributary_epoch::{Advance, Epoch, Notice};
use tributary_host::Bug;
use tributary_schema::Source;
use tributary_value::key;

use super::Mirrors;
use super::copy::{Copy, Edits, News, Size};
use super::plan::{BLOCK_BYTES, Layout};
use super::seed::{Seed, Seeder};
use crate::client::epochs::reach;
use crate::client::{Fetcher, changes};
use crate::{KeyChanges, Selection};

/// Meanwhile the label stands still, and lookups have further to roll.
const PULL_PATIENCE: Duration = Duration::from_millis(200);
/// All the mirrors of a source pull the same changes at once. Beyond this many calls between them,
/// it is better to drop the blocks, which come back down the tree of donors.
const MOST_PULLS_IN_ALL: usize = 512;
/// One seed takes a thread for well under a millisecond.
const SEED_BLOCKS: usize = (64 << 10) / BLOCK_BYTES;
/// Enough to hide the round trips.
const SEEDS_AT_ONCE: usize = 4;
/// A feeder that is behind lets other tasks run after this many frames.
const FRAMES_AT_ONCE: u64 = 8;

pub struct Feeder {
    fetcher: Arc<Fetcher>,
    mirrors: Arc<Mirrors>,
    source: Arc<Source>,
    layout: Layout,
    copy: Arc<RwLock<Copy>>,
    /// What the node's total has been told of the copy.
    accounted: Size,
}

impl Feeder {
    pub fn new(
        fetcher: Arc<Fetcher>,
        mirrors: Arc<Mirrors>,
        source: Arc<Source>,
        layout: Layout,
        copy: Arc<RwLock<Copy>>,
    ) -> Self {
        Self { fetcher, mirrors, source, layout, copy, accounted: Size::default() }
    }

    /// Ends when the source is dropped.
    pub async fn run(mut self) -> Option<()> {
        let (fetcher, mirrors) = (self.fetcher.clone(), self.mirrors.clone());
        let seeder =
            Seeder::new(fetcher.clone(), mirrors.clone(), self.source.clone(), self.layout);
        let mut seeds = FuturesUnordered::new();
        // Where a pass over the gaps has got to. Between two passes there is a rest.
        let (mut next, mut rested) = (Some(0), Instant::now());
        loop {
            self.account();
            while let Some(from) = next.filter(|_| seeds.len() < SEEDS_AT_ONCE) {
                let gap = self.next_gap(from);
                next = gap.as_ref().map(|gap| gap.end);
                seeds.extend(gap.map(|gap| seeder.seed(gap)));
                rested = Instant::now() + mirrors.config.survey_every;
            }
            let (label, has_gaps) = (self.extent().0, self.accounted.missing > 0);
            tokio::select! {
                biased;
                Some(seed) = seeds.next() => if let Some(seed) = seed {
                    self.plant(seed).await?;
                },
                () = fetcher.cluster.wait_epoch(label.next()) => self.advance().await?,
                () = sleep_until(rested), if has_gaps && next.is_none() && seeds.is_empty() => {
                    next = Some(0);
                }
            }
        }
    }

    fn next_gap(&self, from: usize) -> Option<Range<usize>> {
        let (mirrors, copy) = (&self.mirrors, self.copy.read());
        (copy.size().missing > 0 && mirrors.may_seed()).then(|| copy.gap(from, SEED_BLOCKS))?
    }

    fn account(&mut self) {
        let size = self.copy.read().size();
        self.mirrors.account(std::mem::replace(&mut self.accounted, size), size);
    }

    /// Moves the label towards the newest epoch. `None` if the source is gone.
    async fn advance(&self) -> Option<()> {
        let (cluster, (label, numbers)) = (&self.fetcher.cluster, self.extent());
        let through = cluster.newest().min(Epoch(label.0 + FRAMES_AT_ONCE));
        self.check_source()?;
        let hashes = self.layout.hashes_of(&numbers);
        let news = self.news(&hashes, label, through).await;
        if news.lost.contains(&hashes) {
            // Nothing is left to keep, so there is nothing to catch up with.
            let empty = Copy::new(self.layout, numbers, cluster.newest());
            let old = std::mem::replace(&mut *self.copy.write(), empty);
            self.fetcher.host.blocking(move || drop(old)).await;
        } else {
            let edits = self.edits(&self.copy.read(), &news);
            self.commit(edits, through);
        }
        if through < cluster.newest() {
            tokio::task::yield_now().await;
        }
        Some(())
    }

    /// A dropped source sends no notices. This proves that it was there at every epoch that the
    /// caller has read, since the schema is always at least as new.
    fn check_source(&self) -> Option<()> {
        self.fetcher.cluster.schema().sources.get(&self.source.id).map(drop)
    }

    fn extent(&self) -> (Epoch, Range<usize>) {
        let copy = self.copy.read();
        (copy.label, copy.numbers())
    }

    fn edits(&self, copy: &Copy, news: &News) -> Edits {
        let mirrors = &self.mirrors;
        let edits = copy.edits_for(&self.source.definition, news, mirrors.room());
        mirrors.meters.corrupt.add(edits.corrupt);
        edits
    }

    fn commit(&self, mut edits: Edits, label: Epoch) {
        let mut copy = self.copy.write();
        copy.swap(&mut edits);
        assert!(copy.label <= label, "a mirror never goes back");
        copy.label = label;
    }

    /// Brings a seed and the copy to one epoch, and then makes it part of the copy.
    async fn plant(&self, Seed { mut blocks, parts }: Seed) -> Option<()> {
        let latest = parts.iter().map(|(_, label)| *label).max().unwrap_or_default();
        if reach(&self.fetcher.cluster, latest).await.is_err() {
            return Some(());
        }
        while self.extent().0 < latest {
            self.advance().await?;
        }
        let label = self.extent().0;
        self.check_source()?;
        // There may be hundreds of parts, so each frame is read once for them all.
        let hashes = self.layout.hashes_of(&blocks.numbers());
        let earliest = parts.iter().map(|(_, label)| *label).min().unwrap_or(label);
        for before in (earliest.0..label.0).map(Epoch) {
            let mut news = self.news(&hashes, before, before.next()).await;
            news.changes.retain(|it| {
                let hash = key::shard_hash_encoded(&it.key);
                let part = parts.get(parts.partition_point(|(part, _)| *part.end() < hash));
                part.is_some_and(|(_, exact_at)| *exact_at <= before)
            });
            if news.lost.contains(&hashes) {
                return Some(());
            }
            blocks.swap(&mut self.edits(&blocks, &news));
        }
        if blocks.size().bytes <= self.mirrors.room() {
            self.commit(blocks.into_edits(), label);
        }
        Some(())
    }

    /// What the epochs in `(after, through]` changed of the keys with these hashes.
    async fn news(&self, hashes: &RangeInclusive<u32>, after: Epoch, through: Epoch) -> News {
        let frames = (after.0 + 1..=through.0).map(|it| self.fetcher.cluster.frame(Epoch(it)));
        let Ok(frames) = frames.collect::<Result<Vec<_>, _>>() else {
            return News { changes: Vec::new(), lost: vec![hashes.clone()] };
        };
        let concerns = |notice: &Notice| {
            notice.source() == self.source.id
                && notice.hash().is_none_or(|hash| hashes.contains(&hash.shard_hash()))
        };
        let advances = frames.iter().flat_map(|frame| &frame.advances);
        let advances: Vec<_> = advances.map(|it| (it, it.notices.riders(concerns))).collect();
        let bare = advances.iter().filter(|(_, riders)| riders.is_none());
        let is_far = |advance: &Advance| !self.fetcher.service.has_replica(advance.span.shard);
        let far = bare.clone().filter(|(advance, _)| is_far(advance)).count();
        let may_call = far * self.fetcher.cluster.membership().nodes().len() <= MOST_PULLS_IN_ALL;
        let pull = |&(it, _): &(_, _)| self.pull(it, hashes, &concerns, may_call || !is_far(it));
        let pulls: Vec<_> = bare.map(pull).collect();
        let (mut pulled, mut news) = (join_all(pulls).await.into_iter(), News::default());
        for (_, riders) in advances {
            match riders.map_or_else(|| pulled.next().expect("one pull for each"), Ok) {
                Ok(changes) => news.changes.extend(changes),
                Err(lost) => news.lost.extend(lost),
            }
        }
        if self.fetcher.host.has_bug(Bug::MirrorGoesStale) && through.0.is_multiple_of(4) {
            news.changes.clear();
        }
        news
    }

    /// Fails with the hashes whose changes are unknown.
    async fn pull(
        &self,
        advance: &Advance,
        hashes: &RangeInclusive<u32>,
        concerns: &impl Fn(&Notice) -> bool,
        is_allowed: bool,
    ) -> Result<Vec<KeyChanges>, Vec<RangeInclusive<u32>>> {
        let (source, notices) = (self.source.id, advance.notices.iter().filter(|it| concerns(it)));
        let keys: Option<Vec<_>> = notices.map(|it| Some((source, it.hash()?))).collect();
        let (lost, selection) = match keys {
            Some(keys) => (
                keys.iter().map(|(_, hash)| hash.shard_hash()..=hash.shard_hash()).collect(),
                Selection::Named { hashes: keys, sources: Vec::new() },
            ),
            None => (
                vec![hashes.clone()],
                Selection::Hashes { sources: vec![source], range: hashes.clone() },
            ),
        };
        if !is_allowed {
            return Err(lost);
        }
        let pulled =
            timeout(PULL_PATIENCE, changes::pull(&self.fetcher, &advance.span, selection)).await;
        pulled.ok().and_then(Result::ok).ok_or(lost)
    }
}

impl Drop for Feeder {
    fn drop(&mut self) {
        self.mirrors.account(self.accounted, Size::default());
    }
}
