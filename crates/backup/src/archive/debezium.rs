//! Changes as lines of JSON, in the form that Debezium gives them and that many tools read.
//!
//! Invariant: a transaction's lines are between its `BEGIN` and its `END`, and one with no line has neither.

use std::io::Write;

use anyhow::{Context, Result};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::{Value as Json, json};
use tributary_schema::{Catalog, Column, DATABASE, Table, TableId};
use tributary_value::{Type, Value, wire};

use super::feed::FeedOptions;
use super::log::Standing;
use crate::format::rows;

#[derive(Clone, Copy, PartialEq)]
pub enum Op {
    /// A row that was there when the consumer began.
    Read,
    Create,
    Update,
    Delete,
    Truncate,
}

pub struct Transaction<'a, W> {
    out: &'a mut W,
    epoch: u64,
    millis: i64,
    tables: &'a Catalog,
    options: &'a FeedOptions,
    has_begun: bool,
    events: u64,
}

fn id(table: &Table) -> String {
    format!("\"public\".\"{}\"", table.name.replace('"', "\"\""))
}

fn shown(table: &Table) -> impl Iterator<Item = (usize, &Column)> {
    table.columns.iter().enumerate().filter(|(_, it)| !it.hidden)
}

/// As with `decimal.handling.mode=string` and `time.precision.mode=isostring`, but only an instant ends in `Z`.
fn json_of(value: &Value, ty: Type) -> Json {
    let text = || wire::to_text(value, ty).unwrap_or_default();
    match (value, ty) {
        (Value::Null, _) => Json::Null,
        (Value::Array(elements), _) => {
            elements.iter().map(|it| json_of(it, ty.element().unwrap_or(Type::Text))).collect()
        }
        (Value::Bool(it), _) => (*it).into(),
        (Value::Int(it), Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid) => (*it).into(),
        // By way of its text, which is the shortest for a `real` too.
        (Value::Float(it), _) if it.0.is_finite() => text().parse::<f64>().unwrap_or(it.0).into(),
        (Value::Bytes(it), Type::Bytea) => BASE64_STANDARD.encode(it).into(),
        (_, Type::Timestamp | Type::Timestamptz) => {
            text().replacen(' ', "T", 1).replace("+00", "Z").into()
        }
        _ => text().into(),
    }
}

fn describe(table: &Table) -> Json {
    let key = table.declared_key().unwrap_or_default().iter().map(|at| &table.columns[*at].name);
    let column = |(at, it): (usize, &Column)| {
        json!({
            "name": it.name, "typeName": it.ty.name(), "position": at + 1, "optional": !it.not_null,
            "missingValue": json_of(&it.missing, it.ty),
        })
    };
    json!({ "primaryKeyColumnNames": Vec::from_iter(key), "columns": Vec::from_iter(shown(table).map(column)) })
}

impl<'a, W: Write> Transaction<'a, W> {
    /// `tables` are those at its end.
    pub fn new(
        out: &'a mut W,
        end: &Standing,
        tables: &'a Catalog,
        options: &'a FeedOptions,
    ) -> Self {
        let (epoch, millis) = (end.cut.epoch, end.cut.time / 1000);
        Transaction { out, epoch, millis, tables, options, has_begun: false, events: 0 }
    }

    fn is_wanted(&self, table: &Table) -> bool {
        !table.hidden
            && (self.options.tables.is_empty() || self.options.tables.contains(&table.name))
    }

    fn line(&mut self, line: Json) -> Result<()> {
        if !self.options.rows_only {
            writeln!(self.out, "{line}")?;
        }
        Ok(())
    }

    pub fn begin(&mut self) -> Result<()> {
        match std::mem::replace(&mut self.has_begun, true) {
            true => Ok(()),
            false => self.line(
                json!({ "status": "BEGIN", "id": self.epoch.to_string(), "ts_ms": self.millis }),
            ),
        }
    }

    pub fn end(mut self) -> Result<()> {
        let (id, millis, events) = (self.epoch.to_string(), self.millis, self.events);
        match self.has_begun {
            true => self
                .line(json!({ "status": "END", "id": id, "ts_ms": millis, "event_count": events })),
            false => Ok(()),
        }
    }

    /// Says how the tables differ from the `earlier` ones, in one line, since two may have swapped their names.
    pub fn define(&mut self, earlier: &Catalog) -> Result<()> {
        let wanted = |catalog: &'_ Catalog, id| {
            catalog.tables.get(id).filter(|it| self.is_wanted(it)).cloned()
        };
        let dropped = earlier
            .tables
            .iter()
            .filter(|(id, it)| self.is_wanted(it) && wanted(self.tables, *id).is_none());
        let mut changes =
            Vec::from_iter(dropped.map(|(_, it)| json!({ "type": "DROP", "id": id(it) })));
        for table in self.tables.tables.values().filter(|it| self.is_wanted(it)) {
            let (name, described) = (id(table), describe(table));
            match wanted(earlier, &table.id) {
                None => changes.push(json!({ "type": "CREATE", "id": name, "table": described })),
                Some(old) if id(&old) == name && describe(&old) == described => {}
                Some(old) => changes.push(json!({ "type": "ALTER", "id": name, "previousId": id(&old), "table": described })),
            }
        }
        if changes.is_empty() {
            return Ok(());
        }
        self.begin()?;
        let source = json!({ "connector": "tributary", "db": DATABASE, "lsn": self.epoch, "ts_ms": self.millis });
        self.line(json!({ "source": source, "databaseName": DATABASE, "schemaName": "public", "tableChanges": changes }))
    }

    /// It is left out if its table is not wanted, or is gone by the transaction's end.
    pub fn row(
        &mut self,
        table: TableId,
        op: Op,
        before: Option<&[u8]>,
        after: Option<&[u8]>,
    ) -> Result<()> {
        let Some(table) = self.tables.tables.get(&table).filter(|it| self.is_wanted(it)) else {
            return Ok(());
        };
        self.begin()?;
        self.events += 1;
        let letter = match op {
            Op::Read => 'r',
            Op::Create => 'c',
            Op::Update => 'u',
            Op::Delete => 'd',
            Op::Truncate => 't',
        };
        write!(self.out, r#"{{"op":"{letter}","before":"#)?;
        self.image(table, before)?;
        self.out.write_all(br#","after":"#)?;
        self.image(table, after)?;
        let Self { epoch, millis, events, .. } = *self;
        write!(
            self.out,
            r#","source":{{"connector":"tributary","db":"{DATABASE}","schema":"public","table":"#
        )?;
        serde_json::to_writer(&mut *self.out, &table.name)?;
        write!(
            self.out,
            r#","snapshot":"{}","lsn":{epoch},"ts_ms":{millis}}},"ts_ms":{millis},"#,
            op == Op::Read
        )?;
        Ok(writeln!(self.out, r#""transaction":{{"id":"{epoch}","total_order":{events}}}}}"#)?)
    }

    fn image(&mut self, table: &Table, stored: Option<&[u8]>) -> Result<()> {
        let Some(stored) = stored else { return Ok(self.out.write_all(b"null")?) };
        let row = rows::decode(stored).context("a row of the archive is malformed")?;
        self.out.write_all(b"{")?;
        for (nth, (at, column)) in shown(table).enumerate() {
            self.out.write_all(if nth == 0 { b"" } else { b"," })?;
            serde_json::to_writer(&mut *self.out, &column.name)?;
            self.out.write_all(b":")?;
            serde_json::to_writer(
                &mut *self.out,
                &json_of(row.get(at).unwrap_or(&column.missing), column.ty),
            )?;
        }
        Ok(self.out.write_all(b"}")?)
    }
}
