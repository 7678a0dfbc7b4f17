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
//! Invariant: a flight's page is exact at the flight's epoch, so sharing one changes no answer.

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

use super::fill::{Evaluated, Evaluator, Order, Piece};
use crate::cache::published::CacheHandle;
use crate::cache::tally::{Answer, Way};
use crate::dataflow::Page;
use crate::keep::Keeping;
use crate::keep::costs::Saving;
use crate::keep::policy::POPULAR;
use crate::key::Key;
use crate::maintain::inbox::Candidate;
use crate::render::{Overrides, render};
use crate::request::{At, Request, Served};
use crate::resident::resting::{LARGEST_SHARE, Resting, least_size};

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
pub struct Filled {
    epoch: Epoch,
    since: Epoch,
    /// With what it cost.
    page: SqlResult<(Arc<Page>, Saving)>,
    pub(super) way: Way,
    was_owed: bool,
    /// Until when it is worth waiting for it to become resident.
    let_in_by: Instant,
}

impl Filled {
    /// Appends the rows, and says what their fill cost.
    pub(super) fn write(
        self,
        request: &Request,
        out: &mut BytesMut,
    ) -> SqlResult<(Served, Saving)> {
        let (page, cost) = self.page?;
        Ok((Served { since: self.since, ..write(request, self.epoch, &page, out)? }, cost))
    }

    fn was_refused_as_a_miss(&self) -> bool {
        !self.was_owed && self.was_refused()
    }

    fn was_refused(&self) -> bool {
        self.page.as_ref().is_err_and(|error| error.state == SqlState::REFUSED)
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
}

impl Standing {
    pub fn new(is_owed: bool) -> Self {
        Self { is_owed: is_owed.into(), leads: false.into() }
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
    Parts {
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

    /// Whether a key is resident, or is being filled so as to be.
    pub fn has(&self, key: &Key) -> bool {
        self.turns.contains(key) || self.keeping.residents.contains(key)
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
            let way = filled.way;
            return Ok(Answer { served: filled.write(request, out)?.0, was_resident, way });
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
        match self.turn(request, key, is_owed) {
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
            if let Some((at, page)) = resident.parking.handed_out(epoch) {
                return Some(write(request, at, &page, out));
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
            Some((at, page)) => Some(write(request, at, &page, out)?),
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
    fn turn(&self, request: &Request, key: &Key, is_owed: bool) -> Option<Role<Key, Filled>> {
        let (policy, cache) = (&self.keeping.policy, request.cache);
        let is_passing = match request.at {
            At::Exactly(epoch) if is_owed || !self.is_recent(epoch) => true,
            _ if is_owed => false,
            _ if !cache.oversized.may_keep(key) => true,
            // Its direct fill has failed, but the next is unlikely to.
            _ if cache.fill_cost.is_always_at_hand() && self.keeping.is_thrifty_with(cache) => {
                policy.estimate(key.hash) < POPULAR
            }
            // Many keys, such as cursors, are never read again.
            _ if self.keeping.is_thrifty_with(cache) && policy.estimate(key.hash) < 2 => true,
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
        self.fill(request.cache, key, vec![claim], epoch, purpose).await.pop()
    }

    /// Some parts of the list `whole`, in order, at exactly `epoch`. Those that nobody is filling
    /// yet are filled together. One is None if its fill has come to nothing for another's sake.
    pub async fn read_parts(
        &self,
        request: &Request<'_>,
        whole: &Key,
        parts: &[(Row, Key)],
        epoch: Epoch,
    ) -> Vec<Option<Filled>> {
        let (policy, cache) = (&self.keeping.policy, request.cache);
        let usual = cache.fill_cost.usual_saving().shared_by(parts.len());
        let (mut claims, mut waits) = (Vec::new(), Vec::new());
        for (args, key) in parts {
            let reads = policy.record(key.hash);
            waits.push(match self.answers.join(&(key.clone(), epoch)) {
                Role::Passenger(passenger) => Some(passenger),
                Role::Leader(flight) => {
                    let keeps = usual.repays_keeping(reads) && policy.admits_copy(usual, reads, 0);
                    let turn = keeps.then(|| self.turn_to_keep(key, epoch)).flatten();
                    claims.push(Claim { key, args, flight, keeps: turn.is_some(), turn, reads });
                    None
                }
            });
        }
        // Its own come first, or two lists could each be waiting for a part that the other holds.
        let purpose = Purpose::Parts { is_exact: request.is_exact() };
        let mut own = self.fill(cache, whole, claims, epoch, purpose).await.into_iter();
        let mut all = Vec::with_capacity(parts.len());
        for wait in waits {
            all.push(match wait {
                Some(passenger) => passenger.wait(|_| true).await,
                None => own.next(),
            });
        }
        all
    }

    fn turn_to_keep(&self, key: &Key, epoch: Epoch) -> Option<Turn> {
        let turn = self.is_recent(epoch).then(|| self.turns.join(key))?.lead();
        turn.filter(|_| !self.keeping.residents.contains(key))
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
        let Some(turn) = self.turn_to_keep(key, epoch) else { return };
        let Some(flight) = self.answers.join(&(key.clone(), epoch)).lead() else { return };
        let (filler, cache, key) = (self.clone(), request.cache.clone(), key.clone());
        let args: Row = request.args.to_vec();
        self.keeping.host.spawn(async move {
            let claim =
                Claim { key: &key, args: &args, flight, turn: Some(turn), keeps: true, reads };
            filler.fill(&cache, &key, vec![claim], epoch, Purpose::Copy(saving)).await;
        });
    }

    /// Fills a resident key, with its state. Its readers who want that epoch meanwhile share the page.
    pub async fn fill_for_upkeep(
        &self,
        cache: &CacheHandle,
        (key, args): (&Key, &[Value]),
        epoch: Epoch,
    ) -> SqlResult<Evaluated> {
        let flight = self.answers.join(&(key.clone(), epoch)).lead();
        let (pieces, worth) = (&[Piece { key, args, has_state: true }], Worth::OneRead);
        let order = Order { cache, whole: key, pieces, epoch, worth, is_owed: true };
        let evaluated = self.evaluator.evaluate(&order).await?.pop().expect("it had one piece");
        if let Some(flight) = flight {
            let page = Ok((evaluated.page.clone(), evaluated.cost));
            flight.answer(Filled {
                epoch,
                page,
                since: evaluated.since,
                way: evaluated.way,
                was_owed: true,
                let_in_by: Instant::now(),
            });
            self.linger(vec![(Arc::new(flight), least_size(&evaluated.page) + key.heap_size())]);
        }
        Ok(evaluated)
    }

    /// Fills what has been claimed for a read of `whole`, and returns what came of each.
    async fn fill(
        &self,
        cache: &CacheHandle,
        whole: &Key,
        claims: Vec<Claim<'_>>,
        epoch: Epoch,
        purpose: Purpose,
    ) -> Vec<Filled> {
        // A second copy only saves a hop, so it can wait for better times.
        let is_popular = |claim: &Claim| claim.keeps && claim.reads >= POPULAR;
        let worth = match purpose {
            _ if claims.is_empty() => return Vec::new(),
            Purpose::Key { .. } if claims.iter().all(is_popular) => Worth::ManyReads,
            _ => Worth::OneRead,
        };
        let was_owed = matches!(purpose, Purpose::Key { is_owed: true, .. });
        let mut pieces = Vec::with_capacity(claims.len());
        for Claim { key, args, keeps, .. } in &claims {
            pieces.push(Piece { key, args, has_state: *keeps });
        }
        let (order, began) = (
            Order { cache, whole, pieces: &pieces, epoch, worth, is_owed: was_owed },
            Instant::now(),
        );
        let epochs = match purpose {
            Purpose::Key { is_exact: true, .. } | Purpose::Parts { is_exact: true } => {
                (epoch, self.keeping.residents.done())
            }
            _ => (epoch, epoch),
        };
        let evaluated = self.evaluator.evaluate(&order).await;
        let let_in_by = Instant::now() + began.elapsed() + OFFER_PATIENCE;
        let filled = |page, since, way| Filled { epoch, since, page, way, was_owed, let_in_by };
        let evaluated = match evaluated {
            Ok(evaluated) => evaluated,
            Err(error) => {
                let failed = filled(Err(error), epoch, Way::Filled);
                // Of several parts, any one may be to blame, so their other readers try for themselves.
                if let [claim] = &claims[..] {
                    claim.answer(&failed);
                }
                return vec![failed; claims.len()];
            }
        };
        let all: Vec<_> = evaluated
            .iter()
            .map(|it| filled(Ok((it.page.clone(), it.cost)), it.since, it.way))
            .collect();
        claims.iter().zip(&all).for_each(|(claim, filled)| claim.answer(filled));
        let concluded = claims.into_iter().zip(evaluated);
        self.linger(concluded.filter_map(|it| self.conclude(cache, it, epochs, purpose)).collect());
        all
    }

    /// Offers a fill if it deserves memory. Returns its flight and size, if that should linger.
    fn conclude(
        &self,
        cache: &CacheHandle,
        (claim, Evaluated { circuit, page, cost, .. }): (Claim, Evaluated),
        (epoch, began): (Epoch, Epoch),
        purpose: Purpose,
    ) -> Option<(Arc<AnswerFlight>, usize)> {
        let (key, args, keeps, policy) = (claim.key, claim.args, claim.keeps, &self.keeping.policy);
        let (flight, reads) = (Arc::new(claim.flight), policy.estimate(key.hash));
        let size = least_size(&page) + key.heap_size();
        let (saving, turn) = match purpose {
            Purpose::Copy(saving) => (saving, claim.turn),
            // A part may have turned out costlier than most, or have found readers meanwhile.
            Purpose::Parts { .. } if !keeps && circuit.is_some() && cost.repays_keeping(reads) => {
                (cost, self.turn_to_keep(key, epoch))
            }
            _ => (cost, claim.turn.filter(|_| keeps)),
        };
        let kept = circuit.zip(turn).filter(|_| policy.admits(saving, reads, size));
        let is_in_demand = reads > claim.reads || kept.is_none() && reads >= POPULAR;
        if let Some((circuit, turn)) = kept {
            let (keys, took) =
                (circuit.keys(&cache.definition.plan, args), cache.fill_cost.usual_time());
            let (cache, key, state) = (cache.clone(), key.clone(), Resting::new(circuit));
            let flight = Some(Box::new((turn, flight.clone())) as _);
            let candidate =
                Candidate { cache, key, epoch, began, state, keys, page, saving, flight };
            if candidate.size() > self.largest {
                candidate.cache.oversized.record_unkept(claim.key.clone(), candidate.size(), took);
            }
            self.keeping.inbox.offer(candidate);
        }
        // A resident result will not serve a snapshot that is older than it is.
        let is_needed_anyway = match purpose {
            Purpose::Key { is_owed, is_exact } => is_owed || is_exact,
            Purpose::Parts { is_exact } => is_exact,
            Purpose::Copy(_) => false,
        };
        (is_needed_anyway || is_in_demand || cost.is_costly()).then_some((flight, size))
    }

    /// Holds answers for their stragglers, as far as there is room.
    fn linger(&self, answers: Vec<(Arc<AnswerFlight>, usize)>) {
        let hold = |(flight, size): (_, usize)| {
            let kibibytes = u32::try_from(size.div_ceil(1024)).ok()?;
            Some((flight, self.room.clone().try_acquire_many_owned(kibibytes).ok()?))
        };
        let held: Vec<_> = answers.into_iter().filter_map(hold).collect();
        if !held.is_empty() {
            self.keeping.host.spawn(async move {
                sleep(LINGER).await;
                drop(held);
            });
        }
    }
}

impl Claim<'_> {
    fn answer(&self, filled: &Filled) {
        self.flight.answer(filled.clone());
        self.turn.iter().for_each(|turn| turn.answer(filled.clone()));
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

fn write(request: &Request, epoch: Epoch, page: &Page, out: &mut BytesMut) -> SqlResult<Served> {
    render(request, page, &Overrides::new(), out)?;
    Ok(Served { epoch, since: epoch, rows: page.rows as u64 })
}
