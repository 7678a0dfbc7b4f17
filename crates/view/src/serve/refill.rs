//! Computing a resident result afresh, when its changes are too much work to apply.
//!
//! The result stays in memory meanwhile, parked, so its readers are owed their answers. A refill is a
//! fill for such a reader in all but its outcome, which goes to the result's job.
//!
//! Invariant: it never runs in its caller's task, which may be the maintainer's.

use std::sync::Arc;

use tokio::sync::{Semaphore, oneshot};
use tributary_epoch::Epoch;
use tributary_host::workers::{COSTLY, aside_if_costly};
use tributary_value::{SqlError, SqlResult, row};

use super::filler::Filler;
use crate::circuit::dataflow::Reroutes;
use crate::circuit::maintain::Update;
use crate::circuit::resident::Resident;
use crate::circuit::resident::resting::{LARGEST_SHARE, Resting, size_of_result};
use crate::keep::Keeping;

pub struct Refiller {
    keeping: Arc<Keeping>,
    filler: Arc<Filler>,
    /// One write may call for many refills, which must leave room for the fills that readers wait for.
    lanes: Semaphore,
    /// A larger result would push out the others, and would not have been let in either.
    most_bytes: usize,
}

impl Refiller {
    pub(super) fn new(keeping: Arc<Keeping>, filler: Arc<Filler>, budget: usize) -> Self {
        let lanes = Semaphore::new(keeping.host.threads());
        Self { keeping, filler, lanes, most_bytes: budget / LARGEST_SHARE }
    }

    pub async fn refill(self: Arc<Self>, of: Arc<Resident>, epoch: Epoch) -> SqlResult<Update> {
        let ((sender, outcome), host) = (oneshot::channel(), self.keeping.host.clone());
        host.spawn(async move {
            let _lane = self.lanes.acquire().await;
            if !of.parking.is_evicted() {
                _ = sender.send(aside_if_costly(COSTLY, Box::pin(self.fill(&of, epoch))).await);
            }
        });
        outcome.await.map_err(|_| SqlError::refused("the result has been evicted"))?
    }

    async fn fill(&self, resident: &Resident, epoch: Epoch) -> SqlResult<Update> {
        let Resident { cache, key, .. } = resident;
        let args = row::decode(&key.args)?;
        let evaluated = self.filler.fill_for_upkeep(cache, (key, &args), epoch).await?;
        let circuit = evaluated.circuit.expect("it was asked for its state");
        let (state, keys, listing) = (Resting::new(circuit), evaluated.keys, evaluated.listing);
        if size_of_result(key, &state, keys.len(), &listing) > self.most_bytes {
            return Err(SqlError::refused("the result has grown too large to keep"));
        }
        let (listing, afresh) = (Some(listing), Some((keys, evaluated.cost)));
        Ok(Update { state, reroutes: Reroutes::new(), listing, afresh })
    }
}
