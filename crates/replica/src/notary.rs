//! Who records that a node has withdrawn its pledges (`replica/pact.rs`), when their holders cannot be told.
//!
//! Invariant: an answer takes account of every withdrawal that was recorded before it was asked for.

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tributary_host::Address;

use crate::Replicas;

/// What a replica asks of the notary. Times are those of [postmarks](crate::Postmark).
pub enum Errand {
    /// Records that this node withdraws, later than any time that it has heard of. The answer is `true`.
    Withdraw,
    /// Whether that node has certainly not withdrawn after this time.
    Stands(Address, u64),
}

type Call = (Errand, oneshot::Sender<bool>);

#[derive(Default)]
pub struct Notary(Mutex<Option<mpsc::UnboundedSender<Call>>>);

impl Notary {
    pub fn is_open(&self) -> bool {
        self.0.lock().is_some()
    }

    pub fn ask(&self, errand: Errand) -> Option<oneshot::Receiver<bool>> {
        let (reply, answer) = oneshot::channel();
        self.0.lock().as_ref()?.send((errand, reply)).ok().map(|()| answer)
    }
}

impl Replicas {
    /// From now on this node's replicas give pledges, and the caller must answer these calls.
    pub fn open_notary(&self) -> mpsc::UnboundedReceiver<Call> {
        let (calls, receiver) = mpsc::unbounded_channel();
        *self.node.notary.0.lock() = Some(calls);
        receiver
    }
}
