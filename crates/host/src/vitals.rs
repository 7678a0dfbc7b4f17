//! Whether a peer's process runs, whatever its workers are busy with.
//!
//! The question travels on the lane of leases, so the [punctual](Host::spawn_punctual) thread answers it, and
//! no queue of other messages is in its way. That tells a node that is overloaded from one that has stopped.
//!
//! Invariant: an answer is only evidence. Nothing may rest on it for safety.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::link::Link;
use crate::{Address, CallError, Host, Responder};

/// What came of [examining](Host::examine) a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vitals {
    Running,
    /// It is paused, cut off or far away.
    Silent,
    /// Its machine refuses the connection.
    Gone,
}

#[derive(Serialize, Deserialize)]
struct Knock;

crate::requests! {
    Knock("host.knock", Lease) -> ();
}

impl Host {
    pub(crate) fn answer_knocks(&self) {
        self.on_request(|_, Knock, responder: Responder<Knock>| responder.reply(()));
    }

    /// Asks whether the peer runs, and waits so long for the answer.
    pub async fn examine(&self, peer: &Address, patience: Duration) -> Vitals {
        let mut answer = self.call(peer, Knock, patience).await;
        if answer == Err(CallError::Lost) {
            // A connection can break between two nodes that run. Only a new one tells.
            answer = self.call(peer, Knock, patience).await;
        }
        match answer {
            Ok(()) => Vitals::Running,
            Err(CallError::TimedOut | CallError::Lost) => Vitals::Silent,
            Err(CallError::NotDelivered) => Vitals::Gone,
        }
    }

    /// From now on, `listener` is told of each peer whose control connection ends, as they all do when its
    /// process does. A node has one listener.
    pub fn report_hang_ups(&self, listener: mpsc::Sender<Address>) {
        _ = self.0.hang_ups.set(listener);
    }

    pub(crate) fn note_hang_up(&self, link: &Link) {
        if let Some(listener) = self.0.hang_ups.get().filter(|_| link.lane.is_control()) {
            _ = listener.try_send(link.peer.clone());
        }
    }
}
