//! The schedule: why a node of a large, busy cluster can read at an epoch that has been released, and ask nobody.
//!
//! An epoch is *ready* once every node shows it or has no [lease](crate::lease). It is *released* at its time, and
//! outside this crate only then has it *settled*. Every few milliseconds the root sends a [`Word`] down the tree. That
//! lists the releases to come, and *promises* that there will be no other for a while. So until then a read needs no
//! lease, and need not be held for an epoch that the node has ahead of others. A small or quiet cluster gets no words.
//! It has no promise to keep, so each epoch is released as soon as it is ready.
//!
//! | part | where it runs | what it does |
//! | --- | --- | --- |
//! | [`timetable`] | the root | gives each ready epoch its time, and says how long a promise is |
//! | [`herald`] | the root | has the voters note each promise, and then sends its word |
//! | [`register`](crate::lease::register) | each voter | has a later root wait a promise out, as it does a lease |
//! | [`clock`] | each node | says when a word was made, on the node's own clock |
//! | [`words`] | each node | passes words on, and follows the latest |
//!
//! All of it runs on the leases' lane and thread, so words go on while a node is busy with a large frame.
//!
//! Invariant: until a word's promise ends, no node takes any epoch for released but the word's floor, those before
//! that, and those of its releases whose time has come.

pub(crate) mod clock;
pub(crate) mod herald;
pub(crate) mod timetable;
pub(crate) mod words;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tributary_host::{Lane, Message, Tick};

use self::clock::Stamp;
use crate::{Epoch, NodeId};

/// Each write waits about as long as a promise lasts. Where words need longer, this still serves the quicker ones.
pub(crate) const LONGEST_PROMISE: Duration = Duration::from_millis(100);

/// From one word to the next. A write waits half of that, and each word is a message to every node, like an epoch. So
/// where those have been spaced out for lack of CPU, words are too.
fn gap(tick: Option<Tick>) -> Duration {
    let quarter = tick.map_or(Duration::ZERO, |tick| tick.period / 4);
    quarter.clamp(Duration::from_millis(5), LONGEST_PROMISE / 4)
}

/// What the root has released and will release. It stays true however late it comes, but only as a whole.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Word {
    /// The root's [term](crate::relay::messages::Pulse).
    term: u64,
    root: NodeId,
    /// On the root's clock. The other times count from this.
    made: Stamp,
    released: Epoch,
    /// No earlier than that. An earlier root may have released any epoch that this one inherited.
    floor: Epoch,
    /// In order.
    due: Vec<(Epoch, Duration)>,
    promise: Duration,
    /// Until the next is due to be made.
    gap: Duration,
}

impl Message for Word {
    const NAME: &str = "epoch.word";
    const LANE: Lane = Lane::Lease;
}
