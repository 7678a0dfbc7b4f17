//! `tributary follow` and `unfollow`.
//!
//! Invariant: the slot is made only after the catalog says so, and is dropped only after it no
//! longer does. So a slot that is left behind has a name that the operator has been told.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tributary_host::{Address, CallError, Host, Request};
use tributary_schema::{Catalog, Server};
use tributary_upstream::{Connection, literal};
use tributary_value::{SqlError, SqlResult, SqlState};

use crate::messages::{AskStatus, Choices, Start, Status, Stop};
use crate::{
    Follow, Node, catalog, failover, follower, inclusion, slot_name, upstream_mut, upstream_of,
};

/// Making a slot waits for the transactions that are running.
const START_PATIENCE: Duration = Duration::from_secs(30);
/// Longer than the node that is called waits for PostgreSQL, so that its own error is heard.
const CALL_PATIENCE: Duration = Duration::from_secs(90);
/// Longer than the node itself waits for the follower's report.
const STATUS_PATIENCE: Duration = Duration::from_secs(2);
/// Time for a follower to notice that it is no longer wanted.
const STOP_PAUSE: Duration = Duration::from_millis(250);

pub(crate) fn unready(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}

/// Fails with all that keeps the server from being followed, each with its remedy. Otherwise it
/// returns advice. What `slot` already has is not asked for again.
async fn check(
    server: &Server,
    slot: &str,
    needs_limit: bool,
    is_new_role: bool,
) -> SqlResult<Vec<String>> {
    let mut connection = Connection::open(server).await?;
    let sql = include_str!("sql/requirements.sql").replace("$1", &literal(slot));
    let (mut faults, mut advice) = (Vec::new(), Vec::new());
    for row in connection.query(&sql).await? {
        let [Some(kind), Some(text)] = &row[..] else { continue };
        match &**kind {
            "fault" => faults.push(text.clone()),
            "unowned" if is_new_role => faults.push(text.clone()),
            "unlimited" if needs_limit => {
                faults.push(format!("{text}\n  Or give --unlimited-slot, to take that risk."))
            }
            _ => advice.push(text.clone()),
        }
    }
    if faults.is_empty()
        && let Err(error) = Connection::open_for_replication(server).await
    {
        faults.push(format!("{}\n    ALTER ROLE {} REPLICATION;", error.message, server.user));
    }
    if faults.is_empty() {
        return Ok(advice);
    }
    Err(unready(format!("PostgreSQL is not ready to be followed:\n  {}", faults.join("\n  "))))
}

/// Puts the cluster of `peer` in front of `server`, or gives it that server's new address or
/// password. It returns advice.
pub async fn follow(
    host: &Host,
    peer: &Address,
    server: Server,
    choices: Choices,
) -> SqlResult<Vec<String>> {
    ask(host, peer, Start { server, choices }).await?
}

/// For `tributary unfollow`: has the node at `peer` end the following of PostgreSQL. It returns advice.
pub async fn unfollow(host: &Host, peer: &Address) -> SqlResult<Vec<String>> {
    ask(host, peer, Stop).await?
}

/// `None` for a cluster with tables of its own, or a node that has not joined one.
pub async fn status(host: &Host, peer: &Address) -> Option<Status> {
    host.call(peer, AskStatus, STATUS_PATIENCE).await.ok()?
}

async fn ask<R: Request>(host: &Host, peer: &Address, request: R) -> SqlResult<R::Response> {
    host.call(peer, request, CALL_PATIENCE).await.map_err(|error| match error {
        CallError::NotDelivered => unready(format!("{peer} is not a node of a running cluster")),
        other => SqlError::new(SqlState::OUTCOME_UNKNOWN, other.to_string()),
    })
}

pub(crate) fn answer_operators(node: &Arc<Node>) {
    let starting = node.clone();
    node.host.on_request(move |_, request: Start, responder| {
        let node = starting.clone();
        starting.host.spawn(async move { responder.reply(start(node, request).await) });
    });
    let asked = node.clone();
    node.host.on_request(move |_, AskStatus, responder| {
        let follow = Follow(asked.clone());
        asked.host.spawn(async move { responder.reply(follow.status().await) });
    });
    let stopping = node.clone();
    node.host.on_request(move |_, Stop, responder| {
        let node = stopping.clone();
        stopping.host.spawn(async move { responder.reply(stop(&node).await) });
    });
}

async fn start(node: Arc<Node>, Start { server, choices }: Start) -> SqlResult<Vec<String>> {
    let old = node.cluster.catalog().upstream.clone();
    let server = failover::choose_primary(server, old.as_deref()).await?;
    let needs_limit = old.is_none() && !choices.may_be_unlimited;
    let is_new_role = old.as_ref().is_some_and(|old| old.server.user != server.user);
    let mut advice =
        check(&server, &slot_name(node.cluster.id()), needs_limit, is_new_role).await?;
    let mut history = None;
    if let Some(old) = old.as_ref().filter(|old| !old.server.is_at(&server)) {
        let (found, warning) = failover::check_move(&node, old, &server).await?;
        history = Some(found);
        advice.extend(warning);
        let (Server { host, port, .. }, name) = (&old.server, slot_name(node.cluster.id()));
        advice.push(format!(
            "If {host}:{port} is another server, run this there, or it will keep its log for ever:\n    \
             SELECT pg_drop_replication_slot('{name}');"
        ));
    }
    let begin = |catalog: &Catalog| {
        let mut next = catalog.clone();
        match next.upstream.as_mut().map(Arc::make_mut) {
            Some(upstream) if upstream.server == server => {}
            Some(upstream)
                if old.as_ref().is_none_or(|old| !old.server.is_at(&upstream.server)) =>
            {
                return Err(unready("the cluster was given another address meanwhile; try again"));
            }
            Some(upstream) if upstream.server.database == server.database => {
                // The follower starts again, and finds out whether its copies are still good.
                (upstream.server, upstream.term) = (server.clone(), 0);
                history.iter().for_each(|it| upstream.history.clone_from(it));
            }
            Some(_) => {
                return Err(unready("the cluster follows another database; unfollow it first"));
            }
            None if is_empty(catalog) => {
                next = catalog::begin(catalog, server.clone());
            }
            None => return Err(unready("the cluster has tables of its own; use a new one")),
        }
        choose(next, &choices)
    };
    node.alter(begin).await?;
    if !node.freshness.is_flowing(START_PATIENCE).await {
        let trouble = Follow(node.clone()).status().await.and_then(|status| status.trouble);
        advice.push(format!("Nothing is being streamed yet: {}.", trouble.unwrap_or_default()));
    }
    // The choices are made by now, so a PostgreSQL that has just gone is no reason to fail.
    let catalog = node.cluster.catalog();
    advice.extend(inclusion::notes(upstream_of(&catalog)?, &choices).await.unwrap_or_default());
    Ok(advice)
}

fn choose(mut catalog: Catalog, choices: &Choices) -> SqlResult<Catalog> {
    let upstream = upstream_mut(&mut catalog)?;
    upstream.may_be_unlimited |= choices.may_be_unlimited;
    inclusion::choose(&mut upstream.automatic, choices);
    let is_on = &mut upstream.automatic.is_on;
    *is_on = choices.is_automatic.unwrap_or(*is_on);
    let is_off = !*is_on;
    catalog::without_caches(&catalog, |_, wanted| is_off && wanted.motive.is_some())
}

fn is_empty(catalog: &Catalog) -> bool {
    let has_tables =
        catalog.tables.values().any(|table| !table.hidden) || catalog.is_half_restored();
    !has_tables && catalog.views.is_empty() && catalog.caches.is_empty()
}

async fn stop(node: &Node) -> SqlResult<Vec<String>> {
    let server = upstream_of(&node.cluster.catalog())?.server.clone();
    let end = |catalog: &Catalog| {
        let mut next = Catalog { upstream: None, ..catalog::emptied(catalog)? };
        next.tables.remove(&upstream_of(catalog)?.position);
        Ok(next)
    };
    node.alter(end).await?;
    sleep(STOP_PAUSE).await;
    let name = slot_name(node.cluster.id());
    let drop_publication = format!("DROP PUBLICATION IF EXISTS {name}");
    let tidy = async {
        let mut connection = Connection::open(&server).await?;
        follower::drop_slot(&mut connection, &name).await?;
        crate::publication::take_back(&mut connection, &name, "true").await?;
        connection.query(&drop_publication).await
    };
    let remind = |Server { host, port, .. }| {
        format!(
            "If {host}:{port} was ever followed, run this there, or it will keep its log for ever:\n    \
             SELECT pg_drop_replication_slot('{name}');"
        )
    };
    let untidied = failover::drop_other_slots(&server, &name, false).await;
    tidy.await.map(|_| untidied.into_iter().map(remind).collect()).map_err(|error| {
        unready(format!(
            "the cluster no longer follows, but could not tidy up ({}). Run this there, or \
             PostgreSQL will keep its log for ever:\n  SELECT pg_drop_replication_slot('{name}');\n  \
             {drop_publication};",
            error.message
        ))
    })
}
