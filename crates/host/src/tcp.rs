//! The production host: real threads, and one TCP connection per pair and lane, made on demand, at a
//! bounded rate, and closed when idle.
//!
//! A connection that stops making progress is given up rather than left to TCP's exponential
//! backoff, so traffic resumes within a fraction of a second of a cut healing. The handshake and
//! everything after it need only a byte stream. On a secure node that is mutual TLS, and nothing is
//! read from a peer before it has shown its certificate.
//!
//! Invariant: a packet is acted on only if its sender was of this node's cluster, or of none, when it
//! sent it, and is not known to have been [replaced](crate::boots). A node that answers under another
//! name than was dialled is sent nothing but greetings.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use bytes::BytesMut;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tributary_security::{NodeSecrets, PeerClient, TlsServer};

use crate::boots::Tidings;
use crate::door::Door;
use crate::link::{Kind, Link, Packet, encode, frame};
use crate::squeeze::Opened;
use crate::workers::{Socket, Workers};
use crate::{Address, Host, Lane, Mismatch, Transport, Versions};

/// Names the protocol. Before [versions](crate::versions), its last byte rose with each change.
const MAGIC: [u8; 8] = *b"tribut\x00\x0d";
/// How an alert and a handshake begin.
const TLS_RECORDS: [u8; 2] = [0x15, 0x16];
/// Allows for one lost `SYN`, which the kernel repeats after a second.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The kernel repeats a lost SYN only after a second, so we start fresh attempts instead.
const CONNECT_STAGGER: Duration = Duration::from_millis(250);
/// How long calls fail without another attempt after a connection could not be made.
const REFUSAL_MEMORY: Duration = Duration::from_millis(50);
/// A cold node wants hundreds of connections at once, and with TLS each costs both ends a
/// millisecond. Beyond a burst, they are opened this far apart, but for the `Control` and `Lease` lanes'.
const DIAL_SPACING: Duration = Duration::from_millis(2);
/// Enough that a small cluster never waits to connect.
const DIAL_BURST: u32 = 128;
/// Ample for TLS on a busy machine, and a stranger who says nothing holds a socket no longer.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Connections that have yet to say who they are.
/// They get an eighth of the descriptors at most, since a node that cannot open a file has to stop.
const MAX_HANDSHAKES: usize = 1024;
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_millis(1500);
/// A link that is unused for this long is closed, so that a large cluster keeps only those that it
/// needs.
const IDLE_PERIOD: Duration = Duration::from_secs(30);
/// A read buffer follows its traffic between these sizes, since a node may have a thousand quiet peers.
const LEAST_READ_BYTES: usize = 2 << 10;
/// At this size a read's system call costs little beside copying its bytes.
const MOST_READ_BYTES: usize = 64 << 10;
/// A longer write is made in parts, so that its progress shows.
const MOST_WRITE_BYTES: usize = 256 << 10;
/// A write buffer is freed if it is larger than this, or than the traffic before needed.
const KEPT_WRITE_BYTES: usize = 128 << 10;
/// As much as a worker's, since the control plane decodes catalogs, whose expressions may be deep.
const PROMPT_STACK_BYTES: usize = 16 << 20;

/// A node known as `address` that accepts peers on `listener`. If that is bound to one IP,
/// outgoing connections leave from it.
pub fn serve(listener: TcpListener, address: Address) -> io::Result<Host> {
    serve_with(listener, address, None, None, || {})
}

/// Like [`serve`], over TLS if there are `secrets`, and on `workers` instead of the current runtime
/// if there are any. [`Host::fail`] calls `last_act` before it aborts the process.
pub fn serve_with(
    listener: TcpListener,
    address: Address,
    secrets: Option<&NodeSecrets>,
    workers: Option<&'static Workers>,
    last_act: impl Fn() + Send + Sync + 'static,
) -> io::Result<Host> {
    let source = Some(listener.local_addr()?.ip()).filter(|ip| !ip.is_unspecified());
    let tls = secrets.map(|secrets| secrets.to_peers.clone());
    let host = Host::new(
        address,
        Tcp {
            runtime: Handle::current(),
            workers,
            source,
            tls,
            dials: Dials::default(),
            punctual: OnceLock::new(),
            control: OnceLock::new(),
            shortage: Default::default(),
            last_act: Box::new(last_act),
        },
    );
    host.spawn(accept(host.clone(), listener, secrets.map(|secrets| secrets.for_peers.clone())));
    Ok(host)
}

/// A host that can call nodes but cannot be called, for command-line tools.
pub fn client(tls: Option<PeerClient>) -> Host {
    Host::new(
        Address::new("client"),
        Tcp {
            runtime: Handle::current(),
            workers: None,
            source: None,
            tls,
            dials: Dials::default(),
            punctual: OnceLock::new(),
            control: OnceLock::new(),
            shortage: Default::default(),
            last_act: Box::new(|| {}),
        },
    )
}

/// The id of the cluster that the node at `peer` belongs to, if it has joined one. An error of
/// the kind `InvalidData` means that something answered, but that waiting will not help.
pub async fn cluster_of(
    host: &Host,
    peer: &Address,
    tls: Option<&PeerClient>,
) -> io::Result<Option<u64>> {
    let stream = timeout(CONNECT_TIMEOUT, connect(peer, None)).await??;
    let (_, hello) = greet(host, (peer, Lane::Control), stream, tls).await?;
    Ok(Some(hello.cluster).filter(|cluster| *cluster != 0))
}

/// How many files and sockets this process may have open.
pub fn descriptors() -> usize {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 24) as usize
}

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

/// One with no TLS over it.
trait Bare: Stream + AsFd {}
impl<S: Stream + AsFd> Bare for S {}

struct Tcp {
    runtime: Handle,
    workers: Option<&'static Workers>,
    source: Option<IpAddr>,
    tls: Option<PeerClient>,
    dials: Dials,
    /// The runtime of the [punctual](Host::spawn_punctual) tasks, once there is one.
    punctual: OnceLock<Handle>,
    /// And that of the control plane, once that has been [set apart](Host::set_apart) here or by a peer.
    control: OnceLock<Handle>,
    shortage: parking_lot::Mutex<crate::shortage::Gauge>,
    last_act: Box<dyn Fn() + Send + Sync>,
}

/// When the dials so far would have ended, had each taken its spacing.
#[derive(Default)]
struct Dials(Mutex<Option<Instant>>);

impl Dials {
    /// When one more may begin, unless that is now.
    fn book(&self) -> Option<Instant> {
        let (mut booked, now) = (self.0.lock(), Instant::now());
        let end = booked.map_or(now, |it| it.max(now)) + DIAL_SPACING;
        *booked = Some(end);
        (end > now + DIAL_BURST * DIAL_SPACING).then(|| end - DIAL_BURST * DIAL_SPACING)
    }
}

impl Transport for Tcp {
    fn connect(&self, host: &Host, link: Arc<Link>) {
        let may_wait = !link.lane.is_control() && link.lane != Lane::Lease;
        let turn = may_wait.then(|| self.dials.book()).flatten();
        host.spawn_for(link.lane, dial(host.clone(), link, turn, self.source, self.tls.clone()));
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        match self.workers {
            Some(workers) => workers.spawn(task),
            None => _ = self.runtime.spawn(task),
        }
    }

    fn threads(&self) -> usize {
        self.workers.map_or_else(|| self.runtime.metrics().num_workers(), Workers::count)
    }

    fn spawn_dedicated(&self, name: &str, is_brief: bool, task: BoxFuture<'static, ()>) {
        let runtime = self.runtime.clone();
        let thread = std::thread::Builder::new().name(name.into());
        let run = move || {
            crate::workers::use_any_core();
            if is_brief {
                crate::workers::interrupt_workers();
            }
            crate::recycling::recycle();
            runtime.block_on(task);
        };
        thread.spawn(run).expect("the system allows another thread");
    }

    fn spawn_punctual(&self, task: BoxFuture<'static, ()>) {
        self.punctual.get_or_init(|| start_prompt("punctual", &self.runtime)).spawn(task);
    }

    fn may_set_apart(&self) -> bool {
        true
    }

    fn spawn_apart(&self, task: BoxFuture<'static, ()>) {
        self.control.get_or_init(|| start_prompt("control", &self.runtime)).spawn(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.runtime.spawn_blocking(work);
    }

    fn shortage(&self) -> crate::Shortage {
        self.shortage.lock().read()
    }

    fn wall_clock(&self) -> SystemTime {
        SystemTime::now()
    }

    fn boot_clock(&self) -> Duration {
        let time = clock_gettime(ClockId::Boottime);
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    fn raw_clock(&self) -> Duration {
        Duration::try_from(clock_gettime(ClockId::MonotonicRaw)).unwrap_or_default()
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn fail(&self, _host: &Host, _reason: String) {
        // A process that restarts itself keeps the cores of the thread that does so.
        crate::workers::use_any_core();
        (self.last_act)();
        std::process::abort();
    }
}

/// A runtime on one thread, which interrupts workers and lasts as long as `main` does.
fn start_prompt(name: &str, main: &Handle) -> Handle {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.expect("the system allows another poller");
    let (handle, (mut lifeline, end)) = (runtime.handle().clone(), oneshot::channel::<()>());
    main.spawn(async move { lifeline.closed().await });
    let run = move || {
        crate::workers::use_any_core();
        crate::workers::interrupt_workers();
        _ = runtime.block_on(end);
    };
    let thread = std::thread::Builder::new().name(name.into()).stack_size(PROMPT_STACK_BYTES);
    thread.spawn(run).expect("the system allows another thread");
    handle
}

/// Every later release must read this, so it may only gain last fields.
#[derive(Serialize, Deserialize)]
struct Hello {
    versions: Versions,
    from: Address,
    /// The name that was dialled, or in an answer the caller's.
    to: Address,
    lane: Lane,
    cluster: u64,
}

async fn send_hello(
    host: &Host,
    (to, lane): (&Address, Lane),
    stream: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let (from, cluster) = (host.address().clone(), host.0.peers.cluster());
    let hello = Hello { versions: host.versions(), from, to: to.clone(), lane, cluster };
    let body = postcard::to_stdvec(&hello).map_err(io::Error::other)?;
    stream.write_all(&[&MAGIC[..], &(body.len() as u16).to_be_bytes(), &body].concat()).await?;
    stream.flush().await
}

async fn read_hello(stream: &mut impl Stream) -> io::Result<Hello> {
    let mut magic = [0; MAGIC.len()];
    magic[0] = stream.read_u8().await?;
    if TLS_RECORDS.contains(&magic[0]) {
        // A peer that expects TLS takes any other answer as proof that we do not speak it.
        stream.write_all(&MAGIC).await.ok();
        return Err(invalid("the peer uses TLS; give the cluster's --certs-dir"));
    }
    stream.read_exact(&mut magic[1..]).await?;
    match magic {
        MAGIC => {}
        [name @ .., _] if MAGIC.starts_with(&name) => return Err(Mismatch::Unversioned.into()),
        _ => return Err(invalid("not a peer port of Tributary")),
    }
    let mut body = vec![0; stream.read_u16().await?.into()];
    stream.read_exact(&mut body).await?;
    postcard::from_bytes(&body).map_err(|_| invalid("malformed handshake"))
}

fn invalid(reason: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}

fn check_cluster(host: &Host, cluster: u64) -> io::Result<()> {
    let ours = host.0.peers.may_talk_to(cluster);
    if ours { Ok(()) } else { Err(invalid("the peer belongs to another cluster")) }
}

fn configure(stream: TcpStream) -> io::Result<Box<dyn Bare>> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(&stream);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_PERIOD))?;
    Ok(if Socket::can_adopt() { Box::new(Socket::adopt(stream)?) } else { Box::new(stream) })
}

async fn accept(host: Host, listener: TcpListener, tls: Option<TlsServer>) {
    let mut door = Door::new(listener, MAX_HANDSHAKES.min(descriptors() / 8));
    loop {
        let (stream, seat) = door.accept().await;
        let (node, tls, remote) = (host.clone(), tls.clone(), stream.peer_addr().ok());
        host.spawn(seat.hold(async move {
            if let Err(error) = answer(&node, stream, tls).await {
                tracing::debug!(?remote, %error, "a peer's handshake failed");
            }
        }));
    }
}

/// A caller that has said who it is gets a task of its own, and needs no seat.
async fn answer(host: &Host, stream: TcpStream, tls: Option<TlsServer>) -> io::Result<()> {
    let stream = configure(stream)?;
    let handshake = async {
        match tls {
            Some(tls) => {
                let stream = Box::pin(tls.accept(stream)).await?;
                take_up(host, stream, |stream| stream.get_mut().0).await
            }
            None => take_up(host, stream, |stream| stream).await,
        }
    };
    let theirs = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    let Some((stream, hello)) = theirs else { return Ok(()) };
    let (node, remote) = (host.clone(), hello.from.clone());
    host.spawn(async move {
        if let Err(error) = serve_caller(&node, stream, hello).await {
            tracing::debug!(%remote, %error, "connection from a peer ended");
        }
    });
    Ok(())
}

/// Reads a caller's hello. `None` if its connection has moved to its lane's own thread, which then watches the
/// `bare` socket itself.
async fn take_up<S: Stream + 'static>(
    host: &Host,
    mut stream: S,
    bare: fn(&mut S) -> &mut Box<dyn Bare>,
) -> io::Result<Option<(Box<dyn Stream>, Hello)>> {
    let hello = read_hello(&mut stream).await?;
    let lane = hello.lane;
    if lane != Lane::Lease && !lane.is_apart() {
        return Ok(Some((Box::new(stream), hello)));
    }
    let this = host.clone();
    let serve = async move {
        let socket = bare(&mut stream).as_fd().try_clone_to_owned()?;
        *bare(&mut stream) = Box::new(TcpStream::from_std(socket.into())?);
        serve_caller(&this, Box::new(stream), hello).await
    };
    host.spawn_for(lane, async move {
        if let Err(error) = serve.await {
            tracing::debug!(?lane, %error, "connection from a peer ended");
        }
    });
    Ok(None)
}

async fn serve_caller(host: &Host, mut stream: Box<dyn Stream>, hello: Hello) -> io::Result<()> {
    send_hello(host, (&hello.from, hello.lane), &mut stream).await?;
    check_cluster(host, hello.cluster)?;
    host.versions().meet(hello.versions)?;
    let link = Arc::new(Link::accepted(hello.from.clone(), hello.lane));
    let (reader, writer) = tokio::io::split(stream);
    // Only the end that dialled closes an idle link. This one stops sending on it well before.
    let give_up = async {
        idle(host, &link, IDLE_PERIOD * 2 / 3).await;
        std::future::pending().await
    };
    let result = tokio::select! {
        biased;
        result = carry(host, &link, &hello, reader, writer) => result,
        () = link.expire_calls() => Ok(()),
        () = give_up => Ok(()),
    };
    host.end_link(&link, true);
    result
}

/// The calling end's half of the handshake.
async fn greet(
    host: &Host,
    to: (&Address, Lane),
    stream: TcpStream,
    tls: Option<&PeerClient>,
) -> io::Result<(Box<dyn Stream>, Hello)> {
    let stream = configure(stream)?;
    let handshake = async {
        let mut stream: Box<dyn Stream> = match tls {
            Some(tls) => Box::new(Box::pin(tls.connect(stream)).await?),
            None => Box::new(stream),
        };
        send_hello(host, to, &mut stream).await?;
        let hello = read_hello(&mut stream).await.map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset => {
                Mismatch::HungUp.into()
            }
            _ => error,
        })?;
        host.versions().meet(hello.versions)?;
        Ok((stream, hello))
    };
    let greeted = timeout(HANDSHAKE_TIMEOUT, handshake).await?;
    host.note_greeting(to.0, greeted.as_ref().err());
    greeted
}

async fn dial(
    host: Host,
    link: Arc<Link>,
    turn: Option<Instant>,
    source: Option<IpAddr>,
    tls: Option<PeerClient>,
) {
    let mut connected = false;
    let connection = async {
        if let Some(turn) = turn {
            sleep_until(turn).await;
        }
        let stream = timeout(CONNECT_TIMEOUT, connect(&link.peer, source)).await??;
        let (stream, hello) = greet(&host, (&link.peer, link.lane), stream, tls.as_ref()).await?;
        check_cluster(&host, hello.cluster)?;
        connected = true;
        link.establish();
        let (reader, writer) = tokio::io::split(stream);
        carry(&host, &link, &hello, reader, writer).await
    };
    let result = tokio::select! {
        biased;
        result = connection => result,
        () = link.expire_calls() => Ok(()),
        () = idle(&host, &link, IDLE_PERIOD) => Ok(()),
    };
    if !connected {
        link.close();
    }
    match result {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            tracing::warn!(peer = %link.peer, %error, "cannot talk to a peer");
            link.close();
            sleep(CONNECT_TIMEOUT).await;
        }
        Err(error) => {
            tracing::debug!(peer = %link.peer, %error, "connection to a peer ended");
            if !connected {
                sleep(REFUSAL_MEMORY).await;
            }
        }
        Ok(()) => {}
    }
    host.end_link(&link, connected);
}

/// Returns once the link is unused, and no sender can still be about to use it.
async fn idle(host: &Host, link: &Arc<Link>, period: Duration) {
    let mut was_idle = false;
    loop {
        sleep(period).await;
        let is_idle = link.was_idle();
        if is_idle {
            host.0.peers.forget(link);
        }
        if std::mem::replace(&mut was_idle, is_idle) && is_idle {
            return;
        }
    }
}

async fn connect(peer: &Address, source: Option<IpAddr>) -> io::Result<TcpStream> {
    let resolved = tokio::net::lookup_host(peer.as_str()).await?;
    let usable = |target: &SocketAddr| source.is_none_or(|ip| ip.is_ipv4() == target.is_ipv4());
    let targets: Vec<_> = resolved.filter(usable).collect();
    let mut refusals = 0;
    let mut attempts = FuturesUnordered::new();
    for target in targets.iter().cycle() {
        attempts.push(attempt(*target, source));
        match timeout(CONNECT_STAGGER, attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) if refusals + 1 == targets.len() => return Err(error),
            Ok(_) => refusals += 1,
            Err(_) => {}
        }
    }
    Err(io::Error::new(io::ErrorKind::NotFound, "the name has no usable address"))
}

async fn attempt(target: SocketAddr, source: Option<IpAddr>) -> io::Result<TcpStream> {
    let socket = if target.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // Binding takes a port of that address for this connection alone, so a few hundred nodes on
    // one address would run out. Connecting unbound shares ports among different targets.
    if let Some(ip) = source.filter(|ip| usual_source(target).ok() != Some(*ip)) {
        socket.bind(SocketAddr::new(ip, 0))?;
    }
    socket.connect(target).await
}

/// The address from which the system would reach `target` by itself. Nothing is sent.
fn usual_source(target: SocketAddr) -> io::Result<IpAddr> {
    let any =
        if target.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let probe = UdpSocket::bind(SocketAddr::new(any, 0))?;
    probe.connect(target)?;
    Ok(probe.local_addr()?.ip())
}

/// Moves packets both ways until the connection ends.
async fn carry(
    host: &Host,
    link: &Arc<Link>,
    hello: &Hello,
    reader: impl AsyncRead + Unpin,
    writer: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let result = tokio::select! {
        biased;
        // In this order, a reply that a handler gave at once does not take a turn to be noticed.
        result = read_frames(host, link, hello, reader) => result,
        result = tokio::task::coop::unconstrained(write_frames(host, link, hello, writer)) => result,
    };
    host.note_hang_up(link);
    result
}

async fn read_frames(
    host: &Host,
    link: &Arc<Link>,
    hello: &Hello,
    mut reader: impl AsyncRead + Unpin,
) -> io::Result<()> {
    let (mut input, mut room) = (BytesMut::new(), LEAST_READ_BYTES);
    let (mut sender, mut opened) = (Sender::new(hello), Opened::default());
    loop {
        if input.capacity() - input.len() < room / 8 {
            input.reserve(room.max(input.len()));
        }
        match reader.read_buf(&mut input).await? {
            0 => return Ok(()),
            read => {
                room = (16 * read).max(room - room / 16).clamp(LEAST_READ_BYTES, MOST_READ_BYTES)
            }
        }
        link.note_use();
        while let Some(packet) = opened.take(&mut input)? {
            if packet.kind == Kind::Tidings && !packet.body.is_empty() {
                sender.hear(host, link, &packet.body)?;
            }
            let is_answer = matches!(packet.kind, Kind::Response | Kind::Refused | Kind::Abandoned);
            if sender.is_heeded(host, link)? || is_answer || host.0.peers.is_greeting(&packet) {
                host.receive(link, packet);
            } else if matches!(packet.kind, Kind::Request | Kind::Onward) {
                link.send(Kind::Refused, 0, packet.id, &());
            }
        }
    }
}

/// Who is at the other end of a connection, as of the last packet that was read.
struct Sender<'a> {
    hello: &'a Hello,
    tidings: Tidings,
    /// The version of this node's knowledge by which it was last judged, or zero.
    judged: u64,
    is_outranked: bool,
}

impl Sender<'_> {
    fn new(hello: &Hello) -> Sender<'_> {
        Sender { hello, tidings: Tidings::default(), judged: 0, is_outranked: false }
    }

    fn hear(&mut self, host: &Host, link: &Arc<Link>, body: &[u8]) -> io::Result<()> {
        self.tidings = postcard::from_bytes(body).map_err(|_| invalid("malformed tidings"))?;
        check_cluster(host, self.tidings.cluster)?;
        let is_first = link.set_boot(self.tidings.boot());
        // Until now there was no telling whether the caller has been replaced. One that dialled another
        // name would take what we send for another node's.
        if is_first && !link.is_dialled && self.hello.to == *host.address() {
            host.0.peers.adopt(host.address(), link);
        }
        for (name, boot) in host.0.boots.hear(&mut self.tidings) {
            host.0.peers.forget_boot(&name, boot);
        }
        self.judged = 0;
        Ok(())
    }

    /// Either end may have joined a cluster since the handshake, and the peer may have been replaced.
    fn is_heeded(&mut self, host: &Host, link: &Arc<Link>) -> io::Result<bool> {
        let version = host.0.boots.version();
        if std::mem::replace(&mut self.judged, version) != version {
            check_cluster(host, self.tidings.cluster)?;
            // A node that has yet to know its cluster opens no replica, and must not mark its disk on a stranger's word.
            if host.cluster_id() == Some(self.tidings.cluster) {
                host.raise_version(self.tidings.goes_by)?;
            }
            self.is_outranked = host.0.boots.is_outranked(&self.hello.from, &self.tidings);
            if self.is_outranked {
                // The link stays open to tell it so. One that is still joining then raises its rank.
                host.0.peers.forget(link);
                link.send(Kind::Tidings, 0, 0, &());
            }
        }
        Ok(!self.is_outranked)
    }
}

/// Fails if a name has led to another node, and `packets` are not all greetings. A `--join` list may
/// well have other names for its nodes, and an operator may too.
fn check_name(host: &Host, link: &Link, hello: &Hello, packets: &[u8]) -> io::Result<()> {
    if hello.from == link.peer || !host.address().is_a_node() {
        return Ok(());
    }
    let mut packets = BytesMut::from(packets);
    while let Some(packet) = Packet::take(&mut packets)? {
        if packet.kind != Kind::Tidings && !host.0.peers.is_greeting(&packet) {
            return Err(invalid(&format!("the name leads to another node, {}", hello.from)));
        }
    }
    Ok(())
}

async fn write_frames(
    host: &Host,
    link: &Link,
    hello: &Hello,
    mut writer: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let sent = host.metrics().counter("tributary_peer_sent_bytes_total", "Bytes sent to peers.");
    let writes = host.metrics().counter("tributary_peer_writes_total", "Writes to peers' sockets.");
    let help = "Bytes not sent to peers, by compressing them while the network was slow.";
    let saved = host.metrics().counter("tributary_peer_saved_bytes_total", help);
    let (mut buffer, mut usual, mut told) = (Vec::new(), 0, 0);
    loop {
        let has_waited = link.queued().await;
        // Tasks that are ready to run are likely to add to this batch. On a worker, they went before a writer that waited.
        if !(link.lane.is_control() || has_waited && Socket::can_adopt()) {
            tokio::task::yield_now().await;
        }
        link.take_queue(&mut buffer);
        check_name(host, link, hello, &buffer)?;
        saved.add(host.squeeze(link, &mut buffer)? as u64);
        // After the queue was taken, so that they are no older than anything in it.
        if let Some(tidings) = host.0.boots.tell(&mut told) {
            let mut packet = Vec::new();
            frame(&mut packet, Kind::Tidings, 0, 0, |out| encode(&tidings, out));
            writer.write_all(&packet).await?;
        }
        for (number, part) in buffer.chunks(MOST_WRITE_BYTES).enumerate() {
            writer.write_all(part).await?;
            if number > 0 {
                link.note_use();
            }
        }
        writer.flush().await?;
        sent.add(buffer.len() as u64);
        writes.increment();
        if buffer.capacity() > (8 * usual).clamp(LEAST_READ_BYTES, KEPT_WRITE_BYTES) {
            (usual, buffer) = (buffer.len(), Vec::new());
        } else {
            usual = buffer.len().max(usual - usual / 16);
        }
    }
}
