//! The catalog, and what else a node asks of the sequencer.
//!
//! Invariant: a request is repeated until a leader answers or its patience ends, so each must be safe to repeat.

use std::cmp::Ordering;
use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;
use std::time::Duration;

use arc_swap::Guard;
use bytes::Bytes;
use tokio::time::{sleep, timeout};
use tributary_host::watch;
use tributary_schema::{Catalog, Delta, SequenceId, SourceId};

use super::Cluster;
use crate::relay::HEARTBEAT;
use crate::sequencer::command::{Answer, Census, Request, Stake};
use crate::sequencer::ledger::REMEMBERED_SWAPS;
use crate::sequencer::service::{TICKET_LIFE, Ticket};
use crate::{CatalogError, Epoch, Gone, Schema, Transaction, Unreachable, keepers};

/// How long a request to the sequencer is retried. Several elections fit in it.
const ASK_PATIENCE: Duration = Duration::from_secs(10);

impl Cluster {
    /// As of the newest epoch, without a lock. Don't hold it across an `await`.
    pub fn schema(&self) -> Guard<Arc<Schema>> {
        self.node().schema.current.load()
    }

    /// Of [`schema`](Self::schema), which may be a moment ahead of it. An atomic load.
    pub fn catalog_version(&self) -> u64 {
        self.node().catalog_version.load(Acquire)
    }

    /// The changes of the catalog that took rights from a role.
    pub fn revocations(&self) -> &crate::Revocations {
        &self.node().revocations
    }

    /// Whether the catalog of this version is sure not to have been replaced by `epoch`. A node has
    /// each catalog before it has its epoch, so it is enough to have that epoch and no later catalog.
    #[inline]
    pub fn describes(&self, version: u64, epoch: Epoch) -> bool {
        epoch <= self.newest() && version == self.catalog_version()
    }

    /// For a task that has to act when the catalog changes, or a source is published.
    pub fn watch_schema(&self) -> watch::Receiver<Arc<Schema>> {
        self.node().schema.watchers.subscribe()
    }

    /// Of the newest epoch. Unlike [`schema`](Self::schema), it may be held for any time.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.schema().catalog.clone()
    }

    /// Replaces the catalog if its version is still `expected`, giving the new one the next
    /// version. Returns the epoch of the change, once every node that is not down has it.
    pub async fn swap_catalog(
        &self,
        expected: u64,
        catalog: Catalog,
    ) -> Result<Epoch, CatalogError> {
        let nonce = self.node().host.random();
        let swap = async {
            self.node().newest.until(|| (self.catalog_version() >= expected).then_some(())).await;
            let current = self.catalog();
            if current.version != expected {
                return Err(CatalogError::Conflict);
            }
            let since = catalog.since.max(current.since);
            let delta = Arc::new(Delta { since, ..Delta::between(&current, &catalog) });
            let term = self.node().pulse().term;
            match self.ask_with_term(Request::SwapCatalog { nonce, expected, delta }).await {
                Ok((Answer::Done(epoch), _)) => Ok(self.wait_everywhere(epoch).await),
                Ok((Answer::Rejected(epoch), answering_term)) => {
                    self.wait_epoch(epoch).await;
                    // An earlier try may have succeeded unheard. The sequencer would say so, unless later swaps
                    // have pushed that out of its memory, or a new leader has rebuilt its state from the nodes'.
                    let swaps = self.catalog_version().saturating_sub(expected);
                    match swaps <= REMEMBERED_SWAPS as u64 && answering_term == term {
                        true => Err(CatalogError::Conflict),
                        false => Err(CatalogError::OutcomeUnknown),
                    }
                }
                _ => Err(CatalogError::OutcomeUnknown),
            }
        };
        timeout(2 * ASK_PATIENCE, swap).await.unwrap_or(Err(CatalogError::OutcomeUnknown))
    }

    /// No swap of the catalog that this node has sent has a later one.
    pub fn last_ticket(&self) -> Ticket {
        self.steady_now().max(*self.node().sequencer.last_ticket.lock())
    }

    /// Waits until every swap of the catalog `expected` that has been given up by now, and has no later ticket than
    /// this, shows here or never will. It changes nothing.
    pub async fn outlast_swaps(&self, expected: u64, (term, time): Ticket) {
        let expired = async {
            let (heard, now) = self.steady_now();
            let life = TICKET_LIFE + HEARTBEAT;
            let age = match heard.cmp(&term) {
                Ordering::Less => Duration::ZERO,
                Ordering::Equal => Duration::from_millis(now.0.saturating_sub(time.0)),
                Ordering::Greater => life,
            };
            sleep(life.saturating_sub(age)).await;
            // It is sure to be rejected, after any that the leader has already taken.
            let last = Request::SwapCatalog { nonce: 0, expected: u64::MAX, delta: Arc::default() };
            loop {
                if let Ok(Answer::Rejected(epoch)) = self.ask(last.clone()).await {
                    return self.wait_epoch(epoch).await;
                }
            }
        };
        tokio::select! {
            biased;
            () = self.node().newest.until(|| (self.catalog_version() != expected).then_some(())) => {}
            () = expired => {}
        }
    }

    /// Has the epoch that commits `transaction` replace the catalog `current` with `next`, and the
    /// transaction abort if another replaces it first. No prepare may be sent unless this succeeds.
    pub async fn stake(
        &self,
        transaction: &Transaction,
        (current, next): (&Catalog, &Catalog),
    ) -> Result<(), Unreachable> {
        let stake =
            Stake { expected: current.version, delta: Arc::new(Delta::between(current, next)) };
        self.ask(Request::Stake(transaction.clone(), stake)).await.map(drop)
    }

    /// Waits until these sources are published, that epoch is settled and every node that is not
    /// down knows. Fails if one of them leaves the catalog.
    pub async fn wait_published(&self, sources: &[SourceId]) -> Result<Epoch, Gone> {
        let published = self.node().newest.until(|| {
            let schema = self.schema();
            let listed = sources.iter().all(|source| schema.sources.contains_key(source));
            if listed { schema.published(sources).map(Ok) } else { Some(Err(Gone)) }
        });
        Ok(self.wait_everywhere(published.await?).await)
    }

    /// Puts a message among a frame's [`announcements`](Frame::announcements), and returns once
    /// every node that is not down has received it. It may be delivered twice.
    pub async fn announce(&self, message: Bytes) -> Result<Epoch, Unreachable> {
        let Answer::Done(epoch) = self.ask(Request::Announce(message)).await? else {
            return Err(Unreachable);
        };
        timeout(ASK_PATIENCE, self.wait_heard(epoch)).await.map_err(|_| Unreachable)
    }

    /// Has a sequence that nobody uses yet go on `count` numbers later, as one that is restored does.
    pub async fn skip_numbers(&self, sequence: SequenceId, count: u64) -> Result<(), Unreachable> {
        self.ask(Request::Allocate { sequence, count }).await.map(drop)
    }

    /// Goes through the sequencer's log, so the answer is never stale.
    pub async fn census(&self) -> Result<Census, Unreachable> {
        let Answer::Census(census) = self.ask(Request::Census).await? else {
            return Err(Unreachable);
        };
        Ok(census)
    }

    pub(crate) async fn ask(&self, request: Request) -> Result<Answer, Unreachable> {
        Ok(self.ask_with_term(request).await?.0)
    }

    pub(super) async fn ask_with_term(
        &self,
        request: Request,
    ) -> Result<(Answer, u64), Unreachable> {
        let retrying = async {
            loop {
                let (node, voters) = (self.node(), self.node().voters());
                let reply = node.of_this_root(node.sequencer.ask(&voters, &request)).await;
                let is_heard = |it: &Answer| !matches!(it, Answer::Rebuilding | Answer::Forked);
                if let Some(reply) = reply.filter(|reply| is_heard(&reply.answer)) {
                    // No number is used before a later sequencer is sure to learn that it is taken.
                    if matches!(reply.answer, Answer::Allocated(_)) {
                        self.wait_epoch(reply.epoch).await;
                        keepers::secure(self.node(), reply.epoch).await;
                    }
                    return (reply.answer, reply.term);
                } else if node.voters() == voters {
                    sleep(HEARTBEAT / 2).await;
                }
            }
        };
        timeout(ASK_PATIENCE, retrying).await.map_err(|_| Unreachable)
    }

    /// Waits until `epoch`, which must have changed the schema, is settled and every node that is
    /// not down has it. It then outlives the sequencer's disks too.
    pub async fn wait_everywhere(&self, epoch: Epoch) -> Epoch {
        self.wait_epoch(epoch).await;
        keepers::secure(self.node(), epoch).await;
        self.wait_heard(epoch).await
    }

    async fn wait_heard(&self, epoch: Epoch) -> Epoch {
        self.wait_settled(epoch).await;
        self.node().everywhere.reach(epoch).await;
        epoch
    }
}
