//! TCP connections that are watched by their task's home.
//!
//! Invariant: readiness is used up before the system call that acts on it, never after, so an event
//! that arrives during the call is kept. Too much readiness costs only a call that would block.

use std::future::poll_fn;
use std::io::{self, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use mio::{Events, Interest, Registry, Token};
use parking_lot::{Mutex, MutexGuard};
use rustix::io::{Errno, ioctl_fionread};
use rustix::net::{RecvFlags, SendFlags, recv, send};
use slab::Slab;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::coop;

use super::{DOING, Doing, Queueing, arrival, footprint, stalls};

/// How many ready sockets one poll returns. Any others come with the next.
const EVENTS: usize = 1024;
const INTERRUPT: Token = Token(usize::MAX);
/// A socket takes in at least this much before its other end has to wait.
const SURELY_TAKEN_BYTES: u64 = 8 << 10;

/// One worker's.
pub struct Sockets {
    poller: Mutex<Poller>,
    registry: Registry,
    interrupter: mio::Waker,
    open: Mutex<Slab<Arc<Readiness>>>,
    queueing: Queueing,
}

/// The sole right to look at a worker's sockets.
pub struct Watch<'a> {
    sockets: &'a Sockets,
    poller: MutexGuard<'a, Poller>,
}

struct Poller {
    poll: mio::Poll,
    events: Events,
    /// Empty between two looks.
    waiters: Vec<Waker>,
}

#[derive(Default)]
struct Readiness {
    read: Mutex<Direction>,
    write: Mutex<Direction>,
    /// The socket's, for as long as it is open.
    descriptor: Mutex<Option<RawFd>>,
}

#[derive(Default)]
struct Direction {
    is_ready: bool,
    /// The other end has closed. If that came with data, no later event will say so.
    is_closed: bool,
    /// The connection has been reset, or has timed out.
    is_broken: bool,
    /// When its last event came, if it is [a client's](Socket::hang_up).
    heard: Option<Instant>,
    /// The client closed it while this process stood still. By now that client may have done by way of
    /// another node what it last asked for here, and more, so none of that is read.
    is_abandoned: bool,
    /// Its client is [sending a load](HangUp::set_loading).
    is_loading: bool,
    waiter: Option<Waker>,
}

impl Direction {
    /// Returns `is_closed`.
    fn take(&mut self, context: &Context) -> Poll<io::Result<bool>> {
        if self.is_abandoned {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        } else if std::mem::take(&mut self.is_ready) {
            return Poll::Ready(Ok(self.is_closed));
        }
        self.waiter = Some(context.waker().clone());
        Poll::Pending
    }

    fn presence(&self) -> Presence {
        match self {
            Direction { is_broken: true, .. } | Direction { is_abandoned: true, .. } => {
                Presence::Gone
            }
            Direction { is_closed: true, .. } => Presence::Finished,
            Direction { is_ready: true, .. } => Presence::Sending,
            _ => Presence::Quiet,
        }
    }

    fn give(&mut self, is_closed: bool) -> Option<Waker> {
        self.is_ready = true;
        self.is_closed |= is_closed;
        self.waiter.take()
    }
}

impl Sockets {
    pub fn new(queueing: Queueing) -> io::Result<Sockets> {
        let poll = mio::Poll::new()?;
        Ok(Sockets {
            registry: poll.registry().try_clone()?,
            interrupter: mio::Waker::new(poll.registry(), INTERRUPT)?,
            poller: Mutex::new(Poller {
                poll,
                events: Events::with_capacity(EVENTS),
                waiters: Vec::new(),
            }),
            open: Mutex::default(),
            queueing,
        })
    }

    pub fn watch(&self) -> Option<Watch<'_>> {
        Some(Watch { sockets: self, poller: self.poller.try_lock()? })
    }

    /// Ends the current or next [`Watch::wait`].
    pub fn interrupt(&self) {
        self.interrupter.wake().expect("a worker can be woken");
    }
}

impl Watch<'_> {
    pub fn wait(&mut self, limit: Option<Duration>) {
        let Poller { poll, events, .. } = &mut *self.poller;
        if let Err(error) = poll.poll(events, limit) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "{error}");
        }
    }

    /// Each socket and each task is cold. So all are fetched before the first is needed, and the waits overlap.
    pub fn wake_ready(mut self) {
        let Poller { events, waiters, .. } = &mut *self.poller;
        if events.is_empty() {
            return;
        }
        let (open, mut now) = (self.sockets.open.lock(), None);
        let sockets = events.iter().filter_map(|event| open.get(event.token().0));
        sockets.for_each(|socket| footprint::fetch_now(&**socket));
        let mut note = |waiter: Option<Waker>| {
            waiters.extend(waiter.inspect(|it| footprint::prefetch(it.data().addr())));
        };
        for event in &*events {
            let Some(socket) = open.get(event.token().0) else { continue };
            let is_closed = event.is_read_closed() || event.is_error();
            if event.is_readable() || is_closed {
                let mut read = socket.read.lock();
                read.is_broken |= event.is_error() || event.is_write_closed();
                if let Some(heard) = read.heard {
                    read.is_abandoned |= is_closed && !read.is_closed && stalls::has_stalled(heard);
                    read.heard = Some(*now.get_or_insert_with(Instant::now));
                }
                note(read.give(is_closed));
            }
            // A write to a closed socket fails rather than blocks, so that needs no remembering.
            note(socket.write.lock().give(false));
        }
        drop(open);
        waiters.drain(..).for_each(Waker::wake);
    }
}

/// A TCP connection that a worker polls by itself, with no hand-over between threads.
pub struct Socket {
    stream: mio::net::TcpStream,
    readiness: Arc<Readiness>,
    sockets: &'static Sockets,
    token: usize,
    /// Whether the last read found nothing, so that what comes next waits only for the worker.
    is_awaited: bool,
}

/// What is known of a socket's other end. While nothing is read, it only moves down this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Presence {
    Quiet,
    /// It may have sent more.
    Sending,
    /// It will send no more. It may have gone, or may still be reading.
    Finished,
    Gone,
}

/// Tells a socket's own task, while that is not reading, what has become of the other end.
pub struct HangUp(Arc<Readiness>);

impl HangUp {
    /// By the events so far.
    pub fn presence(&self) -> Presence {
        self.0.read.lock().presence()
    }

    /// Ends once the other end is past `known`.
    pub fn passes(&self, known: Presence) -> impl Future<Output = ()> {
        poll_fn(move |context| {
            let mut read = self.0.read.lock();
            if read.presence() > known {
                return Poll::Ready(());
            }
            read.waiter = Some(context.waker().clone());
            Poll::Pending
        })
    }

    /// Says whether what the client sends is data in bulk. How long that queues must not slow its own loading.
    pub fn set_loading(&self, is_loading: bool) {
        self.0.read.lock().is_loading = is_loading;
    }

    /// Whether so much is unread that the other end's close could be held up behind it.
    pub fn is_backed_up(&self) -> bool {
        matches!(self.with_socket(|it| ioctl_fionread(it)), Some(Ok(SURELY_TAKEN_BYTES..)))
    }

    /// Has the other end count as gone after an `idle` time and so many probes at an `interval`, or once it has
    /// acknowledged nothing for a `timeout`. As in PostgreSQL, what the system refuses is ignored.
    pub fn probe(&self, [idle, interval, timeout]: [Duration; 3], count: u32) {
        let keepalive = TcpKeepalive::new().with_time(idle).with_interval(interval);
        self.with_socket(|it| {
            _ = SockRef::from(&it).set_tcp_keepalive(&keepalive.with_retries(count));
            _ = SockRef::from(&it).set_tcp_user_timeout(Some(timeout));
        });
    }

    /// The other end's address.
    pub fn peer(&self) -> Option<std::net::SocketAddr> {
        self.with_socket(|it| SockRef::from(&it).peer_addr().ok()?.as_socket())?
    }

    fn with_socket<T>(&self, act: impl FnOnce(BorrowedFd) -> T) -> Option<T> {
        let descriptor = self.0.descriptor.lock();
        // SAFETY: the socket takes its descriptor away, under this lock, before it closes it.
        descriptor.map(|it| act(unsafe { BorrowedFd::borrow_raw(it) }))
    }
}

impl Socket {
    /// For noticing that the other end has gone, while nothing is reading. From now on it is taken for a client's.
    pub fn hang_up(&self) -> HangUp {
        self.readiness.read.lock().heard = Some(stalls::watch());
        footprint::always_touches(&*self.readiness);
        HangUp(self.readiness.clone())
    }

    /// Whether this is a task of the [`Workers`](super::Workers).
    pub fn can_adopt() -> bool {
        matches!(DOING.get(), Doing::Running { .. })
    }

    /// Takes a stream over from tokio.
    pub fn adopt(stream: tokio::net::TcpStream) -> io::Result<Socket> {
        let Doing::Running { home, .. } = DOING.get() else {
            return Err(io::Error::other("not on a worker"));
        };
        let stream = mio::net::TcpStream::from_std(stream.into_std()?);
        arrival::ask_for_stamps(stream.as_fd());
        let (sockets, readiness) = (&home.sockets, Arc::<Readiness>::default());
        *readiness.descriptor.lock() = Some(stream.as_raw_fd());
        let token = sockets.open.lock().insert(readiness.clone());
        let mut socket = Socket { stream, readiness, sockets, token, is_awaited: false };
        let interest = Interest::READABLE | Interest::WRITABLE;
        sockets.registry.register(&mut socket.stream, Token(token), interest)?;
        Ok(socket)
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        *self.readiness.descriptor.lock() = None;
        _ = self.sockets.registry.deregister(&mut self.stream);
        self.sockets.open.lock().remove(self.token);
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let budget = ready!(coop::poll_proceed(context));
        loop {
            let mut read = self.readiness.read.lock();
            let (taken, heard, is_loading) = (read.take(context), read.heard, read.is_loading);
            drop(read);
            let was_awaited = std::mem::replace(&mut self.is_awaited, taken.is_pending());
            let is_closed = ready!(taken)?;
            // SAFETY: `recv` only ever writes initialized bytes.
            let room = unsafe { buffer.unfilled_mut() };
            let received = match was_awaited && !is_loading && arrival::is_to_be_timed() {
                true => self.receive_timed(room, heard),
                false => {
                    recv(&self.stream, &mut *room, RecvFlags::empty()).map(|(_, length)| length)
                }
            };
            let (length, is_full) = match received {
                Ok(length) => (length, length == room.len()),
                Err(Errno::AGAIN) => continue,
                Err(error) => {
                    self.readiness.read.lock().is_ready = true;
                    return Poll::Ready(Err(error.into()));
                }
            };
            // SAFETY: `recv` has written that many.
            unsafe { buffer.assume_init(length) };
            buffer.advance(length);
            // A short read has emptied the socket, which spares a call to find that out.
            if is_full || is_closed || length == 0 {
                self.readiness.read.lock().is_ready = true;
            }
            budget.made_progress();
            return Poll::Ready(Ok(()));
        }
    }
}

impl Socket {
    /// If this is a client's socket, its worker `heard` of the data then, which will do if the kernel gives no stamp.
    fn receive_timed(
        &self,
        room: &mut [MaybeUninit<u8>],
        heard: Option<Instant>,
    ) -> Result<usize, Errno> {
        let (length, waited) = arrival::receive(self.as_fd(), room)?;
        let Queueing { clients, peers } = &self.sockets.queueing;
        if let Some(waited) = waited.or_else(|| Some(heard?.elapsed())) {
            if heard.is_some() { clients } else { peers }.observe(waited);
        }
        Ok(length)
    }

    fn poll_send(
        &self,
        context: &Context,
        send: impl Fn(&mio::net::TcpStream) -> io::Result<usize>,
    ) -> Poll<io::Result<usize>> {
        loop {
            match send(&self.stream) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                sent => return Poll::Ready(sent),
            }
            ready!(self.readiness.write.lock().take(context))?;
        }
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_send(context, |stream| Ok(send(stream, bytes, SendFlags::empty())?))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        pieces: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.poll_send(context, |mut stream| stream.write_vectored(pieces))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(self.stream.shutdown(Shutdown::Write))
    }
}
