//! The relations of a followed PostgreSQL that kept results read. They are *watched*, and need no copy.
//!
//! Invariant: while `meanings` and the entries of a query's relations stay the same, so do what the query
//! means and who may run it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Any node adds to it, and the follower does the rest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Watchlist {
    /// Changes with whatever is of no one relation: roles, schemas, functions and the like.
    pub meanings: String,
    /// By oid.
    pub relations: BTreeMap<u32, Watched>,
}

/// A table or a view.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Watched {
    /// Changes with its definition, rights, policies and partitions, and with whatever else has its name.
    pub stamp: String,
    pub state: Watching,
}

/// How far the follower has got with one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Watching {
    #[default]
    Asked,
    /// It is about to be published, under this name in SQL.
    Admitted(String),
    /// The stream has each commit to it that PostgreSQL did not show when it became so. This is its
    /// membership of the publication.
    Streamed(u32),
    /// It has no key, so each cut reads its rows instead, under this name in SQL.
    Glimpsed(String),
    /// It has no rows of its own, as with a view or a partitioned table.
    Rowless,
    /// Its changes have cost PostgreSQL more than its results saved, so for a while it is not published.
    Resting,
    Refused(String),
}

impl Watchlist {
    /// Whether a table has to stay in the publication.
    pub fn needs(&self, table: u32) -> bool {
        let state = self.relations.get(&table).map(|it| &it.state);
        matches!(state, Some(Watching::Admitted(_) | Watching::Streamed(_)))
    }
}
