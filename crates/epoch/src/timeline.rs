//! A node's window of recent epochs.
//!
//! Invariants: the frames are contiguous and end at the state's epoch, and every shard has a
//! [`Moment`] at each epoch from `oldest` on. Frames fetched later may reach further back.
//! Frames that leave it before this node's views have taken them are [spared](Timeline::for_views).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tokio::time::Instant;
use tributary_schema::{KeyHash, SourceId};

use crate::state::State;
use crate::withdrawals::Withdrawals;
use crate::{Config, Epoch, Frame, Gone, Moment, ShardId};

/// Views that fall behind by more than so many idle timelines' worth of frames start again.
const SPARED_BUDGETS: usize = 4;

struct Kept {
    frame: Arc<Frame>,
    weight: usize,
    arrived: Instant,
}

pub(crate) struct Timeline {
    state: State,
    frames: VecDeque<Kept>,
    weight: usize,
    /// How much of that is rosters.
    listed_weight: usize,
    oldest: Epoch,
    /// For each shard, its moment at every epoch that changed it, and the last before `oldest`.
    moments: BTreeMap<ShardId, VecDeque<Moment>>,
    /// Dropped frames that the views have yet to take, and what those weigh.
    spared: BTreeMap<Epoch, (Arc<Frame>, usize)>,
    spared_weight: usize,
    pub withdrawals: Withdrawals,
}

impl Timeline {
    pub fn new(state: State) -> Timeline {
        let (oldest, shards) = (state.epoch, state.shards.keys().copied().collect::<Vec<_>>());
        let mut timeline = Timeline {
            state,
            frames: VecDeque::new(),
            weight: 0,
            listed_weight: 0,
            oldest,
            moments: BTreeMap::new(),
            spared: BTreeMap::new(),
            spared_weight: 0,
            withdrawals: Withdrawals::after(oldest),
        };
        shards.into_iter().for_each(|shard| timeline.record_moment(shard));
        timeline
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn oldest(&self) -> Epoch {
        self.oldest
    }

    /// The frames are those after this epoch.
    pub fn start(&self) -> Epoch {
        Epoch(self.state.epoch.0 - self.frames.len() as u64)
    }

    pub fn push(&mut self, frame: &Arc<Frame>, now: Instant) {
        self.state.apply(frame);
        self.withdrawals.note(frame);
        frame.shards().for_each(|shard| self.record_moment(shard));
        let kept = self.weigh_in(frame, now);
        self.frames.push_back(kept);
    }

    fn weigh_in(&mut self, frame: &Arc<Frame>, arrived: Instant) -> Kept {
        let weight = frame.weight();
        self.weight += weight;
        self.listed_weight += frame.digest.listed_weight();
        Kept { frame: frame.clone(), weight, arrived }
    }

    fn record_moment(&mut self, shard: ShardId) {
        let (epoch, state) = (self.state.epoch, &self.state.shards[&shard]);
        let moments = self.moments.entry(shard).or_default();
        if moments.back().is_none_or(|last| last.epoch < epoch) {
            let committed = state.committed();
            moments.push_back(Moment { epoch, position: state.position, committed });
        }
    }

    /// Keeps older frames too, as far as they adjoin the timeline and fit.
    pub fn prepend(&mut self, frames: &[Arc<Frame>], now: Instant, config: &Config) {
        for frame in frames.iter().rev() {
            if frame.epoch == self.start() && self.weight < config.idle_timeline_bytes() {
                let kept = self.weigh_in(frame, now);
                self.frames.push_front(kept);
            }
        }
    }

    fn is_over_budget(&self, config: &Config) -> bool {
        let ends = self.frames.front().zip(self.frames.back());
        let is_old =
            ends.is_some_and(|(first, last)| first.arrived + config.retention < last.arrived);
        let idle = if is_old { self.weight } else { self.listed_weight };
        self.weight > config.timeline_bytes || idle > config.idle_timeline_bytes()
    }

    /// Drops the frames that the horizon has passed, and the oldest while over budget. Those after
    /// `settled` stay, since reads are being answered there. Those after `done` are spared.
    pub fn trim(&mut self, settled: Epoch, done: Epoch, config: &Config) {
        while self.start() < settled
            && (self.start() < self.state.horizon || self.is_over_budget(config))
        {
            let Some(Kept { frame, weight, .. }) = self.frames.pop_front() else { return };
            self.weight -= weight;
            self.listed_weight -= frame.digest.listed_weight();
            self.oldest = self.oldest.max(frame.epoch);
            for shard in frame.shards() {
                let Some(moments) = self.moments.get_mut(&shard) else { continue };
                while moments.get(1).is_some_and(|next| next.epoch <= self.oldest) {
                    moments.pop_front();
                }
            }
            if frame.epoch > done && self.spared.insert(frame.epoch, (frame, weight)).is_none() {
                self.spared_weight += weight;
            }
        }
        if self.spared_weight > config.idle_timeline_bytes() * SPARED_BUDGETS {
            self.release(self.state.epoch);
        }
    }

    pub fn has_spared(&self) -> bool {
        !self.spared.is_empty()
    }

    /// Drops the frames that were spared, through `done`.
    pub fn release(&mut self, done: Epoch) {
        let released = self.spared.extract_if(..=done, |_, _| true);
        self.spared_weight -= released.map(|(_, (_, weight))| weight).sum::<usize>();
    }

    /// The frames of `(after, through]`. Views that have fallen behind need even those that the horizon
    /// has passed: nothing can be read there any more, but they still say which keys did not change.
    pub fn for_views(&self, after: Epoch, through: Epoch) -> Result<Vec<Arc<Frame>>, Gone> {
        let spared = |epoch| self.spared.get(&epoch).map(|(frame, _)| frame.clone()).ok_or(Gone);
        let epochs = (after.0 + 1..=through.0).map(Epoch);
        epochs.map(|epoch| self.frame(epoch).or_else(|Gone| spared(epoch))).collect()
    }

    fn range(&self, after: Epoch, through: Epoch) -> Result<impl Iterator<Item = &Kept>, Gone> {
        if after < self.start() || after > through || through > self.state.epoch {
            return Err(Gone);
        }
        let offset = |epoch: Epoch| (epoch.0 - self.start().0) as usize;
        Ok(self.frames.range(offset(after)..offset(through)))
    }

    fn get(&self, epoch: Epoch) -> Option<&Kept> {
        self.frames.get(usize::try_from(epoch.0.checked_sub(self.start().0 + 1)?).ok()?)
    }

    pub fn frame(&self, epoch: Epoch) -> Result<Arc<Frame>, Gone> {
        self.get(epoch).map(|kept| kept.frame.clone()).ok_or(Gone)
    }

    /// When a frame arrived, or for one that was dropped, when the oldest did.
    pub fn arrival(&self, epoch: Epoch) -> Option<Instant> {
        self.get(epoch.max(self.oldest.next())).map(|kept| kept.arrived)
    }

    /// The first frames of `(after, through]`, stopping once they weigh `limit`.
    pub fn page(&self, after: Epoch, through: Epoch, limit: usize) -> Result<Frames, Gone> {
        let mut weight = 0;
        let fitting = self.range(after, through)?.take_while(|kept| {
            let fits = weight < limit;
            weight += kept.weight;
            fits
        });
        Ok(fitting.map(|kept| kept.frame.clone()).collect())
    }

    pub fn moment(&self, shard: ShardId, epoch: Epoch) -> Result<Moment, Gone> {
        if !(self.oldest..=self.state.epoch).contains(&epoch) {
            return Err(Gone);
        }
        let moments = self.moments.get(&shard).ok_or(Gone)?;
        // Nearly every caller wants one of the last few, and the rest are cold in memory.
        let is_due = |moment: &Moment| moment.epoch <= epoch;
        let recent = (0..moments.len()).rev().take(4).find(|at| is_due(&moments[*at]));
        let at = recent.or_else(|| moments.partition_point(is_due).checked_sub(1));
        Ok(Moment { epoch, ..moments[at.ok_or(Gone)?].clone() })
    }

    /// The first epoch, from `oldest` on, whose cut covers a position.
    pub fn covering(&self, shard: ShardId, position: crate::Position) -> Option<Epoch> {
        let moments = self.moments.get(&shard)?;
        let first = moments.get(moments.partition_point(|moment| moment.position < position))?;
        Some(first.epoch.max(self.oldest))
    }

    /// The transactions that these frames have aborted.
    pub fn aborted(&self) -> impl Iterator<Item = crate::TransactionId> {
        let decisions = self.frames.iter().flat_map(|kept| &kept.frame.decisions);
        decisions.filter(|it| !it.committed).map(|it| it.transaction)
    }

    /// The frames of `(after, through]` that may have changed a key.
    pub fn touches(
        &self,
        source: SourceId,
        hash: KeyHash,
        after: Epoch,
        through: Epoch,
    ) -> Result<Frames, Gone> {
        let frames = self.range(after, through)?.map(|kept| &kept.frame);
        Ok(frames.filter(|frame| frame.digest.may_name(source, hash)).cloned().collect())
    }
}

/// Consecutive frames.
pub(crate) type Frames = Vec<Arc<Frame>>;
