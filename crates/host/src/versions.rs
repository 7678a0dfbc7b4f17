//! Which version a node goes by, so that nodes of two releases can be one cluster.
//!
//! A version covers all that one node sends to another or leaves on its disk: messages, the rules of
//! log entries, and the directory's format. A release speaks a range of them. A node goes by the
//! cluster's, whatever else it could speak, and that only ever rises.
//!
//! Invariants:
//! - A version is on a node's disk before the node goes by it, so a release that lacks it stays out.
//! - Whatever a node sends is preceded, on the same connection, by the version that it went by then.
//!   The receiver goes by that too before it reads on, or else hangs up.
//!
//! So nothing of a version reaches a node that lacks it, by any way round. A simulated network has
//! one release, and needs none of this.

use std::fmt;
use std::io;
use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Address, Host, Message};

/// It is numbered as the format of the data directories that go by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u32);

impl Version {
    /// The first that this release speaks. A cluster of an earlier one has to stop for it.
    pub const EARLIEST: Version = Version(10);
    /// The last.
    pub const LATEST: Version = Version(10);
}

impl Default for Version {
    fn default() -> Version {
        Version::EARLIEST
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The versions that one node can still go by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    pub current: Version,
    pub latest: Version,
}

/// Why two nodes cannot talk, as one of them sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error(
        "the cluster is at version {wanted}, and this release speaks only up to {latest}; run a \
         later release here"
    )]
    OursIsOlder { wanted: Version, latest: Version },
    #[error(
        "its release speaks only up to version {latest}, and this one needs {wanted}; run a later \
         release there"
    )]
    TheirsIsOlder { wanted: Version, latest: Version },
    #[error(
        "its release is from before version 10, and cannot run beside this one; stop every node, \
         and start this release on each"
    )]
    Unversioned,
    #[error(
        "it hung up on this node's greeting, as a release from before version 10 does; if it runs \
         one, stop every node, and start this release on each"
    )]
    HungUp,
}

impl Versions {
    pub(crate) fn meet(self, theirs: Versions) -> Result<(), Mismatch> {
        if theirs.current > self.latest {
            Err(Mismatch::OursIsOlder { wanted: theirs.current, latest: self.latest })
        } else if self.current > theirs.latest {
            Err(Mismatch::TheirsIsOlder { wanted: self.current, latest: theirs.latest })
        } else {
            Ok(())
        }
    }
}

impl From<Mismatch> for io::Error {
    fn from(mismatch: Mismatch) -> io::Error {
        // A node that is killed hangs up too, and must be dialled again at once.
        let is_sure = mismatch != Mismatch::HungUp;
        let kind = if is_sure { io::ErrorKind::InvalidData } else { io::ErrorKind::UnexpectedEof };
        io::Error::new(kind, mismatch)
    }
}

type Keeper = Box<dyn Fn(Version) -> io::Result<()> + Send + Sync>;

pub(crate) struct Speech {
    current: AtomicU32,
    latest: AtomicU32,
    /// Locked for as long as the version is rising.
    keeper: Mutex<Option<Keeper>>,
    /// Of the last peer that had one, until that peer has been talked to.
    mismatch: Mutex<Option<(Address, Mismatch)>>,
}

impl Default for Speech {
    fn default() -> Speech {
        Speech {
            current: Version::EARLIEST.0.into(),
            latest: Version::LATEST.0.into(),
            keeper: Mutex::default(),
            mismatch: Mutex::default(),
        }
    }
}

impl Host {
    /// What this node may send, propose and store.
    pub fn version(&self) -> Version {
        Version(self.0.speech.current.load(Ordering::Acquire))
    }

    /// That, and how far it could rise.
    pub fn versions(&self) -> Versions {
        let latest = Version(self.0.speech.latest.load(Ordering::Relaxed));
        Versions { current: self.version(), latest }
    }

    /// Lets a test play a later release, or an earlier one, that differs in nothing else.
    pub fn speak_up_to(&self, latest: Version) {
        self.0.speech.latest.store(latest.0, Ordering::Relaxed);
    }

    /// From now on, `keep` puts each new version on the disk. It blocks its caller, once in an upgrade.
    pub fn keep_versions(&self, keep: impl Fn(Version) -> io::Result<()> + Send + Sync + 'static) {
        *self.0.speech.keeper.lock() = Some(Box::new(keep));
    }

    /// Goes by `wanted` from now on, unless it goes by a later one already.
    pub fn raise_version(&self, wanted: Version) -> io::Result<()> {
        if wanted <= self.version() {
            return Ok(());
        }
        let keeper = self.0.speech.keeper.lock();
        self.versions().meet(Versions { current: wanted, latest: wanted.max(self.version()) })?;
        if wanted > self.version() {
            keeper.as_ref().map_or(Ok(()), |keep| keep(wanted))?;
            // In this order, so that whatever is made under it finds the tidings ready.
            self.0.boots.announce(wanted);
            self.0.speech.current.store(wanted.0, Ordering::Release);
        }
        Ok(())
    }

    pub(crate) fn may_send<M: Message>(&self) -> bool {
        M::SINCE <= Version::EARLIEST || M::SINCE <= self.version()
    }

    /// A peer that this node could not talk to for its version, and has not talked to since.
    pub fn mismatch(&self) -> Option<(Address, Mismatch)> {
        self.0.speech.mismatch.lock().clone()
    }

    /// Notes how greeting `peer` has ended.
    pub(crate) fn note_greeting(&self, peer: &Address, error: Option<&io::Error>) {
        let mut last = self.0.speech.mismatch.lock();
        match error.and_then(|it| it.get_ref()?.downcast_ref::<Mismatch>()) {
            Some(mismatch) => *last = Some((peer.clone(), *mismatch)),
            None => _ = last.take_if(|(known, _)| known == peer),
        }
    }
}
