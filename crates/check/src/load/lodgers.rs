//! Clients that give their sessions state, and see that it is theirs on whichever backend they get.
//!
//! Invariant: a look is recorded as a trespass that succeeded only if it showed other state than its session's.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use tokio::time::timeout;

use super::session::{Connection, PATIENCE};
use super::{Client, Load, Target};
use crate::history::{Call, Event, Reply, Request};

pub const LODGERS_PER_NODE: usize = 6;
const LEAST_MOVES: u64 = 20;

impl Load {
    pub(super) fn is_pooled(&self) -> bool {
        self.upstream.as_ref().is_some_and(|it| it.is_pooled)
    }

    /// A run with a pool proves nothing unless sessions have changed backends.
    pub fn check_sessions_moved(&self) -> Result<()> {
        if let Some(upstream) = self.upstream.as_ref().filter(|it| it.is_pooled) {
            let moves = upstream.moves.load(Relaxed);
            eprintln!("lodgers changed backends {moves} times");
            ensure!(moves >= LEAST_MOVES, "sessions to change backends more than {moves} times");
        }
        Ok(())
    }
}

pub async fn lodger(mut client: Client, slot: usize) {
    while client.load.is_running() {
        stay(&mut client, slot).await;
        client.rest(100).await;
    }
}

/// Lasts until its connection is lost.
async fn stay(client: &mut Client, slot: usize) -> Option<()> {
    let (load, patience) = (client.load.clone(), Duration::from_micros(PATIENCE));
    let (target, session) = (load.target(slot), load.unique() as u64);
    let sql = format!("postgresql://tributary@{}/tributary?application_name=lodger", target.sql);
    let connection = Connection::open(&Target { sql, ..target.clone() }).await.ok()?;
    let look = format!(
        "SELECT concat_ws(' ', {session}, current_setting('lodger.mark', true), current_setting('geqo_pool_size')),
            inet_client_port()"
    );
    let look = timeout(patience, connection.client.prepare(&look)).await.ok()?.ok()?;
    let (mut expected, mut backend) = (format!("{session} 0"), None);
    while load.is_running() {
        if client.rng.random_bool(0.2) {
            let mark = client.rng.random_range(1..1_000_000);
            let set = format!(
                "SET geqo_pool_size = {mark}; SELECT set_config('lodger.mark', '{mark}', false)"
            );
            timeout(patience, connection.text(&set)).await.ok()?.ok()?;
            expected = format!("{session} {mark} {mark}");
        }
        client.rest(50).await;
        let start = load.recorder.now();
        let reply = match timeout(patience, connection.client.query_one(&look, &[])).await.ok()? {
            Ok(row) => {
                let port: i32 = row.get(1);
                let has_moved = backend.replace(port).is_some_and(|before| before != port);
                load.upstream.as_ref()?.moves.fetch_add(has_moved.into(), Relaxed);
                if row.get::<_, &str>(0) == expected { Reply::Refused } else { Reply::Done }
            }
            Err(error) => load.interpret(super::session::judge_error(&error)),
        };
        let is_over = !matches!(reply, Reply::Refused);
        let what = "a look at another session's state".into();
        load.recorder.record(Event::Call(Call {
            session,
            node: target.node,
            span: load.recorder.since(start),
            limit: None,
            may_be_stale: false,
            request: Request::Trespass { what, revoked: false },
            reply,
        }));
        if is_over {
            break;
        }
    }
    Some(())
}
