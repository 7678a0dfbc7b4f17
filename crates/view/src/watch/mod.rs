//! Watches: telling a client that the answer of a key has changed.
//!
//! A watch does not rest on a resident result, so no eviction concerns it, and any node can keep it. Its key is
//! [looked at](look) instead: filled at one epoch, for a hash of the answer and the source keys that were read.
//! The [watcher] holds each frame against those in the [table], and looks again at the keys that it touches.
//! What it finds goes to each client's [mailbox].
//!
//! Invariant: whatever answer a client reads after it has begun to watch, if a later one differs then it is told
//! of a moment that shows that one or a still later one, or else that its watches have ended.

mod course;
mod look;
mod mailbox;
mod queue;
mod table;
mod watcher;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use tributary_epoch::Epoch;
use tributary_schema::Cache;
use tributary_value::heap::Claim;
use tributary_value::wire::to_text;
use tributary_value::{Row, SqlError, SqlResult, SqlState, Value};

use self::mailbox::{Mailbox, WatchId};
pub use self::mailbox::{News, TextKey, Topic};
pub use self::watcher::Watcher;
use crate::Views;

const MOST_FOR_A_CLIENT: usize = 100_000;
/// For a key's arguments, as text.
const MOST_KEY_BYTES: usize = 4096;
/// About what a watch takes, besides its arguments and the source keys that it reads.
const WATCH_BYTES: usize = 1024;

/// One client's watches. They end when it is dropped.
pub struct Watches {
    watcher: Arc<Watcher>,
    mailbox: Arc<Mailbox>,
    /// By the names of their caches, each with the bytes that are claimed for it.
    held: BTreeMap<String, BTreeMap<Arc<Topic>, (WatchId, usize)>>,
    bytes: usize,
    claim: Claim,
}

impl Views {
    /// None yet, for a new client.
    pub fn watches(&self) -> Watches {
        let (watcher, (held, bytes, claim)) = (self.0.watcher.clone(), Default::default());
        let mailbox = Arc::new(Mailbox::new(watcher.table.lock().next_id()));
        Watches { watcher, mailbox, held, bytes, claim }
    }

    /// In front of a PostgreSQL, `now()` is by its clock. That has passed this `time`.
    pub fn set_watches_clock(&self, time: &Value) {
        if let Value::Timestamp(time) = time {
            self.0.watcher.clock_lead.store(time - self.0.watcher.own_time(), Relaxed);
        }
    }

    /// Tells the watchers of these `keys` of a cache, or else of all, whatever their answers are now.
    pub fn doubt_watches(&self, cache: &str, keys: Option<BTreeSet<TextKey>>) {
        self.0.watcher.doubt(cache, keys);
    }
}

impl Topic {
    /// For these arguments, without those that the clock adds.
    pub fn of(cache: &Cache, params: &[Value]) -> Topic {
        let key = params.iter().zip(&cache.query.params).map(|(value, ty)| to_text(value, *ty));
        Topic { cache: cache.name.clone(), key: key.collect() }
    }
}

impl Watches {
    /// Watches for changes after an epoch that this node has, and after the `now()` of the client's transaction, if any.
    /// A key that is watched already stays as it is.
    pub fn add(
        &mut self,
        cache: &Arc<Cache>,
        params: Row,
        since: (Epoch, Option<Value>),
    ) -> SqlResult<()> {
        let topic = Topic::of(cache, &params);
        if self.held.get(&cache.name).is_some_and(|keys| keys.contains_key(&topic)) {
            return Ok(());
        }
        let too = |message| Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        if topic.key_bytes() > MOST_KEY_BYTES {
            return too(format!("a watched key may have at most {MOST_KEY_BYTES} bytes"));
        }
        if self.held.values().map(BTreeMap::len).sum::<usize>() >= MOST_FOR_A_CLIENT {
            return too(format!("a connection may have at most {MOST_FOR_A_CLIENT} watches"));
        }
        let bytes =
            WATCH_BYTES + topic.key_bytes() + params.iter().map(Value::heap_size).sum::<usize>();
        self.claim.resize(self.bytes + bytes)?;
        let (id, topic) = self.watcher.add(topic, (cache, params), since, &self.mailbox)?;
        self.held.entry(cache.name.clone()).or_default().insert(topic, (id, bytes));
        self.bytes += bytes;
        Ok(())
    }

    /// Ends the watch of one key, or of all of the cache's. Nothing more is told of them.
    pub fn remove(&mut self, cache: &Cache, params: Option<&[Value]>) {
        let Some(keys) = self.held.get_mut(&cache.name) else { return };
        let removed = match params {
            Some(params) => Vec::from_iter(keys.remove(&Topic::of(cache, params))),
            None => std::mem::take(keys).into_values().collect(),
        };
        if keys.is_empty() {
            self.held.remove(&cache.name);
        }
        for (id, bytes) in removed {
            self.watcher.table.lock().remove(id, &self.mailbox);
            self.bytes -= bytes;
        }
        self.claim.resize(self.bytes).expect("a claim can always shrink");
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// The names of those with a watched key.
    pub fn caches(&self) -> impl Iterator<Item = &str> {
        self.held.keys().map(String::as_str)
    }

    /// Whether there is news, the watches have ended, or the catalog has changed and with it perhaps the client's rights.
    pub fn is_due(&self) -> bool {
        self.mailbox.is_due()
    }

    /// Makes them due, since something about the client has changed.
    pub fn review(&self) {
        self.mailbox.ring();
    }

    pub fn poll_due(&self, context: &Context) -> Poll<()> {
        self.mailbox.poll_due(context)
    }

    /// As much of the news as is worth one write, or why the watches have ended.
    pub fn take(&self) -> SqlResult<Vec<News>> {
        self.mailbox.take()
    }
}

impl Drop for Watches {
    fn drop(&mut self) {
        for (id, _) in self.held.values().flat_map(BTreeMap::values) {
            self.watcher.table.lock().remove(*id, &self.mailbox);
        }
    }
}
