//! The messages of the PostgreSQL protocol, and the memory that unsent ones may take.
//!
//! `frontend` reads what clients send, and `backend` encodes what they are sent. Sessions, the relay
//! and `wire` all stand on this, and it knows none of them.

mod backend;
mod frontend;
mod style;
mod unsent;

use tributary_value::Type;

pub use backend::{Output, RowDescription, Signal, Tag, messages, put_string};
pub use frontend::{Body, HEADER_BYTES, message_size, violation};
pub use style::Style;
pub use unsent::{Pool, Room, Unsent};

/// A larger message needs room in a budget that all connections share.
pub const LARGE_MESSAGE_BYTES: usize = 1 << 20;

/// Whether the text of such a value depends on the session's time zone.
pub fn is_instant(ty: Type) -> bool {
    ty.element().unwrap_or(ty) == Type::Timestamptz
}
