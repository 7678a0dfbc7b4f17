//! What the catalog does when all that was derived from rows is in doubt.
//!
//! A shard that has gone back, in a loss that an operator has accepted, has rows that indexes and claims on other
//! shards no longer describe, and its own share of those is old too. A migration can ask for the same to be done.
//!
//! Invariant: a shard's loss is [noted](Catalog::losses) only once [`Catalog::after_loss`] is in force.

use serde::{Deserialize, Serialize};

use crate::{Catalog, Constraint, SourceId, TableId};

/// Why a statement is refused that needs claims which are [being mended](Catalog::is_being_mended).
pub const BEING_MENDED: &str =
    "a unique constraint is being checked again after a loss or an upgrade";

/// Rises whenever plans that an earlier release stored may be wrong. Those of 1 leave a NaN out of a running total.
pub const PLANNER: u32 = 2;

/// That the catalog has allowed for a shard's loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotedLoss {
    /// The position of the entry that wrote the loss off.
    pub through: u64,
    /// The first epoch whose catalog allows for it.
    pub since: u64,
}

/// What is derived from rows, and cannot be relied on until it has been made again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Doubts {
    /// The latest reason for which claims have yet to be mended.
    pub claims: Option<Occasion>,
    /// Whether several rows may have one value of a `UNIQUE` that is not validated.
    pub duplicates: bool,
    /// The [`PLANNER`] that every cache has been through, or 0. Under any other, each is planned again before it is read.
    pub planned_by: u32,
    pub upgrade: Upgrade,
}

/// Why claims fell into doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Occasion {
    /// With the version of the catalog before it, which tells one from the next.
    Loss(u64),
    Upgrade,
}

/// How far the sources and claims that a migration distrusts have been made again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Upgrade {
    #[default]
    Needless,
    Due,
    /// The new sources have ids up to this one.
    Begun(u32),
}

impl Catalog {
    /// This catalog with every source to be filled again, and no read or plan that relies on a `UNIQUE`.
    /// Tables that are copies of a PostgreSQL's are copied again.
    pub fn after_loss(&self) -> Catalog {
        let mut catalog = self.with_all_sources_renewed();
        catalog.doubt_claims(Occasion::Loss(self.version));
        catalog.disown_copies();
        catalog
    }

    /// No client may be served under such a catalog.
    pub fn awaits_upgrade(&self) -> bool {
        self.doubts.upgrade == Upgrade::Due
    }

    /// Like [`Catalog::after_loss`], for one that [does](Catalog::awaits_upgrade).
    pub fn after_upgrade(&self) -> Catalog {
        self.with_all_sources_renewed().with_claims_in_doubt()
    }

    /// The same if no source has been filled yet, as in a restore.
    pub fn with_claims_in_doubt(mut self) -> Catalog {
        self.doubt_claims(Occasion::Upgrade);
        self.doubts.upgrade = Upgrade::Begun(self.last_id);
        self
    }

    /// Whether the claims or the sources that an upgrade put in doubt are not all in use again.
    pub fn is_upgrading(&self, is_published: impl Fn(SourceId) -> bool) -> bool {
        let Upgrade::Begun(last_id) = self.doubts.upgrade else { return false };
        let mut renewed = self.sources.keys().filter(|id| id.0 <= last_id);
        self.doubts.claims == Some(Occasion::Upgrade) || !renewed.all(|id| is_published(*id))
    }

    fn with_all_sources_renewed(&self) -> Catalog {
        let sources = Vec::from_iter(self.sources.keys().copied());
        self.with_sources_renewed(&sources).unwrap_or_else(|| self.clone())
    }

    fn doubt_claims(&mut self, occasion: Occasion) {
        for table in self.tables.clone().values().filter(|table| !table.uniques.is_empty()) {
            let uniques = table.uniques.iter().map(|it| (table.id, Constraint::Unique(it.claims)));
            self.unvalidated.extend(uniques);
            // A plan may rely on a `UNIQUE`.
            self.doubts =
                Doubts { claims: Some(occasion), duplicates: true, planned_by: 0, ..self.doubts };
        }
    }

    /// Whether `claims` is a table whose claims are in doubt. No write may be let in or turned away by what it holds.
    pub fn is_being_mended(&self, claims: TableId) -> bool {
        self.doubts.claims.is_some()
            && self.unvalidated.iter().any(|(_, it)| *it == Constraint::Unique(claims))
    }

    /// Whether a loss may have left several rows with one value of the `UNIQUE` that has these claims.
    pub fn may_have_duplicates(&self, table: TableId, claims: TableId) -> bool {
        self.doubts.duplicates && self.unvalidated.contains(&(table, Constraint::Unique(claims)))
    }

    /// Whether some cache may have a plan that is wrong. None is then read until they are checked.
    pub fn has_older_plans(&self) -> bool {
        self.doubts.planned_by != PLANNER && !self.caches.is_empty()
    }
}
