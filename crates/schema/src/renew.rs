//! Starting a source afresh.
//!
//! A source is filled once, when it enters the catalog. To have it filled again, it leaves and an
//! equal one enters. The caches that read it get new ids too, so that nothing derived from the old
//! one is kept, and they are out of use until the new one is published.
//!
//! An index that has only lost its stored entries keeps its id, and its caches keep their results. An
//! equal index that no cache reads is its *spare*, which is filled for it to copy from.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use crate::{
    Cache, CacheId, Catalog, Definition, Input, Operator, Scan, Source, SourceId, SourceKind,
};

impl Catalog {
    /// This catalog with new ids for these sources and those that read them, if it has any of them.
    pub fn with_sources_renewed(&self, old: &[SourceId]) -> Option<Catalog> {
        let mut catalog = self.clone();
        old.iter().for_each(|old| catalog.renew(*old));
        (catalog.last_id != self.last_id).then_some(catalog)
    }

    /// Whether a cache's plan scans this source.
    pub fn is_cached(&self, source: SourceId) -> bool {
        self.caches.values().any(|cache| cache.sources.contains(&source))
    }

    /// Each index that has a spare, with that.
    pub fn spares(&self) -> Vec<(SourceId, SourceId)> {
        let cached: BTreeSet<_> = self.caches.values().flat_map(|cache| &cache.sources).collect();
        let indexes = self.sources.values().filter(|it| it.definition.kind == SourceKind::Index);
        let (cached, others): (Vec<_>, Vec<_>) = indexes.partition(|it| cached.contains(&it.id));
        let others: HashMap<_, _> = others.into_iter().map(|it| (&it.definition, it.id)).collect();
        cached.into_iter().filter_map(|it| Some((it.id, *others.get(&it.definition)?))).collect()
    }

    pub fn spare_of(&self, index: SourceId) -> Option<SourceId> {
        let definition = &self.sources.get(&index)?.definition;
        let mut others = self.sources.values().filter(|it| it.id != index);
        let has_equal = others.any(|it| it.definition == *definition);
        let (_, spare) = has_equal.then(|| self.spares())?.into_iter().find(|it| it.0 == index)?;
        Some(spare)
    }

    /// This catalog with a spare for `index`, if it has that. Uncached statements keep nothing, so they
    /// turn to the spare, and do without until it is published.
    pub fn with_spare_for(&self, index: SourceId) -> Option<Catalog> {
        let (definition, mut catalog) =
            (self.sources.get(&index)?.definition.clone(), self.clone());
        let id = SourceId(catalog.next_id());
        catalog.sources.insert(id, Arc::new(Source { id, definition }));
        catalog.redirect_indexes(index, id);
        Some(catalog)
    }

    /// The reverse, for one of [`spares`](Self::spares).
    pub fn without_spare(&self, index: SourceId, spare: SourceId) -> Catalog {
        let mut catalog = self.clone();
        catalog.sources.remove(&spare);
        catalog.redirect_indexes(spare, index);
        catalog
    }

    fn renew(&mut self, old: SourceId) {
        let Some(source) = self.sources.remove(&old) else { return };
        let definition = source.definition.clone();
        let new = Arc::new(Source { id: SourceId(self.next_id()), definition });
        self.sources.insert(new.id, new.clone());
        self.redirect_indexes(old, new.id);
        self.redirect_caches(old, &new);
        let redirected = |it: &Arc<Source>| {
            let definition = with_tally(&it.definition, old, new.id)?;
            Some(Source { id: it.id, definition })
        };
        let readers: Vec<Source> = self.sources.values().filter_map(redirected).collect();
        let ids: Vec<SourceId> = readers.iter().map(|reader| reader.id).collect();
        self.sources.extend(readers.into_iter().map(|reader| (reader.id, Arc::new(reader))));
        ids.into_iter().for_each(|reader| self.renew(reader));
    }

    fn redirect_indexes(&mut self, old: SourceId, new: SourceId) {
        for table in self.tables.clone().values() {
            if table.indexes.iter().any(|index| index.source == old) {
                let indexes = Arc::make_mut(&mut self.tables[&table.id]).indexes.iter_mut();
                indexes.filter(|index| index.source == old).for_each(|index| index.source = new);
            }
        }
    }

    fn redirect_caches(&mut self, old: SourceId, new: &Arc<Source>) {
        let readers = self.caches.values().filter(|cache| cache.sources.contains(&old));
        for cache in readers.cloned().collect::<Vec<_>>() {
            self.caches.remove(&cache.id);
            let mut cache = Cache { id: CacheId(self.next_id()), ..Cache::clone(&cache) };
            cache.sources.retain(|source| *source != old);
            cache.sources.push(new.id);
            let mut replace = |scan: &mut Scan| {
                if scan.source.id == old {
                    scan.source = new.clone();
                }
            };
            let sliding = cache.clock.sliding.as_mut().map(|it| &mut it.plan);
            for plan in sliding.into_iter().chain([&mut cache.plan]) {
                plan.decorations.iter_mut().for_each(&mut replace);
                visit_scans(&mut plan.body, &mut replace);
            }
            self.caches.insert(cache.id, Arc::new(cache));
        }
    }
}

/// `definition` with the tally `new` for an input in place of `old`, if it reads that.
fn with_tally(definition: &Definition, old: SourceId, new: SourceId) -> Option<Definition> {
    let mut redirected = definition.clone();
    let attached = redirected.attachments.iter_mut().map(|attachment| &mut attachment.input);
    for input in attached.chain([&mut redirected.base]).filter(|it| **it == Input::Tally(old)) {
        *input = Input::Tally(new);
    }
    (redirected != *definition).then_some(redirected)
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
        Operator::Over(it) => visit_scans(&mut it.input, visit),
        Operator::Recursive(it) => {
            visit_scans(&mut it.join.left, visit);
            visit_scans(&mut it.join.right, visit);
        }
        Operator::Either(ways) => ways.iter_mut().for_each(|way| visit_scans(way, visit)),
        Operator::Presuming(it) => {
            visit_scans(&mut it.unchecked, visit);
            visit_scans(&mut it.checked, visit);
        }
    }
}
