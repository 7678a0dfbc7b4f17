//! Row locks and advisory locks, from the side of those who hold them. [`crate::locks`] has the leader's.
//!
//! ```text
//!  Locker ──> Ledger                     why one session holds each of its locks
//!    ├──────> deadlock ──┐               whether its wait can ever end
//!    └───────────────> Tenancies ──> Tenancy, by shard and kind: what this node holds there, and has asked
//! ```
//!
//! Invariant: whatever a locker takes itself to hold, its node claims from every new leader, until it
//! is released or the locker is marked as having lost it.

mod deadlock;
mod inquiry;
mod ledger;
mod locker;
mod tenancies;
mod tenancy;

pub(super) use self::inquiry::answer_inquiries;
pub use self::ledger::LockMark;
pub use self::locker::{Listed, ListedWait, Locked, Locker, Released, Takeover};
pub(super) use self::tenancies::Tenancies;
