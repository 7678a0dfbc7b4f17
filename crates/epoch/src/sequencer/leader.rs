//! What the sequencer's leader keeps in memory for one term, and the commands that it makes of it.
//!
//! All of it may be lost: whoever sent a parcel repeats it until a frame shows its effect. The
//! leader decides on the ledger's latest state, and on what the commands [in flight](super::flights) will add to the cut.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tributary_schema::SourceId;

use super::command::{CLOCK_LEASE, Command, Orders, Request, ShardReport};
use super::flights::Flights;
use super::ledger::Ledger;
use super::policy::Placer;
use super::stragglers;
use crate::relay::messages::{Attendance, Correction, NodeSet, Parcel};
use crate::relay::{HEARTBEAT, leeway};
use crate::state::State;
use crate::turnover::Turnover;
use crate::{
    Amendment, ClusterTime, Config, Epoch, Group, Ingestion, Member, Membership, NodeId, NodeState,
    Position, Replication, ShardId, Transaction, TransactionId, Vote,
};

/// How long a node may be out of attendance. Mending the tree round a dead relay takes about half that.
const DOWN_AFTER: Duration = Duration::from_millis(800);
/// After a change of nodes' standing in a large cluster, the next waits this long for each node: half a second among a
/// thousand. Every node goes through the whole membership for one, so churn then costs each the same at any size.
const REST_FOR_EACH_NODE: Duration = Duration::from_micros(500);
/// Twice as often as shards report their indexes' labels. An audit visits every index on every
/// shard.
const AUDIT_INTERVAL: Duration = Duration::from_millis(500);
/// Several times what one leader has in flight. One that is dropped is sent again.
const MAX_REPORTS_PER_SHARD: usize = 256;
/// Bounds the requests, and the aborts, that wait for an epoch. Those turned away are repeated.
const MAX_WAITING: usize = 1 << 12;
/// How long other changes of the catalog wait for a migration's commit, which they would abort. Their
/// callers wait longer.
const RIGHT_OF_WAY: Duration = Duration::from_secs(1);
/// How long some shards' votes wait for the others'. An epoch of those alone would show nothing, and hold up the next.
const VOTE_PATIENCE: Duration = Duration::from_millis(3);
/// Every node has to receive the frame that is made of it, so further reports wait for the next.
const MAX_COMMAND_WEIGHT: usize = 8 << 20;

/// `Caller` is whatever is needed to answer a request.
pub(super) struct Leader<Caller> {
    config: Config,
    /// The sequencer's clock read this when the term began.
    started: (ClusterTime, Instant),
    /// By where they start. They may have gaps, or overlap if the shard changed leaders.
    reports: BTreeMap<ShardId, BTreeMap<Position, Arc<ShardReport>>>,
    /// When the first came that no command has been made for.
    pub reported: Option<Instant>,
    aborts: BTreeMap<TransactionId, Transaction>,
    requests: Vec<(Request, Option<Caller>)>,
    /// Since when changes of the catalog among those have been giving way.
    yielding_since: Option<Instant>,
    ingestion: BTreeMap<(SourceId, ShardId), Ingestion>,
    /// When next to work out `needed` from that.
    next_audit: Instant,
    /// The oldest epoch whose following frames an index needs.
    needed: Epoch,
    liveness: Liveness,
    /// Those who stand aside. Until a new leader has heard that, whoever is slow stays so.
    aside: Option<NodeSet>,
    turnover: Turnover,
    /// See [`REST_FOR_EACH_NODE`].
    rests_until: Instant,
    corrections: BTreeMap<Group, Correction>,
    placer: Box<dyn Placer>,
    next_review: Instant,
    next_epoch: Instant,
    /// Until when the reports wait for more votes.
    awaits_votes: Option<Instant>,
    pub flights: Flights,
}

/// A node's word on its state, and the epoch that its replicas have reached.
type Presence = (NodeState, Epoch);

/// Who is alive.
struct Liveness {
    /// When each node was last in attendance, and the schema epoch that it then had.
    heard: BTreeMap<NodeId, (Instant, Epoch)>,
    attendance: Option<Attendance>,
    presences: BTreeMap<NodeId, Presence>,
    /// The epoch that each node which is not up has to reach. One that wakes reads old frames first,
    /// and by those it has caught up.
    targets: BTreeMap<NodeId, Epoch>,
    /// When the leader began to listen. Like `heard`, it moves on by the time that it stood still.
    listening_since: Instant,
    reviewed: Instant,
    /// The nodes' lateness, by the last attendance.
    usual: Duration,
    down_since: BTreeMap<NodeId, Instant>,
}

impl Liveness {
    fn note(&mut self, node: NodeId, now: Instant) -> &mut Epoch {
        let (heard, schema) = self.heard.entry(node).or_insert((now, Epoch(0)));
        *heard = now;
        schema
    }

    /// What to make of a node's word on its own state.
    fn judge(&mut self, member: &Member, word: Option<Presence>, at: Epoch) -> Option<NodeState> {
        match member.state {
            NodeState::Down => _ = self.targets.insert(member.id, at),
            NodeState::Recovering => _ = self.targets.entry(member.id).or_insert(at),
            NodeState::Up => _ = self.targets.remove(&member.id),
        }
        let (state, reached) = word?;
        let is_behind = self.targets.get(&member.id).is_some_and(|target| reached < *target);
        Some(if is_behind { NodeState::Recovering } else { state })
    }

    fn listen(&mut self, membership: &Membership, now: Instant) {
        // If this process stood still, the silence was its own. One heartbeat of it still counts,
        // or a leader that is always this slow would never find anyone down.
        let gap = now - std::mem::replace(&mut self.reviewed, now);
        if gap > 3 * HEARTBEAT {
            let heard = self.heard.values_mut().map(|(heard, _)| heard);
            for time in heard.chain([&mut self.listening_since]) {
                *time = now.min(*time + (gap - HEARTBEAT));
            }
        }
        let Some(attendance) = self.attendance.take() else { return };
        self.usual = attendance.standard.usual();
        for member in membership.nodes().filter(|it| attendance.contains(it.id)) {
            let schema = self.note(member.id, now);
            *schema = attendance.schema.max(*schema);
        }
    }

    /// Comes just after [`Liveness::listen`].
    fn review(&mut self, State { membership, epoch, .. }: &State, now: Instant) -> Vec<Amendment> {
        let presences = std::mem::take(&mut self.presences);
        let down_after = DOWN_AFTER + 2 * leeway(membership.live_nodes().len(), self.usual);
        self.heard.retain(|id, _| membership.node(*id).is_some());
        self.targets.retain(|id, _| membership.node(*id).is_some());
        self.down_since.retain(|id, _| membership.node(*id).is_some());
        let mut amendments = Vec::new();
        for member in membership.nodes() {
            let heard = self.heard.get(&member.id).map(|(heard, _)| *heard);
            let last = heard.map_or(self.listening_since, |it| it.max(self.listening_since));
            let silent = (now - last >= down_after).then_some(NodeState::Down);
            let word = self.judge(member, presences.get(&member.id).copied(), *epoch);
            let state = word.or(silent).unwrap_or(member.state);
            if state != member.state {
                tracing::info!(node = member.id.0, address = %member.address, %state, "node state");
                amendments.push(Amendment::State(member.id, state));
            }
            match state {
                NodeState::Down => _ = self.down_since.entry(member.id).or_insert(now),
                _ => _ = self.down_since.remove(&member.id),
            }
        }
        amendments
    }
}

impl<Caller> Leader<Caller> {
    pub fn new(
        config: Config,
        placer: Box<dyn Placer>,
        (clock, mark): (ClusterTime, u64),
        now: Instant,
    ) -> Leader<Caller> {
        Leader {
            config,
            started: (clock, now),
            reports: BTreeMap::new(),
            reported: None,
            aborts: BTreeMap::new(),
            requests: vec![(Request::Mark(mark), None)],
            yielding_since: None,
            ingestion: BTreeMap::new(),
            next_audit: now,
            needed: Epoch(0),
            liveness: Liveness {
                heard: BTreeMap::new(),
                attendance: None,
                presences: BTreeMap::new(),
                targets: BTreeMap::new(),
                listening_since: now,
                reviewed: now,
                usual: Duration::ZERO,
                down_since: BTreeMap::new(),
            },
            aside: None,
            turnover: Turnover::default(),
            rests_until: now,
            corrections: BTreeMap::new(),
            placer,
            next_review: now,
            next_epoch: now,
            awaits_votes: None,
            flights: Flights::default(),
        }
    }

    pub fn clock(&self, now: Instant) -> ClusterTime {
        self.started.0 + (now - self.started.1)
    }

    /// No command should be made before this.
    pub fn next_epoch(&self) -> Instant {
        self.next_epoch
    }

    /// [`Leader::command`] should be called by then, even if nothing arrives.
    pub fn next_review(&self) -> Instant {
        self.awaits_votes.map_or(self.next_review, |it| it.min(self.next_review))
    }

    /// Every node that is not down has the schema changes through this epoch.
    pub fn everywhere(&self, state: &State) -> Epoch {
        let live = state.membership.live_nodes().iter();
        let schemas = live.map(|node| self.liveness.heard.get(node).map_or(Epoch(0), |it| it.1));
        schemas.min().unwrap_or_default()
    }

    pub fn take_attendance(&mut self, attendance: Attendance, now: Instant) {
        self.liveness.attendance = Some(attendance);
        self.next_review = now;
    }

    /// Takes all who [stand aside](crate::lease::aside). Returns whether that is news.
    pub fn take_aside(&mut self, nodes: &NodeSet, now: Instant) -> bool {
        let is_news = self.aside.as_ref() != Some(nodes);
        if is_news {
            self.aside = Some(nodes.clone());
            self.review_soon(now);
        }
        is_news
    }

    /// Gives the caller back if too many are waiting.
    pub fn take_request(&mut self, request: Request, caller: Caller) -> Result<(), Caller> {
        if self.requests.len() >= MAX_WAITING {
            return Err(caller);
        }
        self.requests.push((request, Some(caller)));
        Ok(())
    }

    /// The shard has had a leader, all of whose log is in the cut.
    pub fn note_heard(&mut self, shard: ShardId) {
        self.requests.push((Request::Heard(shard), None));
    }

    /// A node that has just joined gets time to find its way into the tree. What its last boot said no longer counts.
    pub fn note_joined(&mut self, node: NodeId, now: Instant) {
        self.liveness.presences.remove(&node);
        self.liveness.note(node, now);
    }

    pub fn take_parcel(&mut self, parcel: Parcel, now: Instant) {
        match parcel {
            Parcel::Report(report, _) => {
                self.reported.get_or_insert(now);
                let waiting = self.reports.entry(report.shard).or_default();
                waiting.insert(report.report.after, report);
                if waiting.len() > MAX_REPORTS_PER_SHARD {
                    waiting.pop_last();
                }
            }
            Parcel::Abort(transaction) if self.aborts.len() < MAX_WAITING => {
                self.aborts.insert(transaction.id, transaction);
            }
            Parcel::Abort(_) => {}
            Parcel::Ingested(shard, indexes) => {
                for index in indexes {
                    let known = self.ingestion.entry((index.source, shard)).or_insert(index);
                    known.label = known.label.max(index.label);
                    known.needs = known.needs.max(index.needs);
                }
                self.review_soon(now);
            }
            Parcel::Load(shard, end, load) => self.placer.weigh(shard, end, load),
            Parcel::Presence(node, state, reached) => {
                self.liveness.note(node, now);
                self.liveness.presences.insert(node, (state, reached));
                self.review_soon(now);
            }
            Parcel::Correction(correction) => {
                let known =
                    self.corrections.get(&correction.group).map(|it| (it.term, it.revision));
                if known < Some((correction.term, correction.revision)) {
                    self.corrections.insert(correction.group, correction);
                }
                self.review_soon(now);
            }
        }
    }

    /// A review looks at every node, so many parcels share one.
    fn review_soon(&mut self, now: Instant) {
        self.next_review = self.next_review.min(now.max(self.liveness.reviewed + HEARTBEAT / 5));
    }

    /// The next command, if there is anything to say, and whom its answers go to. It is then in flight.
    pub fn command(
        &mut self,
        ledger: &Ledger,
        now: Instant,
    ) -> Option<(Command, Vec<Option<Caller>>)> {
        let (state, clock) = (ledger.state(), self.clock(now));
        let mut orders = Orders { base: self.flights.base(state), ..Orders::default() };
        let mut overdue = false;
        let until = self.awaits_votes.take().unwrap_or(now + VOTE_PATIENCE);
        if now < until.min(self.next_review) && self.has_only_some_votes(ledger) {
            self.awaits_votes = Some(until);
            return None;
        }
        if now >= self.next_review {
            self.next_review = now + HEARTBEAT;
            orders.amendments = self.review_membership(state, now);
            orders.publish = self.review_indexes(state, now);
            self.aborts.extend(ledger.orphans().map(|it| (it.id, it.clone())));
            overdue = ledger.any_expired(clock) || ledger.clock() + CLOCK_LEASE <= clock;
        }
        let reports = self.contiguous_reports(state);
        let ordered = !orders.amendments.is_empty() || !orders.publish.is_empty();
        let requests = self.due_requests(ledger, now);
        let asked = !requests.is_empty() || !self.aborts.is_empty();
        if reports.is_empty() && !ordered && !asked && !overdue {
            return None;
        }
        let Config { retention, retained_bytes, .. } = self.config;
        orders.horizon = ledger.next_horizon(self.needed, retention, retained_bytes);
        // A tick's reports come together. This bounds what all else can cost a large cluster in epochs.
        let is_large = self.config.is_large(&state.membership);
        if is_large {
            self.next_epoch = now + self.config.period(state.membership.live_nodes().len()) / 2;
        }
        let aborts = std::mem::take(&mut self.aborts).into_values().collect();
        let (requests, callers) = requests.into_iter().unzip();
        let command = Command { now: clock, reports, aborts, orders, requests };
        self.flights.add(&command, ledger, is_large);
        Some((command, callers))
    }

    /// Whether all that is waiting is some of the votes for one new transaction, as a lone client's commit brings them.
    fn has_only_some_votes(&self, ledger: &Ledger) -> bool {
        let reports = || self.reports.values().flat_map(BTreeMap::values).map(|it| &it.report);
        let Some(Vote { transaction, .. }) = reports().next().and_then(|it| it.votes.first())
        else {
            return false;
        };
        let is_for_it =
            |vote: &Vote| vote.transaction.id == transaction.id && vote.choice.prepare().is_some();
        reports().all(|it| matches!(&it.votes[..], [vote] if is_for_it(vote)))
            && reports().count() < transaction.participants.len()
            && !ledger.is_open(transaction.id)
            && self.flights.is_empty()
            && self.requests.is_empty()
            && self.aborts.is_empty()
    }

    /// Takes the requests that need not give way. A commit takes longer than a swap, so without
    /// that it could lose every race for the catalog, and hold its locks all the while.
    fn due_requests(&mut self, ledger: &Ledger, now: Instant) -> Vec<(Request, Option<Caller>)> {
        let is_swap = |request: &Request| matches!(request, Request::SwapCatalog { .. });
        let is_stake = |request: &Request| matches!(request, Request::Stake(..));
        let any = |test: &dyn Fn(&Request) -> bool| self.requests.iter().any(|it| test(&it.0));
        let since = self.yielding_since.unwrap_or(now);
        let yields =
            any(&is_swap) && (any(&is_stake) || ledger.is_staked()) && now < since + RIGHT_OF_WAY;
        self.yielding_since = yields.then_some(since);
        self.requests.extract_if(.., |(request, _)| !(yields && is_swap(request))).collect()
    }

    /// Takes the reports that continue the cut, and drops those that never can. Shards take turns,
    /// so that none starves when a command is full.
    fn contiguous_reports(&mut self, state: &State) -> Vec<Arc<ShardReport>> {
        let place = |shard: &ShardId| self.flights.position(*shard, state);
        let mut turns = Vec::from_iter(self.reports.iter_mut().map(|(id, it)| (place(id), it)));
        let first = state.epoch.0 as usize % turns.len().max(1);
        turns.rotate_left(first);
        let (mut taken, mut weight) = (Vec::new(), 0);
        for (mut place, waiting) in turns {
            while let Some(next) = waiting.first_entry().filter(|next| *next.key() <= place) {
                if weight >= MAX_COMMAND_WEIGHT {
                    break;
                }
                let next = next.remove();
                if next.report.after == place {
                    place = next.report.through;
                    weight += next.report.weight();
                    taken.push(next);
                }
            }
        }
        self.reports
            .retain(|shard, waiting| !waiting.is_empty() && state.shards.contains_key(shard));
        if weight >= MAX_COMMAND_WEIGHT {
            self.next_review = self.liveness.reviewed;
        }
        taken
    }

    /// Who is down, who is slow, and which cache nodes are proven or forgotten.
    fn review_nodes(&mut self, state: &State, now: Instant) -> Vec<Amendment> {
        let membership = &state.membership;
        self.liveness.listen(membership, now);
        if now < self.rests_until {
            self.next_review = self.next_review.min(self.rests_until);
            return Vec::new();
        }
        let mut amendments = self.liveness.review(state, now);
        amendments.extend(self.aside.iter().flat_map(|it| stragglers::review(membership, it)));
        amendments.extend(self.turnover.review(membership, &self.config, now));
        if !amendments.is_empty() && self.config.is_large(membership) {
            self.rests_until = now + REST_FOR_EACH_NODE * membership.nodes().len() as u32;
        }
        amendments
    }

    fn review_membership(&mut self, state: &State, now: Instant) -> Vec<Amendment> {
        let (mut amendments, membership) = (self.review_nodes(state, now), &state.membership);
        for (group, correction) in std::mem::take(&mut self.corrections) {
            let Some(known) = membership.replication(group) else { continue };
            if (correction.term, correction.revision) > (known.term, known.revision) {
                let Correction { leader, term, revision, voters: replicas, .. } = correction;
                let corrected =
                    Replication { leader: Some(leader), term, revision, replicas, ..known.clone() };
                amendments.push(Amendment::Replication(group, corrected));
            }
        }
        if amendments.is_empty() {
            self.placer.amend(membership, &self.liveness.down_since, now)
        } else {
            amendments
        }
    }

    /// The least label and the least epoch needed, of an index's shards. A shard that has not been
    /// heard from in this term is taken to need everything.
    fn ingested(&self, source: SourceId, state: &State) -> (Epoch, Epoch) {
        let each = state.shards.keys().map(|shard| self.ingestion.get(&(source, *shard)));
        each.fold((state.epoch, state.epoch), |(label, needs), shard| {
            shard.map_or((Epoch(0), Epoch(0)), |it| (label.min(it.label), needs.min(it.needs)))
        })
    }

    /// Returns the indexes to publish.
    fn review_indexes(&mut self, state: &State, now: Instant) -> Vec<SourceId> {
        // This looks at every index on every shard, and shards tell of those only once a second.
        if now >= self.next_audit {
            self.next_audit = now + AUDIT_INTERVAL;
            self.ingestion.retain(|(source, _), _| state.schema.sources.contains_key(source));
            let needs =
                state.schema.indexes().map(|(id, it)| self.ingested(id, state).1.max(it.added));
            self.needed = needs.fold(state.epoch, Epoch::min);
        }
        let unpublished = state.schema.sources.iter().filter(|(_, it)| it.published.is_none());
        let ready = unpublished.filter(|(id, it)| {
            state.schema.is_index(**id)
                && it.backfilled.is_some_and(|at| at <= self.ingested(**id, state).0)
        });
        ready.map(|(id, _)| *id).collect()
    }
}
