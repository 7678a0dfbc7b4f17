//! The partial half of the dataflow: query results in memory, each exact at the epochs that it is read at.
//!
//! A result is kept in one of two forms. A *page* is a reply, which its readers check, patch or compute again. A *circuit*
//! has the state to take each change, for keys that are too costly to compute again, and on nodes with time to spare.
//!
//! ```text
//!  read ──> page ──> circuit ──(miss)──> serve ──> program ──> a reply, and perhaps a page
//!             ^         ^                  ├─────> a fill with state ──> perhaps a circuit
//!             └─ frames ┘                  └─────> the key's owner
//! ```
//!
//! | folder | owns |
//! | --- | --- |
//! | `cache` | each cache as this node has it, and its counts |
//! | `program` | a plan as steps over borrowed rows |
//! | `page` | replies and what they rest on: finding, checking and patching them |
//! | `circuit` | operators with state, their results, and the one task that changes those |
//! | `serve` | where and how a miss is computed |
//! | `keep` | one budget, and what deserves memory and time |
//! | `sliding`, `watch` | reads whose bounds move with the clock, and telling clients of changes |
//!
//! Invariant: an answer is the cache's query at the epoch that it is labelled with. Anything that
//! might not be is evicted or computed afresh, never repaired.

mod cache;
mod circuit;
mod config;
mod keep;
mod key;
mod page;
mod program;
mod render;
mod request;
mod serve;
mod settling;
mod sliding;
mod watch;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::BytesMut;
use futures::FutureExt;
use futures::future::Either;
use tributary_epoch::{Cluster, Epoch};
use tributary_host::Host;
use tributary_schema::{Cache, CacheId, SourceId};
use tributary_shard::Shards;
use tributary_value::{SqlError, SqlResult, Value};

pub use crate::cache::CacheStats;
use crate::cache::Caches;
pub use crate::cache::oversized::TooLarge;
pub use crate::cache::published::{CacheHandle, Published};
use crate::cache::tally::Answer;
use crate::circuit::dataflow::shared::Subplans;
use crate::circuit::maintain::inbox::Inbox;
use crate::circuit::maintain::{Eviction, Maintainer, barrier};
use crate::circuit::resident::Residents;
pub use crate::config::{Config, Thresholds};
use crate::keep::Keeping;
use crate::keep::allowance::Allowance;
use crate::keep::policy::Policy;
use crate::key::Key;
use crate::page::Pages;
pub use crate::request::{At, Formats, Request, Served};
use crate::serve::{Misses, Read};
use crate::watch::Watcher;
pub use crate::watch::{News, TextKey, Topic, Watches};

/// What `EXPLAIN` says of how a cache's misses are computed.
pub fn describe_program(cache: &Arc<Cache>) -> String {
    let cache = Published::new(cache.clone(), Epoch(0));
    cache.slider.as_ref().map_or(&cache, |it| &it.held).program.describe()
}

/// One node's views. It answers hits itself, and hands all else to its parts. Clones are cheap.
#[derive(Clone)]
pub struct Views(Arc<Parts>);

struct Parts {
    host: Host,
    cluster: Cluster,
    caches: Arc<Caches>,
    residents: Arc<Residents>,
    inbox: Arc<Inbox>,
    misses: Misses,
    watcher: Arc<Watcher>,
}

impl Views {
    /// Also starts the maintainer, and answering other nodes.
    pub fn start(host: Host, cluster: Cluster, shards: Shards, config: Config) -> Self {
        let (metrics, budget) = (host.metrics(), config.budget);
        metrics
            .gauge("tributary_cache_budget_bytes", "The limit on view state.")
            .set(budget as f64);
        let done = cluster.newest();
        let (inbox, offers) = Inbox::new(budget, done);
        let (inbox, policy) = (Arc::new(inbox), Policy::new(budget));
        let residents = Arc::new(Residents::new(budget, done));
        let caches = Arc::new(Caches::new(host.clone(), cluster.clone()));
        let keeping = Arc::new(Keeping {
            host: host.clone(),
            cluster: cluster.clone(),
            shards,
            residents: residents.clone(),
            pages: Pages::new(budget),
            subplans: Arc::new(Subplans::new(
                host.clone(),
                cluster.clone(),
                budget,
                config.thresholds.least_shared,
            )),
            policy,
            time_for_circuits: Allowance::new(config.thresholds.keeping_burst, host.threads()),
            inbox: inbox.clone(),
        });
        let misses = Misses::start(keeping.clone(), caches.clone(), &config);
        cache::stats::answer(&host, caches.clone());
        barrier::answer(&host, inbox.clone());
        host.spawn(keeping.clone().keep_time());
        let watcher = Arc::new(Watcher::new(keeping.clone(), caches.clone()));
        let refiller = misses.refiller(budget);
        host.spawn(Maintainer::new(keeping, caches.clone(), config, offers, refiller).run());
        Views(Arc::new(Parts { host, cluster, caches, residents, inbox, misses, watcher }))
    }

    /// The most memory that cached results may take, of all kinds together.
    pub fn budget(&self) -> usize {
        self.0.residents.budget
    }

    /// Counts this many bytes against the budget, for results that are kept elsewhere.
    pub fn leave_room(&self, bytes: usize) {
        self.0.residents.foreign_bytes.store(bytes, std::sync::atomic::Ordering::Relaxed);
    }

    /// `None` until all of the cache's sources are published, and again once it is dropped.
    pub fn handle_of(&self, id: CacheId) -> Option<CacheHandle> {
        self.0.caches.handle_of(id)
    }

    /// Appends the result if it is resident on this node, or can be filled on the spot. Otherwise, call [`Views::read`].
    #[inline]
    pub fn hit(&self, request: &Request, out: &mut BytesMut) -> Option<Served> {
        self.hit_through(request, None, out)
    }

    /// The same for a reader who may know only that its arguments are between the request's and the `latest`.
    /// It then gets only an answer that is the same for all of those.
    #[inline]
    pub fn hit_through(
        &self,
        request: &Request,
        latest: Option<&[Value]>,
        out: &mut BytesMut,
    ) -> Option<Served> {
        self.answer_at_once(request, latest, out).map(|answer| request.cache.tally.count(answer))
    }

    #[inline]
    fn answer_at_once(
        &self,
        request: &Request,
        latest: Option<&[Value]>,
        out: &mut BytesMut,
    ) -> Option<Answer> {
        match (&request.cache.slider, latest) {
            (None, None) => self.hit_key(request, out),
            _ => self.hit_sliding(request, latest, out),
        }
    }

    fn hit_key(&self, request: &Request, out: &mut BytesMut) -> Option<Answer> {
        let (key, epoch) =
            (Key::new(request.cache, request.args), request.earliest(&self.0.cluster));
        self.0.misses.read_at_once(Read { request, key: &key, epoch }, out)
    }

    /// Appends the result, wherever it has to come from. The caller bounds the wait.
    pub fn read(
        &self,
        request: &Request<'_>,
        out: &mut BytesMut,
    ) -> impl Future<Output = SqlResult<Served>> {
        self.read_through(request, None, out)
    }

    /// That for the reader of [`Views::hit_through`]. It fails with `0A000` if there is no such answer.
    pub fn read_through(
        &self,
        request: &Request<'_>,
        latest: Option<&[Value]>,
        out: &mut BytesMut,
    ) -> impl Future<Output = SqlResult<Served>> {
        self.answer(request, latest, out).map(|it| request.cache.tally.count_outcome(it))
    }

    fn answer(
        &self,
        request: &Request<'_>,
        latest: Option<&[Value]>,
        out: &mut BytesMut,
    ) -> impl Future<Output = SqlResult<Answer>> {
        match (&request.cache.slider, latest) {
            (None, None) => Either::Right(self.0.misses.read(request, out)),
            _ => Either::Left(Box::pin(self.read_sliding(request, latest, out))),
        }
    }

    /// What each cache holds on this node, and how its readers here have fared.
    pub fn local_stats(&self) -> BTreeMap<CacheId, CacheStats> {
        self.0.caches.local_stats()
    }

    /// The same, summed over the nodes that answer.
    pub async fn stats(&self) -> BTreeMap<CacheId, CacheStats> {
        cache::stats::gather(&self.0.host, &self.0.cluster).await
    }

    /// How many key lookups this node's fills have made, for each cache and source.
    pub fn upqueries(&self) -> Vec<(CacheId, SourceId, u64)> {
        self.0.caches.upqueries()
    }

    /// Drops one key of a cache, or all of them, on every node that is up.
    pub async fn evict(&self, cache: CacheId, args: Option<&[Value]>) -> SqlResult<()> {
        let Some(handle) = self.handle_of(cache) else { return Ok(()) };
        let hashes_of = |(handle, args): (_, Vec<Value>)| {
            let list = serve::List::of(handle, &args);
            let keys = list.iter().flat_map(serve::List::parts).chain([args.clone()]);
            Vec::from_iter(keys.map(|args| Key::new(handle, &args).hash))
        };
        let keys = args.map(|args| self.keys_for(&handle, args)).transpose()?;
        let hashes = keys.map(|keys| keys.into_iter().flat_map(hashes_of).collect());
        let eviction = Eviction { cache, hashes };
        let message = postcard::to_stdvec(&eviction).expect("an eviction is plain data");
        let announced = self.0.cluster.announce(message.into()).await;
        let epoch = announced.map_err(|_| SqlError::refused("the sequencer cannot be reached"))?;
        self.0.cluster.wait_settled(epoch).await;
        barrier::wait_everywhere(&self.0.host, &self.0.cluster, epoch).await;
        self.0.inbox.wait_done(epoch).await;
        Ok(())
    }
}
