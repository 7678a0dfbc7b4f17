//! Circuits: results with the state to take each change, so that no reader has to run their program.
//!
//! A quiet node gives one to every key that has room, and a [busy](crate::keep) one only to keys that are dear to run.
//!
//! ```text
//!  a fill ──> dataflow ──> maintain ──> resident ──> readers
//!                ^───step────┘ ^─── frames
//! ```
//!
//! Invariant: only the maintainer changes one, and no reader waits for it to do so unless the result is parked.

pub mod dataflow;
pub mod maintain;
pub mod resident;
