//! SQL's cursors. The query runs at `DECLARE`, and its rows wait here to be fetched.
//!
//! Invariant: a session's cursors are bounded in number and in size.

use std::collections::BTreeMap;

use tributary_schema::Query;
use tributary_value::heap::{self, Claim};
use tributary_value::{Row, SqlError, SqlResult, SqlState, Value};

use super::Call;
use super::read::Reader;
use super::settings::Settings;
use crate::codec::{Output, Room, RowDescription, Tag, Unsent};

/// Stops a client that never closes them.
const MAX_CURSORS: usize = 256;
/// As much as one statement's result may take.
const MAX_BYTES: usize = 256 << 20;
/// About what the description of a column takes.
const COLUMN_BYTES: usize = 192;

#[derive(Default)]
pub struct Cursors(BTreeMap<String, Cursor>);

struct Cursor {
    description: RowDescription,
    rows: std::vec::IntoIter<Row>,
    bytes: usize,
    _room: Room,
    /// For what is left over from the whole mebibytes of that.
    _claim: Claim,
    hold: bool,
    /// Whether the transaction that declared it has committed.
    committed: bool,
    /// How many savepoints it was declared under, of those that remain.
    depth: usize,
}

fn no_such_cursor(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_CURSOR_NAME, format!("cursor \"{name}\" does not exist"))
}

impl Cursors {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn description(&self, name: &str) -> Option<&RowDescription> {
        self.0.get(name).map(|cursor| &cursor.description)
    }

    pub fn end_transaction(&mut self, committed: bool) {
        self.0.retain(|_, cursor| {
            cursor.committed |= committed;
            cursor.hold && cursor.committed
        });
    }

    /// After `RELEASE`, which has left this many savepoints.
    pub fn release_to(&mut self, depth: usize) {
        self.0.values_mut().for_each(|cursor| cursor.depth = cursor.depth.min(depth));
    }

    /// After `ROLLBACK TO` the savepoint at `depth`. A cursor from since may hold rows that are gone.
    pub fn roll_back_to(&mut self, depth: usize) {
        self.0.retain(|_, cursor| cursor.committed || cursor.depth < depth);
    }

    pub fn close(&mut self, name: Option<&str>) -> SqlResult<Tag> {
        let Some(name) = name else {
            self.0.clear();
            return Ok(Tag::plain("CLOSE CURSOR ALL"));
        };
        self.0.remove(name).map(|_| Tag::plain("CLOSE CURSOR")).ok_or_else(|| no_such_cursor(name))
    }

    /// Describes the cursor of this name, if there is one. The protocol takes it for a portal.
    pub fn describe(&self, name: &[u8], out: &mut Output) -> bool {
        let cursor = std::str::from_utf8(name).ok().and_then(|name| self.0.get(name));
        cursor.map(|cursor| out.describe(Some(&cursor.description), &[])).is_some()
    }

    pub async fn declare(
        &mut self,
        name: &str,
        query: &Query,
        hold: bool,
        call: Call<'_>,
        mut reader: Reader<'_>,
    ) -> SqlResult<Tag> {
        if self.0.contains_key(name) {
            return Err(SqlError::new(
                SqlState::DUPLICATE_CURSOR,
                format!("cursor \"{name}\" already exists"),
            ));
        }
        if !hold && !reader.blocks.is_explicit() {
            return Err(SqlError::new(
                SqlState::NO_ACTIVE_SQL_TRANSACTION,
                "DECLARE CURSOR can only be used in transaction blocks",
            ));
        }
        let rows = reader.evaluate(query, call.params, &call.prepared.catalog).await?;
        let size = |row: &Row| {
            size_of::<Row>()
                + row.iter().map(|value| size_of::<Value>() + value.heap_size()).sum::<usize>()
        };
        let bytes = rows.iter().map(size).sum::<usize>() + COLUMN_BYTES * query.columns.len();
        let held: usize = self.0.values().map(|cursor| cursor.bytes).sum();
        if self.0.len() == MAX_CURSORS || held + bytes > MAX_BYTES {
            return Err(SqlError::new(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                "too many cursors are open, or they hold too much",
            ));
        }
        heap::check_room(held + bytes)?;
        let mut room = Room::new(reader.shared.results.clone());
        room.grow(bytes >> 20)?;
        let description = RowDescription::new(query.columns.clone());
        let depth = reader.blocks.depth();
        self.0.insert(
            name.to_owned(),
            Cursor {
                description,
                rows: rows.into_iter(),
                bytes,
                _room: room,
                _claim: Claim::of(bytes % (1 << 20)),
                hold,
                committed: false,
                depth,
            },
        );
        Ok(Tag::plain("DECLARE CURSOR"))
    }

    pub fn fetch(
        &mut self,
        name: &str,
        count: usize,
        skips: bool,
        call: Call<'_>,
        settings: &Settings,
        (out, unsent): (&mut Output, &mut Unsent),
    ) -> SqlResult<Tag> {
        let cursor = self.0.get_mut(name).ok_or_else(|| no_such_cursor(name))?;
        if skips {
            return Ok(Tag::counted("MOVE", cursor.rows.by_ref().take(count).count() as u64));
        }
        if cursor.description.fields() != call.prepared.fields() {
            return Err(SqlError::unsupported(
                "a FETCH that was prepared for another cursor of this name",
            ));
        }
        let (count, start) = (count.min(cursor.rows.len()), out.0.len());
        out.rows(&cursor.rows.as_slice()[..count], call.prepared.fields(), call.formats)?;
        call.finish_rows(start, settings, out, unsent)?;
        // Only then does the cursor move, so that a refusal may be retried.
        cursor.rows.by_ref().take(count).for_each(drop);
        Ok(Tag::counted("FETCH", count as u64))
    }
}
