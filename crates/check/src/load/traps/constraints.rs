//! Constraints that are added by a lone statement, whose node may die while it checks the older rows.
//!
//! Invariant: each round has a constraint of its own, so a statement that arrives late harms no other.

use std::time::Duration;

use rand::Rng;
use tokio::time::sleep;

use super::Untried;
use crate::history::{Reply, Request};
use crate::load::Client;
use crate::load::session::{Session, Settings};
use crate::model::traps::{BADGE_INDEX, BADGES, FORBIDDEN_BADGES, forge_badge};

const CHECK_VIOLATION: &[&str] = &["23514"];
const FORGERIES: usize = 6;

/// Adds a unique index that holds, and a `CHECK` that does not, and then sees what is in force.
pub async fn mason(mut client: Client, mut untried: Untried) {
    let mut round = 0;
    while client.load.is_running() {
        build_index(&mut client, round).await;
        add_check(&mut client, round).await;
        untried.take();
        round += 1;
    }
}

/// Upserts by a code that is taken, which must find the old badge, or else no index to go by.
pub async fn upserter(mut client: Client) {
    while client.load.is_running() {
        let settings = client.some_timeout();
        let Some(mut session) = client.connect(None, settings).await else { continue };
        while client.load.is_running() && client.stays(&session) {
            let id = client.load.unique();
            let sql = forge_badge(id, some_code(&mut client))
                + " ON CONFLICT (code) DO UPDATE SET uses = badges.uses + 1 RETURNING id";
            session.attempt(Request::Upsert { id }, &sql, &["42P10"]).await;
            client.rest(40).await;
        }
    }
}

async fn build_index(client: &mut Client, round: i64) -> Option<()> {
    let name = format!("{BADGE_INDEX}{round}");
    let create = format!("CREATE UNIQUE INDEX IF NOT EXISTS {name} ON badges (code)");
    let request = Request::Constrain { round, unique: true };
    // As a deployment would, it repeats the statement until it has an answer.
    let (mut session, reply) = loop {
        let (session, reply) = announce(client, request.clone(), &create, &[]).await?;
        if reply.succeeded() {
            break (session, reply);
        }
    };
    for _ in 0..if reply == Reply::AlreadyDone { 0 } else { FORGERIES } {
        let sql = forge_badge(client.load.unique(), some_code(client));
        if !session.attempt(Request::Probe { round, unique: true }, &sql, &[]).await.succeeded() {
            break;
        }
    }
    // A forgery that got in would make every later index fail.
    for sql in [&format!("DROP INDEX IF EXISTS {name}"), "DELETE FROM badges WHERE id > 0"] {
        let request = || Request::Chore(sql.into());
        while !connect(client).await?.attempt(request(), sql, &[]).await.succeeded() {}
    }
    Some(())
}

async fn add_check(client: &mut Client, round: i64) -> Option<()> {
    let id = -1 - round % FORBIDDEN_BADGES;
    let add = format!(
        "ALTER TABLE badges ADD CONSTRAINT never_{round} \
         CHECK (md5(repeat(code::text, 50)) <> '' AND id <> {id})"
    );
    let request = Request::Constrain { round, unique: false };
    let (mut session, _) = announce(client, request, &add, CHECK_VIOLATION).await?;
    let touch = format!("UPDATE badges SET uses = uses + 1 WHERE id = {id}");
    let probe = || Request::Probe { round, unique: false };
    while session.is_broken()
        || !session.attempt(probe(), &touch, CHECK_VIOLATION).await.succeeded()
    {
        client.rest(50).await;
        session = connect(client).await?;
    }
    Some(())
}

/// Sends DDL to some node, and names that node while it is at work.
async fn announce(
    client: &mut Client,
    request: Request,
    sql: &str,
    expected: &[&str],
) -> Option<(Session, Reply)> {
    client.rest(200).await;
    let mut session = connect(client).await?;
    let (node, delay) = (session.node, Duration::from_millis(client.rng.random_range(10..80)));
    let name = async {
        sleep(delay).await;
        client.load.constraining.send_replace(node);
        std::future::pending().await
    };
    let reply = tokio::select! {
        reply = session.attempt(request, sql, expected) => reply,
        never = name => never,
    };
    Some((session, reply))
}

/// Gives up only when the run ends.
async fn connect(client: &mut Client) -> Option<Session> {
    while client.load.is_running() {
        if let Some(session) = client.connect(None, Settings::default()).await {
            return Some(session);
        }
    }
    None
}

fn some_code(client: &mut Client) -> i64 {
    client.rng.random_range(-BADGES..-FORBIDDEN_BADGES)
}
