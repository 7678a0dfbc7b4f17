//! Answering a read on this node: from memory, from another reader's fill, or from one of its own.
//!
//! Two kinds of flight keep a herd to one fill for each epoch that its readers need.
//!
//! - A key's *answer* at one epoch is shared by all who want just that, whether for a snapshot, for a
//!   list or alone. If more readers are likely, it lingers for a moment after its fill.
//! - A key's *turn* is held by the one fill that may become resident, until the maintainer has dealt
//!   with it. Readers of the newest rows wait for that fill even if its epoch is too early for them:
//!   once it has been rolled forward it serves them all, and if it is not kept they share the next.
//!   They do not wait for a maintainer that is slow to take it.
//!
//! A reader whose key is resident is *owed* an answer. If it has to be filled all the same, because
//! the result is behind, that goes before all misses and is never refused for overload. The reader
//! takes the fill or the result, whichever is ready first.
//!
//! Invariant: a flight's listing is exact at the flight's epoch, so sharing one changes no answer.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::BytesMut;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tributary_epoch::Epoch;
use tributary_host::Bug;
use tributary_host::flights::{Flight, Flights, Passenger, Role};
use tributary_shard::Worth;
use tributary_value::{Row, SqlResult, SqlState, Value};

use super::fill::{Evaluated, Evaluator, Order};
use crate::cache::published::CacheHandle;
use crate::cache::tally::{Answer, Way};
use crate::circuit::dataflow::Listing;
use crate::circuit::maintain::inbox::Candidate;
use crate::circuit::resident::resting::{LARGEST_SHARE, Resting, least_size};
use crate::keep::Keeping;
use crate::keep::costs::Saving;
use crate::keep::policy::POPULAR;
use crate::key::Key;
use crate::render::render;
use crate::request::{At, Request, Served};

/// How long an answer that is in demand outlasts its fill.
const LINGER: Duration = Duration::from_millis(500);
/// Such answers may take this share of the budget beside it.
const LINGERING_SHARE: usize = 16;
/// Readers wait this long for a fill to be let in, and as long again as the fill took.
const OFFER_PATIENCE: Duration = Duration::from_millis(100);
/// If a resident key cannot be filled, its reader waits this much longer for its result to catch up.
const LAST_PATIENCE: Duration = Duration::from_secs(1);
/// A fill for an older snapshot is not kept. Every write would wait while it was rolled forward.
const MOST_EPOCHS_OLD: u64 = 256;

/// What came of one key's fill.
#[derive(Clone)]
struct Filled {
    epoch: Epoch,
    since: Epoch,
    listing: SqlResult<Arc<Listing>>,
    way: Way,
    was_owed: bool,
    /// Until when it is worth waiting for it to become resident.
    let_in_by: Instant,
}

impl Filled {
    fn was_refused_as_a_miss(&self) -> bool {
        !self.was_owed && self.was_refused()
    }

    fn was_refused(&self) -> bool {
        self.listing.as_ref().is_err_and(|error| error.state == SqlState::REFUSED)
    }
}

type AnswerFlight = Flight<(Key, Epoch), Filled>;
type Turn = Flight<Key, Filled>;

/// How a read stands, for whoever waits for it to see.
#[derive(Default)]
pub struct Standing {
    /// Its key has been found resident, here or at its owner.
    pub is_owed: AtomicBool,
    /// It has begun the one fill of its key that may be kept, for which others may be waiting.
    pub leads: AtomicBool,
    /// Its key is a cheap part of a list, which is kept only if several lists share it.
    pub is_cheap_part: bool,
}

impl Standing {
    pub fn new(is_owed: bool) -> Self {
        Self { is_owed: is_owed.into(), ..Self::default() }
    }
}

/// The duty to fill a key at one epoch.
struct Claim<'a> {
    key: &'a Key,
    args: &'a [Value],
    flight: AnswerFlight,
    turn: Option<Turn>,
    /// Whether it is meant to be kept.
    keeps: bool,
    /// How often it had been read by then.
    reads: u8,
}

/// Who a fill is for.
#[derive(Clone, Copy)]
enum Purpose {
    Key {
        is_owed: bool,
        is_exact: bool,
    },
    /// A copy of what could be had otherwise, which saves so much.
    Copy(Saving),
}

/// Answers reads on this node, from its memory or by filling their keys.
pub struct Filler {
    keeping: Arc<Keeping>,
    evaluator: Evaluator,
    answers: Flights<(Key, Epoch), Filled>,
    turns: Flights<Key, Filled>,
    /// In kibibytes, for the answers that linger.
    room: Arc<Semaphore>,
    /// The done epoch at which a reader last gave up waiting for the maintainer.
    stuck_at: AtomicU64,
    /// The most bytes that one result may take.
    largest: usize,
}

impl Filler {
    pub fn new(keeping: Arc<Keeping>, budget: usize) -> Self {
        let (answers, turns) = Default::default();
        let room = Arc::new(Semaphore::new(budget / LINGERING_SHARE / 1024));
        let (evaluator, stuck_at) = (Evaluator::new(keeping.clone()), AtomicU64::new(u64::MAX));
        Self { keeping, evaluator, answers, turns, room, stuck_at, largest: budget / LARGEST_SHARE }
    }

    /// Whether resident results show `epoch`, after a wait no longer than asking another node takes.
    /// Once one reader has waited in vain, no other does until the maintainer has moved on.
    pub async fn is_done_soon(&self, epoch: Epoch) -> bool {
        // A late maintainer delays no reader, so the bugs that make it late must also be waited for.
        if [Bug::MaintenanceDelayed, Bug::HitWaitsForEviction]
            .map(|it| self.keeping.host.has_bug(it))
            .contains(&true)
        {
            self.keeping.inbox.wait_done(epoch).await;
        }
        let (done, stuck_at) = (self.keeping.residents.done(), &self.stuck_at);
        if epoch <= done || stuck_at.load(Relaxed) == done.0 {
            return epoch <= done;
        }
        let patience = self.keeping.shards.health().patience();
        let is_done =
            Box::pin(timeout(patience, self.keeping.inbox.wait_done(epoch))).await.is_ok();
        if !is_done && self.keeping.cluster.newest() > done {
            stuck_at.store(done.0, Relaxed);
        }
        is_done
    }

    /// Answers at `epoch`, or later if the request allows that.
    pub async fn read_here(
        &self,
        request: &Request<'_>,
        key: &Key,
        epoch: Epoch,
        standing: &Standing,
        out: &mut BytesMut,
    ) -> SqlResult<Answer> {
        let residents = &self.keeping.residents;
        let mut was_resident =
            !residents.find(key).is_some_and(|it| residents.was_left_behind(&it));
        loop {
            if let Some(served) = self.read_resident(request, key, epoch, standing, out).await? {
                return Ok(Answer { served, was_resident, way: Way::Hit });
            }
            let is_owed = standing.is_owed.load(Relaxed);
            let may_catch_up = is_owed && !request.is_exact();
            let catching_up = async { Box::pin(self.catch_up(request, key, epoch, out)).await };
            let filled = tokio::select! {
                biased;
                Some(served) = catching_up, if may_catch_up => {
                    return Ok(Answer::hit(served?));
                }
                filled = self.fill_or_follow(request, key, epoch, standing, &mut was_resident) => filled,
            };
            let Some(filled) = filled.filter(|it| !(is_owed && it.was_refused_as_a_miss())) else {
                continue;
            };
            if may_catch_up && filled.was_refused() {
                let catching_up = self.catch_up(request, key, epoch, out);
                if let Ok(Some(served)) = Box::pin(timeout(LAST_PATIENCE, catching_up)).await {
                    return Ok(Answer::hit(served?));
                }
            }
            let Filled { epoch, since, listing, way, .. } = filled;
            let served = Served { since, ..write(request, epoch, &*listing?, out)? };
            return Ok(Answer { served, was_resident, way });
        }
    }

    /// None if the key has to be looked for again.
    async fn fill_or_follow(
        &self,
        request: &Request<'_>,
        key: &Key,
        fresh: Epoch,
        standing: &Standing,
        was_resident: &mut bool,
    ) -> Option<Filled> {
        let is_owed = standing.is_owed.load(Relaxed);
        match self.turn(request, key, standing) {
            // It has only just been let in.
            Some(Role::Leader(_)) if !is_owed && self.keeping.residents.contains(key) => None,
            Some(Role::Passenger(passenger)) if !request.is_exact() => {
                // A result that is only waiting to be let in is as good as resident.
                *was_resident &= passenger.is_answered();
                match follow(passenger, fresh).await {
                    Ok(filled) => filled,
                    Err(Stuck) => {
                        *was_resident = false;
                        Box::pin(self.share(request, key, fresh, None, standing)).await
                    }
                }
            }
            role => {
                *was_resident = false;
                self.share(request, key, fresh, role.and_then(Role::lead), standing).await
            }
        }
    }

    /// Answers from a resident result whenever that has caught up, or gives up once it is evicted.
    /// Its fill needs shards that the result may not.
    async fn catch_up(
        &self,
        request: &Request<'_>,
        key: &Key,
        epoch: Epoch,
        out: &mut BytesMut,
    ) -> Option<SqlResult<Served>> {
        let Keeping { residents, inbox, .. } = &*self.keeping;
        let mut steps = inbox.steps();
        while let Some(resident) = residents.find(key) {
            if let Some((at, listing)) = resident.parking.handed_out(epoch) {
                return Some(write(request, at, &listing, out));
            }
            if let Some(served) = residents.read(request, key, epoch, out) {
                return Some(Ok(served));
            }
            resident.parking.is_parked().then(|| inbox.want(&resident));
            steps.changed().await.ok()?;
        }
        None
    }

    /// Answers from a resident result, once that has caught up.
    async fn read_resident(
        &self,
        request: &Request<'_>,
        key: &Key,
        epoch: Epoch,
        standing: &Standing,
        out: &mut BytesMut,
    ) -> SqlResult<Option<Served>> {
        let Keeping { residents, inbox, .. } = &*self.keeping;
        let Some(resident) = residents.find(key) else { return Ok(None) };
        standing.is_owed.store(true, Relaxed);
        self.is_done_soon(epoch).await;
        let mut caught_up = None;
        if request.is_exact() && epoch < residents.done() {
            // It would catch up with a later epoch than this reader's, but that suits the next.
            resident.parking.is_parked().then(|| inbox.want(&resident));
        } else if resident.parking.is_parked() {
            caught_up = Box::pin(inbox.wake(resident.clone(), epoch)).await;
        }
        let served = match caught_up.filter(|(at, _)| !request.is_exact() || *at == epoch) {
            Some((at, listing)) => Some(write(request, at, &listing, out)?),
            None => match residents.read(request, key, epoch, out) {
                None => None,
                hit => return Ok(hit),
            },
        };
        // Or a result that is always a little behind would seem to be read by nobody.
        if resident.parking.is_parked() {
            resident.reads.record(residents.now());
        }
        Ok(served)
    }

    /// None for a fill that has no chance of being kept, and that nobody should queue behind.
    fn turn(&self, request: &Request, key: &Key, standing: &Standing) -> Option<Role<Key, Filled>> {
        let is_owed = standing.is_owed.load(Relaxed);
        let (policy, cache) = (&self.keeping.policy, request.cache);
        let is_passing = match request.at {
            At::Exactly(epoch) if is_owed || !self.is_recent(epoch) => true,
            _ if is_owed => false,
            _ if !cache.oversized.may_keep(key) => true,
            _ if standing.is_cheap_part && policy.record(key.hash) < POPULAR => true,
            // Its direct fill has failed, but the next is unlikely to.
            _ if cache.fill_cost.is_always_at_hand() && self.keeping.is_busy() => {
                policy.estimate(key.hash) < POPULAR
            }
            // Many keys, such as cursors, are never read again.
            _ if self.keeping.is_busy() && policy.estimate(key.hash) < 2 => true,
            _ => !policy.may_admit(cache, key.hash),
        };
        (!is_passing).then(|| self.turns.join(key))
    }

    fn is_recent(&self, epoch: Epoch) -> bool {
        epoch.0 + MOST_EPOCHS_OLD >= self.keeping.cluster.floor().0
    }

    /// Joins a fill at the first epoch that will do, or makes it. None if its leader has given up.
    async fn share(
        &self,
        request: &Request<'_>,
        key: &Key,
        fresh: Epoch,
        turn: Option<Turn>,
        standing: &Standing,
    ) -> Option<Filled> {
        let Keeping { cluster, residents, policy, .. } = &*self.keeping;
        let (is_owed, is_exact) = (standing.is_owed.load(Relaxed), request.is_exact());
        let epoch = fresh.max(request.earliest(cluster));
        let flight = match self.answers.join(&(key.clone(), epoch)) {
            Role::Leader(flight) => flight,
            Role::Passenger(passenger) => {
                let filled = passenger.wait(|_| true).await?;
                turn.inspect(|turn| turn.answer(filled.clone()));
                return Some(filled);
            }
        };
        let (keeps, reads) =
            (turn.is_some() && !residents.contains(key), policy.estimate(key.hash));
        standing.leads.store(keeps, Relaxed);
        let claim = Claim { key, args: request.args, flight, turn, keeps, reads };
        let purpose = Purpose::Key { is_owed, is_exact };
        Some(self.fill(request.cache, claim, epoch, purpose).await)
    }

    /// Starts to keep a key that can be had otherwise, without making any reader wait for it.
    pub fn adopt(
        self: &Arc<Self>,
        request: &Request,
        key: &Key,
        saving: Saving,
        reply_bytes: usize,
    ) {
        let policy = &self.keeping.policy;
        let reads = policy.estimate(key.hash);
        if !policy.admits_copy(saving, reads, reply_bytes) || !request.cache.oversized.may_keep(key)
        {
            return;
        }
        let epoch = request.cache.published.max(self.keeping.cluster.floor());
        let turn = self.turns.join(key).lead();
        let Some(turn) = turn.filter(|_| !self.keeping.residents.contains(key)) else { return };
        let Some(flight) = self.answers.join(&(key.clone(), epoch)).lead() else { return };
        let (filler, cache, key) = (self.clone(), request.cache.clone(), key.clone());
        let args: Row = request.args.to_vec();
        self.keeping.host.spawn(async move {
            let claim =
                Claim { key: &key, args: &args, flight, turn: Some(turn), keeps: true, reads };
            filler.fill(&cache, claim, epoch, Purpose::Copy(saving)).await;
        });
    }

    /// Fills a resident key, with its state. Its readers who want that epoch meanwhile share the listing.
    pub async fn fill_for_upkeep(
        &self,
        cache: &CacheHandle,
        (key, args): (&Key, &[Value]),
        epoch: Epoch,
    ) -> SqlResult<Evaluated> {
        let flight = self.answers.join(&(key.clone(), epoch)).lead();
        let (has_state, worth) = (true, Worth::OneRead);
        let order = Order { cache, key, args, epoch, has_state, worth, is_owed: true };
        let evaluated = self.evaluator.evaluate(&order).await?;
        if let Some(flight) = flight {
            let listing = Ok(evaluated.listing.clone());
            flight.answer(Filled {
                epoch,
                listing,
                since: evaluated.since,
                way: evaluated.way,
                was_owed: true,
                let_in_by: Instant::now(),
            });
            self.linger(Arc::new(flight), least_size(&evaluated.listing) + key.heap_size());
        }
        Ok(evaluated)
    }

    async fn fill(
        &self,
        cache: &CacheHandle,
        claim: Claim<'_>,
        epoch: Epoch,
        purpose: Purpose,
    ) -> Filled {
        let Claim { key, args, keeps: has_state, reads, .. } = claim;
        // A second copy only saves a hop, so it can wait for better times.
        let (is_owed, is_exact, is_popular) = match purpose {
            Purpose::Key { is_owed, is_exact } => {
                (is_owed, is_exact, has_state && reads >= POPULAR)
            }
            Purpose::Copy(_) => (false, false, false),
        };
        let worth = if is_popular { Worth::ManyReads } else { Worth::OneRead };
        let (began, done) =
            (Instant::now(), if is_exact { self.keeping.residents.done() } else { epoch });
        let order = Order { cache, key, args, epoch, has_state, worth, is_owed };
        let evaluated = self.evaluator.evaluate(&order).await;
        let (listing, since, way) = match &evaluated {
            Ok(it) => (Ok(it.listing.clone()), it.since, it.way),
            Err(error) => (Err(error.clone()), epoch, Way::Filled),
        };
        let let_in_by = Instant::now() + began.elapsed() + OFFER_PATIENCE;
        let filled = Filled { epoch, since, listing, way, was_owed: is_owed, let_in_by };
        claim.flight.answer(filled.clone());
        claim.turn.iter().for_each(|turn| turn.answer(filled.clone()));
        if let Ok(evaluated) = evaluated {
            self.conclude(cache, (claim, evaluated), (epoch, done), purpose);
        }
        filled
    }

    /// Offers a fill if it deserves memory, and has its answer linger if more readers are likely.
    fn conclude(
        &self,
        cache: &CacheHandle,
        (claim, Evaluated { circuit, keys, listing, cost, .. }): (Claim, Evaluated),
        (epoch, began): (Epoch, Epoch),
        purpose: Purpose,
    ) {
        let (key, policy) = (claim.key, &self.keeping.policy);
        let (flight, reads) = (Arc::new(claim.flight), policy.estimate(key.hash));
        let size = least_size(&listing) + key.heap_size();
        // A resident result will not serve a snapshot that is older than it is.
        let (saving, is_needed_anyway) = match purpose {
            Purpose::Copy(saving) => (saving, false),
            Purpose::Key { is_owed, is_exact } => (cost, is_owed || is_exact),
        };
        let kept = circuit.zip(claim.turn).filter(|_| policy.admits(saving, reads, size));
        let is_in_demand = reads > claim.reads || kept.is_none() && reads >= POPULAR;
        if let Some((circuit, turn)) = kept {
            let (state, flight) =
                (Resting::new(circuit), Some(Box::new((turn, flight.clone())) as _));
            let candidate = Candidate {
                cache: cache.clone(),
                key: key.clone(),
                epoch,
                began,
                state,
                keys,
                listing,
                saving,
                flight,
            };
            if candidate.size() > self.largest {
                let took = cache.fill_cost.usual_time();
                cache.oversized.record_unkept(key.clone(), candidate.size(), took);
            }
            self.keeping.inbox.offer(candidate);
        }
        if is_needed_anyway || is_in_demand || cost.is_costly() {
            self.linger(flight, size);
        }
    }

    /// Holds an answer for its stragglers, if there is room.
    fn linger(&self, flight: Arc<AnswerFlight>, size: usize) {
        let kibibytes = u32::try_from(size.div_ceil(1024)).unwrap_or(u32::MAX);
        if let Ok(room) = self.room.clone().try_acquire_many_owned(kibibytes) {
            self.keeping.host.spawn(async move {
                sleep(LINGER).await;
                drop((flight, room));
            });
        }
    }
}

/// A fill is too old for a reader, and the maintainer has not taken it in time.
struct Stuck;

/// Waits for the fill that has a key's turn. None once that is over, if it was of no use itself.
async fn follow(turn: Passenger<Filled>, fresh: Epoch) -> Result<Option<Filled>, Stuck> {
    match turn.clone().wait(|_| true).await {
        Some(filled) if filled.epoch < fresh => {
            timeout_at(filled.let_in_by, turn.wait(|_| false)).await.map_err(|_| Stuck)
        }
        filled => Ok(filled),
    }
}

fn write(
    request: &Request,
    epoch: Epoch,
    listing: &Listing,
    out: &mut BytesMut,
) -> SqlResult<Served> {
    render(request, listing, out)?;
    Ok(Served { epoch, since: epoch, rows: listing.rows as u64 })
}
