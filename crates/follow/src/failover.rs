//! Finding the primary among the hosts that the URL named.
//!
//! Invariant: the cluster leaves a server only while that is no primary within reach, and only for a later
//! timeline of the same system. So an old primary that comes back is never followed again.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tributary_schema::{Catalog, Server};
use tributary_upstream::Connection;
use tributary_value::SqlResult;

use crate::{Node, slot_name, upstream_mut, upstream_of};

/// For each host to say what it is.
const PATIENCE: Duration = Duration::from_secs(3);
/// Between looks for a slot that a former primary has kept.
const TIDYING: Duration = Duration::from_secs(10);

/// Which history a server's log has.
#[derive(Clone, Copy)]
pub struct History {
    system: u64,
    timeline: u32,
}

impl History {
    /// From the start of a lineage. It also returns the rest.
    pub fn of(lineage: &str) -> Option<(History, &str)> {
        let mut parts = lineage.splitn(3, '/');
        let (system, timeline) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        Some((History { system, timeline }, parts.next().unwrap_or_default()))
    }

    pub fn is_after(self, earlier: History) -> bool {
        self.system == earlier.system && self.timeline > earlier.timeline
    }
}

async fn is_primary(server: &Server) -> bool {
    let ask =
        async { Connection::open(server).await?.query_one("SELECT pg_is_in_recovery()").await };
    matches!(timeout(PATIENCE, ask).await, Ok(Ok([answer])) if answer == "f")
}

/// The standbys that have been promoted.
async fn promoted(server: &Server) -> Vec<(Server, History)> {
    let history = async |server: Server| {
        is_primary(&server).await.then_some(())?;
        let mut connection = Connection::open_for_replication(&server).await.ok()?;
        let identity = timeout(PATIENCE, connection.query_one("IDENTIFY_SYSTEM")).await;
        let [system, timeline, _, _] = identity.ok()?.ok()?;
        Some((server, History::of(&format!("{system}/{timeline}"))?.0))
    };
    join_all(server.successors().map(history)).await.into_iter().flatten().collect()
}

/// For a URL that an operator gave: the `current` server if that is one of its primaries, or else the first.
pub async fn choose_primary(given: Server, current: Option<&Server>) -> Server {
    if given.standbys.is_empty() {
        return given;
    }
    let mut all = Vec::from_iter([given.clone()].into_iter().chain(given.successors()));
    all.sort_by_key(|it| current.is_none_or(|current| !current.is_at(it)));
    let answers = join_all(all.iter().map(is_primary)).await;
    answers.iter().position(|it| *it).map_or(given, |at| all.swap_remove(at))
}

/// For a follower that cannot go on. It gives the cluster the new primary's address, if there is one.
pub async fn seek_primary(node: &Node) -> SqlResult<()> {
    let upstream = upstream_of(&node.cluster.catalog())?.clone();
    let followed = History::of(&upstream.lineage).map(|it| it.0);
    let mut later = promoted(&upstream.server).await;
    later.retain(|(_, it)| followed.is_none_or(|followed| it.is_after(followed)));
    let Some((next, _)) = later.into_iter().max_by_key(|(_, it)| it.timeline) else {
        return Ok(());
    };
    if is_primary(&upstream.server).await {
        return Ok(());
    }
    tracing::warn!(host = next.host, port = next.port, "a standby has been promoted; following it");
    let switch = |catalog: &Catalog| {
        let mut catalog = catalog.clone();
        let current = upstream_mut(&mut catalog)?;
        if current.server == upstream.server {
            (current.server, current.term) = (next.clone(), 0);
        }
        Ok(catalog)
    };
    node.alter(switch).await
}

/// Drops our slot on a primary that has become a standby, where it would keep the log. It never ends.
pub async fn tidy_standbys(node: &Node) {
    let drop = format!(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots s
         WHERE slot_name = '{}' AND pg_is_in_recovery() AND to_jsonb(s) ->> 'synced' IS DISTINCT FROM 'true'",
        slot_name(node.cluster.id())
    );
    loop {
        sleep(TIDYING).await;
        let Some(upstream) = node.cluster.catalog().upstream.clone() else { continue };
        for standby in Vec::from_iter(upstream.server.successors()) {
            _ = timeout(PATIENCE, async { Connection::open(&standby).await?.query(&drop).await })
                .await;
        }
    }
}
