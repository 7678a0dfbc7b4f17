//! A node's handle on the cluster: everything that the layers above may ask of it.

use std::cmp::Ordering;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use arc_swap::Guard;
use bytes::Bytes;
use tokio::time::{Instant, sleep, timeout};
use tributary_host::{Buckets, watch};
use tributary_schema::{Catalog, Delta, KeyHash, SequenceId, SourceId};

use crate::ceiling::Ceiling;
use crate::fetch::{self, PAGE_WEIGHT};
use crate::node::Node;
use crate::relay::HEARTBEAT;
use crate::sequencer::command::{Answer, Census, Request, Stake};
use crate::sequencer::ledger::REMEMBERED_SWAPS;
use crate::sequencer::service::{Reply, TICKET_LIFE, Ticket};
use crate::sequences::numbers::Lines;
use crate::{
    CatalogError, ClusterTime, Epoch, FetchError, Frame, Gone, Horizon, Membership, Moment, NodeId,
    Pending, Position, Reporter, Schema, ShardId, Status, Token, TokenError, Transaction,
    Unreachable, keepers, token,
};

/// How long a request to the sequencer is retried. Several elections fit in it.
const ASK_PATIENCE: Duration = Duration::from_secs(10);
/// How long a node that starts waits for the shards in doubt. Those that start with it are heard by then.
const DOUBT_PATIENCE: Duration = Duration::from_secs(2);
/// Settling takes less even when a node has just died, and it leaves most of the second within which
/// a write must show.
const LONGEST_SETTLING: Duration = Duration::from_millis(250);

struct Inner {
    id: u64,
    node: Arc<Node>,
    /// If the sequencer was being rebuilt: the epoch that the node began at, and its request to join.
    unanswered: Option<(Epoch, Request)>,
    /// The sequencer had yet to hear some shard when the node joined, and may not have yet.
    is_doubtful: AtomicBool,
    is_admitted: AtomicBool,
    /// The epoch at which the node joined, if it accepts a loss and there may be one. Shards note theirs only later.
    loss_accepted_at: Option<Epoch>,
    lines: Arc<Lines>,
    ceiling: Arc<Ceiling>,
}

/// A node's handle on the cluster. Cloning it is cheap. No method that waits has a deadline unless
/// it can fail, and all may be cancelled.
#[derive(Clone)]
pub struct Cluster(Arc<Inner>);

/// Whether most of each shard's nodes have caught up.
fn are_shards_up(node: &Node) -> bool {
    let membership = node.membership.current.load();
    let is_up =
        |id: &&NodeId| membership.node(**id).is_some_and(|it| it.state == crate::NodeState::Up);
    let mut shards = membership.shards().map(|it| &it.replication.replicas);
    shards.all(|it| 2 * it.iter().filter(is_up).count() > it.len())
}

/// Membership.
impl Cluster {
    pub(crate) fn new(
        id: u64,
        node: Arc<Node>,
        unanswered: Option<(Epoch, Request)>,
        was_doubtful: bool,
    ) -> Cluster {
        let weak = Arc::downgrade(&node);
        let lag = move || weak.upgrade().map_or(0.0, |node| node.lag().as_secs_f64());
        let help = "How far behind the cluster this node's answers may be.";
        node.host.metrics().gauge_fn("tributary_lag_seconds", help, lag);
        let weak = Arc::downgrade(&node);
        let held = move || weak.upgrade().is_some_and(|node| node.lease.is_held()).into();
        let help = "Whether this node may answer reads without asking the sequencer.";
        node.host.metrics().gauge_fn("tributary_lease_held", help, held);
        let is_doubtful = (was_doubtful || unanswered.is_some()).into();
        let (is_admitted, lines) = (false.into(), Arc::new(Lines::new(&node.host)));
        let may_have_lost = was_doubtful || unanswered.is_some() || !are_shards_up(&node);
        let accepts_loss = node.sequencer.replicas.accepts_loss() && may_have_lost;
        let joined_at = node.timeline.read().state().epoch;
        Cluster(Arc::new(Inner {
            loss_accepted_at: accepts_loss.then_some(joined_at),
            id,
            node,
            unanswered,
            is_doubtful,
            is_admitted,
            lines,
            ceiling: Arc::default(),
        }))
    }

    /// Waits until the node may serve clients. That is at once, unless it was started for the sake of
    /// its shards, from a state that may be old, or the sequencer has just restarted too.
    pub async fn admitted(&self) {
        self.rejoin().await;
        if self.0.is_doubtful.load(Acquire) {
            _ = timeout(DOUBT_PATIENCE, self.outlast(|it| it.is_doubtful)).await;
        }
    }

    /// Says that [that wait](Self::admitted) is over, and any other that clients have had.
    pub fn take_clients(&self) {
        self.0.is_admitted.store(true, Release);
    }

    /// Whether it [does](Self::take_clients). The sequencer may call the node up before then.
    pub fn is_admitted(&self) -> bool {
        self.0.is_admitted.load(Acquire)
    }

    /// Waits until the sequencer no longer says that it may lack acknowledged writes, and returns its
    /// newest epoch then.
    async fn outlast(&self, lacks_writes: fn(&Reply) -> bool) -> Epoch {
        loop {
            let reply = self.node().sequencer.ask(&self.node().voters(), &Request::Newest).await;
            if let Some(reply) = reply.filter(|it| !lacks_writes(it))
                && let Answer::Done(epoch) = reply.answer
            {
                self.wait_epoch(epoch).await;
                self.node().raise_floor(epoch);
                self.0.is_doubtful.fetch_and(reply.is_doubtful, Release);
                return epoch;
            }
            sleep(HEARTBEAT / 2).await;
        }
    }

    async fn rejoin(&self) {
        let Some((began, request)) = &self.0.unanswered else { return };
        self.wait_epoch(began.next()).await;
        loop {
            if let Ok((Answer::Done(epoch), term)) = self.ask_with_term(request.clone()).await {
                self.node().host.set_admitted(term, epoch.0);
                self.wait_epoch(epoch).await;
                return self.node().raise_floor(epoch);
            }
        }
    }

    pub(crate) fn node(&self) -> &Arc<Node> {
        &self.0.node
    }

    /// Drawn at random when the cluster was founded. Nodes and tokens of another cluster are
    /// refused.
    pub fn id(&self) -> u64 {
        self.0.id
    }

    /// The most bytes of one key's changes that should ride in its notice. Where every node has
    /// every shard, pulling them is a function call.
    pub fn inline_bytes(&self) -> usize {
        let membership = self.membership();
        match membership.nodes().len() > membership.replication_factor() {
            true => self.node().config.inline_bytes,
            false => crate::Config::INLINE_COUNT_BYTES,
        }
    }

    pub fn naming(&self) -> crate::Naming {
        self.node().config.naming
    }

    /// How much longer a write may take than in a small cluster.
    pub fn added_delay(&self) -> Duration {
        self.node().config.added_delay(self.membership().live_nodes().len())
    }

    /// How much longer than otherwise to wait before taking a delay for a failure, because the whole
    /// of a large cluster is late. Usually zero.
    pub fn leeway(&self) -> Duration {
        self.node().leeway()
    }

    /// This node's number, which it keeps across restarts if it has a disk.
    pub fn node_id(&self) -> NodeId {
        self.node().id
    }

    /// The membership as of the newest epoch, without a lock. Don't hold it across an `await`.
    pub fn membership(&self) -> Guard<Arc<Membership>> {
        self.node().membership.current.load()
    }

    /// For a task that has to act on each change of the membership.
    pub fn watch_membership(&self) -> watch::Receiver<Arc<Membership>> {
        self.node().membership.watchers.subscribe()
    }

    /// What this node knows of the cluster now.
    pub fn status(&self) -> Status {
        let (settled, lag) = (self.floor(), self.lag());
        let timeline = self.node().timeline.read();
        let state = timeline.state();
        Status {
            cluster: self.id(),
            node: self.node_id(),
            newest: state.epoch,
            settled,
            lag,
            membership: Membership::clone(&state.membership),
            cut: state.shards.iter().map(|(id, shard)| (*id, shard.position, shard.term)).collect(),
            stoppages: self.stoppages(),
            checking: Default::default(),
            unheard: Default::default(),
            broken_links: Default::default(),
        }
    }

    /// Whether the shard takes no writes until a node returns or an operator acts. Takes no lock.
    pub fn is_stopped(&self, shard: ShardId) -> bool {
        self.node().standstills.hindrance(&self.membership(), crate::Group::Shard(shard)).is_some()
    }

    /// All that is stopped, as far as this node knows.
    pub fn stoppages(&self) -> Vec<crate::Stoppage> {
        self.node().standstills.stoppages(&self.membership(), self.is_cut_off())
    }
}

/// The catalog, and other requests to the sequencer.
impl Cluster {
    /// As of the newest epoch, without a lock. Don't hold it across an `await`.
    pub fn schema(&self) -> Guard<Arc<Schema>> {
        self.node().schema.current.load()
    }

    /// Of [`schema`](Self::schema), which may be a moment ahead of it. An atomic load.
    pub fn catalog_version(&self) -> u64 {
        self.node().catalog_version.load(Acquire)
    }

    /// The changes of the catalog that took rights from a role.
    pub fn revocations(&self) -> &crate::Revocations {
        &self.node().revocations
    }

    /// Whether the catalog of this version is sure not to have been replaced by `epoch`. A node has
    /// each catalog before it has its epoch, so it is enough to have that epoch and no later catalog.
    #[inline]
    pub fn describes(&self, version: u64, epoch: Epoch) -> bool {
        epoch <= self.newest() && version == self.catalog_version()
    }

    /// For a task that has to act when the catalog changes, or a source is published.
    pub fn watch_schema(&self) -> watch::Receiver<Arc<Schema>> {
        self.node().schema.watchers.subscribe()
    }

    /// Of the newest epoch. Unlike [`schema`](Self::schema), it may be held for any time.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.schema().catalog.clone()
    }

    /// Replaces the catalog if its version is still `expected`, giving the new one the next
    /// version. Returns the epoch of the change, once every node that is not down has it.
    pub async fn swap_catalog(
        &self,
        expected: u64,
        catalog: Catalog,
    ) -> Result<Epoch, CatalogError> {
        let nonce = self.node().host.random();
        let swap = async {
            self.node().newest.until(|| (self.catalog_version() >= expected).then_some(())).await;
            let current = self.catalog();
            if current.version != expected {
                return Err(CatalogError::Conflict);
            }
            let since = catalog.since.max(current.since);
            let delta = Arc::new(Delta { since, ..Delta::between(&current, &catalog) });
            let term = self.node().pulse().term;
            match self.ask_with_term(Request::SwapCatalog { nonce, expected, delta }).await {
                Ok((Answer::Done(epoch), _)) => Ok(self.wait_everywhere(epoch).await),
                Ok((Answer::Rejected(epoch), answering_term)) => {
                    self.wait_epoch(epoch).await;
                    // An earlier try may have succeeded unheard. The sequencer would say so, unless later swaps
                    // have pushed that out of its memory, or a new leader has rebuilt its state from the nodes'.
                    let swaps = self.catalog_version().saturating_sub(expected);
                    match swaps <= REMEMBERED_SWAPS as u64 && answering_term == term {
                        true => Err(CatalogError::Conflict),
                        false => Err(CatalogError::OutcomeUnknown),
                    }
                }
                _ => Err(CatalogError::OutcomeUnknown),
            }
        };
        timeout(2 * ASK_PATIENCE, swap).await.unwrap_or(Err(CatalogError::OutcomeUnknown))
    }

    /// No swap of the catalog that this node has sent has a later one.
    pub fn last_ticket(&self) -> Ticket {
        self.steady_now().max(*self.node().sequencer.last_ticket.lock())
    }

    /// Waits until every swap of the catalog `expected` that has been given up by now, and has no later ticket than
    /// this, shows here or never will. It changes nothing.
    pub async fn outlast_swaps(&self, expected: u64, (term, time): Ticket) {
        let expired = async {
            let (heard, now) = self.steady_now();
            let life = TICKET_LIFE + HEARTBEAT;
            let age = match heard.cmp(&term) {
                Ordering::Less => Duration::ZERO,
                Ordering::Equal => Duration::from_millis(now.0.saturating_sub(time.0)),
                Ordering::Greater => life,
            };
            sleep(life.saturating_sub(age)).await;
            // It is sure to be rejected, after any that the leader has already taken.
            let last = Request::SwapCatalog { nonce: 0, expected: u64::MAX, delta: Arc::default() };
            loop {
                if let Ok(Answer::Rejected(epoch)) = self.ask(last.clone()).await {
                    return self.wait_epoch(epoch).await;
                }
            }
        };
        tokio::select! {
            biased;
            () = self.node().newest.until(|| (self.catalog_version() != expected).then_some(())) => {}
            () = expired => {}
        }
    }

    /// Has the epoch that commits `transaction` replace the catalog `current` with `next`, and the
    /// transaction abort if another replaces it first. No prepare may be sent unless this succeeds.
    pub async fn stake(
        &self,
        transaction: &Transaction,
        (current, next): (&Catalog, &Catalog),
    ) -> Result<(), Unreachable> {
        let stake =
            Stake { expected: current.version, delta: Arc::new(Delta::between(current, next)) };
        self.ask(Request::Stake(transaction.clone(), stake)).await.map(drop)
    }

    /// Waits until these sources are published, that epoch is settled and every node that is not
    /// down knows. Fails if one of them leaves the catalog.
    pub async fn wait_published(&self, sources: &[SourceId]) -> Result<Epoch, Gone> {
        let published = self.node().newest.until(|| {
            let schema = self.schema();
            let listed = sources.iter().all(|source| schema.sources.contains_key(source));
            if listed { schema.published(sources).map(Ok) } else { Some(Err(Gone)) }
        });
        Ok(self.wait_everywhere(published.await?).await)
    }

    /// Puts a message among a frame's [`announcements`](Frame::announcements), and returns once
    /// every node that is not down has received it. It may be delivered twice.
    pub async fn announce(&self, message: Bytes) -> Result<Epoch, Unreachable> {
        let Answer::Done(epoch) = self.ask(Request::Announce(message)).await? else {
            return Err(Unreachable);
        };
        timeout(ASK_PATIENCE, self.wait_heard(epoch)).await.map_err(|_| Unreachable)
    }

    /// Has a sequence that nobody uses yet go on `count` numbers later, as one that is restored does.
    pub async fn skip_numbers(&self, sequence: SequenceId, count: u64) -> Result<(), Unreachable> {
        self.ask(Request::Allocate { sequence, count }).await.map(drop)
    }

    pub(crate) fn ceiling(&self) -> &Arc<Ceiling> {
        &self.0.ceiling
    }

    pub(crate) fn lines(&self) -> &Arc<Lines> {
        &self.0.lines
    }

    /// Goes through the sequencer's log, so the answer is never stale.
    pub async fn census(&self) -> Result<Census, Unreachable> {
        let Answer::Census(census) = self.ask(Request::Census).await? else {
            return Err(Unreachable);
        };
        Ok(census)
    }

    pub(crate) async fn ask(&self, request: Request) -> Result<Answer, Unreachable> {
        Ok(self.ask_with_term(request).await?.0)
    }

    async fn ask_with_term(&self, request: Request) -> Result<(Answer, u64), Unreachable> {
        let retrying = async {
            loop {
                let (node, voters) = (self.node(), self.node().voters());
                let reply = node.of_this_root(node.sequencer.ask(&voters, &request)).await;
                let is_heard = |it: &Answer| !matches!(it, Answer::Rebuilding | Answer::Forked);
                if let Some(reply) = reply.filter(|reply| is_heard(&reply.answer)) {
                    // No number is used before a later sequencer is sure to learn that it is taken.
                    if matches!(reply.answer, Answer::Allocated(_)) {
                        self.wait_epoch(reply.epoch).await;
                        keepers::secure(self.node(), reply.epoch).await;
                    }
                    return (reply.answer, reply.term);
                } else if node.voters() == voters {
                    sleep(HEARTBEAT / 2).await;
                }
            }
        };
        timeout(ASK_PATIENCE, retrying).await.map_err(|_| Unreachable)
    }

    /// Waits until `epoch`, which must have changed the schema, is settled and every node that is
    /// not down has it. It then outlives the sequencer's disks too.
    pub async fn wait_everywhere(&self, epoch: Epoch) -> Epoch {
        self.wait_epoch(epoch).await;
        keepers::secure(self.node(), epoch).await;
        self.wait_heard(epoch).await
    }

    async fn wait_heard(&self, epoch: Epoch) -> Epoch {
        self.wait_settled(epoch).await;
        self.node().everywhere.reach(epoch).await;
        epoch
    }
}

/// Time.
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

    /// Whether a node has just renewed its lease, or said that words serve it. That is the first sign of a pause or a cut. Takes no lock.
    pub fn is_present(&self, node: NodeId) -> bool {
        node == self.node_id() || self.node().lease.is_present(node)
    }

    /// For a node that is about to stop, and leads nothing any more. It returns once no write would wait for
    /// the node, or that is not to be had. The caller bounds the wait.
    pub async fn stand_aside(&self) {
        crate::lease::aside::leave(self.node(), self.ask(Request::Drain(self.node_id()))).await
    }

    /// Whether this node has not heard from the sequencer for a couple of seconds. Takes no lock.
    pub fn is_cut_off(&self) -> bool {
        self.node().is_cut_off()
    }
}

/// Tokens.
impl Cluster {
    /// A bare epoch as a token, which is all that earlier versions gave out.
    pub fn token(&self, epoch: Epoch) -> String {
        self.print_token(Token { epoch, history: None })
    }

    /// The epoch of a token that any node of this cluster made.
    pub fn parse_token(&self, text: &str) -> Result<Epoch, TokenError> {
        Ok(self.read_token(text)?.epoch)
    }

    /// For a session that has seen an epoch on this node.
    pub fn issue(&self, epoch: Epoch) -> Token {
        let mark = self.node().timeline.read().state().lineage.mark_at(epoch);
        Token { epoch, history: mark.filter(|_| epoch <= self.newest()).map(|it| it as u32) }
    }

    /// As text that a client can carry to another connection.
    pub fn print_token(&self, token: Token) -> String {
        token::encode(self.id(), token)
    }

    /// The reverse, for one that any node of this cluster printed.
    pub fn read_token(&self, text: &str) -> Result<Token, TokenError> {
        token::decode(self.id(), text)
    }

    /// Whether the token's epoch is sure to be the one that has that number here, now or later.
    pub fn vouches_for(&self, Token { epoch, history }: Token) -> bool {
        match history {
            _ if self.precedes_loss(epoch) => false,
            None => epoch == Epoch(0) || !self.0.is_doubtful.load(Acquire),
            Some(_) if epoch > self.newest() => false,
            Some(token::MIXED) => false,
            Some(mark) => self.node().timeline.read().state().lineage.includes(epoch, mark),
        }
    }

    /// Whether a shard may have gone on without writes that this epoch showed.
    fn precedes_loss(&self, epoch: Epoch) -> bool {
        let noted = self.schema().catalog.losses.values().map(|it| Epoch(it.since)).max();
        epoch > Epoch(0) && Some(epoch) < self.0.loss_accepted_at.or(noted)
    }

    /// Waits until it is known which epoch has all that a token covers. `None` if its own does.
    ///
    /// A sequencer that has lost epochs uses their numbers again, and what they covered is hidden until
    /// it has heard every shard. So a token of a lost epoch waits for that, and is then refused, unless a
    /// rebuild has made up for that epoch. A bare one cannot be told from a new one, and waits only while some
    /// write is known to be hidden.
    pub async fn redeem(&self, token: Token) -> Result<Option<Epoch>, TokenError> {
        if self.precedes_loss(token.epoch) {
            return Err(TokenError::OtherHistory);
        }
        if token.history.is_none() {
            if !self.vouches_for(token) {
                self.outlast(|it| it.holds_writes).await;
            }
            return Ok(None);
        }
        tokio::select! {
            biased;
            () = self.wait_epoch(token.epoch) => {}
            Ok(_) = self.confirmed() => {}
        }
        if self.vouches_for(token) {
            return Ok(None);
        }
        let newest = self.outlast(|it| it.is_doubtful).await;
        let is_good = token.history == Some(token::MIXED) || self.vouches_for(token);
        is_good.then_some(Some(newest)).ok_or(TokenError::OtherHistory)
    }
}

/// Writes.
impl Cluster {
    /// This node's estimate of the sequencer's clock.
    pub fn now(&self) -> ClusterTime {
        self.node().clock()
    }

    /// The earliest that it can be on that clock, which runs on while this node is paused, cut off, or hears
    /// the sequencer late. It comes after its term, since the next leader's clock may start behind it.
    pub fn steady_now(&self) -> (u64, ClusterTime) {
        self.node().steady_clock()
    }

    /// The latest that it can be on the clock of a term, however long this node has heard the sequencer
    /// late. `None` unless the leader of that term has lately told it the time.
    pub fn latest_in(&self, term: u64) -> Option<ClusterTime> {
        let (ceiling, (heard, steady)) = (self.ceiling().read(term)?, self.steady_now());
        Some(if heard == term { ceiling.max(steady) } else { ceiling })
    }

    /// Starts a transaction that aborts unless it commits within `timeout`. Nothing is sent.
    pub fn begin(&self, participants: Vec<ShardId>, timeout: Duration) -> Pending {
        self.begin_in_rounds(participants, 1, timeout)
    }

    /// The same for a write of so many [rounds](crate::TransactionId).
    pub fn begin_in_rounds(
        &self,
        participants: Vec<ShardId>,
        rounds: usize,
        timeout: Duration,
    ) -> Pending {
        Pending::new(self.0.node.clone(), participants, timeout, false, rounds)
    }

    /// The same for one that will be given a [`stake`](Self::stake).
    pub fn begin_staked(&self, participants: Vec<ShardId>, timeout: Duration) -> Pending {
        Pending::new(self.0.node.clone(), participants, timeout, true, 1)
    }

    /// For a shard's leader, for as long as it leads in one term.
    pub fn reporter(&self, shard: ShardId, term: u64) -> Reporter {
        Reporter::new(self.0.node.clone(), shard, term)
    }
}
