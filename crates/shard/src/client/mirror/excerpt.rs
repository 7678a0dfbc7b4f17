//! One excerpt: a [stretch](super::stretch) of a key, in each version that a read may still want. It does no I/O.
//!
//! Invariant: each earlier version is exact from its own epoch until that of the next. The latest is exact at its
//! epoch. Unless its source has been in doubt since then, it is also exact at each later one that has been heard,
//! until the excerpt's end.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use tributary_epoch::{Epoch, Frame};
use tributary_schema::{Blob, Change, Definition, KeyHash, SourceId};

use super::stretch::{Parts, Stretch};
use crate::KeyRange;

/// The end of one that has none.
const OPEN: Epoch = Epoch(u64::MAX);
/// Rewriting an excerpt so many times takes about as long as fetching it again.
const MOST_UNREAD_CHANGES: u8 = 16;
/// Reads are a few epochs behind, unless something holds the floor down.
const MOST_VERSIONS: usize = 8;
/// An excerpt that is much used outlasts so many rounds of eviction.
pub const MOST_USES: u8 = 3;

/// Keeps one key that was fetched from another node here and current, so that it can be read while its shard cannot.
///
/// Once the excerpts' own share for such keys is full, its holder pays for the memory. A gap in the frames, or a write to very many keys of its source, ends it until it has been renewed.
#[derive(Clone)]
pub struct Hold(Arc<Held>);

struct Held {
    bytes: usize,
    is_paid: bool,
    holdings: Arc<Holdings>,
}

/// The bytes of all the excerpts that are held.
#[derive(Default)]
pub struct Holdings {
    /// Those that count among the excerpts' memory, where most would be even if nothing held them.
    free: AtomicUsize,
    most_free: usize,
    paid: AtomicUsize,
}

impl Holdings {
    pub fn new(most_free: usize) -> Arc<Self> {
        Arc::new(Self { most_free, ..Self::default() })
    }

    /// By their holders.
    pub fn paid(&self) -> usize {
        self.paid.load(Relaxed)
    }

    fn hold(self: &Arc<Self>, bytes: usize) -> Held {
        let add = |free: usize| Some(free + bytes).filter(|it| *it <= self.most_free);
        let is_paid = self.free.try_update(Relaxed, Relaxed, add).is_err();
        if is_paid {
            self.paid.fetch_add(bytes, Relaxed);
        }
        Held { bytes, is_paid, holdings: self.clone() }
    }
}

impl Hold {
    /// What its holder pays. That goes by what the key took when it was first held.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + if self.0.is_paid { self.0.bytes } else { 0 }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let Holdings { free, paid, .. } = &*self.holdings;
        (if self.is_paid { paid } else { free }).fetch_sub(self.bytes, Relaxed);
    }
}

struct Version {
    stretch: Stretch,
    since: Epoch,
    earlier: Option<Box<Version>>,
}

impl Version {
    fn size(&self) -> usize {
        self.stretch.len() + size_of::<Self>()
    }
}

/// How far a source's excerpts can be trusted.
#[derive(Clone, Copy)]
pub struct Hearing {
    pub heard: Epoch,
    /// The last epoch that left it open which of the source's keys had changed.
    pub doubt: Epoch,
}

/// What came of a frame.
#[derive(PartialEq, Eq)]
pub enum Taken {
    Nothing,
    Changes,
    /// They have left it with fewer entries than are wanted, and there may be more.
    Losses,
    End,
}

pub struct Excerpt {
    pub hash: KeyHash,
    pub source: SourceId,
    latest: Version,
    /// The first epoch whose changes it lacks.
    end: Epoch,
    held: Weak<Held>,
    /// How many entries were asked for.
    pub wanted: u16,
    pub uses: u8,
    unread_changes: u8,
}

impl Excerpt {
    pub fn new(
        (source, hash): (SourceId, KeyHash),
        (since, stretch): (Epoch, Stretch),
        wanted: usize,
    ) -> Self {
        let (latest, wanted) =
            (Version { stretch, since, earlier: None }, wanted.try_into().unwrap_or(u16::MAX));
        Self {
            hash,
            source,
            latest,
            end: OPEN,
            held: Weak::new(),
            wanted,
            uses: 0,
            unread_changes: 0,
        }
    }

    /// Of its latest version.
    #[inline]
    pub fn parts(&self) -> Parts<'_> {
        self.latest.stretch.parts()
    }

    /// The epoch of its latest version.
    pub fn since(&self) -> Epoch {
        self.latest.since
    }

    /// What to look up to have it again.
    pub fn range(&self) -> KeyRange {
        let Parts { key, after, .. } = self.parts();
        let (after, limit) = (after.map(Blob::copy), self.wanted.into());
        KeyRange { key: Blob::copy(key), after, through: None, limit }
    }

    /// Whether it still takes the changes of frames.
    pub fn is_current(&self, doubt: Epoch) -> bool {
        self.end == OPEN && doubt <= self.latest.since
    }

    /// The version that is nearest to `epoch`, and the nearest epoch at which that is known to be exact.
    #[inline]
    pub fn nearest(&self, epoch: Epoch, Hearing { heard, doubt }: Hearing) -> (&Stretch, Epoch) {
        let mut version = &self.latest;
        if epoch >= version.since {
            let last =
                if doubt > version.since { Epoch(0) } else { heard.min(Epoch(self.end.0 - 1)) };
            return (&version.stretch, epoch.min(last.max(version.since)));
        }
        while let Some(earlier) = version.earlier.as_deref().filter(|_| epoch < version.since) {
            version = earlier;
        }
        (&version.stretch, epoch.max(version.since))
    }

    #[inline]
    pub fn note_use(&mut self) {
        (self.uses, self.unread_changes) = (MOST_USES.min(self.uses + 1), 0);
    }

    pub fn hold(&mut self, holdings: &Arc<Holdings>) -> Hold {
        Hold(self.held.upgrade().unwrap_or_else(|| {
            // Earlier versions soon go.
            let held = Arc::new(holdings.hold(Self::size_for(self.latest.size())));
            self.held = Arc::downgrade(&held);
            held
        }))
    }

    pub fn is_held(&self) -> bool {
        self.held.strong_count() > 0
    }

    pub fn inherit(&mut self, old: &Excerpt) {
        (self.held, self.uses) = (old.held.clone(), old.uses);
    }

    /// With its place in a table that is two thirds full, and what the allocator adds.
    pub fn size(&self) -> usize {
        let versions = std::iter::successors(Some(&self.latest), |it| it.earlier.as_deref());
        Self::size_for(versions.map(Version::size).sum())
    }

    fn size_for(bytes: usize) -> usize {
        size_of::<Self>() + bytes + bytes / 8
    }

    /// Its key may have changed at `epoch`, in a way that it cannot follow.
    pub fn end_at(&mut self, epoch: Epoch) -> Taken {
        if self.end != OPEN || epoch <= self.latest.since {
            return Taken::Nothing;
        }
        self.end = epoch;
        Taken::End
    }

    /// It must be current, and have taken every earlier frame that names its key. It may be given one twice.
    pub fn take(&mut self, frame: &Frame, definition: &Definition, most_bytes: usize) -> Taken {
        if frame.epoch <= self.latest.since {
            return Taken::Nothing;
        }
        let is_worth_it = self.unread_changes < MOST_UNREAD_CHANGES || self.is_held();
        let (old, wanted) = (&self.latest.stretch, usize::from(self.wanted));
        let new = match self.changes_in(frame) {
            Some(changes) if changes.is_empty() => return Taken::Nothing,
            // With some entries to spare, it is still long enough after a delete, or rolled back for a snapshot.
            Some(changes) if is_worth_it => {
                old.changed(definition, &changes, wanted + wanted / 4 + 2).ok()
            }
            _ => None,
        };
        let Some(stretch) = new.filter(|it| it.len() <= most_bytes) else {
            return self.end_at(frame.epoch);
        };
        let is_short = |it: Parts| it.body.boundary.is_some() && it.count() < wanted;
        let has_lost =
            stretch.len() < old.len() && is_short(stretch.parts()) && !is_short(old.parts());
        let new = Version { stretch, since: frame.epoch, earlier: None };
        self.latest.earlier = Some(Box::new(std::mem::replace(&mut self.latest, new)));
        self.unread_changes = self.unread_changes.saturating_add(1);
        if has_lost { Taken::Losses } else { Taken::Changes }
    }

    /// Those within its stretch, unless some have to be pulled.
    fn changes_in(&self, Frame { digest, .. }: &Frame) -> Option<Vec<Change>> {
        if digest.sweeps_of(self.source).iter().any(|sweep| sweep.may_name(self.hash)) {
            return None;
        }
        let (Parts { key, after, body }, mut changes) = (self.parts(), Vec::new());
        for notice in digest.column(self.source).of(self.hash).iter() {
            let found = notice.body?.open_through(body.boundary).filter(|it| *it.key == *key);
            changes.extend(found.into_iter().flat_map(|it| it.changes));
        }
        changes.retain(|change| Some(&*change.place) > after);
        Some(changes)
    }

    /// Drops the versions that no read from `floor` on can want.
    pub fn forget_before(&mut self, floor: Epoch) {
        let mut version = &mut self.latest;
        for _ in 1..MOST_VERSIONS {
            if version.since <= floor || version.earlier.is_none() {
                break;
            }
            version = version.earlier.as_mut().expect("it has one");
        }
        version.earlier = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holders_pay_only_for_what_passes_the_share() {
        let holdings = Holdings::new(1000);
        let hold = |bytes| Hold(Arc::new(holdings.hold(bytes)));
        let holds = [600, 600, 400].map(hold);
        assert_eq!(holds.each_ref().map(|it| it.bytes() - size_of::<Hold>()), [0, 600, 0]);
        assert_eq!(holdings.paid(), 600);
        drop(holds);
        assert_eq!((hold(1000).bytes(), holdings.paid()), (size_of::<Hold>(), 0));
    }
}
