//! How far a node is in the epochs, and their frames.
//!
//! Invariant: released ≤ floor ≤ shown ≤ newest, and none of them falls.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tributary_host::Buckets;
use tributary_schema::{KeyHash, SourceId};

use super::Cluster;
use crate::fetch::{self, PAGE_WEIGHT};
use crate::node::Node;
use crate::{
    Epoch, FetchError, Frame, Gone, Horizon, Moment, NodeId, Position, ShardId, Unreachable,
};

/// Settling takes less even when a node has just died, and it leaves most of the second within which
/// a write must show.
const LONGEST_SETTLING: Duration = Duration::from_millis(250);

impl Cluster {
    /// The newest epoch that this node has. An atomic load.
    pub fn newest(&self) -> Epoch {
        self.node().newest.get()
    }

    /// No read here goes back beyond this epoch. It need not have [settled](Self::released): a node that has just
    /// joined, or has skipped epochs, has no earlier one. Never falls, and never passes [`newest`](Self::newest).
    /// An atomic load.
    pub fn floor(&self) -> Epoch {
        self.node().floor()
    }

    /// The newest epoch that this node has and knows to be [released](crate::schedule), so that no later read anywhere shows less.
    /// Never falls, and never passes the [floor](Self::floor). An atomic load.
    pub fn released(&self) -> Epoch {
        self.node().settled.get()
    }

    /// The floor, or a later epoch that this node has reported done, be it without its views, or has given as a
    /// [bound](Self::bound). That may have settled, and its write been acknowledged, before this node hears so.
    pub fn shown(&self) -> Epoch {
        self.node().shown()
    }

    /// Whether epochs wait for this node to show them. Whoever answers a request needs only a [bound](Self::bound).
    #[inline]
    pub fn holds_lease(&self) -> bool {
        self.node().lease.is_held()
    }

    /// Whether it does, or keeps up as well by words although the root has barred it. Either proves that what it knows is recent.
    pub fn is_in_step(&self) -> bool {
        let Node { words, host, id, .. } = &**self.node();
        self.holds_lease()
            || words.have_served(host.boot_clock(), crate::LEASE) && !self.membership().is_slow(*id)
    }

    /// For how long no epoch can settle without this node, whatever becomes of it.
    pub fn lease_left(&self) -> Duration {
        self.node().lease.left()
    }

    /// Whether this node has for a couple of seconds had no [bound](Self::bound), even by asking.
    pub fn is_adrift(&self) -> bool {
        self.node().lease.is_adrift()
    }

    /// Every epoch that had settled this long ago is [shown](Self::shown). Zero under a lease or a promise.
    pub fn staleness(&self) -> Duration {
        self.node().lease.staleness()
    }

    /// An epoch that shows every write that was visible anywhere when this was called, however far
    /// behind this node is. The sequencer confirms it. Returns once it is here, and has settled.
    pub async fn confirmed(&self) -> Result<Epoch, Unreachable> {
        let epoch = self.confirmed_unsettled().await?;
        self.wait_settled(epoch).await;
        Ok(epoch)
    }

    /// The same, but it returns once the epoch is here.
    pub async fn confirmed_unsettled(&self) -> Result<Epoch, Unreachable> {
        let epoch = self.node().confirmations.next().await?;
        self.wait_epoch(epoch).await;
        Ok(epoch)
    }

    /// The node from which this one gets its frames, unless it leads the sequencer.
    pub fn relay_parent(&self) -> Option<NodeId> {
        self.node().parent()
    }

    /// The oldest epoch that has a [`moment`](Self::moment) here.
    pub fn oldest(&self) -> Epoch {
        self.node().timeline.read().oldest()
    }

    /// Waits until this node has the frame of `epoch`.
    pub async fn wait_epoch(&self, epoch: Epoch) {
        self.node().newest.reach(epoch).await;
    }

    /// Waits until `epoch` is [released](Self::released), so that no later read anywhere shows less.
    pub async fn wait_settled(&self, epoch: Epoch) {
        self.node().settled.reach(epoch).await;
    }

    /// For a writer that does not wait for its own `epoch` to settle. It waits while earlier ones are
    /// slow to, or a very large one has not, so that it cannot write faster than the nodes can show.
    pub async fn keep_pace(&self, epoch: Epoch) {
        if self.node().is_busy() {
            return self.wait_settled(epoch).await;
        }
        let Node { settled, timeline, .. } = &**self.node();
        let is_recent = |arrived: Instant| arrived.elapsed() < LONGEST_SETTLING;
        let is_keeping_up = || {
            let next = settled.get().next();
            next > epoch || timeline.read().arrival(next).is_none_or(is_recent)
        };
        settled.until(|| is_keeping_up().then_some(())).await;
    }

    /// Waits for the first epoch whose cut covers `position`, or gives the oldest that this node
    /// has if that does too.
    pub async fn wait_covered(&self, shard: ShardId, position: Position) -> Epoch {
        let Node { newest, timeline, .. } = &**self.node();
        let covering = || timeline.read().covering(shard, position);
        newest.until(|| covering().filter(|epoch| *epoch <= newest.get())).await
    }

    /// Says that all of this node's resident keys are exact through `epoch`. Until the first call,
    /// the node counts as done with each epoch as it arrives.
    pub fn report_done(&self, epoch: Epoch) {
        self.node().report_done(epoch);
    }

    /// Says that `epoch` will take long. The writes then wait for it, rather than this node's hits.
    pub fn ask_respite(&self, epoch: Epoch) {
        self.node().ask_respite(epoch);
    }

    /// From this node's memory. [`frames`](Self::frames) also fetches older ones.
    pub fn frame(&self, epoch: Epoch) -> Result<Arc<Frame>, Gone> {
        self.node().timeline.read().frame(epoch)
    }

    /// The frames of `(after, through]`, from this node's memory. Those that have not been
    /// [reported done](Self::report_done) are kept for longer than [`oldest`](Self::oldest) says.
    pub fn frames_for_views(&self, after: Epoch, through: Epoch) -> Result<Vec<Arc<Frame>>, Gone> {
        self.node().timeline.read().for_views(after, through)
    }

    /// Waits for the frame that follows `after`. `Gone` means that the caller or this node fell too
    /// far behind: drop everything derived, and start again from [`newest`](Self::newest).
    pub async fn next_frame(&self, after: Epoch) -> Result<Arc<Frame>, Gone> {
        self.wait_epoch(after.next()).await;
        let timeline = self.node().timeline.read();
        if after < timeline.oldest() { Err(Gone) } else { timeline.frame(after.next()) }
    }

    /// The first frames of `(after, through]`, at least one unless that is empty. Those older than
    /// the timeline come from the sequencer. Waits for `through`.
    pub async fn frames(
        &self,
        after: Epoch,
        through: Epoch,
    ) -> Result<Vec<Arc<Frame>>, FetchError> {
        if after >= through {
            return Ok(Vec::new());
        }
        self.wait_epoch(through).await;
        let node = self.node();
        let expired = || after < node.timeline.read().state().horizon;
        if let Ok(page) = node.timeline.read().page(after, through, PAGE_WEIGHT) {
            return Ok(page);
        }
        if expired() {
            return Err(FetchError::Gone);
        }
        // Frames this old are for indexes, which pull all of a large write anyway.
        let request = fetch::FetchFrames { after, wants_rosters: false };
        // A voter that is catching up lacks frames too, so only the horizon proves them gone.
        let fetched = fetch::frames(node, &node.archives(), request).await;
        let mut page = fetched
            .map_err(|_| if expired() { FetchError::Gone } else { FetchError::Unreachable })?;
        node.timeline.write().prepend(&page, tokio::time::Instant::now(), &node.config);
        page.retain(|frame| frame.epoch <= through);
        Ok(page)
    }

    /// `epoch` must be between [`oldest`](Self::oldest) and [`newest`](Self::newest).
    pub fn moment(&self, shard: ShardId, epoch: Epoch) -> Result<Moment, Gone> {
        self.node().timeline.read().moment(shard, epoch)
    }

    /// No frame after this one, through an epoch that the caller saw as `newest` beforehand, has changed the key.
    #[inline]
    pub fn last_touch(&self, source: SourceId, hash: KeyHash) -> Epoch {
        self.node().touched.last(source, hash)
    }

    /// `true` proves that nothing in `(after, through]` changed a key. It takes a few loads.
    pub fn is_untouched(
        &self,
        source: SourceId,
        hash: KeyHash,
        after: Epoch,
        through: Epoch,
    ) -> bool {
        through <= self.newest() && self.node().touched.last(source, hash).min(through) <= after
    }

    /// The frames in `(after, through]` that may have changed a key, oldest first. Usually there
    /// are none, which takes no lock. `through` must not be past `newest`.
    pub fn touches(
        &self,
        source: SourceId,
        hash: KeyHash,
        after: Epoch,
        through: Epoch,
    ) -> Result<Vec<Arc<Frame>>, Gone> {
        if through > self.newest() {
            return Err(Gone);
        }
        let last = self.node().touched.last(source, hash).min(through);
        if last <= after {
            return Ok(Vec::new());
        }
        self.node().timeline.read().touches(source, hash, after, last)
    }

    /// Like [`touches`](Self::touches), but waits for `through` and fetches older frames.
    pub async fn fetch_touches(
        &self,
        source: SourceId,
        hash: KeyHash,
        mut after: Epoch,
        through: Epoch,
    ) -> Result<Vec<Arc<Frame>>, FetchError> {
        self.wait_epoch(through).await;
        let mut touches = Vec::new();
        loop {
            if let Ok(recent) = self.touches(source, hash, after, through) {
                touches.extend(recent);
                return Ok(touches);
            }
            for frame in self.frames(after, through).await? {
                after = frame.epoch;
                touches.extend(frame.digest.may_name(source, hash).then_some(frame));
            }
        }
    }

    /// How much of a shard's change log some reader may still need.
    pub fn horizon(&self, shard: ShardId) -> Horizon {
        let timeline = self.node().timeline.read();
        let state = timeline.state();
        let position = state.shards.get(&shard).map(|shard| shard.horizon).unwrap_or_default();
        Horizon { epoch: state.horizon, position }
    }

    /// How far behind the cluster this node's answers may be. Zero when it is idle and in touch.
    pub fn lag(&self) -> Duration {
        self.node().lag()
    }

    /// How long samples of the writes to shards that this node leads took to show everywhere.
    pub fn freshness(&self) -> Buckets<u64> {
        self.node().waits.freshness.counts()
    }
}
