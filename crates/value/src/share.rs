//! Each role's share of the memory that a node has for its clients.
//!
//! Statements, large messages and large results each have a total for the node, which any role may fill.
//! But a role that holds less than its share, of all three together, is refused none of them. So one
//! role cannot take another's, and a node with one role has all its memory for that one.
//!
//! Invariant: what is charged to a share is taken off the same one, whoever is running by then.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::meter::Finally;

/// It is divided among the roles that are connected. A node can pass its totals by about this much.
const ALL_SHARES_BYTES: usize = 1 << 30;
const LARGEST_SHARE_BYTES: usize = 256 << 20;

/// A role keeps its entry for the life of the process, so that a [`Share`] can be copied freely.
static ROLES: Mutex<BTreeMap<String, &'static Role>> = Mutex::new(BTreeMap::new());
static CONNECTED_ROLES: AtomicUsize = AtomicUsize::new(0);

thread_local!(static CURRENT: Cell<Share> = const { Cell::new(Share(None)) });

#[derive(Debug, Default)]
struct Role {
    bytes: AtomicUsize,
    connections: AtomicUsize,
}

/// That of one role. The default is nobody's, and has no room: it is for the node's own work, and for strangers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Share(Option<&'static Role>);

impl Share {
    /// Whose work this thread is doing.
    #[inline]
    pub fn current() -> Share {
        CURRENT.get()
    }

    /// Does `work` for this share's role.
    #[inline]
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        let outer = CURRENT.replace(self);
        let _restore = Finally(|| CURRENT.set(outer));
        work()
    }

    /// Whether the role would still be within it, with so many bytes more.
    pub fn has_room(self, more: usize) -> bool {
        let size = ALL_SHARES_BYTES / CONNECTED_ROLES.load(Relaxed).max(1);
        self.0.is_some_and(|it| it.bytes.load(Relaxed) + more <= size.min(LARGEST_SHARE_BYTES))
    }

    /// Notes that something of the role's, which took `before` bytes, now takes `after`.
    pub fn recharge(self, before: usize, after: usize) {
        if let Some(role) = self.0 {
            role.bytes.fetch_add(after.wrapping_sub(before), Relaxed);
        }
    }
}

/// Runs a connection, which is nobody's until it [logs in](Login::of).
pub fn of_connection<F: Future + ?Sized>(mut work: Pin<&mut F>) -> impl Future<Output = F::Output> {
    let mut share = Share::default();
    poll_fn(move |context| {
        share.run(|| {
            let polled = work.as_mut().poll(context);
            share = Share::current();
            polled
        })
    })
}

/// Counts a role as connected, until it is dropped.
pub struct Login(&'static Role);

impl Login {
    /// The rest of the running [connection](of_connection) is that role's work.
    pub fn of(name: &str) -> Login {
        let mut roles = ROLES.lock().expect("no holder panics");
        let role = *roles.entry(name.into()).or_insert_with(|| Box::leak(Box::default()));
        if role.connections.fetch_add(1, Relaxed) == 0 {
            CONNECTED_ROLES.fetch_add(1, Relaxed);
        }
        CURRENT.set(Share(Some(role)));
        Login(role)
    }
}

impl Drop for Login {
    fn drop(&mut self) {
        let _roles = ROLES.lock();
        if self.0.connections.fetch_sub(1, Relaxed) == 1 {
            CONNECTED_ROLES.fetch_sub(1, Relaxed);
        }
    }
}
