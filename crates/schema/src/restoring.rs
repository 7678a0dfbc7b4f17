//! How far the restore of a backup has come. The catalog says so until the restore has returned.

use serde::{Deserialize, Serialize};

use crate::Catalog;

/// A step of a restore, with the id of its backup.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Restoring {
    /// No table has a name yet. Nothing else may be defined, since the backup comes with its own ids.
    Loading(u64),
    /// All is there, and in use. Indexes and caches may not be built yet.
    Building(u64),
}

impl Catalog {
    /// Whether it has only a part of a backup, and hides that.
    pub fn is_half_restored(&self) -> bool {
        matches!(self.restoring, Some(Restoring::Loading(_)))
    }

    /// This catalog at another step of a restore, or with none under way.
    pub fn with_restoring(self, restoring: Option<Restoring>) -> Catalog {
        Catalog { restoring, ..self }
    }
}
