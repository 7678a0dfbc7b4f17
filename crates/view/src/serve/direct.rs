//! Direct fills: answering a miss where a hit would be answered, from what this node has at hand.
//!
//! If a key's sources are all in this node's mirrors and replicas, its [flat](crate::dataflow::flat) fill takes
//! less than asking its owner would, or sharing the fill, or keeping the result. So it is run on the spot and
//! written straight into the reply. Whenever that cannot be done, the read takes the slow way, which also
//! reports any error. So does each read that the policy picks to make its key resident.
//!
//! Invariant: a direct fill never waits, and takes a bounded number of steps. It appends a whole result that is
//! exact at one epoch, or nothing.

use std::sync::Arc;

use bytes::BytesMut;
use futures::FutureExt;
use tributary_epoch::Epoch;
use tributary_host::{Bug, Counter};
use tributary_schema::{Change, Source, SourceId, Window};
use tributary_shard::{KeyRange, Lacking, Shards, Taker, Work, Worth};
use tributary_value::{Meter, SqlError, SqlResult};

use crate::dataflow::Sources;
use crate::dataflow::flat::Bench;
use crate::policy::{MOST_DIRECT_STEPS, POPULAR, Took};
use crate::render::render_table;
use crate::resident::Key;
use crate::{Keeping, Published, Request, Served};

/// No lookup may be able to bring more entries than these, since it is counted only afterwards.
const MOST_LOOKED_UP: usize = 1 << 14;

pub struct Direct {
    keeping: Arc<Keeping>,
    fills: Counter,
}

/// This node's mirrors and replicas at one epoch.
struct AtHand<'a> {
    shards: &'a Shards,
    cache: &'a Published,
    epoch: Epoch,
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

    fn lend(
        &self,
        source: &Source,
        ranges: &[KeyRange],
        taker: &mut impl Taker,
    ) -> SqlResult<Lacking> {
        let lacking =
            self.shards.lend_nearby(source, self.epoch, ranges, taker).ok_or_else(elsewhere)?;
        self.cache.count_upqueries(source.id, ranges.len() - lacking.len());
        Ok(lacking)
    }

    fn changes(&self, _: SourceId, _: &[u8]) -> impl Iterator<Item = &Change> {
        std::iter::empty()
    }
}

impl Direct {
    pub fn new(keeping: Arc<Keeping>) -> Self {
        let help = "Misses answered on the spot, from this node's mirrors and replicas.";
        Self {
            fills: keeping.host.metrics().counter("tributary_direct_fills_total", help),
            keeping,
        }
    }

    /// Appends the result of a key that is not resident here, at `floor` or later.
    pub fn read(
        &self,
        request: &Request,
        key: &Key,
        floor: Epoch,
        out: &mut BytesMut,
    ) -> Option<Served> {
        if !self.suits(request.cache, key) {
            return None;
        }
        if self.must_wait(request.cache) {
            request.cache.wagers.place(request.cache.fill_cost.usual_saving());
            return None;
        }
        self.fill(request, key, request.earliest_shared(floor, &self.keeping.residents), out)
    }

    /// Whether a read that missed should be [tried again](Self::read_in_turn). The keys of a quiet cache
    /// may be resident at their owners, so its reads must not wait among the misses before asking there.
    pub fn wants_turn(&self, cache: &Published, key: &Key) -> bool {
        cache.is_self_sufficient() && self.must_wait(cache) && self.suits(cache, key)
    }

    /// [`Self::read`], once hits have had their turn. It may be refused for overload, like any fill.
    pub async fn read_in_turn(
        &self,
        request: &Request<'_>,
        key: &Key,
        floor: Epoch,
        out: &mut BytesMut,
    ) -> SqlResult<Option<Served>> {
        let Keeping { cluster, shards, policy, residents, .. } = &*self.keeping;
        let worth =
            if policy.estimate(key.hash) >= POPULAR { Worth::ManyReads } else { Worth::OneRead };
        let filling = async {
            let epoch = request.earliest_shared(floor.max(request.earliest(cluster)), residents);
            self.fill_now(request, key, epoch, out).0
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
        self.fill(request, key, epoch, out)
    }

    fn suits(&self, cache: &Published, key: &Key) -> bool {
        let Keeping { residents, policy, .. } = &*self.keeping;
        cache.fill_cost.may_be_direct()
            && !residents.contains(key)
            && !policy.is_due(cache, policy.estimate(key.hash).saturating_add(1))
    }

    /// As on the slow way, a fill that costs less than waiting would is let through.
    fn must_wait(&self, cache: &Published) -> bool {
        !cache.fill_cost.is_below_a_hop() && self.keeping.shards.admission().must_wait()
    }

    /// A fill that has not waited for a turn, but counts against the present one.
    fn fill(
        &self,
        request: &Request,
        key: &Key,
        epoch: Epoch,
        out: &mut BytesMut,
    ) -> Option<Served> {
        let (served, took) = self.fill_now(request, key, epoch, out);
        if !request.cache.fill_cost.is_below_a_hop() {
            self.keeping.shards.admission().charge_for_work(took.time());
        }
        served
    }

    fn fill_now(
        &self,
        request: &Request,
        key: &Key,
        epoch: Epoch,
        out: &mut BytesMut,
    ) -> (Option<Served>, Took) {
        let (Keeping { cluster, policy, .. }, cache, start) =
            (&*self.keeping, request.cache, out.len());
        if !(cache.published..=cluster.newest()).contains(&epoch) {
            return (None, Took::default());
        }
        let (rows, took) = Took::by(|| self.evaluate(request, epoch, out));
        cache.fill_cost.record_direct(rows.is_ok(), took);
        let Ok(rows) = rows.inspect_err(|_| out.truncate(start)) else { return (None, took) };
        policy.record(key.hash);
        [&self.fills, &cache.fills].into_iter().for_each(Counter::increment);
        (Some(Served { epoch, rows }), took)
    }

    fn evaluate(&self, request: &Request, epoch: Epoch, out: &mut BytesMut) -> SqlResult<u64> {
        let (Keeping { host, shards, .. }, cache) = (&*self.keeping, &**request.cache);
        let epoch = Epoch(epoch.0 - u64::from(host.has_bug(Bug::DirectFillLags)));
        let (sources, mut bench) = (AtHand { shards, cache, epoch }, Bench::take());
        // Under a watch, an evaluation that ran out of steps cannot be taken for a null.
        let rows = Meter::new(MOST_DIRECT_STEPS).watch(&|_| Ok(()), || {
            let filling = bench.fill(&cache.definition.plan, request.args, &sources);
            let table = filling.now_or_never().expect("nothing that is at hand is waited for")?;
            render_table(request, &bench, table, out).map(|()| table.len as u64)
        });
        bench.put_back();
        rows?
    }
}
