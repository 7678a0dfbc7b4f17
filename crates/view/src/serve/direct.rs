//! Direct fills: answering a miss where a hit would be answered, from what this node has at hand.
//!
//! If a key's sources are all in this node's mirrors and replicas, its [program](crate::program) takes
//! less than asking its owner would, or sharing the fill, or keeping the result. So it is run on the spot and
//! written straight into the reply. Whenever that cannot be done, the read takes the slow way, which also
//! reports any error. So does each read that the policy picks to make its key resident, unless the node is
//! [thrifty](crate::thrift). The reply is kept as a [memo](crate::memos), which may spare the next fill.
//!
//! Invariant: a direct fill never waits, and takes a bounded number of steps. It appends a whole result that is
//! exact at one epoch, or nothing.

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures::FutureExt;
use tributary_epoch::Epoch;
use tributary_host::{Bug, Counter};
use tributary_schema::{Change, Source, SourceId, Window};
use tributary_shard::{Haul, KeyRange, Shards, Work, Worth};
use tributary_value::{Meter, SqlError, SqlResult};

use super::filler::Filler;
use crate::costs::{MOST_DIRECT_STEPS, Price, Took};
use crate::dataflow::Sources;
use crate::keeping::Keeping;
use crate::key::Key;
use crate::memos::{Lack, Made};
use crate::policy::POPULAR;
use crate::program::{Machine, Table};
use crate::published::Published;
use crate::render::render_table;
use crate::request::{At, Request, Served};
use crate::resident::Resident;
use crate::settling::since;
use crate::tally::{Answer, Way};

/// No lookup may be able to bring more entries than these, since it is counted only afterwards.
const MOST_LOOKED_UP: usize = 1 << 14;
/// About what it costs to leave the path of hits and queue for a turn, with the refusals and retries that come of it.
const A_TURN: Duration = Duration::from_micros(40);
/// One key in so many serves to learn whether its cache is at hand, and how soon its memos go stale.
const SAMPLED: u64 = 16;

pub struct Direct {
    keeping: Arc<Keeping>,
    /// For a key that has earned a circuit.
    filler: Arc<Filler>,
    fills: Counter,
    repeats: Counter,
}

/// This node's mirrors and replicas at one epoch.
struct AtHand<'a> {
    shards: &'a Shards,
    cache: &'a Published,
    epoch: Epoch,
}

fn way_of(repeated: &Result<Served, Lack>) -> Way {
    if repeated.is_ok() { Way::Repeated } else { Way::Filled }
}

fn elsewhere() -> SqlError {
    SqlError::refused("some source key is not at hand")
}

impl Sources for AtHand<'_> {
    async fn lookup(&self, source: &Arc<Source>, ranges: &[KeyRange]) -> SqlResult<Vec<Window>> {
        let most = |it: &KeyRange| match source.definition.order.is_empty() {
            true => 1,
            false => it.limit.min(MOST_LOOKED_UP + 1),
        };
        let is_small = ranges.iter().map(most).sum::<usize>() <= MOST_LOOKED_UP;
        let windows = is_small.then(|| self.shards.lookup_at_once(source, self.epoch, ranges));
        let windows = windows.flatten().ok_or_else(elsewhere)?;
        self.cache.count_upqueries(source.id, ranges.len());
        Ok(windows)
    }

    fn lend(&self, source: &Source, haul: &mut Haul) -> SqlResult<()> {
        self.shards.lend_nearby(source, self.epoch, haul).ok_or_else(elsewhere)?;
        self.cache.count_upqueries(source.id, haul.hashes().len() - haul.lacking().len());
        Ok(())
    }

    fn changes(&self, _: SourceId, _: &[u8]) -> impl Iterator<Item = &Change> {
        std::iter::empty()
    }
}

impl Direct {
    pub fn new(keeping: Arc<Keeping>, filler: Arc<Filler>) -> Self {
        let counter = |name, help| keeping.host.metrics().counter(name, help);
        let fills = counter(
            "tributary_direct_fills_total",
            "Misses answered on the spot, from this node's mirrors and replicas.",
        );
        let repeats = counter(
            "tributary_repeated_replies_total",
            "Reads answered with the reply of an earlier direct fill.",
        );
        Self { keeping, filler, fills, repeats }
    }

    /// Appends the result of a key that did not hit, at `floor` or later.
    pub fn read(
        &self,
        request: &Request,
        key: &Key,
        floor: Epoch,
        out: &mut BytesMut,
    ) -> Option<Answer> {
        let (Keeping { residents, thrift, .. }, cache) = (&*self.keeping, request.cache);
        let is_thrifty =
            thrift.charge(&cache.debt, cache.fill_cost.of_keeping(), residents.quarter());
        if let Some(resident) = residents.find(key) {
            return self.reassemble(request, &resident, floor, out);
        }
        if !self.suits(cache, key, is_thrifty) {
            return None;
        }
        let is_sampled = key.hash.is_multiple_of(SAMPLED);
        // Only a cache that is known to be at hand waits its turn for a direct fill. On a node that is always
        // overloaded, none would ever be found to be.
        let is_trial = is_thrifty && !cache.fill_cost.is_at_hand() && is_sampled;
        let start = out.len();
        let repeated = self.repeat(request, key, floor, out);
        if is_sampled
            && repeated != Err(Lack::Absent)
            && self.keeping.policy.estimate(key.hash) < 2 * POPULAR
        {
            cache.fill_cost.record_memo(repeated.is_err());
        }
        let way = way_of(&repeated);
        let (served, is_dear) = match repeated {
            Ok(served) => (served, false),
            Err(_) if self.must_wait(cache) && !is_trial => {
                (!is_thrifty).then(|| cache.wagers.place(cache.fill_cost.usual_saving()));
                return None;
            }
            Err(lack) => {
                let (served, price) = self.fill(request, key, floor, out)?;
                (served, self.is_dear(cache, key, lack, price))
            }
        };
        self.count(request, key, is_dear, out.len() - start);
        Some(Answer { served, was_resident: false, way })
    }

    /// Answers for a result that is parked. A resident key waits for no turn.
    fn reassemble(
        &self,
        request: &Request,
        resident: &Resident,
        floor: Epoch,
        out: &mut BytesMut,
    ) -> Option<Answer> {
        let (residents, key) = (&self.keeping.residents, &resident.key);
        if !self.keeping.reassembles(resident) {
            return None;
        }
        let repeated = self.repeat(request, key, floor, out);
        let way = way_of(&repeated);
        let served = match repeated {
            Ok(served) => served,
            Err(lack) => {
                // One step would spare all the fills that come of its decorations, or of having no memo.
                if lack == Lack::Stale
                    || lack == Lack::Absent && self.keeping.memos.is_full()
                    || !self.keeping.would_rather_reassemble(resident)
                {
                    self.keeping.inbox.want(resident);
                }
                let (served, price) = self.fill(request, key, floor, out).unzip();
                resident.reassembly.record(price);
                served?
            }
        };
        // Its memo is judged by the count that keys have while they are not resident.
        self.keeping.policy.remember(key.hash, resident.reads.record(residents.now()));
        Some(Answer { served, was_resident: !residents.was_left_behind(resident), way })
    }

    /// Whether a read that missed should be [tried again](Self::read_in_turn). The keys of a quiet cache
    /// may be resident at their owners, so its reads must not wait among the misses before asking there.
    pub fn wants_turn(&self, cache: &Published, key: &Key) -> bool {
        self.keeping.is_self_sufficient(cache)
            && self.must_wait(cache)
            && !self.keeping.residents.contains(key)
            && self.suits(cache, key, self.keeping.is_thrifty_with(cache))
    }

    /// [`Self::read`], once hits have had their turn. It may be refused for overload, like any fill.
    pub async fn read_in_turn(
        &self,
        request: &Request<'_>,
        key: &Key,
        floor: Epoch,
        out: &mut BytesMut,
    ) -> SqlResult<Option<Answer>> {
        let (Keeping { cluster, shards, policy, .. }, start) = (&*self.keeping, out.len());
        let worth =
            if policy.estimate(key.hash) >= POPULAR { Worth::ManyReads } else { Worth::OneRead };
        let filling = async {
            let floor = floor.max(request.earliest(cluster));
            let repeated = self.repeat(request, key, floor, out);
            let way = way_of(&repeated);
            let (served, is_dear) = match repeated {
                Ok(served) => (served, false),
                Err(lack) => {
                    let (served, took) = self.fill_now(request, key, floor, out);
                    (served?, self.is_dear(request.cache, key, lack, took.price()))
                }
            };
            self.count(request, key, is_dear, out.len() - start);
            Some(Answer { served, was_resident: false, way })
        };
        Ok(shards.admission().run(Work::Read(worth), filling).await?)
    }

    /// Appends a part of a list at exactly `epoch`, unless it has been read enough to be kept.
    pub fn read_part(
        &self,
        request: &Request,
        key: &Key,
        epoch: Epoch,
        out: &mut BytesMut,
    ) -> Option<Served> {
        let (Keeping { residents, policy, .. }, cost) = (&*self.keeping, &request.cache.fill_cost);
        let reads = policy.estimate(key.hash).saturating_add(1);
        let is_due = reads >= 2 && policy.is_due(request.cache, reads);
        if is_due
            || !cost.has_only_local_parts()
            || residents.contains(key)
            || self.must_wait(request.cache)
        {
            return None;
        }
        let (served, _) =
            self.fill(&Request { at: At::Exactly(epoch), ..*request }, key, epoch, out)?;
        policy.record(key.hash);
        Some(served)
    }

    fn suits(&self, cache: &Published, key: &Key, is_thrifty: bool) -> bool {
        let policy = &self.keeping.policy;
        cache.fill_cost.may_be_direct()
            && (is_thrifty || !policy.is_due(cache, policy.estimate(key.hash).saturating_add(1)))
    }

    /// Whether a resident result would have spared a fill at this `price` for less. A key first tries for a memo.
    fn is_dear(&self, cache: &Published, key: &Key, lack: Lack, price: Price) -> bool {
        match lack {
            Lack::Absent => self.keeping.policy.estimate(key.hash) >= POPULAR / 2,
            Lack::Changed => !cache.upkeep.exceeds(price),
            Lack::Stale => true,
        }
    }

    /// Notes a read. On a thrifty node, this is how a key becomes resident: if it is hot, or its fill [is dear](Self::is_dear).
    fn count(&self, request: &Request, key: &Key, is_dear: bool, reply_bytes: usize) {
        let (reads, cost) = (self.keeping.policy.record(key.hash), &request.cache.fill_cost);
        if cost.has_earned_a_try(reads, is_dear) && self.keeping.is_thrifty_with(request.cache) {
            self.filler.adopt(request, key, cost.usual_saving(), reply_bytes);
        }
    }

    /// As on the slow way, a fill that costs less than waiting would is let through.
    fn must_wait(&self, cache: &Published) -> bool {
        let (Keeping { host, shards, .. }, cost) = (&*self.keeping, &cache.fill_cost);
        let is_quick = || cost.is_at_hand() && cost.direct().time() + host.hidden_work() < A_TURN;
        shards.admission().must_wait() && !cost.is_below_a_hop() && !is_quick()
    }

    fn repeat(
        &self,
        request: &Request,
        key: &Key,
        floor: Epoch,
        out: &mut BytesMut,
    ) -> Result<Served, Lack> {
        let Keeping { cluster, residents, memos, .. } = &*self.keeping;
        let epochs = (request.earliest_shared(floor, residents), residents.done());
        let served = memos.read(cluster, (request, key), epochs, out)?;
        self.repeats.increment();
        Ok(Served { epoch: served.epoch.max(floor), ..served })
    }

    /// A fill that has not waited for a turn, but counts against the present one.
    fn fill(
        &self,
        request: &Request,
        key: &Key,
        floor: Epoch,
        out: &mut BytesMut,
    ) -> Option<(Served, Price)> {
        let (served, took) = self.fill_now(request, key, floor, out);
        if !request.cache.fill_cost.is_below_a_hop() {
            self.keeping.shards.admission().charge_for_work(took.time());
        }
        Some((served?, took.price()))
    }

    fn fill_now(
        &self,
        request: &Request,
        key: &Key,
        floor: Epoch,
        out: &mut BytesMut,
    ) -> (Option<Served>, Took) {
        let Keeping { host, cluster, shards, residents, memos, policy, .. } = &*self.keeping;
        let (cache, start, epoch) =
            (&**request.cache, out.len(), request.earliest_shared(floor, residents));
        if !(cache.published..=cluster.newest()).contains(&epoch) {
            return (None, Took::default());
        }
        let read_at = Epoch(epoch.0 - u64::from(host.has_bug(Bug::DirectFillLags)));
        let (sources, mut machine) = (AtHand { shards, cache, epoch: read_at }, Machine::take());
        let (table, took) = Took::by(|| evaluate(request, &mut machine, &sources, out));
        cache.fill_cost.record_direct(table.is_ok(), took);
        let served =
            table.inspect_err(|_| out.truncate(start)).ok().map(|Table { rows, reads, .. }| {
                [&self.fills, &cache.fills].into_iter().for_each(Counter::increment);
                let served = Served {
                    epoch,
                    since: since(&self.keeping, cache, reads, epoch),
                    rows: rows as u64,
                };
                if memos.is_roomy() || policy.estimate(key.hash) > 0 {
                    let made = Made {
                        served,
                        price: cache.fill_cost.savings().0,
                        reads,
                        reply: &out[start..],
                    };
                    memos.keep(cluster, policy, (request, key), made);
                }
                served
            });
        machine.put_back();
        (served, took)
    }
}

fn evaluate<'a>(
    request: &Request<'a>,
    machine: &'a mut Machine,
    sources: &AtHand,
    out: &mut BytesMut,
) -> SqlResult<Table<'a>> {
    let Published { program, definition, .. } = &**request.cache;
    // Under a watch, an evaluation that ran out of steps cannot be taken for a null.
    Meter::new(MOST_DIRECT_STEPS).watch(&|_| Ok(()), || {
        let running = program.run(machine, (&definition.plan, request.args), sources);
        let table = running.now_or_never().expect("nothing that is at hand is waited for")?;
        render_table(request, &table, out).map(|()| table)
    })?
}
