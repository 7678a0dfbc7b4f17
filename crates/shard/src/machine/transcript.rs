//! Puts the writes of log entries into words, for an operator, when a replica has to drop them.
//!
//! Each op is one line of JSON. Entries that only maintain what is derived from rows give none.
//!
//! Invariant: every op that could have changed a row of a user's table has a line, with all its values.

use std::sync::Arc;

use serde_json::{Map, Value as Json, json};
use tributary_replica::Entries;
use tributary_schema::{Catalog, Table};
use tributary_store::Result;
use tributary_value::{Expr, Value, wire};

use crate::protocol::{Command, OnDuplicate, Op, Verb};

/// Of the entries past `kept`. The `catalog` is the shard's, at the first entry or later.
pub(super) fn transcribe(
    mut catalog: Arc<Catalog>,
    entries: Entries<Vec<Command>>,
    kept: u64,
) -> Result<String> {
    let mut text = String::new();
    for entry in entries {
        let (entry, commands) = entry?;
        for command in commands {
            follow(&mut catalog, &command);
            for (op, transaction) in ops(&command).into_iter().filter(|_| entry.index > kept) {
                let Some(mut line) = describe(op, &catalog) else { continue };
                line["entry"] = entry.index.into();
                if let Some(id) = transaction {
                    line["transaction"] = format!("{id:032x}").into();
                }
                text.extend([&line.to_string(), "\n"]);
            }
        }
    }
    Ok(text)
}

fn follow(catalog: &mut Arc<Catalog>, command: &Command) {
    match command {
        Command::Catalog(next) if next.version > catalog.version => *catalog = next.clone(),
        Command::Amend { after, delta } if *after == catalog.version => {
            delta.apply(Arc::make_mut(catalog));
        }
        _ => {}
    }
}

/// Each with its transaction, if that spans shards.
fn ops(command: &Command) -> Vec<(&Op, Option<u128>)> {
    let transaction = command.prepare().map(|it| it.transaction.id.0);
    command.writes().flatten().map(|op| (op, transaction)).collect()
}

fn describe(op: &Op, catalog: &Catalog) -> Option<Json> {
    let table = catalog.tables.get(&op.table).map(|table| &**table);
    if table.is_some_and(|table| table.hidden) {
        return None;
    }
    let columns = Columns(table);
    let mut line = match &op.verb {
        Verb::Read { .. } => return None,
        Verb::Insert { row, on_duplicate } => {
            let otherwise = match on_duplicate {
                OnDuplicate::Fail => Json::Null,
                OnDuplicate::Nothing => "nothing".into(),
                OnDuplicate::Update(upsert) => {
                    json!({"set": columns.set(&upsert.set), "if": condition(&upsert.condition)})
                }
            };
            json!({"op": "insert", "row": columns.row(row), "on_conflict": otherwise})
        }
        Verb::Update { key, filter, set } => {
            let (key, set) = (columns.key(key), columns.set(set));
            json!({"op": "update", "key": key, "set": set, "if": condition(filter)})
        }
        Verb::Delete { key, filter } => {
            json!({"op": "delete", "key": columns.key(key), "if": condition(filter)})
        }
        Verb::Swap { new: Some(row), .. } | Verb::Put { row: Some(row), .. } => {
            json!({"op": "put", "row": columns.row(row)})
        }
        Verb::Swap { key, .. } | Verb::Put { key, .. } | Verb::Vacate { key, .. } => {
            json!({"op": "delete", "key": columns.key(key)})
        }
    };
    line["table"] = table.map_or(op.table.0.into(), |table| table.name.as_str().into());
    line.as_object_mut()?.retain(|_, field| !field.is_null());
    Some(line)
}

fn condition(filter: &Option<Expr>) -> Json {
    filter.as_ref().map_or(Json::Null, expression)
}

fn expression(expr: &Expr) -> Json {
    json!({"expression": format!("{expr:?}")})
}

/// Names and prints a table's values. Those of a column that the shard does not know go by its position.
struct Columns<'a>(Option<&'a Table>);

impl Columns<'_> {
    fn name(&self, at: usize) -> String {
        let column = self.0.and_then(|table| table.columns.get(at)).filter(|it| !it.hidden);
        column.map_or_else(|| at.to_string(), |column| column.name.clone())
    }

    fn value(&self, at: usize, value: &Value) -> Json {
        match self.0.and_then(|table| table.columns.get(at)) {
            Some(column) => wire::to_text(value, column.ty).into(),
            None => format!("{value:?}").into(),
        }
    }

    fn fields<'v>(&self, values: impl Iterator<Item = (usize, &'v Value)>) -> Map<String, Json> {
        values.map(|(at, value)| (self.name(at), self.value(at, value))).collect()
    }

    fn row(&self, row: &[Value]) -> Map<String, Json> {
        self.fields(row.iter().enumerate())
    }

    fn key(&self, key: &[Value]) -> Map<String, Json> {
        match self.0 {
            Some(table) => self.fields(table.key.iter().copied().zip(key)),
            None => self.row(key),
        }
    }

    fn set(&self, set: &[(usize, Expr)]) -> Map<String, Json> {
        let assigned = |at, expr: &Expr| match expr.as_const() {
            Some(value) => self.value(at, value),
            None => expression(expr),
        };
        set.iter().map(|(at, expr)| (self.name(*at), assigned(*at, expr))).collect()
    }
}
