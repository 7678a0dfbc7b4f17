//! Reads some columns of one row that a query names by its primary key, with no plan.
//!
//! Telling that a query is such takes less than copying it, so nothing is kept from one execution to the next.
//!
//! Invariant: it asks the tables what the query's plan would, and so gives the same row.

use std::sync::Arc;

use tributary_schema::{Catalog, Rel, Table};
use tributary_value::{Comparison, Expr, Row, SqlResult, Value, key};

use super::fetch_selected;
use crate::scalar::pick;
use crate::tables::{Selection, Tables};

pub(super) struct Keyed<'a> {
    table: &'a Arc<Table>,
    width: usize,
    columns: Vec<usize>,
    key: Vec<&'a Value>,
}

/// Passes over a `LIMIT` that leaves one row.
fn unlimited(rel: &Rel) -> &Rel {
    match rel {
        Rel::Limit { input, limit: Some(Expr::Const(Value::Int(1..))), offset: None } => input,
        _ => rel,
    }
}

impl<'a> Keyed<'a> {
    pub fn of(rel: &'a Rel, params: &'a [Value], catalog: &'a Catalog) -> Option<Self> {
        let Rel::Project { input, columns } = unlimited(rel) else { return None };
        let Rel::Filter { input, condition } = unlimited(input) else { return None };
        let Rel::Table { table, width } = **input else { return None };
        let table = catalog.tables.get(&table)?;
        let terms =
            if let Expr::And(terms) = condition { terms } else { std::slice::from_ref(condition) };
        if terms.len() != table.key.len() {
            return None;
        }
        let fixed = |column: &usize| {
            terms.iter().find_map(|term| {
                let Expr::Compare(Comparison::Eq, left, right) = term else { return None };
                match &**right {
                    _ if **left != Expr::Column(*column) => None,
                    Expr::Param(at) => params.get(*at),
                    other => other.as_const(),
                }
            })
        };
        let key = table.key.iter().map(fixed).collect::<Option<_>>()?;
        let column = |it: &Expr| if let Expr::Column(at) = it { Some(*at) } else { None };
        Some(Self {
            table,
            width,
            key,
            columns: columns.iter().map(column).collect::<Option<_>>()?,
        })
    }

    pub async fn read(self, tables: &dyn Tables) -> SqlResult<Vec<Row>> {
        let Self { table, width, columns, key } = self;
        if key.iter().any(|it| it.is_null()) {
            return Ok(Vec::new());
        }
        let wanted = columns.iter().copied().collect();
        let selection = Selection { table: table.clone(), width, filter: None, columns: wanted };
        let found = fetch_selected(tables, &selection, &[key::encode(key)]).await?;
        Ok(Vec::from_iter(found.iter().flatten().map(|row| pick(row, &columns))))
    }
}
