//! Keeping one mirror current from the frames, and having its gaps filled.
//!
//! Invariant: the feeder is its copy's only writer, and moves the label only together with all the
//! changes up to it. What it cannot learn in time becomes a gap.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{FuturesOrdered, FuturesUnordered};
use parking_lot::RwLock;
use tokio::time::{Instant, sleep_until, timeout};
use tributary_epoch::{Epoch, Frame};
use tributary_host::Bug;
use tributary_schema::Source;

use super::Mirrors;
use super::copy::{Copy, Edit, Label, News, Size};
use super::lock::change;
use super::news::{PULL_PATIENCE, SLICE_PATIENCE, Wanted, slices_at_once};
use super::plan::{BLOCK_BYTES, Layout};
use super::seed::{Seed, Seeder};
use crate::client::Fetcher;
use crate::client::epochs::reach;

/// Readers are shut out while about this many keys are changed, which is a few microseconds. It is enough
/// for their blocks to come from memory together.
const KEYS_AT_ONCE: usize = 32;
/// One seed takes a thread for well under a millisecond.
const SEED_BLOCKS: usize = (64 << 10) / BLOCK_BYTES;
/// A feeder that is behind lets other tasks run after this many frames.
const FRAMES_AT_ONCE: u64 = 8;
/// A large write's past is forgotten once it takes one part in so many of the memory, or these bytes.
const PAST_SHARE: usize = 32;
const MOST_PAST_BYTES: usize = 16 << 20;
/// So a write whose past would not fit is taken only once it has settled or a fill wants it, or after this long.
/// Until then fills read before it, and would have to undo it for every key.
const SETTLING_PATIENCE: Duration = Duration::from_millis(500);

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
        let seeder = Arc::new(Seeder::new(
            fetcher.clone(),
            mirrors.clone(),
            self.source.clone(),
            self.layout,
        ));
        let mut seeds = FuturesUnordered::new();
        // Where a pass over the gaps has got to. Between two passes there is a rest.
        let (mut next, mut rested) = (Some(0), Instant::now());
        loop {
            self.account();
            while let Some(from) = next
                && let Some(turn) = seeder.turn(seeds.len())
            {
                let gap = self.next_gap(from);
                next = gap.as_ref().map(|gap| gap.end);
                // In a task of its own, or while this one is busy it would keep its place in the budget's line unused.
                seeds.extend(gap.map(|gap| fetcher.host.run(seeder.clone().seed(gap, turn))));
                rested = Instant::now() + mirrors.config.survey_every;
            }
            let (label, has_gaps) = (self.extent().0, self.accounted.missing > 0);
            tokio::select! {
                biased;
                Some(seed) = seeds.next() => if let Some(seed) = seed.flatten() {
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
        let frames: Result<Vec<_>, _> =
            (label.0 + 1..=through.0).map(|it| cluster.frame(Epoch(it))).collect();
        let has_followed = match &frames {
            Ok(frames) => {
                self.follow(&hashes, frames, Label { ahead: through, ..label.into() }).await
            }
            Err(_) => None,
        };
        let was_in_slices = change(&self.copy, |it| std::mem::take(&mut it.is_in_slices)).await;
        if has_followed.is_none() {
            // Nothing is left to keep, so there is nothing to catch up with.
            let empty = Copy::new(self.layout, numbers, cluster.newest());
            let old = change(&self.copy, |it| std::mem::replace(it, empty)).await;
            self.fetcher.host.blocking(move || drop(old)).await;
        }
        if was_in_slices {
            self.mirrors.caught_up.notify_waiters();
        }
        if through < cluster.newest() {
            tokio::task::yield_now().await;
        }
        Some(())
    }

    /// Takes the changes of some frames, a large write's in slices of hashes. `None` if some could not be learned.
    async fn follow(
        &self,
        hashes: &RangeInclusive<u32>,
        frames: &[Arc<Frame>],
        label: Label,
    ) -> Option<()> {
        let sweeps = frames.iter().flat_map(|frame| frame.digest.sweeps_of(self.source.id));
        let listed = sweeps.flat_map(|it| &it.roster).map(|it| it.hashes().len());
        let turn = self.mirrors.config.keys_in_a_turn;
        let keys: usize = listed.clone().sum();
        let (is_large, wanted) = (keys > turn, self.mirrors.wanted.notified());
        if is_large {
            change(&self.copy, |it| it.is_in_slices = true).await;
        }
        // Each key's body would be saved, and all of them together are the copy.
        if is_large && (keys * BLOCK_BYTES).min(self.accounted.bytes) > self.most_past_bytes() {
            let last = frames.iter().rfind(|it| !it.digest.sweeps_of(self.source.id).is_empty())?;
            tokio::select! {
                biased;
                () = wanted => {}
                _ = timeout(SETTLING_PATIENCE, self.fetcher.cluster.wait_settled(last.epoch)) => {}
            }
        }
        // A slice is a turn's work for each shard, which has to search all the write's rounds for it.
        let slices = listed.fold(1, usize::max).div_ceil(turn) as u64;
        let width = (1_u64 << 32).div_ceil(slices);
        let patience = if is_large { SLICE_PATIENCE } else { PULL_PATIENCE };
        let at_once = if is_large { slices_at_once(&self.fetcher, frames) } else { 1 };
        let mut firsts =
            (u64::from(*hashes.start())..=u64::from(*hashes.end())).step_by(width as usize);
        let mut pulling = FuturesOrdered::new();
        loop {
            for first in firsts.by_ref().take(at_once - pulling.len()) {
                let last = u64::from(*hashes.end()).min(first + width - 1) as u32;
                pulling.push_back(async move {
                    (last, self.news(&(first as u32..=last), frames, patience).await)
                });
            }
            let Some((last, news)) = pulling.next().await else { return Some(()) };
            let news = news?;
            change(&self.copy, |it| it.past.forget_before(self.fetcher.cluster.floor())).await;
            if last == *hashes.end() {
                self.take(news, label, label.ahead.into()).await;
            } else {
                self.take(news, label, Label { frontier: last + 1, ..label }).await;
                tokio::task::yield_now().await;
            }
        }
    }

    /// A dropped source sends no notices. This proves that it was there at every epoch that the
    /// caller has read, since the schema is always at least as new.
    fn check_source(&self) -> Option<()> {
        self.fetcher.cluster.schema().sources.get(&self.source.id).map(drop)
    }

    fn extent(&self) -> (Epoch, Range<usize>) {
        let copy = self.copy.read();
        (copy.label.behind, copy.numbers())
    }

    /// Moves the frontier of `label` over the hashes of the news, which brings it to `end`.
    async fn take(&self, News { edits, lost }: News<'_>, label: Label, end: Label) {
        assert!(label.behind <= label.ahead, "a mirror never goes back");
        for hashes in &lost {
            change(&self.copy, |it| it.lose(hashes)).await;
        }
        let (turn, most_bytes) =
            (self.mirrors.config.keys_in_a_turn, self.accounted.bytes + self.mirrors.room());
        let (mut rest, mut taken) = (&edits[..], 0);
        while !rest.is_empty() {
            // A frontier cannot part the edits of one hash.
            let last = rest[KEYS_AT_ONCE.min(turn).clamp(1, rest.len()) - 1].hash;
            let (now, later) = rest.split_at(rest.iter().take_while(|it| it.hash <= last).count());
            let reached = later.first().map(|next| Label { frontier: next.hash, ..label });
            change(&self.copy, |it| self.edit(it, now, most_bytes, reached.unwrap_or(end))).await;
            (rest, taken) = (later, taken + now.len());
            if taken >= turn && !rest.is_empty() {
                taken = 0;
                tokio::task::yield_now().await;
            }
        }
        if edits.is_empty() {
            change(&self.copy, |it| it.label = end).await;
        }
    }

    fn edit(&self, copy: &mut Copy, edits: &[Edit], most_bytes: usize, reached: Label) {
        self.mirrors.meters.corrupt.add(copy.edit(&self.source.definition, edits, most_bytes));
        if copy.past.bytes() > self.most_past_bytes() {
            copy.past.forget_before(reached.ahead);
        }
        copy.label = reached;
    }

    fn most_past_bytes(&self) -> usize {
        MOST_PAST_BYTES.min(self.mirrors.config.memory / PAST_SHARE)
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
        blocks.past.forget_before(label);
        // There may be hundreds of parts, so each frame is read once for them all.
        let hashes = self.layout.hashes_of(&blocks.numbers());
        let earliest = parts.iter().map(|(_, label)| *label).min().unwrap_or(label);
        for epoch in (earliest.0 + 1..=label.0).map(Epoch) {
            let Ok(frames) = self.fetcher.cluster.frame(epoch).map(|it| [it]) else {
                return Some(());
            };
            let Some(News { mut edits, lost }) = self.news(&hashes, &frames, PULL_PATIENCE).await
            else {
                return Some(());
            };
            edits.retain(|edit| {
                let part = parts.get(parts.partition_point(|(part, _)| *part.end() < edit.hash));
                part.is_some_and(|(_, exact_at)| *exact_at < epoch)
            });
            lost.iter().for_each(|hashes| blocks.lose(hashes));
            self.edit(&mut blocks, &edits, self.mirrors.room(), epoch.into());
        }
        if blocks.size().bytes <= self.mirrors.room() {
            change(&self.copy, |it| it.absorb(blocks)).await;
        }
        Some(())
    }

    /// What some frames changed of the keys with these hashes. `None` if that may be any of them.
    async fn news<'a>(
        &self,
        hashes: &RangeInclusive<u32>,
        frames: &'a [Arc<Frame>],
        patience: Duration,
    ) -> Option<News<'a>> {
        let wanted = Wanted { fetcher: &self.fetcher, source: self.source.id, hashes, patience };
        let mut news = wanted.news(frames).await?;
        if self.fetcher.host.has_bug(Bug::MirrorGoesStale)
            && frames.last()?.epoch.0.is_multiple_of(4)
        {
            news.edits.clear();
        }
        Some(news)
    }
}

impl Drop for Feeder {
    fn drop(&mut self) {
        self.mirrors.account(self.accounted, Size::default());
    }
}
