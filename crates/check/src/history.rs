//! The record of a run: all that clients sent and got back, and all that was done to the cluster.
//!
//! Invariant: events are in the order of their completion, on one clock, so a session's calls are
//! in its own order and a token is shown before anyone sets it.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::model::kin::Deed;
use crate::model::traps::Bag;
use crate::model::{Edit, Query, Row};

/// Microseconds since the run began.
pub type Micros = u64;
pub const SECOND: Micros = 1_000_000;

pub fn seconds(time: Micros) -> f64 {
    time as f64 / SECOND as f64
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    pub start: Micros,
    pub end: Micros,
}

impl Span {
    pub fn covers(self, other: Span) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    pub fn overlaps(self, other: Span) -> bool {
        self.start <= other.end && other.start <= self.end
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// What the run set out to do. Faults from `outside` are known only by their effects.
    Plan {
        nodes: usize,
        faulty: bool,
        outside: bool,
    },
    /// The cluster follows a PostgreSQL, where the bulk counter has this many rows.
    Follows {
        bulk_rows: i64,
    },
    Call(Call),
    Turn(Turn),
    Fault(Fault),
    /// Every serving node was up, and nothing was being done to it.
    Healthy(Span),
    /// A node's process ended by itself, or logged a panic. A damaged disk excuses an exit.
    Crash {
        node: usize,
        at: Micros,
        excused: bool,
        how: String,
    },
    /// The cluster did not do something that it should do by itself.
    Stuck {
        at: Micros,
        waiting_for: String,
    },
    /// One answer to `SHOW CACHES`, summed.
    Caches {
        hits: u64,
        misses: u64,
    },
    /// Writes have long ended, so later reads must show all of them.
    Quiet {
        at: Micros,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// One connection.
    pub session: u64,
    pub node: usize,
    pub span: Span,
    /// The time that `statement_timeout` allows the call's statements, together.
    pub limit: Option<Micros>,
    /// Its session has set `tributary.max_staleness`.
    #[serde(default)]
    pub may_be_stale: bool,
    pub request: Request,
    pub reply: Reply,
}

impl Call {
    /// Whether no node of the cluster answered it, but the PostgreSQL that it follows, or a restored backup.
    pub fn bypasses(&self) -> bool {
        self.node == 0
    }
}

/// What keeps the clients of `--locks` apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Exclusion {
    /// `FOR UPDATE`.
    Row,
    /// A key that is inserted, and deleted again.
    Key,
    /// An advisory lock until the commit.
    Transaction,
    /// An advisory lock around lone statements.
    Session,
    /// `FOR UPDATE SKIP LOCKED`, of the job that has run least often.
    Job,
}

impl Exclusion {
    pub const ALL: [Self; 5] = [Self::Row, Self::Key, Self::Transaction, Self::Session, Self::Job];
}

/// One attempt to raise a count under a lock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Turn {
    pub by: Exclusion,
    pub node: usize,
    pub span: Span,
    /// The lock, the count that it read, and the time from its grant until it was about to be given up.
    pub held: Option<(i64, i64, Span)>,
    pub reply: Reply,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Read {
        query: Query,
        route: Route,
    },
    /// One attempt at a world's write. Attempts at the same write share a stamp.
    Write {
        world: usize,
        stamp: i64,
        edits: Vec<Edit>,
        local: bool,
    },
    Increment {
        counter: i64,
    },
    Transfer {
        id: i64,
        from: i64,
        to: i64,
        amount: i64,
    },
    /// Gives a row a `UNIQUE` handle. A row's first claim inserts it, and has the row's number.
    Claim {
        row: i64,
        claim: i64,
        handle: i64,
    },
    /// Deletes a row that has a handle.
    Release {
        row: i64,
    },
    /// Calls `nextval`, once or several times. Its reply has the numbers.
    Draw {
        sequence: usize,
    },
    /// One `COPY` of parcels, which is `atomic` if it is small or in a transaction.
    Copy {
        batch: i64,
        rows: i64,
        atomic: bool,
    },
    /// A `ROLLBACK` behind a `COPY` that the client gave up on. Its reply shows when that had ended.
    Abandon,
    /// Inserts a scroll. One that is `forged` repeats a `UNIQUE` value that is always taken.
    Inscribe {
        id: i64,
        forged: bool,
    },
    /// Adds a row to a bag.
    Post {
        bag: Bag,
        id: i64,
    },
    /// Moves the letters, or truncates and refills the postings' totals. No answer may change.
    Rework(Bag),
    /// A statement that only sets a trap up, or clears it away.
    Chore(String),
    /// Gives a holder one more pass.
    Grant {
        holder: i64,
    },
    /// A write that has to find all of a holder's passes. Its reply is its count.
    Search {
        holder: i64,
    },
    /// Adds a team's payment that comes and goes, or takes it back, with a `local` commit.
    Pay {
        team: i64,
        tips: bool,
    },
    /// Adds a unique index that the older rows satisfy, or else a `CHECK` that one of them breaks.
    Constrain {
        round: i64,
        unique: bool,
    },
    /// A write that only that constraint forbids.
    Probe {
        round: i64,
        unique: bool,
    },
    /// Inserts a row unless its code is taken, as it always is. Its reply is the id that it wrote.
    Upsert {
        id: i64,
    },
    /// One write of parents and children. Its reply has each statement's count, unless all are zero.
    Deeds(Vec<Deed>),
    /// Begins a `READ ONLY` transaction, or ends it.
    Snapshot(bool),
    ShowToken,
    SetToken(String),
    /// DDL, or `EVICT CACHE`.
    Operate(String),
    /// The session's reads are answered by a cluster that was restored from it.
    Backup,
    /// Something that a secure cluster forbids: always, or since the call began, if `revoked`.
    Trespass {
        what: String,
        revoked: bool,
    },
}

impl Request {
    pub fn is_write(&self) -> bool {
        matches!(self, Self::Write { .. } | Self::Increment { .. } | Self::Transfer { .. })
            || matches!(self, Self::Claim { .. } | Self::Release { .. } | Self::Copy { .. })
            || matches!(self, Self::Inscribe { .. } | Self::Post { .. } | Self::Pay { .. })
            || matches!(self, Self::Grant { .. } | Self::Search { .. } | Self::Deeds(_))
    }

    pub fn is_local(&self) -> bool {
        matches!(self, Self::Write { local: true, .. } | Self::Pay { .. })
    }

    /// Of the traps' requests, whether `statement_timeout` applies. It does not to DDL.
    pub fn has_timeout(&self) -> bool {
        !matches!(self, Self::Rework(_) | Self::Chore(_) | Self::Constrain { .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Route {
    Uncached,
    Cached,
    /// Cached, read constantly and never evicted by name.
    Resident,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Rows(Vec<Row>),
    Token(String),
    Done,
    /// A duplicate key, or no row matched: an earlier attempt at this write took effect, or a
    /// rival has the handle.
    AlreadyDone,
    /// Committed, though only some of its statements found their row.
    PartlyDone,
    /// `40001`, or a transaction that was abandoned before its `COMMIT`.
    Refused,
    /// An error that the statement may rightly get, such as that of a `CHECK` which it breaks.
    Rejected,
    /// `40003`.
    Unknown,
    /// The connection ended.
    Lost,
    /// The client gave up waiting.
    Hung,
    Error(String),
}

impl Reply {
    pub fn succeeded(&self) -> bool {
        matches!(self, Self::Rows(_) | Self::Token(_) | Self::Done | Self::AlreadyDone)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub name: String,
    pub nodes: Vec<usize>,
    /// A time throughout which the fault was in force.
    pub span: Span,
    pub effect: Effect,
    /// Whether it was seen to do something: packets dropped, syncs delayed, and so on.
    pub bit: bool,
    /// The counters whose shards it took a majority from, where the others must go on.
    pub lost: Vec<i64>,
}

/// What a fault means for the promises.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Effect {
    Dead,
    /// The nodes do not run, so their clients may wait for any time.
    Paused,
    /// The nodes are a minority that exchanges nothing with the rest. If there are several, they
    /// may still be a majority of some shard, which is enough for a `local` commit.
    CutOff,
    Other,
}

pub struct Recorder {
    began: Instant,
    events: Mutex<Vec<Event>>,
}

impl Recorder {
    pub fn new() -> Self {
        Self { began: Instant::now(), events: Mutex::default() }
    }

    pub fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    pub fn since(&self, start: Micros) -> Span {
        Span { start, end: self.now() }
    }

    pub fn record(&self, event: Event) {
        self.events.lock().push(event);
    }

    pub fn stuck(&self, waiting_for: String) {
        self.record(Event::Stuck { at: self.now(), waiting_for });
    }

    pub fn take(&self) -> Vec<Event> {
        std::mem::take(&mut self.events.lock())
    }
}

/// Writes one JSON object to a line.
pub fn save(events: &[Event], path: &Path) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for event in events {
        serde_json::to_writer(&mut file, event)?;
        file.write_all(b"\n")?;
    }
    Ok(file.flush()?)
}

pub fn load(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
    let parse = |(index, line): (usize, std::io::Result<String>)| {
        serde_json::from_str(&line?).with_context(|| format!("line {}", index + 1))
    };
    BufReader::new(file).lines().enumerate().map(parse).collect()
}
