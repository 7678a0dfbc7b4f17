//! Looking up the [facts](crate::facts) for every node's studies, on one connection of the follower's node.
//!
//! Planning that question takes PostgreSQL ten times as long as answering it, and it cannot stay prepared in a client's session.
//!
//! Invariant: the connection is closed while the follower has left PostgreSQL, and is never used for another server.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use tributary_epoch::Cluster;
use tributary_follow::Follow;
use tributary_host::{Host, Responder, requests};
use tributary_upstream::{Connection, literal};
use tributary_value::{SqlError, SqlResult, SqlState};

use crate::facts::FACTS;

/// A client's query waits meanwhile.
const PATIENCE: Duration = Duration::from_secs(1);
/// The connection is kept this long after a question.
const LINGER: Duration = Duration::from_secs(20);
/// Any more are dropped, and their shapes are studied again.
const MOST_WAITING: usize = 256;

requests! {
    AskFacts("kept.facts", Data) -> SqlResult<String>;
}

/// With the arguments of [`FACTS`].
#[derive(Serialize, Deserialize)]
struct AskFacts(Vec<String>);

/// `None` if there was no answer in time.
pub async fn ask(follow: &Follow, arguments: Vec<String>) -> Option<SqlResult<String>> {
    follow.freshness().ask_follower(AskFacts(arguments), PATIENCE).await
}

/// Every node does, since any may become the follower. It never ends.
pub async fn answer_peers(host: &Host, cluster: &Cluster, follow: &Follow) {
    let (sender, mut inbox) = mpsc::channel::<(AskFacts, Responder<AskFacts>)>(MOST_WAITING);
    host.on_request(move |_, question: AskFacts, responder| {
        _ = sender.try_send((question, responder))
    });
    let term = || cluster.catalog().upstream.as_ref().map(|it| it.term);
    let is_steady = |since| term() == since && follow.freshness().is_leased();
    while let Some(first) = inbox.recv().await {
        let (mut next, mut connection, since, mut used) =
            (Some(first), None, term(), Instant::now());
        while is_steady(since) && used.elapsed() < LINGER {
            if let Some((AskFacts(arguments), responder)) = next {
                if let Ok(facts) =
                    timeout(PATIENCE, look_up(follow, &mut connection, &arguments)).await
                {
                    responder.reply(facts);
                }
                used = Instant::now();
            }
            next = timeout(PATIENCE / 4, inbox.recv()).await.ok().flatten();
        }
    }
}

/// It leaves a connection in `kept` only if that is fit for the next question.
async fn look_up(
    follow: &Follow,
    kept: &mut Option<Connection>,
    arguments: &[String],
) -> SqlResult<String> {
    let mut connection = match kept.take() {
        Some(connection) => connection,
        None => {
            let mut connection = follow.open().await?;
            let limits = "SET lock_timeout = 5; SET statement_timeout = 1000";
            connection.query(&format!("{limits}; PREPARE facts AS {FACTS}")).await?;
            connection
        }
    };
    let arguments = Vec::from_iter(arguments.iter().map(|it| literal(it))).join(",");
    let facts = connection.query_one(&format!("EXECUTE facts({arguments})")).await;
    let is_lost = |error: &SqlError| {
        error.state == SqlState::CONNECTION_FAILURE || error.state == SqlState::ADMIN_SHUTDOWN
    };
    *kept = (!facts.as_ref().is_err_and(is_lost)).then_some(connection);
    facts.map(|[facts]| facts)
}
