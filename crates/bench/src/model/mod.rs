//! The generator's own account of the database: the loaded data, and every write sent since.
//!
//! Invariant: a row has at most one write in flight, so the order of its writes is known. A write
//! enters the model before it is sent and is retried until acknowledged, so once the load is
//! drained the model is exactly what the database must hold. A row whose write was ever in doubt is
//! not written again, since the doubtful attempt might still land.
//!
//! The maps are trees because growing a hash table would stall every thread that generates load.

mod answers;
mod choose;
mod contenders;
mod judge;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use parking_lot::RwLock;

use self::contenders::{CLIMB, Contenders};
pub use self::judge::Verdict;
use crate::data::Data;
use crate::job::{RowKey, Write};
use crate::keys::{Keys, unix_micros};

/// A new id is a time in microseconds, followed by this many bits that name its generator. So it
/// is above every loaded id and every id of an earlier run.
const GENERATOR_BITS: u32 = 10;
pub const MAX_GENERATORS: u64 = 1 << GENERATOR_BITS;
const FIRST_NEW_ID: i64 = 1 << 50;
/// Longer than most reads take.
const MILESTONE_GAP: Duration = Duration::from_millis(100);

pub struct Model {
    pub data: Data,
    pub keys: Keys,
    /// Whether nobody else has written since the data was loaded. If somebody has, the model knows
    /// only the rows that it added.
    pub complete: bool,
    /// Makes this run's edits differ from those of any other.
    salt: u64,
    state: RwLock<State>,
}

#[derive(Default)]
struct State {
    last_id: i64,
    /// Every written row but votes, which are too many.
    rows: BTreeMap<RowKey, Mark>,
    votes: BTreeMap<i64, Votes>,
    /// The board and author of each new thread.
    posts: BTreeMap<i64, (i32, i64)>,
    posts_by_author: BTreeSet<(i64, i64)>,
    contenders: Contenders,
}

/// What has been done to a row.
#[derive(Clone, Copy, Default)]
struct Mark {
    edits: u32,
    deleted: bool,
    /// `None` while a write is in flight.
    acknowledged: Option<Instant>,
    in_doubt: bool,
}

#[derive(Default)]
struct Votes {
    sent: Tally,
    acknowledged: Tally,
    /// Voters of this run whose votes can be taken back.
    voters: Vec<i64>,
    loaded_retracted: i64,
    /// How many had been cast and acknowledged by two recent times, the later first.
    milestones: [Option<(Instant, i64)>; 2],
}

impl Votes {
    fn acknowledge(&mut self, write: &Write, now: Instant) {
        self.acknowledged.count(write);
        if self.milestones[0].is_none_or(|(at, _)| now - at >= MILESTONE_GAP) {
            self.milestones = [Some((now, self.acknowledged.cast)), self.milestones[0]];
        }
    }

    /// At least this many had been cast and acknowledged before then.
    fn cast_before(&self, time: Instant) -> i64 {
        self.milestones.iter().flatten().find(|(at, _)| *at < time).map_or(0, |(_, cast)| *cast)
    }
}

#[derive(Clone, Copy, Default)]
struct Tally {
    cast: i64,
    retracted: i64,
}

impl Tally {
    fn count(&mut self, write: &Write) {
        match write {
            Write::Vote { .. } => self.cast += 1,
            _ => self.retracted += 1,
        }
    }
}

/// The model, while it is locked.
#[derive(Clone, Copy)]
struct View<'a> {
    model: &'a Model,
    data: &'a Data,
    state: &'a State,
}

impl Model {
    /// `generator` tells apart the machines that load one cluster at once.
    pub fn new(data: Data, zipf: f64, generator: u64, complete: bool) -> anyhow::Result<Model> {
        assert!(generator < MAX_GENERATORS);
        let contenders = if complete { Contenders::loaded(&data) } else { Contenders::default() };
        let state = State { last_id: generator as i64, contenders, ..State::default() };
        let keys = Keys::new(&data, zipf)?;
        Ok(Model { data, keys, complete, salt: rand::random(), state: RwLock::new(state) })
    }

    fn view<'a>(&'a self, state: &'a State) -> View<'a> {
        View { model: self, data: &self.data, state }
    }

    fn edition(&self, edits: u32) -> u64 {
        if edits == 0 { 0 } else { self.salt.wrapping_add(edits.into()) }
    }

    /// An id that nothing else has.
    pub fn new_id(&self) -> i64 {
        self.state.write().new_id()
    }

    /// Notes a write that was not chosen by the model, unless its row is busy or already so.
    pub fn claim(&self, write: &Write) -> bool {
        let mut state = self.state.write();
        let deletes = matches!(write, Write::DeleteThread { .. });
        let free = state.is_free(write.row()) && !(deletes && state.is_deleted(write.row()));
        if free {
            state.note(write);
        }
        free
    }

    /// `in_doubt` says that some attempt at the write had an unknown outcome.
    pub fn acknowledge(&self, write: &Write, in_doubt: bool) {
        let mut state = self.state.write();
        if let RowKey::Vote { thread, user } = write.row() {
            let votes = state.votes.entry(thread).or_default();
            votes.acknowledge(write, Instant::now());
            let is_cast = matches!(write, Write::Vote { .. });
            if is_cast && !in_doubt {
                votes.voters.push(user);
            }
            if is_cast && votes.acknowledged.cast == CLIMB && self.data.has_thread(thread) {
                state.contenders.add(thread, self.data.board(thread), self.data.votes(thread));
            }
        } else {
            let mark = state.rows.entry(write.row()).or_default();
            *mark = Mark { acknowledged: Some(Instant::now()), in_doubt, ..*mark };
        }
    }

    /// Whether the write is sure to find its row as the model has it.
    pub fn knows(&self, row: RowKey) -> bool {
        self.complete
            || match row {
                RowKey::Vote { user, .. } => user >= FIRST_NEW_ID,
                RowKey::Comment { id, .. } | RowKey::Thread(id) => id >= FIRST_NEW_ID,
                RowKey::User(_) | RowKey::Follow { .. } => false,
            }
    }
}

impl State {
    fn new_id(&mut self) -> i64 {
        let generator = self.last_id % MAX_GENERATORS as i64;
        let micros = unix_micros().max(time_of(self.last_id) + 1);
        self.last_id = micros << GENERATOR_BITS | generator;
        self.last_id
    }

    fn is_free(&self, row: RowKey) -> bool {
        self.rows.get(&row).is_none_or(|mark| mark.acknowledged.is_some() && !mark.in_doubt)
    }

    fn is_deleted(&self, row: RowKey) -> bool {
        self.rows.get(&row).is_some_and(|mark| mark.deleted)
    }

    fn edits(&self, row: RowKey) -> u32 {
        self.rows.get(&row).map_or(0, |mark| mark.edits)
    }

    fn note(&mut self, write: &Write) {
        if let RowKey::Vote { thread, .. } = write.row() {
            return self.votes.entry(thread).or_default().sent.count(write);
        }
        if let Write::Post { id, board, author, .. } = *write {
            self.posts.insert(id, (board, author));
            self.posts_by_author.insert((author, id));
        }
        let mark = self.rows.entry(write.row()).or_default();
        mark.acknowledged = None;
        mark.edits += u32::from(write.is_edit());
        mark.deleted = matches!(
            write,
            Write::Unfollow { .. } | Write::DeleteComment { .. } | Write::DeleteThread { .. }
        );
    }
}

/// A new row is dated by its id.
fn time_of(new_id: i64) -> i64 {
    new_id >> GENERATOR_BITS
}
