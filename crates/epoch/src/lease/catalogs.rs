//! The catalogs that this node has replaced, and that others may still answer by.
//!
//! Invariant: a catalog is noted before its successor can be read, and is kept until that one's epoch has settled.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use parking_lot::Mutex;
use tributary_schema::Catalog;

use crate::state::Schema;
use crate::{Cluster, Epoch};

#[derive(Default)]
pub(crate) struct Replaced {
    /// Oldest first, each with the epoch that replaced it.
    catalogs: Mutex<VecDeque<(Epoch, Arc<Catalog>)>>,
    /// The last of those epochs.
    last: AtomicU64,
}

impl Replaced {
    pub fn forget_through(&self, settled: Epoch) {
        self.catalogs.lock().retain(|(replaced, _)| *replaced > settled);
    }

    pub fn note(&self, old: &Schema, new: &Schema) {
        if old.catalog.version != new.catalog.version {
            self.catalogs.lock().push_back((new.epoch, old.catalog.clone()));
            self.last.store(new.epoch.0, Release);
        }
    }
}

impl Cluster {
    /// Once this has settled, every node that may answer has this one's catalog. An atomic load.
    #[inline]
    pub fn catalog_epoch(&self) -> Epoch {
        Epoch(self.node().replaced.last.load(Acquire))
    }

    /// The oldest catalog that another node may answer by, unless that is the newest.
    pub fn common_catalog(&self) -> Option<Arc<Catalog>> {
        let catalogs = self.node().replaced.catalogs.lock();
        catalogs.iter().find(|(replaced, _)| !self.has_settled(*replaced)).map(|it| it.1.clone())
    }
}
