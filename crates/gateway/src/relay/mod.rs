//! Serves the clients of a cluster that follows a PostgreSQL.
//!
//! Each client has a connection of its own upstream, and whatever it sends is passed on byte for
//! byte, unless all of a batch can be answered here: by caches (`local`), or because it is about
//! Tributary (`own`). A cached read that fails for any reason is sent upstream after all.
//!
//! Invariants: replies reach the client in the order of its requests. A cached read shows everything
//! that was committed before the session last heard from PostgreSQL, and the reply to a commit is
//! held until every node's caches show it, or have stopped being read.

mod buffers;
mod caches;
mod completion;
mod conversation;
mod encoding;
mod lifting;
mod local;
mod login;
mod own;
mod routes;
mod scan;
mod spillway;
mod vet;
mod zones;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tributary_epoch::{Cluster, Epoch};
use tributary_follow::{Floor, Follow, Freshness, LocalTime, Need, Obstruction};
use tributary_host::workers::HangUp;
use tributary_host::{Counter, Host, MetricName};
use tributary_kept::Keeper;
use tributary_schema::{Server, TableId, Upstream};
use tributary_upstream::{Message, Rows, Wire, is_listening, put_message};
use tributary_value::wire::{Format, write_data_row};
use tributary_value::{SqlError, SqlResult, SqlState, Type, Value};
use tributary_view::Views;

use self::buffers::{Inbound, poll_drain, size_of_message};
use self::completion::Completion;
use self::conversation::{Conversation, Finished, Reply};
use self::scan::{Effects, Kind, Traits};
use self::spillway::{Spill, Spillway};
use crate::codec::{Body, Output, Unsent, messages};
use crate::sampler::Countdown;
use crate::session::Canceller;
use crate::wire::{self, CANCEL_REQUEST};
use crate::{Gateway, Shared};

/// A client that has not logged in may hold a connection to PostgreSQL no longer than this.
const LOGIN_PATIENCE: Duration = Duration::from_secs(30);
/// Nothing is added to a buffer that has this much waiting to be sent.
const BACKLOG_BYTES: usize = 128 << 10;
/// A larger batch is relayed, and a larger message is passed on as it arrives.
const HELD_BYTES: usize = 256 << 10;
/// No more is held of the reply to a batch of ours, as when a result has grown since it was sighted.
const COLLECTED_BYTES: usize = 16 << 20;
/// PostgreSQL's machine takes this much even while the server reads nothing.
const SURELY_RECEIVED: usize = 16 << 10;
/// For this long, a large request may make no progress, and then a new connection go unanswered.
const STALL: Duration = Duration::from_millis(1200);
/// PostgreSQL ends all its connections within this long of being told to stop.
const STOPPING: Duration = Duration::from_millis(50);
/// After a connection to PostgreSQL is lost, how long to look for signs that PostgreSQL itself is
/// still there.
const LOSS_CHECK: Duration = Duration::from_millis(250);
/// Of a savepoint whose name no client would choose.
const SAVE: &str = "SAVEPOINT \"tributary\x01relay\"";
const UNDO: &str = "ROLLBACK TO \"tributary\x01relay\"";
const RELEASE: &str = "RELEASE \"tributary\x01relay\"";
/// A syntax error, which says in PostgreSQL's log why it was sent.
const FAIL: &str = "cancelled while Tributary held the statement";

trait Client: AsyncRead + AsyncWrite + Unpin {}

impl<S: AsyncRead + AsyncWrite + Unpin> Client for S {}

/// What a node's relays share.
pub struct Relaying {
    pub follow: Follow,
    routes: routes::Routes,
    keeper: Arc<Keeper>,
    zones: zones::Verdicts,
    proven: login::Proven,
    spillway: Spillway,
    /// The last version of the catalog under which PostgreSQL refused a witness. A grant makes another.
    witness_refused: AtomicU64,
    cached_reads: Counter,
    pub relayed_reads: Counter,
}

impl Relaying {
    pub fn new(host: &Host, cluster: Cluster, follow: Follow, views: Views) -> Relaying {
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
        Relaying {
            follow,
            keeper,
            routes: Default::default(),
            zones: Default::default(),
            proven: Default::default(),
            spillway: Spillway::new(),
            witness_refused: Default::default(),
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

/// The client has PostgreSQL's own key, so any node can pass a cancellation on. It takes the closing
/// of its connection to mean that this has been acted on, and sends its next statement then.
async fn cancel(shared: &Shared, server: &Server, key: Vec<u8>) {
    // The session's node first, so that a read which it relays meanwhile is not missed by both.
    crate::cancel::anywhere(shared, key.get(..8).unwrap_or_default()).await;
    _ = send_cancellation(server, &login::packet(CANCEL_REQUEST, &key)).await;
}

async fn send_cancellation(server: &Server, packet: &[u8]) -> SqlResult<()> {
    let mut wire = Wire::open(server).await?;
    wire.send(packet).await?;
    _ = timeout(LOGIN_PATIENCE, wire.receive()).await;
    Ok(())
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
    let entry = async {
        let way = (server, &shared.relaying.proven);
        let login = login::log_in(&mut client, way, (code, &startup), shared.secrets.is_some());
        let slow = |_| SqlError::new(SqlState::CONNECTION_FAILURE, "logging in took too long");
        let login = timeout(LOGIN_PATIENCE, login).await.map_err(slow)??;
        let seat = shared.connections.admit(login.key << 1, &login.user, canceller.clone()).await?;
        Ok((login, seat))
    };
    let (login, _seat) = match entry.await {
        Ok(entry) => entry,
        Err(error @ SqlError { state, .. }) => {
            shared.metrics.failed_logins.add((state == SqlState::INVALID_PASSWORD).into());
            return wire::say_farewell(&mut client, &[], &error).await;
        }
    };
    let mut relay = RelayedSession {
        gateway,
        following: login.is_followed.then_some(upstream.position),
        is_in_database: login.is_in_database,
        user: login.user,
        server,
        address_checked: 0,
        last_sent_under: 0,
        requests: Inbound::default(),
        talk: Conversation::new(&login.greeting),
        out: Output(login.greeting),
        completion: Completion::default(),
        unsent: Unsent::new(shared.results.clone()),
        replies: Inbound { buffer: login.wire.input, passing: 0 },
        upstream: login.wire.stream,
        unread: 0,
        reader: local::Reader::default(),
        seen: Floor::default(),
        epoch: Epoch::default(),
        script: VecDeque::new(),
        owed: None,
        spill: None,
        put_off: Vec::new(),
        last_put_off: 0,
        migration: Vec::new(),
        obstruction: Obstruction::default(),
        committing: None,
        footnote: None,
        last_words: None,
        lost: None,
        is_unflushed: [false; 2],
        next_sample: shared.sampler.countdown(),
        canceller,
        client,
    };
    let Err(Ended) = relay.run().await;
    relay.close().await;
}

/// The connection is over. Whatever the client should be told is in its output.
struct Ended;

/// For an `ErrorResponse`.
fn is_fatal(message: &[u8]) -> bool {
    !message[5..].split(|byte| *byte == 0).any(|field| field == b"VERROR")
}

struct RelayedSession<'a, C> {
    gateway: &'a Gateway,
    /// Which `follow` it logged in under, unless it is in another database or is for replication.
    following: Option<TableId>,
    is_in_database: bool,
    user: String,
    /// Where it logged in, and the last version of the catalog that was seen to name the same place.
    server: &'a Server,
    address_checked: u64,
    /// The version of the catalog when its last batch was sent upstream.
    last_sent_under: u64,
    client: C,
    requests: Inbound,
    out: Output,
    completion: Completion,
    unsent: Unsent,
    upstream: Box<dyn tributary_upstream::Stream>,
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
    /// The pieces of a simple query that have yet to run, each as a message.
    script: VecDeque<Bytes>,
    /// What every node has to show first, if the output acknowledges a commit.
    owed: Option<Need>,
    /// Held while PostgreSQL answers a read that a cache should have.
    spill: Option<Spill<'a>>,
    put_off: caches::PutOff,
    last_put_off: u64,
    /// Unsent statements that a published table could be in the way of.
    migration: Vec<u8>,
    obstruction: Obstruction,
    /// The end of a reply waits for that to be done. This says whether its batch failed.
    committing: Option<bool>,
    /// One more line for the plan that PostgreSQL is about to send.
    footnote: Option<Value>,
    /// An error that PostgreSQL sent unasked, as it does before it closes a connection.
    last_words: Option<Bytes>,
    /// When the connection upstream was lost. Only a session that allows old answers outlives that.
    lost: Option<LocalTime>,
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

    fn has_caches(&self) -> bool {
        self.freshness().has_caches()
    }

    async fn run(&mut self) -> Result<std::convert::Infallible, Ended> {
        loop {
            let taken = self.take_replies();
            if let Some(need) = self.owed.take() {
                Box::pin(self.freshness().await_everywhere(need)).await;
            }
            taken?;
            if let Some(has_failed) = self.committing.take() {
                Box::pin(self.make_put_off()).await?;
                self.ready(has_failed);
                continue;
            }
            self.check_address()?;
            self.take_requests().await?;
            if !self.migration.is_empty() {
                let text = std::mem::take(&mut self.migration);
                let text = String::from_utf8_lossy(&text);
                Box::pin(self.follow().give_way(&text, &mut self.obstruction)).await;
            }
            let has_input = match self.lost {
                None if self.unread > SURELY_RECEIVED => Box::pin(self.exchange_much()).await?,
                None => self.exchange().await?,
                Some(lost) => Box::pin(self.exchange_alone(lost)).await?,
            };
            if !has_input {
                Box::pin(self.lose_upstream()).await?;
            }
        }
    }

    /// Sends what it can, until there is more to deal with. Returns false if PostgreSQL has gone.
    async fn exchange(&mut self) -> Result<bool, Ended> {
        let is_resting = self.talk.is_idle() && self.script.is_empty();
        let mut closing = pin!(self.shared().connections.closing());
        let backlogs = |relay: &Self| {
            [relay.out.0.len(), relay.talk.to_send.len()].map(|it| it >= BACKLOG_BYTES)
        };
        let before = backlogs(self);
        poll_fn(|context| {
            let [to_client, to_upstream] = &mut self.is_unflushed;
            let sent = poll_drain(&mut self.client, (&mut self.out.0, to_client), context)
                .map_err(|_| Ended)?;
            if sent.is_ready() {
                self.unsent.sent(|| 0);
                self.out.take_back(0);
            }
            // If this fails, what PostgreSQL last said is still to be read.
            if let Poll::Ready(Err(_)) =
                poll_drain(&mut self.upstream, (&mut self.talk.to_send, to_upstream), context)
            {
                self.talk.to_send.clear();
            }
            let [is_client_behind, _] = backlogs(self);
            let mut has_news = backlogs(self) != before;
            if !is_client_behind && self.lost.is_none() && self.replies.buffer.len() < HELD_BYTES {
                match self.replies.poll_fill(&mut self.upstream, context) {
                    Poll::Ready(Err(Ended)) => return Poll::Ready(Ok(false)),
                    read => has_news |= read.is_ready(),
                }
            }
            if is_resting && sent.is_ready() && closing.as_mut().poll(context).is_ready() {
                return Poll::Ready(Err(Ended));
            }
            if self.requests.buffer.len() < HELD_BYTES {
                has_news |= self.requests.poll_fill(&mut self.client, context)?.is_ready();
            }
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
        self.upstream.mind_silence(true);
        let exchanged = tokio::select! {
            biased;
            exchanged = self.exchange() => exchanged,
            () = knock => Ok(true),
        };
        self.upstream.mind_silence(false);
        exchanged
    }

    async fn exchange_alone(&mut self, lost: LocalTime) -> Result<bool, Ended> {
        let exchanged = timeout(LOSS_CHECK, self.exchange()).await.unwrap_or(Ok(true));
        if self.freshness().epoch_after(lost).is_some() { Err(Ended) } else { exchanged }
    }

    /// Ends the session as PostgreSQL did, unless that is out of reach and the session allows old answers.
    async fn lose_upstream(&mut self) -> Result<(), Ended> {
        self.lost = Some(self.freshness().now());
        if !self.talk.is_idle() || self.talk.in_upstream_block() || self.staleness().is_zero() {
            return Err(Ended);
        }
        sleep(STOPPING).await;
        self.lost = Some(self.freshness().now());
        if self.freshness().is_flowing(LOSS_CHECK).await { Err(Ended) } else { Ok(()) }
    }

    async fn close(mut self) {
        match self.last_words.take() {
            Some(last_words) => self.out.0.extend_from_slice(&last_words),
            None if self.lost.is_some() && self.replies.passing == 0 => {
                let message = "the connection to PostgreSQL was lost";
                self.out.fatal(&SqlError::new(SqlState::CONNECTION_FAILURE, message));
            }
            None => {}
        }
        let farewell = async {
            _ = self.client.write_all(&self.out.0).await;
            _ = self.client.shutdown().await;
            // The client may have left without waiting for its last requests to be answered.
            _ = self.upstream.write_all(&self.talk.to_send).await;
            _ = self.upstream.shutdown().await;
        };
        _ = timeout(LOGIN_PATIENCE, farewell).await;
    }

    fn take_replies(&mut self) -> Result<(), Ended> {
        while self.committing.is_none()
            && self.replies.pass_on(&mut self.out.0)
            && let Some(message) = self.replies.take()?
        {
            let tag = message[0];
            if tag == b'E'
                && (self.talk.is_idle() || self.talk.is_rechecking())
                && self.replies.passing == 0
                && is_fatal(&message)
            {
                self.last_words = Some(message);
                continue;
            }
            match tag {
                b'A' => self.seen = self.freshness().floor(),
                b'S' => self.reader.distrust(false),
                b'T' => self.note_description(&message[5..]),
                _ => {}
            }
            if let Some(line) = self.footnote.take_if(|_| *message == *b"C\0\0\0\x0cEXPLAIN\0") {
                write_data_row(&mut self.out.0, [(&line, Type::Text, Format::Text)]);
            }
            let query = self.talk.answering();
            match self.talk.receive(&message) {
                Reply::Show => self.completion.show(&message, query, &mut self.out.0),
                Reply::Hide => {}
                Reply::Ready(finished) => self.finish(finished),
                Reply::Rechecked(answer) => self.take_recheck(answer),
                Reply::Outdated => {
                    let message = "cached plan must not change result type";
                    self.out.fatal(&SqlError::new(SqlState::NOT_SUPPORTED, message));
                    return Err(Ended);
                }
                Reply::Broken => {
                    self.last_words = Some(message);
                    return Err(Ended);
                }
            }
        }
        if self.talk.is_idle() && std::mem::take(&mut self.unread) > SURELY_RECEIVED {
            self.upstream.mind_silence(true);
        }
        if let Some(committed) = self.talk.take_early_commit() {
            self.owe(committed);
        }
        Ok(())
    }

    /// Holds the output until every node shows what was committed.
    fn owe(&mut self, committed: Effects) {
        // Roles are shared by all databases.
        let matters = committed.defines || (committed.writes && self.is_in_database);
        if matters && self.freshness().may_hide_commits() {
            self.owed = self.owed.max(Some(if committed.defines {
                Need::Everything
            } else {
                Need::Tables
            }));
        }
    }

    fn finish(&mut self, finished: Finished) {
        let is_monotonic = self.reader.is_monotonic();
        self.reader.note(&finished);
        self.account_for(&finished);
        let Finished { effects, committed, has_failed, has_said_commit, .. } = finished;
        let (shared, freshness) = (self.shared(), self.freshness());
        self.completion.release(&mut self.out.0);
        if finished.is_witness_refused {
            shared.relaying.witness_refused.fetch_max(self.last_sent_under, Relaxed);
        }
        (self.spill, self.footnote) = (None, None);
        if effects.writes || committed.writes || (effects.reads && is_monotonic) {
            self.seen = freshness.floor();
        }
        self.owe(committed);
        if has_said_commit && !self.put_off.is_empty() {
            self.committing = Some(has_failed);
            return;
        }
        if !self.talk.in_upstream_block() {
            self.put_off.clear();
            self.obstruction = Obstruction::default();
        }
        self.ready(has_failed);
    }

    /// Ends the reply to a batch, unless that was only a piece of a script.
    fn ready(&mut self, has_failed: bool) {
        if has_failed {
            self.script.clear();
        }
        if self.script.is_empty() {
            self.out.ready(self.talk.status());
        }
    }

    async fn take_requests(&mut self) -> Result<(), Ended> {
        while self.out.0.len() < BACKLOG_BYTES && self.talk.to_send.len() < BACKLOG_BYTES {
            if !self.requests.pass_on(&mut self.talk.to_send) {
                break;
            }
            let may_answer = self.talk.is_idle() && self.replies.passing == 0;
            if let Some(piece) = self.script.pop_front_if(|_| may_answer) {
                self.answer_or_forward(&piece).await?;
                continue;
            }
            match self.next_batch()? {
                Next::Incomplete => break,
                _ if self.must_wait_for_commit() => break,
                Next::Whole(size) if may_answer => {
                    let batch = self.requests.buffer.split_to(size);
                    self.answer_or_forward(&batch).await?;
                }
                Next::Whole(size) => {
                    let buffer = std::mem::take(&mut self.requests.buffer);
                    let is_worth_waiting = self.may_be_answered(&buffer[..size]);
                    self.requests.buffer = buffer;
                    if is_worth_waiting {
                        break;
                    }
                    let batch = self.requests.buffer.split_to(size);
                    self.forward_batch(&batch)?;
                }
                Next::Foreign => {
                    let Some(message) = self.requests.take()? else { break };
                    self.forward(&message, self.requests.passing == 0)?;
                }
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    /// What is put off needs the connection for itself at the commit, so nothing is pipelined
    /// behind a batch that may be that commit. The messages of a `COPY` are not held up.
    fn must_wait_for_commit(&self) -> bool {
        !(self.put_off.is_empty() || self.talk.is_idle() || self.talk.is_mid_batch())
            && matches!(self.requests.buffer.first(), Some(b'B'..=b'F' | b'P' | b'Q'))
    }

    /// Ends a session whose server is no longer the one that is followed. Nobody else would see its writes.
    fn check_address(&mut self) -> Result<(), Ended> {
        let cluster = &self.shared().cluster;
        if self.requests.buffer.is_empty() || self.address_checked == cluster.catalog_version() {
            return Ok(());
        }
        let catalog = cluster.catalog();
        if catalog.upstream.as_ref().is_none_or(|upstream| upstream.server.is_at(self.server)) {
            self.address_checked = catalog.version;
        } else if self.talk.is_idle() && self.replies.passing == 0 {
            let message = "the cluster has been given another address for PostgreSQL";
            self.out.fatal(&SqlError::new(SqlState::ADMIN_SHUTDOWN, message));
            return Err(Ended);
        }
        Ok(())
    }

    fn next_batch(&self) -> Result<Next, Ended> {
        let (buffer, mut at, mut is_bound) = (&self.requests.buffer, 0, false);
        while let Some(size) = size_of_message(&buffer[at..])? {
            let (tag, end) = (buffer[at], at + size);
            let is_copy = matches!(tag, b'c' | b'd' | b'f');
            if !self.script.is_empty() && !is_copy {
                return Ok(Next::Incomplete);
            }
            if self.talk.is_mid_batch()
                || end > HELD_BYTES
                || !matches!(tag, b'B'..=b'E' | b'H' | b'P' | b'Q' | b'S')
            {
                return Ok(Next::Foreign);
            }
            if end > buffer.len() {
                return Ok(Next::Incomplete);
            }
            is_bound = tag == b'B' || (is_bound && tag != b'E');
            // The client does not wait at a `Flush` if it has begun to send what ends the batch or the portal.
            let goes_on = || match buffer[end..] {
                [b'S', ..] => true,
                [b'E', 0, 0, 0, 9, _, _, _, _, _, b'H' | b'S', ..] => is_bound,
                _ => false,
            };
            if matches!(tag, b'Q' | b'S') || (tag == b'H' && !goes_on()) {
                return Ok(Next::Whole(end));
            }
            at = end;
        }
        Ok(if buffer.len() >= HELD_BYTES { Next::Foreign } else { Next::Incomplete })
    }

    async fn answer_or_forward(&mut self, batch: &[u8]) -> Result<(), Ended> {
        if self.answer(batch).await? {
            return Ok(());
        }
        if !self.has_caches() {
            // A `BEGIN` then goes upstream at once, before any query behind it has been looked at.
            self.may_be_answered(batch);
        }
        self.forward_batch(batch)
    }

    /// Also times it, if it has a query.
    fn forward_batch(&mut self, batch: &[u8]) -> Result<(), Ended> {
        let timed = self.begin_timing(batch);
        messages(batch).try_for_each(|message| self.forward(message, true))?;
        timed.into_iter().for_each(|timed| self.talk.time_last_batch(timed));
        self.recheck_ahead();
        Ok(())
    }

    /// Makes the next batches of a simple query that has statements of ours among others.
    fn begin_script(&mut self, text: &[u8]) {
        self.script.extend(scan::pieces(text).into_iter().map(|piece| {
            let mut message = BytesMut::new();
            put_message(&mut message, b'Q', &[piece, b"\0"]);
            message.freeze()
        }));
    }

    fn forward(&mut self, message: &[u8], is_whole: bool) -> Result<(), Ended> {
        if self.lost.is_some() {
            return Err(Ended);
        }
        let (tag, mut body) = (message[0], Body(&message[5..]));
        let mut agreed = None;
        if tag == b'P' && is_whole {
            let text = body.name().and_then(|_| Body(body.0).name());
            if let Ok(Traits { kind: Kind::Select, effects, .. }) = text.map(Traits::of) {
                agreed = self.route(body.0);
                // The client may be told of columns that the caches do not have yet.
                let has_cache = agreed.as_ref().is_some_and(|route| route.cached.is_some());
                if has_cache || (effects.reads && self.reader.is_monotonic()) {
                    self.seen = self.freshness().floor();
                }
            }
        } else if tag == b'B'
            && let Ok(name) = body.name().and(body.name())
        {
            self.seek_agreement(name);
        }
        if matches!(tag, b'Q' | b'S') {
            self.last_sent_under = self.shared().cluster.catalog_version();
            // Not for caches that have just gone, which may be because the witness is forbidden.
            self.talk.calls_witnesses = self.following.is_some()
                && self.shared().relaying.witness_refused.load(Relaxed) < self.last_sent_under
                && self.freshness().may_hide_commits();
        }
        self.reader.close_portal();
        self.note_sent(message.len());
        if self.talk.send(message, is_whole, agreed) == Kind::Select {
            self.shared().relaying.relayed_reads.increment();
        } else if matches!(tag, b'P' | b'Q')
            && self.is_in_database
            && self.obstruction.concerns(message)
        {
            self.migration.extend_from_slice(&message[5..]);
        }
        if tag == b'X' && (self.talk.is_idle() || self.talk.is_rechecking()) {
            Err(Ended)
        } else {
            Ok(())
        }
    }

    fn note_sent(&mut self, bytes: usize) {
        if self.unread <= SURELY_RECEIVED && self.unread + bytes > SURELY_RECEIVED {
            self.upstream.mind_silence(false);
        }
        self.unread += bytes;
    }

    /// Runs a query of ours in the client's session, which must be idle. The client's output may
    /// gain notifications meanwhile, but is not sent.
    async fn ask(&mut self, sql: &str, aside: &mut BytesMut) -> Result<SqlResult<Rows>, Ended> {
        conversation::put_own_statement(&mut self.talk.to_send, sql.as_bytes());
        let rows = self.collect(b"D", aside).await?;
        Ok(rows.and_then(|rows| rows.iter().map(Message::row).collect()))
    }

    /// The same for a question that the client did not ask, whose failure must leave its transaction
    /// as it was. Only a failure costs another round trip.
    async fn inquire(&mut self, sql: &str, aside: &mut BytesMut) -> Result<SqlResult<Rows>, Ended> {
        if !self.talk.in_upstream_block() || self.talk.status() == b'E' {
            return self.ask(sql, aside).await;
        }
        for statement in [SAVE, sql] {
            conversation::put_own_statement(&mut self.talk.to_send, statement.as_bytes());
        }
        let answer = self.ask(RELEASE, aside).await?;
        if self.talk.status() == b'E' {
            conversation::close_own_portal(&mut self.talk.to_send);
            conversation::put_own_statement(&mut self.talk.to_send, UNDO.as_bytes());
            // If this fails too, the client hears so from its next statement.
            _ = self.ask(RELEASE, aside).await?;
        }
        Ok(answer)
    }

    /// Leaves the client's transaction, if it has one, as an error of PostgreSQL's own would.
    async fn fail_block(&mut self) -> Result<(), Ended> {
        if self.talk.status() != b'T' {
            return Ok(());
        }
        if let Some(begin) = self.talk.withheld_begin.take() {
            conversation::put_own_statement(&mut self.talk.to_send, &begin);
        }
        let mut aside = BytesMut::new();
        _ = self.ask(FAIL, &mut aside).await?;
        self.out.0.extend_from_slice(&aside);
        // The cancellation itself may have ended the `BEGIN`. Nothing may run outside the transaction.
        if self.talk.status() == b'E' { Ok(()) } else { Err(Ended) }
    }

    /// Ends a batch of ours, and returns its replies that have one of these tags.
    async fn collect(
        &mut self,
        tags: &[u8],
        aside: &mut BytesMut,
    ) -> Result<SqlResult<Vec<Message>>, Ended> {
        if self.lost.is_some() {
            return Err(Ended);
        }
        put_message(&mut self.talk.to_send, b'S', &[]);
        self.upstream.write_all(&self.talk.to_send.split()).await.map_err(|_| Ended)?;
        self.upstream.flush().await.map_err(|_| Ended)?;
        let (mut found, mut bytes) = (Ok(Vec::new()), 0);
        loop {
            let size = size_of_message(&self.replies.buffer)?;
            let Some(size) = size.filter(|size| *size <= self.replies.buffer.len()) else {
                // It may wait for a lock for as long as another holds that.
                let filled = poll_fn(|context| self.replies.poll_fill(&mut self.upstream, context));
                tokio::select! {
                    biased;
                    filled = filled => filled?,
                    () = self.canceller.departure() => return Err(Ended),
                }
                continue;
            };
            let whole = self.replies.buffer.split_to(size).freeze();
            let message = Message { tag: whole[0], body: whole.slice(5..) };
            bytes += size + size_of::<Message>();
            match (message.tag, &mut found) {
                (b'D' | b'd', Ok(_)) if bytes > COLLECTED_BYTES => {
                    found = Err(SqlError::unsupported("so large a reply"))
                }
                (tag, Ok(found)) if tags.contains(&tag) => found.push(message),
                (b'E', _) => (found, self.last_words) = (Err(message.error()), Some(whole)),
                (b'A' | b'S', _) => {
                    self.seen = self.freshness().floor();
                    if message.tag == b'S' {
                        self.talk.note_setting(&message.body);
                    }
                    aside.extend_from_slice(&whole);
                }
                (b'Z', _) => {
                    self.talk.set_status(message.body.first().copied().unwrap_or(b'I'));
                    self.last_words = None;
                    return Ok(found);
                }
                _ => {}
            }
        }
    }
}

/// What the client's input starts with.
enum Next {
    Incomplete,
    /// A batch of this size, or the part of one that a `Flush` ends.
    Whole(usize),
    /// A message that can only be relayed.
    Foreign,
}
