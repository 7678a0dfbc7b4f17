//! How many different values a column is likely to have, and so how few rows one of them finds.
//!
//! There are no statistics: a cache is often made before its tables have rows, and its plan lasts.
//! But a schema says a good deal. A guess decides only where a plan starts, and never an answer.

use tributary_schema::{Column, Table, Unique};
use tributary_value::{Expr, Type};

use crate::logic::*;

/// The better keys come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spread {
    /// An index or a unique constraint starts with it.
    Indexed,
    /// It has the type of an identifier.
    Identifier,
    Unknown,
    /// A flag or an enum.
    Few,
}

/// For each of the table's columns.
pub fn spreads(table: &Table) -> impl Iterator<Item = Spread> {
    let indexes = table.indexes.iter().map(|it| &it.columns);
    let lists = indexes.chain(table.uniques.iter().filter_map(Unique::plain_key));
    let leads: Vec<usize> = lists.filter_map(|columns| columns.first().copied()).collect();
    let spread = move |(at, column): (usize, &Column)| match column.ty {
        Type::Bool | Type::Enum(_) => Spread::Few,
        _ if leads.contains(&at) => Spread::Indexed,
        Type::Int4 | Type::Int8 | Type::Uuid => Spread::Identifier,
        _ => Spread::Unknown,
    };
    table.columns.iter().enumerate().map(spread)
}

impl Base {
    pub fn spread_of(&self, key: &Expr) -> Spread {
        let known = if let Expr::Column(var) = key { self.spreads.get(var) } else { None };
        known.copied().unwrap_or(Spread::Unknown)
    }
}

impl Block {
    /// Whether `condition` is a key that leaves more than a few of its table's rows out.
    pub fn is_narrow_key(&self, condition: &Expr) -> bool {
        let tables = self.items.iter().filter_map(Item::stored);
        let mut spreads = tables
            .flat_map(|it| condition.children().into_iter().map(|side| it.base.spread_of(side)));
        self.is_key(condition) && !spreads.any(|spread| spread == Spread::Few)
    }
}
