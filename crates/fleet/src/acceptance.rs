//! `--accept-data-loss` is good for one incident.
//!
//! Once every node is up again, the flag is *spent*, and each node that runs with it notes that on its disk. A
//! node whose disk is gone cannot know, so the others tell it as they greet it, together with the charter.
//!
//! Invariant: a spent flag accepts nothing at a later start, until the node has once started without it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::time::sleep;
use tributary_epoch::steering::HEARTBEAT;
use tributary_epoch::{Cluster, Member, NodeState};
use tributary_host::Host;
use tributary_replica::Replicas;
use tributary_store::{Batch, Result, Store};

use crate::charter::{LOCAL, record};

const SPENT: &[u8] = b"loss accepted";

pub(crate) struct Acceptance {
    store: Arc<dyn Store>,
    replicas: Replicas,
    is_spent: AtomicBool,
}

impl Acceptance {
    pub fn load(store: Arc<dyn Store>, replicas: Replicas) -> Result<Acceptance> {
        let is_noted = store.get(&LOCAL.key(SPENT))?.is_some();
        let is_spent = is_noted && replicas.accepts_loss();
        if is_noted && !is_spent {
            let mut batch = Batch::new();
            batch.delete(LOCAL.key(SPENT));
            store.write(&batch).and_then(|()| store.flush())?;
        }
        let acceptance = Acceptance { store, replicas, is_spent: is_spent.into() };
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
            tracing::warn!(
                "--accept-data-loss is left over from an earlier loss, and is ignored. To accept \
                 another, first start every node without it"
            );
        }
    }

    /// Waits for the incident to be over.
    pub async fn spend(&self, host: &Host, cluster: &Cluster) {
        let is_up = |it: &Member| it.state == NodeState::Up;
        // Until it takes clients, its membership may be from before the loss.
        while !(cluster.is_admitted() && cluster.membership().nodes_with_disks().all(is_up)) {
            sleep(HEARTBEAT / 10).await;
        }
        self.is_spent.store(true, Relaxed);
        if let Err(error) = record(host, self.store.clone(), SPENT, vec![1]).await {
            host.fail(error);
        }
    }
}
