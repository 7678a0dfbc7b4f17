//! Buffers that no connection is using.
//!
//! A connection that waits for its client holds none, so most requests and replies are in memory that the
//! core has just used for another. These are empty, so which one a connection gets changes nothing.

use std::cell::RefCell;

use bytes::BytesMut;

/// For each thread.
const MOST_BUFFERS: usize = 16;
/// A buffer that has grown past any ordinary reply is freed instead.
const MOST_BYTES: usize = 2 * super::SEND_BYTES;

/// The two are kept apart, since an input buffer's size is how far a client is read ahead.
#[derive(Clone, Copy)]
pub enum Use {
    Input,
    Output,
}

thread_local! {
    static SPARE: RefCell<[Vec<BytesMut>; 2]> = const { RefCell::new([Vec::new(), Vec::new()]) };
}

/// Frees a buffer that is empty and unusually large.
pub fn shrink(buffer: &mut BytesMut) {
    if buffer.is_empty() && buffer.capacity() > MOST_BYTES {
        *buffer = BytesMut::new();
    }
}

/// Gives up a buffer's memory, if it is empty.
pub fn give(kind: Use, buffer: &mut BytesMut) {
    shrink(buffer);
    if buffer.is_empty() && buffer.capacity() > 0 {
        let buffer = std::mem::take(buffer);
        SPARE.with_borrow_mut(|spare| {
            let spare = &mut spare[kind as usize];
            if spare.len() < MOST_BUFFERS {
                spare.push(buffer);
            }
        });
    }
}

/// Finds memory for a buffer that has none.
pub fn take(kind: Use, buffer: &mut BytesMut) {
    if buffer.capacity() == 0 {
        *buffer = SPARE.with_borrow_mut(|spare| spare[kind as usize].pop()).unwrap_or_default();
    }
}
