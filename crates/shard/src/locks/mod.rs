//! Locks of rows and tables, and advisory locks, as a shard's leader keeps them. Nothing here does any I/O.
//!
//! Locks are only in memory: in the leader's [`table`], and on the node of the session that holds
//! them. That node has one *tenancy* at the shard for all its sessions' rows, and one for their advisory
//! locks. Each is a lease. The shard's log has only the [`register`] of tenancies, with the tables in which
//! each may hold locks. So a new leader knows whose claims to wait for, and which writes need not wait at all.
//!
//! ```text
//!  a node's steps ──> stream ──> Landlord ──> table      who holds what, and who is next
//!                                   ├───────> register   what the log says of tenancies
//!                                   ├───────> handover   the rows that proposed commits will leave
//!  writes, before they are logged ──┴───────> horizon    from when a granted row may be read
//! ```
//!
//! Invariants:
//! - A node hears of a grant only once the log has its tenancy for that table.
//! - A lock is taken from its holder only once the log has the end of its tenancy. Every write of the
//!   holder's shows its tenancy to this leader, and so is earlier in the log than that, or is refused.

mod handover;
mod horizon;
mod landlord;
mod name;
mod needs;
mod register;
mod reopenings;
#[cfg(test)]
mod scripts;
mod stream;
mod table;
mod tenant;
pub(crate) mod wire;

pub(crate) use self::handover::is_sure;
pub(crate) use self::horizon::Outlook;
pub(crate) use self::landlord::{Inheritance, Input, Landlord, Output};
pub(crate) use self::name::{Lock, Modes};
pub use self::name::{LockName, Mode, Space, Want};
pub use self::needs::has_drawn_keys;
pub use self::register::{Registration, TenancyId};
pub(crate) use self::reopenings::Reopenings;
