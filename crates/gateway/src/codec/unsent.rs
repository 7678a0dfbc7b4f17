//! Bounds the memory of the large results that a node's clients have not yet taken, and of their large messages.
//!
//! A read finds room for its result, or is refused. What cannot be taken back, such as the
//! `RETURNING` of a write that has committed, may *overdraw*, and its client must then take it at
//! once or lose the connection.
//!
//! Room is counted in whole mebibytes, rounded down, so an ordinary reply touches nothing shared.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tributary_value::share::Share;
use tributary_value::{SqlError, SqlResult};

/// Room for four of the largest results that a statement may have.
const MOST_MEBIBYTES: usize = 1024;

/// The mebibytes that are taken, and how many may be.
pub struct Pool {
    taken: AtomicUsize,
    most: usize,
}

impl Pool {
    pub fn of_mebibytes(most: usize) -> Pool {
        Pool { taken: AtomicUsize::new(0), most }
    }
}

impl Default for Pool {
    fn default() -> Pool {
        Pool::of_mebibytes(MOST_MEBIBYTES)
    }
}

/// Some of the pool, until it is dropped. A role that is within its [`Share`] always finds some.
pub struct Room {
    pool: Arc<Pool>,
    mebibytes: usize,
    share: Share,
}

impl Room {
    pub fn new(pool: Arc<Pool>) -> Room {
        Room { pool, mebibytes: 0, share: Share::default() }
    }

    pub fn grow(&mut self, mebibytes: usize) -> SqlResult<()> {
        if mebibytes == 0 {
            return Ok(());
        }
        let is_assured = Share::current().has_room(mebibytes << 20);
        let grown =
            |taken| Some(taken + mebibytes).filter(|it| is_assured || *it <= self.pool.most);
        if self.pool.taken.try_update(Relaxed, Relaxed, grown).is_err() {
            return Err(SqlError::refused("too many large results are waiting to be sent"));
        }
        self.record(self.mebibytes + mebibytes);
        Ok(())
    }

    fn overdraw(&mut self, mebibytes: usize) {
        self.pool.taken.fetch_add(mebibytes, Relaxed);
        self.record(self.mebibytes + mebibytes);
    }

    fn shrink_to(&mut self, mebibytes: usize) {
        if self.mebibytes > mebibytes {
            self.pool.taken.fetch_sub(self.mebibytes - mebibytes, Relaxed);
            self.record(mebibytes);
        }
    }

    fn record(&mut self, mebibytes: usize) {
        if self.mebibytes == 0 {
            self.share = Share::current();
        }
        self.share.recharge(self.mebibytes << 20, mebibytes << 20);
        self.mebibytes = mebibytes;
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

/// One connection's room, for its output and the rows that its portals hold.
pub struct Unsent {
    room: Room,
    /// How much of that is for what is now in the output.
    output: usize,
}

impl Unsent {
    pub fn new(pool: Arc<Pool>) -> Unsent {
        Unsent { room: Room::new(pool), output: 0 }
    }

    /// Finds room for an output of this length. All of it counts, since one query may have many
    /// statements.
    #[inline]
    pub fn cover(&mut self, length: usize) -> SqlResult<()> {
        if length >> 20 > self.output {
            self.room.grow((length >> 20) - self.output)?;
            self.output = length >> 20;
        }
        Ok(())
    }

    /// Returns whether there was room.
    pub fn cover_or_overdraw(&mut self, length: usize) -> bool {
        let has_room = self.cover(length).is_ok();
        if !has_room {
            self.room.overdraw((length >> 20) - self.output);
            self.output = length >> 20;
        }
        has_room
    }

    /// Rows have moved from the output, which is now this long, into a portal.
    pub fn moved_to_portal(&mut self, length: usize) {
        self.output = self.output.min(length >> 20);
    }

    /// Finds room for all the rows in portals, since each of many results may have been too small to take any.
    pub fn hold(&mut self, bytes_in_portals: usize) -> SqlResult<()> {
        self.room.grow((self.output + (bytes_in_portals >> 20)).saturating_sub(self.room.mebibytes))
    }

    /// Gives back the room of rows that were moved out of the output, and not kept.
    pub fn discarded(&mut self, bytes_in_portals: usize) {
        self.room.shrink_to(self.output + (bytes_in_portals >> 20));
    }

    #[inline]
    pub fn sent(&mut self, bytes_in_portals: impl FnOnce() -> usize) {
        self.output = 0;
        if self.room.mebibytes > 0 {
            self.room.shrink_to(bytes_in_portals() >> 20);
        }
    }
}

#[cfg(test)]
mod tests {
    use tributary_value::share::Login;

    use super::*;

    #[test]
    fn a_role_finds_room_for_its_share_in_a_pool_that_another_has_filled() {
        let pool = Arc::new(Pool::of_mebibytes(512));
        let take_all = |role| {
            let (_login, mut room) = (Login::of(role), Room::new(pool.clone()));
            while room.grow(1).is_ok() {}
            room
        };
        let (first, second) = (take_all("first to come"), take_all("second to come"));
        assert_eq!((first.mebibytes, second.mebibytes), (512, 256));
        drop(second);
        assert_eq!(take_all("second to come").mebibytes, 256);
    }
}
