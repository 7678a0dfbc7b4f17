//! What the catalog does about a loss that an operator has accepted.
//!
//! A shard that has gone back has rows that indexes and claims on other shards no longer describe, and
//! its own share of those is old too. So nothing that was derived is trusted afterwards.
//!
//! Invariant: a shard's loss is [noted](Catalog::noted_loss) only once [`Catalog::after_loss`] is in force.

use crate::{Catalog, Constraint, TableId};

/// Why a statement is refused that needs claims which are [being mended](Catalog::is_being_mended).
pub const BEING_MENDED: &str = "a unique constraint is being checked again after a loss";

/// Where [`Texts::constraints`](crate::Texts::constraints) has a note. No sequence has such a name.
fn place(name: &str) -> (TableId, String) {
    (TableId::LOCKS, format!("\0{name}"))
}

/// That the catalog has allowed for a shard's loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NotedLoss {
    /// The position of the entry that wrote the loss off.
    pub through: u64,
    /// The first epoch whose catalog allows for it.
    pub since: u64,
}

impl Catalog {
    /// This catalog with every source to be filled again, and no read or plan that relies on a `UNIQUE`.
    /// Tables that are copies of a PostgreSQL's are copied again.
    pub fn after_loss(&self) -> Catalog {
        let sources = Vec::from_iter(self.sources.keys().copied());
        let mut catalog = self.with_sources_renewed(&sources).unwrap_or_else(|| self.clone());
        for table in self.tables.values().filter(|table| !table.uniques.is_empty()) {
            let uniques = table.uniques.iter().map(|it| (table.id, Constraint::Unique(it.claims)));
            catalog.unvalidated.extend(uniques);
            catalog.texts.constraints.insert(place("claims"), self.version.to_string());
            catalog.texts.constraints.insert(place("duplicates"), String::new());
            catalog.doubt_plans();
        }
        catalog.disown_copies();
        catalog
    }

    /// Names the latest loss, if claims have yet to be mended after it.
    pub fn doubt_of_claims(&self) -> Option<&String> {
        self.texts.constraints.get(&place("claims"))
    }

    /// Whether `claims` is a table of those. No write may be let in or turned away by what it holds.
    pub fn is_being_mended(&self, claims: TableId) -> bool {
        self.unvalidated.iter().any(|(_, it)| *it == Constraint::Unique(claims))
            && self.doubt_of_claims().is_some()
    }

    /// Whether a loss may have left several rows with one value of the `UNIQUE` that has these claims.
    pub fn may_have_duplicates(&self, table: TableId, claims: TableId) -> bool {
        self.unvalidated.contains(&(table, Constraint::Unique(claims)))
            && self.texts.constraints.contains_key(&place("duplicates"))
    }

    /// Records that claims have been mended.
    pub fn end_doubt_of_claims(&mut self) {
        self.texts.constraints.remove(&place("claims"));
    }

    /// The last that was noted for a shard.
    pub fn noted_loss(&self, shard: u32) -> Option<NotedLoss> {
        let note = self.texts.constraints.get(&place(&format!("loss {shard}")))?;
        let (through, since) = note.split_once(' ')?;
        Some(NotedLoss { through: through.parse().ok()?, since: since.parse().ok()? })
    }

    /// Replaces that.
    pub fn note_loss(&mut self, shard: u32, NotedLoss { through, since }: NotedLoss) {
        let note = format!("{through} {since}");
        self.texts.constraints.insert(place(&format!("loss {shard}")), note);
    }
}
