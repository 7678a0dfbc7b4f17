//! Answering a batch without PostgreSQL.
//!
//! It is all or nothing. The messages are run in turn, and if any cannot be answered exactly, the
//! output is taken back and the whole batch is relayed. So every error is PostgreSQL's own.
//!
//! Invariant: an answer is given only if, under one version of the catalog, the session was vetted,
//! the query was routed and the cache was read.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use smallvec::SmallVec;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tributary_follow::Standing;
use tributary_follow::is_array_of_enum;
use tributary_schema::Catalog;
use tributary_sql::Template;
use tributary_value::wire::Format;
use tributary_value::{Scope, SqlError, SqlState, Type, Value, Zone};
use tributary_view::{At, Formats, Request};

use super::conversation::Statement;
use super::own::Own;
use super::routes::{Cached, MAX_TEXT_BYTES, Route};
use super::scan::{Kind, Traits};
use super::vet::{self, Vetted};
use super::{Client, Ended, RelayedSession};
use crate::codec::{Body, Signal, Subject, Tag, is_instant, messages};
use crate::session::Name;

/// A miss that takes longer is left to PostgreSQL.
const MISS_PATIENCE: Duration = Duration::from_secs(2);
/// A read would rather go upstream than wait longer for a barrier, if there is room there.
const BARRIER_PATIENCE: Duration = Duration::from_millis(100);
/// After this long it goes whether there is room or not. Caches that have been behind for so long
/// are not waiting for PostgreSQL to be spared.
const SPILL_PATIENCE: Duration = Duration::from_secs(10);
/// The same in a transaction, which may hold locks, or under a `statement_timeout`, which does not
/// count this wait.
const TIMED_PATIENCE: Duration = Duration::from_millis(500);
/// How often a batch starts again because the catalog has changed under it.
const ATTEMPTS: usize = 3;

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
    portal: Option<Portal>,
    /// After an error in a statement of ours, until `Sync`.
    is_skipping: bool,
    /// The last query that was found to have no cache.
    missed: Option<Arc<Route>>,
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

    pub fn is_monotonic(&self) -> bool {
        self.is_altered || self.vetted.as_ref().is_none_or(|vetted| vetted.is_monotonic)
    }

    fn may_have_timeout(&self) -> bool {
        self.is_altered || self.vetted.as_ref().is_none_or(|vetted| vetted.has_timeout)
    }

    pub fn close_portal(&mut self) {
        self.portal = None;
    }

    pub fn take_missed(&mut self) -> Option<Arc<Route>> {
        self.missed.take()
    }

    fn zone(&self) -> Option<&Zone> {
        self.vetted.as_ref()?.zone.as_ref()
    }
}

/// The unnamed portal.
struct Portal {
    action: Action,
    params: Params,
    formats: ColumnFormats,
}

type Params = SmallVec<[Value; 4]>;
type ColumnFormats = SmallVec<[Format; 16]>;

enum Action {
    Read(Arc<Route>),
    Begin(&'static str, Bytes),
    End(&'static str),
    Own(Box<Own>),
}

/// Why a batch is not answered.
pub enum Stop {
    RelayedSession,
    Unvetted,
    /// It has yet to be vetted for these.
    Zones(Vec<Zone>),
    /// This text has yet to be converted from the session's encoding.
    Undecoded(Vec<u8>),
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
struct Draft {
    parsed: SmallVec<[(Name, Statement); 1]>,
    begin: Option<Bytes>,
    reads: u64,
    has_own: bool,
    /// A statement of ours has run, so it is too late to relay the batch.
    is_final: bool,
}

impl Draft {
    fn new(begin: Option<Bytes>) -> Draft {
        Draft { parsed: SmallVec::new(), begin, reads: 0, has_own: false, is_final: false }
    }
}

/// What has been tried so that one batch can be answered.
#[derive(Default)]
struct Efforts {
    vettings: usize,
    waiting_since: Option<Instant>,
}

/// The body of a `Parse` for `text`, from after the name.
fn definition(text: &str, declared: &[Option<Type>]) -> Vec<u8> {
    let mut definition = Vec::with_capacity(text.len() + 3 + 4 * declared.len());
    definition.put_slice(text.as_bytes());
    definition.put_u8(0);
    definition.put_u16(declared.len() as u16);
    declared.iter().for_each(|ty| definition.put_u32(ty.map_or(0, Type::oid)));
    definition
}

/// Routing.
impl<C: Client> RelayedSession<'_, C> {
    /// For the session's time zone as it was last known.
    pub(super) fn route(&self, definition: &[u8]) -> Option<Arc<Route>> {
        let shared = self.shared();
        let (version, catalog) = (shared.cluster.catalog_version(), || shared.cluster.catalog());
        let is_wanted = self.following.is_some() && definition.len() <= MAX_TEXT_BYTES;
        is_wanted
            .then(|| shared.relaying.routes.get(definition, self.reader.zone(), version, catalog))
    }

    pub(super) fn route_text(&self, text: &str) -> Option<Arc<Route>> {
        self.route(&definition(text, &[]))
    }

    /// With the literals as parameters if that fits a cache, so that all values share one route.
    fn route_query(&self, text: &str) -> Option<(Arc<Route>, Params)> {
        if let Some(template) = Template::of(text) {
            let route = self.route(&definition(&template.text, &template.declared))?;
            let is_local = route.reads_zone && self.reader.zone().is_some();
            if let Some(cached) = route.cached.as_ref().filter(|_| !is_local) {
                let params =
                    template.arguments(&cached.prepared.params, &cached.prepared.catalog)?;
                return Some((route, params.into()));
            } else if !route.is_near {
                return Some((route, Params::new()));
            }
        }
        let route = self.route_text(text)?;
        let has_params = route.cached.as_ref().is_some_and(|it| !it.prepared.params.is_empty());
        (!has_params).then(|| (route, Params::new()))
    }

    /// Of a statement that is known by name.
    fn route_statement(&mut self, name: &[u8]) -> Option<Arc<Route>> {
        let (version, zone) = (self.shared().cluster.catalog_version(), self.reader.zone());
        let statement = self.talk.statement(name).filter(|it| it.traits.kind == Kind::Select)?;
        if let Some(route) = statement.route.as_ref().filter(|route| route.suits(version, zone)) {
            return Some(route.clone());
        }
        let definition = statement.definition.clone();
        let route = self.route(&definition);
        self.talk.statement(name)?.route = route.clone();
        route
    }

    /// Whether the client expects of a statement the parameters and columns that `route` has.
    /// PostgreSQL refuses to run one whose columns have changed since it was prepared.
    fn is_agreed(&mut self, name: &[u8], route: &Arc<Route>) -> bool {
        let Some(agreed) = self.talk.statement(name).and_then(|it| it.agreed.as_mut()) else {
            return false;
        };
        if !Arc::ptr_eq(agreed, route) && agreed.signature() == route.signature() {
            *agreed = route.clone();
        }
        Arc::ptr_eq(agreed, route)
    }

    /// For a statement that is about to be bound upstream. If that works, its columns have not changed.
    pub(super) fn seek_agreement(&mut self, name: &[u8]) {
        if let Some(route) = self.route_statement(name)
            && route.cached.is_some()
            && !self.is_agreed(name, &route)
        {
            self.talk.seek_agreement(name, route);
        }
    }

    /// Whether a batch should wait for those before it, rather than follow them upstream. It notes a
    /// query that has no cache.
    pub(super) fn may_be_answered(&mut self, batch: &[u8]) -> bool {
        let mut has_cache = false;
        for message in messages(batch) {
            let (tag, mut body) = (message[0], Body(&message[5..]));
            let name = if tag == b'Q' { Ok(&b""[..]) } else { body.name() };
            let text = Body(body.0).name().unwrap_or_default();
            let kind = match tag {
                b'Q' | b'P' => Traits::of(text).kind,
                b'B' if !text.is_empty() => {
                    self.talk.statement(text).map_or(Kind::Other, |it| it.traits.kind)
                }
                _ => continue,
            };
            let route = match (kind, tag) {
                (Kind::Own | Kind::Script | Kind::Explain { .. }, _) => {
                    return self.following.is_some();
                }
                (Kind::Begin(_) | Kind::End(_), _) => continue,
                (Kind::Select, b'Q') => {
                    str::from_utf8(text).ok().and_then(|text| Some(self.route_query(text)?.0))
                }
                (Kind::Select, b'P') if name == Ok(b"") => self.route(body.0),
                (Kind::Select, b'B') => self.route_statement(text),
                _ => None,
            };
            if route.as_ref().is_none_or(|route| route.cached.is_none()) {
                self.reader.missed = route.or(self.reader.missed.take());
                return false;
            }
            has_cache = true;
        }
        has_cache && self.talk.is_plain() && self.freshness().standing() == Standing::Current
    }

    /// Fails unless this session may be served by `route` now.
    fn permit<'r>(&mut self, route: &'r Arc<Route>) -> Attempt<&'r Cached> {
        let Some(cached) = &route.cached else {
            self.reader.missed = Some(route.clone());
            return Err(Stop::RelayedSession);
        };
        require(self.talk.is_plain() && !self.talk.has_live_portal())?;
        // A new session is vetted first, to learn how long it may wait.
        if self.freshness().standing() == Standing::Late && self.reader.vetted.is_some() {
            return Err(Stop::Unready);
        }
        require(self.vetted(route)?.objection(cached).is_none())?;
        Ok(cached)
    }

    pub(super) fn vetted(&self, route: &Route) -> Attempt<&Vetted> {
        let is_trusted = !self.reader.is_distrusted && !self.must_renew_vetting();
        let vetted = self.reader.vetted.as_ref().filter(|_| is_trusted);
        let vetted = vetted.filter(|it| route.suits(it.version, it.zone.as_ref()));
        let zones = route.cached.as_ref().map_or(&[][..], |cached| &cached.zones);
        match vetted.ok_or(Stop::Unvetted)? {
            vetted if vetted.covers(zones) => Ok(vetted),
            _ => Err(Stop::Zones(zones.to_vec())),
        }
    }

    /// While PostgreSQL is out of reach, the last vetting stands.
    fn must_renew_vetting(&self) -> bool {
        self.reader.has_lapsed
            && self.reader.is_vetted()
            && self.lost.is_none()
            && self.freshness().standing() != Standing::Alone
    }

    /// As [`Self::vet`], but a session that only reads from caches outlives the loss of PostgreSQL.
    async fn renew_vetting(&mut self) -> Result<bool, Ended> {
        let freshness = self.freshness();
        let vetted = tokio::select! {
            biased;
            vetted = self.vet() => vetted,
            () = freshness.until_alone() => Err(Ended),
        };
        if vetted.is_ok() { vetted } else { self.lose_upstream().await.map(|()| true) }
    }

    /// Succeeds if a batch that has stopped is worth starting again.
    async fn remedy(&mut self, stop: Stop, efforts: &mut Efforts) -> Attempt<()> {
        match stop {
            Stop::Unvetted if efforts.vettings < ATTEMPTS => {
                efforts.vettings += 1;
                let is_renewal = self.must_renew_vetting();
                require(if is_renewal { self.renew_vetting().await? } else { self.vet().await? })
            }
            Stop::Zones(zones) => Ok(self.vet_zones(zones).await?),
            Stop::Undecoded(text) => self.decode(text).await,
            Stop::Unready => {
                let since = *efforts.waiting_since.get_or_insert_with(Instant::now);
                self.await_caches(Duration::ZERO, since).await
            }
            stop => Err(stop),
        }
    }

    /// Succeeds if a barrier passes before a read that has waited `since` should go upstream instead.
    /// It takes no turn there for the first `patience`.
    async fn await_caches(&mut self, patience: Duration, since: Instant) -> Attempt<()> {
        let (freshness, spillway) = (self.freshness(), &self.shared().relaying.spillway);
        let mut limit = SPILL_PATIENCE.saturating_sub(freshness.lag());
        if self.talk.status() != b'I' || self.reader.may_have_timeout() {
            limit = limit.min(TIMED_PATIENCE);
        }
        require(freshness.standing() != Standing::Alone && since.elapsed() < limit)?;
        let turn = async {
            if !patience.is_zero() {
                sleep(patience).await;
            }
            spillway.enter().await
        };
        tokio::select! {
            biased;
            spill = turn => self.spill = Some(spill),
            () = freshness.barrier() => return Ok(()),
            cancelled = self.canceller.next() => return Err(Stop::Cancelled(cancelled)),
            () = sleep_until(since + limit) => {}
        }
        Err(Stop::RelayedSession)
    }

    /// Returns whether the session could be vetted.
    async fn vet(&mut self) -> Result<bool, Ended> {
        let catalog = self.shared().cluster.catalog();
        let upstream = catalog.upstream.as_ref().filter(|it| Some(it.position) == self.following);
        let Some(upstream) = upstream else { return Ok(false) };
        let (mut aside, asked) = (BytesMut::new(), self.freshness().now());
        let answer = self.inquire(&vet::question(upstream), &mut aside).await?;
        self.out.0.extend_from_slice(&aside);
        let Ok(answer) = answer else { return Ok(false) };
        // A new catalog may be ahead of the rows, and a new session should miss nothing that is done.
        // Nor should one that was not noting what it read, and now has to.
        let (before, vetted) =
            (self.reader.vetted.take(), Vetted::new(catalog.version, upstream, asked, &answer));
        if before.is_none_or(|before| {
            before.version != vetted.version || (vetted.is_monotonic && !before.is_monotonic)
        }) {
            self.seen = self.freshness().now();
        }
        self.reader.vetted = Some(vetted);
        (self.reader.is_distrusted, self.reader.is_altered) = (false, false);
        self.reader.has_lapsed = false;
        Ok(true)
    }
}

/// The messages.
impl<C: Client> RelayedSession<'_, C> {
    /// Returns false, having sent nothing, if the batch is for PostgreSQL. That must be idle.
    pub(super) async fn answer(&mut self, batch: &[u8]) -> Result<bool, Ended> {
        self.reader.missed = None;
        self.reader.decoded.clear();
        if self.following.is_none() {
            return Ok(false);
        }
        let mut efforts = Efforts::default();
        self.canceller.clear();
        loop {
            let (freshness, vetted) = (self.freshness(), self.reader.vetted.as_ref());
            self.reader.has_lapsed = vetted.is_some_and(|it| freshness.has_lapsed(it.asked));
            let (start, mut draft) =
                (self.out.0.len(), Draft::new(self.talk.withheld_begin.clone()));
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
                    let remedied = match stop {
                        Stop::RelayedSession => Err(stop),
                        stop => Box::pin(self.remedy(stop, &mut efforts)).await,
                    };
                    // PostgreSQL has ignored a cancellation that came while the batch was held here.
                    match (remedied, self.canceller.check_is_not_cancelled()) {
                        (Err(Stop::Ended), _) => return Err(Ended),
                        (Err(Stop::Cancelled(error)), _) | (_, Err(error)) => {
                            Box::pin(self.fail_block()).await?;
                            draft = Draft::new(None);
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
        self.talk.withheld_begin = draft.begin;
        self.shared().relaying.cached_reads.add(draft.reads);
        if let Some(error) = &error {
            self.out.error(error, &Subject::default());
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

    async fn run_batch(&mut self, batch: &[u8], draft: &mut Draft) -> Attempt<()> {
        if self.reader.is_skipping {
            return Ok(());
        }
        for message in messages(batch) {
            let (tag, mut body) = (message[0], Body(&message[5..]));
            match tag {
                b'B' => self.bind(body, draft)?,
                b'E' => {
                    let (portal, limit) = (body.name().or_relay()?, body.int().or_relay()?);
                    require(portal.is_empty() && body.0.is_empty())?;
                    let portal = self.reader.portal.take().or_relay()?;
                    self.execute(portal, limit, draft).await?;
                }
                b'Q' if message.len() == batch.len() => self.query(body, draft).await?,
                b'P' => self.parse(body, draft)?,
                b'D' => self.describe(body, draft)?,
                // In a transaction a portal outlives the `Sync`, so PostgreSQL has to have it.
                b'S' => {
                    let in_block = self.talk.in_upstream_block() || draft.begin.is_some();
                    let action = self.reader.portal.as_ref().map(|portal| &portal.action);
                    require(!in_block || matches!(action, None | Some(Action::Own(_))))?
                }
                // What follows a flush would have to be answered here too, whatever it is.
                b'H' => {
                    require(draft.has_own || batch.len() == 5 || batch.ends_with(b"S\0\0\0\x04"))?
                }
                _ => return Err(Stop::RelayedSession),
            }
        }
        Ok(())
    }

    async fn query(&mut self, mut body: Body<'_>, draft: &mut Draft) -> Attempt<()> {
        let text = body.name().or_relay()?;
        require(body.0.is_empty())?;
        let (action, params) = match Traits::of(text).kind {
            Kind::Select => {
                let text = str::from_utf8(text).ok().or_relay()?;
                let (route, params) = self.route_query(text).or_relay()?;
                self.permit(&route)?;
                (Action::Read(route), params)
            }
            Kind::Script => {
                require(self.talk.reads_alike(text))?;
                self.begin_script(text);
                return Ok(());
            }
            kind => (self.other_action(kind, text, draft)?, Params::new()),
        };
        let portal = Portal { action, params, formats: ColumnFormats::new() };
        self.describe_rows(&portal.action, &[]);
        self.execute(portal, 0, draft).await
    }

    fn other_action(&self, kind: Kind, text: &[u8], draft: &mut Draft) -> Attempt<Action> {
        match kind {
            Kind::Begin(tag) => Ok(Action::Begin(tag, Bytes::copy_from_slice(text))),
            Kind::End(tag) => Ok(Action::End(tag)),
            Kind::Own | Kind::Explain { .. } => {
                require(self.talk.reads_alike(text))?;
                // An `EXPLAIN` is passed on as it came, and no cache serves another encoding.
                let is_foreign =
                    kind == Kind::Own && self.talk.has_other_encoding && !text.is_ascii();
                let text = if is_foreign {
                    self.decoded(text)?
                } else {
                    str::from_utf8(text).ok().or_relay()?
                };
                let own = self.understand(kind, text)?;
                draft.has_own = true;
                Ok(Action::Own(Box::new(own)))
            }
            _ => Err(Stop::RelayedSession),
        }
    }

    fn parse(&mut self, mut body: Body, draft: &mut Draft) -> Attempt<()> {
        let name = body.name().or_relay()?;
        let mut statement = Statement::new(body.0);
        require(self.talk.status() != b'E')?;
        // PostgreSQL has to know every name, since SQL can use it too.
        require(name.is_empty() || (statement.is_own() && self.talk.statement(name).is_none()))?;
        match statement.traits.kind {
            Kind::Select => {
                let route = self.route(body.0).or_relay()?;
                self.permit(&route)?;
                (statement.route, statement.agreed) = (Some(route.clone()), Some(route));
            }
            Kind::Explain { has_params: true } => return Err(Stop::RelayedSession),
            kind => _ = self.other_action(kind, statement.text().or_relay()?, draft)?,
        }
        draft.parsed.retain(|(earlier, _)| **earlier != *name);
        draft.parsed.push((name.into(), statement));
        self.out.signal(Signal::ParseComplete);
        Ok(())
    }

    fn action_of(&mut self, name: &[u8], draft: &mut Draft) -> Attempt<Action> {
        let drafted =
            draft.parsed.iter().find(|(it, _)| **it == *name).map(|(_, statement)| statement);
        if let Some(route) = drafted.and_then(|statement| statement.route.clone()) {
            return Ok(Action::Read(route));
        }
        if drafted.is_none()
            && let Some(route) = self.route_statement(name)
        {
            let has_date_literal = self.permit(&route)?.has_date_literal;
            let is_outdated = self.talk.statement(name).is_some_and(|it| it.predates_settings);
            require(self.is_agreed(name, &route) && !(has_date_literal && is_outdated))?;
            return Ok(Action::Read(route));
        }
        let statement =
            drafted.cloned().or_else(|| self.talk.statement(name).cloned()).or_relay()?;
        require(statement.traits.kind != Kind::Explain { has_params: true })?;
        self.other_action(statement.traits.kind, statement.text().or_relay()?, draft)
    }

    fn bind(&mut self, mut body: Body, draft: &mut Draft) -> Attempt<()> {
        require(body.name().or_relay()?.is_empty())?;
        let action = self.action_of(body.name().or_relay()?, draft)?;
        let (types, columns) = action.signature();
        let catalog = action.cached().map(|cached| &*cached.prepared.catalog);
        let read = read_bind(body, types, columns, self.reader.zone(), catalog);
        let (params, formats) =
            if matches!(action, Action::Own(_)) { read? } else { read.or_relay()? };
        self.reader.portal = Some(Portal { action, params, formats });
        self.out.signal(Signal::BindComplete);
        Ok(())
    }

    fn describe(&mut self, mut body: Body, draft: &mut Draft) -> Attempt<()> {
        let (what, name) = (body.byte().or_relay()?, body.name().or_relay()?);
        let portal = match (what, name) {
            (b'P', b"") => self.reader.portal.take().or_relay()?,
            (b'S', _) => {
                let action = self.action_of(name, draft)?;
                require(!action.signature().0.iter().copied().any(is_array_of_enum))?;
                self.out.describe_params(action.signature().0);
                if !self.describe_rows(&action, &[]) {
                    self.out.signal(Signal::NoData);
                }
                return Ok(());
            }
            _ => return Err(Stop::RelayedSession),
        };
        if !self.describe_rows(&portal.action, &portal.formats) {
            self.out.signal(Signal::NoData);
        }
        self.reader.portal = Some(portal);
        Ok(())
    }

    /// Returns whether it has any.
    fn describe_rows(&mut self, action: &Action, formats: &[Format]) -> bool {
        match (action.cached(), action) {
            (Some(cached), _) => cached.describe(formats, &mut self.out),
            (_, Action::Own(own)) if own.description.is_some() => {
                self.out.describe(own.description.as_ref(), formats)
            }
            _ => return false,
        }
        true
    }

    async fn execute(&mut self, portal: Portal, limit: i32, draft: &mut Draft) -> Attempt<()> {
        let Portal { action, params, formats } = portal;
        let in_block = self.talk.in_upstream_block() || draft.begin.is_some();
        let tag = match action {
            Action::Read(route) => {
                let start = self.out.0.len();
                let rows = self.read(&route, &params, &formats).await?;
                draft.reads += 1;
                if limit > 0 && rows >= limit as u64 {
                    // Outside a transaction, the rest is lost at the `Sync`.
                    require(!in_block)?;
                    let kept: usize =
                        messages(&self.out.0[start..]).take(limit as usize).map(<[u8]>::len).sum();
                    self.out.0.truncate(start + kept);
                    self.out.signal(Signal::PortalSuspended);
                    return Ok(());
                }
                Tag::counted("SELECT", rows)
            }
            Action::Begin(tag, text) => {
                require(!in_block && self.has_caches())?;
                draft.begin = Some(text);
                Tag::plain(tag)
            }
            Action::End(tag) => draft.begin.take().map(|_| Tag::plain(tag)).or_relay()?,
            Action::Own(own) => {
                // After this statement, the batch could not start again for a read that follows it.
                if self.must_renew_vetting() {
                    Box::pin(self.renew_vetting()).await?;
                }
                if let Some(begin) = draft.begin.take_if(|_| own.is_transactional()) {
                    (self.talk.withheld_begin, draft.is_final) = (None, true);
                    Box::pin(self.ask_upstream(&String::from_utf8_lossy(&begin))).await?;
                }
                let (rows, tag) = Box::pin(self.run_own(&own, &params)).await?;
                draft.is_final = true;
                Box::pin(self.put_own_rows(rows, own.fields(), &formats)).await?;
                self.out.message(b'C', |body| body.put_slice(&[tag.as_bytes(), b"\0"].concat()));
                return Ok(());
            }
        };
        self.out.complete(tag);
        Ok(())
    }

    /// Appends the rows of a route that was permitted, and returns how many there are.
    async fn read(&mut self, route: &Route, params: &[Value], formats: &[Format]) -> Attempt<u64> {
        let (shared, freshness) = (self.shared(), self.freshness());
        let Cached { prepared, admitted, .. } = route.cached.as_ref().or_relay()?;
        let is_binary = formats.iter().map(|format| *format == Format::Binary);
        let is_text_only = admitted.origins.iter().map(|it| it.is_some_and(|it| it.is_text_only));
        require(!is_binary.clone().zip(is_text_only).any(|(a, b)| a && b))?;
        let (matched, cache) = prepared.cache(&shared.views).or_relay()?;
        let args = match &matched.arguments {
            None => Cow::Borrowed(params),
            Some(arguments) => {
                let values =
                    arguments.iter().map(|argument| argument.eval(&[], &Scope::new(params)));
                Cow::Owned(values.collect::<Result<_, _>>().or_relay()?)
            }
        };
        let floor = match freshness.epoch_after(self.seen) {
            Some(epoch) => epoch,
            None => {
                Box::pin(self.await_caches(BARRIER_PATIENCE, Instant::now())).await?;
                freshness.epoch_after(self.seen).or_relay()?
            }
        };
        let (at, start) = (self.epoch.max(floor).max(shared.cluster.shown()), self.out.0.len());
        let request = Request {
            cache,
            args: &args,
            formats: Formats::of(is_binary).or_relay()?,
            at: At::Latest(at),
        };
        let sample = shared.sampler.start(&mut self.next_sample);
        let is_ready = at <= shared.cluster.newest() && !shared.cluster.is_trailing();
        let hit = is_ready.then(|| shared.views.hit(&request, &mut self.out.0)).flatten();
        // The results may be a moment ahead of the epoch, and so of the catalog, that readers are shown.
        let hit = hit.filter(|served| served.epoch <= shared.cluster.newest());
        if let Some(started) = sample {
            shared.sampler.record(started, hit.is_some(), &matched.cache, &args);
        }
        let served = match hit {
            Some(served) => served,
            None => {
                self.out.take_back(start);
                let started = Instant::now();
                let miss = async {
                    shared.cluster.wait_epoch(at).await;
                    // Commits have not been waiting for this node, whatever is left of its lease.
                    if !shared.cluster.confirm_floor().await {
                        return None;
                    }
                    let served = shared.views.read(&request, &mut self.out.0).await.ok()?;
                    // Another node may have answered from beyond a change of the catalog.
                    shared.cluster.wait_epoch(served.epoch).await;
                    Some(served)
                };
                let served = Box::pin(timeout(MISS_PATIENCE, miss)).await.ok();
                shared.metrics.slow_reads.observe(started.elapsed());
                served.or_relay()?.ok_or(Stop::Unready)?
            }
        };
        if !shared.cluster.describes(route.version, served.epoch) {
            return Err(Stop::Unvetted);
        }
        // PostgreSQL can stream what there is no room to hold.
        self.unsent.cover(self.out.0.len()).or_relay()?;
        self.epoch = self.epoch.max(served.epoch);
        self.out.localize(start, prepared.fields(), formats, self.reader.zone()).or_relay()?;
        Ok(served.rows)
    }
}

impl Action {
    fn cached(&self) -> Option<&Cached> {
        if let Action::Read(route) = self { route.cached.as_ref() } else { None }
    }

    /// The types of its parameters, and how many columns it has.
    fn signature(&self) -> (&[Type], usize) {
        match (self.cached(), self) {
            (Some(cached), _) => (&cached.prepared.params, cached.prepared.fields().len()),
            (_, Action::Own(own)) => (&own.params, own.fields().len()),
            _ => (&[], 0),
        }
    }
}

/// The rest of a `Bind`, from after its names.
fn read_bind(
    mut body: Body,
    types: &[Type],
    columns: usize,
    zone: Option<&Zone>,
    catalog: Option<&Catalog>,
) -> Result<(Params, ColumnFormats), SqlError> {
    let codes = body.formats(types.len(), "parameters")?;
    if body.count()? != types.len() {
        return Err(SqlError::new(SqlState::PROTOCOL_VIOLATION, "wrong number of parameters"));
    }
    let value = |(at, ty): (usize, &Type)| match (zone, codes.get(at)) {
        (Some(zone), Format::Text) if is_instant(*ty) => {
            let text = body.value(Type::Text, Format::Text)?;
            text.as_str().map_or(Ok(Value::Null), |text| zone.parse(text, *ty))
        }
        (_, format) => match catalog {
            Some(catalog) => body.value_in(catalog, *ty, format),
            None => body.value(*ty, format),
        },
    };
    let params = types.iter().enumerate().map(value).collect::<Result<_, _>>()?;
    let codes = body.formats(columns, "columns")?;
    body.end()?;
    Ok((params, (0..columns).map(|at| codes.get(at)).collect()))
}
