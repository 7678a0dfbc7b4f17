//! The vocabulary of peers: addresses, message types, lanes and the ways in which a call fails.

use std::fmt;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Version;

/// A node's advertised `host:port`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address(Arc<str>);

impl Address {
    /// It is not resolved or checked until it is dialled.
    pub fn new(address: impl AsRef<str>) -> Address {
        Address(address.as_ref().into())
    }

    /// As an operator wrote it.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Without its port. Nodes with the same one share a machine.
    pub fn host(&self) -> &str {
        self.0.rsplit_once(':').map_or(&self.0, |(host, _)| host)
    }

    /// A command-line tool cannot be called, so it goes by a name without a port.
    pub fn is_a_node(&self) -> bool {
        self.0.contains(':')
    }
}

impl From<&str> for Address {
    fn from(address: &str) -> Address {
        Address::new(address)
    }
}

impl From<String> for Address {
    fn from(address: String) -> Address {
        Address::new(address)
    }
}

impl From<&Address> for Address {
    fn from(address: &Address) -> Address {
        address.clone()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// Each lane between two nodes has its own connection and queues, so that none delays or fills another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Raft, epochs and membership. Flushed without waiting for more to batch.
    Control,
    /// Writes, and what keeps views and indexes fresh.
    Data,
    /// Forwarded reads, and lookups for fills.
    Reads,
    /// Snapshots and backfills.
    Bulk,
    /// Leases. Its connections and handlers run with the [punctual](crate::Host::spawn_punctual) tasks.
    Lease,
    /// Measurements of the link, which would otherwise measure a lane's queue. It is seldom open.
    Soundings,
    /// What `Control` becomes on a node that has [set it apart](crate::Host::set_apart). No message names it.
    Apart,
    /// What such a node sends [freight](Message::is_freight) on. No message names it either.
    Freight,
}

impl Lane {
    /// Whether it carries Raft, epochs and membership.
    pub(crate) fn is_control(self) -> bool {
        matches!(self, Lane::Control | Lane::Apart)
    }

    /// Whether the control thread carries it, and handles what comes on it.
    pub(crate) fn is_apart(self) -> bool {
        matches!(self, Lane::Apart | Lane::Freight)
    }
}

/// Something that one node sends to another, encoded with `postcard`.
///
/// Delivery is best effort: messages may be lost or reordered. A request is handled at most once.
pub trait Message: Serialize + DeserializeOwned + Send + 'static {
    /// Unique among message types, such as `"replica.raft"`. Its hash is the tag on the wire.
    const NAME: &'static str;
    /// Which of the connections to a peer it travels on.
    const LANE: Lane;
    /// Whether it is right for any node to take, whatever its name and its cluster turn out to be.
    const IS_GREETING: bool = false;
    /// Until this node [goes by](crate::Host::version) this version, the message is not delivered to any other.
    const SINCE: Version = Version::EARLIEST;

    /// The lane of this message, for a type that travels on several.
    fn lane(&self) -> Lane {
        Self::LANE
    }

    /// Whether it is of the control plane, and takes another lane only so that heartbeats can pass it. Where that is
    /// [set apart](crate::Host::set_apart), it still need not wait for workers.
    fn is_freight(&self) -> bool {
        false
    }
}

/// A message that is answered.
pub trait Request: Message {
    /// What the handler answers with.
    type Response: Serialize + DeserializeOwned + Send + 'static;
}

/// FNV-1a of the message type's name.
pub(crate) const fn tag_of<M: Message>() -> u32 {
    let name = M::NAME.as_bytes();
    let (mut hash, mut i) = (0x811c_9dc5_u32, 0);
    while i < name.len() {
        hash = (hash ^ name[i] as u32).wrapping_mul(0x0100_0193);
        i += 1;
    }
    hash
}

/// Why a call brought no answer, which says whether it may have had its effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// Certainly not handled: no connection, a full queue, or a peer without such a handler yet.
    #[error("the peer could not be reached")]
    NotDelivered,
    /// Perhaps handled: the connection broke, or the handler dropped its responder.
    #[error("the peer's answer was lost")]
    Lost,
    /// Perhaps handled, or yet to be.
    #[error("the peer did not answer in time")]
    TimedOut,
}

/// Makes each type a [`Request`], given its name, its lane and its response:
/// `Double("math.double", Data) -> u64;`.
#[macro_export]
macro_rules! requests {
    ($($request:ident($name:literal, $lane:ident) -> $response:ty;)*) => {$(
        impl $crate::Message for $request {
            const NAME: &'static str = $name;
            const LANE: $crate::Lane = $crate::Lane::$lane;
        }

        impl $crate::Request for $request {
            type Response = $response;
        }
    )*};
}
