//! Gives out the numbers of sequences, in order across the cluster.
//!
//! A sequence has one *holder*: the node that took its last block from the sequencer. All others ask
//! that node each time, with one request for all who are waiting, and keep nothing for later. The first
//! node to need a number becomes the holder, and so does one that the holder fails to answer.
//!
//! Invariant: whoever asks after another has been answered gets higher numbers. There are three reasons:
//!
//! - One holder's numbers only rise ([`run`]), and a later holder's block is above all earlier ones.
//! - A new holder gives nothing before its appointment has settled. By then the old one either knows
//!   of it, or has no lease. A holder looks at its lease after a request has come, and then at who holds.
//! - A request to the holder serves only those who were waiting before it was sent.
//!
//! That no number is given twice rests on no lease: each block is in the sequencer's log, and with the
//! [keepers](crate::keepers), before any of it is used.

mod line;
pub(crate) mod numbers;
mod run;

use tributary_schema::SequenceId;

use self::line::Take;
use self::numbers::GiveBack;
pub use self::numbers::Numbers;
use crate::{Cluster, Unreachable};

/// Sequences.
impl Cluster {
    /// `count` numbers that are above all that anyone had been given when this was called. With a `count`
    /// of 0, they are empty, and start where the sequence stands.
    ///
    /// By the time that it returns, this node has every change of the catalog that had settled before.
    pub fn take_numbers(
        &self,
        sequence: SequenceId,
        count: u64,
    ) -> impl Future<Output = Result<Numbers, Unreachable>> + Send + use<> {
        let taken = self.take_numbers_here(sequence, count);
        let taken = taken.ok_or_else(|| line::join(self, sequence, count));
        async move {
            match taken {
                Ok(numbers) => Ok(numbers),
                Err(turn) => turn.await.map_err(|_| Unreachable),
            }
        }
    }

    /// The same, if this node is the holder and need not wait for anything.
    pub fn take_numbers_here(&self, sequence: SequenceId, count: u64) -> Option<Numbers> {
        let grant = line::give_at_once(self, sequence, count)?;
        Some(self.lines().numbers(self.node(), sequence, grant))
    }
}

pub(crate) fn serve(cluster: &Cluster) {
    let (host, this) = (&cluster.node().host, cluster.clone());
    host.on_request(move |_, Take { sequence, count, tenure, epoch }, responder| {
        if let Some(grant) = line::give_at_once(&this, sequence, count) {
            return responder.reply(grant);
        }
        let cluster = this.clone();
        this.node().host.spawn(async move {
            // A former holder passes the request on. It must know as much as the caller, or the two
            // could wait for each other.
            if line::holder(&cluster, sequence).0 != Some(tenure) {
                cluster.wait_epoch(epoch).await;
            }
            if let Ok(numbers) = cluster.take_numbers(sequence, count).await {
                responder.reply(numbers.into_grant());
            }
        });
    });
    let this = cluster.clone();
    host.on_message(move |_, GiveBack(sequence, receipt, numbers)| {
        this.lines().take_back(sequence, receipt, numbers);
    });
}
