//! The results that are in memory, as readers see them, and the path of a hit.
//!
//! A hit takes no lock and waits for nothing. Invariant: every result in the table that is not parked is
//! exact at every epoch from its first version to `done`, to within the steps that maintenance took.

pub mod history;
pub mod parking;
pub mod resting;

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use bytes::BytesMut;
use rustc_hash::FxBuildHasher;
use tributary_epoch::Epoch;
use tributary_schema::Cache;
use tributary_value::{Expr, SqlResult, row};

use crate::cache::published::CacheHandle;
use crate::circuit::dataflow::Listing;
use crate::circuit::resident::history::{History, Version};
use crate::circuit::resident::parking::{Parking, Quarter};
use crate::keep::policy::{Popularity, Tick};
use crate::key::Key;
use crate::render::render;
use crate::request::{Formats, Request, Served};

/// A result that is read this often keeps its reply, ready to copy.
pub const HOT: u8 = 24;

pub struct Resident {
    pub cache: CacheHandle,
    pub key: Key,
    pub reads: Popularity,
    pub history: History<Shown>,
    pub parking: Parking,
    /// Whether a page will not do for it, however busy the node is.
    pub is_needed: AtomicBool,
    /// Whether its fill was.
    pub is_costly: bool,
    /// It answers for no epoch before this one.
    pub came: Epoch,
}

/// Only under a filter that names it, which may pick one cache. `tributary bench overload` reads these.
pub fn log_residency(cache: &Cache, args: &[u8], what: &str) {
    let span = tracing::trace_span!(target: "residency", "key", cache = cache.name.as_str());
    span.in_scope(|| {
        tracing::trace!(target: "residency", args = ?row::decode(args).unwrap_or_default(), "{what}");
    });
}

impl Resident {
    fn log(&self, what: &str) {
        log_residency(&self.cache.definition, &self.key.args, what);
    }

    pub fn is_needed(&self) -> bool {
        self.is_needed.load(Relaxed)
    }

    pub fn set_needed(&self) {
        self.is_needed.store(true, Relaxed);
    }

    fn is_of(&self, key: &Key) -> bool {
        self.key == *key && !self.parking.is_dead()
    }
}

/// One version of a result.
pub struct Shown {
    pub listing: Arc<Listing>,
    reply: OnceLock<Reply>,
}

/// A version's `DataRow` messages.
struct Reply {
    formats: Formats,
    bytes: Box<[u8]>,
    charged_to: Arc<AtomicUsize>,
}

impl Drop for Reply {
    fn drop(&mut self) {
        self.charged_to.fetch_sub(self.bytes.len(), Relaxed);
    }
}

impl Shown {
    pub fn new(listing: Arc<Listing>) -> Self {
        Self { listing, reply: OnceLock::new() }
    }
}

/// Marks a gap between two of a hit's loads, where a test has the maintainer go on.
fn may_be_overtaken() {
    #[cfg(test)]
    crate::circuit::maintain::races::overtake();
}

#[derive(Default)]
pub struct Residents {
    /// By [`Key::hash`]. Of two keys with one hash, only one can be resident.
    table: papaya::HashMap<u64, Arc<Resident>, FxBuildHasher>,
    done: AtomicU64,
    now: AtomicU8,
    quarter: AtomicU32,
    /// The hashes of those members of crowds that are in demand, since no route leads to them.
    members_in_demand: papaya::HashSet<u64, FxBuildHasher>,
    reply_bytes: Arc<AtomicUsize>,
    /// How many bytes of replies the budget has room for.
    reply_allowance: AtomicUsize,
    pub budget: usize,
    /// How much of that is taken by results that are kept elsewhere.
    pub foreign_bytes: AtomicUsize,
}

impl Residents {
    pub fn new(budget: usize, done: Epoch) -> Self {
        Self { done: done.0.into(), budget, ..Self::default() }
    }

    /// The newest epoch at which every resident result is exact.
    pub fn done(&self) -> Epoch {
        Epoch(self.done.load(Acquire))
    }

    pub fn set_done(&self, epoch: Epoch) {
        assert!(self.done() <= epoch, "results never go back");
        self.done.store(epoch.0, Release);
    }

    pub fn now(&self) -> Tick {
        Tick(self.now.load(Relaxed))
    }

    pub fn set_now(&self, Tick(now): Tick) {
        self.now.store(now, Relaxed);
    }

    pub fn quarter(&self) -> Quarter {
        Quarter(self.quarter.load(Relaxed))
    }

    pub fn begin_quarter(&self) {
        self.quarter.fetch_add(1, Relaxed);
        let (table, now) = (self.table.pin(), self.quarter());
        let stays = |hash: &u64| table.get(hash).is_some_and(|it| it.parking.is_in_demand(now));
        if !self.members_in_demand.is_empty() {
            self.members_in_demand.pin().retain(stays);
        }
    }

    pub fn note_read(&self, resident: &Resident) {
        if resident.parking.note_read(self.quarter()) {
            self.list_if_member(resident);
        }
    }

    /// Notes a read that did not hit. It counts as a miss if its result was parked, and not in demand, and
    /// has rows that may take lookups to catch up.
    pub fn was_left_behind(&self, resident: &Resident) -> bool {
        let was_cold = !resident.parking.is_in_demand(self.quarter());
        self.note_read(resident);
        was_cold && resident.parking.is_parked() && !resident.cache.is_only_decorations
    }

    pub fn list_if_member(&self, Resident { parking, key, .. }: &Resident) {
        if parking.is_in_crowds() {
            self.members_in_demand.pin().insert(key.hash);
        }
    }

    /// With some that no longer are.
    pub fn members_in_demand(&self) -> Vec<u64> {
        self.members_in_demand.pin().iter().copied().collect()
    }

    pub fn insert(&self, resident: Arc<Resident>) {
        self.table.pin().insert(resident.key.hash, resident.clone());
        self.list_if_member(&resident);
        resident.log("came");
    }

    pub fn remove(&self, resident: &Resident) {
        resident.log("went");
        self.table.pin().remove(&resident.key.hash);
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.table.pin().get(&key.hash).is_some_and(|resident| resident.is_of(key))
    }

    /// [`Self::contains`], but for keys that share a hash.
    pub fn has_hash(&self, hash: u64) -> bool {
        self.table.pin().get(&hash).is_some_and(|resident| !resident.parking.is_dead())
    }

    pub fn find(&self, key: &Key) -> Option<Arc<Resident>> {
        self.table.pin().get(&key.hash).filter(|resident| resident.is_of(key)).cloned()
    }

    pub fn reply_bytes(&self) -> usize {
        self.reply_bytes.load(Relaxed)
    }

    pub fn allow_replies(&self, bytes: usize) {
        self.reply_allowance.store(bytes, Relaxed);
    }

    /// Appends the result, labelled with the first epoch from `floor` on at which it is exact.
    /// A request for exactly `floor` gets it only if that is the one.
    pub fn read(
        &self,
        request: &Request,
        key: &Key,
        floor: Epoch,
        out: &mut BytesMut,
    ) -> Option<Served> {
        self.read_if(|_| true, (request, key), floor, out)
    }

    /// The same, if the result `suits`.
    pub fn read_if(
        &self,
        suits: impl Fn(&Resident) -> bool,
        (request, key): (&Request, &Key),
        floor: Epoch,
        out: &mut BytesMut,
    ) -> Option<Served> {
        let done = self.done();
        may_be_overtaken();
        let table = self.table.pin();
        let resident = table.get(&key.hash).filter(|_| floor <= done)?;
        if resident.key != *key || resident.parking.is_parked() || !suits(resident) {
            return None;
        }
        may_be_overtaken();
        self.note_read(resident);
        let is_hot = resident.reads.record(self.now()) >= HOT;
        let mut at = floor;
        loop {
            // Maintenance overtook this read, and may be in the middle of a step. The version is
            // taken only afterwards, since one taken earlier may lack what unparking applied.
            if at > done && (at > self.done() || resident.parking.is_parked()) {
                return None;
            }
            may_be_overtaken();
            let version = resident.history.at(at);
            may_be_overtaken();
            let (Version { step, value: shown, .. }, start) = (&**version, out.len());
            if step.end > at {
                at = Some(step.end).filter(|_| !request.is_exact())?;
                continue;
            }
            if self.write(request, shown, is_hot, out).is_err() {
                // If an output fails, a fill will say how.
                out.truncate(start);
                resident.parking.spoil();
                return None;
            }
            return Some(Served { epoch: at, since: step.end, rows: shown.listing.rows as u64 });
        }
    }

    fn write(
        &self,
        request: &Request,
        shown: &Shown,
        is_hot: bool,
        out: &mut BytesMut,
    ) -> SqlResult<()> {
        let (Request { cache, formats, .. }, start) = (*request, out.len());
        if let Some(reply) = shown.reply.get().filter(|it| it.formats == formats) {
            out.extend_from_slice(&reply.bytes);
            return Ok(());
        }
        render(request, &shown.listing, out)?;
        let (bytes, allowance) = (&out[start..], self.reply_allowance.load(Relaxed));
        let computes =
            cache.definition.plan.outputs.iter().any(|it| !matches!(it, Expr::Column(_)));
        let charge = |held: usize| Some(held + bytes.len()).filter(|total| *total <= allowance);
        if (is_hot || computes)
            && shown.reply.get().is_none()
            && self.reply_bytes.try_update(Relaxed, Relaxed, charge).is_ok()
        {
            let charged_to = self.reply_bytes.clone();
            _ = shown.reply.set(Reply { formats, bytes: bytes.into(), charged_to });
        }
        Ok(())
    }
}
