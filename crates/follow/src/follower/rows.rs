//! Turns the stream's changes into ops for the shards.
//!
//! A change names its columns as they were when it was made, which may be before the DDL that the
//! catalog already shows. So each is matched with a definition that it [can have been made under](super::transitions).
//!
//! Invariant: every op expects the table to be as PostgreSQL's was, so a copy that has gone astray
//! is found out, and made again.

use std::collections::BTreeMap;
use std::sync::Arc;

use tributary_schema::{Catalog, Followed, Relation, Table};
use tributary_shard::{Expect, OnDuplicate, Op, Verb};
use tributary_upstream::{Cell, Change, Layout, Tuple};
use tributary_value::{Expr, Row, SqlError, SqlResult, Value};

use super::transitions::Transitions;
use crate::holding::Decoder;
use crate::upstream_of;

/// Why a table's copy cannot take a change.
#[derive(Debug)]
pub enum Misfit {
    /// The column of this number has a value that cannot be held.
    Irregular(i16),
    Lost(String),
}

impl From<SqlError> for Misfit {
    fn from(error: SqlError) -> Misfit {
        Misfit::Lost(error.message)
    }
}

impl From<std::io::Error> for Misfit {
    fn from(error: std::io::Error) -> Misfit {
        Misfit::Lost(format!("its changes could not be kept on disk: {error}"))
    }
}

impl Misfit {
    /// For a value that `decoder` cannot read, in the column of this number.
    pub fn of(decoder: &Decoder, number: i16) -> Misfit {
        match decoder.is_of_enum() {
            true => Misfit::Lost("the labels of an enum changed".into()),
            false => Misfit::Irregular(number),
        }
    }
}

/// How changes of one layout apply to one table.
struct Mapping {
    table: Arc<Table>,
    /// For each of our columns, the cell that it is read from.
    sources: Vec<Option<Origin>>,
    /// Whether rows were named by our key. It may have been another for a while, between two probes.
    /// An update then does not say that it has moved its row.
    has_our_key: bool,
}

struct Origin {
    cell: usize,
    number: i16,
    decoder: Decoder,
}

impl Mapping {
    /// Those of the `definitions` that have the same count of columns have the same columns.
    fn new(
        layout: &Layout,
        followed: &Followed,
        table: Arc<Table>,
        definitions: &[Relation],
    ) -> Result<Mapping, Misfit> {
        let numbers = definitions.iter().find_map(|relation| {
            let sent = relation.attributes.iter().filter(|attribute| !attribute.is_generated);
            let columns = layout.columns.iter().map(|(name, ty)| (name, *ty));
            let fits = sent.clone().map(|it| (&it.name, it.declared)).eq(columns);
            fits.then(|| sent.map(|attribute| attribute.number).collect::<Vec<_>>())
        });
        let numbers = numbers.ok_or(Misfit::Lost("its columns changed too quickly".into()))?;
        let source = |column| {
            let attribute = followed.attribute(column)?;
            let cell = numbers.iter().position(|number| *number == attribute.number)?;
            Some(Origin { cell, number: attribute.number, decoder: Decoder::new(attribute) })
        };
        let sources: Vec<_> = (0..table.columns.len()).map(source).collect();
        let names_rows = |it: &Origin| layout.identity.contains(&it.cell);
        let has_our_key = table.key.iter().all(|at| sources[*at].as_ref().is_some_and(names_rows));
        Ok(Mapping { table, sources, has_our_key })
    }

    fn ops(&self, change: &Change, ops: &mut Vec<Op>) -> Result<(), Misfit> {
        let on_one_row = |verb| Op { expect: Some(Expect::Count(1)), ..Op::new(&self.table, verb) };
        match (&change.old, &change.new) {
            (_, Some(new)) if change.is_insert => ops.push(self.insert(new, None)?),
            _ if !self.has_our_key => {
                return Err(Misfit::Lost("its rows were changed under another key".into()));
            }
            (Some(old), None) => {
                ops.push(on_one_row(Verb::Delete { key: self.key(old)?, filter: None }))
            }
            (Some(old), Some(new)) if self.moves(old, new) => {
                ops.push(on_one_row(Verb::Delete { key: self.key(old)?, filter: None }));
                ops.push(self.insert(new, Some(old))?);
            }
            (old, Some(new)) => {
                let key = self.key(old.as_ref().unwrap_or(new))?;
                let mut set = Vec::with_capacity(self.sources.len());
                for column in (0..self.sources.len()).filter(|it| !self.table.key.contains(it)) {
                    set.extend(self.value(column, new)?.map(|value| (column, Expr::Const(value))));
                }
                ops.push(on_one_row(Verb::Update { key, filter: None, set }));
            }
            (None, None) => return Err(Misfit::Lost("a change had no row".into())),
        }
        Ok(())
    }

    /// `None` if the tuple says nothing of the column.
    fn value(&self, column: usize, tuple: &Tuple) -> Result<Option<Value>, Misfit> {
        let Some(Origin { cell, number, decoder }) = &self.sources[column] else { return Ok(None) };
        match &tuple[*cell] {
            Cell::Null => Ok(Some(Value::Null)),
            Cell::Unchanged => Ok(None),
            Cell::Text(text) => {
                decoder.read(text).map(Some).ok_or_else(|| Misfit::of(decoder, *number))
            }
        }
    }

    fn key(&self, tuple: &Tuple) -> Result<Row, Misfit> {
        let part = |column: &usize| {
            let value = self.value(*column, tuple)?.filter(|value| !value.is_null());
            value.ok_or_else(|| Misfit::Lost("a change did not name its row by the key".into()))
        };
        self.table.key.iter().map(part).collect()
    }

    fn moves(&self, old: &Tuple, new: &Tuple) -> bool {
        let mut cells = self.table.key.iter().filter_map(|column| self.sources[*column].as_ref());
        cells.any(|Origin { cell, .. }| new[*cell] != Cell::Unchanged && new[*cell] != old[*cell])
    }

    fn insert(&self, new: &Tuple, old: Option<&Tuple>) -> Result<Op, Misfit> {
        let value = |column: usize| match (self.value(column, new)?, old) {
            (Some(value), _) => Ok(value),
            _ if self.sources[column].is_none() => Ok(self.table.columns[column].missing.clone()),
            // A value that is stored apart is never null, so a null only means that it was not sent.
            (None, old) => {
                let kept = old.map(|old| self.value(column, old)).transpose()?.flatten();
                let lost = || Misfit::Lost("a row with a large value changed its key".into());
                kept.filter(|value| !value.is_null()).ok_or_else(lost)
            }
        };
        let row = (0..self.sources.len()).map(value).collect::<Result<_, _>>()?;
        Ok(Op::new(&self.table, Verb::Insert { row, on_duplicate: OnDuplicate::Fail }))
    }
}

/// Turns changes into ops under one catalog.
pub struct Translator<'c, 'e> {
    catalog: &'c Catalog,
    transitions: &'e Transitions,
    /// By oid.
    pub tables: BTreeMap<u32, &'c Followed>,
    /// Each with the layout and the definitions that it is for.
    mappings: BTreeMap<u32, (Arc<Layout>, &'e [Relation], Mapping)>,
}

impl<'c: 'e, 'e> Translator<'c, 'e> {
    pub fn new(catalog: &'c Catalog, transitions: &'e Transitions) -> SqlResult<Self> {
        let tables =
            upstream_of(catalog)?.tables.values().map(|it| (it.relation.oid, it)).collect();
        Ok(Translator { catalog, transitions, tables, mappings: BTreeMap::new() })
    }

    /// For a change of the transaction `xid`.
    pub fn translate(
        &mut self,
        xid: u32,
        change: &Change,
        ops: &mut Vec<Op>,
    ) -> Result<(), Misfit> {
        let (layout, oid) = (&change.layout, change.layout.table);
        let followed =
            *self.tables.get(&oid).ok_or_else(|| Misfit::Lost("it is not followed".into()))?;
        let definitions = self.transitions.definitions(followed, xid);
        let known = self.mappings.get(&oid);
        if !known.is_some_and(|it| Arc::ptr_eq(&it.0, layout) && std::ptr::eq(it.1, definitions)) {
            let table = self.catalog.tables[&followed.id].clone();
            let mapping = Mapping::new(layout, followed, table, definitions)?;
            self.mappings.insert(oid, (layout.clone(), definitions, mapping));
        }
        self.mappings[&oid].2.ops(change, ops)
    }
}
