//! What a shard's leader knows of one tenancy, apart from its locks.
//!
//! Invariant: `spaces` has every space in which the tenancy holds a lock or waits for one.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use tributary_epoch::{ClusterTime, Epoch, NodeId, Position};

use super::horizon::Serial;
use super::name::Space;
use super::register::{Registration, Round};
use super::stream::Stream;
use super::wire::{LEASE, Rank, Stamp};

/// The silence that ends a tenancy for rows whose node is down or disowns it. Any would be safe, since
/// a row lock's holder is stopped at its commit. That of an advisory lock acts on its own clock.
const SILENCE_OF_THE_DOWN: Duration = Duration::from_millis(400);
/// The same while it is awaited, and so holds up whole tables. A node that runs finds a new leader sooner.
const SILENCE_OF_THE_AWAITED: Duration = Duration::from_millis(200);

pub(super) struct Tenant<C> {
    pub node: NodeId,
    /// With when each was last known to be in use.
    pub spaces: BTreeMap<Space, Instant>,
    /// The round that logs the last of those.
    pub registered: Round,
    /// It is from before this leader, and has yet to claim all its locks.
    pub is_awaited: bool,
    /// The round that logs its end.
    pub ending: Option<Round>,
    pub silence: Duration,
    /// Its node has said that it knows nothing of it, or has refused to be asked.
    pub is_disowned: bool,
    /// Those of its lockers that hold something.
    pub holders: BTreeMap<u64, Holder>,
    /// Those that wait.
    pub waits: BTreeMap<u64, Waiting>,
    /// See [`Registration::supplanted`].
    pub supplanted: BTreeMap<u64, Supplanted>,
    pub stream: Stream<C>,
}

#[derive(Clone, Copy)]
pub(super) struct Waiting {
    /// It is the same at every leader that is asked.
    pub since: ClusterTime,
    /// What was [known](super::horizon::Horizon::known) when this leader was asked.
    pub known: (Position, Epoch),
    /// Whether it was not granted at once.
    pub is_queued: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Supplanted {
    pub since: ClusterTime,
    /// The write was an earlier leader's, so this one cannot tell how it ended.
    pub is_inherited: bool,
}

pub(super) struct Holder {
    /// It has released nothing since.
    pub since: Stamp,
    /// Its last write, which its locks' next holders must see, whichever rows it was for.
    pub wrote: Serial,
    pub rank: Rank,
}

impl<C> Tenant<C> {
    pub fn new(node: NodeId) -> Self {
        let (spaces, registered, is_awaited, ending, silence, holders) = Default::default();
        Self {
            node,
            spaces,
            registered,
            is_awaited,
            ending,
            silence,
            is_disowned: false,
            holders,
            waits: BTreeMap::new(),
            supplanted: BTreeMap::new(),
            stream: Stream::new(),
        }
    }

    pub fn inherited(
        Registration { node, spaces, supplanted }: &Registration,
        now: Instant,
    ) -> Self {
        let inherit = |(&locker, &since)| (locker, Supplanted { since, is_inherited: true });
        let supplanted = supplanted.iter().map(inherit).collect();
        let spaces = spaces.iter().map(|space| (*space, now)).collect();
        Self { spaces, supplanted, is_awaited: true, ..Self::new(*node) }
    }

    /// What the log should say of it.
    pub fn registration(&self) -> Option<Registration> {
        let spaces = self.spaces.keys().copied().collect();
        let supplanted = self.supplanted.iter().map(|(locker, it)| (*locker, it.since)).collect();
        (self.ending.is_none() && !self.spaces.is_empty()).then_some(Registration {
            node: self.node,
            spaces,
            supplanted,
        })
    }

    /// Says whether it is time to ask its node, which can answer before a short silence is over.
    pub fn stay_silent(&mut self, passed: Duration) -> bool {
        let interval = self.short_silence().as_millis() * 3 / 4;
        let asked = self.silence.as_millis() / interval;
        self.silence += passed;
        self.silence.as_millis() / interval > asked
    }

    pub fn has_lapsed(&self, is_down: bool) -> bool {
        let is_hasty = (is_down || self.is_disowned) && !self.spaces.contains_key(&Space::Advisory);
        self.silence >= if is_hasty { self.short_silence() } else { LEASE }
    }

    fn short_silence(&self) -> Duration {
        if self.is_awaited { SILENCE_OF_THE_AWAITED } else { SILENCE_OF_THE_DOWN }
    }

    pub fn note_holder(&mut self, locker: u64, since: Stamp, rank: Rank) {
        let first = Holder { since, wrote: Serial::default(), rank };
        let holder = self.holders.entry(locker).or_insert(first);
        holder.rank = holder.rank.max(rank);
    }
}
