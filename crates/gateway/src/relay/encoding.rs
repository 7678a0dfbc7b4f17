//! Tributary's own statements and their replies, in a session whose encoding may not be UTF-8.
//!
//! PostgreSQL does the converting, since it knows every encoding that a session can have.
//!
//! Invariant: bytes in a column of text are in the session's encoding already.

use tributary_schema::Field;
use tributary_upstream::{literal, put_message};
use tributary_value::wire::{self, Format};
use tributary_value::{Row, SqlState, Type, Value};

use super::local::{Attempt, Stop};
use super::{Client, Ended, RelayedSession};
use crate::codec::messages;

fn is_text(field: &Field) -> bool {
    matches!(field.ty, Type::Text | Type::Varchar | Type::Name)
}

fn unhex(hex: &str) -> Vec<u8> {
    let byte = |at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok();
    (0..hex.len()).step_by(2).filter_map(byte).collect()
}

/// Statements.
impl<C: Client> RelayedSession<'_, C> {
    /// What a text in the session's encoding says, once PostgreSQL has been asked.
    pub(super) fn decoded(&self, text: &[u8]) -> Attempt<&str> {
        let known = self.errand.decoded.iter().find(|(raw, _)| raw == text);
        known.map(|(_, said)| said.as_str()).ok_or_else(|| Stop::Undecoded(text.into()))
    }

    /// Asks that. A text that is not valid is relayed, so that the error is PostgreSQL's.
    pub(super) async fn decode(&mut self, text: Vec<u8>) -> Attempt<()> {
        let hex = String::from_iter(text.iter().map(|byte| format!("{byte:02x}")));
        let question = format!(
            "SELECT pg_catalog.convert_from(pg_catalog.decode('{hex}', 'hex'), pg_catalog.pg_client_encoding())"
        );
        let said = self.inquire_texts(&question).await?.pop().flatten();
        self.errand.decoded.push((text, said.ok_or(Stop::RelayedSession)?));
        Ok(())
    }

    /// The answer to a `question` that has one column of text, whatever characters are in that.
    pub(super) async fn inquire_texts(&mut self, question: &str) -> Attempt<Vec<Option<String>>> {
        if !self.talk.has_other_encoding {
            return Ok(self.inquire(question).await??.into_iter().flatten().collect());
        }
        let in_hex = format!(
            "SELECT pg_catalog.encode(pg_catalog.convert_to(it, 'UTF8'), 'hex') FROM ({question}) answer (it)"
        );
        let read = |hex: String| String::from_utf8_lossy(&unhex(&hex)).into_owned();
        let answer = self.inquire(&in_hex).await??;
        Ok(answer.into_iter().flatten().map(|hex| hex.map(read)).collect())
    }

    /// Takes reports of the encoding out of what is unshown from `start`, for a change that has been undone.
    pub(super) fn hide_changes_of_encoding(&mut self, start: usize) {
        let (said, unshown) = (self.front.unshown.split_off(start), &mut self.front.unshown);
        let is_report = |it: &[u8]| it[0] == b'S' && it[5..].starts_with(b"client_encoding\0");
        messages(&said).filter(|it| !is_report(it)).for_each(|it| unshown.extend_from_slice(it));
    }
}

/// Errors and notices.
impl<C: Client> RelayedSession<'_, C> {
    pub(super) async fn notice(&mut self, text: &str) -> Result<(), Ended> {
        let start = self.out.0.len();
        self.out.notice(text);
        self.encode_diagnostics(start).await
    }

    pub(super) async fn warn(&mut self, state: SqlState, text: &str) -> Result<(), Ended> {
        let start = self.out.0.len();
        self.out.warning(state, text);
        self.encode_diagnostics(start).await
    }

    /// For those in the output from `start`, which must be ours.
    pub(super) async fn encode_diagnostics(&mut self, start: usize) -> Result<(), Ended> {
        if !self.talk.has_other_encoding {
            return Ok(());
        }
        for message in messages(&self.out.0.split_off(start)) {
            if matches!(message[0], b'E' | b'N') && !message[5..].is_ascii() {
                let body = self.encode_fields(&String::from_utf8_lossy(&message[5..])).await?;
                put_message(&mut self.out.0, message[0], &[&body]);
            } else {
                self.out.0.extend_from_slice(message);
            }
        }
        Ok(())
    }

    /// If PostgreSQL cannot convert them, all that is not ASCII becomes a question mark.
    async fn encode_fields(&mut self, fields: &str) -> Result<Vec<u8>, Ended> {
        if self.talk.is_idle() && self.back.lost.is_none() {
            match self.encode(fields.split('\0')).await {
                Ok(encoded) => return Ok(encoded.join(&0)),
                Err(Stop::Ended) => return Err(Ended),
                Err(_) => {}
            }
        }
        Ok(fields.chars().map(|it| if it.is_ascii() { it as u8 } else { b'?' }).collect())
    }
}

/// Rows.
impl<C: Client> RelayedSession<'_, C> {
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
        let values = rows.iter_mut().flat_map(|row| row.iter_mut().zip(fields));
        let texts = values.filter(|(_, field)| is_text(field)).map(|(value, _)| value);
        let foreign =
            Vec::from_iter(texts.filter(|it| it.as_str().is_some_and(|it| !it.is_ascii())));
        if !foreign.is_empty() {
            let texts = Vec::from_iter(foreign.iter().filter_map(|value| value.as_str()));
            let encoded = self.encode(texts).await?;
            for (value, bytes) in foreign.into_iter().zip(encoded) {
                *value = Value::Bytes(bytes[..].into());
            }
        }
        Ok(())
    }

    async fn encode(&mut self, texts: impl IntoIterator<Item = &str>) -> Attempt<Vec<Vec<u8>>> {
        let question = |text| {
            let bytes = format!(
                "pg_catalog.convert_to({}, pg_catalog.pg_client_encoding())",
                literal(text)
            );
            format!("(pg_catalog.encode({bytes}, 'hex'))")
        };
        let questions = Vec::from_iter(texts.into_iter().map(question)).join(", ");
        let answers = self.inquire(&format!("VALUES {questions}")).await??;
        Ok(answers.into_iter().flatten().flatten().map(|hex| unhex(&hex)).collect())
    }
}
