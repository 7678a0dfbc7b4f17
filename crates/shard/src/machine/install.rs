//! Taking the next catalog, at a cost that depends only on how it differs from the last.
//!
//! A shard's catalog has only tables and sources. Each is a record of its own in the store.
//!
//! Invariant: the status has a [`Progress`] for each source of the catalog, and the store has no
//! rows of a table or source that is not in it.

use std::ops::ControlFlow;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use tributary_epoch::Epoch;
use tributary_schema::{Catalog, Delta, Source, Table, Tagged};
use tributary_store::{Batch, KeyRange, Order, Reader, Result};

use super::apply::Applier;
use super::derive::tallies;
use super::layout::{Layout, Private, decode, encode};
use super::status::{Progress, Stage};

pub(super) fn load(store: &dyn Reader, layout: &Layout) -> Result<Catalog> {
    let Some((version, last_id)) = layout.load(store, Private::Catalog)? else {
        return Ok(Catalog::default());
    };
    let tables = records::<Tagged<Arc<Table>>>(store, &layout.tables())?;
    let sources = records::<Tagged<Arc<Source>>>(store, &layout.sources())?;
    let tables = tables.into_iter().map(|Tagged(table)| (table.id, table)).collect();
    let sources = sources.into_iter().map(|Tagged(source)| (source.id, source)).collect();
    Ok(Catalog { version, last_id, tables, sources, ..Catalog::default() })
}

pub(super) fn records<T: DeserializeOwned>(store: &dyn Reader, range: &KeyRange) -> Result<Vec<T>> {
    let mut records = Vec::new();
    store.scan(&range.start, &range.end, Order::Forward, &mut |_, record| {
        records.push(decode(record));
        ControlFlow::Continue(())
    })?;
    records.into_iter().collect()
}

/// For a shard that has none stored.
pub(super) fn save_whole(catalog: &Catalog, layout: &Layout, batch: &mut Batch) {
    save(&Delta::between(&Catalog::default(), catalog), layout, batch);
}

fn tagged(definition: &impl serde::Serialize) -> bytes::Bytes {
    encode(&Tagged(definition))
}

/// Makes the stored catalog the one that `delta` leads to.
fn save(delta: &Delta, layout: &Layout, batch: &mut Batch) {
    batch.put(layout.private(Private::Catalog), encode(&(delta.version, delta.last_id)));
    let (tables, sources) = (delta.definitions.tables.iter(), delta.definitions.sources.iter());
    let tables = tables.map(|(id, it)| (Private::Table(*id), it.as_ref().map(tagged)));
    let sources = sources.map(|(id, it)| (Private::Source(*id), it.as_ref().map(tagged)));
    for (piece, record) in tables.chain(sources) {
        match record {
            Some(record) => batch.put(layout.private(piece), record),
            None => batch.delete(layout.private(piece)),
        }
    }
}

impl Applier<'_> {
    pub(super) fn install(&mut self, catalog: &Catalog) -> Result<()> {
        let old = &self.state.status.catalog;
        if catalog.version <= old.version {
            return Ok(());
        }
        self.amend(old.version, &Delta::between(old, catalog))
    }

    pub(super) fn amend(&mut self, after: u64, delta: &Delta) -> Result<()> {
        let (old, layout) = (self.state.status.catalog.clone(), &self.shared.layout);
        if old.version != after {
            return Ok(());
        }
        delta.apply(Arc::make_mut(&mut self.state.status.catalog));
        match after {
            0 => save_whole(&self.state.status.catalog, layout, self.batch),
            _ => save(delta, layout, self.batch),
        }
        let (tables, sources) = (&delta.definitions.tables, &delta.definitions.sources);
        let dropped_tables = tables.iter().filter(|(_, it)| it.is_none()).map(|(id, _)| id.0);
        let dropped_sources = sources.iter().filter(|(_, it)| it.is_none()).map(|(id, _)| id.0);
        for dropped in dropped_tables.chain(dropped_sources) {
            self.shared.close();
            self.batch.delete_range(layout.space(dropped));
        }
        if sources.is_empty() {
            self.lapse_needed_hollows();
            return Ok(());
        }
        for (id, source) in sources {
            self.state.derivers.remove(*id, &old);
            match source {
                Some(source) => self.add_source(source),
                None => {
                    self.sources_mut(*id).remove(id);
                    self.stop_mending(*id);
                    Arc::make_mut(&mut self.state.status.unready).remove(id);
                }
            }
        }
        let progress = &self.state.status.sources;
        let mut added = sources.iter().filter_map(|(_, source)| source.as_ref());
        let has_lapsed = |id| progress.get(&id).is_some_and(|it| it.stage == Stage::Lapsed);
        if added.any(|source| tallies(&source.definition).any(has_lapsed)) {
            self.lapse(&[]);
        }
        self.lapse_needed_hollows();
        self.renew_division();
        self.fill_instantly()
    }

    fn add_source(&mut self, source: &Arc<Source>) {
        self.state.derivers.add(source, &self.state.status.catalog, &self.shared.layout);
        if !self.state.status.sources.contains_key(&source.id) {
            let stage = Stage::Filling { through: None };
            self.sources_mut(source.id)
                .insert(source.id, Progress { stage, label: Epoch(0), debts: Vec::new() });
            Arc::make_mut(&mut self.state.status.unready).insert(source.id);
        }
    }
}
