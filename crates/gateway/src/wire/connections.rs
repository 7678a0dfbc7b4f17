//! The list of a node's connections: their limit, the pace at which they come and go, cancellation, and ending them all.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tributary_host::workers::go_last;
use tributary_host::{Gauge, Host, door};
use tributary_value::share::Login;
use tributary_value::{SqlError, SqlResult, SqlState};

use crate::codec::Pool;
use crate::session::Canceller;

/// Room for eight of the largest messages to arrive at once.
const LARGE_MESSAGE_MEBIBYTES: usize = 512;

pub struct Connections {
    limit: usize,
    /// By process id and secret key, as the protocol calls the two halves.
    open: Mutex<BTreeMap<u64, Connection>>,
    count: Gauge,
    arrivals: AtomicUsize,
    closing: AtomicBool,
    one_left: Notify,
    /// See [`Connections::make_way`].
    door: Semaphore,
    pub large_messages: Arc<Pool>,
}

struct Connection {
    canceller: Arc<Canceller>,
    task: Waker,
}

/// A connection's place in the list.
pub struct Listing<'a> {
    connections: &'a Connections,
    pub key: u64,
    _login: Login,
}

impl Connections {
    pub fn new(host: &Host, limit: usize) -> Connections {
        Connections {
            limit,
            open: Mutex::default(),
            count: host.metrics().gauge("tributary_connections", "Open client connections."),
            arrivals: AtomicUsize::new(0),
            closing: AtomicBool::new(false),
            one_left: Notify::new(),
            door: Semaphore::new(host.threads()),
            large_messages: Arc::new(Pool::of_mebibytes(LARGE_MESSAGE_MEBIBYTES)),
        }
    }

    /// Before a step of arriving or leaving. A dead node's clients all arrive at once, and each logs in
    /// and prepares its statements. They take those steps one at a time, so that neither a hit nor a fill
    /// that goes last is behind more than one.
    pub async fn make_way(&self) {
        let _turn = self.door.acquire().await;
        go_last().await;
    }

    pub async fn admit(
        &self,
        random: u64,
        role: &str,
        canceller: Arc<Canceller>,
    ) -> SqlResult<Listing<'_>> {
        door::welcome().await;
        let task = std::future::poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let mut open = self.open.lock();
        if open.len() >= self.limit {
            let message = "sorry, too many clients already";
            return Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message)
                .with_hint("Use another node, or raise --max-connections."));
        }
        // Clients expect a positive process id.
        let key = random >> 1;
        open.insert(key, Connection { canceller, task });
        self.count.set(open.len() as f64);
        self.arrivals.fetch_add(1, Ordering::Relaxed);
        Ok(Listing { connections: self, key, _login: Login::of(role) })
    }

    /// Returns whether the connection is one of these.
    pub fn cancel(&self, key: [u8; 8]) -> bool {
        let key = u64::from_be_bytes(key);
        self.open.lock().get(&key).inspect(|connection| connection.canceller.cancel()).is_some()
    }

    /// All of them, or those with this process id, and what wakes each one's task.
    pub fn with_pid(&self, pid: Option<u32>) -> Vec<(Arc<Canceller>, Waker)> {
        let [first, last] = pid.map_or([0, u32::MAX], |pid| [pid; 2]).map(|it| u64::from(it) << 32);
        let open = self.open.lock();
        let found = open.range(first..=last | u64::from(u32::MAX));
        found.map(|(_, it)| (it.canceller.clone(), it.task.clone())).collect()
    }

    pub fn count(&self) -> usize {
        self.open.lock().len()
    }

    /// How many have ever been admitted.
    pub fn arrivals(&self) -> usize {
        self.arrivals.load(Ordering::Relaxed)
    }

    /// Whether the node is shutting down. [`Connections::close_all`] wakes every connection's task to see that.
    #[inline]
    pub fn is_closing(&self) -> bool {
        self.closing.load(Ordering::Relaxed)
    }

    /// Ends once it [is](Self::is_closing).
    pub async fn closing(&self) {
        std::future::poll_fn(|_| if self.is_closing() { Poll::Ready(()) } else { Poll::Pending })
            .await;
    }

    pub async fn close_all(&self) {
        self.closing.store(true, Ordering::Relaxed);
        self.open.lock().values().for_each(|connection| connection.task.wake_by_ref());
        while !self.open.lock().is_empty() {
            self.one_left.notified().await;
        }
    }
}

impl Drop for Listing<'_> {
    fn drop(&mut self) {
        let mut open = self.connections.open.lock();
        open.remove(&self.key);
        self.connections.count.set(open.len() as f64);
        self.connections.one_left.notify_one();
    }
}
