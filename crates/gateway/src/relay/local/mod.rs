//! Answering a batch without PostgreSQL.
//!
//! It is all or nothing. The messages are run in turn, and if any cannot be answered exactly, the
//! output is taken back and the whole batch is relayed. So every error is PostgreSQL's own.
//!
//! Invariant: an answer is given only if, under one version of the catalog, the session was vetted,
//! the query was routed and the cache was read.

mod accounts;
mod behind;
mod clock;
mod kept;
mod messages;
mod read;
mod readiness;
mod recheck;
mod routing;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use smallvec::SmallVec;
use tributary_value::{SqlError, Value, Zone};

use self::messages::Portal;
use self::readiness::Efforts;
use super::conversation::{Conversation, Finished, Statement};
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
    /// Whether PostgreSQL has run anything since. A trigger, a view or an operator can change the
    /// session's role or settings, and nothing in the statement or its reply need show it.
    is_distrusted: bool,
    /// Whether the vetting was too old when this batch last began.
    has_lapsed: bool,
    /// Whether a statement since has looked as if it changed the session.
    is_altered: bool,
    /// Whether its rights or names may have changed, though the session itself has not.
    must_vet: bool,
    /// How many more relayed batches have a recheck sent behind them.
    foresight: u8,
    /// Whether a statement since the libraries were listed could have been a `LOAD`.
    pub may_have_loaded: bool,
    /// How long PostgreSQL has taken over an unbroken run of reads that have caches.
    detour: Duration,
    /// Whether this batch runs nothing but the read at hand.
    is_lone_read: bool,
    portal: Option<Portal>,
    /// After an error in a statement of ours, until `Sync`.
    is_skipping: bool,
    /// The last query that was found to have no cache.
    missed: Option<Arc<Route>>,
    /// A hash of that with its values, if its result might be kept.
    sighted: Option<u64>,
    /// Those of the application's own that have been asked for since PostgreSQL last ran anything.
    settings: BTreeMap<String, Option<String>>,
    /// Those that have had a value, and so always will.
    defined_settings: BTreeSet<String>,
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
    pub fn is_vetted(&self) -> bool {
        self.vetted.is_some() && !self.is_distrusted
    }

    pub fn distrust(&mut self, is_altered: bool) {
        self.is_distrusted = true;
        self.is_altered |= is_altered;
    }

    /// For a batch that PostgreSQL has answered.
    pub fn note(&mut self, finished: &Finished) {
        self.settings.clear();
        self.block_time = None;
        if finished.is_inert {
            return;
        }
        self.distrust(finished.effects.alters_session);
        let has_cache = finished.timed.as_ref().filter(|it| it.route.cached.is_some());
        self.detour = has_cache.map_or(Duration::ZERO, |it| self.detour + it.sent.elapsed());
        self.may_have_loaded |= finished.effects.defines;
        // An error may have told the client of a right that it has lost.
        self.must_vet |= finished.has_failed
            || finished.committed.writes
                && self.vetted.as_ref().is_some_and(Vetted::can_be_shadowed);
    }

    pub fn is_monotonic(&self) -> bool {
        self.is_altered || self.vetted.as_ref().is_none_or(|vetted| vetted.is_monotonic)
    }

    fn may_have_timeout(&self) -> bool {
        self.is_altered || self.vetted.as_ref().is_none_or(|vetted| vetted.has_timeout)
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
    /// It has this definition of an `EXPLAIN` with parameters, which PostgreSQL answers and we add to.
    Unexplained(Bytes),
    /// The caches are late, or have refused a fill.
    Unready,
    /// While it waited for them.
    Cancelled(SqlError),
    /// In one of Tributary's own statements.
    Failed(SqlError),
    Ended,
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
    begin: Option<Bytes>,
    /// Whether that is this batch's own.
    has_begun: bool,
    /// As [`Conversation::withheld_settings`].
    settings: Vec<(String, String)>,
    /// Whether it has parsed a query that PostgreSQL is not known to accept.
    is_unproven: bool,
    reads: u64,
    /// Whether the unnamed portal has stopped at a limit. The rest of its rows are not kept.
    is_suspended: bool,
    has_own: bool,
    /// Whether it has used a `BEGIN` or an end of a transaction that PostgreSQL holds by name.
    has_named_control: bool,
    /// A statement of ours has run, so it is too late to relay the batch.
    is_final: bool,
}

impl Draft {
    fn new(talk: &Conversation) -> Draft {
        let (begin, settings) = (talk.withheld_begin.clone(), talk.withheld_settings.clone());
        Draft { begin, settings, ..Draft::default() }
    }
}

impl<C: Client> RelayedSession<'_, C> {
    /// Returns false, having sent nothing, if the batch is for PostgreSQL. That must be idle.
    pub(super) async fn answer(&mut self, batch: &[u8]) -> Result<bool, Ended> {
        (self.reader.missed, self.reader.sighted) = (None, None);
        self.reader.decoded.clear();
        self.canceller.clear();
        if self.following.is_none() {
            return Ok(false);
        }
        let mut efforts = Efforts::default();
        loop {
            self.note_lapse();
            let (start, mut draft) = (self.out.0.len(), Draft::new(&self.talk));
            let error = match self.run_batch(batch, &mut draft).await {
                Ok(()) => None,
                Err(Stop::Ended) => {
                    self.out.take_back(start);
                    return Err(Ended);
                }
                Err(Stop::Failed(error)) => Some(error),
                Err(_) if draft.is_final => Some(SqlError::unsupported(
                    "one of Tributary's statements in a batch with others",
                )),
                Err(stop) => {
                    self.out.take_back(start);
                    self.out.0.extend_from_slice(&std::mem::take(&mut self.reader.unshown));
                    let remedied = match stop {
                        Stop::RelayedSession => Err(stop),
                        stop => Box::pin(self.remedy(stop, &mut efforts)).await,
                    };
                    // PostgreSQL has ignored a cancellation that came while the batch was held here.
                    match (remedied, self.canceller.check_is_not_cancelled()) {
                        (Err(Stop::Ended), _) => return Err(Ended),
                        (Err(Stop::Cancelled(error)), _) | (_, Err(error)) => {
                            Box::pin(self.fail_block()).await?;
                            draft = Draft::default();
                            Some(error)
                        }
                        (Ok(()), _) => continue,
                        (Err(_), _) => return Ok(false),
                    }
                }
            };
            let (start, must_encode) = (self.out.0.len(), error.is_some());
            self.conclude(batch, draft, error);
            if must_encode {
                Box::pin(self.encode_diagnostics(start)).await?;
            }
            return Ok(true);
        }
    }

    fn conclude(&mut self, batch: &[u8], draft: Draft, error: Option<SqlError>) {
        self.spill = None;
        for (name, statement) in draft.parsed {
            self.talk.withhold(&name, statement);
        }
        (self.talk.withheld_begin, self.talk.withheld_settings) = (draft.begin, draft.settings);
        self.out.0.extend_from_slice(&std::mem::take(&mut self.reader.unshown));
        if draft.reads > 0 {
            (self.reader.foresight, self.reader.detour) = (recheck::FORESIGHT, Duration::ZERO);
        }
        self.shared().relaying.cached_reads.add(draft.reads);
        if let Some(error) = &error {
            self.out.error(error);
            self.reader.is_skipping = true;
        }
        let last = messages(batch).last().map_or(b'H', |message| message[0]);
        if last == b'Q' && self.reader.is_skipping && error.is_none() {
            return;
        }
        if last == b'Q' {
            self.talk.forget(b"");
        }
        if last != b'H' {
            self.reader.portal.take_if(|_| last == b'Q' || self.talk.status() == b'I');
            self.reader.is_skipping = false;
            self.ready(error.is_some());
        }
    }
}
