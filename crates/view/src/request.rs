//! What a reader asks of a cache, and is told.
//!
//! Invariant: no request is answered at an epoch before its [earliest](Request::earliest).

use serde::{Deserialize, Serialize};
use tributary_epoch::{Cluster, Epoch};
use tributary_value::Value;
use tributary_value::wire::Format;

use crate::cache::published::CacheHandle;

/// One read of one key.
#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub cache: &'a CacheHandle,
    pub args: &'a [Value],
    pub formats: Formats,
    pub at: At,
}

impl Request<'_> {
    /// Whether only one epoch will do.
    pub(crate) fn is_exact(&self) -> bool {
        matches!(self.at, At::Exactly(_))
    }

    /// The earliest epoch at which it may be answered.
    pub(crate) fn earliest(&self, cluster: &Cluster) -> Epoch {
        match self.at {
            At::Exactly(epoch) => epoch,
            At::Latest(epoch) => epoch.max(cluster.floor()).max(self.cache.published),
        }
    }
}

/// The epochs at which a read may be answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum At {
    /// The first answer that is known from this epoch on, which is the later of its session's and its
    /// [bound](Cluster::bound). That is nearly always the answer at just that epoch.
    Latest(Epoch),
    /// A transaction's snapshot.
    Exactly(Epoch),
}

/// What was appended: this many `DataRow` messages, exact at this epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    pub epoch: Epoch,
    /// They are known to have been the same from this epoch on.
    pub since: Epoch,
    pub rows: u64,
}

/// Which columns are sent in binary, a bit for each. The last bit stands for all from there on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formats {
    pub(crate) binary: u64,
    /// Whether each row has its [rank](crate::render::merge) before it. No owner is asked for that.
    pub(crate) has_ranks: bool,
}

impl Formats {
    /// `None` if the columns past the 63rd differ.
    pub fn of(is_binary: impl IntoIterator<Item = bool>) -> Option<Self> {
        let mut bits = 0;
        for (column, is_binary) in is_binary.into_iter().enumerate() {
            match column {
                ..64 => bits |= u64::from(is_binary) << column,
                _ if (bits >> 63 == 1) != is_binary => return None,
                _ => {}
            }
        }
        Some(Self { binary: bits, has_ranks: false })
    }

    pub fn of_column(self, column: usize) -> Format {
        if self.binary >> column.min(63) & 1 == 1 { Format::Binary } else { Format::Text }
    }
}
