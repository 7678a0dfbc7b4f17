//! The ways in which the entries of an index can be stored.
//!
//! Invariant: an ordering names every column of its table's key, so no two rows share a place.

use std::sync::Arc;

use tributary_value::{Direction, Expr, Value, key};

use crate::{
    Catalog, Definition, Delta, Index, Input, SortKey, Source, SourceId, SourceKind, Table, TableId,
};

/// One stored order of an index, a `UNIQUE` or a primary key. Its entries are the rows' primary keys.
#[derive(Clone, Debug, PartialEq)]
pub struct Ordering {
    /// Entries that are equal in this column are on one shard. With none, each is on its row's shard.
    pub key: Option<usize>,
    pub order: Vec<(usize, Direction)>,
}

impl Ordering {
    /// What is left of the table's key follows `elements`.
    pub fn new(
        table: &Table,
        key: Option<usize>,
        elements: impl IntoIterator<Item = (usize, Direction)>,
    ) -> Self {
        let mut order = Vec::from_iter(elements);
        for &column in &table.key {
            if key != Some(column) && order.iter().all(|(listed, _)| *listed != column) {
                order.push((column, Direction::ASCENDING));
            }
        }
        Self { key, order }
    }

    /// That of an index's source.
    pub fn of(definition: &Definition) -> Option<Self> {
        let column = |expr: &Expr| if let Expr::Column(at) = expr { Some(*at) } else { None };
        let order = definition.order.iter().map(|it| Some((column(&it.expr)?, it.direction)));
        Some(Self {
            key: definition.key.first().and_then(column),
            order: order.collect::<Option<_>>()?,
        })
    }

    /// Where the entry of `row` is among those of its key.
    pub fn place(&self, row: &[Value]) -> Vec<u8> {
        let mut place = Vec::new();
        self.order.iter().for_each(|(column, way)| key::write(&mut place, &row[*column], *way));
        place
    }

    fn definition(&self, table: &Table) -> Definition {
        let sort_key = |&(column, direction)| SortKey { expr: Expr::Column(column), direction };
        Definition {
            base: Input::Table { table: table.id, width: table.columns.len() },
            attachments: Vec::new(),
            filter: None,
            key: self.key.map(Expr::Column).into_iter().collect(),
            order: self.order.iter().map(sort_key).collect(),
            columns: table.key.iter().copied().map(Expr::Column).collect(),
            tally: None,
            kind: if self.key.is_some() { SourceKind::Index } else { SourceKind::Scattered },
        }
    }
}

impl Table {
    /// The names and columns of its primary key, `UNIQUE`s and indexes, as far as each may have one more ordering.
    pub fn orderable(&self) -> impl Iterator<Item = (&String, &Vec<usize>)> {
        /// Each costs every write, and queries could ask for any mix of directions.
        const MOST_ORDERINGS: usize = 6;
        let key = (!self.columns[self.key[0]].hidden).then_some((&self.key_name, &self.key));
        let uniques = self.uniques.iter().filter_map(|it| Some((&it.name, it.plain_key()?)));
        let all = key
            .into_iter()
            .chain(uniques)
            .chain(self.indexes.iter().map(|it| (&it.name, &it.columns)));
        all.filter(|(name, _)| {
            !self.hidden
                && self.indexes.iter().filter(|it| it.name == **name).count() < MOST_ORDERINGS
        })
    }
}

impl Catalog {
    /// Whether it defines just what `old` does, though it may store some of that in more orders.
    pub fn differs_only_in_orderings(&self, old: &Catalog) -> bool {
        let mut bare = self.clone();
        for (id, _) in old.tables.edits(&self.tables) {
            let (Some(before), Some(now)) = (old.tables.get(&id), self.tables.get(&id)) else {
                return false;
            };
            for added in now.indexes.iter().skip(before.indexes.len()) {
                if !before.orderable().any(|it| it == (&added.name, &added.columns)) {
                    return false;
                }
                if !old.sources.contains_key(&added.source) {
                    bare.sources.remove(&added.source);
                }
            }
            Arc::make_mut(&mut bare.tables[&id]).indexes.truncate(before.indexes.len());
        }
        Delta::between(old, &bare).definitions.is_empty()
    }

    /// Has the index, `UNIQUE` or primary key with this `name` and these `columns` stored in one more order.
    pub fn add_ordering(
        &mut self,
        table: TableId,
        name: String,
        columns: Vec<usize>,
        ordering: &Ordering,
    ) {
        let definition = ordering.definition(&self.tables[&table]);
        // Equal indexes share one source. If a cache's is being mended, only its spare can be searched.
        let equal =
            self.sources.values().find(|it| it.definition == definition && ordering.key.is_some());
        let source = equal.map(|it| self.spare_of(it.id).unwrap_or(it.id)).unwrap_or_else(|| {
            let id = SourceId(self.next_id());
            self.sources.insert(id, Arc::new(Source { id, definition }));
            id
        });
        Arc::make_mut(&mut self.tables[&table]).indexes.push(Index { name, columns, source });
    }
}
