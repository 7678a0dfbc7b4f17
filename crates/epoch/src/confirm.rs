//! How a node learns that it has missed no write, which nothing that it has heard can prove.
//!
//! A node that was cut off, or has just woken, looks to itself like one in an idle cluster. So it
//! asks the sequencer, through its log, for the newest epoch. All who began to wait before a question
//! was sent share its answer.
//!
//! Invariant: an answer is at or after every epoch that any node had when its caller began to wait.
//! Clocks decide only when to give up.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep;
use tributary_host::Address;

use crate::node::Node;
use crate::relay::HEARTBEAT;
use crate::sequencer::command::{Answer, Request};
use crate::sequencer::service::Reply;
use crate::{Epoch, Unreachable};

#[derive(Clone)]
pub(crate) struct Confirmed {
    pub newest: Epoch,
    /// No later epoch had settled.
    pub floor: Epoch,
    /// Who has both.
    pub leader: Address,
}

#[derive(Default)]
pub(crate) struct Confirmations {
    /// For the next question. One for each statement that waits.
    waiting: Mutex<Vec<oneshot::Sender<Confirmed>>>,
    is_wanted: Notify,
}

impl Confirmations {
    pub async fn next(&self) -> Result<Confirmed, Unreachable> {
        let (sender, answer) = oneshot::channel();
        self.waiting.lock().push(sender);
        self.is_wanted.notify_one();
        answer.await.map_err(|_| Unreachable)
    }
}

pub(crate) async fn run(node: Arc<Node>) {
    let Confirmations { waiting, is_wanted } = &node.confirmations;
    let mut callers = Vec::new();
    loop {
        callers.append(&mut waiting.lock());
        callers.retain(|caller| !caller.is_closed() && !node.is_cut_off());
        if callers.is_empty() {
            is_wanted.notified().await;
        } else if let Some(confirmed) = ask_any(&node).await {
            callers.drain(..).for_each(|caller| _ = caller.send(confirmed.clone()));
        }
    }
}

/// The likeliest leader is asked first. The others follow soon, in case only its link is broken.
async fn ask_any(node: &Node) -> Option<Confirmed> {
    let ask_one = async |(voter, turn)| {
        if turn > 0 {
            sleep(HEARTBEAT * turn).await;
        }
        node.sequencer.ask(&[voter], &Request::Newest).await
    };
    let mut asks: FuturesUnordered<_> = node.voters().into_iter().zip(0..).map(ask_one).collect();
    while let Some(reply) = asks.next().await {
        if let Some(Reply { answer: Answer::Done(newest), floor, leader, .. }) = reply {
            return Some(Confirmed { newest, floor, leader });
        }
    }
    sleep(HEARTBEAT / 2).await;
    None
}
