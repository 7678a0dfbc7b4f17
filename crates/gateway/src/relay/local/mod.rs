//! Answering a batch without PostgreSQL.
//!
//! It is all or nothing. The messages are run in turn, and if any cannot be answered exactly, the
//! output is taken back and the whole batch is relayed. So a query's error is PostgreSQL's own. A statement of
//! Tributary's cannot be taken back, so the messages after one count as another batch.
//!
//! Invariant: an answer is given only if, under one version of the catalog, the session was vetted,
//! the query was routed and the cache was read.

mod accounts;
mod behind;
mod block;
mod clock;
mod glimpsing;
mod kept;
mod likeness;
mod messages;
mod overdue;
mod read;
mod readiness;
mod recheck;
mod routing;
mod sparing;
mod thrift;
mod trial;
mod watch;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use smallvec::SmallVec;
use tokio::time::Instant;
use tributary_follow::{Floor, LocalTime};
use tributary_value::{SqlError, Value, Zone};

use self::block::Begin;
pub use self::glimpsing::Preparations;
use self::likeness::Likeness;
pub use self::likeness::Vettings;
use self::messages::Portal;
pub use self::overdue::HeldResult;
use self::readiness::Efforts;
pub use self::sparing::Sparing;
use self::thrift::Bill;
pub use self::thrift::{Toll, Tolls};
pub use self::trial::{SharedProofs, Trial};
pub use self::watch::LONGEST_LAG;
use super::conversation::{Finished, SpentPortal, Statement};
use super::explain::Explained;
use super::routes::Route;
use super::vet::Vetted;
use super::{Client, Ended, RelayedSession};
use crate::codec::messages;
use crate::session::Name;

type Params = SmallVec<[Value; 4]>;

/// What a session needs to be answered here.
#[derive(Default)]
pub struct Reader {
    pub vetted: Option<Vetted>,
    likeness: Likeness,
    /// Whether PostgreSQL has run anything since. A trigger, a view or an operator can change the
    /// session's role or settings, and nothing in the statement or its reply need show it.
    is_distrusted: bool,
    /// Whether the vetting was too old when this batch last began.
    has_lapsed: bool,
    /// Whether a statement since has looked as if it changed the session.
    is_altered: bool,
    /// What `tributary.monotonic_reads` was shown to be, if that was after any such statement and the vetting.
    pub shown_monotonic: Option<bool>,
    /// Whether its rights or names may have changed, though the session itself has not.
    must_vet: bool,
    /// How many more relayed batches have a recheck sent behind them.
    foresight: u8,
    /// Whether a statement since the libraries were listed could have been a `LOAD`.
    pub may_have_loaded: bool,
    /// How long PostgreSQL has taken over an unbroken run of reads that have caches.
    detour: Duration,
    bill: Bill,
    /// Whether this batch runs anything, and is not only describing.
    is_executing: bool,
    /// When it last got a lock at once, which raised no floor.
    locked_at: LocalTime,
    /// Whether the read at hand is known to run no code of the database's own.
    is_pure: bool,
    /// Whether this batch runs nothing but the read at hand.
    is_lone_read: bool,
    portal: Option<Portal>,
    /// When PostgreSQL last answered the session, and whether that was for the sake of this batch.
    heard: Option<Instant>,
    has_knocked: bool,
    /// When the read at hand began to wait for anything of ours.
    waiting_since: Option<Instant>,
    /// The last query that was found to have no cache.
    missed: Option<Arc<Route>>,
    /// A hash of that with its values, if its result might be kept.
    sighted: Option<u64>,
    /// If it has a cache after all, whose answer is to be confirmed.
    trial: Option<Trial>,
    /// Those of the application's own that have been asked for since PostgreSQL last ran anything.
    settings: BTreeMap<String, Option<String>>,
    /// When the transaction that PostgreSQL has open began, if it has said so.
    block_time: Option<i64>,
    /// Notifications and changes of settings that came in mid-batch, when the output may yet be taken back.
    unshown: BytesMut,
    /// The query whose columns PostgreSQL is about to give.
    undescribed: Option<Arc<Route>>,
    /// Whether a statement of this transaction has looked as if it wrote, locked or set something.
    is_block_spoiled: bool,
    /// Texts of this batch that are in another encoding, each with what it says.
    pub decoded: Vec<(Vec<u8>, String)>,
}

impl Reader {
    /// For a session that began to log in under this version of the catalog, at this time.
    pub fn new(opened: (u64, LocalTime)) -> Reader {
        Reader { likeness: Likeness { opened, ..Likeness::default() }, ..Reader::default() }
    }

    pub fn is_vetted(&self) -> bool {
        self.vetted.is_some() && !self.is_distrusted
    }

    pub fn distrust(&mut self, is_altered: bool) {
        self.is_distrusted = true;
        self.is_altered |= is_altered;
        self.shown_monotonic.take_if(|_| is_altered);
    }

    /// For a batch that PostgreSQL has answered.
    pub fn note(&mut self, finished: &Finished) {
        self.settings.clear();
        (self.block_time, self.heard) = (None, Some(Instant::now()));
        if finished.is_inert {
            return;
        }
        // What a transaction has set may end with it.
        let effects = [finished.effects, finished.committed, finished.undone];
        self.distrust(effects.iter().any(|it| it.alters_session || it.configures));
        let has_cache = finished.timed.as_ref().filter(|it| it.route.cached.is_some());
        self.detour = has_cache.map_or(Duration::ZERO, |it| self.detour + it.sent.elapsed());
        self.may_have_loaded |= finished.effects.defines;
        // An error may have told the client of a right that it has lost.
        self.must_vet |= finished.may_be_denied
            || finished.committed.writes
                && self.vetted.as_ref().is_some_and(Vetted::can_be_shadowed);
    }

    pub fn is_monotonic(&self) -> bool {
        let vetted = self.vetted.as_ref().filter(|_| !self.is_altered);
        self.shown_monotonic.or(vetted.map(|vetted| vetted.is_monotonic)).unwrap_or(true)
    }

    pub fn knows_if_monotonic(&self) -> bool {
        self.shown_monotonic.is_some() || self.vetted.is_some() && !self.is_altered
    }

    fn may_have_timeout(&self) -> bool {
        self.is_altered || self.vetted.as_ref().is_none_or(|vetted| !vetted.timeout.is_zero())
    }

    pub fn close_portal(&mut self) {
        self.portal = None;
    }

    fn zone(&self) -> Option<&Zone> {
        self.vetted.as_ref()?.zone.as_ref()
    }
}

/// Why a batch is not answered.
pub enum Stop {
    RelayedSession,
    Unvetted,
    /// It has yet to be vetted for these.
    Zones(Vec<Zone>),
    /// This text has yet to be converted from the session's encoding.
    Undecoded(Vec<u8>),
    /// It has an `EXPLAIN`, which PostgreSQL answers and we add to.
    Unexplained(Box<Explained>),
    /// PostgreSQL has yet to be sent so much of it, which ends with a `BEGIN`.
    Unbegun(usize),
    /// PostgreSQL has to hear from the session first.
    Unheard,
    /// The caches are late, or have refused a fill.
    Unready,
    /// While it waited for them, or for PostgreSQL.
    Cancelled(SqlError),
    /// In one of Tributary's own statements.
    Failed(SqlError),
    Ended,
}

/// What has become of a batch.
pub enum Outcome {
    /// So many of its bytes.
    Answered(usize),
    /// As [`Stop::Unbegun`].
    Unbegun(usize),
    Unanswered,
}

pub type Attempt<T> = Result<T, Stop>;

impl From<Ended> for Stop {
    fn from(Ended: Ended) -> Stop {
        Stop::Ended
    }
}

impl From<SqlError> for Stop {
    fn from(error: SqlError) -> Stop {
        Stop::Failed(error)
    }
}

trait OrRelay<T> {
    fn or_relay(self) -> Attempt<T>;
}

impl<T> OrRelay<T> for Option<T> {
    fn or_relay(self) -> Attempt<T> {
        self.ok_or(Stop::RelayedSession)
    }
}

impl<T> OrRelay<T> for Result<T, SqlError> {
    fn or_relay(self) -> Attempt<T> {
        self.map_err(|_| Stop::RelayedSession)
    }
}

fn require(condition: bool) -> Attempt<()> {
    condition.then_some(()).or_relay()
}

/// What a batch has done, which is kept only if all of it is answered.
#[derive(Default)]
struct Draft {
    /// Its `now()`, once a read outside a block has needed that.
    time: Option<std::ops::RangeInclusive<i64>>,
    parsed: SmallVec<[(Name, Statement); 1]>,
    /// Whether it has destroyed the unnamed statement that the session had.
    has_dropped_unnamed: bool,
    /// What it has left in the place of the unnamed portal, if that could be used again.
    portal: Option<Option<SpentPortal>>,
    begin: Option<Begin>,
    /// Whether it has parsed a query that PostgreSQL is not known to accept.
    is_unproven: bool,
    /// Whether it has described a query, whose rows a later batch may ask for.
    has_described: bool,
    reads: u64,
    /// Whether the unnamed portal has stopped at a limit. The rest of its rows are not kept.
    is_suspended: bool,
    /// Whether it has used a `BEGIN` or an end of a transaction that PostgreSQL holds by name.
    has_named_control: bool,
    /// Whether its last message has done what cannot be taken back.
    is_final: bool,
    /// How many of its bytes it has run, and the tag of the last message in them.
    used: usize,
    last: u8,
    /// How many bytes of its output are right, even if the rest is not answered.
    sound: usize,
}

impl<C: Client> RelayedSession<'_, C> {
    fn draft(&self) -> Draft {
        let begin = (self.lost.is_some() && self.talk.in_upstream_block()).then(Begin::default);
        Draft { begin, ..Draft::default() }
    }

    /// PostgreSQL must be idle, and is sent none of the batch.
    pub(super) async fn answer(&mut self, batch: &[u8]) -> Result<Outcome, Ended> {
        (self.reader.missed, self.reader.sighted, self.reader.trial) = (None, None, None);
        self.reader.decoded.clear();
        (self.reader.has_knocked, self.reader.waiting_since) = (false, None);
        self.reader.is_pure = false;
        self.canceller.clear();
        if self.is_for_replication {
            return Ok(Outcome::Unanswered);
        }
        let moment = self.freshness().common_floor();
        if moment > self.seen.moment && self.staleness().is_zero() {
            self.seen = Floor { moment, snapshot: None };
        }
        let mut efforts = Efforts::default();
        let (draft, error) = loop {
            self.note_lapse();
            let (start, mut draft) = (self.out.0.len(), self.draft());
            let stop = match self.run_batch(batch, &mut draft).await {
                Ok(()) => return Ok(self.conclude(draft)),
                Err(Stop::Failed(error)) => break (draft, error),
                Err(stop) => stop,
            };
            let sound = self.out.0.get(start..start + draft.sound).unwrap_or_default().to_vec();
            self.out.take_back(start);
            self.out.0.extend_from_slice(&std::mem::take(&mut self.reader.unshown));
            let remedied = match stop {
                Stop::RelayedSession | Stop::Ended => Err(stop),
                stop => Box::pin(self.remedy(stop, &mut efforts)).await,
            };
            let remedied = match remedied {
                Ok(()) | Err(Stop::Ended | Stop::Cancelled(_) | Stop::Unbegun(_)) => remedied,
                Err(_) => self.clear_way(batch).await.and(remedied),
            };
            // PostgreSQL has ignored a cancellation that came while the batch was held here.
            match (remedied, self.canceller.check_is_not_cancelled()) {
                (Err(Stop::Ended), _) => return Err(Ended),
                (Err(Stop::Cancelled(error)), _) | (_, Err(error)) => {
                    self.out.0.extend_from_slice(&sound);
                    break (draft, error);
                }
                (Ok(()), _) => {}
                (Err(Stop::Unbegun(until)), _) => return Ok(Outcome::Unbegun(until)),
                (Err(_), _) => return Ok(Outcome::Unanswered),
            }
        };
        self.sparing.is_cleared = false;
        Box::pin(self.fail(batch, draft, &error)).await?;
        Ok(Outcome::Answered(batch.len()))
    }

    fn conclude(&mut self, draft: Draft) -> Outcome {
        let (used, last) = (draft.used, draft.last);
        self.talk.must_keep_description |= draft.has_described && last == b'H';
        if self.lost.is_some() {
            self.talk.set_status(if draft.begin.is_some() { b'T' } else { b'I' });
        }
        self.keep(draft);
        if matches!(last, b'Q' | b'S') {
            self.end_answer(false);
        }
        Outcome::Answered(used)
    }

    /// Answers the message at which a batch has stopped with an error, and skips the rest.
    async fn fail(
        &mut self,
        batch: &[u8],
        mut draft: Draft,
        error: &SqlError,
    ) -> Result<(), Ended> {
        if draft.is_unproven {
            draft.has_dropped_unnamed |= draft.parsed.drain(..).any(|it| it.0.is_empty());
        }
        let begin = draft.begin.take();
        self.keep(draft);
        (self.footnote, self.reader.portal) = (None, None);
        let start = self.out.0.len();
        self.out.error(error);
        self.encode_diagnostics(start).await?;
        self.fail_block(begin).await?;
        match batch[0] == b'Q' || messages(batch).last().is_some_and(|last| last[0] == b'S') {
            true => self.end_answer(true),
            false => self.talk.skip_to_sync(),
        }
        Ok(())
    }

    fn keep(&mut self, draft: Draft) {
        self.spill = None;
        if draft.has_dropped_unnamed {
            self.talk.drop_unnamed();
        }
        for (name, statement) in draft.parsed {
            self.talk.withhold(&name, statement);
        }
        draft.portal.into_iter().for_each(|portal| self.talk.replace_portal(portal));
        self.out.0.extend_from_slice(&std::mem::take(&mut self.reader.unshown));
        if draft.reads > 0 {
            (self.reader.foresight, self.reader.detour) = (recheck::FORESIGHT, Duration::ZERO);
        }
        self.shared().relaying.cached_reads.add(draft.reads);
    }

    fn end_answer(&mut self, has_failed: bool) {
        self.talk.must_keep_description = false;
        if self.talk.status() == b'I' {
            self.reader.portal = None;
            self.talk.replace_portal(None);
        }
        self.ready(has_failed);
    }
}
