//! Serves the clients of a cluster that follows a PostgreSQL.
//!
//! Each client has a connection upstream of its own, and whatever it sends is passed on byte for
//! byte, unless all of a batch can be answered here: by caches (`local`), or because it is about
//! Tributary (`own`). A cached read that fails for any reason is sent upstream after all.
//!
//! Invariants: replies reach the client in the order of its requests. A cached read shows everything
//! that was committed before the session last heard from PostgreSQL, and whatever tells of a commit is
//! held until every node's caches show it, or have stopped being read. A notification does, and so does a result
//! that PostgreSQL has read.

mod asking;
mod buffers;
mod caches;
mod commands;
mod completion;
mod conversation;
mod encoding;
mod explain;
mod glimpses;
mod holding;
mod indirect;
mod keepalives;
mod lifting;
mod literals;
mod local;
mod login;
mod own;
mod requests;
mod routes;
mod scan;
mod script;
mod spillway;
mod vet;
mod zones;

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::{Cluster, Epoch};
use tributary_follow::{Floor, Follow, Freshness, LocalTime};
use tributary_host::workers::{HangUp, Presence};
use tributary_host::{Counter, Host, MetricName};
use tributary_kept::Keeper;
use tributary_schema::{Server, TableId, Upstream};
use tributary_upstream::{Wire, is_listening};
use tributary_value::{SqlError, SqlState};
use tributary_view::Views;

use self::buffers::{Inbound, poll_drain};
use self::completion::{Answering, Completion};
use self::conversation::{Conversation, Finished, Reply};
use self::explain::Footnote;
use self::scan::Effects;
use self::script::{Script, Sequel};
use self::spillway::{Spill, Spillway};
use crate::codec::{Output, Unsent};
use crate::sampler::Countdown;
use crate::session::Canceller;
use crate::watching::Watching;
use crate::wire::departure::{GRACE, PROBE};
use crate::wire::{self, CANCEL_REQUEST};
use crate::{Gateway, Risk, Shared};

/// A client that has not logged in may hold a connection to PostgreSQL no longer than this.
const LOGIN_PATIENCE: Duration = Duration::from_secs(30);
/// Nothing is added to a buffer that has this much waiting to be sent.
const BACKLOG_BYTES: usize = 128 << 10;
/// A larger batch is relayed, and a larger message is passed on as it arrives.
const HELD_BYTES: usize = 256 << 10;
/// PostgreSQL's machine takes this much even while the server reads nothing.
const SURELY_RECEIVED: usize = 16 << 10;
/// For this long, a large request may make no progress, and then a new connection go unanswered.
const STALL: Duration = Duration::from_millis(1200);
/// PostgreSQL ends all its connections within this long of being told to stop.
const STOPPING: Duration = Duration::from_millis(50);
/// After a connection to PostgreSQL is lost, how long to look for signs that PostgreSQL itself is
/// still there.
const LOSS_CHECK: Duration = Duration::from_millis(250);
trait Client: AsyncRead + AsyncWrite + Unpin {}

impl<S: AsyncRead + AsyncWrite + Unpin> Client for S {}

/// What a node's relays share.
pub struct Relaying {
    pub follow: Follow,
    risks: Vec<Risk>,
    routes: routes::Routes,
    keeper: Arc<Keeper>,
    vettings: local::Vettings,
    tolls: local::Tolls,
    zones: zones::Verdicts,
    proven: login::Proven,
    spillway: Spillway,
    glimpses: Arc<glimpses::Tray>,
    /// The last version of the catalog under which PostgreSQL refused a witness. A grant makes another.
    witness_refused: AtomicU64,
    /// When a session first and last found this node cut off, without a second between.
    cut_off: Mutex<Option<[Instant; 2]>>,
    vetted: Counter,
    cached_reads: Counter,
    pub relayed_reads: Counter,
}

impl Relaying {
    pub fn new(
        host: &Host,
        cluster: Cluster,
        follow: Follow,
        views: Views,
        risks: Vec<Risk>,
    ) -> Relaying {
        let freshness = follow.freshness().clone();
        let glimpses = glimpses::Tray::start(host, cluster.clone(), freshness, views.clone());
        // Native caches get whatever kept results leave of their half.
        let room = views.budget() / 2;
        let keeper = Keeper::start(host, cluster, follow.clone(), room, move |bytes| {
            views.leave_room(bytes)
        });
        let reads = |by: &str| {
            let name = MetricName::labelled("tributary_follow_reads_total", &[("by", by)]);
            host.metrics().counter(name, "Queries in front of a PostgreSQL, by who answered them.")
        };
        let (cached_reads, relayed_reads) = (reads("cache"), reads("postgres"));
        let help = "How often PostgreSQL was asked what a session may read.";
        Relaying {
            vetted: host.metrics().counter("tributary_follow_vettings_total", help),
            follow,
            risks,
            keeper,
            routes: Default::default(),
            vettings: Default::default(),
            tolls: Default::default(),
            zones: Default::default(),
            proven: Default::default(),
            spillway: Spillway::new(),
            glimpses,
            witness_refused: Default::default(),
            cut_off: Default::default(),
            cached_reads,
            relayed_reads,
        }
    }
}

pub async fn serve(
    gateway: &Gateway,
    upstream: Arc<Upstream>,
    stream: impl AsyncRead + AsyncWrite + Unpin,
    hang_up: Option<HangUp>,
) {
    let Some(secrets) = &gateway.0.secrets else {
        return admit(gateway, &upstream, stream, hang_up).await;
    };
    let cancel = |key| cancel(&gateway.0, &upstream.server, key);
    if let Some(stream) = wire::encrypt(stream, secrets, cancel).await {
        admit(gateway, &upstream, stream, hang_up).await;
    }
}

/// The client takes the closing of its connection to mean that this has been acted on, and sends its next
/// statement then. It has PostgreSQL's own key, which any node can pass on.
async fn cancel(shared: &Shared, server: &Server, key: Vec<u8>) {
    // The session's node first, so that a read which it relays meanwhile is not missed by both.
    crate::cancel::anywhere(shared, key.get(..8).unwrap_or_default()).await;
    login::cancel(server, &key).await;
}

async fn admit(
    gateway: &Gateway,
    upstream: &Upstream,
    mut client: impl Client,
    hang_up: Option<HangUp>,
) {
    let (shared, server) = (&*gateway.0, &upstream.server);
    let Some((code, startup)) = wire::startup_packet(&mut client).await else { return };
    if code == CANCEL_REQUEST {
        return cancel(shared, server, startup).await;
    }
    let canceller = Arc::<Canceller>::default();
    _ = hang_up.map(|hang_up| canceller.hang_up.set(hang_up));
    let opened = (shared.cluster.catalog_version(), shared.relaying.follow.freshness().now());
    let entry = async {
        let (to, is_secure) = ((server, &shared.relaying.proven), shared.secrets.is_some());
        let login = Box::pin(login::log_in(&mut client, to, (code, &startup), is_secure));
        let slow = |_| SqlError::new(SqlState::CONNECTION_FAILURE, "logging in took too long");
        let login = timeout(LOGIN_PATIENCE, login).await.map_err(slow).flatten();
        let login = login.map_err(login::send_on)?;
        let seat = shared.connections.admit(login.key << 1, &login.user, canceller.clone()).await?;
        Ok((login, seat))
    };
    let (mut login, _seat) = match entry.await {
        Ok(entry) => entry,
        Err(error @ SqlError { state, .. }) => {
            shared.metrics.failed_logins.add((state == SqlState::INVALID_PASSWORD).into());
            return wire::say_farewell(&mut client, &[], &error).await;
        }
    };
    let mut relay = RelayedSession {
        gateway,
        following: (login.is_in_database && !login.is_for_replication).then_some(upstream.position),
        is_for_replication: login.is_for_replication,
        keepalives: Default::default(),
        is_in_database: login.is_in_database,
        login_name: login.user.clone(),
        user: login.user,
        server,
        address_checked: 0,
        last_sent_under: 0,
        requests: Inbound::default(),
        unended: None,
        added_flushes: 0,
        has_finished: false,
        talk: Conversation::new(&login.greeting),
        out: Output(login.greeting),
        completion: Completion::default(),
        unsent: Unsent::new(shared.results.clone()),
        replies: Inbound { buffer: std::mem::take(&mut login.backend.input), ..Inbound::default() },
        backend: Some(login.backend),
        unread: 0,
        reader: local::Reader::new(opened),
        seen: Floor::default(),
        epoch: Epoch::default(),
        script: Script::default(),
        holding: Default::default(),
        spill: None,
        put_off: Vec::new(),
        last_put_off: 0,
        sparing: local::Sparing::new(login.key),
        committing: None,
        footnote: None,
        watching: Watching::default(),
        transaction_sent: Instant::now(),
        preparations: Default::default(),
        last_words: None,
        lost: None,
        is_unflushed: [false; 2],
        next_sample: shared.sampler.countdown(),
        canceller,
        client,
    };
    relay.begin_keepalives(&startup);
    let Err(Ended) = relay.run(&startup).await;
    relay.close().await;
}

/// The connection is over. Whatever the client should be told is in its output.
struct Ended;

fn loss() -> SqlError {
    SqlError::new(SqlState::CONNECTION_FAILURE, "the connection to PostgreSQL was lost")
}

fn statement_timed_out() -> SqlError {
    SqlError::new(SqlState::QUERY_CANCELED, "canceling statement due to statement timeout")
}

fn astray() -> SqlError {
    SqlError::new(
        SqlState::PROTOCOL_VIOLATION,
        "Tributary has lost its place in PostgreSQL's replies",
    )
}

/// For an `ErrorResponse`.
fn is_fatal(message: &[u8]) -> bool {
    !message[5..].split(|byte| *byte == 0).any(|field| field == b"VERROR")
}

struct RelayedSession<'a, C> {
    gateway: &'a Gateway,
    /// Which `follow` it logged in under, unless it is in another database or is for replication.
    following: Option<TableId>,
    is_in_database: bool,
    /// If so, nothing of ours can be run in it.
    is_for_replication: bool,
    login_name: String,
    /// Once it has been [identified](Self::identify), as [`tributary_follow::sender_of`] gives it.
    user: String,
    /// Where it logged in, and the last version of the catalog that was seen to name the same place.
    server: &'a Server,
    address_checked: u64,
    /// The version of the catalog when its last batch was sent upstream.
    last_sent_under: u64,
    client: C,
    keepalives: keepalives::Keepalives,
    requests: Inbound,
    /// How much of them could run, but waits for the end of its batch, and until when it will.
    unended: Option<(usize, Instant)>,
    /// How many of the first `Flush`es among them we have put there.
    added_flushes: usize,
    /// Whether the client's input has ended before PostgreSQL had answered it.
    has_finished: bool,
    out: Output,
    completion: Completion,
    unsent: Unsent,
    /// `None` once it has lost PostgreSQL.
    backend: Option<Wire>,
    replies: Inbound,
    /// Towards the client, and towards PostgreSQL.
    is_unflushed: [bool; 2],
    /// The most bytes that PostgreSQL may not have read yet.
    unread: usize,
    talk: Conversation,
    reader: local::Reader,
    /// The client may have seen all that is under this floor, or in that epoch.
    seen: Floor,
    epoch: Epoch,
    script: Script,
    holding: holding::Holding,
    /// Held while PostgreSQL answers a read that a cache should have.
    spill: Option<Spill<'a>>,
    put_off: caches::PutOff,
    last_put_off: u64,
    sparing: local::Sparing,
    /// The end of a reply waits for that to be done. This says whether its batch failed.
    committing: Option<bool>,
    /// For the plan that PostgreSQL is about to send.
    footnote: Option<Footnote>,
    /// An error that PostgreSQL sent unasked, as it does before it closes a connection. Empty if the client
    /// has been shown it as a reply.
    last_words: Option<Bytes>,
    /// When the connection upstream was lost. Only a session that allows old answers outlives that.
    lost: Option<LocalTime>,
    watching: Watching,
    /// No snapshot that the session has in PostgreSQL is older.
    transaction_sent: Instant,
    preparations: local::Preparations,
    next_sample: Countdown,
    canceller: Arc<Canceller>,
}

impl<'a, C: Client> RelayedSession<'a, C> {
    fn shared(&self) -> &'a Shared {
        &self.gateway.0
    }

    fn freshness(&self) -> &'a Freshness {
        self.shared().relaying.follow.freshness()
    }

    fn may_risk(&self, risk: Risk) -> bool {
        self.shared().relaying.risks.contains(&risk)
    }

    fn has_caches(&self) -> bool {
        self.freshness().has_caches()
    }

    async fn run(&mut self, startup: &[u8]) -> Result<std::convert::Infallible, Ended> {
        Box::pin(self.identify(startup)).await?;
        loop {
            if self.refuses_writes() {
                Box::pin(self.await_touch()).await;
            }
            self.check_address()?;
            let mut taken = self.take_replies();
            self.confirm_commits().await?;
            if let Some(held) =
                self.holding.result.take().filter(|_| taken.is_ok() && self.holding.owed.is_some())
            {
                taken = Box::pin(self.await_owed_in_time(held)).await;
            }
            self.await_owed().await;
            taken?;
            if let Some(has_failed) = self.committing.take() {
                Box::pin(self.make_put_off()).await?;
                self.ready(has_failed);
                continue;
            }
            if self.has_chores() {
                Box::pin(self.do_chores()).await?;
                // A notification may have come meanwhile.
                self.await_owed().await;
            }
            self.check_address()?;
            self.take_requests().await?;
            if self.sparing.is_due() {
                Box::pin(self.give_way()).await;
            }
            let has_input = match (self.unended, self.lost) {
                (Some(unended), _) => Box::pin(self.exchange_unended(unended)).await?,
                _ if self.has_finished => Box::pin(self.exchange_last()).await?,
                _ if self.is_listening() => Box::pin(self.exchange_news()).await?,
                (_, Some(lost)) => Box::pin(self.exchange_alone(lost)).await?,
                _ if self.unread > SURELY_RECEIVED => Box::pin(self.exchange_much()).await?,
                _ => self.exchange().await?,
            };
            if !has_input {
                Box::pin(self.lose_upstream()).await?;
            }
        }
    }

    /// Whether something of ours is to be run in the session, and now can be.
    fn has_chores(&self) -> bool {
        let status = self.talk.status();
        (self.keepalives.are_due(status)
            || self.sparing.must_mend(status)
            || self.has_chores_of_holding())
            && self.talk.is_idle()
            && self.script.is_empty()
            && self.replies.passing + self.requests.passing == 0
            && !(self.is_for_replication || self.has_finished)
            && self.lost.is_none()
            && self.last_words.is_none()
    }

    async fn do_chores(&mut self) -> Result<(), Ended> {
        let status = self.talk.status();
        let chores = async {
            self.do_chores_of_holding().await?;
            if self.keepalives.are_due(status) {
                self.renew_keepalives().await?;
            }
            if self.sparing.must_mend(status) { self.mend().await } else { Ok(()) }
        };
        if let Err(local::Stop::Ended) = chores.await {
            Err(Ended)
        } else {
            self.check_status(status)
        }
    }

    /// Sends what it can, until there is more to deal with. Returns false if PostgreSQL has gone.
    async fn exchange(&mut self) -> Result<bool, Ended> {
        self.await_owed().await;
        if self.holding.has_stopped_timer && self.has_chores() {
            return Ok(true);
        }
        let is_resting = self.talk.is_idle() && self.script.is_empty();
        let mut closing = pin!(self.shared().connections.closing());
        let backlogs = |relay: &Self| {
            [relay.out.0.len(), relay.talk.to_send.len()].map(|it| it >= BACKLOG_BYTES)
        };
        let before = backlogs(self);
        // What a client has sent before it left still gets its turn.
        let will_move =
            before.contains(&true) || !(self.talk.is_settled() || self.talk.is_copying());
        let is_all_sent = self.requests.buffer.is_empty() && self.script.is_empty();
        let has_waiting = will_move && (!is_all_sent || !self.put_off.is_empty());
        let is_owed_replies = !self.talk.is_idle();
        poll_fn(|context| {
            let [to_client, to_upstream] = &mut self.is_unflushed;
            let sent = poll_drain(&mut self.client, (&mut self.out.0, to_client), context)
                .map_err(|_| Ended)?;
            if sent.is_ready() {
                self.unsent.sent(|| 0);
                self.out.take_back(0);
            }
            // If this fails, what PostgreSQL last said is still to be read.
            if let Some(backend) = &mut self.backend
                && let Poll::Ready(Err(_)) =
                    poll_drain(&mut backend.stream, (&mut self.talk.to_send, to_upstream), context)
            {
                self.talk.to_send.clear();
            }
            let [is_client_behind, _] = backlogs(self);
            let mut has_news = backlogs(self) != before;
            if !is_client_behind
                && self.replies.buffer.len() < HELD_BYTES
                && let Some(backend) = &mut self.backend
            {
                match self.replies.poll_fill(&mut backend.stream, context) {
                    Poll::Ready(Err(Ended)) => return Poll::Ready(Ok(false)),
                    read => has_news |= read.is_ready(),
                }
            }
            if is_resting && sent.is_ready() && closing.as_mut().poll(context).is_ready() {
                return Poll::Ready(Err(Ended));
            }
            if self.requests.buffer.len() < HELD_BYTES {
                match self.requests.poll_fill(&mut self.client, context) {
                    // It may only have finished sending. PostgreSQL is shown the same, and judges for itself.
                    Poll::Ready(Err(Ended)) if has_waiting || is_owed_replies => {
                        has_news |= !std::mem::replace(&mut self.has_finished, true);
                        let backend = self.backend.as_mut().ok_or(Ended)?;
                        if !has_waiting && self.talk.to_send.is_empty() {
                            _ = Pin::new(&mut backend.stream).poll_shutdown(context);
                        }
                    }
                    read => has_news |= read?.is_ready(),
                }
            }
            has_news |= self.is_listening()
                && self.has_room_for_news()
                && self.watching.poll_due(context).is_ready();
            if has_news { Poll::Ready(Ok(true)) } else { Poll::Pending }
        })
        .await
    }

    /// Silence is not minded once much has been sent, since PostgreSQL may only be slow to read. It is
    /// again for as long as its machine takes no new connection either. Otherwise a cut of seconds
    /// would leave TCP backing off for minutes.
    async fn exchange_much(&mut self) -> Result<bool, Ended> {
        if let Ok(exchanged) = timeout(STALL, self.exchange()).await {
            return exchanged;
        }
        let server = self.server;
        let mut knock = pin!(async {
            while !is_listening(server).await {
                sleep(STALL).await;
            }
        });
        tokio::select! {
            biased;
            exchanged = self.exchange() => return exchanged,
            () = &mut knock => return self.exchange().await,
            () = sleep(STALL) => {}
        }
        self.mind_silence(true);
        let exchanged = tokio::select! {
            biased;
            exchanged = self.exchange() => exchanged,
            () = knock => Ok(true),
        };
        self.mind_silence(false);
        exchanged
    }

    /// For a client whose input has ended. Only one that has closed its socket answers a probe with a reset.
    async fn exchange_last(&mut self) -> Result<bool, Ended> {
        let canceller = self.canceller.clone();
        let Some(hang_up) = canceller.hang_up.get() else { return self.exchange().await };
        tokio::select! {
            biased;
            exchanged = self.exchange() => return exchanged,
            () = hang_up.passes(Presence::Finished) => return Err(Ended),
            () = sleep(GRACE) => {}
        }
        if self.replies.passing == 0 {
            self.out.0.extend_from_slice(PROBE);
        }
        Ok(true)
    }

    async fn exchange_alone(&mut self, lost: LocalTime) -> Result<bool, Ended> {
        let exchanged = timeout(LOSS_CHECK, self.exchange()).await.unwrap_or(Ok(true));
        if self.freshness().epoch_after(lost).is_some() { Err(Ended) } else { exchanged }
    }

    /// Ends the session as PostgreSQL did, unless that is out of reach and the session allows old answers.
    async fn lose_upstream(&mut self) -> Result<(), Ended> {
        self.backend = None;
        if self.has_finished {
            return Err(Ended);
        }
        self.lost = Some(self.freshness().now());
        if !self.talk.is_idle()
            || !self.talk.is_block_blank()
            || !self.put_off.is_empty()
            || self.staleness().is_zero()
        {
            return Err(Ended);
        }
        sleep(STOPPING).await;
        self.lost = Some(self.freshness().now());
        if self.freshness().is_flowing(LOSS_CHECK).await { Err(Ended) } else { Ok(()) }
    }

    async fn close(mut self) {
        // The client will look elsewhere for whatever it was not told of.
        let is_in_doubt = !self.talk.is_idle() && !self.talk.is_rechecking();
        self.owe(if is_in_doubt { Effects::ANY } else { Effects::default() });
        // PostgreSQL must hear of a client's leaving at once, since a barrier may be waiting for its locks.
        if self.backend.is_none() {
            self.await_owed().await;
        } else if is_in_doubt {
            self.freshness().tell_of_orphan();
        }
        match self.last_words.clone() {
            Some(last_words) => self.out.0.extend_from_slice(&last_words),
            None if self.lost.is_some() && self.replies.passing == 0 => self.out.fatal(&loss()),
            None => {}
        }
        let farewell = async {
            _ = self.client.write_all(&self.out.0).await;
            _ = self.client.shutdown().await;
            if let Some(wire) = &mut self.backend {
                // The client may have left without waiting for its last requests to be answered.
                _ = wire.stream.write_all(&self.talk.to_send).await;
                _ = wire.stream.shutdown().await;
            }
        };
        _ = timeout(LOGIN_PATIENCE, farewell).await;
        // What PostgreSQL is still running may commit yet. It ends the session at once after that.
        let freshness = self.freshness().clone();
        if let Some(wire) = self.backend.take().filter(|_| is_in_doubt && self.talk.may_write()) {
            self.shared().host.spawn(async move {
                let (mut rest, mut nowhere) =
                    (wire.stream.take(HELD_BYTES as u64), tokio::io::sink());
                _ = timeout(LOGIN_PATIENCE, tokio::io::copy(&mut rest, &mut nowhere)).await;
                freshness.tell_of_orphan();
            });
        }
    }

    fn end_for(&mut self, error: SqlError) -> Ended {
        if self.replies.passing == 0 {
            self.out.fatal(&error);
        }
        Ended
    }

    fn mind_silence(&self, minds: bool) {
        self.backend.iter().for_each(|it| it.stream.mind_silence(minds));
    }

    fn take_replies(&mut self) -> Result<(), Ended> {
        let mut start_of_reply = None;
        while self.committing.is_none()
            && self.replies.pass_on(&mut self.out.0)
            && let Some(message) = self.replies.take()?
        {
            let (tag, start) = (message[0], *start_of_reply.get_or_insert(self.out.0.len()));
            if tag == b'E'
                && (self.talk.is_idle() || self.talk.is_rechecking())
                && self.replies.passing == 0
                && is_fatal(&message)
            {
                self.last_words = Some(message);
                continue;
            }
            match tag {
                b'A' => {
                    self.seen = self.freshness().floor();
                    self.owe_what_is_shown();
                    self.holding.result = None;
                }
                b'S' => {
                    self.reader.distrust(false);
                    self.watching.watches().inspect(|watches| watches.review());
                }
                b'C' if message[5..] == *b"DISCARD ALL\0" => self.watching = Default::default(),
                b'E' if is_fatal(&message) && self.replies.passing == 0 => {
                    self.last_words = Some(Bytes::new())
                }
                b'E' => self.sparing.note_error(&message),
                b'Z' => self.hand_in_glimpses(),
                b'T' => self.note_description(&message[5..]),
                _ => {}
            }
            let answering = self.talk.answering();
            match self.talk.receive(&message) {
                Reply::Show => self.show(&message, answering),
                Reply::Hide => self.replies.is_dropping = true,
                Reply::Ready(finished) => {
                    let held = self.lone_result(&finished);
                    self.finish(finished, start);
                    self.holding.result = held.map(|it| it.at(start..self.out.0.len()));
                    start_of_reply = None;
                }
                Reply::Rechecked(answer) => self.take_recheck(answer),
                Reply::Fatal(error) => {
                    self.out.fatal(&error);
                    return Err(Ended);
                }
                Reply::Broken => {
                    self.last_words = Some(message);
                    return Err(Ended);
                }
            }
        }
        if self.talk.is_settled() {
            self.hand_in_glimpses();
        }
        if self.talk.is_idle() && std::mem::take(&mut self.unread) > SURELY_RECEIVED {
            self.mind_silence(true);
        }
        if let Some(committed) = self.talk.take_early_commit() {
            self.acknowledge(committed, start_of_reply.unwrap_or(self.out.0.len()));
        }
        if self.talk.take_early_result() && self.reader.is_monotonic() {
            self.owe_what_is_shown();
        }
        Ok(())
    }

    /// For a reply to the client's own messages, or to a piece of them.
    fn show(&mut self, message: &[u8], answering: Option<Answering>) {
        let is_replaced =
            self.footnote.as_mut().is_some_and(|it| it.amend(message, &mut self.out.0));
        if is_replaced || self.script.hides(message) {
            self.replies.is_dropping = true;
            return;
        }
        let bracket = self.script.is_at_bracket().then_some(Answering::Translated);
        self.completion.show(message, bracket.or(answering), &mut self.out.0);
    }

    /// Its reply has added to the output from `start` on.
    fn finish(&mut self, finished: Finished, start: usize) {
        let was_monotonic = self.reader.is_monotonic();
        self.reader.note(&finished);
        let is_monotonic = was_monotonic || self.reader.is_monotonic();
        self.account_for(&finished);
        let Finished { effects, committed, has_failed, has_said_commit, .. } = finished;
        let (shared, freshness) = (self.shared(), self.freshness());
        if finished.is_witness_refused {
            shared.relaying.witness_refused.fetch_max(self.last_sent_under, Relaxed);
        }
        (self.spill, self.footnote) = (None, None);
        if effects.writes || committed.writes || (effects.reads && is_monotonic) {
            self.seen = freshness.floor();
            freshness.count_result();
        }
        self.acknowledge(if finished.is_void { Effects::default() } else { committed }, start);
        if effects.reads && is_monotonic && !finished.is_void {
            self.owe_what_is_shown();
        }
        if has_said_commit && !self.put_off.is_empty() {
            self.committing = Some(has_failed);
            return;
        }
        if !self.talk.in_upstream_block() {
            self.put_off.clear();
        }
        self.ready(has_failed);
    }

    /// Ends the reply to a batch, unless that was only a piece of a script.
    fn ready(&mut self, has_failed: bool) {
        let sequel = self.script.end_piece(has_failed, self.talk.status());
        if sequel != Sequel::Commit {
            self.completion.release(&mut self.out.0);
        }
        match sequel {
            Sequel::Ready => self.out.ready(self.talk.status()),
            Sequel::Skip => self.talk.skip_to_sync(),
            Sequel::More | Sequel::Commit => {}
        }
    }
}
