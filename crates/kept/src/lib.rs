//! Keeps PostgreSQL's own replies until a change touches what they read.
//!
//! ```text
//!  once for each shape    PostgreSQL's tree ──> census, facts ──> pins ──> steps ──> a recipe
//!  for each fill          the recipe's scout ──> signs ──┐
//!  for each commit        the follower's bulletin ──> the store <── the gateway's reads
//! ```
//!
//! The gateway puts most of its questions, on a client's own connection, so that
//! no rule of PostgreSQL's about names, rights or values is repeated here.
//!
//! Invariant: a result is given out only while the follower waits for this node to hear of each commit.

mod allowance;
mod census;
mod clerk;
mod facts;
mod landmark;
mod pins;
mod recipe;
mod rest;
mod shapes;
mod sightings;
mod steps;
mod store;
mod tree;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::RwLock;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tributary_epoch::Cluster;
use tributary_follow::{Bulletin, Follow};
use tributary_host::{Counter, Gauge, Host};
use tributary_schema::Watchlist;

pub use self::allowance::Allowance;
pub use self::facts::SECRETS;
pub use self::landmark::{HIDDEN, LANDMARK, Landmark};
pub use self::recipe::{Findings, Recipe, Study};
pub use self::rest::Rebuffs;
pub use self::shapes::{Shape, Shapes, Verdict};
use self::sightings::Sightings;
pub use self::steps::MAX_ROWS;
use self::store::Store;
pub use self::store::{Grounds, Kept, Key, Ticket, hash_of_question};

/// A larger reply is relayed as it arrives.
const MAX_REPLY_BYTES: usize = 1 << 20;
/// A shape asks again for any that are left out.
const MAX_WANTED: usize = 1024;

/// While an application warms up, its first reads of many tables fall within this.
const WATCHING_PAUSE: Duration = Duration::from_millis(500);
const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// A node is warming up while each review finds one part in so many more results and shapes than it has lately had.
const GROWTH: usize = 50;
/// That number falls by one part in so many at each review, so that results which keep ending are no growth.
const FORGETTING: usize = 200;
/// Native caches are coming while two reviews find one part in so many more of them.
const CACHES_GROWTH: usize = 25;

/// One node's kept results.
pub struct Keeper {
    pub shapes: Shapes,
    pub landmark: Landmark,
    pub allowance: Allowance,
    pub rebuffs: Rebuffs,
    /// No larger one is kept.
    pub largest_reply: usize,
    /// With the time until which it may be used.
    store: RwLock<(Store, Instant)>,
    sightings: Sightings,
    are_caches_coming: AtomicBool,
    wanted: mpsc::Sender<u32>,
    /// Is told how much memory all this takes.
    account: Box<dyn Fn(usize) + Send + Sync>,
    metrics: Metrics,
}

struct Metrics {
    results: Gauge,
    bytes: Gauge,
    hits: Counter,
    fills: Counter,
    ended: Counter,
}

impl Keeper {
    /// It takes about `room` bytes at most, and does nothing until a query is sighted.
    pub fn start(
        host: &Host,
        cluster: Cluster,
        follow: Follow,
        room: usize,
        account: impl Fn(usize) + Send + Sync + 'static,
    ) -> Arc<Keeper> {
        let (registry, (wanted, wishes)) = (host.metrics(), mpsc::channel(MAX_WANTED));
        let metrics = Metrics {
            results: registry
                .gauge("tributary_kept_results", "PostgreSQL's replies that are kept."),
            bytes: registry.gauge("tributary_kept_bytes", "Their part of tributary_cache_bytes."),
            hits: registry.counter("tributary_kept_hits_total", "Requests that they answered."),
            fills: registry.counter("tributary_kept_fills_total", "Replies that have been kept."),
            ended: registry.counter("tributary_kept_ended_total", "Those that a commit has ended."),
        };
        let (for_shapes, for_sightings) = (room / 4, room / 64);
        let keeper = Arc::new(Keeper {
            shapes: Shapes::new(for_shapes),
            landmark: Landmark::default(),
            allowance: Allowance::new(),
            rebuffs: Rebuffs::default(),
            largest_reply: MAX_REPLY_BYTES.min(room / 16),
            store: RwLock::new((Store::new(room - for_shapes - for_sightings), Instant::now())),
            sightings: Sightings::new(for_sightings),
            are_caches_coming: false.into(),
            wanted,
            account: Box::new(account),
            metrics,
        });
        let (listener, answerer) = (keeper.clone(), host.clone());
        host.spawn(async move {
            let listen =
                follow.freshness().listen(|bulletin, until| listener.hear(bulletin, until));
            tokio::join!(
                listen,
                have_watched(&follow, wishes),
                listener.review(&cluster, &follow),
                clerk::answer_peers(&answerer, &cluster, &follow)
            );
        });
        keeper
    }

    fn hear(&self, bulletin: Bulletin, until: Instant) {
        let (store, usable_until) = &mut *self.store.write();
        self.metrics.ended.add(store.hear(bulletin) as u64);
        *usable_until = until;
        self.report(store);
    }

    /// Frees what a migration has outdated, and tells the follower what has been saved. It never ends.
    async fn review(&self, cluster: &Cluster, follow: &Follow) {
        _ = cluster.watch_schema().wait_for(|it| it.catalog.upstream.is_some()).await;
        let (mut most, mut caches) = (0, [0; 2]);
        loop {
            sleep(REVIEW_PERIOD).await;
            let (catalog, none) = (cluster.catalog(), Watchlist::default());
            let list = catalog.upstream.as_ref().map_or(&none, |it| &it.watched);
            let (standing, savings) = self.shapes.review(catalog.version, list);
            self.store.write().0.keep_only(&standing);
            self.report(&self.store.read().0);
            let count = self.store.read().0.len() + standing.len();
            // They are made once a second too, so one review may find none.
            caches.rotate_left(1);
            let now = catalog.upstream.as_ref().map_or(0, |it| it.caches.len());
            let before = std::mem::replace(&mut caches[1], now);
            let are_caches_coming = now > before + before / CACHES_GROWTH;
            self.are_caches_coming.store(are_caches_coming, Relaxed);
            follow.freshness().set_growing(are_caches_coming || count > most + most / GROWTH);
            most = count.max(most - most / FORGETTING);
            follow.report_savings(savings).await;
        }
    }

    fn report(&self, store: &Store) {
        let bytes = store.bytes() + self.shapes.bytes() + self.sightings.bytes();
        (self.account)(bytes);
        self.metrics.bytes.set(bytes as f64);
        self.metrics.results.set(store.len() as f64);
    }

    /// For a query that was relayed. `asked` is as in a [`Key`].
    pub fn note_sighting(&self, asked: u64, took: Duration, reply_bytes: usize) {
        match reply_bytes <= self.largest_reply {
            true => self.sightings.note(asked, took),
            false => self.forget_sighting(asked),
        }
    }

    pub fn forget_sighting(&self, asked: u64) {
        self.sightings.forget(asked);
    }

    /// How long PostgreSQL took over it, if it has been sighted.
    pub fn sighting(&self, asked: u64) -> Option<Duration> {
        self.sightings.time_of(asked)
    }

    /// Whether it may be a hit or a fill, for some session.
    pub fn knows(&self, asked: u64) -> bool {
        self.sighting(asked).is_some() || self.has_result(asked)
    }

    /// The same for a hit.
    pub fn has_result(&self, asked: u64) -> bool {
        self.store.read().0.has(asked)
    }

    /// Whether native caches are growing in number. Most results that were filled meanwhile would never be read.
    pub fn are_caches_coming(&self) -> bool {
        self.are_caches_coming.load(Relaxed)
    }

    /// Records what came of a study that began under `list`, and asks for its relations to be watched
    /// if its role may read them.
    pub fn conclude(&self, name: &[u8], verdict: Verdict, list: &Watchlist) -> Arc<Shape> {
        let is_forbidden = matches!(&verdict, Verdict::Keep(recipe, _) if !recipe.is_permitted);
        let shape = self.shapes.insert(name, verdict, list);
        if let Verdict::Await(oids) = &shape.verdict
            && !is_forbidden
        {
            oids.iter().for_each(|oid| _ = self.wanted.try_send(*oid));
        }
        shape
    }

    /// A result, or else what its fill will need. `None` unless the follower of this `term` is being heard.
    pub fn look_up(&self, key: &Key, term: u64) -> Option<Result<Arc<Kept>, Ticket>> {
        let (store, usable_until) = &*self.store.read();
        let is_usable = store.term() == term && Instant::now() < *usable_until;
        is_usable.then(|| store.get(key).cloned().ok_or(store.ticket()))
    }

    pub fn note_hit(&self, shape: &Shape, kept: &Kept) {
        shape.note_hit(kept.saves);
        self.metrics.hits.increment();
    }

    /// For a read that is relayed only because results are being warmed. Their shapes would otherwise seem not to pay.
    pub fn note_forgone(&self, asked: u64) {
        if let Some(Kept { shape, saves, .. }) = self.store.read().0.any(asked) {
            shape.upgrade().inspect(|shape| shape.note_hit(*saves));
        }
    }

    /// For a fill that replaces a result.
    pub fn ticket(&self) -> Ticket {
        self.store.read().0.ticket()
    }

    /// Keeps a result, unless a commit that it lacks has already touched it.
    pub fn keep(&self, key: Key, kept: Arc<Kept>, ticket: Ticket, grounds: Grounds) {
        let (store, _) = &mut *self.store.write();
        if store.is_untouched(ticket, &grounds) {
            store.insert(key, kept, grounds);
            self.metrics.fills.increment();
            self.report(store);
        }
    }
}

/// Each change of the watchlist makes every session be vetted again, so they are made for many at once.
async fn have_watched(follow: &Follow, mut wishes: mpsc::Receiver<u32>) {
    let mut oids = Vec::new();
    while wishes.recv_many(&mut oids, MAX_WANTED).await > 0 {
        _ = follow.watch(&BTreeSet::from_iter(oids.drain(..))).await;
        sleep(WATCHING_PAUSE).await;
    }
}
