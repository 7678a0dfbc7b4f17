//! Builds the orderings that statements have lacked, in the background.
//!
//! Invariant: no statement waits for this or depends on it. If it fails, the next that lacks one asks again.

use std::time::Duration;

use parking_lot::Mutex;
use tributary_schema::{Catalog, Ordering, TableId};

use crate::Engine;
use crate::plan::IndexOrder;
use crate::tables::Tables;

/// Fewer rows are read in less time than an ordering would cost their writes.
pub(crate) const WORTH_ORDERING: usize = 1000;
/// Before a table that had too few is looked at again.
const RESPITE: Duration = Duration::from_secs(1);

/// Those that this node is seeing to.
#[derive(Default)]
pub(crate) struct Requested(Mutex<Vec<(TableId, Ordering)>>);

impl Engine {
    pub(crate) fn request(&self, wanted: &IndexOrder) {
        let id = (wanted.table, wanted.ordering.clone());
        let mut requested = self.requested().0.lock();
        if requested.contains(&id) {
            return;
        }
        requested.push(id.clone());
        drop(requested);
        let (engine, wanted) = (self.clone(), wanted.clone());
        self.host().spawn(async move {
            if engine.is_large(wanted.table).await {
                engine.build(&wanted).await;
            } else {
                tokio::time::sleep(RESPITE).await;
            }
            engine.requested().0.lock().retain(|it| *it != id);
        });
    }

    async fn is_large(&self, table: TableId) -> bool {
        let catalog = self.cluster().catalog();
        let Some(table) = catalog.tables.get(&table) else { return false };
        let stored = self.stored(&catalog, self.cluster().newest());
        stored.size(table).await.is_ok_and(|rows| rows >= WORTH_ORDERING)
    }

    async fn build(&self, wanted: &IndexOrder) {
        let catalog = self.cluster().catalog();
        if let Some(next) = with_ordering(&catalog, wanted)
            && self.cluster().swap_catalog(catalog.version, next).await.is_ok()
        {
            tracing::info!(
                index = wanted.name,
                "building an index in one more order, which a statement lacked"
            );
        }
    }
}

/// `None` if it has that already, or is not to be changed: it is a PostgreSQL's, or a restore or a migration is under way.
fn with_ordering(catalog: &Catalog, wanted: &IndexOrder) -> Option<Catalog> {
    let IndexOrder { table, name, columns, ordering, .. } = wanted;
    let table = catalog.tables.get(table)?;
    let mut sources = table.indexes.iter().filter_map(|index| catalog.sources.get(&index.source));
    let is_due = catalog.upstream.is_none()
        && catalog.restoring.is_none()
        && catalog.leases.is_empty()
        && table.orderable().any(|it| it == (name, columns))
        && sources.all(|it| Ordering::of(&it.definition).as_ref() != Some(ordering));
    is_due.then(|| {
        let mut next = catalog.clone();
        next.add_ordering(table.id, name.clone(), columns.clone(), ordering);
        next
    })
}
