//! How long a client's request or a peer's message lay in its socket, by the kernel's own stamp.
//!
//! A worker cannot tell by itself. Most of a long wait is over before it looks: it was in another task, or another
//! thread had its core. And to one that has slept, a burst of requests looks the same as having been woken late.

use std::cell::Cell;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::{Duration, SystemTime};

use rustix::io::Errno;

use crate::Histogram;

/// One request in so many is timed, which costs it a tenth of a microsecond or two.
const TIMED_ONE_IN: u32 = 8;
/// The stamp is by the time of day, which can jump.
const LONGEST: Duration = Duration::from_secs(10);

/// For a sample of reads, the time from the arrival of their data at this machine.
#[derive(Clone, Default)]
pub struct Queueing {
    /// But for the data of their loads.
    pub clients: Histogram,
    /// Every socket that is not a client's.
    pub peers: Histogram,
}

/// Whether the request that this thread is about to read is one to time.
pub fn is_to_be_timed() -> bool {
    thread_local!(static REQUESTS: Cell<u32> = const { Cell::new(0) });
    REQUESTS.replace((REQUESTS.get() + 1) % TIMED_ONE_IN) == 0
}

/// If the kernel refuses, [`receive`] finds no stamps.
pub fn ask_for_stamps(socket: BorrowedFd) {
    let (on, length): (libc::c_int, _) = (1, size_of::<libc::c_int>() as libc::socklen_t);
    let (level, option) = (libc::SOL_SOCKET, libc::SO_TIMESTAMPNS);
    // SAFETY: the kernel only reads the option's value, which has that length.
    unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, (&raw const on).cast(), length) };
}

/// Like `recv`. Returns how many bytes it has written to `room`, and how long ago the last of them arrived.
pub fn receive(
    socket: BorrowedFd,
    room: &mut [MaybeUninit<u8>],
) -> Result<(usize, Option<Duration>), Errno> {
    /// The only control message that the socket is set to give.
    #[repr(C)]
    struct Stamp(libc::cmsghdr, libc::timespec);

    // SAFETY: all zeros are valid for both, and the kernel writes only within the lengths that it is given.
    let (length, Stamp(header, time)) = unsafe {
        let (mut message, mut stamp): (libc::msghdr, Stamp) = std::mem::zeroed();
        let mut piece = libc::iovec { iov_base: room.as_mut_ptr().cast(), iov_len: room.len() };
        (message.msg_iov, message.msg_iovlen) = (&raw mut piece, 1);
        message.msg_control = (&raw mut stamp).cast();
        message.msg_controllen = size_of::<Stamp>() as _;
        (libc::recvmsg(socket.as_raw_fd(), &raw mut message, 0), stamp)
    };
    let failure = |_| Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO);
    let length = usize::try_from(length).map_err(failure)?;
    let waited = (header.cmsg_type == libc::SCM_TIMESTAMPNS).then(|| {
        let arrived =
            SystemTime::UNIX_EPOCH + Duration::new(time.tv_sec as u64, time.tv_nsec as u32);
        arrived.elapsed().unwrap_or_default()
    });
    Ok((length, waited.filter(|it| *it < LONGEST)))
}
