//! Finding the prepares whose gateways have died, sooner than the sequencer can.
//!
//! That waits until a node has been silent for most of a second, and for longer if it has had to be elected itself. A
//! leader need only call the gateway of a prepare that lingers: a dead process's machine refuses at once.
//!
//! Invariant: nothing here matters for safety, since a gateway that lives tries an aborted write again. One that lives
//! behind a link which refuses calls is accused only once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tokio::time::Instant;
use tributary_epoch::{NodeId, Position};
use tributary_host::Vitals;

use super::Context;
use crate::Status;

/// A gateway is called if it has left a prepare undecided, and sent no other, from one look to the next.
const INTERVAL: Duration = Duration::from_millis(100);

/// Of a gateway that has refused its last call.
#[derive(PartialEq)]
enum Standing {
    Gone,
    /// It has sent a prepare since.
    Alive,
}

pub(super) struct Orphans {
    next_look: Instant,
    /// The gateways that have sent a prepare since the last look.
    heard: BTreeSet<NodeId>,
    refusing: BTreeMap<NodeId, Standing>,
    /// Each ends with whether its gateway has refused it.
    calls: FuturesUnordered<BoxFuture<'static, (NodeId, bool)>>,
}

impl Orphans {
    pub fn new() -> Self {
        let (heard, refusing, calls) = Default::default();
        Self { next_look: Instant::now(), heard, refusing, calls }
    }

    /// For each prepare that arrives.
    pub fn hear(&mut self, gateway: NodeId, context: &Context) {
        self.heard.insert(gateway);
        if let Some(standing @ Standing::Gone) = self.refusing.get_mut(&gateway) {
            *standing = Standing::Alive;
            self.call(gateway, context);
        }
    }

    /// When to [look](Self::look) next.
    pub fn due(&self, status: &Status) -> Option<Instant> {
        (!status.pending.is_empty()).then_some(self.next_look)
    }

    pub fn look(&mut self, context: &Context, is_decided: impl Fn(Position) -> bool) {
        let now = Instant::now();
        if now < self.next_look {
            return;
        }
        self.next_look = now + INTERVAL;
        let (status, heard) = (context.reader.status(), std::mem::take(&mut self.heard));
        let open = status.pending.iter().filter(|(at, _)| !is_decided(**at));
        let gateways = BTreeSet::from_iter(open.map(|(_, it)| it.transaction.id.gateway()));
        gateways.difference(&heard).for_each(|gateway| self.call(*gateway, context));
    }

    fn call(&mut self, gateway: NodeId, Context { host, cluster, .. }: &Context) {
        let Some(address) = cluster.membership().address(gateway).cloned() else { return };
        let host = host.clone();
        let is_gone =
            async move { (gateway, host.examine(&address, INTERVAL).await == Vitals::Gone) };
        self.calls.push(Box::pin(is_gone));
    }

    /// The next gateway whose prepares should be aborted. `None` once no call is under way.
    pub async fn next_gone(&mut self) -> Option<NodeId> {
        loop {
            let (gateway, has_refused) = self.calls.next().await?;
            if !has_refused {
                self.refusing.remove(&gateway);
            } else if *self.refusing.entry(gateway).or_insert(Standing::Gone) == Standing::Gone {
                return Some(gateway);
            }
        }
    }
}
