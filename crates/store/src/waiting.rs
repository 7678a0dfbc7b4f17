//! Reads that give up rather than wait for the disk.
//!
//! RocksDB can confine a read to its own cache, but most of what it lacks is in the kernel's, and
//! handing such a read to another thread costs several times as much as doing it. Only the kernel
//! knows which is which. RocksDB offers no hook in Rust for how it reads a file, so this module
//! defines `pread`, and the linker gives RocksDB that one in place of the C library's. It first asks
//! the kernel for cached bytes alone, and inside [`without_waiting`] it asks for nothing else. If there
//! are none, the kernel still starts to fetch them, so that whoever reads them next waits for less.
//!
//! Invariant: once a read has been refused, every store operation of that scope fails, whatever
//! RocksDB made of the refusal. So nothing that is short of a block is returned or cached.

use std::cell::{Cell, OnceCell};
use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{RwLock, RwLockReadGuard};

use crate::{Error, Result};

/// A lock that is held for longer has a holder that has lost its core, perhaps for seconds.
const LOCK_PATIENCE: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    MayWait,
    MustNotWait,
    Refused,
}

thread_local! {
    static MODE: Cell<Mode> = const { Cell::new(Mode::MayWait) };
    static IS_WANTED: Cell<fn() -> bool> = const { Cell::new(|| true) };
    static DISK_READS: Cell<u64> = const { Cell::new(0) };
    static WAITS: OnceCell<Waits> = const { OnceCell::new() };
}

/// What a thread can wait for.
#[derive(Clone, Copy)]
pub enum Wait {
    /// One read of the disk.
    Read,
    /// One write of a store, which takes long only if the disk has to make room for it.
    Write,
}

/// Shows other threads whether one is waiting for the disk. It counts each start and each end of a [`Wait`].
#[derive(Clone, Default)]
pub struct Waits(Arc<[AtomicU64; 2]>);

impl Waits {
    /// Those that the calling thread makes from now on.
    pub fn of_this_thread() -> Waits {
        WAITS.with(|waits| waits.get_or_init(Waits::default).clone())
    }

    /// A number for the wait of this kind that is under way, if one is.
    pub fn current(&self, kind: Wait) -> Option<u64> {
        Some(self.0[kind as usize].load(Relaxed)).filter(|count| count % 2 == 1)
    }
}

pub(crate) fn waiting<T>(kind: Wait, wait: impl FnOnce() -> T) -> T {
    let add = |waits: &Waits| waits.0[kind as usize].fetch_add(1, Relaxed);
    let count = || _ = WAITS.try_with(|waits| waits.get().map(add));
    count();
    let result = wait();
    count();
    result
}

/// How many of this thread's reads have needed the disk, whether they waited or were refused.
pub fn disk_reads() -> u64 {
    DISK_READS.get()
}

/// Runs `read`, whose reads of any store fail at once if they need the disk. If one did, the result
/// is `None`, and `read` should be repeated on a thread that can wait. It must not write to a store.
pub fn without_waiting<T>(read: impl FnOnce() -> T) -> Option<T> {
    let outer = MODE.replace(Mode::MustNotWait);
    let result = read();
    (MODE.replace(outer) != Mode::Refused).then_some(result)
}

/// The same for a read that also gives up once it `is_wanted` no more. Only long work asks that.
pub fn while_wanted<T>(is_wanted: fn() -> bool, read: impl FnOnce() -> T) -> Option<T> {
    let outer = IS_WANTED.replace(is_wanted);
    let result = without_waiting(read);
    IS_WANTED.set(outer);
    result
}

/// Fails if the read should give up.
pub(crate) fn check_is_wanted() -> Result<()> {
    if MODE.get() == Mode::MustNotWait && !IS_WANTED.get()() {
        MODE.set(Mode::Refused);
    }
    unless_refused(Ok(()))
}

/// Makes reads that do not depend on each other. One that is refused still fails them all, but only
/// at the end, so that the disk is fetching for all of them at once.
pub fn read_each<T, E>(
    items: impl Iterator<Item = T>,
    mut read: impl FnMut(T) -> std::result::Result<(), E>,
) -> std::result::Result<(), E> {
    let (mode, mut refusal) = (MODE.get(), None);
    for item in items {
        let result = read(item);
        match MODE.replace(mode) {
            Mode::Refused => refusal = Some(result),
            Mode::MayWait | Mode::MustNotWait if refusal.is_none() => result?,
            Mode::MayWait | Mode::MustNotWait => {}
        }
    }
    if refusal.is_some() {
        MODE.set(Mode::Refused);
    }
    refusal.unwrap_or(Ok(()))
}

/// For a store that is about to need its disk. Fails if that has to be left to another thread.
pub(crate) fn need_disk() -> Result<()> {
    DISK_READS.set(DISK_READS.get() + 1);
    need_thread()
}

/// For a read that is about to take long, although it may need no disk. It fails likewise.
pub fn need_thread() -> Result<()> {
    if MODE.get() == Mode::MustNotWait {
        MODE.set(Mode::Refused);
    }
    unless_refused(Ok(()))
}

/// Takes a lock for a read. One that is held for long counts as the disk.
pub(crate) fn lock_to_read<T>(lock: &RwLock<T>) -> Result<RwLockReadGuard<'_, T>> {
    lock.try_read_for(LOCK_PATIENCE).map_or_else(|| need_disk().map(|()| lock.read()), Ok)
}

pub(crate) fn unless_refused<T>(result: Result<T>) -> Result<T> {
    match MODE.get() {
        Mode::Refused => Err(Error::Io(String::new())),
        Mode::MayWait | Mode::MustNotWait => result,
    }
}

/// Reads a part of a file as RocksDB would. `None` if that fails, falls short or is refused.
pub(crate) fn read_at(file: &File, part: Range<usize>) -> Option<Vec<u8>> {
    let (mut bytes, mut done) = (vec![0u8; part.len()], 0);
    while let rest @ [_, ..] = &mut bytes[done..] {
        let (into, offset) = (rest.as_mut_ptr().cast(), (part.start + done).try_into().ok()?);
        // SAFETY: it writes no more than `rest` holds. The standard library would not call our `pread`.
        let read = unsafe { libc::pread(file.as_raw_fd(), into, rest.len(), offset) };
        done += usize::try_from(read).ok().filter(|read| *read > 0)?;
    }
    Some(bytes)
}

#[cfg(all(target_os = "linux", target_env = "gnu", target_pointer_width = "64"))]
mod system {
    use std::ffi::{c_int, c_void};
    use std::io;
    use std::os::fd::BorrowedFd;

    use super::{MODE, Mode, Wait, need_disk, waiting};

    /// # Safety
    ///
    /// As for the C library's function of this name.
    #[unsafe(no_mangle)]
    unsafe extern "C" fn pread(file: c_int, into: *mut c_void, most: usize, offset: i64) -> isize {
        // SAFETY: this is the library's other name for the function that the caller meant.
        let plainly = || unsafe { libc::pread64(file, into, most, offset) };
        let piece = libc::iovec { iov_base: into, iov_len: most };
        // SAFETY: it writes no more than `pread` would.
        let read = unsafe { libc::preadv2(file, &piece, 1, offset, libc::RWF_NOWAIT) };
        let may_wait = MODE.get() == Mode::MayWait;
        // Some kernels say that a file has ended when they mean that they would have to wait.
        // RocksDB asks again for the rest of a short read, but another caller might not.
        if read == most as isize || read > 0 && !may_wait {
            return read;
        }
        let cannot_tell = io::Error::last_os_error().raw_os_error() == Some(libc::EOPNOTSUPP);
        if read < 0 && cannot_tell && (may_wait || is_in_memory(file)) || need_disk().is_ok() {
            return waiting(Wait::Read, plainly);
        }
        // SAFETY: it is this thread's `errno`.
        unsafe { *libc::__errno_location() = libc::EAGAIN };
        -1
    }

    fn is_in_memory(file: c_int) -> bool {
        // SAFETY: the caller is reading from it, so it is open.
        let file = unsafe { BorrowedFd::borrow_raw(file) };
        rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type == libc::TMPFS_MAGIC)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_that_must_not_wait_gives_up_on_a_lock_that_stays_held() {
        let lock = RwLock::new(());
        let read = || without_waiting(|| lock_to_read(&lock).is_ok());
        assert_eq!(read(), Some(true));
        let _held = lock.write();
        assert_eq!(read(), None);
    }
}
