//! For each shape of query: how often this node was sent it, who answered, and what that cost.
//!
//! Invariant: it is bounded. When it is full, the cheaper half of what no route refers to is forgotten.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tributary_host::{Counter, requests};
use tributary_schema::CacheId;

use crate::Shared;

/// More than an application has.
const MAX_SHAPES: usize = 512;
/// A longer query is generated, and seldom comes again in the same shape.
const MAX_SHAPE_BYTES: usize = 16 << 10;
/// Enough to count a shape's keys to within about 6%.
const MOST_SAMPLED: usize = 512;
/// More than share an application's queries.
const MOST_SENDERS: usize = 32;
/// Transactions are judged by so many locks, which take PostgreSQL a few hundredths of a second in all.
const JUDGED_LOCKS: u32 = 128;
/// Those that lose are tried again after this long.
const RETRIAL: Duration = Duration::from_secs(60);
/// A node that takes longer is left out.
const PEER_PATIENCE: Duration = Duration::from_secs(1);

requests! {
    AskUsage("gateway.usage", Reads) -> Usages;
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum AskUsage {
    /// Since the node started.
    All,
    /// Since news was last asked for.
    News,
}

/// By shape.
pub type Usages = BTreeMap<String, Usage>;

/// What one shape of query has cost without a cache.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Cost {
    pub calls: u64,
    pub time: Duration,
    /// Of all the answers.
    pub bytes: u64,
    /// About how many different arguments the calls had. Each node counts its own.
    pub keys: u64,
}

/// What is known of one shape, on one node or on several.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Of the calls that only lacked a cache.
    pub uncached: Cost,
    /// Of those that went to PostgreSQL for another reason.
    pub hindered: Cost,
    /// Calls that a cache answered, and the last to do so.
    pub cached: u64,
    pub cache: Option<CacheId>,
    /// Calls that a kept result answered, and why none is kept.
    pub kept: u64,
    pub unkept: Option<String>,
    /// What it has cost PostgreSQL that those could be answered: locks, checks of rights, fills and barriers.
    pub overhead: Duration,
    /// The least that PostgreSQL has taken over the query itself.
    pub least: Option<Duration>,
    /// Whether any one node has seen different arguments.
    pub is_varied: bool,
    /// In front of a PostgreSQL, the first logins to have sent it, each with what last hindered it.
    pub senders: BTreeMap<String, Option<String>>,
    /// The body of the last `RowDescription` that PostgreSQL gave it.
    pub description: Vec<u8>,
    /// Why it was last given no automatic cache.
    pub delay: Option<String>,
}

impl Cost {
    fn add(&mut self, more: Cost) {
        (self.calls, self.time) = (self.calls + more.calls, self.time + more.time);
        (self.bytes, self.keys) = (self.bytes + more.bytes, self.keys + more.keys);
    }

    fn since(self, earlier: Cost) -> Cost {
        let (calls, time) = (self.calls - earlier.calls, self.time - earlier.time);
        Cost { calls, time, bytes: self.bytes - earlier.bytes, keys: self.keys - earlier.keys }
    }
}

impl Usage {
    /// Adds another node's, or later news.
    pub fn merge(&mut self, other: Usage) {
        self.uncached.add(other.uncached);
        self.hindered.add(other.hindered);
        (self.cached, self.kept) = (self.cached + other.cached, self.kept + other.kept);
        self.overhead += other.overhead;
        self.least = self.least.into_iter().chain(other.least).min();
        self.cache = self.cache.max(other.cache);
        self.unkept = other.unkept.or(self.unkept.take());
        self.delay = other.delay.or(self.delay.take());
        self.is_varied |= other.is_varied;
        for (sender, hindrance) in other.senders {
            let known = self.senders.entry(sender).or_default();
            *known = hindrance.or(known.take());
        }
        if !other.description.is_empty() {
            self.description = other.description;
        }
    }

    pub fn calls(&self) -> u64 {
        self.uncached.calls + self.hindered.calls + self.hits()
    }

    pub fn hits(&self) -> u64 {
        self.cached + self.kept
    }

    pub fn spent(&self) -> Duration {
        self.uncached.time + self.hindered.time
    }

    /// Of a call that is no hit.
    pub fn mean_time(&self) -> Option<Duration> {
        let calls = self.calls() - self.hits();
        (calls > 0).then(|| self.spent().div_f64(calls as f64))
    }

    /// What a hit saves. The least time says that on a busy machine too. The mean is for a shape that is costly only
    /// with some arguments.
    pub fn price(&self) -> Option<Duration> {
        Some(self.least?.max(self.mean_time()? / 4))
    }

    /// What so many `hits` have spared PostgreSQL, if each would have taken it this `time`.
    pub fn saving(&self, hits: u64, time: Duration) -> Duration {
        time.mul_f64(hits as f64).saturating_sub(self.overhead)
    }

    /// What it would have cost with no kept results, which is what a cache is judged by.
    pub fn demand(&self) -> Cost {
        let keys = if self.is_varied { self.uncached.keys } else { 1 };
        let calls = self.uncached.calls + self.kept;
        let bytes = self.uncached.bytes / self.uncached.calls.max(1) * calls;
        Cost { calls, keys, bytes, ..self.uncached }
    }

    /// For ranking: about the time that all its calls would have taken.
    pub fn weight(&self) -> Duration {
        self.mean_time().unwrap_or(Duration::from_micros(100)).mul_f64(self.calls() as f64)
    }
}

/// Adds `more` to `all`, and keeps the weightiest `most`.
pub fn merge_usages(all: &mut Usages, more: Usages, most: usize) {
    more.into_iter().for_each(|(shape, usage)| all.entry(shape).or_default().merge(usage));
    if all.len() > most {
        *all = weightiest_first(std::mem::take(all)).into_iter().take(most).collect();
    }
}

pub fn weightiest_first(usages: Usages) -> Vec<(String, Usage)> {
    let mut ranked = Vec::from_iter(usages);
    ranked.sort_by_cached_key(|(_, usage)| Reverse((usage.weight(), usage.calls())));
    ranked
}

/// One shape's page in the ledger.
#[derive(Default)]
pub struct Account {
    cached: LazyLock<Counter>,
    kept: LazyLock<Counter>,
    /// Zero is no cache's id.
    cache: AtomicU32,
    /// Its [price](Usage::price) in nanoseconds, or zero.
    price: AtomicU64,
    /// Most shapes have no other, so a hit seldom takes the lock.
    first_sender: OnceLock<String>,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    usage: Usage,
    /// The figures of that when news was last asked for: its costs, its hits, and their overhead.
    told: ([Cost; 2], [u64; 2], Duration),
    /// The hashes of the arguments seen that start with `thinning` zeros: one in two to that power.
    sample: BTreeSet<u64>,
    thinning: u32,
    blocks: Blocks,
}

/// The latest transactions in which it was the first read to be served.
#[derive(Default)]
struct Blocks {
    locks: u32,
    /// Of twice those, and of the waits for the caches that followed.
    cost: Duration,
    /// By all their hits.
    saved: Duration,
    /// When they were last found not to pay.
    lost: Option<Instant>,
}

impl Account {
    /// For a call that lacked a cache. `arguments` is a hash of all that tells it from others of its shape.
    pub fn note_uncached(&self, arguments: u64, time: Duration, bytes: usize) {
        let mut notes = self.notes.lock();
        let Notes { usage, sample, thinning, .. } = &mut *notes;
        sample.extend((arguments.leading_zeros() >= *thinning).then_some(arguments));
        if sample.len() > MOST_SAMPLED {
            *thinning += 1;
            sample.retain(|hash| hash.leading_zeros() >= *thinning);
        }
        let cost = &mut usage.uncached;
        cost.add(Cost { calls: 1, time, bytes: bytes as u64, keys: 0 });
        cost.keys = ((sample.len() as u64) << *thinning).clamp(cost.keys, cost.calls);
        usage.is_varied = cost.keys > 1;
        self.note_time(usage, time);
    }

    fn note_time(&self, usage: &mut Usage, time: Duration) {
        usage.least = Some(usage.least.map_or(time, |least| least.min(time)));
        self.price.store(usage.price().unwrap_or_default().as_nanos() as u64, Relaxed);
    }

    /// `None` if PostgreSQL has not been timed on it from this node.
    #[inline]
    pub fn price(&self) -> Option<Duration> {
        Some(Duration::from_nanos(self.price.load(Relaxed))).filter(|it| !it.is_zero())
    }

    /// For a call that no cache could have answered, for this `reason`.
    pub fn note_hindered(&self, sender: &str, reason: &str, time: Duration) {
        self.note_sender(sender);
        let usage = &mut self.notes.lock().usage;
        usage.hindered.add(Cost { calls: 1, time, ..Cost::default() });
        self.note_time(usage, time);
        if let Some(known) = usage.senders.get_mut(sender) {
            reason.clone_into(known.get_or_insert_default());
        }
    }

    #[inline]
    pub fn note_cached_hit(&self, sender: &str, cache: CacheId) {
        self.cached.increment();
        if self.cache.load(Relaxed) != cache.0 {
            self.cache.store(cache.0, Relaxed);
        }
        self.note_sender(sender);
    }

    #[inline]
    pub fn note_kept_hit(&self, sender: &str) {
        self.kept.increment();
        self.note_sender(sender);
    }

    /// Whether a kept result has ever answered it.
    pub fn has_been_kept(&self) -> bool {
        LazyLock::get(&self.kept).is_some()
    }

    /// Why its results are not kept, or `None` once they are.
    pub fn note_unkept(&self, reason: Option<&str>) {
        self.notes.lock().usage.unkept = reason.map(String::from);
    }

    #[inline]
    pub fn note_sender(&self, login: &str) {
        if self.first_sender.get().is_none_or(|first| first != login) {
            let senders = &mut self.notes.lock().usage.senders;
            if senders.len() < MOST_SENDERS && !senders.contains_key(login) {
                senders.insert(login.into(), None);
                _ = self.first_sender.set(login.into());
            }
        }
    }

    pub fn note_description(&self, body: &[u8]) {
        body.clone_into(&mut self.notes.lock().usage.description);
    }

    pub fn note_delay(&self, reason: Option<String>) {
        self.notes.lock().usage.delay = reason;
    }

    /// Of a call that is no hit.
    pub fn mean_time(&self) -> Option<Duration> {
        self.notes.lock().usage.mean_time()
    }

    /// For a hit.
    pub fn note_overhead(&self, time: Duration) {
        self.notes.lock().usage.overhead += time;
    }

    /// For a lock that has cost this `time`, in a transaction whose first served read was of this shape.
    pub fn note_lock_in_block(&self, time: Duration) {
        let blocks = &mut self.notes.lock().blocks;
        if blocks.locks == JUDGED_LOCKS {
            let lost = (blocks.saved < blocks.cost).then(Instant::now);
            *blocks = Blocks { lost, ..Blocks::default() };
        }
        (blocks.locks, blocks.cost) = (blocks.locks + 1, blocks.cost + 2 * time);
    }

    /// The same for a hit.
    pub fn note_hit_in_block(&self, saved: Duration, waited: Duration) {
        let blocks = &mut self.notes.lock().blocks;
        (blocks.saved, blocks.cost) = (blocks.saved + saved, blocks.cost + waited);
    }

    /// Whether such transactions have lately saved less than they cost. They are judged whole,
    /// since a read that is relayed among hits is held, which costs more than its lock would.
    pub fn is_cheaper_than_locking(&self) -> bool {
        self.notes.lock().blocks.lost.is_some_and(|it| it.elapsed() < RETRIAL)
    }

    /// `None` if there is nothing to tell.
    fn usage(&self, ask: AskUsage) -> Option<Usage> {
        let Notes { usage, told, .. } = &mut *self.notes.lock();
        let hits = [&self.cached, &self.kept].map(|it| LazyLock::get(it).map_or(0, Counter::get));
        let ([uncached, hindered], [cached, kept], overhead) = match ask {
            AskUsage::All => Default::default(),
            AskUsage::News => {
                std::mem::replace(told, ([usage.uncached, usage.hindered], hits, usage.overhead))
            }
        };
        let (uncached, hindered) = (usage.uncached.since(uncached), usage.hindered.since(hindered));
        let (cached, kept) = (hits[0] - cached, hits[1] - kept);
        let cache = Some(CacheId(self.cache.load(Relaxed))).filter(|id| id.0 != 0);
        let has_note = usage.delay.is_some() && matches!(ask, AskUsage::All);
        (uncached.calls + hindered.calls + cached + kept > 0 || has_note).then(|| Usage {
            uncached,
            hindered,
            cached,
            kept,
            cache,
            overhead: usage.overhead - overhead,
            ..usage.clone()
        })
    }
}

#[derive(Default)]
pub struct Ledger(Mutex<Pages>);

#[derive(Default)]
struct Pages {
    accounts: BTreeMap<String, Arc<Account>>,
    /// How many routes referred to when it was last full. Routes have a bound of their own.
    pinned: usize,
}

impl Ledger {
    pub fn account(&self, shape: &str) -> Arc<Account> {
        let Pages { accounts, pinned } = &mut *self.0.lock();
        if let Some(known) = accounts.get(shape) {
            return known.clone();
        } else if shape.len() > MAX_SHAPE_BYTES {
            return Arc::default();
        }
        if accounts.len() >= MAX_SHAPES + *pinned {
            let mut loose =
                Vec::from_iter(accounts.extract_if(.., |_, it| Arc::strong_count(it) == 1));
            *pinned = accounts.len();
            loose.sort_by_cached_key(|(_, it)| {
                Reverse(it.usage(AskUsage::All).map(|it| it.weight()))
            });
            accounts.extend(loose.into_iter().take(MAX_SHAPES / 2));
        }
        accounts.entry(shape.into()).or_default().clone()
    }

    /// Of this node's weightiest shapes.
    pub fn usages(&self, ask: AskUsage) -> Usages {
        let usage =
            |(shape, it): (&String, &Arc<Account>)| it.usage(ask).map(|it| (shape.clone(), it));
        let mut usages = self.0.lock().accounts.iter().filter_map(usage).collect();
        merge_usages(&mut usages, Usages::new(), MAX_SHAPES);
        usages
    }
}

pub fn answer_peers(shared: &Arc<Shared>) {
    let weak = Arc::downgrade(shared);
    shared.host.on_request(move |_, ask: AskUsage, responder| {
        responder.reply(weak.upgrade().map(|shared| shared.ledger.usages(ask)).unwrap_or_default());
    });
}

/// Over all the nodes that answer.
pub async fn gather(Shared { host, cluster, ledger, .. }: &Shared, ask: AskUsage) -> Usages {
    let membership = cluster.membership();
    let peers = membership.live_nodes().iter().filter(|id| **id != cluster.node_id());
    let calls =
        peers.filter_map(|id| Some(host.call(membership.address(*id)?, ask, PEER_PATIENCE)));
    let mut all = ledger.usages(ask);
    for theirs in join_all(Vec::from_iter(calls)).await.into_iter().flatten() {
        merge_usages(&mut all, theirs, 2 * MAX_SHAPES);
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hits_save_only_what_is_left_after_their_questions() {
        let (account, millis) = (Account::default(), Duration::from_millis);
        account.note_uncached(0, millis(2), 0);
        let saving = |overheads: &[u64], ask| {
            for overhead in overheads {
                account.note_cached_hit("app", CacheId(1));
                account.note_overhead(millis(*overhead));
            }
            let usage = account.usage(ask).unwrap();
            usage.saving(usage.hits(), millis(2))
        };
        assert_eq!(saving(&[1, 0, 0], AskUsage::News), millis(5));
        assert_eq!(saving(&[3, 3], AskUsage::News), millis(0));
        assert_eq!(saving(&[0, 0, 0, 1], AskUsage::All), millis(18 - 7 - 1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_cheap_read_is_served_in_transactions_that_pay_as_a_whole() {
        let (account, micros) = (Account::default(), Duration::from_micros);
        let is_relayed_after = |savings: &[u64], waited| {
            for saved in savings.iter().cycle().take(2 * JUDGED_LOCKS as usize + 1) {
                account.note_lock_in_block(micros(50));
                account.note_hit_in_block(micros(*saved), micros(waited));
            }
            account.is_cheaper_than_locking()
        };
        assert!(!is_relayed_after(&[60, 400], 0) && is_relayed_after(&[60, 400], 200));
        assert!(is_relayed_after(&[60, 90], 0));
        tokio::time::advance(RETRIAL).await;
        assert!(!account.is_cheaper_than_locking());
    }
}
