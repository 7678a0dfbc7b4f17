//! Publishing the tables that are watched.
//!
//! Invariant: a table is published only while it has a key, and under a lock that keeps the key there. Each
//! transaction is one message, so no lock is held while this node is paused or cut off.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use tributary_schema::{Catalog, Watching};
use tributary_upstream::Connection;
use tributary_value::{SqlError, SqlResult};

use super::publishing::await_stream;
use super::start::promptly;
use super::superseded;
use crate::watchlist::KEYED;
use crate::{Node, slot_name, upstream_mut, upstream_of};

/// Before a table is tried again that was locked. It doubles, since PostgreSQL logs each failure.
const SETBACK: Duration = Duration::from_millis(250);
const LONGEST_SETBACK: Duration = Duration::from_secs(60);

/// The tables that are yet to be published, with their names in SQL.
fn admitted(catalog: &Catalog) -> BTreeMap<u32, String> {
    let relations = catalog.upstream.iter().flat_map(|it| &it.watched.relations);
    let name =
        |state: &Watching| if let Watching::Admitted(it) = state { Some(it.clone()) } else { None };
    relations.filter_map(|(oid, it)| Some((*oid, name(&it.state)?))).collect()
}

/// For the follower of this `term`. It never ends.
pub async fn publish_watched(node: Arc<Node>, term: u64) {
    let (mut schema, mut setback) = (node.cluster.watch_schema(), SETBACK);
    loop {
        _ = schema.wait_for(|it| !admitted(&it.catalog).is_empty()).await;
        let tables = admitted(&node.cluster.catalog());
        let Err(error) = publish_all(&node, term, &tables).await else {
            setback = SETBACK;
            continue;
        };
        tracing::debug!(%error, "a table could not be published; trying again");
        let has_more = |now: &Catalog| admitted(now).keys().any(|it| !tables.contains_key(it));
        _ = timeout(setback, schema.wait_for(|it| has_more(&it.catalog))).await;
        setback = (2 * setback).min(LONGEST_SETBACK);
    }
}

/// One table's failure holds up no other.
async fn publish_all(node: &Node, term: u64, tables: &BTreeMap<u32, String>) -> SqlResult<()> {
    let (upstream, slot) =
        (upstream_of(&node.cluster.catalog())?.clone(), slot_name(node.cluster.id()));
    let mut connection = Connection::open(&upstream.server).await?;
    promptly(connection.query("SET lock_timeout = '100ms'")).await?;
    let (mut members, mut outcome) = (BTreeMap::new(), Ok(()));
    for (oid, name) in tables {
        match promptly(publish(&mut connection, &slot, *oid, name)).await {
            Ok(membership) => _ = members.insert(*oid, membership),
            Err(error) => outcome = Err(error),
        }
    }
    if members.is_empty() {
        return outcome;
    }
    let names = Vec::from_iter(members.keys().map(|oid| &*tables[oid])).join(", ONLY ");
    await_stream(&mut connection, &slot, (upstream.position, &names)).await?;
    // If one has left the publication since, the follower sees that before it uses another cut.
    let record = |catalog: &Catalog| {
        let mut next = catalog.clone();
        let current = upstream_mut(&mut next)?;
        for (oid, it) in &mut current.watched.relations {
            if let (Watching::Admitted(_), Some(membership)) = (&it.state, members.get(oid)) {
                it.state = Watching::Streamed(*membership);
            }
        }
        if current.term == term { Ok(next) } else { Err(superseded()) }
    };
    node.alter(record).await.and(outcome)
}

/// Returns its membership of the publication.
async fn publish(connection: &mut Connection, slot: &str, oid: u32, name: &str) -> SqlResult<u32> {
    let member = format!(
        "FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid JOIN pg_class c ON c.oid = prrelid
         WHERE pubname = '{slot}' AND c.oid = {oid}"
    );
    if connection.query(&format!("SELECT {member}")).await?.is_empty() {
        // The division undoes it if the name is now another table's, or the key has gone.
        let add = format!("ALTER PUBLICATION {slot} ADD TABLE ONLY {name}");
        connection.query(&format!("{add}; SELECT 1 / count(*) {member} AND {KEYED}")).await?;
    }
    let [membership] = connection.query_one(&format!("SELECT r.oid {member}")).await?;
    membership.parse().map_err(|_| SqlError::internal("an oid is not a number"))
}
