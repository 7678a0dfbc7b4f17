//! Counts the memory that clients' statements take, at the allocator, and bounds it.
//!
//! Each thread knows how much it has allocated and not freed. What that grows by while a statement
//! runs is the statement's, whatever code allocated it, and goes on its [`Account`]. What outlasts a
//! statement, such as a prepared one, holds a [`Claim`]. All of these add up to the node's total,
//! which refuses only a role that is past its [share](crate::share).
//!
//! An allocation cannot fail, so the allocator only asks for an early look: at the next
//! [`spend`](crate::meter::spend), or the next [checkpoint](crate::planning::checkpoint).
//!
//! Invariant: these figures differ between machines, so they stop only work that is
//! [watched](crate::Meter::watch) or is [planning](crate::planning), and never a log's entry. A
//! program without the [`Counting`] allocator, such as the simulator, measures nothing.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::meter::Finally;
use crate::share::Share;
use crate::{SqlError, SqlResult, SqlState, meter, planning};

/// The most that binding, planning or evaluating one statement may hold. The largest results, sorts
/// and writes that other limits allow take less.
pub(crate) const STATEMENT_BYTES: usize = 1 << 30;
/// For all of a node's claims.
const NODE_BYTES: usize = 2 << 30;
/// Further room for claims that are not large, so that a few large ones cannot get them refused.
const RESERVE_BYTES: usize = 256 << 20;
/// What is kept stops here. It may stay for days, and queries need the rest to be parsed and bound.
const KEPT_BYTES: usize = NODE_BYTES + RESERVE_BYTES / 2;
const LARGE_BYTES: usize = 4 << 20;
/// For each thread's work [`in_passing`]. It is enough to parse any short text.
const PASSING_BYTES: usize = 64 << 20;
/// So little is never refused, and touches nothing that threads share.
const SMALL_BYTES: usize = 128 << 10;

/// There is one node in a process, as there is one allocator.
static CLAIMED: AtomicUsize = AtomicUsize::new(0);

struct Heap {
    /// What this thread has allocated, less what it has freed. Others may have allocated that.
    net: Cell<isize>,
    /// Past this, the running work is looked at.
    alarm: Cell<isize>,
    /// Of the running account: the `net` at which it would hold nothing, and what it has claimed.
    account: Cell<Option<(isize, usize, Share)>>,
    /// Whether the running work is [`in_passing`].
    is_passing: Cell<bool>,
}

thread_local! {
    static HEAP: Heap = const {
        Heap { net: Cell::new(0), alarm: Cell::new(isize::MAX), account: Cell::new(None), is_passing: Cell::new(false) }
    };
}

/// Wraps the process's allocator.
pub struct Counting<A>(pub A);

#[inline]
fn grow(bytes: isize) {
    HEAP.with(|heap| {
        heap.net.set(heap.net.get().wrapping_add(bytes));
        if heap.net.get() > heap.alarm.get() {
            ring(heap);
        }
    });
}

#[cold]
fn ring(heap: &Heap) {
    heap.alarm.set(isize::MAX);
    meter::look_soon();
    planning::look_soon();
}

// SAFETY: each call is passed on as it is, and counting allocates nothing.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Counting<A> {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        grow(layout.size() as isize);
        unsafe { self.0.alloc(layout) }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HEAP.with(|heap| heap.net.set(heap.net.get().wrapping_sub(layout.size() as isize)));
        unsafe { self.0.dealloc(block, layout) }
    }

    #[inline(never)]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        grow(layout.size() as isize);
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        grow(size as isize - layout.size() as isize);
        unsafe { self.0.realloc(block, layout, size) }
    }
}

/// Only the difference across code that does not suspend means anything.
pub(crate) fn net() -> isize {
    HEAP.with(|heap| heap.net.get())
}

/// Also returns how much `work` has left allocated.
pub fn measure<T>(work: impl FnOnce() -> T) -> (T, usize) {
    let before = net();
    (work(), (net() - before).max(0) as usize)
}

fn most_for(own: usize) -> usize {
    match own {
        ..SMALL_BYTES => usize::MAX,
        SMALL_BYTES..PASSING_BYTES if HEAP.with(|heap| heap.is_passing.get()) => usize::MAX,
        SMALL_BYTES..LARGE_BYTES => NODE_BYTES + RESERVE_BYTES,
        _ => NODE_BYTES,
    }
}

/// Runs `work`, whose claims are refused only if they are very large. It cannot suspend, so there is one
/// such for each thread at most. The caller has to [`check_reserve`] for what it keeps of them.
pub fn in_passing<T>(work: impl FnOnce() -> T) -> T {
    let outer = HEAP.with(|heap| heap.is_passing.replace(true));
    let _restore = Finally(|| HEAP.with(|heap| heap.is_passing.set(outer)));
    work()
}

fn no_room() -> SqlError {
    SqlError::refused("the statements of this node's clients are holding too much memory")
}

pub(crate) fn too_large(most: usize) -> SqlError {
    SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
        .with_detail(format!("The statement would take more than {} MiB.", most >> 20))
}

/// Whether the node has room for nothing more of this role's that outlasts its statement.
#[inline]
pub fn is_crowded() -> bool {
    CLAIMED.load(Relaxed) > KEPT_BYTES && !Share::current().has_room(0)
}

/// Fails if the node has no room for one who keeps about so much to keep more.
#[inline]
pub fn check_room(own: usize) -> SqlResult<()> {
    if own >= SMALL_BYTES && is_crowded() { Err(no_room()) } else { check_reserve(own) }
}

/// [`check_room`] for what ends with its statement, or is needed to read a cache.
#[inline]
pub fn check_reserve(own: usize) -> SqlResult<()> {
    if own < SMALL_BYTES || CLAIMED.load(Relaxed) <= most_for(own) || Share::current().has_room(0) {
        Ok(())
    } else {
        Err(no_room())
    }
}

/// Some of the node's total, until it is dropped.
#[derive(Debug, Default)]
pub struct Claim {
    bytes: usize,
    share: Share,
}

impl Claim {
    /// For memory that is taken already. Whoever keeps many has to [`check_room`].
    pub fn of(bytes: usize) -> Claim {
        let share = Share::current();
        if bytes > 0 {
            CLAIMED.fetch_add(bytes, Relaxed);
            share.recharge(0, bytes);
        }
        Claim { bytes, share }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Makes it about so large, or else leaves it as it was. Shrinking never fails.
    #[inline]
    pub fn resize(&mut self, bytes: usize) -> SqlResult<()> {
        let bytes = bytes - bytes % SMALL_BYTES;
        if bytes == self.bytes { Ok(()) } else { self.change_to(bytes) }
    }

    fn change_to(&mut self, bytes: usize) -> SqlResult<()> {
        if self.bytes == 0 {
            self.share = Share::current();
        }
        let is_assured = bytes < self.bytes || self.share.has_room(bytes - self.bytes);
        let most = if is_assured { usize::MAX } else { most_for(bytes) };
        let resized = |total: usize| Some(total - self.bytes + bytes).filter(|it| *it <= most);
        CLAIMED.try_update(Relaxed, Relaxed, resized).map_err(|_| no_room())?;
        self.share.recharge(self.bytes, bytes);
        self.bytes = bytes;
        Ok(())
    }

    /// Leaves it empty, without giving anything back.
    fn take_apart(&mut self) -> (usize, Share) {
        (std::mem::take(&mut self.bytes), self.share)
    }
}

impl Drop for Claim {
    #[inline]
    fn drop(&mut self) {
        if self.bytes > 0 {
            CLAIMED.fetch_sub(self.bytes, Relaxed);
            self.share.recharge(self.bytes, 0);
        }
    }
}

/// What one statement's work has allocated and not freed, over all of its turns.
///
/// The work must itself free most of what it makes, or else end. What it hands to another task stays
/// on its account.
#[derive(Default)]
pub struct Account {
    held: usize,
    claim: Claim,
}

impl Account {
    /// Runs `work` on this account, or as part of the one that is running.
    pub fn run<T>(&mut self, work: impl FnOnce() -> T) -> T {
        if HEAP.with(|heap| heap.account.get().is_some()) {
            return work();
        }
        let (empty, (claimed, share)) = (net() - self.held as isize, self.claim.take_apart());
        let outer_alarm = HEAP.with(|heap| {
            heap.account.set(Some((empty, claimed, share)));
            heap.alarm.replace(empty + (claimed + SMALL_BYTES) as isize)
        });
        let _close = Finally(|| {
            HEAP.with(|heap| {
                let (empty, bytes, share) = heap.account.take().unwrap_or_default();
                heap.alarm.set(outer_alarm);
                self.held = (heap.net.get() - empty).max(0) as usize;
                self.claim = Claim { bytes, share };
                _ = self.claim.resize(self.held);
            });
        });
        work()
    }

    /// [`Account::run`] for each of a future's turns.
    pub fn over<F: Future>(mut self, mut work: Pin<&mut F>) -> impl Future<Output = F::Output> {
        poll_fn(move |context| self.run(|| work.as_mut().poll(context)))
    }
}

/// Runs `work`, whose memory is the node's or has a claim of its own. Nothing around it counts that.
#[inline]
pub fn apart<T>(work: impl FnOnce() -> T) -> T {
    let (account, alarm, before) =
        HEAP.with(|heap| (heap.account.take(), heap.alarm.replace(isize::MAX), heap.net.get()));
    let _resume = Finally(|| {
        HEAP.with(|heap| {
            // What it has freed may well have been the statement's.
            heap.net.set(heap.net.get().min(before));
            heap.account.set(account);
            heap.alarm.set(alarm);
        });
    });
    work()
}

/// Fails if the running account holds too much, or the node does. Also sets the next alarm.
pub(crate) fn check() -> SqlResult<()> {
    let Some((empty, bytes, share)) = HEAP.with(|heap| heap.account.get()) else { return Ok(()) };
    let held = (net() - empty).max(0) as usize;
    if held > STATEMENT_BYTES {
        return Err(too_large(STATEMENT_BYTES));
    }
    let mut claim = Claim { bytes, share };
    let resized = claim.resize(held);
    let (bytes, share) = claim.take_apart();
    HEAP.with(|heap| heap.account.set(Some((empty, bytes, share))));
    watch_growth();
    resized
}

/// Has the running work looked at once it has grown by a little more.
pub(crate) fn watch_growth() {
    HEAP.with(|heap| heap.alarm.set(heap.net.get() + SMALL_BYTES as isize));
}
