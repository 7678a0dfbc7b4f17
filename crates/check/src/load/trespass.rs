//! The client that tries what a secure cluster must not allow.
//!
//! Invariant: an attempt is recorded as `Done` only if the node said that it had succeeded.

use anyhow::Result;
use rand::seq::IndexedRandom;
use tokio::time::timeout;

use super::session::{CONNECT_TIMEOUT, Connection, Settings};
use super::{Client, Login, Target};
use crate::history::{Call, Event, Micros, Reply, Request};

/// Makes a role, uses it on another node, and tries it again after each right is taken away.
pub async fn trespasser(mut client: Client) {
    while client.load.is_running() {
        visit(&mut client).await;
        client.rest(100).await;
    }
}

async fn visit(client: &mut Client) -> Option<()> {
    let mut admin = client.connect(None, Settings::default()).await?;
    let mut operate = async |sql: String| admin.operate(&sql).await.succeeded().then_some(());
    let target = client.load.targets().choose(&mut client.rng)?.clone();
    let user = format!("guest_{}", client.load.unique());
    let with = |password: &str| {
        let (user, password) = (user.clone(), password.into());
        let login = target.login.clone().map(|login| Login { user, password, ..login });
        Target { login, ..target.clone() }
    };
    let enter = async |target: Target| Connection::open(&target).await.map(drop);
    let (client, node) = (&*client, target.node);
    let now = || client.load.recorder.now();

    operate(format!("CREATE ROLE {user} PASSWORD 'first'")).await?;
    attempt(client, node, "plain text", None, enter(Target { login: None, ..with("") })).await;
    attempt(client, node, "a wrong password", None, enter(with("wrong"))).await;
    let guest = Connection::open(&with("first")).await.ok()?;
    let run = async |sql| guest.text(sql).await.map(drop);
    attempt(client, node, "a reader's write", None, run("DELETE FROM pages WHERE id = -1")).await;
    attempt(client, node, "a reader's DDL", None, run("DROP CACHE IF EXISTS none")).await;

    let since = Some(now());
    operate(format!("ALTER ROLE {user} PASSWORD 'second'")).await?;
    attempt(client, node, "an old password", since, enter(with("first"))).await;

    let since = Some(now());
    operate(format!("DROP ROLE {user}")).await?;
    attempt(client, node, "a dropped role's connection", since, run("SELECT 1")).await;
    attempt(client, node, "a dropped role", since, enter(with("second"))).await;
    Some(())
}

/// `revoked` is when the statement that took the right away was sent, if there ever was a right.
async fn attempt(
    Client { load, .. }: &Client,
    node: usize,
    what: &str,
    revoked: Option<Micros>,
    run: impl Future<Output = Result<()>>,
) {
    let start = revoked.unwrap_or(load.recorder.now());
    let got_in = matches!(timeout(CONNECT_TIMEOUT, run).await, Ok(Ok(())));
    load.recorder.record(Event::Call(Call {
        session: load.unique() as u64,
        node,
        span: load.recorder.since(start),
        limit: None,
        may_be_stale: false,
        request: Request::Trespass { what: what.into(), revoked: revoked.is_some() },
        reply: if got_in { Reply::Done } else { Reply::Refused },
    }));
}
