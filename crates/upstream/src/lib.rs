//! A client of PostgreSQL: logging in, queries, `COPY` and logical replication.
//!
//! A [`Wire`] only moves messages, which is what a relay needs. A [`Connection`] is logged in as the
//! cluster's own role. This is the one crate below the `tributary` command that opens real sockets,
//! and it does so only in a cluster that follows a PostgreSQL.
//!
//! Invariant: whatever the server sends gives a value or an error, never a panic.

mod connection;
mod parts;
mod position;
mod replication;
mod text;
mod url;
mod wire;

pub use connection::{Connection, INCARNATION, Rows, prove_by_scram};
pub use parts::Parts;
pub use position::{Lsn, Snapshot};
pub use replication::{Cell, Change, Commit, Deed, Event, Layout, Replication, Tuple};
pub use text::{copied_fields, identifier, literal};
pub use url::parse_url;
pub use wire::{KEEPALIVE_SETTINGS, Message, Reader, Stream, Wire, is_listening, put_message};
