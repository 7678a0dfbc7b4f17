//! Asks which nodes are still reading their disks for damage, as each does after it starts.
//!
//! Such a node leads and owns keys like any other, since it checks whatever it reads. But it may yet turn out
//! to be no good copy. That matters only to an operator who wants to stop another, so only `status` asks.
//!
//! Invariant: a node counts as a good copy only if it has just said so itself.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tributary_epoch::{NodeState, Status};
use tributary_host::Host;

use crate::join::Boot;

/// A running node answers from memory.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(crate) struct IsVerified;

tributary_host::requests! {
    IsVerified("epoch.verified", Control) -> bool;
}

pub(crate) fn serve(boot: &Arc<Boot>) {
    let replicas = boot.replicas.clone();
    boot.host.on_request(move |_, IsVerified, responder| responder.reply(replicas.is_verified()));
}

/// Fills in [`Status::checking`] and [`Status::unheard`].
pub(crate) async fn canvass(host: &Host, mut status: Status) -> Status {
    let up = status.membership.nodes_with_disks().filter(|it| it.state == NodeState::Up);
    let ask = |id, address| async move { (id, host.call(address, IsVerified, TIMEOUT).await) };
    for (node, answer) in join_all(up.map(|it| ask(it.id, &it.address))).await {
        match answer {
            Ok(true) => {}
            Ok(false) => _ = status.checking.insert(node),
            Err(_) => _ = status.unheard.insert(node),
        }
    }
    status
}
