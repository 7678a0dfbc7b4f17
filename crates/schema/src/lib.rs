//! The catalog and the relational algebra that describes queries.
//!
//! This is the vocabulary that the other crates share. The binder produces [`Rel`]s and
//! [`Mutation`]s, the planner turns a [`Rel`] into [`Source`]s for the shards to keep and a
//! [`Plan`] for the views to run, and the sequencer replicates the [`Catalog`] that holds them.

mod blob;
mod catalog;
mod change;
mod change_list;
mod clock;
mod copy;
mod delta;
mod foreign;
mod lease;
mod lock;
mod loss;
mod map;
mod motion;
mod mutation;
mod names;
mod ordering;
mod over;
mod plan;
mod rel;
mod renew;
mod restoring;
mod role;
mod sequence;
mod source;
mod spelling;
mod sql;
mod strip;
mod system;
mod tagged;
mod texts;
mod unfinished;
mod upstream;
pub mod varint;
mod walk;
mod watched;
mod widen;

pub use blob::Blob;
pub use catalog::*;
pub use change::Amount;
pub use change_list::{ChangeList, ChangeRef, KeyChangesRef};
pub use clock::*;
pub use copy::*;
pub use delta::{Definitions, Delta};
pub use foreign::{ForeignKey, Reaction, Reference, Rules, Timing};
pub use lease::{LEASED, Lease, LeaseId};
pub use lock::*;
pub use loss::{BEING_MENDED, Doubts, NotedLoss, Occasion, PLANNER, Upgrade};
pub use map::Map;
pub use motion::{passes_fences, tells_equals_apart};
pub use mutation::*;
pub use names::{
    identifiers, invalid_name, is_schema, no_relation, no_schema, no_type, public_name, qualified,
    schema_among, schema_name,
};
pub use ordering::Ordering;
pub use over::*;
pub use plan::*;
pub use rel::*;
pub use restoring::Restoring;
pub use role::*;
pub use sequence::{Restart, Resumption, range_of};
pub use source::*;
pub use spelling::Spellings;
pub use sql::{Mention, MentionedColumn, Piece, Sql};
pub use strip::{Stretch, Strip};
pub use system::*;
pub use tagged::Tagged;
pub use texts::*;
pub use unfinished::Addition;
pub use upstream::*;
pub use watched::*;
pub use widen::{Widened, widen};
