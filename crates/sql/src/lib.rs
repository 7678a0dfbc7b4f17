//! The SQL front end: text in, the `schema` crate's relations, mutations and catalogs out.
//!
//! [`parse`] splits and parses, [`bind`] resolves names and types against a catalog, [`apply_ddl`]
//! computes the next catalog, and [`match_shape`] says whether a cache serves a query. All are pure
//! functions, and nothing below this crate sees SQL text.
//!
//! Invariant: a statement means what it does in PostgreSQL, or is refused with `0A000`.

// The parser and LZ4 each bundle xxHash under the same names, and only the parser's copy is whole.
// LLD takes the first copy that it meets, and then fails on the second. Loading LZ4 before the
// parser puts it later on the linker's command line, in every program that has both.
extern crate lz4_sys as _;

mod ast;
mod bind;
mod build;
mod ddl;
mod definition;
mod error;
mod needs;
mod parse;
mod reference;
mod role;
mod shape;
mod spelling;
mod statement;
mod template;
mod threat;
mod tick;
mod trace;

pub use bind::{Arguments, Bound, Constants, bind, bind_in, needs_of_query};
pub use ddl::{
    Applied, Ddl, FollowUp, Notice, Rebound, Task, abandon, apply_ddl, build_indexes, check_drawn,
    check_finished, is_being_altered, reads_column, rebind_views, rebounded_sequences,
    restart_sequence, withdraw_indexes, without_unfinished,
};
pub use definition::{
    Recorded, Viewpoint, Word, record_check, record_default, record_index_expression, record_view,
    type_in, with_names, words,
};
pub use needs::{Feature, Needs, SURVEYED_FUNCTIONS, SURVEYED_OPERATORS};
pub use parse::{Parsed, parse, parse_in_passing};
pub use role::RoleChange;
pub use shape::{Mismatch, match_query, match_shape, mismatch};
pub use spelling::quoted;
pub use statement::{Control, Modes, Statement, Watch};
pub use template::Template;
pub use threat::{Peril, Threat, Threats};
pub use tick::set_clock_tick;
pub use trace::{LockedTables, Traced};
