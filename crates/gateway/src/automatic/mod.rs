//! Making and dropping caches unasked, in front of a PostgreSQL.
//!
//! Each second, the follower's node gathers the news of every node's ledger. A shape that has been repeated is
//! judged as a `CREATE CACHE` would be. The [`market`] says which of those that pass have paid for their
//! tables, and which caches have stopped paying.
//!
//! Invariant: only the caches themselves are stored. All else here can be lost, at the cost of a delay.

mod market;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tributary_follow::Appraiser;
use tributary_schema::{CacheId, Catalog, Motive, Upstream, Wanted};
use tributary_value::SqlResult;
use tributary_view::CacheStats;

use self::market::{Bid, Market};
use crate::Shared;
use crate::advice::{self, Adviser, LEAST_REPEATS, Proposal, Verdict};
use crate::ledger::{self, AskUsage, Usage};

const TURN: Duration = Duration::from_secs(1);
/// Between looks at PostgreSQL while no shape asks for a cache.
const REVIEW: Duration = Duration::from_secs(10);
/// For one turn, in case PostgreSQL or the sequencer is silent.
const PATIENCE: Duration = Duration::from_secs(30);
/// What somebody has typed a few times is not worth publishing a table for.
const LEAST_CALLS: u64 = 8;
/// A migration can change a verdict, so a shape that goes on costing is judged again after this long.
/// That doubles each time, up to the second.
const RETRIALS: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(300)];
/// A cache is dropped once its misses and its upkeep have taken the nodes this much longer than twice what
/// its reads would have taken PostgreSQL.
const OVERRUN: Duration = Duration::from_secs(10);
/// Its shape then gets no other for this long.
const DISGRACE: Duration = Duration::from_secs(3600);
/// Beyond this many, the cheaper half is forgotten.
const MOST_PROSPECTS: usize = 2048;

/// A shape that has lacked a cache.
struct Prospect {
    usage: Usage,
    /// PostgreSQL's time since it last bid.
    unspent: Duration,
    proposal: Option<Proposal>,
    retrial: Instant,
    patience: Duration,
}

impl Prospect {
    fn new() -> Prospect {
        let (usage, unspent, proposal) = Default::default();
        Prospect { usage, unspent, proposal, retrial: Instant::now(), patience: RETRIALS[0] }
    }

    fn is_due(&self) -> bool {
        let demand = self.usage.demand();
        let could_gain = advice::repeats(&demand) >= LEAST_REPEATS || advice::is_slow(&demand);
        let is_costing = demand.calls >= LEAST_CALLS && !self.unspent.is_zero();
        could_gain && is_costing && self.retrial <= Instant::now()
    }

    fn hear(&mut self, verdict: Verdict) {
        self.retrial = Instant::now() + self.patience;
        self.patience = (2 * self.patience).min(RETRIALS[1]);
        self.proposal = match verdict {
            Verdict::For(proposal) => Some(proposal),
            _ => {
                self.unspent = Duration::ZERO;
                None
            }
        };
    }

    fn bid(&mut self, shape: &str) -> Option<Bid> {
        let Proposal { tables, gaining, .. } = self.proposal.as_ref()?;
        let gain = std::mem::take(&mut self.unspent).mul_f64(*gaining);
        (!gain.is_zero()).then(|| Bid { shape: shape.into(), tables: tables.clone(), gain })
    }
}

fn burden_of(stats: &CacheStats, Motive { mean_time, .. }: &Motive) -> Option<&'static str> {
    let fills = stats.saved.mul_f64(stats.misses as f64 / stats.hits.max(1) as f64);
    let worth = mean_time.mul_f64((stats.hits + stats.misses) as f64);
    match stats.too_large {
        Some(_) => Some("it had a cache, whose keys were too large"),
        None if fills + stats.upkeep > 2 * worth + OVERRUN => {
            Some("it had a cache, which took the nodes longer than it takes PostgreSQL")
        }
        None => None,
    }
}

#[derive(Default)]
struct Steward {
    prospects: BTreeMap<String, Prospect>,
    market: Market,
    /// Shapes whose caches were a burden, and when.
    disgraced: BTreeMap<String, Instant>,
    /// It is kept only from a turn that went well.
    appraiser: Option<Appraiser>,
    reviewed: Option<Instant>,
}

/// It never ends.
pub async fn tend(shared: Arc<Shared>) {
    let (follow, mut steward) = (&shared.relaying.follow, Steward::default());
    _ = shared.cluster.watch_schema().wait_for(|it| it.catalog.upstream.is_some()).await;
    loop {
        sleep(TURN).await;
        // The follower may have left because PostgreSQL waits for all our sessions to end.
        steward.appraiser.take_if(|_| !follow.freshness().is_leased());
        let catalog = shared.cluster.catalog();
        match catalog.upstream.as_ref().filter(|it| it.automatic.is_on && follow.is_follower()) {
            None => steward = Steward::default(),
            Some(upstream) => {
                if let Ok(Err(error)) =
                    timeout(PATIENCE, steward.turn(&shared, &catalog, upstream)).await
                {
                    tracing::debug!(%error, "automatic caches were not looked at; trying again");
                }
            }
        }
    }
}

impl Steward {
    async fn turn(
        &mut self,
        shared: &Shared,
        catalog: &Catalog,
        upstream: &Upstream,
    ) -> SqlResult<()> {
        self.take_news(shared, catalog, upstream).await;
        let has_bid = |it: &Prospect| it.proposal.is_some() && !it.unspent.is_zero();
        let must_review = upstream.caches.values().any(|it| it.motive.is_some())
            && self.reviewed.is_none_or(|at| at.elapsed() >= REVIEW);
        if !must_review && !self.prospects.values().any(|it| it.is_due() || has_bid(it)) {
            return Ok(());
        }
        let mut appraiser = match self.appraiser.take() {
            Some(appraiser) => appraiser,
            None => shared.relaying.follow.appraiser().await?,
        };
        self.judge(shared, &mut appraiser).await?;
        let proposed = self.prospects.values().flat_map(|it| &it.proposal).map(|it| &it.tables);
        let tables =
            upstream.caches.values().map(|it| &it.tables).chain(proposed).flatten().collect();
        let circumstances = appraiser.appraise(tables).await?;
        (self.appraiser, self.reviewed) = (Some(appraiser), Some(Instant::now()));
        let bids = self.prospects.iter_mut().filter_map(|(shape, it)| it.bid(shape)).collect();
        let mut outcome = self.market.settle(upstream, &circumstances, bids);
        outcome.dropped.extend(self.burdens(shared, catalog, upstream).await);
        let (mut made, mut names) = (Vec::new(), upstream.caches.keys().cloned().collect());
        for (shape, delay) in outcome.bids {
            made.extend(delay.is_none().then(|| self.cache_for(&shape, &mut names)).flatten());
            shared.ledger.account(&shape).note_delay(delay);
        }
        if made.is_empty() && outcome.dropped.is_empty() {
            return Ok(());
        }
        tracing::info!(made = made.len(), dropped = ?outcome.dropped, "changing the automatic caches");
        shared.relaying.follow.edit_automatic(&made, &outcome.dropped.into_keys().collect()).await
    }

    async fn take_news(&mut self, shared: &Shared, catalog: &Catalog, upstream: &Upstream) {
        for (shape, news) in ledger::gather(shared, AskUsage::News).await {
            if let Some(cache) = news.cache.and_then(|id| catalog.caches.get(&id))
                && let Some(Wanted { motive: Some(motive), .. }) = upstream.caches.get(&cache.name)
                && news.cached > 0
            {
                self.market.note_saving(&cache.name, news.saving(news.cached, motive.mean_time));
            }
            if news.uncached.calls + news.kept > 0 && !self.disgraced.contains_key(&shape) {
                let prospect = self.prospects.entry(shape).or_insert_with(Prospect::new);
                prospect.unspent += news.uncached.time;
                prospect.usage.merge(news);
            }
        }
        if self.prospects.len() > MOST_PROSPECTS {
            let mut all = Vec::from_iter(std::mem::take(&mut self.prospects));
            all.sort_by_key(|(_, it)| Reverse(it.usage.uncached.time));
            self.prospects.extend(all.into_iter().take(MOST_PROSPECTS / 2));
        }
    }

    /// The automatic caches that cost the nodes too much, each with how.
    async fn burdens(
        &mut self,
        shared: &Shared,
        catalog: &Catalog,
        upstream: &Upstream,
    ) -> Vec<(String, &'static str)> {
        self.disgraced.retain(|_, since| since.elapsed() < DISGRACE);
        let burden = |(id, stats): (CacheId, CacheStats)| {
            let cache = catalog.caches.get(&id)?;
            let why = burden_of(&stats, upstream.caches.get(&cache.name)?.motive.as_ref()?)?;
            self.disgraced.insert(cache.sql.clone(), Instant::now());
            self.prospects.remove(&cache.sql);
            shared.ledger.account(&cache.sql).note_delay(Some(why.into()));
            Some((cache.name.clone(), why))
        };
        shared.views.stats().await.into_iter().filter_map(burden).collect()
    }

    async fn judge(&mut self, shared: &Shared, appraiser: &mut Appraiser) -> SqlResult<()> {
        let due = Vec::from_iter(self.prospects.iter_mut().filter(|(_, it)| it.is_due()));
        if due.is_empty() {
            return Ok(());
        }
        let text = String::from_iter(due.iter().map(|(shape, _)| shape.as_str()));
        let scratch = appraiser.scratch(&text).await?;
        let mut adviser = Adviser::new(&scratch);
        for (shape, prospect) in due {
            let mut verdict = adviser.judge(shape, &prospect.usage);
            if let Verdict::For(Proposal { omission: Some(why), .. }) = verdict {
                verdict = Verdict::Against(why);
            }
            // Where it was sent, its names may have meant other tables.
            if let Verdict::For(Proposal { tables, .. }) = &verdict
                && !appraiser.may_read(prospect.usage.senders.keys(), tables).await?
            {
                verdict = Verdict::Against(
                    "no login that sent it may read the whole of its tables".into(),
                );
            }
            if let Verdict::Against(why) = &verdict {
                shared.ledger.account(shape).note_delay(Some(why.clone()));
            }
            prospect.hear(verdict);
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// For a shape whose bid has won.
    fn cache_for(&mut self, shape: &str, names: &mut BTreeSet<String>) -> Option<(String, Wanted)> {
        let Prospect { usage, proposal, .. } = self.prospects.remove(shape)?;
        let (Proposal { name, tables, .. }, mean_time) = (proposal?, usage.mean_time()?);
        let motive = Some(Motive { senders: usage.senders.into_keys().collect(), mean_time });
        let name = advice::claim_name(&format!("auto_{name}"), names);
        Some((name, Wanted { sql: shape.into(), tables, problem: None, motive, tick: None }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cache_is_a_burden_if_its_misses_or_its_upkeep_far_outweigh_postgresql() {
        let motive = Motive { senders: BTreeSet::new(), mean_time: Duration::from_millis(1) };
        // A fill takes 50 ms.
        let is_burden = |hits, misses, upkeep| {
            let (saved, upkeep) = (Duration::from_millis(50 * hits), Duration::from_secs(upkeep));
            burden_of(&CacheStats { hits, misses, saved, upkeep, ..Default::default() }, &motive)
                .is_some()
        };
        assert!(!is_burden(100, 100, 0) && !is_burden(100_000, 1000, 60));
        assert!(is_burden(1000, 1000, 0) && is_burden(1000, 10, 60));
    }
}
