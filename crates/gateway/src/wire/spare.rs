//! Output buffers that no connection is using.
//!
//! A connection that waits for its client holds none, so most replies are made in memory that the
//! core has just used for another. These are empty, so which one a connection gets changes nothing.

use std::cell::RefCell;

use bytes::BytesMut;

/// For each thread.
const MOST_BUFFERS: usize = 16;
/// A buffer that has grown past any ordinary reply is freed instead.
const MOST_BYTES: usize = 2 * super::SEND_BYTES;

thread_local! {
    static SPARE: RefCell<Vec<BytesMut>> = const { RefCell::new(Vec::new()) };
}

/// Frees a buffer that is empty and unusually large.
pub fn shrink(buffer: &mut BytesMut) {
    if buffer.is_empty() && buffer.capacity() > MOST_BYTES {
        *buffer = BytesMut::new();
    }
}

/// Gives up a buffer's memory, if it is empty.
pub fn give(buffer: &mut BytesMut) {
    shrink(buffer);
    if buffer.is_empty() && buffer.capacity() > 0 {
        let buffer = std::mem::take(buffer);
        SPARE.with_borrow_mut(|spare| {
            if spare.len() < MOST_BUFFERS {
                spare.push(buffer);
            }
        });
    }
}

/// Finds memory for a buffer that has none.
pub fn take(buffer: &mut BytesMut) {
    if buffer.capacity() == 0 {
        *buffer = SPARE.with_borrow_mut(Vec::pop).unwrap_or_default();
    }
}
