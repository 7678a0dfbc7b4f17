//! Memos: the replies of direct fills, each kept with the marks of the source keys that it read.
//!
//! A memo spares the next fill of its key, if the [stamps] show that none of those has changed. It has no
//! circuit, and no write visits it. So it takes little more than its bytes, and costs nothing while nobody reads it.
//! But it cannot take a change by itself, so it does not make its key resident, and may go at any time.
//!
//! Readers keep memos and displace each other's. The maintainer only says how much room they have.
//!
//! Invariant: a memo is exact at every epoch from its own through the one that it was last checked at.

mod stamps;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use bytes::BytesMut;
use hashbrown::HashTable;
use parking_lot::RwLock;
use smallvec::SmallVec;
use tributary_epoch::{Cluster, Epoch, Frame};
use tributary_schema::CacheId;

use self::stamps::{Mark, Stamps, mark_of};
use crate::costs::Price;
use crate::key::Key;
use crate::policy::Policy;
use crate::program::Reads;
use crate::request::{Formats, Request, Served};

/// This share of the budget is for the stamps, up to so many bytes.
const STAMPS_SHARE: usize = 64;
const MOST_STAMP_BYTES: usize = 2 << 20;
/// No memo takes more than this share of the budget.
const LARGEST_SHARE: usize = 64;
/// There is a stripe for so many bytes of the budget, so that none takes long to grow or to sweep.
const STRIPE_BYTES: usize = 256 << 10;
const MOST_STRIPES: usize = 1 << 14;
/// A victim is the worst of so many memos.
const SAMPLE: usize = 6;

struct Memo {
    hash: u64,
    cache: CacheId,
    formats: Formats,
    epoch: Epoch,
    since: Epoch,
    checked: AtomicU64,
    /// A dropped source's changes have no notices, so a memo outlasts no change of the catalog.
    catalog: u64,
    was_repeated: AtomicBool,
    /// How many of its marks come before those of its decorations.
    body: u16,
    rows: u32,
    /// What its fill took.
    price: Price,
    /// Its key's arguments, its marks, and its `DataRow` messages. The first two end at `ends`.
    bytes: Box<[u8]>,
    ends: [u32; 2],
}

impl Memo {
    /// With its place in a table that is two thirds full, and what the allocator adds.
    fn size_for(bytes: usize) -> usize {
        size_of::<Self>() * 3 / 2 + bytes + bytes / 5
    }

    fn size(&self) -> usize {
        Self::size_for(self.bytes.len())
    }

    fn worth(&self, policy: &Policy) -> f32 {
        self.price.worth(policy.estimate(self.hash), self.size())
    }
}

/// By [`Key::hash`]. Of two keys or formats with one hash, only one has a memo.
type Stripe = HashTable<Memo>;

/// A few neighbours, which a `random` number picks, with their positions.
fn sample(stripe: &Stripe, random: u64) -> impl Iterator<Item = (usize, &Memo)> {
    let places = (0..stripe.num_buckets())
        .map(move |at| at.wrapping_add(random as usize) & (stripe.num_buckets() - 1));
    places.filter_map(|at| Some((at, stripe.get_bucket(at)?))).take(SAMPLE)
}

/// The position and the worth of the worst of those.
fn sample_worst(stripe: &Stripe, random: u64, policy: &Policy) -> Option<(usize, f32)> {
    let worths = sample(stripe, random).map(|(at, memo)| (at, memo.worth(policy)));
    worths.min_by(|a, b| a.1.total_cmp(&b.1))
}

/// Why no memo has answered.
#[derive(Clone, Copy, PartialEq)]
pub enum Lack {
    Absent,
    /// A source key has changed that a circuit would have had to take a step for.
    Changed,
    /// Only a decoration has, or the stamps cannot tell.
    Stale,
}

/// A direct fill that has ended.
pub struct Made<'a> {
    pub served: Served,
    pub price: Price,
    pub reads: &'a Reads,
    pub reply: &'a [u8],
}

pub struct Memos {
    stripes: Box<[RwLock<Stripe>]>,
    stamps: Stamps,
    largest: usize,
    bytes: AtomicUsize,
    room: AtomicUsize,
    /// The stamps' horizon at the last sweep.
    swept: AtomicU64,
    have_answered: AtomicBool,
}

impl Memos {
    pub fn new(budget: usize) -> Self {
        let stripes = (budget / STRIPE_BYTES).min(MOST_STRIPES).next_power_of_two();
        let stripes = (0..stripes).map(|_| RwLock::default()).collect();
        let stamps = Stamps::new((budget / STAMPS_SHARE).min(MOST_STAMP_BYTES));
        let (bytes, room, swept, have_answered) = Default::default();
        Self { stripes, stamps, largest: budget / LARGEST_SHARE, bytes, room, swept, have_answered }
    }

    pub fn fixed_size(&self) -> usize {
        self.stamps.size() + size_of_val(&*self.stripes)
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// Whether a key is worth a memo from its first read. Many, such as cursors, are never read again.
    pub fn is_roomy(&self) -> bool {
        self.bytes() < self.room.load(Relaxed) / 4
    }

    pub fn is_full(&self) -> bool {
        self.bytes() + self.largest / 2 > self.room.load(Relaxed)
    }

    pub fn is_overfull(&self) -> bool {
        self.bytes() > self.room.load(Relaxed)
    }

    /// Whether any has answered a read since this was last asked.
    pub fn have_answered(&self) -> bool {
        self.have_answered.swap(false, Relaxed)
    }

    fn stripe(&self, hash: u64) -> &RwLock<Stripe> {
        &self.stripes[(hash >> 32) as usize & (self.stripes.len() - 1)]
    }

    /// Appends a reply that is exact at `at`, and returns its rows. The stamps must be complete through `done`.
    pub fn read(
        &self,
        cluster: &Cluster,
        (request, key): (&Request, &Key),
        (at, done): (Epoch, Epoch),
        out: &mut BytesMut,
    ) -> Result<Served, Lack> {
        let stripe = self.stripe(key.hash).read();
        let memo = stripe.find(key.hash, |memo| memo.hash == key.hash).ok_or(Lack::Absent)?;
        let (head, reply) = memo.bytes.split_at(memo.ends[1] as usize);
        let ((args, marks), cache) =
            (head.split_at(memo.ends[0] as usize), &request.cache.definition);
        if (memo.cache, memo.formats, args) != (cache.id, request.formats, &key.args)
            || at < memo.epoch
        {
            return Err(Lack::Absent);
        }
        if at.0 > memo.checked.load(Relaxed) {
            let is_unchanged = at <= done
                && cluster.schema().catalog.version == memo.catalog
                && self.stamps.are_unchanged(&cache.sources, marks.as_chunks().0, memo.epoch);
            if !is_unchanged {
                let body = &marks.as_chunks().0[..memo.body.into()];
                return Err(if self.stamps.have_changed(body, memo.epoch) {
                    Lack::Changed
                } else {
                    Lack::Stale
                });
            }
            memo.checked.store(done.0, Relaxed);
        }
        for flag in [&memo.was_repeated, &self.have_answered] {
            if !flag.load(Relaxed) {
                flag.store(true, Relaxed);
            }
        }
        out.extend_from_slice(reply);
        Ok(Served { epoch: memo.epoch, since: memo.since, rows: memo.rows.into() })
    }

    /// Keeps a reply in place of its key's last, if there is room or it is worth more than what has to go.
    pub fn keep(
        &self,
        cluster: &Cluster,
        policy: &Policy,
        (request, key): (&Request, &Key),
        made: Made,
    ) {
        let Made { served: Served { epoch, since, rows }, price, reads, reply } = made;
        let marks: SmallVec<[Mark; 256]> = reads.keys.iter().map(|it| mark_of(it.1)).collect();
        let (parts, cache) = ([&key.args, marks.as_flattened(), reply], &request.cache.definition);
        let (size, catalog) =
            (Memo::size_for(parts.iter().map(|it| it.len()).sum()), &cluster.schema().catalog);
        if size > self.largest || !cache.sources.iter().all(|it| catalog.sources.contains_key(it)) {
            return;
        }
        let mut stripe = self.stripe(key.hash).write();
        if let Ok(old) = stripe.find_entry(key.hash, |memo| memo.hash == key.hash) {
            if old.get().epoch > epoch {
                return;
            }
            self.bytes.fetch_sub(old.remove().0.size(), Relaxed);
        }
        let (worth, mut random) =
            (price.worth(policy.estimate(key.hash), size), key.hash ^ epoch.0);
        while !self.charge(size) {
            random = random.rotate_left(11);
            match sample_worst(&stripe, random, policy) {
                Some((victim, worst)) if worst < worth || worst == 0.0 => {
                    self.remove_at(&mut stripe, victim)
                }
                _ => return,
            }
        }
        let memo = Memo {
            hash: key.hash,
            cache: cache.id,
            formats: request.formats,
            epoch,
            since,
            checked: epoch.0.into(),
            catalog: catalog.version,
            was_repeated: false.into(),
            body: reads.body.try_into().unwrap_or(u16::MAX),
            rows: rows as u32,
            price,
            bytes: parts.concat().into(),
            ends: [parts[0].len() as u32, (parts[0].len() + parts[1].len()) as u32],
        };
        stripe.insert_unique(key.hash, memo, |memo| memo.hash);
    }

    fn charge(&self, size: usize) -> bool {
        let charge = |held: usize| Some(held + size).filter(|it| *it <= self.room.load(Relaxed));
        self.bytes.try_update(Relaxed, Relaxed, charge).is_ok()
    }

    fn remove_at(&self, stripe: &mut Stripe, at: usize) {
        if let Ok(entry) = stripe.get_bucket_entry(at) {
            self.bytes.fetch_sub(entry.remove().0.size(), Relaxed);
        }
        if stripe.len() < stripe.num_buckets() / 8 {
            stripe.shrink_to_fit(|memo| memo.hash);
        }
    }

    pub fn remove(&self, hash: u64) {
        let mut stripe = self.stripe(hash).write();
        if let Some(at) = stripe.find_bucket_index(hash, |memo| memo.hash == hash) {
            self.remove_at(&mut stripe, at);
        }
    }

    /// Stamps what these frames changed, which must be all that come before the next `done`.
    pub fn hear(&self, frames: &[Arc<Frame>]) {
        for frame in frames {
            match self.bytes() {
                0 => self.stamps.stamp_all(frame.epoch),
                _ => self.stamps.hear(frame),
            }
        }
    }

    /// Makes every memo from before `epoch` stale.
    pub fn forget_before(&self, epoch: Epoch) {
        self.stamps.stamp_all(epoch);
    }

    /// Frees those, a stripe at a time.
    pub async fn sweep(&self) {
        let horizon = self.stamps.horizon();
        if self.swept.swap(horizon.0, Relaxed) == horizon.0 || self.bytes() == 0 {
            return;
        }
        for stripe in &self.stripes {
            if self.sweep_stripe(&mut stripe.write(), horizon) > 0 {
                tokio::task::yield_now().await;
            }
        }
    }

    fn sweep_stripe(&self, stripe: &mut Stripe, horizon: Epoch) -> usize {
        let freed = stripe.extract_if(|memo| memo.epoch < horizon).map(|memo| memo.size()).sum();
        self.bytes.fetch_sub(freed, Relaxed);
        stripe.shrink_to_fit(|memo| memo.hash);
        freed
    }

    /// Gives the memos so many bytes, and makes up to `most` tries to evict one that no longer fits.
    pub fn fit(&self, room: usize, most: usize, policy: &Policy, mut random: impl FnMut() -> u64) {
        self.room.store(room, Relaxed);
        for _ in (0..most).take_while(|_| self.is_overfull()) {
            let mut stripe = self.stripe(random() << 32).write();
            if let Some((victim, _)) = sample_worst(&stripe, random(), policy) {
                self.remove_at(&mut stripe, victim);
            }
        }
    }

    /// What the next victim would be worth. Counts can be accidents of the sketch, so that is nothing unless
    /// another memo, drawn at random, has been of use.
    pub fn least_worth(&self, policy: &Policy, mut random: impl FnMut() -> u64) -> f32 {
        let stripe = self.stripe(random() << 32).read();
        let is_proven =
            sample(&stripe, random()).next().is_some_and(|(_, it)| it.was_repeated.load(Relaxed));
        sample_worst(&stripe, random(), policy)
            .filter(|_| is_proven)
            .map_or(0.0, |(_, worth)| worth)
    }
}
