//! A node's watched keys: what each was last seen to be, and which need another look. It does no I/O.
//!
//! Two equal answers do not show that there is nothing to tell: a client may have read a third between them. So a
//! key is looked at in the very epoch that first touched it, and if that cannot be afforded its clients are told anyway.
//!
//! Invariant: no frame through `heard` has touched a key since its last look, unless it [needs](Need) another or is
//! being looked at.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use tributary_epoch::{Epoch, Frame};
use tributary_schema::{Cache, CacheId, KeyHash, SourceId};
use tributary_value::{Row, SqlError, SqlResult, SqlState, Value, wire};

use super::look::{Look, Sight, Steadiness};
use super::mailbox::{Mailbox, News, TextKey, Topic, WatchId};
use super::queue::{LaneId, Pace, Place, Queue};
use crate::cache::published::CacheHandle;

const MOST_WATCHES: usize = 1_000_000;
/// The source keys that are remembered, for one watched key and for all. One that has no room is touched by any
/// change to its sources.
const MOST_READ: usize = 1 << 16;
const MOST_READ_IN_ALL: usize = 1 << 22;
/// No look goes further back, since that takes undoing.
const MOST_EPOCHS_BACK: u64 = 256;
/// After a look that failed, or for which the cache was not ready.
const RETRY_AFTER: Duration = Duration::from_millis(200);

/// The present, by the timers' clock and as `now()` has it.
#[derive(Clone, Copy)]
pub struct Now {
    pub instant: Instant,
    pub time: i64,
}

/// The look that a key needs.
#[derive(Clone, Copy, PartialEq)]
enum Need {
    None,
    /// Its first, at the epoch and the time when its watch began.
    First(Epoch, i64),
    /// Nothing has touched it before this epoch.
    At(Epoch),
    /// It may have had answers that will never be known, so its clients are told whatever it is now.
    Latest,
}

struct Watched {
    topic: Arc<Topic>,
    cache: Arc<Cache>,
    params: Row,
    clients: FxHashMap<u64, Arc<Mailbox>>,
    need: Need,
    /// The time of its last news, or of its first look.
    steady_since: i64,
    /// Whether it is in the queue, or being looked at.
    is_busy: bool,
    /// Whether its last look was costly.
    is_costly: bool,
    rests_until: Instant,
    alarm: Option<Instant>,
    /// Of its last look, as are the rest.
    epoch: Epoch,
    hash: Option<u128>,
    read: Box<[KeyHash]>,
    steadiness: Option<Steadiness>,
}

/// A look that is under way.
pub struct Errand {
    pub look: Look,
    id: WatchId,
    /// What the key needed, and what this look is able to give.
    asked: Need,
    need: Need,
    place: Place,
}

impl Errand {
    /// Whether it is to be given up if it turns out costly.
    pub fn is_a_trial(&self) -> bool {
        self.place.is_for_a_trial()
    }
}

#[derive(Default)]
pub struct Table {
    pub heard: Epoch,
    watched: FxHashMap<WatchId, Box<Watched>>,
    ids: BTreeMap<Arc<Topic>, WatchId>,
    readers: BTreeSet<(KeyHash, WatchId)>,
    queue: Queue,
    alarms: BTreeSet<(Instant, WatchId)>,
    /// News whose epoch has yet to settle, each with its time.
    unsettled: BTreeMap<(Epoch, WatchId), Option<i64>>,
    watches: usize,
    last_id: u64,
}

/// Stands for every key of a source. If it is also some key's hash, that costs only a look.
fn any_key_of(source: SourceId) -> KeyHash {
    KeyHash::of(source, b"\xffany")
}

impl Table {
    pub fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn watches(&self) -> usize {
        self.watches
    }

    /// Gives up its memory, once it has no watches.
    pub fn free(&mut self) {
        *self = Table { last_id: self.last_id, ..Table::default() };
    }

    /// A client that joins others misses nothing: any change that has not been posted yet is posted to it too.
    /// It is told at once if it may read an answer from before one that has.
    pub fn add(
        &mut self,
        topic: Topic,
        (cache, params): (&Arc<Cache>, Row),
        ((since, begun), now): ((Epoch, Option<Value>), Now),
        client: &Arc<Mailbox>,
    ) -> SqlResult<(WatchId, Arc<Topic>)> {
        if self.watches >= MOST_WATCHES {
            let message = format!("a node may have at most {MOST_WATCHES} watches");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let time = match begun {
            Some(Value::Timestamp(begun)) => begun.min(now.time),
            _ => now.time,
        };
        let (topic, unused) = (Arc::new(topic), self.next_id());
        let id = *self.ids.entry(topic.clone()).or_insert(unused);
        let watched = self.watched.entry(id).or_insert_with(|| {
            Box::new(Watched {
                topic,
                cache: cache.clone(),
                params,
                clients: FxHashMap::default(),
                need: Need::First(since, time),
                steady_since: time,
                is_busy: false,
                is_costly: false,
                rests_until: now.instant,
                alarm: None,
                epoch: since,
                hash: None,
                read: Box::default(),
                steadiness: None,
            })
        });
        watched.clients.insert(client.id, client.clone());
        if self.queue.contains(id, watched.lane()) {
            self.queue.push(id, watched.lane(), std::iter::once(client.id));
        }
        let topic = watched.topic.clone();
        if !cache.clock.readings.is_empty() && time < watched.steady_since {
            client.post(id, News { topic: topic.clone(), epoch: since, time: Some(now.time) });
        }
        self.watches += 1;
        self.schedule(id, now);
        Ok((id, topic))
    }

    pub fn remove(&mut self, id: WatchId, client: &Mailbox) {
        let watched = self.watched.get_mut(&id).expect("a key stays while it has a client");
        watched.clients.remove(&client.id);
        client.withdraw(id);
        self.watches -= 1;
        if watched.clients.is_empty() {
            self.ids.remove(&watched.topic);
            watched.alarm.inspect(|alarm| _ = self.alarms.remove(&(*alarm, id)));
            watched.read.iter().for_each(|hash| _ = self.readers.remove(&(*hash, id)));
            self.watched.remove(&id);
        }
    }

    /// Puts a key in the queue, or sets the alarm for when it should be.
    fn schedule(&mut self, id: WatchId, now: Now) {
        let Some(watched) = self.watched.get_mut(&id).filter(|it| !it.is_busy) else { return };
        watched.alarm.take().inspect(|alarm| _ = self.alarms.remove(&(*alarm, id)));
        let wait = match (watched.need, watched.steadiness) {
            (Need::None, None) => return,
            (Need::None, Some(steadiness)) => steadiness.wait_from(now.time),
            _ => Duration::ZERO,
        };
        let due = watched.rests_until.max(now.instant + wait);
        if due > now.instant {
            watched.alarm = Some(due);
            self.alarms.insert((due, id));
        } else {
            watched.is_busy = true;
            self.queue.push(id, watched.lane(), watched.clients.keys().copied());
        }
    }

    pub fn next_alarm(&self) -> Option<Instant> {
        self.alarms.first().map(|(due, _)| *due)
    }

    pub fn ring_alarms(&mut self, now: Now) {
        while let Some(&(_, id)) = self.alarms.first().filter(|(due, _)| *due <= now.instant) {
            self.schedule(id, now);
        }
    }

    fn touch(&mut self, id: WatchId, epoch: Epoch, now: Now) {
        let Some(watched) = self.watched.get_mut(&id).filter(|it| it.epoch < epoch) else { return };
        watched.need = match watched.need {
            Need::None => Need::At(epoch),
            Need::At(first) if first == epoch => return,
            _ => Need::Latest,
        };
        self.schedule(id, now);
    }

    /// Frames must come in order.
    pub fn hear(&mut self, Frame { digest, epoch, .. }: &Frame, now: Now) {
        let noticed = digest.names().filter_map(|(_, hash)| hash);
        let mut named = Vec::from_iter(noticed.chain(digest.sources().map(any_key_of)));
        let mut touched = Vec::new();
        for roster in digest.sweeps().iter().flat_map(|sweep| &sweep.roster) {
            if roster.hashes().len() < self.readers.len() {
                named.extend(roster.hashes());
            } else {
                touched
                    .extend(self.readers.iter().filter(|it| roster.contains(it.0)).map(|it| it.1));
            }
        }
        for hash in named {
            touched.extend(self.readers.range((hash, 0)..=(hash, WatchId::MAX)).map(|it| it.1));
        }
        let unlisted = BTreeSet::from_iter(digest.unlisted().map(|sweep| sweep.source));
        if !unlisted.is_empty() {
            let is_swept = |it: &Watched| it.cache.sources.iter().any(|it| unlisted.contains(it));
            touched.extend(self.watched.iter().filter(|it| is_swept(it.1)).map(|it| *it.0));
        }
        touched.into_iter().for_each(|id| self.touch(id, *epoch, now));
    }

    /// Some frames will never be heard.
    pub fn doubt_all(&mut self, now: Now) {
        Vec::from_iter(self.watched.keys().copied()).into_iter().for_each(|id| self.doubt(id, now));
    }

    /// A client may have read answers of this cache that no epoch had, for these `keys` or else for any.
    pub fn doubt_keys(&mut self, cache: &str, keys: Option<BTreeSet<TextKey>>, now: Now) {
        let id_of = |key| self.ids.get(&Topic { key, cache: cache.into() }).copied();
        let ids = match keys {
            Some(keys) => Vec::from_iter(keys.into_iter().filter_map(id_of)),
            None => self.ids.iter().filter(|it| it.0.cache == cache).map(|it| *it.1).collect(),
        };
        ids.into_iter().for_each(|id| self.doubt(id, now));
    }

    fn doubt(&mut self, id: WatchId, now: Now) {
        self.watched.entry(id).and_modify(|watched| watched.need = Need::Latest);
        self.schedule(id, now);
    }

    /// For a new catalog. See [`Self::follow_cache`].
    pub fn follow_caches(&mut self, successor: impl Fn(&Cache) -> Successor, now: Now) {
        let mut known = FxHashMap::default();
        for id in Vec::from_iter(self.watched.keys().copied()) {
            let Watched { cache, clients, .. } = &*self.watched[&id];
            clients.values().for_each(|client| client.ring());
            let successor = known.entry(cache.id).or_insert_with(|| successor(cache));
            self.follow_cache(id, successor.clone(), now);
        }
    }

    /// Moves a key to the cache that has replaced its own, or ends its watches.
    pub fn follow_cache(&mut self, id: WatchId, successor: Successor, now: Now) {
        let (Some(watched), Some(successor)) = (self.watched.get_mut(&id), successor) else {
            return;
        };
        match successor.and_then(|it| Ok((watched.params_for(&it.0)?, it))) {
            Ok((params, (cache, since))) => {
                (watched.params, watched.cache) = (params, cache);
                watched.epoch = watched.epoch.max(since);
                self.doubt(id, now);
            }
            Err(error) => watched.clients.values().for_each(|client| client.end(&error)),
        }
    }

    pub fn end_all(&self, error: &SqlError) {
        let clients = self.watched.values().flat_map(|watched| watched.clients.values());
        clients.for_each(|client| client.end(error));
    }

    /// Begins the look whose turn it is.
    pub fn next_errand(
        &mut self,
        handle_of: impl Fn(CacheId) -> Option<CacheHandle>,
        now: Now,
    ) -> Option<Errand> {
        loop {
            let (id, place) = self.queue.pop()?;
            let watched = self.watched.get_mut(&id);
            let Some((cache, watched)) = watched.and_then(|it| Some((handle_of(it.cache.id)?, it)))
            else {
                self.queue.release(place, Pace::Quick);
                self.put_off(id, now);
                continue;
            };
            let is_near = |epoch: Epoch| {
                epoch >= cache.published && epoch.0 + MOST_EPOCHS_BACK >= self.heard.0
            };
            let is_steady = watched.steadiness.is_none_or(|it| now.time <= it.until);
            let latest = self.heard.max(cache.published).max(watched.epoch);
            let (need, epoch, time) = match watched.need {
                need @ Need::First(epoch, time) if is_near(epoch) => (need, epoch, time),
                // What a write has brought, the clock may have taken away again by now.
                need @ Need::At(epoch) if is_near(epoch) && watched.steadiness.is_none() => {
                    (need, epoch, now.time)
                }
                Need::None if is_steady => (Need::At(latest), latest, now.time),
                _ => (Need::Latest, latest, now.time),
            };
            let asked = std::mem::replace(&mut watched.need, Need::None);
            watched.epoch = epoch;
            let look = Look { cache, params: watched.params.clone(), epoch, time };
            return Some(Errand { look, id, asked, need, place });
        }
    }

    fn put_off(&mut self, id: WatchId, now: Now) {
        let Some(watched) = self.watched.get_mut(&id) else { return };
        (watched.is_busy, watched.rests_until) = (false, now.instant + RETRY_AFTER);
        self.doubt(id, now);
    }

    pub fn widen_stuck_lanes(&mut self) {
        self.queue.widen_stuck();
    }

    /// A trial has turned out costly, so its key waits with the others that are.
    pub fn give_up(&mut self, Errand { id, asked, place, .. }: Errand, now: Now) {
        self.queue.release(place, Pace::Costly);
        let Some(watched) = self.watched.get_mut(&id) else { return };
        watched.need = match (asked, watched.need) {
            (need, Need::None) | (Need::None, need) => need,
            _ => Need::Latest,
        };
        (watched.is_busy, watched.is_costly) = (false, true);
        self.schedule(id, now);
    }

    /// Takes in what a look has `found`, with the frames that have been heard since its epoch. The key then has a `rest`.
    pub fn conclude(
        &mut self,
        Errand { look, id, need, place, .. }: Errand,
        found: Option<(Sight, Vec<Arc<Frame>>)>,
        (pace, rest): (Pace, Duration),
        now: Now,
    ) {
        self.queue.release(place, pace);
        let Some((sight, since)) = found else { return self.put_off(id, now) };
        let Some(watched) = self.watched.get_mut(&id) else { return };
        let is_news = match need {
            Need::First(..) => false,
            Need::At(_) => sight.hash.is_none() || sight.hash != watched.hash,
            Need::None | Need::Latest => true,
        };
        if is_news {
            watched.steady_since = look.time;
            self.unsettled.insert((look.epoch, id), sight.steadiness.map(|_| look.time));
        }
        watched.is_costly = pace == Pace::Costly;
        (watched.hash, watched.steadiness) = (sight.hash, sight.steadiness);
        let rest = if sight.hash.is_some() { rest } else { rest.max(RETRY_AFTER) };
        (watched.is_busy, watched.rests_until) = (false, now.instant + rest);
        let room = (MOST_READ_IN_ALL + watched.read.len()).saturating_sub(self.readers.len());
        let read = sight.keys.filter(|keys| keys.len() <= room.min(MOST_READ));
        let read = read.unwrap_or_else(|| watched.any_keys().collect());
        if *read != *watched.read {
            watched.read.iter().for_each(|hash| _ = self.readers.remove(&(*hash, id)));
            self.readers.extend(read.iter().map(|hash| (*hash, id)));
            watched.read = read.into();
            // These frames were held only against the keys that it read before.
            let touching = since.iter().filter(|frame| watched.is_touched_by(frame));
            for epoch in Vec::from_iter(touching.take(2).map(|frame| frame.epoch)) {
                self.touch(id, epoch, now);
            }
        }
        self.schedule(id, now);
    }

    /// The first epoch that some news is waiting for.
    pub fn awaited(&self) -> Option<Epoch> {
        self.unsettled.first_key_value().map(|((epoch, _), _)| *epoch)
    }

    /// Posts the news through an epoch that has settled, and returns to how many watches.
    pub fn post(&mut self, settled: Epoch) -> usize {
        let mut posted = 0;
        while let Some(first) = self.unsettled.first_entry().filter(|it| it.key().0 <= settled) {
            let ((epoch, id), time) = first.remove_entry();
            let Some(watched) = self.watched.get(&id) else { continue };
            let news = News { topic: watched.topic.clone(), epoch, time };
            watched.clients.values().for_each(|client| client.post(id, news.clone()));
            posted += watched.clients.len();
        }
        posted
    }
}

/// The cache that has taken another's place and an epoch that has it, or why none will. None if there is nothing to do for now.
pub type Successor = Option<SqlResult<(Arc<Cache>, Epoch)>>;

impl Watched {
    fn lane(&self) -> LaneId {
        if self.is_costly { LaneId::Costly } else { LaneId::Trials(self.cache.id) }
    }

    fn any_keys(&self) -> impl Iterator<Item = KeyHash> {
        self.cache.sources.iter().copied().map(any_key_of)
    }

    /// As [`Table::hear`] would find.
    fn is_touched_by(&self, Frame { digest, .. }: &Frame) -> bool {
        let is_read = |source| self.cache.sources.contains(&source);
        if self.any_keys().eq(self.read.iter().copied()) {
            return digest.sources().any(is_read);
        }
        let mut columns = digest.columns().filter(|column| is_read(column.source));
        let mut sweeps = digest.sweeps().iter().filter(|sweep| is_read(sweep.source));
        let keys = || self.read.iter().copied();
        columns.any(|column| keys().any(|hash| !column.of(hash).is_empty()))
            || sweeps
                .any(|it| it.roster.as_ref().is_none_or(|it| keys().any(|key| it.contains(key))))
    }

    /// A migration may have changed their types, as from `integer` to `bigint`.
    fn params_for(&self, successor: &Cache) -> SqlResult<Row> {
        let (old, new) = (&self.cache.query.params, &successor.query.params);
        let convert = |at: usize| match &self.topic.key[at] {
            Some(text) if old[at] != new[at] => wire::parse(text, new[at])
                .ok()
                .filter(|value| wire::to_text(value, new[at]).as_ref() == Some(text)),
            _ => Some(self.params[at].clone()),
        };
        let params = (old.len() == new.len()).then(|| (0..old.len()).map(convert).collect());
        params.flatten().ok_or_else(|| {
            let message = format!("watched cache \"{}\" now takes other arguments", successor.name);
            SqlError::new(SqlState::DATATYPE_MISMATCH, message)
        })
    }
}
