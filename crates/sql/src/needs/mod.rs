//! What a query needs of a PostgreSQL, if its answer here is to be that server's.
//!
//! The binder notes each call, cast and literal as it meets them, since folding leaves no trace of
//! many. `tests/releases/` is the survey that holds these notes against a real server.
//!
//! Invariant: if a release [has](Needs::lacking) all that a query needs, and the query succeeds here,
//! then it gives the same columns and values there. An error here promises nothing.

mod calls;
mod feature;
mod literals;
mod syntax;

use std::collections::BTreeSet;

use tributary_schema::Query;
use tributary_value::Type;

pub use self::calls::{SURVEYED_FUNCTIONS, SURVEYED_OPERATORS};
pub use self::feature::Feature;

/// See [`needs_of_query`](crate::needs_of_query).
pub struct Needs {
    /// Fit only to be analysed: what PostgreSQL describes as computed is never a bare column in it.
    pub query: Query,
    pub features: BTreeSet<Feature>,
    /// Whether it has a `COLLATE`, of which the query has no trace.
    pub names_collation: bool,
}

impl Needs {
    /// The first feature that a major `release`, such as 17, is not known to have.
    pub fn lacking(&self, release: Option<u32>) -> Option<Feature> {
        self.features.iter().copied().find(|feature| !feature.is_in(release))
    }
}

/// What the binder has met so far.
#[derive(Default)]
pub(crate) struct Notes {
    pub features: BTreeSet<Feature>,
    /// Where each entry of a select list that has a label begins, as the tree counts.
    pub labelled: Vec<i32>,
    /// Of the first `COLLATE`.
    pub collation: Option<String>,
}

impl Notes {
    pub fn add(&mut self, feature: Feature) {
        self.features.insert(feature);
    }

    pub fn add_if(&mut self, is_needed: bool, feature: Feature) {
        self.features.extend(is_needed.then_some(feature));
    }

    /// The binder drops a `COLLATE`, where PostgreSQL may act on it or reject it.
    pub fn collation(&mut self, name: &str, of: Type) {
        let is_text = of.element().unwrap_or(of).is_string() && of != Type::Char;
        let is_another = self.collation.get_or_insert_with(|| name.into()) != name;
        self.add_if(name == "default", Feature::DefaultCollation);
        self.add_if(is_another || !(is_text || of == Type::Unknown), Feature::DoubtfulCollation);
    }
}
