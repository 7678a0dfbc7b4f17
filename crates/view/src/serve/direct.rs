//! The short way: answering from a [page](crate::page), or by running the key's [program](crate::program) on the spot.
//!
//! If a key's sources are all at hand, in this node's mirrors and replicas, its program takes less than asking its owner
//! would, or sharing the fill. So it is written straight into the reply, which may be kept as a page. If a few source keys
//! are elsewhere, a [busy](crate::keep) node fetches those in one call, and runs the program again.
//!
//! Whatever cannot be done so takes the general way, which also reports any error of the query's. So does each read that is to
//! give its key a circuit, unless the node is busy.
//!
//! Invariant: a run never waits, and takes a bounded number of steps. It appends a whole result that is exact at one
//! epoch, or nothing. A key that has a page or a circuit waits for no turn.

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures::FutureExt;
use tokio::time::timeout;
use tributary_epoch::Epoch;
use tributary_host::flights::{Flights, Role};
use tributary_host::{Bug, Counter};
use tributary_shard::{ReadClass, Work, Worth};
use tributary_value::{Meter, SqlResult};

use super::at_hand::{AtHand, Fetched};
use super::filler::Filler;
use crate::cache::published::Published;
use crate::cache::tally::{Answer, Way};
use crate::keep::Keeping;
use crate::keep::costs::{MOST_DIRECT_STEPS, Price, Saving, Took};
use crate::keep::policy::POPULAR;
use crate::key::Key;
use crate::page::{Doubted, Found, Made, patch};
use crate::program::{Machine, Table};
use crate::render::render_table;
use crate::request::{Request, Served};
use crate::settling::since;

/// About what it costs to leave the path of hits and queue for a turn, with the refusals and retries that come of it.
const A_TURN: Duration = Duration::from_micros(40);
/// A program that takes longer costs several hops. If it lacks a source key, it is better run once, by its key's owner.
const LIGHT_FILL: Duration = Duration::from_micros(200);
/// A read fetches no more often than this.
const MOST_FETCHES: usize = 6;
/// It waits no longer for another reader's page, which may be held up by a shard that only that one's epoch needs.
const PATIENCE: Duration = Duration::from_millis(500);

pub struct Direct {
    pub(super) keeping: Arc<Keeping>,
    /// For a key that has earned a circuit.
    filler: Arc<Filler>,
    /// By hash, the keys for which some reader is fetching. The rest of a herd waits for the page that it makes.
    fetching: Flights<u64, ()>,
    fills: Counter,
    patches: Counter,
}

/// One read of one key, at `epoch` or later.
#[derive(Clone, Copy)]
pub struct Read<'a> {
    pub request: &'a Request<'a>,
    pub key: &'a Key,
    pub epoch: Epoch,
}

/// What a key has that could not answer.
#[derive(Clone, Copy, PartialEq)]
pub enum Has {
    Nothing,
    Page,
    /// The same, and no reader is asking.
    UnreadPage,
}

/// Why a run has not answered.
enum Failure {
    /// Some source keys are on other nodes.
    Lacks,
    Other,
}

impl Direct {
    pub fn new(keeping: Arc<Keeping>, filler: Arc<Filler>) -> Self {
        let counter = |name, help| keeping.host.metrics().counter(name, help);
        let fills = counter(
            "tributary_direct_fills_total",
            "Reads answered by running their cache's program on the spot.",
        );
        let patches = counter(
            "tributary_patched_pages_total",
            "Reads answered with a kept reply, of which some fields were read again.",
        );
        Self { keeping, filler, fetching: Flights::default(), fills, patches }
    }

    /// Appends the result if a page has it, or a circuit that is not to make way for one.
    #[inline]
    pub fn read_kept(&self, read: Read, out: &mut BytesMut) -> Result<Answer, Has> {
        let (Keeping { pages, residents, .. }, Read { request, key, epoch }) =
            (&*self.keeping, read);
        let has = match self.read_page(read, out) {
            Ok(served) => return Ok(Answer::hit(served)),
            Err(has) => has,
        };
        let prefers_pages = self.keeping.prefers_pages(request.cache) && !request.is_exact();
        let served =
            residents.read_if(|it| !prefers_pages || it.is_needed(), (request, key), epoch, out);
        let served = served.ok_or(has)?;
        if has == Has::Page && !request.is_exact() {
            pages.remove(key.hash);
        }
        Ok(Answer::hit(served))
    }

    #[inline]
    fn read_page(&self, read: Read, out: &mut BytesMut) -> Result<Served, Has> {
        let (Keeping { pages, residents, cluster, .. }, Read { request, key, epoch }) =
            (&*self.keeping, read);
        if !request.cache.shelves.was_used() {
            return Err(Has::Nothing);
        }
        self.keeping.stamp_frames(epoch);
        match pages.read((request, key), (epoch, residents.now()), cluster, out) {
            Found::Exact(served) => Ok(served),
            Found::Doubted(doubted) => self.patch(read, doubted, out).ok_or(Has::Page),
            Found::Stale => Err(Has::Page),
            Found::Absent => Err(Has::Nothing),
        }
    }

    fn patch(&self, read: Read, mut doubted: Doubted, out: &mut BytesMut) -> Option<Served> {
        let (Keeping { host, cluster, shards, pages, .. }, start) = (&*self.keeping, out.len());
        if host.has_bug(Bug::PatchMissed) {
            doubted.slots.pop();
        }
        let at = if host.has_bug(Bug::SlotRunsAhead) { cluster.newest() } else { read.epoch };
        let (sheet, mut machine) = (doubted.sheet(), Machine::take());
        let (none, rows) = (Fetched::default(), sheet.rows as u64);
        let sources = AtHand::new(shards, read.request.cache, (at, ReadClass::Maintenance), &none);
        let patched = patch(read.request, (sheet, &doubted.slots), (&sources, machine.haul()), out);
        machine.put_back();
        if patched.is_none() {
            out.truncate(start);
            return None;
        }
        let served = Served { epoch: read.epoch, since: doubted.since, rows };
        pages.mend(read.key.hash, doubted, &out[start..]);
        self.patches.increment();
        let upkeep = &read.request.cache.upkeep;
        upkeep.record_change(false);
        // Or a node whose circuits' steps have made it busy would soon build them again.
        self.keeping.charge_for_circuits(upkeep.typical().unwrap_or_default().time());
        Some(served)
    }

    /// Appends the result of a key that nothing [kept](Self::read_kept) could answer for, if that takes no wait.
    pub fn read(&self, read: Read, has: Has, out: &mut BytesMut) -> Option<Answer> {
        let (Keeping { host, residents, policy, .. }, cache) = (&*self.keeping, read.request.cache);
        let cost = &cache.fill_cost;
        // A herd would share one circuit.
        let herd = if has == Has::Nothing { policy.estimate(read.key.hash) / POPULAR } else { 0 };
        let time = (cost.of_keeping() + host.hidden_work()) / u32::from(herd.max(1));
        let is_busy = cache.is_rank || self.keeping.charge_for_circuits(time);
        let resident = residents.find(read.key);
        let suits = match &resident {
            Some(resident) => has == Has::Page || self.keeping.reassembles(resident),
            None if has == Has::Page => true,
            None if is_busy => !self.must_wait(cache) && !self.fetching.contains(&read.key.hash),
            None => !policy.is_due(cache, read.key.hash) && !self.must_wait(cache),
        };
        if !suits || !cost.may_be_direct() {
            return None;
        }
        // The page that takes over from a circuit starts with its count.
        if let Some(resident) = &resident {
            policy.remember(read.key.hash, resident.reads.record(residents.now()));
        }
        let outcome = self.run(read, has, &Fetched::default(), out);
        match (&outcome, &resident) {
            (Err(Failure::Lacks), None) if is_busy => {}
            (Err(_), Some(resident)) => resident.set_needed(),
            (Err(_), None) => cost.record_way(false),
            (Ok(_), _) => {}
        }
        let was_resident = has == Has::Page || resident.is_some();
        Some(Answer { served: outcome.ok()?, was_resident, way: Way::Filled })
    }

    /// Whether a read that missed should [try again](Self::read_patiently). On a quiet node its key may be resident at
    /// its owner, so it must not wait among the misses before asking there.
    pub fn is_worth_waiting(&self, cache: &Published, key: &Key) -> bool {
        cache.fill_cost.may_be_direct()
            && (cache.is_rank || self.keeping.is_busy() || self.keeping.pages.has_hash(key.hash))
            && !self.keeping.residents.contains(key)
    }

    /// [`Self::read`], once hits have had their turn and what the program lacks has been fetched. It may be refused for
    /// overload, like any fill.
    pub async fn read_patiently(
        &self,
        read: Read<'_>,
        out: &mut BytesMut,
    ) -> SqlResult<Option<Answer>> {
        let (Keeping { cluster, shards, policy, .. }, cache) = (&*self.keeping, read.request.cache);
        let (mut read, mut fetched, mut flight) = (read, Fetched::default(), None);
        if !self.keeping.pages.has_hash(read.key.hash) && self.must_wait(cache) {
            let is_popular = policy.estimate(read.key.hash) >= POPULAR;
            let worth = if is_popular { Worth::ManyReads } else { Worth::OneRead };
            Box::pin(shards.admission().run(Work::Read(worth), async {})).await?;
            read.epoch = read.epoch.max(read.request.earliest(cluster));
        }
        for round in 0..=MOST_FETCHES {
            // Another reader may have made the page meanwhile.
            let has = match self.read_page(read, out) {
                Ok(served) if round == 0 => return Ok(Some(Answer::hit(served))),
                Ok(served) => {
                    return Ok(Some(Answer { served, was_resident: false, way: Way::Fetched }));
                }
                Err(has) => has,
            };
            if (round, has) == (0, Has::Nothing)
                && self.fetching.contains(&read.key.hash)
                && let Role::Passenger(passenger) = self.fetching.join(&read.key.hash)
            {
                policy.record(read.key.hash);
                _ = Box::pin(timeout(PATIENCE, passenger.wait(|_| false))).await;
                continue;
            }
            let outcome = self.run(read, has, &fetched, out);
            let is_light = cache.fill_cost.direct().time() < LIGHT_FILL;
            match outcome {
                Ok(served) => {
                    let way = if round == 0 { Way::Filled } else { Way::Fetched };
                    return Ok(Some(Answer { served, was_resident: has == Has::Page, way }));
                }
                Err(Failure::Lacks) if is_light && fetched.is_little_wanted(shards) => {
                    flight = flight.or_else(|| self.fetching.join(&read.key.hash).lead());
                    fetched.fetch(shards, cache, read.epoch).await?
                }
                Err(_) => break,
            }
        }
        cache.fill_cost.record_way(false);
        Ok(None)
    }

    /// Makes a page anew for no reader, so that it holds what its program now reads.
    pub async fn renew(&self, request: &Request<'_>, epoch: Epoch) {
        let read = Read { request, key: &Key::new(request.cache, request.args), epoch };
        let (mut fetched, out) = (Fetched::default(), &mut BytesMut::new());
        for _ in 0..=MOST_FETCHES {
            let Err(Failure::Lacks) = self.run(read, Has::UnreadPage, &fetched, out) else {
                return;
            };
            let Ok(()) = fetched.fetch(&self.keeping.shards, request.cache, epoch).await else {
                return;
            };
        }
    }

    /// Appends a part of a list at exactly `epoch`, unless it has been read enough to have a circuit.
    pub fn read_part(&self, read: Read, out: &mut BytesMut) -> Option<Answer> {
        let (Keeping { residents, policy, .. }, cache) = (&*self.keeping, read.request.cache);
        let is_due = policy.estimate(read.key.hash) >= 1 && policy.is_due(cache, read.key.hash);
        if is_due || !cache.fill_cost.has_only_local_parts() || residents.contains(read.key) {
            return None;
        }
        let has = match self.read_page(read, out) {
            Ok(served) => return Some(Answer::hit(served)),
            Err(Has::Nothing) if self.must_wait(cache) => return None,
            Err(has) => has,
        };
        let outcome = self.run(read, has, &Fetched::default(), out);
        Some(Answer { served: outcome.ok()?, was_resident: has == Has::Page, way: Way::Filled })
    }

    /// As on the general way, a fill that costs less than waiting would is let through.
    fn must_wait(&self, cache: &Published) -> bool {
        let (Keeping { host, shards, .. }, cost) = (&*self.keeping, &cache.fill_cost);
        let is_quick = || cost.is_at_hand() && cost.direct().time() + host.hidden_work() < A_TURN;
        shards.admission().must_wait() && !cost.is_below_a_hop() && !is_quick()
    }

    /// It counts against the present turn.
    fn run(
        &self,
        read: Read,
        has: Has,
        fetched: &Fetched,
        out: &mut BytesMut,
    ) -> Result<Served, Failure> {
        let Keeping { host, cluster, shards, .. } = &*self.keeping;
        let (Read { request, epoch, .. }, cache, start) = (read, read.request.cache, out.len());
        if !(cache.published..=cluster.newest()).contains(&epoch) {
            return Err(Failure::Other);
        }
        let read_at = Epoch(epoch.0 - u64::from(host.has_bug(Bug::DirectFillLags)));
        let sources = AtHand::new(shards, cache, (read_at, ReadClass::Fill), fetched);
        let mut machine = Machine::take();
        let (table, took) = Took::by(|| evaluate(request, &mut machine, &sources, out));
        let outcome = table.inspect_err(|_| out.truncate(start)).map(|table| {
            [&self.fills, &cache.fills].into_iter().for_each(Counter::increment);
            let (price, rows) = (cache.fill_cost.record_direct(took), table.rows as u64);
            let since = since(&self.keeping, cache, table.reads.keys.iter().copied(), epoch);
            let (served, reply) = (Served { epoch, since, rows }, &out[start..]);
            let (saving, holds) = (Saving::of_program(price), sources.into_holds());
            self.keep(read, has, Made { served, table: &table, reply, saving, holds }, price);
            served
        });
        if let Err(Failure::Other) = outcome {
            cache.fill_cost.record_steps(took);
        }
        machine.put_back();
        if !cache.fill_cost.is_below_a_hop() {
            shards.admission().charge_for_work(took.time());
        }
        outcome
    }

    /// Offers a reply as a page. A key whose runs have cost more than steps would have, by as much as a circuit takes to
    /// build, gets one of those. A circuit from quieter times goes, if the page will do.
    fn keep(&self, Read { request, key, .. }: Read, has: Has, made: Made, price: Price) {
        let (Keeping { pages, policy, residents, inbox, .. }, cache) =
            (&*self.keeping, request.cache);
        if has == Has::UnreadPage {
            pages.keep((request, key), made, (policy, residents.now()), None);
            return;
        }
        let (runs, reply_bytes) = (policy.record(key.hash), made.reply.len());
        if has == Has::Page {
            cache.upkeep.record_change(true);
        }
        let is_cheap = cache.is_rank || cache.upkeep.exceeds(price);
        // Many keys, such as cursors, are never read again.
        let is_hopeful = has == Has::Page
            || runs >= 2
            || pages.is_roomy() && (cache.is_rank || self.keeping.is_busy());
        let is_kept = is_hopeful && self.keeping.has_sources_of(cache) && {
            self.keeping.stamp_frames(made.served.epoch);
            let reads = (has == Has::Nothing).then_some(runs);
            pages.keep((request, key), made, (policy, residents.now()), reads)
        };
        let Some(resident) = residents.find(key) else {
            // A first run says nothing of how often the key changes.
            let is_again = has == Has::Page || !is_kept;
            if is_again && !is_cheap && cache.fill_cost.repays_a_circuit(runs) {
                self.filler.adopt(request, key, cache.fill_cost.usual_saving(), reply_bytes);
            }
            return;
        };
        match is_kept && is_cheap && self.keeping.reassembles(&resident) {
            true => resident.parking.spoil(),
            false => resident.set_needed(),
        }
        resident.parking.is_parked().then(|| inbox.want(&resident));
    }
}

fn evaluate<'a>(
    request: &Request<'a>,
    machine: &'a mut Machine,
    sources: &AtHand,
    out: &mut BytesMut,
) -> Result<Table<'a>, Failure> {
    let Published { program, definition, .. } = &**request.cache;
    // Under a watch, an evaluation that ran out of steps cannot be taken for a null.
    let outcome = Meter::new(MOST_DIRECT_STEPS).watch(&|_| Ok(()), || {
        let running = program.run(machine, (&definition.plan, request.args), sources);
        let table = running.now_or_never().ok_or(Failure::Lacks)?.map_err(|_| Failure::Other)?;
        render_table(request, &table, out).map(|()| table).map_err(|_| Failure::Other)
    });
    outcome.unwrap_or(Err(Failure::Other))
}
