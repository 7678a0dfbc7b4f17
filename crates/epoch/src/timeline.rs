//! A node's window of recent epochs.
//!
//! Invariants: the frames are contiguous and end at the state's epoch, and every shard has a
//! [`Moment`] at each epoch from `oldest` on. Frames fetched later may reach further back.
//! Frames that leave it before this node's views have taken them are [spared](Timeline::for_views).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tokio::time::Instant;
use tributary_schema::{KeyHash, SourceId};

use crate::membership::mix;
use crate::state::State;
use crate::withdrawals::Withdrawals;
use crate::{Advance, Epoch, Frame, Gone, Moment, ShardId};

/// Views that fall behind by more than so many timelines' worth of frames start again.
const SPARED_BUDGETS: usize = 4;

/// An advance with a notice that may name some key.
#[derive(Clone, Debug)]
pub struct Touch {
    frame: Arc<Frame>,
    advance: usize,
}

impl Touch {
    /// The epoch at which the key may have changed.
    pub fn epoch(&self) -> Epoch {
        self.frame.epoch
    }

    /// Its notices say whether the key did change, and its span where to pull that from.
    pub fn advance(&self) -> &Advance {
        &self.frame.advances[self.advance]
    }

    /// Searches a frame that is not in the timeline.
    pub(crate) fn find(frame: &Arc<Frame>, source: SourceId, hash: KeyHash) -> Vec<Touch> {
        let touches = |advance: &Advance| advance.notices.iter().any(|n| n.may_name(source, hash));
        let advances = (0..frame.advances.len()).filter(|at| touches(&frame.advances[*at]));
        advances.map(|advance| Touch { frame: frame.clone(), advance }).collect()
    }
}

/// Stands for a key, or with `None` for a whole source.
pub(crate) fn fingerprint(source: SourceId, hash: Option<KeyHash>) -> u64 {
    let source = mix(source.0.into());
    hash.map_or(source, |hash| mix(source ^ hash.0))
}

/// A frame, ready to be searched.
pub(crate) struct Indexed {
    frame: Arc<Frame>,
    /// Each notice's fingerprint and advance, sorted.
    index: Box<[(u64, usize)]>,
    weight: usize,
    arrived: Instant,
}

impl Indexed {
    pub fn new(frame: Arc<Frame>, arrived: Instant) -> Indexed {
        let mut index = Vec::new();
        for (at, advance) in frame.advances.iter().enumerate() {
            index.extend(advance.notices.iter().map(|n| (fingerprint(n.source(), n.hash()), at)));
        }
        index.sort_unstable();
        index.dedup();
        let weight = frame.weight() + size_of_val(&index[..]);
        Indexed { frame, index: index.into(), weight, arrived }
    }

    fn advances(&self, fingerprint: u64) -> impl Iterator<Item = usize> {
        let first = self.index.partition_point(|(other, _)| *other < fingerprint);
        self.index[first..].iter().take_while(move |it| it.0 == fingerprint).map(|it| it.1)
    }
}

pub(crate) struct Timeline {
    state: State,
    frames: VecDeque<Indexed>,
    weight: usize,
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

    pub fn push(&mut self, indexed: Indexed) {
        self.state.apply(&indexed.frame);
        self.withdrawals.note(&indexed.frame);
        indexed.frame.shards().for_each(|shard| self.record_moment(shard));
        self.weight += indexed.weight;
        self.frames.push_back(indexed);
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
    pub fn prepend(&mut self, frames: &[Arc<Frame>], now: Instant, budget: usize) {
        for frame in frames.iter().rev() {
            if frame.epoch == self.start() && self.weight < budget {
                let indexed = Indexed::new(frame.clone(), now);
                self.weight += indexed.weight;
                self.frames.push_front(indexed);
            }
        }
    }

    /// Drops the frames that the horizon has passed, and the oldest while over budget. Those after
    /// `settled` stay, since reads are being answered there. Those after `done` are spared.
    pub fn trim(&mut self, settled: Epoch, done: Epoch, budget: usize) {
        while self.start() < settled && (self.start() < self.state.horizon || self.weight > budget)
        {
            let Some(Indexed { frame, weight, .. }) = self.frames.pop_front() else { return };
            self.weight -= weight;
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
        if self.spared_weight > budget.saturating_mul(SPARED_BUDGETS) {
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

    fn range(&self, after: Epoch, through: Epoch) -> Result<impl Iterator<Item = &Indexed>, Gone> {
        if after < self.start() || after > through || through > self.state.epoch {
            return Err(Gone);
        }
        let offset = |epoch: Epoch| (epoch.0 - self.start().0) as usize;
        Ok(self.frames.range(offset(after)..offset(through)))
    }

    fn get(&self, epoch: Epoch) -> Option<&Indexed> {
        self.frames.get(usize::try_from(epoch.0.checked_sub(self.start().0 + 1)?).ok()?)
    }

    pub fn frame(&self, epoch: Epoch) -> Result<Arc<Frame>, Gone> {
        self.get(epoch).map(|indexed| indexed.frame.clone()).ok_or(Gone)
    }

    /// When a frame arrived, or for one that was dropped, when the oldest did.
    pub fn arrival(&self, epoch: Epoch) -> Option<Instant> {
        self.get(epoch.max(self.oldest.next())).map(|indexed| indexed.arrived)
    }

    /// The first frames of `(after, through]`, stopping once they weigh `limit`.
    pub fn page(&self, after: Epoch, through: Epoch, limit: usize) -> Result<Frames, Gone> {
        let mut weight = 0;
        let fitting = self.range(after, through)?.take_while(|indexed| {
            let fits = weight < limit;
            weight += indexed.weight;
            fits
        });
        Ok(fitting.map(|indexed| indexed.frame.clone()).collect())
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
        let decisions = self.frames.iter().flat_map(|indexed| &indexed.frame.decisions);
        decisions.filter(|it| !it.committed).map(|it| it.transaction)
    }

    pub fn touches(
        &self,
        source: SourceId,
        hash: KeyHash,
        after: Epoch,
        through: Epoch,
    ) -> Result<Vec<Touch>, Gone> {
        let (key, all) = (fingerprint(source, Some(hash)), fingerprint(source, None));
        let (mut touches, mut advances) = (Vec::new(), Vec::new());
        for indexed in self.range(after, through)? {
            advances.extend(indexed.advances(key).chain(indexed.advances(all)));
            advances.sort_unstable();
            advances.dedup();
            let frame = &indexed.frame;
            touches
                .extend(advances.drain(..).map(|advance| Touch { frame: frame.clone(), advance }));
        }
        Ok(touches)
    }
}

/// Consecutive frames.
pub(crate) type Frames = Vec<Arc<Frame>>;
