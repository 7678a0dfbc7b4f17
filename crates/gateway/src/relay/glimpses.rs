//! Telling watchers of answers that only PostgreSQL had.
//!
//! The follower applies several commits as one, so two that cancel out change no cache. A relayed read of a
//! cache's query, a *glimpse*, may have seen the first, and its client would show that for good.
//!
//! Invariant: if commits to a glimpse's tables have been merged since its transaction began, its key's watchers
//! on every node are told, unless this node fails first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::Cluster;
use tributary_follow::Freshness;
use tributary_host::{Host, requests};
use tributary_view::{TextKey, Views};

use super::local::LONGEST_LAG;

/// A key that is always relayed and read at each notification is told of no more often, while its tables are busy.
const PAUSE: Duration = Duration::from_millis(250);
/// Beyond this much of one cache's keys, all count as glimpsed.
const MAX_KEY_BYTES: usize = 256 << 10;

requests! {
    Doubt("gateway.doubt", Data) -> ();
}

/// Keys by their caches' names. `None` stands for all.
#[derive(Clone, Serialize, Deserialize)]
struct Doubt(Vec<(String, Option<BTreeSet<TextKey>>)>);

/// By their caches' names.
#[derive(Default)]
pub struct Glimpses(BTreeMap<String, Glimpsed>);

struct Glimpsed {
    tables: Vec<u32>,
    since: Instant,
    keys: Option<BTreeSet<TextKey>>,
    bytes: usize,
}

impl Glimpses {
    /// With no `key`, it may be of any.
    pub fn add(&mut self, cache: &str, tables: &[u32], key: Option<TextKey>, since: Instant) {
        let new =
            || Glimpsed { tables: tables.into(), since, keys: Some(BTreeSet::new()), bytes: 0 };
        let it = self.0.entry(cache.into()).or_insert_with(new);
        it.since = it.since.min(since);
        match it.keys.as_mut().zip(key).filter(|_| it.bytes < MAX_KEY_BYTES) {
            Some((keys, key)) => {
                let bytes =
                    size_of_val(&*key) + key.iter().flatten().map(String::len).sum::<usize>();
                it.bytes += if keys.insert(key) { bytes } else { 0 };
            }
            None => it.keys = None,
        }
    }
}

/// A node's glimpses that have yet to be judged.
#[derive(Default)]
pub struct Tray {
    glimpses: Mutex<Glimpses>,
    has_more: Notify,
}

impl Tray {
    pub fn start(host: &Host, cluster: Cluster, freshness: Freshness, views: Views) -> Arc<Tray> {
        host.on_request(move |_, Doubt(all), responder| {
            all.into_iter().for_each(|(cache, keys)| views.doubt_watches(&cache, keys));
            responder.reply(());
        });
        let tray = Arc::<Tray>::default();
        host.spawn(tray.clone().judge(host.clone(), cluster, freshness));
        tray
    }

    /// Takes those of a session, once PostgreSQL has answered them.
    pub fn take(&self, glimpses: &mut Glimpses) {
        while let Some((cache, Glimpsed { tables, since, keys, .. })) = glimpses.0.pop_first() {
            let mut all = self.glimpses.lock();
            match keys {
                Some(keys) => {
                    keys.into_iter().for_each(|it| all.add(&cache, &tables, Some(it), since))
                }
                None => all.add(&cache, &tables, None, since),
            }
            self.has_more.notify_one();
        }
    }

    async fn judge(self: Arc<Tray>, host: Host, cluster: Cluster, freshness: Freshness) {
        loop {
            self.has_more.notified().await;
            let Glimpses(mut all) = std::mem::take(&mut *self.glimpses.lock());
            let merges = freshness.merges().await;
            all.retain(|_, it| merges.touch(&it.tables, it.since.elapsed()));
            if !all.is_empty() {
                let doubt = Doubt(all.into_iter().map(|(cache, it)| (cache, it.keys)).collect());
                host.spawn(tell_all(host.clone(), cluster.clone(), doubt));
            }
            sleep(PAUSE).await;
        }
    }
}

/// A node that is cut off for longer ends its watches.
async fn tell_all(host: Host, cluster: Cluster, doubt: Doubt) {
    let tell = async |address| {
        while host.call(&address, doubt.clone(), LONGEST_LAG).await.is_err() {
            sleep(PAUSE).await;
        }
    };
    let addresses = Vec::from_iter(cluster.membership().nodes().map(|it| it.address.clone()));
    _ = timeout(LONGEST_LAG, join_all(addresses.into_iter().map(tell))).await;
}
