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
mod completion;
mod conversation;
mod encoding;
mod explain;
mod glimpses;
mod holding;
mod keepalives;
mod local;
mod login;
mod own;
mod replies;
mod requests;
mod routes;
mod sockets;
mod spillway;
mod vet;
mod zones;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, timeout};
use tributary_epoch::{Cluster, Epoch};
use tributary_follow::{Floor, Follow, Freshness};
use tributary_host::workers::HangUp;
use tributary_host::{Counter, Host, MetricName};
use tributary_kept::Keeper;
use tributary_scan::Script;
use tributary_schema::{Server, TableId, Upstream};
use tributary_value::{SqlError, SqlState};
use tributary_view::Views;

use self::conversation::Conversation;
use self::sockets::{Back, Front};
use self::spillway::{Spill, Spillway};
use crate::codec::{Output, Unsent};
use crate::sampler::Countdown;
use crate::session::Canceller;
use crate::watching::Watching;
use crate::wire::{self, CANCEL_REQUEST};
use crate::{Gateway, Risk, Shared};

/// A client that has not logged in may hold a connection to PostgreSQL no longer than this.
const LOGIN_PATIENCE: Duration = Duration::from_secs(30);
/// Nothing is added to a buffer that has this much waiting to be sent.
const BACKLOG_BYTES: usize = 128 << 10;
/// A larger batch is relayed, and a larger message is passed on as it arrives.
const HELD_BYTES: usize = 256 << 10;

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
    let (login, _seat) = match entry.await {
        Ok(entry) => entry,
        Err(error @ SqlError { state, .. }) => {
            shared.metrics.failed_logins.add((state == SqlState::INVALID_PASSWORD).into());
            return wire::say_farewell(&mut client, &[], &error).await;
        }
    };
    let mut relay = RelayedSession {
        gateway,
        canceller,
        login: Identity {
            following: (login.is_in_database && !login.is_for_replication)
                .then_some(upstream.position),
            is_for_replication: login.is_for_replication,
            is_in_database: login.is_in_database,
            name: login.user.clone(),
            user: login.user,
            server,
            address_checked: 0,
            likeness: local::Likeness { opened, ..Default::default() },
        },
        front: Front::new(client, Unsent::new(shared.results.clone())),
        back: Back::new(login.backend),
        talk: Conversation::new(&login.greeting),
        out: Output(login.greeting),
        script: Script::default(),
        holding: Default::default(),
        standing: Default::default(),
        reader: Default::default(),
        errand: Default::default(),
        seen: Floor::default(),
        epoch: Epoch::default(),
        spill: None,
        next_sample: shared.sampler.countdown(),
        put_off: Default::default(),
        sparing: local::Sparing::new(login.key),
        watching: Watching::default(),
        preparations: Default::default(),
    };
    relay.begin_keepalives(&startup);
    let Err(Ended) = relay.run(&startup).await;
    relay.close().await;
}

/// The connection is over. Whatever the client should be told is in its output.
struct Ended;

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

/// Who has logged in, and where.
struct Identity<'a> {
    /// Which `follow` it logged in under, unless it is in another database or is for replication.
    following: Option<TableId>,
    is_in_database: bool,
    /// If so, nothing of ours can be run in it.
    is_for_replication: bool,
    name: String,
    /// Once it has been [identified](RelayedSession::identify), as [`tributary_follow::sender_of`] gives it.
    user: String,
    server: &'a Server,
    /// The last version of the catalog that was seen to name that server.
    address_checked: u64,
    likeness: local::Likeness,
}

struct RelayedSession<'a, C> {
    gateway: &'a Gateway,
    canceller: Arc<Canceller>,
    login: Identity<'a>,

    // What relaying takes.
    front: Front<C>,
    out: Output,
    back: Back,
    talk: Conversation,
    script: Script,
    holding: holding::Holding,
    sparing: local::Sparing,

    // What serving takes.
    standing: local::Standing,
    reader: local::Reader,
    errand: local::Errand,
    /// The client may have seen all that is under this floor, or in that epoch.
    seen: Floor,
    epoch: Epoch,
    /// Held while PostgreSQL answers a read that a cache should have.
    spill: Option<Spill<'a>>,
    next_sample: Countdown,

    // What Tributary's own statements take.
    put_off: caches::PutOff,
    watching: Watching,
    preparations: local::Preparations,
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
            if let Some(has_failed) = self.put_off.committing.take() {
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
            self.await_input().await?;
        }
    }

    /// Whether something of ours is to be run in the session, and now can be.
    fn has_chores(&self) -> bool {
        let status = self.talk.status();
        (self.front.keepalives.are_due(status)
            || self.sparing.must_mend(status)
            || self.has_chores_of_holding())
            && self.talk.is_idle()
            && self.script.is_empty()
            && self.back.replies.passing + self.front.requests.passing == 0
            && !(self.login.is_for_replication || self.front.has_finished)
            && self.back.lost.is_none()
            && self.back.last_words.is_none()
    }

    async fn do_chores(&mut self) -> Result<(), Ended> {
        let status = self.talk.status();
        let chores = async {
            self.do_chores_of_holding().await?;
            if self.front.keepalives.are_due(status) {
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
}
