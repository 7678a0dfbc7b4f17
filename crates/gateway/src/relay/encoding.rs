//! The rows of Tributary's own statements, for a session whose encoding may not be UTF-8.
//!
//! PostgreSQL does the converting, since it knows every encoding that a session can have.
//!
//! Invariant: bytes in a column of text are in the session's encoding already.

use bytes::BytesMut;
use tributary_schema::Field;
use tributary_upstream::literal;
use tributary_value::wire::{self, Format};
use tributary_value::{Row, Type, Value};

use super::conversation::put_own_statement;
use super::local::Attempt;
use super::{Client, RelayedSession};

fn is_text(field: &Field) -> bool {
    matches!(field.ty, Type::Text | Type::Varchar | Type::Name)
}

fn unhex(hex: &str) -> Value {
    let byte = |at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok();
    Value::Bytes(Vec::from_iter((0..hex.len()).step_by(2).filter_map(byte))[..].into())
}

impl<C: Client> RelayedSession<'_, C> {
    /// What a statement with one column of text returns, just as PostgreSQL has encoded it.
    pub(super) async fn lines_of(&mut self, sql: &str) -> Attempt<Vec<Value>> {
        put_own_statement(&mut self.talk.to_send, sql.as_bytes());
        let mut aside = BytesMut::new();
        let rows = self.collect(b'D', &mut aside).await?;
        self.out.0.extend_from_slice(&aside);
        // After the count of fields and the length of the first.
        Ok(rows?
            .iter()
            .map(|row| Value::Bytes(row.body.get(6..).unwrap_or_default().into()))
            .collect())
    }

    pub(super) async fn put_own_rows(
        &mut self,
        mut rows: Vec<Row>,
        fields: &[Field],
        formats: &[Format],
    ) -> Attempt<()> {
        if self.talk.has_other_encoding {
            self.convert(&mut rows, fields).await?;
        }
        Ok(self.out.encode(|out| {
            for row in &rows {
                let columns =
                    row.iter().zip(fields).enumerate().map(|(at, (value, field))| match value {
                        Value::Bytes(_) if is_text(field) => (value, Type::Bytea, Format::Binary),
                        _ => (value, field.ty, formats.get(at).copied().unwrap_or_default()),
                    });
                wire::write_data_row(&mut out.0, columns);
            }
        })?)
    }

    async fn convert(&mut self, rows: &mut [Row], fields: &[Field]) -> Attempt<()> {
        let (mut foreign, mut questions) = (Vec::new(), Vec::new());
        for (value, field) in rows.iter_mut().flat_map(|row| row.iter_mut().zip(fields)) {
            if let Some(text) = value.as_str().filter(|text| is_text(field) && !text.is_ascii()) {
                let bytes = format!(
                    "pg_catalog.convert_to({}, pg_catalog.pg_client_encoding())",
                    literal(text)
                );
                questions.push(format!("(pg_catalog.encode({bytes}, 'hex'))"));
                foreign.push(value);
            }
        }
        if !foreign.is_empty() {
            let answers =
                self.inquire_upstream(&format!("VALUES {}", questions.join(", "))).await?;
            let answers = answers.into_iter().flatten().flatten();
            foreign.into_iter().zip(answers).for_each(|(value, hex)| *value = unhex(&hex));
        }
        Ok(())
    }
}
