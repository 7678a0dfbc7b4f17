//! A circuit between steps.
//!
//! Most are touched rarely, and serialized they take a tenth of the room, so each starts out packed.
//! One that is large or often stepped is then left *live*, so that a step costs only its delta.
//!
//! Invariant: a live circuit weighs no more than it is said to. Weighing takes as long as packing,
//! so it is charged all that its steps make, and is packed again once that is half its weight.

use tributary_value::meter::STEPS_PER_BYTE;

use super::allocated;
use crate::dataflow::{Circuit, INFLATION};

/// A circuit that packs into more bytes than these stays live: if it is often stepped, or anyway.
const LIVE_IF_BUSY: usize = 4 << 10;
/// Unpacking more than this would hold up a step, however seldom it comes.
const ALWAYS_LIVE: usize = 64 << 10;

pub enum Resting {
    Packed(Box<[u8]>),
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
        Self::Packed(postcard::to_stdvec(&circuit).expect("a circuit is plain data").into())
    }

    /// The circuit, and its weight if it is to stay live after this step.
    pub fn wake(self, is_busy: bool) -> (Circuit, Option<Weight>) {
        match self {
            Self::Packed(bytes) => {
                let stays = bytes.len() > if is_busy { LIVE_IF_BUSY } else { ALWAYS_LIVE };
                let weight = Weight { weighed: bytes.len() * INFLATION, made_since: 0 };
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
            Self::Packed(bytes) if bytes.len() > ALWAYS_LIVE => bytes.len(),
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
            Self::Packed(bytes) if bytes.len() > ALWAYS_LIVE => bytes.len() * INFLATION,
            Self::Packed(bytes) => allocated(bytes.len()),
            Self::Live(live) => live.1.weighed + live.1.made_since,
        }
    }
}
