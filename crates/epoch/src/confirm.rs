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
use tokio::time::sleep;
use tributary_host::Address;

use crate::Epoch;
use crate::node::Node;
use crate::relay::HEARTBEAT;
use crate::sequencer::command::{Answer, Request};

pub(crate) async fn confirm_epochs(node: Arc<Node>) {
    let ask = |voter| {
        let sequencer = &node.sequencer;
        async move {
            match sequencer.ask(&[voter], &Request::Newest).await?.answer {
                Answer::Done(epoch) => Some(epoch),
                _ => None,
            }
        }
    };
    let mut callers = Vec::new();
    loop {
        node.confirmations.gather(&mut callers, || node.is_cut_off()).await;
        if let Some(epoch) = node.of_this_root(ask_any::<Epoch, _>(&node, &ask)).await {
            callers.drain(..).for_each(|caller| _ = caller.send(epoch));
        }
    }
}

/// The likeliest leader is asked first. The others follow soon, in case only its link is broken.
async fn ask_any<T, F: Future<Output = Option<T>>>(
    node: &Node,
    ask: &impl Fn(Address) -> F,
) -> Option<T> {
    let ask_one = |(voter, turn)| async move {
        if turn > 0 {
            sleep(HEARTBEAT * turn).await;
        }
        ask(voter).await
    };
    let mut asks: FuturesUnordered<_> = node.voters().into_iter().zip(0..).map(ask_one).collect();
    while let Some(answer) = asks.next().await {
        if answer.is_some() {
            return answer;
        }
    }
    sleep(HEARTBEAT / 2).await;
    None
}
