//! Starting a source afresh.
//!
//! A source is filled once, when it enters the catalog. To have it filled again, it leaves and an
//! equal one enters. The caches that read it get new ids too, so that nothing derived from the old
//! one is kept, and they are out of use until the new one is published.

use std::sync::Arc;

use crate::{Cache, CacheId, Catalog, Operator, Scan, Source, SourceId};

impl Catalog {
    /// This catalog with a new id for the source `old`, if it has that source. No other source may
    /// have it as an input, which is true of every index.
    pub fn with_source_renewed(&self, old: SourceId) -> Option<Catalog> {
        let mut catalog = self.clone();
        let definition = catalog.sources.remove(&old)?.definition.clone();
        let new = Arc::new(Source { id: SourceId(catalog.next_id()), definition });
        catalog.sources.insert(new.id, new.clone());
        for table in catalog.tables.values_mut() {
            if table.indexes.iter().any(|index| index.source == old) {
                let indexes = Arc::make_mut(table).indexes.iter_mut();
                indexes.filter(|index| index.source == old).for_each(|index| index.source = new.id);
            }
        }
        for cache in self.caches.values().filter(|cache| cache.sources.contains(&old)) {
            catalog.caches.remove(&cache.id);
            let mut cache = Cache { id: CacheId(catalog.next_id()), ..Cache::clone(cache) };
            cache.sources.retain(|source| *source != old);
            cache.sources.push(new.id);
            let mut replace = |scan: &mut Scan| {
                if scan.source.id == old {
                    scan.source = new.clone();
                }
            };
            cache.plan.decorations.iter_mut().for_each(&mut replace);
            visit_scans(&mut cache.plan.body, &mut replace);
            catalog.caches.insert(cache.id, Arc::new(cache));
        }
        Some(catalog)
    }
}

fn visit_scans(operator: &mut Operator, visit: &mut impl FnMut(&mut Scan)) {
    match operator {
        Operator::Scan(scan) => visit(scan),
        Operator::Values { .. } | Operator::Unnest { .. } | Operator::Numbered { .. } => {}
        Operator::Map { input, .. }
        | Operator::Aggregate { input, .. }
        | Operator::First { input, .. }
        | Operator::Top { input, .. } => visit_scans(input, visit),
        Operator::Join(join) => {
            visit_scans(&mut join.left, visit);
            visit_scans(&mut join.right, visit);
        }
        Operator::Union { inputs } => inputs.iter_mut().for_each(|input| visit_scans(input, visit)),
    }
}
