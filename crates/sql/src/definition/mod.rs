//! Definitions as [`Sql`](tributary_schema::Sql): recording a text as it is bound, and printing it again.
//!
//! Invariant: under any later catalog, what is printed means what the text did when it was recorded.

mod literals;
mod mention;
mod print;
mod record;
mod words;

pub use self::literals::type_in;
pub(crate) use self::literals::{check_literal, relation_literal};
pub use self::print::Viewpoint;
pub use self::record::{
    Recorded, record_check, record_default, record_index_expression, record_view, with_names,
};
pub(crate) use self::record::{record_parsed_view, recorded_as};
pub use self::words::{Word, words};
