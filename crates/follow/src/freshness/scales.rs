//! Who waits, so that no client finds a cache behind what PostgreSQL has shown another.
//!
//! Either each relayed result waits until every node's caches have caught up with it, or each cached read first
//! waits for all that has been committed. One wait costs about what the other does, so it falls to the rarer
//! of the two. While *hits wait*, relaying costs nothing but the hop.
//!
//! The catalog says which it is, so a change is ordered as the making of a first cache is. A node lets a result
//! go unheld only under a catalog that has settled, which any node then has before it answers. And once hits no
//! longer wait, a session's first is read under a barrier that was asked after that catalog had settled.
//!
//! Invariant: the counts here only choose. No answer rests on them.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use tokio::time::{Instant, sleep};
use tributary_epoch::NodeId;
use tributary_host::{Bug, Counter};

use super::{Freshness, Inner, LEASE, RENEWAL};
use crate::messages::{Service, Traffic};

/// Hits begin to wait when there are this many results for each, and stop when there are half as many. They are
/// favoured, since their speed is what a cache is for.
const ODDS: f64 = 8.0;
/// A change has every session vetted again, which is taken to cost as much as this many waits.
const CHANGE: f64 = 400.0;
/// Past hits make up for this many results, so that traffic which comes in bursts is judged as a whole.
const MOST_CREDIT: f64 = 1000.0;
/// So many results a second are held rather than have any hit wait.
const BEARABLE: f64 = 100.0;

/// A node's counts, since it started.
#[derive(Default)]
pub struct Counts {
    results: Counter,
    hits: Counter,
    forgone: Counter,
    /// Those of the results that would have been hits but for a warming or a rest.
    pub(super) spared: Counter,
}

/// What the follower makes of all nodes' traffic.
#[derive(Default)]
pub struct Scales {
    /// The last that each has told, and when.
    nodes: BTreeMap<NodeId, (Instant, Traffic)>,
    /// How many more waits there have lately been than the other way would have had, weighed by the odds.
    regret: f64,
}

impl Scales {
    pub fn weigh(&mut self, traffic: Traffic, do_hits_wait: bool, now: Instant) {
        let last = self.nodes.values().map(|it| it.0).max();
        let passed = last.map_or(RENEWAL, |last| RENEWAL.min(now - last));
        self.nodes.retain(|_, it| now - it.0 < LEASE);
        self.nodes.insert(traffic.node, (now, traffic));
        let excess = |(_, Traffic { results, hits, .. }): &(Instant, Traffic)| match do_hits_wait {
            true => ODDS * hits - 2.0 * results,
            false => results - ODDS * hits,
        };
        let is_favoured = !do_hits_wait && !self.is_forgoing();
        let (borne, credit) = if is_favoured { (BEARABLE, MOST_CREDIT) } else { (0.0, 0.0) };
        let (excess, seconds) =
            (self.nodes.values().map(excess).sum::<f64>(), passed.as_secs_f64());
        // What is borne earns no credit.
        let excess = if self.regret > 0.0 { excess - borne } else { excess };
        self.regret = (self.regret + excess * seconds).max(-credit);
    }

    /// For when automatic caches are about to be served again. What was relayed in their place says nothing of what
    /// is to come, and their first hits would all wait.
    pub fn expect_hits(&mut self, do_hits_wait: bool) {
        *self = Scales { regret: if do_hits_wait { CHANGE } else { 0.0 }, ..Scales::default() };
    }

    /// Whether hits have stopped by choice, and not in a lull. Past ones then say nothing of what is to come.
    fn is_forgoing(&self) -> bool {
        let mut all = self.nodes.values().map(|it| &it.1);
        all.clone().any(|it| it.is_forgoing) && all.all(|it| it.hits * ODDS <= it.results)
    }

    /// Whether the other side should wait from now on. If so, it starts afresh.
    pub fn tip(&mut self) -> bool {
        let is_due = self.regret >= if self.is_forgoing() { CHANGE / 10.0 } else { CHANGE };
        if is_due {
            *self = Scales::default();
        }
        is_due
    }
}

impl Freshness {
    /// Whether a cached read has to show all that was committed before it arrived. If the catalog changes after this
    /// is asked, the session is vetted again, which demands as much.
    pub(super) fn do_hits_wait(&self) -> bool {
        let Inner { host, cluster, .. } = &*self.0;
        cluster.schema().catalog.do_hits_wait() && !host.has_bug(Bug::NobodyWaits)
    }

    /// Whether what PostgreSQL has said so far may reach a client only after [`Self::await_everywhere`].
    pub fn do_results_wait(&self) -> bool {
        self.may_be_so(|catalog| super::has_caches(catalog) && !catalog.do_hits_wait())
    }

    /// For a relayed result that could show a commit, whether it waits or not.
    pub fn count_result(&self) {
        self.0.counts.results.increment();
    }

    /// For a read that a cache is about to answer, unless it turns out to be behind.
    pub fn count_hit(&self) {
        self.0.counts.hits.increment();
    }

    /// For a read that was relayed since a hit would not have paid.
    pub fn count_forgone(&self) {
        self.0.counts.forgone.increment();
    }

    /// It never ends.
    pub(super) async fn tell_traffic(&self) {
        let Inner { host, cluster, counts, till, .. } = &*self.0;
        let help = "1 while cached reads wait for PostgreSQL's commits, so that relayed statements need not.";
        let gauge = host.metrics().gauge("tributary_follow_hits_wait", help);
        let Counts { results, hits, forgone, spared } = counts;
        let read = || (Instant::now(), [results, hits, forgone, spared].map(Counter::get));
        let help =
            "1 while automatic caches and kept results rest, since they cost more than they saved.";
        let resting = host.metrics().gauge("tributary_follow_resting", help);
        let help = "1 while they are being filled, and cheap reads are relayed until that is done.";
        let warming = host.metrics().gauge("tributary_follow_warming", help);
        let (mut last, mut told) = (read(), [0; 5]);
        loop {
            sleep(RENEWAL / 2).await;
            gauge.set(cluster.catalog().do_hits_wait().into());
            let (then, before) = std::mem::replace(&mut last, read());
            let count = |at: usize| last.1[at] - before[at];
            let rate = |at| count(at) as f64 / (last.0 - then).as_secs_f64();
            let sways = host.has_bug(Bug::ScalesSway) || host.has_bug(Bug::NobodyWaits);
            let (results, hits) = match cluster.catalog().do_hits_wait() {
                _ if !sways => (rate(0), rate(1)),
                true => (0.0, CHANGE / ODDS / 2.0),
                false => (CHANGE, 0.0),
            };
            let (others, spared) = (count(0).saturating_sub(count(3)) as f64, count(3) as f64);
            let waits = if others > ODDS * spared { spared } else { others };
            let takings = till.takings(&mut told, waits);
            let traffic = Traffic {
                node: cluster.node_id(),
                results,
                hits,
                is_forgoing: rate(2) > 0.0,
                service: self.service(),
                takings,
            };
            let service = match self.has_caches() {
                true => self.ask_follower(traffic, RENEWAL).await.unwrap_or(self.service()),
                false => Service::Serving,
            };
            till.service.store(service as u8, Relaxed);
            resting.set((service == Service::Resting).into());
            warming.set((service == Service::Warming).into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether they tip within a minute, in which each node tells of these results and hits a second.
    fn tips(do_hits_wait: bool, nodes: &[(f64, f64)]) -> bool {
        let (mut scales, start) = (Scales::default(), Instant::now());
        (0..300 * nodes.len() as u32).any(|turn| {
            let node = turn % nodes.len() as u32;
            let (results, hits) = nodes[node as usize];
            let now = start + RENEWAL * turn / nodes.len() as u32;
            let traffic = Traffic {
                node: NodeId(node),
                results,
                hits,
                is_forgoing: false,
                service: Service::Serving,
                takings: Default::default(),
            };
            scales.weigh(traffic, do_hits_wait, now);
            scales.tip()
        })
    }

    #[test]
    fn past_hits_put_off_no_change_once_reads_are_relayed_by_choice() {
        let turns = |is_forgoing| {
            let (mut scales, start) = (Scales::default(), Instant::now());
            (0..100).find(|turn| {
                let (results, hits) = if *turn < 10 { (0.0, 500.0) } else { (500.0, 0.0) };
                let (node, service, takings) = (NodeId(0), Service::Serving, Default::default());
                let traffic = Traffic { node, results, hits, is_forgoing, service, takings };
                scales.weigh(traffic, false, start + RENEWAL * *turn);
                scales.tip()
            })
        };
        assert!(turns(true) <= Some(11) && turns(false) > Some(20));
    }

    #[test]
    fn hits_that_are_expected_do_not_wait() {
        let mut scales = Scales::default();
        for do_hits_wait in [false, true] {
            scales.regret = CHANGE;
            scales.expect_hits(do_hits_wait);
            assert_eq!([scales.tip(), scales.tip()], [do_hits_wait, false]);
        }
    }

    #[test]
    fn the_rarer_side_waits_and_steady_traffic_tips_them_once_at_most() {
        for (nodes, from_results, from_hits) in [
            (&[(0.0, 0.0)][..], false, false),
            (&[(90.0, 0.0)], false, false),
            (&[(0.0, 2.0)], false, true),
            (&[(5000.0, 100.0)], true, false),
            (&[(6000.0, 1000.0)], false, false),
            (&[(0.0, 9000.0), (9000.0, 0.0)], false, true),
            (&[(0.0, 100.0), (600.0, 0.0), (600.0, 0.0)], true, false),
        ] {
            assert_eq!(
                [tips(false, nodes), tips(true, nodes)],
                [from_results, from_hits],
                "{nodes:?}"
            );
        }
    }
}
