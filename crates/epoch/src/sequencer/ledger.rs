//! The sequencer's replicated state, and how a command makes the next epoch of it.
//!
//! Invariants: each shard's spans are contiguous from its birth. The store holds every frame
//! after the horizon, and a checkpoint at or after it. Loading from the store gives the ledger
//! that wrote it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::repeat;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tributary_host::Address;
use tributary_schema::{Delta, SequenceId, SourceId};
use tributary_store::{Batch, Reader, Result};
use tributary_value::Rules;

use super::command::{Answer, Applied, Census, Command, Orders, Rebuilt, Request, ShardReport};
use super::doubt::Doubt;
use super::records::Kind;
use super::transactions::Transactions;
use crate::state::State;
use crate::timeline::Frames;
use crate::{
    Amendment, Birth, ClusterTime, Digest, Epoch, Event, Frame, Member, Membership, NodeId,
    NodeRole, NodeState, Position, ShardId, Span, Tenure, Transaction, turnover,
};

/// Old frames are trimmed from one mark to another, so retention is kept to within this.
const MARK_INTERVAL: Duration = Duration::from_secs(1);
/// Healthy nodes and indexes may be this far behind, so no burst of frames pushes out younger ones.
const LEAST_RETENTION: Duration = Duration::from_secs(1);
/// Bounds the deletions of one epoch when a lagging index lets go of a long history.
const MARKS_PER_STEP: usize = 8;
/// Bounds the frames that loading has to replay.
const CHECKPOINT_INTERVAL: u64 = 1 << 14;
/// A swap that is asked for again gets its first answer, if it is among the last so many.
pub(crate) const REMEMBERED_SWAPS: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    clock: ClusterTime,
    /// The size of the frames since the last mark. Unlike a running total, it forgets how older ones were encoded.
    bytes: u64,
    checkpoint: Epoch,
}

/// An epoch at which the horizon may stop.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    epoch: Epoch,
    time: ClusterTime,
    /// The size of the frames since the mark before.
    bytes: u64,
    /// What the shards' horizons would be, where that differs from the mark before.
    floors: Vec<(ShardId, Position)>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ledger {
    state: State,
    counters: Counters,
    transactions: Transactions,
    /// For a source that is being backfilled, the shards that have finished.
    backfills: BTreeMap<SourceId, BTreeSet<ShardId>>,
    sequences: BTreeMap<SequenceId, u64>,
    /// Recent catalog swaps by nonce, so that a repeated one is not taken for a conflict.
    swaps: VecDeque<(u64, Epoch)>,
    marks: VecDeque<Mark>,
    /// The floors of the last mark, in full.
    floors: BTreeMap<ShardId, Position>,
}

/// What an epoch makes visible on one shard, with the digests of that in the order in which they apply.
struct Advance {
    span: Span,
    digests: Vec<Digest>,
}

/// An epoch in the making.
struct Draft<'a> {
    frame: Frame,
    advances: BTreeMap<ShardId, Advance>,
    /// As amended so far.
    membership: Arc<Membership>,
    catalog_version: u64,
    batch: &'a mut Batch,
}

impl Draft<'_> {
    fn advance(&mut self, shard: ShardId, state: &State) -> &mut Advance {
        self.advances.entry(shard).or_insert_with(|| {
            let place = state.position(shard);
            let span = Span { shard, after: place, through: place, prepares: Vec::new() };
            Advance { span, digests: Vec::new() }
        })
    }

    fn amend(&mut self, amendment: Amendment) {
        Arc::make_mut(&mut self.membership).amend(&amendment);
        self.frame.events.push(Event::Membership(amendment));
    }

    fn change_catalog(&mut self, mut delta: Arc<Delta>) {
        self.catalog_version += 1;
        Arc::make_mut(&mut delta).version = self.catalog_version;
        self.frame.events.push(Event::Catalog(delta));
    }

    fn holder(&self, sequence: SequenceId, state: &State) -> Option<Tenure> {
        let appointed = self.frame.events.iter().rev().find_map(|event| match event {
            Event::Appointed(id, tenure) if *id == sequence => Some(tenure),
            _ => None,
        });
        appointed.or(state.holders.get(&sequence)).copied()
    }

    fn is_empty(&self) -> bool {
        self.advances.is_empty() && self.frame.decisions.is_empty() && self.frame.events.is_empty()
    }
}

impl Ledger {
    pub fn load(store: &dyn Reader) -> Result<Ledger> {
        let mut state: State = Kind::Checkpoint.single(store)?;
        while let Some(frames) = stored_frames(store, state.epoch, 1 << 20)? {
            frames.iter().for_each(|frame| state.apply(frame));
        }
        let marks: VecDeque<Mark> = Kind::Mark.all(store)?.into();
        let mut floors: BTreeMap<_, _> =
            state.shards.iter().map(|(id, it)| (*id, it.horizon)).collect();
        floors.extend(marks.iter().flat_map(|mark| mark.floors.iter().copied()));
        floors.retain(|_, floor| *floor > Position(0));
        let mut backfills = BTreeMap::<_, BTreeSet<_>>::new();
        for (source, shard) in Kind::Backfill.all(store)? {
            backfills.entry(source).or_default().insert(shard);
        }
        Ok(Ledger {
            state,
            counters: Kind::Counters.single(store)?,
            transactions: Transactions::load(store)?,
            backfills,
            sequences: Kind::Sequence.all(store)?.into_iter().collect(),
            swaps: Kind::Swaps.single(store)?,
            marks,
            floors,
        })
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn clock(&self) -> ClusterTime {
        self.counters.clock
    }

    pub fn any_expired(&self, now: ClusterTime) -> bool {
        self.transactions.any_expired(now)
    }

    /// Whether it has heard of a transaction, and not yet forgotten it.
    pub(super) fn is_open(&self, id: crate::TransactionId) -> bool {
        self.transactions.is_open(id)
    }

    /// Whether a change of the catalog would abort a transaction.
    pub fn is_staked(&self) -> bool {
        self.transactions.any_staked(self.state.schema.catalog.version)
    }

    /// The undecided transactions that could only hold their locks until they expire: their gateway is
    /// down and will not collect their votes, or one of their shards has lost its majority.
    pub fn orphans(&self) -> impl Iterator<Item = &Transaction> {
        let membership = &self.state.membership;
        self.transactions.in_doubt().filter(|it| {
            !membership.is_live(it.id.gateway())
                || it.participants.iter().any(|shard| !membership.is_available(*shard))
        })
    }

    /// How far the horizon may move: past what is older than `retention` and not `needed` by an
    /// index, and past whatever exceeds `limit` bytes and is not still in use.
    pub fn next_horizon(&self, needed: Epoch, retention: Duration, limit: u64) -> Epoch {
        let mut later = self.counters.bytes + self.marks.iter().map(|it| it.bytes).sum::<u64>();
        let expendable = |mark: &&Mark| {
            later -= mark.bytes;
            let unwanted = mark.time + retention <= self.counters.clock && mark.epoch <= needed;
            let is_recent = mark.time + LEAST_RETENTION > self.counters.clock;
            unwanted || !is_recent && later > limit
        };
        let passed = self.marks.iter().take(MARKS_PER_STEP).take_while(expendable);
        passed.last().map_or(self.state.horizon, |mark| mark.epoch)
    }

    pub fn apply(&mut self, command: Command, batch: &mut Batch) -> Applied {
        self.counters.clock = self.counters.clock.max(command.now);
        if let [Request::Rebuild(rebuilt)] = &command.requests[..]
            && command.orders.base == self.state.epoch
        {
            self.rebuild(rebuilt, batch);
            return Applied { frame: None, answers: vec![Answer::Done(self.state.epoch)] };
        }
        let mut draft = Draft {
            frame: Frame { epoch: self.state.epoch.next(), ..Frame::default() },
            advances: BTreeMap::new(),
            membership: self.state.membership.clone(),
            catalog_version: self.state.schema.catalog.version,
            batch,
        };
        let current = command.orders.base == self.state.epoch;
        let Orders { amendments, publish, horizon, .. } =
            if current { command.orders } else { Orders::default() };
        amendments.into_iter().for_each(|amendment| draft.amend(amendment));
        draft.frame.events.extend(publish.into_iter().map(Event::Published));
        command.reports.iter().for_each(|report| self.take_report(report, &mut draft));
        for transaction in &command.aborts {
            self.transactions.abort(transaction, self.counters.clock);
        }
        for request in &command.requests {
            if let Request::Heard(shard) = request {
                self.transactions.hear(*shard, self.counters.clock, draft.batch);
            }
        }
        self.decide(&mut draft);
        let answers = command.requests.into_iter().map(|it| self.answer(it, &mut draft)).collect();
        let frame = (!draft.is_empty()).then(|| self.seal(draft, horizon));
        Kind::Counters.put(batch, 0_u8, &self.counters);
        Applied { frame, answers }
    }

    /// See [`Transactions::aborted`].
    pub fn aborted(&self) -> BTreeSet<crate::TransactionId> {
        self.transactions.aborted().collect()
    }

    pub(super) fn doubt(&self) -> &Doubt {
        &self.transactions.doubt
    }

    /// Whether a write across shards that may have been acknowledged is held, and so hidden.
    pub fn holds_writes(&self) -> bool {
        self.transactions.any_held()
    }

    /// How many numbers each sequence has handed out.
    pub fn sequences(&self) -> &BTreeMap<SequenceId, u64> {
        &self.sequences
    }

    /// The swaps stay, as far as the new catalog has what they did.
    fn rebuild(&mut self, Rebuilt { state, clock, shared, .. }: &Rebuilt, batch: &mut Batch) {
        use Kind::{Backfill, Doubt, Frame, Lines, Mark, Transaction};
        for kind in [Frame, Mark, Transaction, Lines, Backfill, Doubt] {
            kind.clear(batch);
        }
        self.swaps.retain(|(_, epoch)| epoch <= shared);
        Kind::Swaps.put(batch, 0_u8, &self.swaps);
        let clock = self.counters.clock.max(*clock);
        *self = Ledger {
            state: state.clone(),
            counters: Counters { clock, checkpoint: state.epoch, ..self.counters },
            sequences: std::mem::take(&mut self.sequences),
            swaps: std::mem::take(&mut self.swaps),
            ..Ledger::default()
        };
        for (&sequence, &drawn) in state.drawn.iter() {
            let next = self.sequences.entry(sequence).or_default();
            *next = drawn.max(*next);
            Kind::Sequence.put(batch, sequence.0, &(sequence, *next));
        }
        Kind::Checkpoint.put(batch, 0_u8, &self.state);
        Kind::Counters.put(batch, 0_u8, &self.counters);
    }

    fn take_report(
        &mut self,
        ShardReport { shard, term, report }: &ShardReport,
        draft: &mut Draft,
    ) {
        let Some(state) = self.state.shards.get(shard) else { return };
        let place = draft.advances.get(shard).map_or(state.position, |it| it.span.through);
        if report.after != place || report.through <= place {
            return;
        }
        if *term != state.term {
            draft.frame.events.push(Event::Term(*shard, *term));
        }
        let resolved =
            state.unresolved.iter().filter(|it| report.resolved.contains(&it.transaction));
        draft.frame.resolved.extend(resolved.map(|it| (*shard, it.prepare)));
        let advance = draft.advance(*shard, &self.state);
        advance.span.through = report.through;
        advance.digests.push(report.digest.clone());
        for vote in &report.votes {
            self.transactions.vote(*shard, vote, &state.unresolved, self.counters.clock);
        }
        // A shard that has lost a split makes it again.
        let birth =
            report.birth.as_ref().filter(|it| draft.membership.shard(it.split.child).is_none());
        let child = birth.map(|it| add_child(*shard, it, report.through, draft));
        report.backfilled.iter().for_each(|source| self.note_backfill(*source, *shard, draft));
        if let Some(child) = child {
            let inherited = self.backfills.iter().filter(|(_, finished)| finished.contains(shard));
            for source in inherited.map(|(source, _)| *source).collect::<Vec<_>>() {
                self.note_backfill(source, child, draft);
            }
        }
    }

    fn note_backfill(&mut self, source: SourceId, shard: ShardId, draft: &mut Draft) {
        let schema = &self.state.schema;
        if schema.sources.get(&source).is_none_or(|state| state.backfilled.is_some()) {
            return;
        }
        let finished = self.backfills.entry(source).or_default();
        if !finished.insert(shard) {
            return;
        }
        Kind::Backfill.put(draft.batch, backfill_id(source, shard), &(source, shard));
        if finished.len() == draft.membership.shards().len() {
            draft.frame.events.push(Event::Backfilled(source));
            if !schema.is_index(source) {
                draft.frame.events.push(Event::Published(source));
            }
        }
    }

    /// A prepare's notices follow the plain ones. A plain write that shares a key with it either
    /// came before it, or waited for its locks and is in a later epoch.
    fn decide(&mut self, draft: &mut Draft) {
        let mut verdicts =
            self.transactions.decide(self.counters.clock, draft.catalog_version, draft.batch);
        if let Some(mut stake) = verdicts.stake {
            Arc::make_mut(&mut stake.delta).since = draft.frame.epoch.0;
            draft.change_catalog(stake.delta);
        }
        draft.frame.decisions = verdicts.decisions;
        verdicts.committed.sort_by_key(|(shard, prepare)| (*shard, prepare.position));
        for (shard, prepare) in verdicts.committed {
            let advance = draft.advance(shard, &self.state);
            advance.span.prepares.push(prepare.position);
            advance.digests.push(prepare.digest);
        }
    }

    fn answer(&mut self, request: Request, draft: &mut Draft) -> Answer {
        let done = match request {
            Request::Found(amendments) => {
                if draft.membership.shards().len() == 0 {
                    amendments.into_iter().for_each(|amendment| draft.amend(amendment));
                }
                true
            }
            Request::Join { address, zone, role: NodeRole::Cache } => {
                return join_as_cache(address, zone, None, draft);
            }
            Request::Return { address, zone, former, role: NodeRole::Cache } => {
                return join_as_cache(address, zone, Some(former), draft);
            }
            Request::Join { address, zone, role } => join(address, (zone, role), None, draft),
            Request::Return { address, zone, former, role } => {
                join(address, (zone, role), Some(former), draft)
            }
            Request::Drain(node) => drain(node, draft),
            Request::Keep(node) => keep(node, draft),
            Request::Split { shard, end } => split(shard, end, draft),
            Request::SwapCatalog { nonce, expected, delta } => {
                if let Some((_, epoch)) = self.swaps.iter().find(|(other, _)| *other == nonce) {
                    return Answer::Done(*epoch);
                }
                self.swap_catalog(nonce, expected, delta, draft)
            }
            Request::Stake(transaction, stake) => {
                self.transactions.stake(&transaction, stake, self.counters.clock, draft.batch);
                true
            }
            Request::Announce(message) => {
                draft.frame.events.push(Event::Announcement(message));
                true
            }
            Request::Withdraw(node) => {
                draft.frame.events.push(Event::Withdrawn(node));
                true
            }
            Request::Allocate { sequence, count } => {
                return Answer::Allocated(self.allocate(sequence, count, draft));
            }
            Request::Appoint { sequence, count, node, former }
                if draft.holder(sequence, &self.state) == former =>
            {
                let first = self.allocate(sequence, count, draft);
                draft.frame.events.push(Event::Appointed(sequence, Tenure { node, first }));
                return Answer::Allocated(first);
            }
            Request::Extend { sequence, count, tenure }
                if draft.holder(sequence, &self.state) == Some(tenure) =>
            {
                return Answer::Allocated(self.allocate(sequence, count, draft));
            }
            Request::Appoint { .. } | Request::Extend { .. } => false,
            Request::Newest | Request::Heard(_) => true,
            Request::Doubt => {
                let doubt = &mut self.transactions.doubt;
                self.state.shards.keys().for_each(|shard| doubt.add(*shard, self.counters.clock));
                Kind::Doubt.put(draft.batch, 0_u8, doubt);
                true
            }
            Request::Mark(mark) => {
                draft.frame.events.push(Event::Mark(mark));
                draft.frame.events.extend(self.untold_draws().filter(|_| Rules::V9.hold()));
                self.transactions.doubt.note_mark(mark);
                Kind::Doubt.put(draft.batch, 0_u8, &self.transactions.doubt);
                true
            }
            Request::Rebuild(_) => false,
            Request::Census => {
                let drawn = self.sequences.clone();
                return Answer::Census(Census { epoch: self.state.epoch, drawn });
            }
        };
        let epoch = if draft.is_empty() { self.state.epoch } else { draft.frame.epoch };
        if done { Answer::Done(epoch) } else { Answer::Rejected(epoch) }
    }

    /// Hands out a block, and returns its first number.
    fn allocate(&mut self, sequence: SequenceId, count: u64, draft: &mut Draft) -> u64 {
        let next = self.sequences.entry(sequence).or_default();
        let first = std::mem::replace(next, next.saturating_add(count));
        Kind::Sequence.put(draft.batch, sequence.0, &(sequence, *next));
        draft.frame.events.extend(Rules::V7.hold().then_some(Event::Drawn(sequence, *next)));
        first
    }

    /// Blocks that were given under [`Rules::V3`] are in no frame. Nodes must hear of them before they say
    /// where a sequence stands, and a leader's mark comes before all else that it answers.
    fn untold_draws(&self) -> impl Iterator<Item = Event> {
        let State { drawn, schema, .. } = &self.state;
        let is_untold = |id| schema.catalog.sequences.contains_key(id) && !drawn.contains_key(id);
        let untold = self.sequences.iter().filter(move |(id, _)| is_untold(*id));
        untold.map(|(id, next)| Event::Drawn(*id, *next))
    }

    fn swap_catalog(
        &mut self,
        nonce: u64,
        expected: u64,
        delta: Arc<Delta>,
        draft: &mut Draft,
    ) -> bool {
        if expected != draft.catalog_version {
            return false;
        }
        draft.change_catalog(delta);
        if self.swaps.len() == REMEMBERED_SWAPS {
            self.swaps.pop_front();
        }
        self.swaps.push_back((nonce, draft.frame.epoch));
        Kind::Swaps.put(draft.batch, 0_u8, &self.swaps);
        true
    }

    fn seal(&mut self, draft: Draft, horizon: Epoch) -> Arc<Frame> {
        let Draft { mut frame, advances, batch, .. } = draft;
        let numbered = advances.values().enumerate();
        frame.digest = Digest::merge(numbered.flat_map(|(at, it)| repeat(at).zip(&it.digests)));
        frame.spans = advances.into_values().map(|advance| advance.span).collect();
        frame.events.splice(..0, self.state.lineage.mark_at(self.state.epoch).map(Event::Extends));
        frame.events.extend(self.move_horizon(horizon, batch));
        self.state.apply(&frame);
        self.counters.bytes += Kind::Frame.put(batch, frame.epoch.0, &frame) as u64;
        self.forget_backfills(batch);
        let checkpoint = self.counters.checkpoint;
        if checkpoint < self.state.horizon || frame.epoch.0 - checkpoint.0 >= CHECKPOINT_INTERVAL {
            Kind::Checkpoint.put(batch, 0_u8, &self.state);
            self.counters.checkpoint = frame.epoch;
        }
        if self.marks.back().is_none_or(|last| last.time + MARK_INTERVAL <= self.counters.clock) {
            self.mark(batch);
        }
        Arc::new(frame)
    }

    fn forget_backfills(&mut self, batch: &mut Batch) {
        let sources = &self.state.schema.sources;
        self.backfills.retain(|source, shards| {
            let pending = sources.get(source).is_some_and(|state| state.backfilled.is_none());
            for shard in shards.iter().filter(|_| !pending) {
                Kind::Backfill.delete(batch, backfill_id(*source, *shard));
            }
            pending
        });
    }

    /// A read at this epoch undoes what is past the cut, and also the prepares under the cut that
    /// are not yet resolved. So a shard's floor stays below those.
    fn mark(&mut self, batch: &mut Batch) {
        let mut floors: BTreeMap<_, _> =
            self.state.shards.iter().map(|(id, state)| (*id, state.position)).collect();
        let unresolved = self.state.shards.iter().flat_map(|(id, state)| {
            state.unresolved.iter().map(|unresolved| (*id, unresolved.prepare))
        });
        for (shard, prepare) in self.transactions.undecided().chain(unresolved) {
            let below = Position(prepare.0.saturating_sub(1));
            floors.entry(shard).and_modify(|floor| *floor = below.min(*floor));
        }
        floors.retain(|shard, floor| *floor > self.floors.get(shard).copied().unwrap_or_default());
        self.floors.extend(&floors);
        let (time, bytes) = (self.counters.clock, std::mem::take(&mut self.counters.bytes));
        let mark =
            Mark { epoch: self.state.epoch, time, bytes, floors: floors.into_iter().collect() };
        Kind::Mark.put(batch, mark.epoch.0, &mark);
        self.marks.push_back(mark);
    }

    fn move_horizon(&mut self, limit: Epoch, batch: &mut Batch) -> Option<Event> {
        let (mut horizon, mut floors) = (None, BTreeMap::new());
        while let Some(mark) = self.marks.pop_front_if(|mark| mark.epoch <= limit) {
            Kind::Mark.delete(batch, mark.epoch.0);
            floors.extend(mark.floors);
            horizon = Some(mark.epoch);
        }
        let horizon = horizon?;
        (self.state.horizon.0 + 1..=horizon.0).for_each(|epoch| Kind::Frame.delete(batch, epoch));
        Some(Event::Horizon(horizon, floors.into_iter().collect()))
    }
}

/// A node that starts is recovering until it says otherwise, however briefly it was away. Only a drained
/// node is ever forgotten, and it may be switched off at any moment, so it stays drained with its disk.
fn join(
    address: Address,
    (zone, role): (String, NodeRole),
    former: Option<NodeId>,
    draft: &mut Draft,
) -> bool {
    if draft.membership.shards().len() == 0 {
        return false;
    }
    if let Some(cache_node) = draft.membership.node_at(&address).filter(|it| !it.has_disk()) {
        draft.amend(Amendment::Retire(cache_node.id));
    }
    let known = draft.membership.node_at(&address);
    let id = known.map_or(draft.membership.next_node_id(), |member| member.id);
    let draining = known.map_or(former.is_some_and(|former| former < id), |it| it.draining);
    let state = NodeState::Recovering;
    draft.amend(Amendment::Member(Member { id, address, zone, state, draining, role }));
    true
}

fn join_as_cache(
    address: Address,
    zone: String,
    former: Option<NodeId>,
    draft: &mut Draft,
) -> Answer {
    let (next, state) = (draft.membership.next_node_id(), NodeState::Recovering);
    let id = former.unwrap_or(next);
    let member = Member { id, address, zone, state, draining: false, role: NodeRole::Cache };
    // An id that was given in epochs that are lost may be given again.
    match turnover::admit(&draft.membership, member).filter(|_| former < Some(next)) {
        Some(amendments) => {
            amendments.into_iter().for_each(|amendment| draft.amend(amendment));
            Answer::Admitted(draft.frame.epoch, id)
        }
        // The cluster has yet to be founded.
        None if next == NodeId(1) => Answer::Rejected(Epoch(0)),
        None => Answer::Unwanted,
    }
}

/// Rejected if there is no such shard, or it is too small to halve.
fn split(shard: ShardId, end: u32, draft: &mut Draft) -> bool {
    let Some(info) = draft.membership.shard(shard) else { return false };
    if info.splitting.is_some() || *info.hashes.end() != end {
        return true;
    }
    draft.membership.halve(shard).map(|order| draft.amend(order)).is_some()
}

/// A new shard enters the cut at the epoch that covers its birth, and at that very position.
fn add_child(parent: ShardId, birth: &Birth, position: Position, draft: &mut Draft) -> ShardId {
    let membership = &draft.membership;
    let parent = membership.shard(parent).expect("a report is from a known shard");
    assert_eq!(parent.splitting, Some(birth.split), "a shard splits only as it was told to");
    let voters = birth.voters.iter().filter_map(|voter| Some(membership.node_at(voter)?.id));
    let mut replicas: Vec<_> = voters.collect();
    replicas.sort_unstable();
    let child = parent.offspring(birth.split, replicas, position);
    draft.amend(Amendment::Shard(child));
    birth.split.child
}

/// Rejected if the other nodes are too few to take its replicas. For a cache node it is a goodbye.
fn drain(node: NodeId, draft: &mut Draft) -> bool {
    let membership = &draft.membership;
    let Some(member) = membership.node(node).cloned() else { return false };
    if !member.has_disk() {
        draft.amend(Amendment::Retire(node));
        return true;
    }
    let enough = membership.can_spare(node, |_| true);
    if enough && !member.draining {
        draft.amend(Amendment::Member(Member { draining: true, ..member }));
    }
    enough
}

/// Rejected if the node is down, since it may have been switched off for good.
fn keep(node: NodeId, draft: &mut Draft) -> bool {
    let member = draft.membership.node(node).filter(|_| draft.membership.is_live(node));
    let Some(member) = member.cloned() else { return false };
    if member.draining {
        draft.amend(Amendment::Member(Member { draining: false, ..member }));
    }
    true
}

fn backfill_id(source: SourceId, shard: ShardId) -> u64 {
    (u64::from(source.0) << 32) | u64::from(shard.0)
}

/// About `limit` bytes of the frames that follow `after`, if the store has the first of them.
pub(crate) fn stored_frames(
    store: &dyn Reader,
    after: Epoch,
    limit: usize,
) -> Result<Option<Frames>> {
    let frames: Frames = Kind::Frame.from(store, u128::from(after.0) + 1, limit)?;
    let following =
        frames.into_iter().zip(after.0..).take_while(|(it, before)| it.epoch.0 - 1 == *before);
    let page: Frames = following.map(|(frame, _)| frame).collect();
    Ok((!page.is_empty()).then_some(page))
}

#[cfg(test)]
mod tests;
