//! What a session knows of its writes that ended with `40003`, and how their fate is settled.
//!
//! Its client is told to find out what happened. A read that lacked such a write would say that nothing did,
//! so it waits until the write has either shown or never will. Reads of other tables and shards go on meanwhile.
//!
//! Invariant: at the epoch that ends an [`Inquiry`], each of its writes shows if it ever does.

use std::fmt;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tributary_epoch::{Cluster, ClusterTime, Epoch, Ticket};
use tributary_host::{AbortHandle, Host};
use tributary_query::Reach;
use tributary_schema::TableId;
use tributary_shard::{Commit, Shards, Suspects};
use tributary_value::SqlError;

/// Between questions to a sequencer that is out of reach.
const RETRY: Duration = Duration::from_millis(100);

/// For a read whose epoch was fixed while a write was in doubt that no longer is.
pub fn predates_doubt() -> SqlError {
    SqlError::refused("the snapshot may lack an earlier write whose outcome was unknown")
}

/// Where writes of unknown outcome may be.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Doubt {
    pub shards: Suspects,
    pub tables: Suspects,
    /// The version of the catalog that one of them may have made, or may yet. Otherwise zero.
    pub catalog: u64,
    /// The same for the session's own. No token carries it, since anyone can write one.
    pub own_catalog: u64,
    /// No such change was sent with a later one.
    pub ticket: Ticket,
}

impl Doubt {
    pub fn and(self, other: Doubt) -> Doubt {
        Doubt {
            shards: Suspects(self.shards.0 | other.shards.0),
            tables: Suspects(self.tables.0 | other.tables.0),
            catalog: self.catalog.max(other.catalog),
            own_catalog: self.own_catalog.max(other.own_catalog),
            ticket: self.ticket.max(other.ticket),
        }
    }

    /// For writes to these tables.
    pub fn of_tables(tables: impl IntoIterator<Item = TableId>) -> Doubt {
        Doubt { tables: Suspects::of(tables.into_iter().map(|id| id.0)), ..Doubt::default() }
    }

    /// For a change of the catalog that has this version, once it has been given up.
    pub fn of_catalog(version: u64, ticket: Ticket) -> Doubt {
        let next = version + 1;
        Doubt {
            tables: Suspects::ALL,
            catalog: next,
            own_catalog: next,
            ticket,
            ..Doubt::default()
        }
    }

    /// A token without the doubt that was written after it, and that doubt. One that is mangled stays, and so
    /// spoils the token.
    pub fn split_off(token: &str) -> (&str, Option<Doubt>) {
        let read = |at| {
            let (token, text) = token.split_at(at);
            let mut fields = text.split('_').skip(1).map(|it| u64::from_str_radix(it, 16).ok());
            let (shards, tables) = (Suspects(fields.next()??), Suspects(fields.next()??));
            let catalog = fields.next()??;
            let ticket = (fields.next()??, ClusterTime(fields.next()??));
            let doubt = Doubt { shards, tables, catalog, own_catalog: 0, ticket };
            (doubt.to_string() == text).then_some((token, Some(doubt)))
        };
        token.find('_').and_then(read).unwrap_or((token, None))
    }

    /// Whether one of the writes may have changed any of these rows. Its shard may have split since.
    pub fn touches(&self, reach: &Reach, cluster: &Cluster) -> bool {
        let membership = cluster.membership();
        let suspects = membership.shards().filter(|shard| self.shards.may_have(shard.id.0));
        let is_suspect = |hash| suspects.clone().any(|shard| shard.first_hashes().contains(&hash));
        reach
            .iter()
            .any(|(table, hash)| self.tables.may_have(table.0) && hash.is_none_or(is_suspect))
    }

    /// Whether it cannot be settled until a node returns or an operator acts.
    pub fn is_stuck(&self, cluster: &Cluster) -> bool {
        cluster.is_adrift() || self.shards.shards(cluster).iter().any(|it| cluster.is_stopped(*it))
    }

    async fn settle(self, cluster: Cluster, shards: Shards) -> Epoch {
        // This node may not have heard of the shards, or of the catalog that the change was made to.
        while cluster.confirmed_unsettled().await.is_err() {
            tokio::time::sleep(RETRY).await;
        }
        // A request for that change may still be on its way. It fails once the version has moved.
        while let Some(current) =
            Some(cluster.catalog()).filter(|it| it.version + 1 == self.own_catalog)
        {
            _ = cluster.swap_catalog(current.version, (*current).clone()).await;
        }
        if let Some(expected) = self.catalog.checked_sub(1) {
            cluster.outlast_swaps(expected, self.ticket).await;
        }
        shards.visible(Commit::InDoubt(self.shards)).await
    }
}

/// As it stands in a token. The last field catches mangling.
impl fmt::Display for Doubt {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Doubt { shards, tables, catalog, ticket: (term, time), .. } = self;
        let text = format!("_{:x}_{:x}_{catalog:x}_{term:x}_{:x}", shards.0, tables.0, time.0);
        write!(formatter, "{text}_{:02x}", text.bytes().fold(0, u8::wrapping_add))
    }
}

/// A doubt that is being settled, for as long as its session lasts.
pub struct Inquiry {
    pub doubt: Doubt,
    pub end: Shared<BoxFuture<'static, Epoch>>,
    task: AbortHandle,
}

impl Inquiry {
    pub fn start(doubt: Doubt, host: &Host, cluster: &Cluster, shards: &Shards) -> Inquiry {
        let end = doubt.settle(cluster.clone(), shards.clone()).boxed().shared();
        Inquiry { doubt, task: host.spawn(end.clone().map(drop)), end }
    }
}

impl Drop for Inquiry {
    fn drop(&mut self) {
        self.task.abort();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_carries_a_doubt_whole_or_is_spoilt() {
        let ddl = Doubt::of_catalog(9, (2, ClusterTime(500)));
        let doubt = Doubt { shards: Suspects::of([3, 70]), own_catalog: 0, ..ddl };
        let token = format!("1-2-3{doubt}");
        assert_eq!(Doubt::split_off(&token), ("1-2-3", Some(doubt)));
        for other in ["1-2-3", &token[..token.len() - 1], &token.replace("_48", "_49")] {
            assert_eq!(Doubt::split_off(other), (other, None));
        }
    }
}
