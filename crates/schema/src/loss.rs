//! What the catalog does about a loss that an operator has accepted.
//!
//! A shard that has gone back has rows that indexes and claims on other shards no longer describe, and
//! its own share of those is old too. So nothing that was derived is trusted afterwards.
//!
//! An earlier release kept no record of a loss, and some of its functions gave other values. So the same
//! is done once with whatever it has left: a catalog, or a backup, that is not *vouched for*.
//!
//! Invariant: a shard's loss is [noted](Catalog::noted_loss) only once [`Catalog::after_loss`] is in force.

use crate::{Catalog, Constraint, SourceId, TableId};

/// Why a statement is refused that needs claims which are [being mended](Catalog::is_being_mended).
pub const BEING_MENDED: &str =
    "a unique constraint is being checked again after a loss or an upgrade";

/// Names the [doubt](Catalog::doubt_of_claims) of claims that an earlier release has written.
const UPGRADE: &str = "upgrade";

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
        let mut catalog = self.with_all_sources_renewed();
        catalog.doubt_claims(&self.version.to_string());
        catalog.disown_copies();
        catalog
    }

    /// Whether an earlier release made its tables, and what is derived from them has been taken on trust.
    /// Copies of a PostgreSQL's tables are made again in any case.
    pub fn awaits_upgrade(&self) -> bool {
        self.upstream.is_none()
            && self.last_inherited().is_none()
            && self.tables.values().any(|table| !table.hidden)
    }

    /// Like [`Catalog::after_loss`], for one that [does](Catalog::awaits_upgrade).
    pub fn after_upgrade(&self) -> Catalog {
        self.with_all_sources_renewed().with_claims_in_doubt()
    }

    /// The same if no source has been filled yet, as in a restore.
    pub fn with_claims_in_doubt(mut self) -> Catalog {
        self.doubt_claims(UPGRADE);
        self.vouch_for_derived();
        self
    }

    /// Records that nothing which is derived from rows is an earlier release's any more, unless it is in doubt.
    pub fn vouch_for_derived(&mut self) {
        self.texts.constraints.insert(place("vouched"), self.last_id.to_string());
    }

    /// Whether the claims or the sources that an upgrade put in doubt are not all in use again.
    pub fn is_upgrading(&self, is_published: impl Fn(SourceId) -> bool) -> bool {
        let mut renewed = self.sources.keys().filter(|id| Some(id.0) <= self.last_inherited());
        self.doubt_of_claims().is_some_and(|it| it == UPGRADE)
            || !renewed.all(|id| is_published(*id))
    }

    /// The last id that had been given out when it was vouched for.
    fn last_inherited(&self) -> Option<u32> {
        self.texts.constraints.get(&place("vouched"))?.parse().ok()
    }

    fn with_all_sources_renewed(&self) -> Catalog {
        let sources = Vec::from_iter(self.sources.keys().copied());
        self.with_sources_renewed(&sources).unwrap_or_else(|| self.clone())
    }

    fn doubt_claims(&mut self, name: &str) {
        for table in self.tables.clone().values().filter(|table| !table.uniques.is_empty()) {
            let uniques = table.uniques.iter().map(|it| (table.id, Constraint::Unique(it.claims)));
            self.unvalidated.extend(uniques);
            self.texts.constraints.insert(place("claims"), name.into());
            self.texts.constraints.insert(place("duplicates"), String::new());
            self.doubt_plans();
        }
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

    /// Records that no two rows were found to share a value.
    pub fn rule_out_duplicates(&mut self) {
        self.texts.constraints.remove(&place("duplicates"));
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
