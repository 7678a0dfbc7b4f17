//! PostgreSQL's two notions of time: places in its log, and snapshots.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tributary_value::SqlError;

use crate::wire::garbled;

/// A byte of the write-ahead log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lsn(pub u64);

impl FromStr for Lsn {
    type Err = SqlError;

    fn from_str(text: &str) -> Result<Lsn, SqlError> {
        let half = |half| u32::from_str_radix(half, 16).ok().map(u64::from);
        let lsn = text.split_once('/').and_then(|(high, low)| Some(half(high)? << 32 | half(low)?));
        lsn.map(Lsn).ok_or_else(|| garbled("log position"))
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

/// Which transactions had ended at some moment, as `pg_current_snapshot()` prints it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The first id of those that had not begun.
    end: u64,
    running: Vec<u64>,
}

impl Snapshot {
    /// Whether it shows a transaction that committed. The stream gives only the low half of an id,
    /// but no id in use is more than 2^31 from any other.
    pub fn shows(&self, xid: u32) -> bool {
        let distance = xid.wrapping_sub(self.end as u32) as i32;
        distance < 0 && !self.running.contains(&self.widen(xid))
    }

    /// The whole of such an id.
    pub fn widen(&self, xid: u32) -> u64 {
        self.end.wrapping_add_signed((xid.wrapping_sub(self.end as u32) as i32).into())
    }

    /// Whether it shows all that `other` does, which must be of the same server.
    pub fn covers(&self, other: &Snapshot) -> bool {
        let is_open_there = |xid: &u64| *xid >= other.end || other.running.contains(xid);
        other.end <= self.end && self.running.iter().all(is_open_there)
    }
}

impl FromStr for Snapshot {
    type Err = SqlError;

    fn from_str(text: &str) -> Result<Snapshot, SqlError> {
        let numbers = text.split([':', ',']).filter(|number| !number.is_empty()).map(str::parse);
        match numbers.collect::<Result<Vec<u64>, _>>().as_deref() {
            Ok([_, end, running @ ..]) => Ok(Snapshot { end: *end, running: running.to_vec() }),
            _ => Err(garbled("snapshot")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_later_snapshot_covers_another() {
        let rising =
            ["5:7:5", "5:9:5,7", "5:9:5", "9:9:"].map(|it| it.parse::<Snapshot>().unwrap());
        for (a, b) in (0..16).map(|pair| (pair / 4, pair % 4)) {
            assert_eq!(rising[a].covers(&rising[b]), a >= b);
        }
    }

    #[test]
    fn a_snapshot_is_right_across_the_wrap_of_ids() {
        let wrap = 1_u64 << 32;
        let text = format!("{}:{}:{},{}", wrap - 2, wrap + 9, wrap - 2, wrap + 4);
        let snapshot: Snapshot = text.parse().unwrap();
        let shown = [u32::MAX - 2, u32::MAX - 1, u32::MAX, 4, 8, 9].map(|xid| snapshot.shows(xid));
        assert_eq!(shown, [true, false, true, false, true, false]);
    }
}
