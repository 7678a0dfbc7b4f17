//! The SQL front end: text in, the `schema` crate's relations, mutations and catalogs out.
//!
//! [`parse`] splits and parses, [`bind`] resolves names and types against a catalog, [`apply_ddl`]
//! computes the next catalog, and [`match_shape`] says whether a cache serves a query. All are pure
//! functions, and nothing below this crate sees SQL text.
//!
//! Invariant: a statement means what it does in PostgreSQL, or is refused with `0A000`.

mod ast;
mod bind;
mod build;
mod ddl;
mod error;
mod parse;
mod reference;
mod role;
mod shape;
mod spelling;
mod statement;
mod template;

pub use bind::{Arguments, Bound, bind, bind_in};
pub use ddl::{Applied, Ddl, FollowUp, Notice, Task, apply_ddl, build_indexes, restart_sequence};
pub use parse::{Parsed, parse};
pub use role::RoleChange;
pub use shape::{Mismatch, match_query, match_shape, mismatch};
pub use statement::{Control, Modes, Statement};
pub use template::Template;
