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
mod standing;
mod thrift;
mod trial;
mod watch;

use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tokio::time::Instant;
use tributary_follow::Floor;
use tributary_value::{SqlError, Value, Zone};

use self::block::{Begin, Block};
pub use self::glimpsing::Preparations;
pub use self::likeness::{Likeness, Vettings};
use self::messages::Portal;
pub use self::overdue::HeldResult;
use self::readiness::Efforts;
pub use self::sparing::Sparing;
pub use self::standing::Standing;
pub use self::thrift::{Toll, Tolls};
pub use self::trial::{SharedProofs, Trial};
pub use self::watch::LONGEST_LAG;
use super::conversation::{SpentPortal, Statement};
use super::explain::Explained;
use super::routes::Route;
use super::{Client, Ended, RelayedSession};
use crate::codec::messages;
use crate::session::Name;

type Params = SmallVec<[Value; 4]>;

/// What a session's reads leave for the next, whatever its [standing](Standing).
#[derive(Default)]
pub struct Reader {
    pub portal: Option<Portal>,
    /// How many more relayed batches have a recheck sent behind them.
    foresight: u8,
    /// How long PostgreSQL has taken over an unbroken run of reads that have caches.
    detour: Duration,
    /// What the questions since its last hit have cost.
    owed: Duration,
    /// How many reads have been relayed since after a question, or for fear of one.
    in_vain: u32,
    /// When PostgreSQL last answered the session.
    heard: Option<Instant>,
    /// The query whose columns PostgreSQL is about to give.
    undescribed: Option<Arc<Route>>,
    block: Block,
}

/// The batch at hand.
#[derive(Default)]
pub struct Errand {
    /// Whether it runs nothing but one read.
    is_lone_read: bool,
    /// Whether PostgreSQL has been heard from for its sake.
    has_knocked: bool,
    /// Whether it has been asked anything that has not led to a hit, a study or a fill.
    is_in_vain: bool,
    /// When it began to wait for anything of ours.
    waiting_since: Option<Instant>,
    /// Its last query that was found to have no cache.
    missed: Option<Arc<Route>>,
    /// A hash of that with its values, if its result might be kept.
    sighted: Option<u64>,
    /// Whether that is known to run no code of the database's own.
    is_pure: bool,
    /// If it has a cache after all, whose answer is to be confirmed.
    trial: Option<Trial>,
    /// Its texts that are in another encoding, each with what it says.
    pub decoded: Vec<(Vec<u8>, String)>,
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
        let begin =
            (self.back.lost.is_some() && self.talk.in_upstream_block()).then(Begin::default);
        Draft { begin, ..Draft::default() }
    }

    /// PostgreSQL must be idle, and is sent none of the batch.
    pub(super) async fn answer(&mut self, batch: &[u8]) -> Result<Outcome, Ended> {
        self.errand = Errand::default();
        self.canceller.clear();
        if self.login.is_for_replication {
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
        if self.back.lost.is_some() {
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
        (self.front.footnote, self.reader.portal) = (None, None);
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
        self.catch_up_client();
        if draft.reads > 0 {
            (self.reader.foresight, self.reader.detour) = (recheck::FORESIGHT, Duration::ZERO);
            self.note_progress();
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
