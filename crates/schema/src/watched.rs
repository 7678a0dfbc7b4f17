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
    /// It has no rows of its own, as with a view or a partitioned table.
    Rowless,
    /// Its changes have cost PostgreSQL more than its results saved, so for a while it is not published.
    Resting,
    /// An earlier release had a state of its own for a table with no key.
    #[serde(alias = "Glimpsed")]
    Refused(String),
}

impl Watchlist {
    /// Whether a node may keep results under it, or is about to. It also lists the relations that were turned down.
    pub fn may_have_results(&self) -> bool {
        use Watching::{Admitted, Rowless, Streamed};
        self.relations.values().any(|it| matches!(it.state, Admitted(_) | Streamed(_) | Rowless))
    }

    /// Whether a table has to stay in the publication.
    pub fn needs(&self, table: u32) -> bool {
        let state = self.relations.get(&table).map(|it| &it.state);
        matches!(state, Some(Watching::Admitted(_) | Watching::Streamed(_)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_that_an_earlier_release_polled_is_refused() {
        #[derive(Serialize)]
        enum Earlier {
            Glimpsed(&'static str),
        }
        let stored = rmp_serde::to_vec_named(&Earlier::Glimpsed("t")).unwrap();
        assert_eq!(rmp_serde::from_slice(&stored).ok(), Some(Watching::Refused("t".into())));
    }
}
