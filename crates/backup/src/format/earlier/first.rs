//! The first format, which held the whole catalog as that version had it.
//!
//! Postcard cannot skip what it does not know, so this describes that version's sources and plans
//! too, only to get past them.

use std::collections::BTreeMap;

use serde::Deserialize;
use tributary_migrate::v8::{
    Aggregate, Check, Column, Expr, Query, Sequence, SortKey, Unique, View,
};

use super::{Id, Notes};

#[derive(Deserialize)]
pub struct Contents {
    _version: u64,
    last_id: Id,
    tables: BTreeMap<Id, Table>,
    _sources: BTreeMap<Id, Source>,
    caches: BTreeMap<Id, Cache>,
    views: BTreeMap<String, View>,
    sequences: BTreeMap<Id, Sequence>,
    notes: Notes,
    drawn: BTreeMap<Id, u64>,
}

impl From<Contents> for super::Contents {
    fn from(
        Contents { last_id, tables, caches, views, sequences, notes, drawn, .. }: Contents,
    ) -> Self {
        let table =
            |Table { id, name, columns, key, key_name, checks, uniques, hidden, .. }| {
                super::Table { id, name, columns, key, key_name, checks, uniques, hidden }
            };
        let cache = |Cache { name, sql, query, .. }| super::Cache { name, sql, query };
        Self {
            last_id,
            tables: tables.into_values().map(table).collect(),
            caches: caches.into_values().map(cache).collect(),
            views: views.into_values().collect(),
            sequences: sequences.into_values().collect(),
            drawn,
            notes,
        }
    }
}

#[derive(Deserialize)]
struct Table {
    id: Id,
    name: String,
    _revision: u32,
    columns: Vec<Column>,
    key: Vec<usize>,
    key_name: String,
    checks: Vec<Check>,
    uniques: Vec<Unique>,
    _indexes: Vec<(String, Vec<usize>, Id)>,
    hidden: bool,
}

#[derive(Deserialize)]
struct Cache {
    _id: Id,
    name: String,
    sql: String,
    query: Query,
    _plan: (Operator, Ranking, Vec<Scan>, Vec<Expr>, Option<usize>),
    _sources: Vec<Id>,
}

/// The variant of an enum whose variants hold nothing.
type Choice = u32;
type Ranking = (Vec<SortKey>, Option<Expr>, Option<Expr>);
type Scan = (Source, Vec<Expr>, Option<Expr>, Option<Expr>, bool);

#[derive(Deserialize)]
struct Source {
    _id: Id,
    _base: Input,
    _attachments: Vec<(Input, usize, bool)>,
    _filter: Option<Expr>,
    _key: Vec<Expr>,
    _order: Vec<SortKey>,
    _columns: Vec<Expr>,
    _tally: Option<Vec<Expr>>,
    _placement: Choice,
}

#[derive(Deserialize)]
enum Input {
    Table { _table: Id, _width: usize },
    Tally { _source: Id },
}

#[derive(Deserialize)]
enum Operator {
    Scan { _scan: Box<Scan> },
    Values { _rows: Vec<Vec<Expr>> },
    Unnest { _array: Expr, _distinct: bool },
    Map { _input: Box<Operator>, _filter: Option<Expr>, _columns: Vec<Expr> },
    Join { _sides: Box<[Operator; 2]>, _key: Vec<usize>, _on: Option<Expr>, _matching: Choice },
    Aggregate { _input: Box<Operator>, _groups: usize, _aggregates: Vec<Aggregate> },
    First { _input: Box<Operator>, _groups: usize, _order: Vec<SortKey> },
    Top { _input: Box<Operator>, _ranking: Ranking },
    Union { _inputs: Vec<Operator> },
}
