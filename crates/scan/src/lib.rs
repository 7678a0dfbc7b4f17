//! What PostgreSQL's statements may do, judged by their words alone.
//!
//! A relay has to judge every statement, in any of PostgreSQL's dialects and encodings, in less time than a parser
//! takes. It asks what one may do ([`Traits`]), whether it may alter a table ([`threats`]), where its literals are
//! ([`Lifted`]), and where to cut a query that has statements of Tributary's among others ([`Script`]).
//!
//! Invariant: all of it is a function of the text. It knows no session, socket or catalog.

mod commands;
mod indirect;
mod lifting;
mod literals;
mod script;
mod tokens;
mod traits;

pub use commands::threats;
pub use indirect::Indirect;
pub use lifting::{Lifted, names_a_moment};
pub use script::{Script, Sequel};
pub use tokens::{Token, Tokens, after_first_word, has_word, untraced};
pub use traits::{Effects, Frees, Kind, Parsing, Traits, as_name, has_ascii_trails, statements};
