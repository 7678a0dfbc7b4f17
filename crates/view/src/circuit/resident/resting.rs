//! A circuit between steps, and what a result weighs.
//!
//! Most are touched rarely, and serialized they take a tenth of the room, so each starts out packed.
//! One that is large or often stepped is then left *live*, so that a step costs only its delta.
//!
//! Invariant: a live circuit weighs no more than it is said to. Weighing takes as long as packing,
//! so it is charged all that its steps make, and is packed again once that is half its weight.

use tributary_value::meter::STEPS_PER_BYTE;

use crate::circuit::dataflow::{Circuit, INFLATION, Listing};
use crate::key::Key;

/// What any result costs: its entries in three tables, its key, a version and a listing.
pub const RESULT_OVERHEAD: usize = 512;
/// No result is kept that takes more than this share of the budget.
pub const LARGEST_SHARE: usize = 4;
/// A route in a B-tree that is two thirds full, and the result's own copy of the hash.
const ROUTE_SIZE: usize = 32;

/// A circuit that packs into more bytes than these stays live: if it is often stepped, or anyway.
const LIVE_IF_BUSY: usize = 4 << 10;
/// Unpacking more than this would hold up a step, however seldom it comes.
const ALWAYS_LIVE: usize = 64 << 10;

pub enum Resting {
    /// With what it would weigh if it stayed live.
    Packed(Box<[u8]>, usize),
    Live(Box<(Circuit, Weight)>),
}

#[derive(Clone, Copy)]
pub struct Weight {
    /// As of when it was unpacked.
    weighed: usize,
    made_since: usize,
}

impl Weight {
    fn is_stale(self) -> bool {
        self.made_since > self.weighed / 2
    }
}

impl Resting {
    pub fn new(circuit: Circuit) -> Self {
        let bytes = postcard::to_stdvec(&circuit).expect("a circuit is plain data");
        let weighed = if bytes.len() > LIVE_IF_BUSY { circuit.weight(bytes.len()) } else { 0 };
        Self::Packed(bytes.into(), weighed)
    }

    /// The circuit, and its weight if it is to stay live after this step.
    pub fn wake(self, is_busy: bool) -> (Circuit, Option<Weight>) {
        match self {
            Self::Packed(bytes, weighed) => {
                let stays = bytes.len() > if is_busy { LIVE_IF_BUSY } else { ALWAYS_LIVE };
                let weight = Weight { weighed, made_since: 0 };
                (postcard::from_bytes(&bytes).expect("it was packed here"), stays.then_some(weight))
            }
            Self::Live(live) => (live.0, Some(live.1).filter(|weight| !weight.is_stale())),
        }
    }

    /// After a step that took so many of the meter's `steps`.
    pub fn after_step(circuit: Circuit, weight: Option<Weight>, steps: u64) -> Self {
        let Some(mut weight) = weight else { return Self::new(circuit) };
        weight.made_since += (steps / STEPS_PER_BYTE) as usize;
        Self::Live(Box::new((circuit, weight)))
    }

    /// The bytes that the next step will pack or unpack, if that is no usual part of a step.
    pub fn unusual_bytes(&self) -> usize {
        match self {
            Self::Packed(bytes, _) if bytes.len() > ALWAYS_LIVE => bytes.len(),
            Self::Live(live) if live.1.is_stale() => self.size() / INFLATION,
            _ => 0,
        }
    }

    /// A live circuit is freed a row at a time.
    pub fn is_slow_to_free(&self) -> bool {
        matches!(self, Self::Live(_)) && self.size() > ALWAYS_LIVE * INFLATION
    }

    pub fn size(&self) -> usize {
        match self {
            // Its first change must not push out all the other results.
            Self::Packed(bytes, weighed) if bytes.len() > ALWAYS_LIVE => *weighed,
            Self::Packed(bytes, _) => allocated(bytes.len()),
            Self::Live(live) => live.1.weighed + live.1.made_since,
        }
    }
}

/// What a result with this listing weighs before its arguments, state and routes are counted.
pub fn least_size(listing: &Listing) -> usize {
    RESULT_OVERHEAD + allocated(listing.fields.len() + size_of_val(&*listing.slots))
}

/// The allocator rounds sizes up to its classes, and keeps some of each class free.
fn allocated(bytes: usize) -> usize {
    bytes + bytes / 8
}

pub fn size_of_result(key: &Key, state: &Resting, keys: usize, listing: &Listing) -> usize {
    least_size(listing) + key.heap_size() + state.size() + keys * ROUTE_SIZE
}
