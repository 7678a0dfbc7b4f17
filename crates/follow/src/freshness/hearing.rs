//! Listening to the follower's [herald](crate::follower), for a node's kept results.
//!
//! Invariant: the follower learns that a bulletin has been heard only once it has been acted on.

use tokio::time::{Instant, sleep};

use super::{Freshness, Inner, RETRY};
use crate::messages::{Bulletin, HEARING, Listen};

impl Freshness {
    /// Passes on each bulletin, with the time until which the results that it leaves may be used. It never ends.
    pub async fn listen(&self, mut hear: impl FnMut(Bulletin, Instant)) {
        let Inner { host, cluster, .. } = &*self.0;
        let (mut schema, mut last) = (cluster.watch_schema(), None);
        let mut id = None;
        loop {
            _ = schema.wait_for(|it| super::is_watching(&it.catalog)).await;
            let term = cluster.catalog().upstream.as_ref().map_or(0, |it| it.term);
            let heard = last.and_then(|(known, heard)| (known == term).then_some(heard));
            let (id, asked) = (*id.get_or_insert_with(|| host.random()), Instant::now());
            match self.ask_follower(Listen { id, term, heard }, super::LEASE).await {
                Some(bulletin) => {
                    last = Some((term, bulletin.first + bulletin.imprints.len() as u64));
                    hear(bulletin, asked + HEARING);
                }
                None => sleep(RETRY).await,
            }
        }
    }
}
