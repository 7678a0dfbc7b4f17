//! All of a shard's [`Deriver`]s, arranged so that a write meets only those that it can affect.
//!
//! Invariant: in the order of [`Rank`], each source comes after the tallies that it reads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use smallvec::SmallVec;
use tributary_schema::{Catalog, Definition, Input, Source, SourceId, TableId};

use super::derive::{Deriver, inputs, tallies};
use super::layout::Layout;

/// How many tallies lie between a source and the tables, at most.
type Rank = (usize, SourceId);

#[derive(Default)]
pub(super) struct Derivers {
    by_id: BTreeMap<SourceId, (Rank, Arc<Deriver>)>,
    /// For each table, the sources that read it, directly or through a tally.
    readers: BTreeMap<u32, BTreeMap<Rank, Arc<Deriver>>>,
    /// Each tally, with each source that reads it.
    tallies: BTreeSet<(SourceId, SourceId)>,
}

/// Adds the tables that `definition` reads, and returns the first part of its rank.
pub(super) fn trace(
    definition: &Definition,
    catalog: &Catalog,
    tables: &mut BTreeSet<u32>,
) -> usize {
    tables.extend(inputs(definition).filter_map(|input| match input {
        Input::Table { table, .. } => Some(table.0),
        Input::Tally(_) => None,
    }));
    let tallies = tallies(definition).filter_map(|tally| catalog.sources.get(&tally));
    tallies.map(|tally| 1 + trace(&tally.definition, catalog, tables)).max().unwrap_or(0)
}

impl Derivers {
    pub fn new(catalog: &Catalog, layout: &Layout) -> Self {
        let mut derivers = Self::default();
        catalog.sources.values().for_each(|source| derivers.add(source, catalog, layout));
        derivers
    }

    pub fn add(&mut self, source: &Arc<Source>, catalog: &Catalog, layout: &Layout) {
        let Some(deriver) = Deriver::new(source, catalog, layout).map(Arc::new) else { return };
        let mut tables = BTreeSet::new();
        let rank = (trace(&source.definition, catalog, &mut tables), source.id);
        for table in tables {
            self.readers.entry(table).or_default().insert(rank, deriver.clone());
        }
        self.tallies.extend(tallies(&source.definition).map(|tally| (tally, source.id)));
        self.by_id.insert(source.id, (rank, deriver));
    }

    /// `catalog` is one that still has the source.
    pub fn remove(&mut self, source: SourceId, catalog: &Catalog) {
        let Some((rank, deriver)) = self.by_id.remove(&source) else { return };
        tallies(&deriver.source.definition)
            .for_each(|tally| _ = self.tallies.remove(&(tally, source)));
        let mut tables = BTreeSet::new();
        trace(&deriver.source.definition, catalog, &mut tables);
        for table in tables {
            let readers = self.readers.entry(table).or_default();
            readers.remove(&rank);
            if readers.is_empty() {
                self.readers.remove(&table);
            }
        }
    }

    /// These, each after the tallies that it reads.
    pub fn in_order<'a>(&self, sources: impl Iterator<Item = &'a SourceId>) -> Vec<Arc<Deriver>> {
        let mut found: Vec<_> = sources.filter_map(|source| self.by_id.get(source)).collect();
        found.sort_unstable_by_key(|(rank, _)| *rank);
        found.into_iter().map(|(_, deriver)| deriver.clone()).collect()
    }

    pub fn all(&self) -> Vec<Arc<Deriver>> {
        self.in_order(self.by_id.keys())
    }

    /// The sources that read this one.
    pub fn readers_of(&self, tally: SourceId) -> impl Iterator<Item = SourceId> {
        self.tallies.range((tally, SourceId(0))..=(tally, SourceId(u32::MAX))).map(|it| it.1)
    }

    /// Whether some entry may depend on rows of both tables, or they are the same.
    pub fn are_joined(&self, a: TableId, b: TableId) -> bool {
        let readers = self.readers.get(&a.0).zip(self.readers.get(&b.0));
        a == b || readers.is_some_and(|(a, b)| a.keys().any(|source| b.contains_key(source)))
    }

    /// Those that read any of `tables`, each after the tallies that it reads.
    pub fn reading(&self, tables: impl IntoIterator<Item = u32>) -> impl Iterator<Item = &Deriver> {
        let mut found: SmallVec<[_; 8]> =
            tables.into_iter().filter_map(|id| self.readers.get(&id)).flatten().collect();
        found.sort_unstable_by_key(|(rank, _)| **rank);
        found.dedup_by_key(|(rank, _)| **rank);
        found.into_iter().map(|(_, deriver)| &**deriver)
    }
}
