//! The stream of a logical replication slot, in the `pgoutput` format.
//!
//! Commits come in their order, and values are in the text format. From PostgreSQL 14, a large transaction comes
//! in *parts* while it is still open, between others, so that the server need not go through all of it at its commit.
//!
//! Invariant: no row of a part is passed on as a [`Deed`], since it [may be wrong](Parts).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use tributary_value::SqlResult;

use crate::parts::{AllOpen, Open, Parts};
use crate::wire::{garbled, lost};
use crate::{Connection, Lsn, Reader, put_message};

/// Where a message of the stream says what kind of change it is.
const KIND_AT: usize = 30;
/// A sender that hears nothing holds up even a fast shutdown for this long. So the server's own time stands, unless
/// it is longer than ours, or too short for reports that come twice a second.
const LIMIT_SILENCE: &str =
    "SELECT set_config(name, greatest(least(nullif(setting::int, 0), 20000), 2000)::text, false)
    FROM pg_settings WHERE name = 'wal_sender_timeout'";

pub struct Replication {
    connection: Connection,
    /// The last that was sent for each table, in whatever transaction. The server holds one description of a
    /// table at a time, and once that is replaced, sends it before any transaction's next change.
    layouts: BTreeMap<u32, Arc<Layout>>,
    open: AllOpen,
    /// The transaction of which a part is arriving.
    part: Option<u32>,
    /// Whether the server sends a small transaction that has changed nothing that is published.
    sends_empty: bool,
    /// What is left of a message that is of no use.
    skipping: usize,
}

/// Tells a transaction from those of any other history, which may use the same ids and places.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Commit {
    /// Of its commit record.
    pub end: Lsn,
    /// In microseconds, by the server's clock.
    pub time: u64,
}

/// The columns that a table had when a row was written. Generated ones are left out.
#[derive(Debug, PartialEq)]
pub struct Layout {
    pub table: u32,
    /// Each with the oid of its type.
    pub columns: Vec<(String, u32)>,
    /// Those of them by which an update or a delete names its row.
    pub identity: Vec<usize>,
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

pub enum Deed {
    Change(Change),
    Truncate(Vec<u32>),
}

pub enum Event {
    Begin {
        xid: u32,
    },
    Deed(Deed),
    Commit(Commit),
    /// Of a transaction that came in parts. It may have changed any row of these tables, and no other.
    LateCommit {
        xid: u32,
        commit: Commit,
        tables: BTreeSet<u32>,
        /// Unless there were too many, or some are known to have been undone.
        parts: Option<Parts>,
    },
    /// Outside a transaction, this says that every commit up to here has been sent.
    Keepalive {
        position: Lsn,
        wants_reply: bool,
    },
}

impl Replication {
    /// Streams the transactions that commit after `from`. Among them, with no changes, are those
    /// that have called `pg_logical_emit_message`.
    pub async fn start(mut connection: Connection, name: &str, from: Lsn) -> SqlResult<Self> {
        let version = connection.version().await?;
        connection.query(LIMIT_SILENCE).await?;
        let format =
            if version >= 140_000 { "'2', streaming 'on', messages 'true'" } else { "'1'" };
        let options = format!("publication_names '{name}', proto_version {format}");
        let start = format!("START_REPLICATION SLOT {name} LOGICAL {from} ({options})");
        connection.send(b'Q', &[start.as_bytes(), b"\0"]).await?;
        loop {
            let message = connection.0.receive().await?;
            match message.tag {
                b'W' => return Ok(Replication::new(connection, version < 150_000)),
                b'E' => return Err(message.error()),
                _ => {}
            }
        }
    }

    fn new(connection: Connection, sends_empty: bool) -> Replication {
        let (layouts, open, part, skipping) = Default::default();
        Replication { connection, layouts, open, part, sends_empty, skipping }
    }

    /// Shows that we are alive. It claims to have flushed nothing, and such a connection is never
    /// taken for a synchronous standby, whatever `synchronous_standby_names` says.
    pub async fn report(&mut self, received: Lsn, wants_reply: bool) -> SqlResult<()> {
        let mut out = BytesMut::new();
        put_status(&mut out, received, Lsn(0), wants_reply);
        self.connection.0.send(&out).await
    }

    /// Lets the server forget its log up to `applied`. If `synchronous_standby_names` matches us, that
    /// would also acknowledge the commits up to there. The claim is withdrawn in the same packet, so
    /// it counts for nothing should the setting change later.
    pub async fn release(&mut self, applied: Lsn) -> SqlResult<()> {
        let mut out = BytesMut::new();
        put_status(&mut out, applied, applied, false);
        put_status(&mut out, applied, Lsn(0), false);
        self.connection.0.send(&out).await
    }

    /// May be dropped at any point, and called again.
    pub async fn next(&mut self) -> SqlResult<Event> {
        loop {
            self.skip_logical_messages().await?;
            let message = self.connection.0.receive().await?;
            let event = match message.tag {
                // A change may be kept for long, and a slice would keep all of the socket's buffer.
                b'd' => self.decode(Reader(Bytes::copy_from_slice(&message.body)))?,
                b'E' => return Err(message.error()),
                b'c' | b'C' => return Err(lost("it is shutting down")),
                _ => None,
            };
            if let Some(event) = event {
                return Ok(event);
            }
        }
    }

    /// Any role may emit one of a gigabyte, so they are dropped as they arrive.
    async fn skip_logical_messages(&mut self) -> SqlResult<()> {
        let wire = &mut self.connection.0;
        loop {
            let skipped = self.skipping.min(wire.input.len());
            wire.input.advance(skipped);
            self.skipping -= skipped;
            let size = |header: &[u8; 5]| {
                1 + u32::from_be_bytes([header[1], header[2], header[3], header[4]]) as usize
            };
            let input = &wire.input[..];
            let is_logical = || (input[0], input[5], input[KIND_AT]) == (b'd', b'w', b'M');
            match input.first_chunk().map(size) {
                Some(size) if size <= KIND_AT => return Ok(()),
                Some(size) if input.len() > KIND_AT => {
                    if !is_logical() {
                        return Ok(());
                    }
                    self.skipping = size;
                    if let Some(xid) = self.part {
                        self.open.touch(xid, []);
                    }
                }
                _ => wire.fill().await?,
            }
        }
    }

    fn decode(&mut self, mut body: Reader) -> SqlResult<Option<Event>> {
        if body.u8()? == b'k' {
            let (position, _time) = (Lsn(body.u64()?), body.u64()?);
            return Ok(Some(Event::Keepalive { position, wants_reply: body.u8()? == 1 }));
        }
        let (place, _end_and_time) = (Lsn(body.u64()?), body.take(16)?);
        let kind = body.u8()?;
        match kind {
            b'B' => return Ok(Some(Event::Begin { xid: body.take(16).and(body.u32())? })),
            b'C' => return Ok(Some(Event::Commit(commit(body)?))),
            b'c' => return Ok(Some(self.late_commit(body.u32()?, commit(body)?))),
            b'A' => match (body.u32()?, body.u32()?) {
                (xid, undone) if xid == undone => _ = self.open.end(xid),
                (xid, _) => self.open.let_go(xid),
            },
            b'S' => {
                let xid = *self.part.insert(body.u32()?);
                if body.u8()? == 1 {
                    self.open.begin(xid, place);
                }
            }
            b'E' => self.part = None,
            b'O' | b'Y' => {}
            _ => return self.decode_deed(kind, body),
        }
        Ok(None)
    }

    fn late_commit(&mut self, xid: u32, commit: Commit) -> Event {
        match self.open.end(xid) {
            // Read again, it may not come in parts, and would then not come at all.
            Open { tables: None, .. } if !self.sends_empty => {
                Event::Keepalive { position: commit.end, wants_reply: false }
            }
            Open { tables, parts } => {
                Event::LateCommit { xid, commit, tables: tables.unwrap_or_default(), parts }
            }
        }
    }

    fn decode_deed(&mut self, kind: u8, mut body: Reader) -> SqlResult<Option<Event>> {
        let author = self.part.map(|_| body.u32()).transpose()?;
        match (kind, self.part.zip(author)) {
            (b'R', _) => {
                let layout = layout(body)?;
                self.layouts.insert(layout.table, Arc::new(layout));
            }
            (b'I' | b'U' | b'D', Some((xid, author))) => {
                self.open.touch(xid, [Reader(body.0.clone()).u32()?]);
                match self.open.holds_rows_of(xid).then(|| self.change(kind, body)) {
                    Some(Ok(change)) => self.open.add(xid, author, change),
                    _ => self.open.let_go(xid),
                }
            }
            (b'T', Some((xid, _))) => {
                self.open.touch(xid, truncated(body)?);
                self.open.let_go(xid);
            }
            (b'I' | b'U' | b'D', None) => {
                return Ok(Some(Event::Deed(Deed::Change(self.change(kind, body)?))));
            }
            (b'T', None) => return Ok(Some(Event::Deed(Deed::Truncate(truncated(body)?)))),
            _ => return Err(garbled("kind of change")),
        }
        Ok(None)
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

fn put_status(out: &mut BytesMut, received: Lsn, flushed: Lsn, wants_reply: bool) {
    let (received, flushed) = (received.0.to_be_bytes(), flushed.0.to_be_bytes());
    put_message(out, b'd', &[b"r", &received, &flushed, &[0; 16], &[wants_reply.into()]]);
}

fn commit(mut body: Reader) -> SqlResult<Commit> {
    Ok(Commit { end: Lsn(body.take(9).and(body.u64())?), time: body.u64()? })
}

fn truncated(mut body: Reader) -> SqlResult<Vec<u32>> {
    let (count, _options) = (body.u32()?, body.u8()?);
    (0..count).map(|_| body.u32()).collect()
}

fn layout(mut body: Reader) -> SqlResult<Layout> {
    let (table, _schema, _name) = (body.u32()?, body.string()?, body.string()?);
    let (_identity, count) = (body.u8()?, body.u16()?);
    let mut layout = Layout { table, columns: Vec::new(), identity: Vec::new() };
    for at in 0..count.into() {
        let (flags, name, ty, _modifier) = (body.u8()?, body.string()?, body.u32()?, body.u32()?);
        layout.identity.extend((flags & 1 == 1).then_some(at));
        layout.columns.push((name, ty));
    }
    Ok(layout)
}

fn cell(body: &mut Reader) -> SqlResult<Cell> {
    match body.u8()? {
        b'n' => Ok(Cell::Null),
        b'u' => Ok(Cell::Unchanged),
        b't' => body.u32().and_then(|length| body.take(length as usize)).map(Cell::Text),
        _ => Err(garbled("kind of value")),
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::UnixStream;

    use super::*;
    use crate::Wire;

    #[tokio::test]
    async fn a_change_that_is_kept_does_not_keep_the_sockets_buffer() {
        let (ours, mut theirs) = UnixStream::pair().unwrap();
        let input = BytesMut::with_capacity(1 << 16);
        let connection = Connection(Wire { stream: Box::new(ours), input, certificate: None });
        let layout = Layout { table: 1, columns: vec![("id".into(), 23)], identity: vec![0] };
        let mut replication = Replication::new(connection, false);
        replication.layouts.insert(1, Arc::new(layout));
        let mut insert = BytesMut::new();
        put_message(&mut insert, b'd', &[b"w", &[0; 24], b"I\0\0\0\x01N\0\x01t\0\0\0\x017"]);
        theirs.write_all(&insert).await.unwrap();
        let Ok(Event::Deed(Deed::Change(change))) = replication.next().await else {
            panic!("no change")
        };
        assert!(replication.connection.0.input.try_reclaim(1 << 16));
        assert_eq!(change.new, Some(vec![Cell::Text("7".into())]));
    }
}
