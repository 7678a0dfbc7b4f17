//! The stream of a logical replication slot, in version 1 of the `pgoutput` format.
//!
//! Transactions come whole and in the order of their commits. Values are in the text format.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tributary_value::SqlResult;

use crate::wire::{garbled, lost};
use crate::{Connection, Lsn, Reader};

pub struct Replication {
    connection: Connection,
    layouts: BTreeMap<u32, Arc<Layout>>,
}

/// The columns that a table had when a row was written. Generated ones are left out.
#[derive(Debug, PartialEq)]
pub struct Layout {
    pub table: u32,
    /// Each with the oid of its type.
    pub columns: Vec<(String, u32)>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Cell {
    Null,
    /// A large value that an update left as it was.
    Unchanged,
    Text(Bytes),
}

pub type Tuple = Vec<Cell>;

/// An insert has no `old`, and a delete no `new`. An update has an `old` if its key changed. Only
/// the key's columns of `old` can be relied on.
#[derive(Debug)]
pub struct Change {
    pub layout: Arc<Layout>,
    pub is_insert: bool,
    pub old: Option<Tuple>,
    pub new: Option<Tuple>,
}

impl Change {
    /// Roughly what it takes in memory.
    pub fn bytes(&self) -> usize {
        let size = |cell: &Cell| 32 + if let Cell::Text(text) = cell { text.len() } else { 0 };
        96 + self.old.iter().chain(&self.new).flatten().map(size).sum::<usize>()
    }
}

pub enum Event {
    Begin {
        xid: u32,
    },
    Change(Change),
    Truncate(Vec<u32>),
    /// With the end of its commit record.
    Commit(Lsn),
    /// Outside a transaction, this says that every commit up to here has been sent.
    Keepalive {
        position: Lsn,
        wants_reply: bool,
    },
}

impl Replication {
    /// Streams the transactions that commit after `from`.
    pub async fn start(mut connection: Connection, name: &str, from: Lsn) -> SqlResult<Self> {
        let options = format!("proto_version '1', publication_names '{name}'");
        let start = format!("START_REPLICATION SLOT {name} LOGICAL {from} ({options})");
        connection.send(b'Q', &[start.as_bytes(), b"\0"]).await?;
        loop {
            let message = connection.0.receive().await?;
            match message.tag {
                b'W' => return Ok(Replication { connection, layouts: BTreeMap::new() }),
                b'E' => return Err(message.error()),
                _ => {}
            }
        }
    }

    /// Lets the server forget its log up to `applied`.
    pub async fn confirm(&mut self, applied: Lsn, wants_reply: bool) -> SqlResult<()> {
        let (applied, wants_reply) = (&applied.0.to_be_bytes(), &[wants_reply.into()]);
        self.connection.send(b'd', &[b"r", applied, applied, applied, &[0; 8], wants_reply]).await
    }

    /// May be dropped at any point, and called again.
    pub async fn next(&mut self) -> SqlResult<Event> {
        loop {
            let message = self.connection.0.receive().await?;
            let event = match message.tag {
                b'd' => self.decode(Reader(message.body))?,
                b'E' => return Err(message.error()),
                b'c' | b'C' => return Err(lost("it is shutting down")),
                _ => None,
            };
            if let Some(event) = event {
                return Ok(event);
            }
        }
    }

    fn decode(&mut self, mut body: Reader) -> SqlResult<Option<Event>> {
        if body.u8()? == b'k' {
            let (position, _time) = (Lsn(body.u64()?), body.u64()?);
            return Ok(Some(Event::Keepalive { position, wants_reply: body.u8()? == 1 }));
        }
        body.take(24)?;
        Ok(Some(match body.u8()? {
            b'B' => body.take(16).and(body.u32()).map(|xid| Event::Begin { xid })?,
            b'C' => Event::Commit(Lsn(body.take(9).and(body.u64())?)),
            kind @ (b'I' | b'U' | b'D') => Event::Change(self.change(kind, body)?),
            b'T' => {
                let (count, _options) = (body.u32()?, body.u8()?);
                Event::Truncate((0..count).map(|_| body.u32()).collect::<SqlResult<_>>()?)
            }
            b'R' => {
                let layout = layout(body)?;
                self.layouts.insert(layout.table, Arc::new(layout));
                return Ok(None);
            }
            b'O' | b'Y' | b'M' => return Ok(None),
            _ => return Err(garbled("kind of change")),
        }))
    }

    fn change(&self, kind: u8, mut body: Reader) -> SqlResult<Change> {
        let layout = self.layouts.get(&body.u32()?).ok_or_else(|| garbled("table"))?.clone();
        let mut change = Change { layout, is_insert: kind == b'I', old: None, new: None };
        while !body.0.is_empty() {
            let side = if body.u8()? == b'N' { &mut change.new } else { &mut change.old };
            let cells = (0..body.u16()?).map(|_| cell(&mut body)).collect::<SqlResult<Tuple>>()?;
            if cells.len() != change.layout.columns.len() {
                return Err(garbled("number of columns"));
            }
            *side = Some(cells);
        }
        Ok(change)
    }
}

fn layout(mut body: Reader) -> SqlResult<Layout> {
    let (table, _schema, _name) = (body.u32()?, body.string()?, body.string()?);
    let (_identity, count) = (body.u8()?, body.u16()?);
    let mut column = || {
        let (_flags, name, ty, _modifier) = (body.u8()?, body.string()?, body.u32()?, body.u32()?);
        Ok((name, ty))
    };
    Ok(Layout { table, columns: (0..count).map(|_| column()).collect::<SqlResult<_>>()? })
}

fn cell(body: &mut Reader) -> SqlResult<Cell> {
    match body.u8()? {
        b'n' => Ok(Cell::Null),
        b'u' => Ok(Cell::Unchanged),
        b't' => body.u32().and_then(|length| body.take(length as usize)).map(Cell::Text),
        _ => Err(garbled("kind of value")),
    }
}
