//! Asks nodes whether they are ready, as a load balancer does.
//!
//! Invariant: a node is listed as unready exactly if its last answer was not 200, or did not come.

use std::time::Duration;

use futures::future::join_all;

use super::passes;
use crate::client::Unready;

const PERIOD: Duration = Duration::from_secs(1);

/// Keeps `unready` true of these HTTP addresses, for ever. A silent node delays only its own verdict.
pub async fn watch_readiness(addresses: Vec<String>, unready: Unready) {
    let watch = async |(node, address): (usize, &String)| {
        loop {
            match passes(address, "/readyz").await {
                true => unready.lock().remove(&node),
                false => unready.lock().insert(node),
            };
            tokio::time::sleep(PERIOD).await;
        }
    };
    join_all(addresses.iter().enumerate().map(watch)).await;
}
