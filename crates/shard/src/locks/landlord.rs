//! All that one leader of a shard does about locks, as a function of what it is told.
//!
//! Its driver gives it [`Input`]s, shows it each write before proposing that, and carries out its
//! [`Output`]s. A shard with no tenancies needs no ticks, and its writes are not looked at.
//!
//! Invariant: nothing is granted in a table, and no write is let through that lacks a lock there,
//! while a tenancy that may hold locks in it has yet to claim them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use tributary_epoch::{Epoch, NodeId, Position, TransactionId};
use tributary_schema::{Catalog, TableId};

use super::handover::{is_sure, swapped};
use super::horizon::{Backlog, Horizon, Outlook};
use super::name::{Lock, LockName, Modes, Space};
use super::needs::{has_drawn_keys, needs, needs_of_table, supplanted};
use super::register::{Registration, Round, Rounds, TenancyId};
use super::table::{Granted, Owner, Table};
use super::tenant::{Supplanted, Tenant, Waiting};
use super::wire::{
    Answer, Ask, Blockage, Deletion, Exchange, Heard, LINGER, LockerId, Pass, Question, Rank,
    Reign, Release, Stamp, Step,
};
use crate::protocol::{Bar, Disturbance, Op, Verb};

const TICK: Duration = Duration::from_millis(50);

/// `C` is whatever the driver needs to reply to a call.
pub(crate) enum Input<'a, C> {
    /// The table may grow by `room` locks.
    Call {
        exchange: Exchange,
        room: usize,
        caller: C,
    },
    /// A write or a vote has been proposed, after it was [screened](Landlord::screen).
    Proposed,
    /// The oldest of those shows from this position on, or has failed.
    Replied(Option<Position>),
    /// The same for an [`Output::Log`], in its turn among them.
    Logged(Option<Position>),
    /// A write that has handed rows on has failed, or has to be proposed again.
    Faltered,
    /// Of each prepare that is decided, or has not taken its locks: whether it has committed.
    Ended(&'a dyn Fn(TransactionId) -> Option<bool>),
    /// This epoch has committed a transaction that prepared here.
    Committed(Epoch),
    /// The answer to an [`Output::Ask`] is no, or its node refuses the call.
    Disowned(TenancyId),
    /// A split has left the shard with the hashes through this one.
    Shrunk(u32),
    Tick {
        is_down: &'a dyn Fn(NodeId) -> bool,
    },
}

pub(crate) enum Output<C> {
    Reply(C, Heard),
    /// The call should be made again soon.
    Busy(C),
    /// The caller has heard from a later leader.
    Outdated(C),
    /// Whether this node still has this tenancy. It may have restarted.
    Ask(NodeId, TenancyId),
    /// Changes of the register, to be proposed at once. There may be none.
    Log(Vec<(TenancyId, Option<Registration>)>),
}

pub(crate) struct Landlord<C> {
    reign: Reign,
    /// The shard's last hash.
    last: u32,
    next_tenancy: u64,
    tenants: BTreeMap<TenancyId, Tenant<C>>,
    /// Those of all tenants, and whether one that is awaited has each.
    spaces: FxHashMap<Space, bool>,
    table: Table,
    horizon: Horizon,
    rounds: Rounds,
    /// What was asked of spaces that await claims.
    deferred: Vec<(Owner, Ask)>,
    /// The questions of those who wait to [catch up](Question::CatchUp).
    catching_up: Vec<(Owner, Ask)>,
    owed: Vec<Owed>,
    room: usize,
    /// The tenants that may have a call to reply to.
    stirred: BTreeSet<TenancyId>,
    outputs: Vec<Output<C>>,
    /// See [`Landlord::take_reopened`].
    reopened: Vec<(TableId, Epoch)>,
    last_tick: Instant,
}

/// An answer that is decided, and waits for the log.
struct Owed {
    tenancy: TenancyId,
    ask: Stamp,
    reach: u32,
    round: Round,
    grant: Option<Grant>,
    answer: Answer,
}

/// Locks on rows that their new holder will read.
struct Grant {
    /// `None` if the row is handed on.
    backlog: Option<Backlog>,
    rows: Vec<LockName>,
    /// What was [known](Horizon::known) when it began to wait, if it did.
    awaited_from: Option<(Position, Epoch)>,
    /// See [`Deletion::is_in_doubt`].
    is_in_doubt: bool,
}

impl Grant {
    fn deletions(&self, outlook: &Outlook) -> Vec<Deletion> {
        let deletion = |(row, by): (&LockName, Disturbance)| {
            let last = (outlook.last_deletion)(row, by);
            let may_have_been = self.is_in_doubt && by == Disturbance::Removal;
            let (position, epoch) = last.or(may_have_been.then(Default::default))?;
            let was_awaited = self.awaited_from.is_some_and(|it| position > it.0 || epoch > it.1);
            let is_in_doubt = last.is_none();
            let was_awaited = was_awaited || self.is_in_doubt;
            Some(Deletion { row: row.clone(), by, position, epoch, was_awaited, is_in_doubt })
        };
        let ways = |row| [(row, Disturbance::Removal), (row, Disturbance::Move)];
        self.rows.iter().flat_map(ways).filter_map(deletion).collect()
    }
}

/// What a leader finds when it begins.
pub(crate) struct Inheritance {
    pub register: BTreeMap<TenancyId, Registration>,
    pub visible: Position,
    pub last: u32,
}

impl<C> Landlord<C> {
    pub fn new(now: Instant, reign: Reign, found: Inheritance) -> Self {
        let tenants = found.register.iter().map(|(id, it)| (*id, Tenant::inherited(it, now)));
        let mut landlord = Self {
            reign,
            last: found.last,
            next_tenancy: reign.random,
            tenants: tenants.collect(),
            spaces: FxHashMap::default(),
            table: Table::default(),
            horizon: Horizon::new(found.visible),
            rounds: Rounds::default(),
            deferred: Vec::new(),
            catching_up: Vec::new(),
            owed: Vec::new(),
            room: 0,
            stirred: BTreeSet::new(),
            outputs: Vec::new(),
            reopened: Vec::new(),
            last_tick: now,
        };
        landlord.survey(now);
        landlord
    }

    /// Locks that are held or waited for.
    pub fn len(&self) -> usize {
        self.table.len()
    }

    /// `None` while it has nothing to do until the next call.
    pub fn next_tick(&self) -> Option<Instant> {
        (!self.tenants.is_empty() || !self.outputs.is_empty()).then(|| self.last_tick + TICK)
    }

    pub fn step(&mut self, now: Instant, input: Input<C>) {
        match input {
            Input::Call { exchange, room, caller } => {
                self.room = room;
                self.on_call(now, exchange, caller)
            }
            Input::Proposed => self.horizon.proposed(),
            Input::Replied(position) => self.horizon.replied(position),
            Input::Logged(position) => {
                self.horizon.replied(position);
                self.rounds.finish(position.is_some());
                self.evict(now);
            }
            Input::Faltered => self.table.handovers.forget_all(),
            Input::Ended(fate) => self.table.handovers.end_prepares(fate),
            Input::Committed(epoch) => self.horizon.raise(epoch),
            Input::Disowned(id) => {
                _ = self.tenants.entry(id).and_modify(|it| it.is_disowned = true)
            }
            Input::Shrunk(last) => self.shrink(last),
            Input::Tick { is_down } => self.tick(now, is_down),
        }
    }

    /// What has to be done now.
    pub fn take_outputs(&mut self, outlook: &Outlook) -> Vec<Output<C>> {
        for (owner, ask) in std::mem::take(&mut self.catching_up) {
            self.catch_up(owner, ask);
        }
        for owed in std::mem::take(&mut self.owed) {
            self.settle(owed, outlook);
        }
        if !self.owed.is_empty() && self.horizon.is_stuck() {
            self.rounds.next();
        }
        if let Some(changed) = self.rounds.start() {
            let state = |id| self.tenants.get(id).and_then(Tenant::registration);
            self.outputs.push(Output::Log(changed.iter().map(|id| (*id, state(id))).collect()));
            self.horizon.proposed();
        }
        for id in std::mem::take(&mut self.stirred) {
            let is_deferring = self.deferred.iter().any(|(owner, _)| owner.tenancy == id);
            let tenant = self.tenants.get_mut(&id).into_iter();
            let replies = tenant.flat_map(|it| it.stream.replies(is_deferring));
            self.outputs.extend(replies.map(|(caller, heard)| Output::Reply(caller, heard)));
        }
        std::mem::take(&mut self.outputs)
    }

    /// The tables whose strong locks have been given up, each with an epoch that shows all that its holder saw.
    pub fn take_reopened(&mut self) -> Vec<(TableId, Epoch)> {
        std::mem::take(&mut self.reopened)
    }

    /// Why a write may not be in the next proposal. If it may, later grants wait for it, unless it [hands on](super::handover)
    /// their rows. Says whether it does, which it can only if the log `will_run` it there, for the first time. For a `prepare`
    /// it says whether it could, even if that has none.
    pub fn screen(
        &mut self,
        (ops, pass): (&[Op], Option<Pass>),
        catalog: &Catalog,
        prepare: Option<TransactionId>,
        will_run: impl FnOnce() -> bool,
    ) -> Result<bool, Bar> {
        let [owner, advisory] = pass.map_or(Ok([None; 2]), |pass| self.check(pass))?;
        if self.tenants.is_empty() {
            self.horizon.touch_everything();
            return Ok(false);
        } else if owner.is_some_and(|owner| self.has_predecessor(owner, true)) {
            return Err(Bar::Held);
        }
        let serial = self.horizon.upcoming();
        let (has_tables, mut written) = (pass.is_some_and(|it| it.has_tables), Vec::new());
        let mut holder =
            owner.filter(|_| prepare.is_some() || ops.iter().any(|op| swapped(op).is_some()));
        for op in ops {
            let space = Space::Table(op.table);
            let is_new = || {
                matches!(op.verb, Verb::Insert { .. })
                    && catalog.tables.get(&op.table).is_some_and(|it| has_drawn_keys(it))
            };
            let Some(&is_awaited) = self.spaces.get(&space) else {
                written.push((LockName::whole(space), op));
                holder = holder.filter(|_| is_new());
                continue;
            };
            let Some((name, modes)) = needs(op, catalog) else { continue };
            let of_table = needs_of_table(op, &name, modes).filter(|_| !has_tables);
            if of_table.is_some_and(|lock| is_awaited || !self.table.is_free(owner, &lock)) {
                return Err(Bar::Held);
            }
            let lock = Lock { name, modes: Modes::passing(modes) };
            let may_pass = modes.is_empty()
                || owner.is_some_and(|owner| self.table.is_covered(owner, &lock))
                || !is_awaited && self.table.is_free(owner, &lock);
            if !may_pass {
                return Err(Bar::Held);
            }
            let read = Lock { modes: lock.modes.as_held(), ..lock };
            holder = holder.filter(|holder| self.table.is_covered(*holder, &read) || is_new());
            written.push((read.name, op));
        }
        if self.table.has_waiters() && !self.register_supplanted(ops, catalog) {
            return Err(Bar::Held);
        }
        written.iter().for_each(|(name, _)| self.horizon.touch(name, serial));
        for Owner { tenancy, locker } in [owner, advisory].into_iter().flatten() {
            self.tenant(tenancy).holders.entry(locker).and_modify(|it| it.wrote = serial);
        }
        let holder = holder.filter(|_| is_sure(ops, catalog) && will_run());
        self.hand_on(holder, written, prepare);
        Ok(holder.is_some())
    }

    /// Notes what a write leaves of the rows that it names. Only a sure write has a `holder`.
    fn hand_on(
        &mut self,
        holder: Option<Owner>,
        mut written: Vec<(LockName, &Op)>,
        prepare: Option<TransactionId>,
    ) {
        let holder = holder.map(|holder| (holder, self.rank_of(holder)));
        let (handovers, mut handed) = (&mut self.table.handovers, Vec::new());
        if let Some(holder) = holder {
            for (name, op) in written.extract_if(.., |(_, op)| swapped(op).is_some()) {
                handovers.add(&name, op, holder, prepare);
                handed.push(name);
            }
        }
        // Last, since a row that is deleted and inserted again is not the one that was waited for.
        let others = written.iter().filter(|(_, op)| !matches!(op.verb, Verb::Read { .. }));
        others.for_each(|(name, _)| handovers.forget(name));
        let granted = self.table.grant_around(&handed);
        self.grant(granted);
    }

    fn rank_of(&self, Owner { tenancy, locker }: Owner) -> Rank {
        let holder = self.tenants.get(&tenancy).and_then(|it| it.holders.get(&locker));
        holder.map_or(Rank(0), |it| it.rank)
    }

    /// Whether one that `owner` has taken over from still holds the row, or may yet claim it. For a write, it is enough
    /// that the other's is proposed.
    fn has_predecessor(&self, owner: Owner, is_for_a_write: bool) -> bool {
        let rank = self.rank_of(owner);
        let is_awaited = |name: &LockName| self.spaces.get(&name.space()) == Some(&true);
        rank > Rank(0)
            && (self.table.held_by(owner).any(is_awaited)
                || self.table.rivals(owner, is_for_a_write).any(|it| self.rank_of(it) < rank))
    }

    fn catch_up(&mut self, owner: Owner, ask: Ask) {
        if self.has_predecessor(owner, false) {
            return self.catching_up.push((owner, ask));
        }
        let taken = Vec::from_iter(ask.question.locks());
        self.owe_locks(owner, (ask.stamp, ask.question.reach()), (&taken, false), Vec::new());
    }

    /// Notes the waits for rows that `ops` delete and insert again, and says whether the log has them all.
    /// Only this leader will know how the write ends, so the next must know that it does not.
    fn register_supplanted(&mut self, ops: &[Op], catalog: &Catalog) -> bool {
        let rows = supplanted(ops, catalog, |row| self.table.waiters(row).next().is_some());
        let mut is_logged = true;
        for Owner { tenancy, locker } in rows.iter().flat_map(|row| self.table.waiters(row)) {
            let tenant = self.tenants.get_mut(&tenancy).expect("a tenant outlasts its waits");
            let Some(&Waiting { since, .. }) = tenant.waits.get(&locker) else { continue };
            if tenant.supplanted.get(&locker).is_none_or(|it| it.since != since) {
                tenant.supplanted.insert(locker, Supplanted { since, is_inherited: false });
                tenant.registered = self.rounds.note(tenancy);
            }
            is_logged &= self.rounds.is_done(tenant.registered);
        }
        is_logged
    }

    /// The owners that a pass speaks for: of rows, and of advisory locks.
    fn check(&self, pass: Pass) -> Result<[Option<Owner>; 2], Bar> {
        let Pass { rows, advisory, locker, stamp, last, .. } = pass;
        if last > self.last {
            return Err(Bar::Moved);
        }
        let check = |tenancy| self.check_holder(Owner { tenancy, locker }, stamp);
        Ok([rows.map(check).transpose()?, advisory.map(check).transpose()?])
    }

    /// Whether it still holds all that it did at `stamp`.
    fn check_holder(&self, Owner { tenancy, locker }: Owner, stamp: Stamp) -> Result<Owner, Bar> {
        let tenant = self.tenants.get(&tenancy).filter(|it| it.ending.is_none());
        match tenant.ok_or(Bar::Lost)? {
            Tenant { is_awaited: true, .. } => Err(Bar::Held),
            tenant if tenant.holders.get(&locker).is_some_and(|it| it.since <= stamp) => {
                Ok(Owner { tenancy, locker })
            }
            _ => Err(Bar::Lost),
        }
    }

    fn tenant(&mut self, id: TenancyId) -> &mut Tenant<C> {
        self.tenants.get_mut(&id).expect("a tenant outlasts its locks and its questions")
    }

    fn on_call(&mut self, now: Instant, exchange: Exchange, caller: C) {
        if exchange.reign.term > self.reign.term {
            return self.outputs.push(Output::Outdated(caller));
        } else if exchange.last < self.last {
            // This leader has yet to apply a split.
            return self.outputs.push(Output::Busy(caller));
        }
        let Some(id) = exchange.tenancy else { return self.open(now, exchange.node, caller) };
        let Some(tenant) = self.tenants.get_mut(&id) else {
            return self.outputs.push(Output::Reply(caller, Heard::Ended));
        };
        (tenant.silence, tenant.is_disowned) = (Duration::ZERO, false);
        if tenant.ending.is_some() {
            // If this leader is deposed before it has logged that, the tenancy goes on.
            return self.outputs.push(Output::Busy(caller));
        } else if exchange.reign != self.reign {
            return self.outputs.push(Output::Reply(caller, Heard::NewReign(self.reign)));
        }
        self.stirred.insert(id);
        for step in tenant.stream.receive(now, exchange, caller) {
            if self.tenant(id).ending.is_none() {
                self.take_step(now, id, step);
            }
        }
    }

    fn open(&mut self, now: Instant, node: NodeId, caller: C) {
        if self.tenants.is_empty() {
            self.last_tick = now;
        }
        self.next_tenancy = self.next_tenancy.wrapping_add(1);
        let tenancy = TenancyId(self.next_tenancy);
        self.tenants.insert(tenancy, Tenant::new(node));
        self.outputs.push(Output::Reply(caller, Heard::Opened { reign: self.reign, tenancy }));
    }

    fn take_step(&mut self, now: Instant, tenancy: TenancyId, step: Step) {
        match step {
            // Two claims clash only if a release is on its way for one of them.
            Step::Claim { locker, since, rank, locks } => {
                for lock in locks.iter().filter(|it| it.name.shard_hash() <= Some(self.last)) {
                    self.table.take(Owner { tenancy, locker }, lock);
                }
                self.tenant(tenancy).note_holder(locker, since, rank);
            }
            Step::Claimed(_) => {
                self.tenant(tenancy).is_awaited = false;
                self.survey(now);
            }
            Step::Ask(ask) if ask.last > self.last && ask.question.reach() > self.last => {}
            Step::Ask(ask) => self.ask(now, Owner { tenancy, locker: ask.locker }, ask),
            Step::Release(release) => self.release(now, tenancy, release),
            Step::Leave => self.end(tenancy),
        }
    }

    fn ask(&mut self, now: Instant, owner: Owner, ask: Ask) {
        let spaces: BTreeSet<_> = ask.question.locks().iter().map(|it| it.name.space()).collect();
        if spaces.iter().any(|space| self.spaces.get(space) == Some(&true)) {
            return self.deferred.push((owner, ask));
        }
        if matches!(ask.question, Question::Wait(_) | Question::Try(_)) {
            let Some(room) = self.room.checked_sub(ask.question.locks().len()) else {
                return self.answer(owner.tenancy, ask.stamp, Answer::Full);
            };
            self.room = room;
            spaces.into_iter().for_each(|space| self.enter(now, owner.tenancy, space));
        }
        let (stamp, reach) = (ask.stamp, ask.question.reach());
        match ask.question {
            Question::Wait(lock) => {
                let mut granted = self.table.release(owner, Some(&[]));
                let waiting =
                    Waiting { since: ask.since, known: self.horizon.known(), is_queued: false };
                self.tenant(owner.tenancy).waits.insert(owner.locker, waiting);
                granted.extend(self.table.wait(owner, lock, stamp, ask.takes_over));
                if ask.goes_first {
                    granted.extend(self.table.promote(owner, stamp));
                }
                self.grant(granted);
                self.tenant(owner.tenancy)
                    .waits
                    .entry(owner.locker)
                    .and_modify(|it| it.is_queued = true);
            }
            Question::Try(locks) => {
                let busy = self.busy_among(owner, &locks);
                let free = locks.iter().enumerate().filter(|it| busy.binary_search(&it.0).is_err());
                let taken: Vec<_> = free.map(|(_, lock)| lock).collect();
                taken.iter().for_each(|lock| self.table.take(owner, lock));
                self.owe_locks(owner, (stamp, reach), (&taken, ask.takes_over), busy);
            }
            Question::Peek(locks) => {
                self.owe_locks(owner, (stamp, reach), (&[], false), self.busy_among(owner, &locks))
            }
            Question::CatchUp(_) => self.catch_up(owner, ask),
            Question::Confirm => {
                let (tenancy, round, answer) = (owner.tenancy, self.rounds.next(), Answer::Done);
                self.owed.push(Owed { tenancy, ask: stamp, reach, round, grant: None, answer });
            }
            Question::Explain => self.answer(owner.tenancy, stamp, self.explain(owner)),
            Question::Promote(wait) => {
                let granted = self.table.promote(owner, wait);
                self.grant(granted);
                self.answer(owner.tenancy, stamp, Answer::Done);
            }
        }
    }

    /// Of those that have been put off.
    fn forget_questions(&mut self, is_meant: impl Fn(Owner, &Ask) -> bool) {
        for questions in [&mut self.deferred, &mut self.catching_up] {
            questions.retain(|(owner, ask)| !is_meant(*owner, ask));
        }
    }

    fn busy_among(&self, owner: Owner, locks: &[Lock]) -> Vec<usize> {
        (0..locks.len()).filter(|&at| !self.table.is_free(Some(owner), &locks[at])).collect()
    }

    fn explain(&self, owner: Owner) -> Answer {
        let Some((wait, by, is_by_queue)) = self.table.explain(owner) else { return Answer::Done };
        let id = |it: Owner| LockerId { node: self.tenants[&it.tenancy].node, number: it.locker };
        let (lock, by) = (wait.lock.clone(), by.into_iter().map(id).collect());
        Answer::Blocked(Blockage { wait: wait.stamp, lock, by, is_by_queue })
    }

    fn enter(&mut self, now: Instant, tenancy: TenancyId, space: Space) {
        if self.tenant(tenancy).spaces.insert(space, now).is_none() {
            self.spaces.entry(space).or_default();
            self.tenant(tenancy).registered = self.rounds.note(tenancy);
        }
    }

    fn release(&mut self, now: Instant, tenancy: TenancyId, release: Release) {
        let Release { locker, stamp, locks, epoch, is_in_doubt } = release;
        let owner = Owner { tenancy, locker };
        self.forget_questions(|asker, _| asker == owner);
        self.tenant(tenancy).waits.remove(&locker);
        // After a split, a wait is released before it is asked for again.
        self.tenant(tenancy).supplanted.retain(|of, it| *of != locker || it.is_inherited);
        self.horizon.raise(epoch);
        if is_in_doubt {
            self.horizon.doubt_all();
        }
        if let Some(holder) = self.tenant(tenancy).holders.get_mut(&locker) {
            holder.since = stamp;
            let wrote = holder.wrote;
            // The holders of a table's weak locks have nothing to hand on to each other.
            let touch = |name: &LockName| {
                if name.needs_proof() {
                    self.horizon.touch(name, wrote)
                }
            };
            match &locks {
                Some(locks) => locks.iter().map(|lock| &lock.name).for_each(touch),
                None => self.table.held_by(owner).for_each(touch),
            }
        }
        self.reopen(now, owner, locks.as_deref());
        let granted = self.table.release(owner, locks.as_deref());
        self.grant(granted);
        if self.table.held_by(owner).next().is_none() {
            self.tenant(tenancy).holders.remove(&locker);
        }
    }

    /// Before `owner` gives up `locks`, or else all. Their tables stay in the register a while, for the next leader's sake.
    fn reopen(&mut self, now: Instant, owner: Owner, locks: Option<&[Lock]>) {
        let tables: Vec<_> = match locks {
            Some(locks) => {
                let held = |lock: &Lock| {
                    lock.name.whole_table().filter(|_| self.table.is_covered(owner, lock))
                };
                locks.iter().filter_map(held).collect()
            }
            None => self.table.held_by(owner).filter_map(LockName::whole_table).collect(),
        };
        for table in tables {
            self.tenant(owner.tenancy).spaces.entry(Space::Table(table)).and_modify(|it| *it = now);
            self.reopened.push((table, self.horizon.known().1));
        }
    }

    fn grant(&mut self, granted: Granted) {
        for (owner, wait) in granted {
            let reach = wait.lock.name.shard_hash().unwrap_or(u32::MAX);
            self.owe_locks(
                owner,
                (wait.stamp, reach),
                (&[&wait.lock], wait.takes_over),
                Vec::new(),
            );
        }
    }

    /// A write that only waits for its turn reads nothing, so it need not wait for earlier ones to show,
    /// unless one of those may have put another row in the place of its own.
    fn owe_locks(
        &mut self,
        owner: Owner,
        (ask, reach): (Stamp, u32),
        (taken, takes_over): (&[&Lock], bool),
        busy: Vec<usize>,
    ) {
        let Owner { tenancy, locker } = owner;
        let row = taken.last().filter(|_| takes_over);
        let handed = row.and_then(|row| self.table.handovers.get(&row.name)).cloned();
        let rank = handed.as_ref().map(|it| it.rank);
        let (position, epoch, deletions) = Default::default();
        let was_queued = self.tenant(tenancy).waits.get(&locker).is_some_and(|it| it.is_queued);
        let answer = Answer::Locks { busy, position, epoch, deletions, handed, was_queued };
        if taken.is_empty() {
            return self.answer(tenancy, ask, answer);
        }
        let tenant = self.tenant(tenancy);
        let waiting = tenant.waits.remove(&locker);
        let is_this_wait = |it: &Supplanted| waiting.is_some_and(|wait| wait.since == it.since);
        let supplanted = tenant.supplanted.get(&locker).copied().filter(is_this_wait);
        let read = taken.iter().filter(|lock| !lock.modes.is_passing() || supplanted.is_some());
        let read: Vec<_> = read.map(|lock| &lock.name).collect();
        let backlog =
            (!read.is_empty()).then(|| rank.is_none().then(|| self.horizon.backlog(&read)));
        let tenant = self.tenant(tenancy);
        tenant.note_holder(locker, ask, rank.unwrap_or_default());
        let round = tenant.registered;
        let (rows, awaited_from) =
            (read.into_iter().cloned().collect(), waiting.map(|it| it.known));
        let is_in_doubt = supplanted.is_some_and(|it| it.is_inherited);
        let grant = backlog.map(|backlog| Grant { backlog, rows, awaited_from, is_in_doubt });
        self.owed.push(Owed { tenancy, ask, reach, round, grant, answer });
    }

    /// Gives an answer if it can, and otherwise goes on owing it.
    fn settle(&mut self, mut owed: Owed, outlook: &Outlook) {
        if self.tenant(owed.tenancy).ending.is_some() {
            return;
        } else if !self.rounds.is_done(owed.round) {
            return self.owed.push(owed);
        }
        if let (Some(grant), Answer::Locks { position, epoch, deletions, .. }) =
            (&owed.grant, &mut owed.answer)
        {
            if let Some(backlog) = &grant.backlog {
                let Some(shown) = self.horizon.shows(backlog, outlook) else {
                    return self.owed.push(owed);
                };
                (*position, *epoch) = shown;
            }
            *deletions = grant.deletions(outlook);
        }
        self.answer(owed.tenancy, owed.ask, owed.answer);
    }

    fn answer(&mut self, tenancy: TenancyId, ask: Stamp, answer: Answer) {
        self.tenant(tenancy).stream.answer(ask, answer);
        self.stirred.insert(tenancy);
    }

    /// The child's register is the parent's as of the split. So a grant that was not told by then
    /// may be unknown to the child's leader, and is never told.
    fn shrink(&mut self, last: u32) {
        if std::mem::replace(&mut self.last, last) == last {
            return;
        }
        self.owed.retain(|owed| owed.reach <= last);
        self.forget_questions(|_, ask| ask.question.reach() > last);
        self.table.handovers.forget_all();
        let granted = self.table.shrink(last);
        self.grant(granted);
        for (&tenancy, tenant) in &mut self.tenants {
            let holds = |locker| self.table.held_by(Owner { tenancy, locker }).next().is_some();
            tenant.holders.retain(|locker, _| holds(*locker));
        }
    }

    fn tick(&mut self, now: Instant, is_down: &dyn Fn(NodeId) -> bool) {
        // While this leader was paused, it could not have heard anyone.
        let passed = (now - std::mem::replace(&mut self.last_tick, now)).min(4 * TICK);
        self.rounds.retry();
        self.table.handovers.tick();
        let mut lapsed = Vec::new();
        for (&id, tenant) in self.tenants.iter_mut().filter(|(_, it)| it.ending.is_none()) {
            self.outputs.extend(tenant.stay_silent(passed).then_some(Output::Ask(tenant.node, id)));
            self.stirred.extend(tenant.stream.tick(now).then_some(id));
            lapsed.extend(tenant.has_lapsed(is_down(tenant.node)).then_some(id));
        }
        lapsed.into_iter().for_each(|id| self.end(id));
        self.leave_unused_spaces(now);
    }

    fn leave_unused_spaces(&mut self, now: Instant) {
        let mut has_left = false;
        for (&id, tenant) in self.tenants.iter_mut().filter(|(_, it)| !it.is_awaited) {
            tenant.spaces.retain(|&space, used| {
                if now >= *used + LINGER && self.table.is_used(space, id) {
                    *used = now;
                } else if now >= *used + LINGER {
                    self.rounds.note(id);
                    has_left = true;
                    return false;
                }
                true
            });
        }
        if has_left {
            self.survey(now);
        }
    }

    fn end(&mut self, id: TenancyId) {
        self.tenant(id).ending = Some(self.rounds.note(id));
    }

    /// Frees the locks of tenancies whose ends are logged.
    fn evict(&mut self, now: Instant) {
        let has_ended = |it: &Tenant<C>| it.ending.is_some_and(|round| self.rounds.is_done(round));
        let ended = self.tenants.iter().filter(|(_, tenant)| has_ended(tenant));
        for id in ended.map(|(id, _)| *id).collect::<Vec<_>>() {
            let tenant = self.tenant(id);
            if tenant.is_awaited || !tenant.holders.is_empty() {
                self.horizon.doubt_all();
            }
            // One of its lockers may be granted what another had, until that has gone too.
            while let Some(owner) = { self.table.owners(id).next() } {
                self.reopen(now, owner, None);
                let granted = self.table.release(owner, None);
                self.grant(granted);
            }
            self.owed.retain(|owed| owed.tenancy != id);
            self.forget_questions(|owner, _| owner.tenancy == id);
            self.table.handovers.forget_all();
            let callers =
                self.tenants.remove(&id).into_iter().flat_map(|it| it.stream.into_callers());
            self.outputs.extend(callers.map(|caller| Output::Reply(caller, Heard::Ended)));
            self.survey(now);
        }
    }

    /// Works out `spaces` again, and takes up what was deferred, in the order in which it was first asked.
    fn survey(&mut self, now: Instant) {
        self.spaces.clear();
        for tenant in self.tenants.values() {
            for space in tenant.spaces.keys() {
                *self.spaces.entry(*space).or_default() |= tenant.is_awaited;
            }
        }
        let mut deferred = std::mem::take(&mut self.deferred);
        deferred.sort_by_key(|(_, ask)| ask.since);
        deferred.into_iter().for_each(|(owner, ask)| self.ask(now, owner, ask));
    }
}
