//! How far the restore of a backup has come. The catalog says so until the restore has returned.

use crate::{Catalog, TableId};

/// Where [`Texts::constraints`](crate::Texts::constraints) has that. No sequence has this name.
fn place() -> (TableId, String) {
    (TableId::LOCKS, "\0restoring".into())
}

/// A step of a restore, with the id of its backup.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Restoring {
    /// No table has a name yet. Nothing else may be defined, since the backup comes with its own ids.
    Loading(u64),
    /// All is there, and in use. Indexes and caches may not be built yet.
    Building(u64),
}

impl Catalog {
    /// The restore that has begun here and not returned, if one has.
    pub fn restoring(&self) -> Option<Restoring> {
        match self.texts.constraints.get(&place())?.split_once(' ')? {
            ("loading", id) => id.parse().ok().map(Restoring::Loading),
            (_, id) => id.parse().ok().map(Restoring::Building),
        }
    }

    /// Whether it has only a part of a backup, and hides that.
    pub fn is_half_restored(&self) -> bool {
        matches!(self.restoring(), Some(Restoring::Loading(_)))
    }

    /// This catalog at another step of a restore, or with none under way.
    pub fn with_restoring(mut self, step: Option<Restoring>) -> Catalog {
        let texts = &mut self.texts.constraints;
        match step {
            Some(Restoring::Loading(id)) => _ = texts.insert(place(), format!("loading {id}")),
            Some(Restoring::Building(id)) => _ = texts.insert(place(), format!("building {id}")),
            None => _ = texts.remove(&place()),
        }
        self
    }
}
