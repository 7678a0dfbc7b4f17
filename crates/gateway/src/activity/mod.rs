//! What each session is doing, kept where others can see it, for `pg_stat_activity`.
//!
//! A statement that goes the general way copies its text here. A cached read only leaves the number of its [`Label`] and the
//! time, beside what its connection reads for every request anyway. [`peers`] asks all nodes, and stops sessions.
//!
//! Invariant: only a session's own task changes its activity, and a hit takes no lock for that.

mod label;
pub mod peers;

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use tokio::time::Instant;
use tributary_query::Locks;
use tributary_system::backends::{Backend, State, User};

pub use self::label::Label;

/// As in PostgreSQL, no more of a statement's text is shown.
const SHOWN_BYTES: usize = 1023;

/// Set beside the label of a read that is under way.
const WAITING: u64 = 1 << 63;

fn shortened(text: &str) -> &str {
    &text[..text.floor_char_boundary(SHOWN_BYTES)]
}

/// It goes by words alone, since a statement that sets a password may be one of several, or fail to parse.
fn without_password(text: &str) -> String {
    let lower = text.to_ascii_lowercase();
    let verb = ["create", "alter"].iter().filter_map(|it| lower.find(it)).min();
    match verb.and_then(|at| Some(at + lower[at..].find("password")? + "password".len())) {
        Some(end) => format!("{} <hidden>", &text[..end]),
        None => text.into(),
    }
}

/// Times are in microseconds since it was `opened`.
pub struct Activity {
    opened: Instant,
    /// The last hit's label, or 0, and its time.
    hit: AtomicU64,
    hit_at: AtomicU64,
    /// Whether the details have to be brought up to date when the request ends.
    is_busy: AtomicBool,
    /// Apart, since all that is beside those is fetched for every request.
    rest: Box<Rest>,
}

#[derive(Default)]
struct Rest {
    details: Mutex<Details>,
    locks: OnceLock<Locks>,
}

#[derive(Default)]
struct Details {
    /// From the end of its login. A session that is relayed to PostgreSQL never has one.
    identity: Option<Identity>,
    application: String,
    state: State,
    query: String,
    statements: u64,
    transaction_started: Option<u64>,
    query_started: Option<u64>,
    state_changed: u64,
}

struct Identity {
    pid: u32,
    user: User,
    /// When it was opened, by the wall clock.
    started: i64,
}

impl Default for Activity {
    fn default() -> Activity {
        let (hit, hit_at, rest) = Default::default();
        Activity { opened: Instant::now(), hit, hit_at, is_busy: true.into(), rest }
    }
}

impl Activity {
    fn micros(&self, at: Instant) -> u64 {
        at.duration_since(self.opened).as_micros() as u64
    }

    /// Has it listed from `now` on, which is by the wall clock.
    pub fn introduce(&self, pid: u32, user: User, now: i64) {
        let started = now - self.micros(Instant::now()) as i64;
        self.rest.details.lock().identity = Some(Identity { pid, user, started });
    }

    /// Before a statement that may take locks.
    pub fn show_locks(&self, locks: impl FnOnce() -> Locks) {
        self.rest.locks.get_or_init(locks);
    }

    /// For a read that was answered at once.
    #[inline]
    pub fn note_hit(&self, label: &Label, now: Instant) {
        self.hit.store(label.number(), Relaxed);
        self.hit_at.store(self.micros(now), Relaxed);
    }

    /// For a cached read that has to wait. It is active until it is [answered](Self::note_answer), or fails.
    pub fn note_wait(&self, label: &Label, now: Instant) {
        self.note_hit(label, now);
        self.hit.store(label.number() | WAITING, Relaxed);
    }

    pub fn note_answer(&self) {
        self.hit.store(self.hit.load(Relaxed) & !WAITING, Relaxed);
    }

    /// For any other statement. The session is active until its request [ends](Self::end).
    pub fn begin(&self, text: &str) {
        let (now, mut details) = (self.micros(Instant::now()), self.rest.details.lock());
        self.is_busy.store(true, Relaxed);
        self.hit.store(0, Relaxed);
        shortened(text).clone_into(&mut details.query);
        details.statements += 1;
        details.transaction_started.get_or_insert(now);
        (details.state, details.query_started, details.state_changed) =
            (State::Active, Some(now), now);
    }

    /// Whether [`Activity::end`] has anything to do.
    #[inline]
    pub fn is_busy(&self) -> bool {
        self.is_busy.load(Relaxed)
    }

    /// When the session is ready for its next request.
    pub fn end(&self, state: State, application: &str) {
        let (now, mut details) = (self.micros(Instant::now()), self.rest.details.lock());
        self.is_busy.store(false, Relaxed);
        if details.application != application {
            // PostgreSQL keeps as much of a name.
            application[..application.floor_char_boundary(63)].clone_into(&mut details.application);
        }
        details.transaction_started.take_if(|_| state == State::Idle);
        (details.state, details.state_changed) = (state, now);
    }

    /// It grows with every statement.
    fn statement(&self, details: &Details) -> u64 {
        details.statements + self.hit_at.load(Relaxed)
    }

    /// Whether it is the session that was listed with that start, and is at that statement, if one is given.
    fn is(&self, started: i64, statement: Option<u64>) -> bool {
        let details = self.rest.details.lock();
        details.identity.as_ref().is_some_and(|it| it.started == started)
            && statement.is_none_or(|it| it == self.statement(&details))
    }

    /// Without its client and its locks.
    fn describe(&self) -> Option<Backend> {
        let details = self.rest.details.lock();
        let Identity { pid, user, started } = details.identity.as_ref()?;
        let time = |micros: u64| started + micros as i64;
        let hit = self.hit.load(Relaxed);
        let (query, query_started) = match hit & !WAITING {
            0 => (without_password(&details.query), details.query_started),
            label => (Label::text(label), Some(self.hit_at.load(Relaxed))),
        };
        Some(Backend {
            pid: *pid,
            user: user.clone(),
            application: details.application.clone(),
            client: None,
            state: if hit & WAITING == 0 { details.state } else { State::Active },
            query,
            statement: self.statement(&details),
            started: *started,
            transaction_started: details.transaction_started.map(time),
            query_started: query_started.map(time),
            state_changed: time(details.state_changed.max(query_started.unwrap_or(0))),
            locks: None,
        })
    }
}
