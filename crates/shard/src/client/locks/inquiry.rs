//! What a [search for a deadlock](super::deadlock) asks of other nodes.
//!
//! Invariant: a node that any other can reach is asked, so one broken link hides no deadlock.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tributary_epoch::{ClusterTime, NodeId};
use tributary_host as host;

use super::tenancies::{Party, Tenancies};
use crate::client::route::Leaders;
use crate::locks::Lock;
use crate::locks::wire::{Answer, Blockage, LockerId, Question, Stamp};

/// A node that takes longer to answer is passed over until the next look.
const TIMEOUT: Duration = Duration::from_secs(1);
/// After this long it is also asked by way of others,
const DETOUR_DELAY: Duration = Duration::from_millis(100);
/// of which there are so many.
const DETOURS: usize = 2;

/// When a wait began. Ties go by who waits.
pub(super) type Age = (ClusterTime, LockerId);

/// About lockers of one node, by their numbers.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Matter {
    /// For whom they wait. Waits later than the age are of no interest.
    Explain(BTreeSet<u64>, Age),
    /// Lets this wait pass its queue.
    Promote(u64, Stamp),
    /// Has it [give way](Tenancies::give_way) to this lock.
    GiveWay(u64, Lock),
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Finding {
    /// A lock on a whole table is waited for at several shards.
    pub blockages: Vec<(u64, Blockage)>,
    pub gives_way: bool,
}

/// Any other node passes it on.
#[derive(Clone, Serialize, Deserialize)]
struct Inquiry(NodeId, Matter);

impl host::Message for Inquiry {
    const NAME: &str = "shard.locks.inquiry";
    const LANE: host::Lane = host::Lane::Data;
}

impl host::Request for Inquiry {
    type Response = Option<Finding>;
}

pub(in crate::client) fn answer_inquiries(tenancies: &Arc<Tenancies>) {
    let this = tenancies.clone();
    tenancies.leaders.host.on_request(move |_, inquiry: Inquiry, responder| {
        let tenancies = this.clone();
        this.leaders.host.spawn(async move {
            responder.reply(match inquiry.0 == tenancies.leaders.cluster.node_id() {
                true => Some(look_into(&tenancies, inquiry.1).await),
                false => call(&tenancies.leaders, inquiry.0, inquiry).await,
            })
        });
    });
}

async fn look_into(tenancies: &Arc<Tenancies>, matter: Matter) -> Finding {
    let (lockers, question) = match matter {
        Matter::GiveWay(locker, lock) => {
            return Finding { gives_way: tenancies.give_way(locker, &lock), ..Finding::default() };
        }
        Matter::Promote(locker, wait) => (vec![locker], Question::Promote(wait)),
        Matter::Explain(lockers, through) => {
            let mut waits = tenancies.waits(&lockers);
            waits.retain(|locker, since| (*since, tenancies.id_of(*locker)) <= through);
            (waits.into_keys().collect(), Question::Explain)
        }
    };
    let ask = |number| {
        let party = Party { number, ..Party::default() };
        let asked =
            tenancies.ask_where(&party, question.clone(), |it| it.wait_of(number).is_some());
        asked.into_iter().map(move |awaited| (number, awaited))
    };
    let mut finding = Finding::default();
    for (locker, mut awaited) in Vec::from_iter(lockers.into_iter().flat_map(ask)) {
        if let Ok(Some((_, Answer::Blocked(blockage)))) = awaited.answer().await {
            finding.blockages.push((locker, blockage));
        }
    }
    finding
}

/// `None` if `node` cannot be reached.
pub(super) async fn inquire(leaders: &Leaders, node: NodeId, matter: Matter) -> Option<Finding> {
    let (here, inquiry) = (leaders.cluster.node_id(), &Inquiry(node, matter));
    let mut others = leaders.cluster.membership().live_nodes().to_vec();
    others.retain(|other| node != here && ![here, node].contains(other));
    let detours = others.into_iter().take(DETOURS).map(|via| (via, Some(DETOUR_DELAY)));
    let ways = [(node, None)].into_iter().chain(detours).map(|(via, delay)| {
        let finding = async move {
            if let Some(delay) = delay {
                sleep(delay).await;
            }
            call(leaders, via, inquiry.clone()).await.ok_or(())
        };
        finding.boxed()
    });
    select_ok(ways).await.ok().map(|(finding, _)| finding)
}

async fn call(leaders: &Leaders, to: NodeId, inquiry: Inquiry) -> Option<Finding> {
    let address = leaders.cluster.membership().address(to).cloned()?;
    leaders.host.call(&address, inquiry, TIMEOUT).await.ok()?
}
