//! `--accept-data-loss` is good for one incident.
//!
//! Once every group serves again, the flag is *spent*, and each node that runs with it notes that on its disk. A
//! node whose disk is gone cannot know, so the others tell it as they greet it, together with the charter.
//!
//! Invariant: a spent flag accepts nothing more, in this boot or a later one, until the node has once started without it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::time::sleep;
use tributary_epoch::steering::HEARTBEAT;
use tributary_epoch::{Cluster, Membership, NodeId, NodeState, Replication};
use tributary_host::{Address, Host};
use tributary_replica::Replicas;
use tributary_store::{Batch, Result, Store};

use crate::charter::{LOCAL, record};
use crate::inquire;

const SPENT: &[u8] = b"loss accepted";
/// What a node says of a flag that is spent.
pub const LEFT_OVER: &str = "--accept-data-loss is left over from an earlier loss, and is ignored. \
    To accept another, first start every node without it";

/// Whether a node that starts from this store `has_flag` only from an earlier loss. A start without it forgets that loss.
pub fn is_flag_spent(store: &dyn Store, has_flag: bool) -> Result<bool> {
    let is_noted = store.get(&LOCAL.key(SPENT))?.is_some();
    if is_noted && !has_flag {
        let mut batch = Batch::new();
        batch.delete(LOCAL.key(SPENT));
        store.write(&batch).and_then(|()| store.flush())?;
    }
    Ok(is_noted && has_flag)
}

/// A node that stays down is no part of the incident, unless some group still needs it.
fn is_over(membership: &Membership, missing: &[Address]) -> bool {
    let is_up = |id: &&NodeId| {
        membership
            .node(**id)
            .is_some_and(|it| it.state == NodeState::Up && !missing.contains(&it.address))
    };
    let serves =
        |it: &Replication| 2 * it.replicas.iter().filter(is_up).count() > it.replicas.len();
    membership.nodes_with_disks().all(|it| it.state != NodeState::Recovering)
        && membership.groups().all(|(_, it)| serves(it))
}

pub(crate) struct Acceptance {
    host: Host,
    store: Arc<dyn Store>,
    replicas: Replicas,
    is_spent: AtomicBool,
}

impl Acceptance {
    pub fn load(host: Host, store: Arc<dyn Store>, replicas: Replicas) -> Result<Acceptance> {
        let is_spent = is_flag_spent(&*store, replicas.accepts_loss())?;
        let acceptance = Acceptance { host, store, replicas, is_spent: is_spent.into() };
        if is_spent {
            acceptance.withdraw();
        }
        Ok(acceptance)
    }

    pub fn is_spent(&self) -> bool {
        self.is_spent.load(Relaxed)
    }

    /// For a node that is starting, when it finds that the flag was spent, here or on another.
    pub fn withdraw(&self) {
        if self.replicas.accepts_loss() {
            self.replicas.accept_no_loss();
            self.note_spent();
            tracing::warn!("{LEFT_OVER}");
        }
    }

    /// Waits for the incident to be over.
    pub async fn spend(&self, cluster: &Cluster) {
        // The membership may call a node up that has restarted since, so each is asked.
        let is_confirmed = async || {
            let inquiry = inquire(&self.host, self.host.address()).await;
            inquiry.is_ok_and(|it| {
                it.waiting.is_empty() && is_over(&cluster.membership(), &it.missing)
            })
        };
        let seems_over = || cluster.is_admitted() && is_over(&cluster.membership(), &[]);
        while !(seems_over() && is_confirmed().await) {
            sleep(HEARTBEAT / 10).await;
        }
        self.replicas.accept_no_further_loss();
        self.note_spent();
    }

    fn note_spent(&self) {
        let (host, store) = (self.host.clone(), self.store.clone());
        if !self.is_spent.swap(true, Relaxed) {
            self.host.spawn(async move {
                record(&host, store, SPENT, vec![1]).await.unwrap_or_else(|error| host.fail(error));
            });
        }
    }
}
