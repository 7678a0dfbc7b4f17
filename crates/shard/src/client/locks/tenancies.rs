//! This node's [`Tenancy`] for each kind of lock that it has at each shard, and the tasks that make their calls.
//!
//! Invariant: the tenancies' ranges of hashes are those of one membership, and a lock is in the
//! tenancy of its kind whose range has it.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxBuildHasher;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};
use tributary_epoch::{ClusterTime, Membership, ShardId, ShardInfo};
use tributary_host::Counter;
use tributary_schema::TableId;

use super::tenancy::{Kind, Outcome, Standing, Tenancy};
use crate::client::LockError;
use crate::client::route::{Leaders, Route};
use crate::locks::Lock;
use crate::locks::wire::{
    Answer, Ask, LockerId, MAX_LOCKS_PER_STEP, Pass, Question, Release, Stamp, Step,
};
use crate::messages::RollCall;

/// Between looks at whether a tenancy needs renewing or has no more use.
const TICK: Duration = Duration::from_millis(100);

/// Names one of this node's tenancies.
type Site = (ShardId, Kind);

pub(in crate::client) struct Tenancies {
    pub(super) leaders: Arc<Leaders>,
    pub(super) deadlocks: Counter,
    pub(super) takeovers: Counter,
    /// Wide searches for deadlocks take turns: those of waiters that hold no row, and those of the others.
    pub(super) searches: [tokio::sync::Mutex<()>; 2],
    /// It starts at random, so that an earlier boot's lockers are not taken for this one's.
    next_locker: AtomicU64,
    state: Mutex<State>,
}

struct State {
    membership: Arc<Membership>,
    by_site: BTreeMap<Site, Tenancy>,
    last_stamp: Stamp,
}

/// Who asks.
#[derive(Clone, Default)]
pub(super) struct Party {
    pub number: u64,
    pub standing: Arc<Standing>,
    /// See [`Ask::goes_first`].
    pub goes_first: bool,
    /// See [`Ask::takes_over`].
    pub takes_over: bool,
}

/// A question on its way to one shard. Dropping it gives up on the answer.
pub(super) struct Awaited<'a> {
    tenancies: &'a Tenancies,
    stamp: Stamp,
    answer: oneshot::Receiver<Outcome>,
}

impl Awaited<'_> {
    /// With the shard that gave it. `None` if the question has to be asked again, as after a split.
    pub async fn answer(&mut self) -> Result<Option<(ShardId, Answer)>, LockError> {
        (&mut self.answer).await.ok().transpose()
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        if !self.answer.is_terminated() {
            // A split may have taken it to another shard.
            self.tenancies.state.lock().by_site.values_mut().for_each(|it| it.forget(self.stamp));
        }
    }
}

impl State {
    fn stamp(&mut self) -> Stamp {
        self.last_stamp.0 += 1;
        self.last_stamp
    }

    /// For each site, the positions of its locks.
    fn place(&self, locks: &[Lock]) -> BTreeMap<Site, Vec<usize>> {
        let mut shares = BTreeMap::<_, Vec<_>>::new();
        for (at, lock) in locks.iter().enumerate() {
            let mut add = |shard| shares.entry((shard, Kind::of(&lock.name))).or_default().push(at);
            match lock.name.shard_hash() {
                Some(hash) => add(self.membership.shard_of(hash)),
                None => self.membership.shards().for_each(|shard| add(shard.id)),
            }
        }
        shares
    }

    fn sites_where(&self, holds: impl Fn(&Tenancy) -> bool) -> Vec<Site> {
        self.by_site.iter().filter(|(_, it)| holds(it)).map(|(site, _)| *site).collect()
    }
}

impl Tenancies {
    pub fn new(leaders: Arc<Leaders>) -> Arc<Self> {
        let (metrics, membership) = (leaders.host.metrics(), leaders.cluster.membership().clone());
        let state = State { membership, by_site: BTreeMap::new(), last_stamp: Stamp(0) };
        let this = Arc::new(Self {
            deadlocks: metrics
                .counter("tributary_deadlocks_total", "Waits that this node ended with 40P01."),
            takeovers: metrics.counter(
                "tributary_takeovers_total",
                "Rows that this node's transactions were handed before their last writes showed.",
            ),
            searches: Default::default(),
            next_locker: AtomicU64::new(leaders.host.random() >> 1),
            state: Mutex::new(state),
            leaders,
        });
        let asked = this.clone();
        this.leaders.host.on_request(move |_, RollCall(id), responder| {
            responder.reply(asked.state.lock().by_site.values().any(|it| it.id == Some(id)))
        });
        this
    }

    pub(super) fn new_party(&self) -> Party {
        Party { number: self.next_locker.fetch_add(1, Relaxed), ..Party::default() }
    }

    pub(super) fn id_of(&self, number: u64) -> LockerId {
        LockerId { node: self.leaders.cluster.node_id(), number }
    }

    /// Asks each shard a question about its share of `locks`, whose positions come with it.
    pub(super) fn ask_about(
        self: &Arc<Self>,
        party: &Party,
        (locks, since): (&[Lock], ClusterTime),
        question: fn(Vec<Lock>) -> Question,
    ) -> Result<Vec<(Vec<usize>, Awaited<'_>)>, LockError> {
        let mut state = self.state();
        let shares = state.place(locks);
        let is_hopeless = |site @ (shard, _): &Site| {
            self.leaders.check_reachable(*shard).is_err()
                || state.by_site.get(site).is_some_and(Tenancy::is_clogged)
        };
        if shares.keys().any(is_hopeless) {
            return Err(LockError::Unavailable);
        }
        let shares = shares.into_iter().map(|(site, positions)| {
            let share = question(positions.iter().map(|&at| locks[at].clone()).collect());
            (positions, self.send(&mut state, site, party, (share, since)))
        });
        Ok(shares.collect())
    }

    /// Asks the same of each tenancy's leader, if that is `chosen`.
    pub(super) fn ask_where(
        self: &Arc<Self>,
        party: &Party,
        question: Question,
        chosen: impl Fn(&Tenancy) -> bool,
    ) -> Vec<Awaited<'_>> {
        let (mut state, since) = (self.state(), self.leaders.cluster.now());
        let sites = state.sites_where(chosen).into_iter();
        sites.map(|site| self.send(&mut state, site, party, (question.clone(), since))).collect()
    }

    fn send(
        self: &Arc<Self>,
        state: &mut State,
        site: Site,
        party: &Party,
        question: (Question, ClusterTime),
    ) -> Awaited<'_> {
        if !state.by_site.contains_key(&site) {
            let info = state.membership.shard(site.0).expect("the lock was placed by it");
            self.adopt(state, site, Tenancy::new(Instant::now(), site, *info.hashes.end()));
        }
        let (stamp, answer) = Self::post(state, site, party, question);
        Awaited { tenancies: self, stamp, answer }
    }

    fn post(
        state: &mut State,
        site: Site,
        party: &Party,
        (question, since): (Question, ClusterTime),
    ) -> (Stamp, oneshot::Receiver<Outcome>) {
        let (stamp, (asker, answer)) = (state.stamp(), oneshot::channel());
        let tenancy = state.by_site.get_mut(&site).expect("the caller has seen to it");
        let Party { number: locker, goes_first, takes_over, .. } = *party;
        let ask =
            Ask { locker, stamp, since, last: tenancy.last, goes_first, takes_over, question };
        tenancy.ask(Instant::now(), ask, party.standing.clone(), asker);
        (stamp, answer)
    }

    /// Releases `locks`, or else all that the locker has. Each receipt ends when a leader has heard.
    pub(super) fn release(
        self: &Arc<Self>,
        locker: u64,
        locks: Option<&[Lock]>,
        is_in_doubt: bool,
    ) -> Vec<oneshot::Receiver<()>> {
        let mut state = self.state();
        let mut shares = Vec::new();
        match locks {
            None => {
                let sites = state.sites_where(|it| it.holds_for(locker));
                shares.extend(sites.into_iter().map(|site| (site, None)));
            }
            Some(locks) => {
                for (site, positions) in state.place(locks) {
                    let pick = |some: &[usize]| some.iter().map(|&at| locks[at].clone()).collect();
                    shares.extend(
                        positions.chunks(MAX_LOCKS_PER_STEP).map(|it| (site, Some(pick(it)))),
                    );
                }
            }
        }
        let (now, stamp, epoch) = (Instant::now(), state.stamp(), self.leaders.cluster.newest());
        let send = |(site, locks)| {
            let release = Release { locker, stamp, locks, epoch, is_in_doubt };
            Some(state.by_site.get_mut(&site)?.release(now, release))
        };
        shares.into_iter().filter_map(send).collect()
    }

    /// A hash of the shard at which a weak lock of `table` costs `locker` least: one that it has to do
    /// with anyway, or else one that this node leads.
    pub(super) fn place_for(&self, locker: u64, table: TableId) -> u32 {
        let (cluster, state) = (&self.leaders.cluster, self.state.lock());
        let membership = cluster.membership();
        let merit = |shard: &&ShardInfo| {
            let (site, leader) = ((shard.id, Kind::Rows), shard.replication.leader);
            (
                !cluster.is_stopped(shard.id),
                leader.is_some_and(|leader| membership.is_live(leader)),
                state.by_site.get(&site).is_some_and(|it| it.holds_for(locker)),
                leader == Some(cluster.node_id()),
                FxBuildHasher.hash_one((shard.id.0, table)),
            )
        };
        *membership.shards().max_by_key(merit).expect("a cluster has a shard").hashes.start()
    }

    /// One of the shards where `locker` has locked a row.
    pub(super) fn home_of(&self, locker: u64) -> Option<ShardId> {
        let state = self.state.lock();
        let homes = state
            .by_site
            .iter()
            .filter(|(site, it)| site.1 == Kind::Rows && it.vouches_for(locker));
        homes.map(|(site, _)| site.0).max_by_key(|shard| FxBuildHasher.hash_one((shard.0, locker)))
    }

    /// One for each shard where the party holds anything that needs proof, or with `has_tables`, anything at all.
    pub(super) fn passes(
        self: &Arc<Self>,
        party: &Party,
        has_tables: bool,
    ) -> Result<Vec<(ShardId, Pass)>, LockError> {
        let mut state = self.state();
        // Under the lock, so that each tenancy either still has its locks or has said so.
        let Standing { has_lost_rows, has_lost_advisory, .. } = &*party.standing;
        if has_lost_rows.load(SeqCst) || has_lost_advisory.load(SeqCst) {
            return Err(LockError::Lost);
        }
        let (locker, stamp, mut passes) = (party.number, state.stamp(), BTreeMap::new());
        let is_shown = if has_tables { Tenancy::holds_for } else { Tenancy::vouches_for };
        for (&(shard, kind), tenancy) in state.by_site.iter().filter(|it| is_shown(it.1, locker)) {
            let (is_awaited, last) = (tenancy.has_taken_over(locker), tenancy.last);
            let blank =
                Pass { rows: None, advisory: None, locker, stamp, has_tables, is_awaited, last };
            let pass = passes.entry(shard).or_insert(blank);
            match kind {
                Kind::Rows => pass.rows = tenancy.id,
                Kind::Advisory => pass.advisory = tenancy.id,
            }
        }
        Ok(passes.into_iter().collect())
    }

    /// Has a locker that waits for a whole table give back the shards that it has so far, and ask again,
    /// if that is all that keeps out `other`. Says whether it does.
    pub(super) fn give_way(&self, locker: u64, other: &Lock) -> bool {
        let tenancies = &mut self.state.lock().by_site;
        let waits = tenancies.values().filter_map(|tenancy| tenancy.wait_of(locker));
        let waits: Vec<_> = waits.map(|it| (it.stamp, it.question.locks()[0].clone())).collect();
        let Some((_, whole)) = waits.first().filter(|(_, it)| it.name.shard_hash().is_none())
        else {
            return false;
        };
        if tenancies.values().any(|tenancy| tenancy.keeps_out(locker, other, whole)) {
            return false;
        }
        for tenancy in tenancies.values_mut() {
            waits.iter().for_each(|(wait, _)| tenancy.forget(*wait));
        }
        true
    }

    /// Those of `lockers` that wait, each with when that began.
    pub(super) fn waits(&self, lockers: &BTreeSet<u64>) -> BTreeMap<u64, ClusterTime> {
        let state = self.state.lock();
        let waits = state.by_site.values().flat_map(Tenancy::waits);
        waits.filter(|it| lockers.contains(&it.locker)).map(|it| (it.locker, it.since)).collect()
    }

    /// Asks the leaders about every wait. That of a whole table may come once for each shard.
    pub(super) fn explain_waits(self: &Arc<Self>) -> Vec<(Ask, Awaited<'_>)> {
        let mut state = self.state();
        let waits =
            state.by_site.iter().flat_map(|(site, it)| it.waits().map(|it| (*site, it.clone())));
        let waits = Vec::from_iter(waits);
        let explain = |(site, wait): (Site, Ask)| {
            let (party, since) = (Party { number: wait.locker, ..Party::default() }, wait.since);
            (wait, self.send(&mut state, site, &party, (Question::Explain, since)))
        };
        waits.into_iter().map(explain).collect()
    }

    /// The least of what `look` finds in any tenancy.
    pub(super) fn least<T: Ord>(&self, look: impl Fn(&Tenancy) -> Option<T>) -> Option<T> {
        self.state.lock().by_site.values().filter_map(look).min()
    }

    /// With every split taken in that this node knows of.
    fn state(self: &Arc<Self>) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        let membership = self.leaders.cluster.membership();
        if membership.shards().len() > state.membership.shards().len() {
            state.membership = membership.clone();
            for site in state.sites_where(|_| true) {
                self.follow_splits(&mut state, site);
            }
        }
        state
    }

    fn follow_splits(self: &Arc<Self>, state: &mut State, site @ (shard, kind): Site) {
        let membership = state.membership.clone();
        let last = *membership.shard(shard).expect("no shard ever goes").hashes.end();
        let parent = state.by_site.get_mut(&site).expect("it was listed");
        let (before, now) = (parent.last, Instant::now());
        if last == before {
            return;
        }
        let heirs =
            membership.shards().filter(|it| (last + 1..=before).contains(it.hashes.start()));
        let heirs: Vec<_> =
            heirs.map(|it| (it.id, parent.bequeath(now, it.id, &it.hashes))).collect();
        parent.shrink(last);
        heirs.into_iter().for_each(|(child, tenancy)| self.adopt(state, (child, kind), tenancy));
    }

    fn adopt(self: &Arc<Self>, state: &mut State, site: Site, tenancy: Tenancy) {
        let (this, stirred) = (self.clone(), tenancy.stirred.clone());
        assert!(state.by_site.insert(site, tenancy).is_none(), "a site has one tenancy");
        self.leaders.host.spawn(async move {
            tokio::select! {
                biased;
                () = this.keep_calling(site, &stirred, false) => {}
                () = this.keep_calling(site, &stirred, true) => {}
                () = this.keep_up(site) => {}
            }
        });
    }

    /// Renews the tenancy when that is due, and removes it once it has no more use.
    async fn keep_up(self: &Arc<Self>, site: Site) {
        let (renewer, mut membership) = (self.new_party(), self.leaders.cluster.watch_membership());
        loop {
            tokio::select! {
                biased;
                Ok(()) = membership.changed() => {}
                () = sleep(TICK) => {}
            }
            let (mut state, now) = (self.state(), Instant::now());
            let tenancy = state.by_site.get_mut(&site).expect("only this task removes it");
            if !tenancy.tick(now, self.leaders.cluster.staleness()) {
                return drop(state.by_site.remove(&site));
            } else if tenancy.needs_renewal(now) {
                drop(Self::post(&mut state, site, &renewer, (Question::Confirm, ClusterTime(0))));
            }
        }
    }

    /// Brings the tenancy's steps to the leader, or `listens` for the answers that come later.
    async fn keep_calling(&self, site @ (shard, _): Site, stirred: &Notify, listens: bool) {
        let (node, mut route) = (self.leaders.cluster.node_id(), None);
        loop {
            let mut news = pin!(stirred.notified());
            news.as_mut().enable();
            let call = self.state.lock().by_site[&site].next_call(node, listens);
            let Some(exchange) = call else {
                news.await;
                continue;
            };
            let stream = (exchange.tenancy, exchange.reign);
            let weight = exchange.steps.iter().map(Step::weight).sum();
            let way = route.get_or_insert_with(|| Route::new(&self.leaders, shard, weight, 0));
            let Ok(heard) = way.call(exchange).await else { continue };
            // A route's timeout only grows, and a lease must not wait out a long one.
            route = None;
            let mut state = self.state.lock();
            let tenancy = state.by_site.get_mut(&site).expect("it outlasts its calls");
            tenancy.hear(Instant::now(), stream, heard);
        }
    }
}
