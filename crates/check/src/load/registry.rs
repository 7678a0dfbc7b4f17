//! The clients that race for `UNIQUE` handles and load parcels with `COPY`, and one that alters
//! both tables under them.
//!
//! Invariant: a row of `handles` is written by one session, and never again once an outcome is unknown.

use std::sync::atomic::Ordering::Relaxed;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::Client;
use super::session::{Form, Session, Settings};
use crate::history::{Micros, Reply, Request, Route, SECOND};
use crate::model::{Query, Shape};

/// So few handles are on offer at once that claims collide.
const HANDLES: i64 = 5;
/// Abandoned rows keep their handles, so the offer moves on.
const OFFER_LASTS: Micros = 4 * SECOND;
/// Rows, and the bytes in each. The large load makes several batches.
const SMALL: (i64, usize) = (20, 10);
const LARGE: (i64, usize) = (400, 1500);

/// Inserts a row, moves it from handle to handle, and deletes it.
pub async fn claimant(mut client: Client) {
    while client.load.is_running() {
        let settings = client.some_timeout();
        let Some(mut session) = client.connect(None, settings).await else { continue };
        let mut held = None;
        while client.load.is_running() && session.is_usable() {
            let (reply, next) = claim_or_release(&mut client, &mut session, held).await;
            match reply {
                Reply::Rows(_) | Reply::Done => held = next,
                Reply::AlreadyDone | Reply::Refused => {}
                _ => break,
            }
            session.read(Query { shape: Shape::Handles, key: None }, client.some_route()).await;
            if held.is_none() && client.rng.random_bool(0.05) {
                break;
            }
            client.rest(15).await;
        }
    }
}

/// Returns the reply, and the row that the client has if the write took effect.
async fn claim_or_release(
    client: &mut Client,
    session: &mut Session,
    held: Option<i64>,
) -> (Reply, Option<i64>) {
    if let Some(row) = held.filter(|_| client.rng.random()) {
        let delete = [("DELETE FROM handles WHERE id = $1".to_owned(), vec![row])];
        return (session.write(Request::Release { row }, &delete, Form::Prepared).await, None);
    }
    let offer = (client.load.recorder.now() / OFFER_LASTS) as i64;
    let handle = offer * HANDLES + client.rng.random_range(0..HANDLES);
    let claim = client.load.unique();
    let row = held.unwrap_or(claim);
    (session.claim(row, claim, handle).await, Some(row))
}

/// Copies parcels in, over all shards, and counts them.
pub async fn courier(mut client: Client) {
    while client.load.is_running() {
        let Some(mut session) = client.connect(None, Settings::default()).await else { continue };
        while client.load.is_running() && session.is_usable() && client.rng.random_bool(0.8) {
            let (is_large, in_transaction) = (client.rng.random_bool(0.05), client.rng.random());
            let (rows, width) = if is_large { LARGE } else { SMALL };
            let (batch, filling) = (client.load.unique(), "x".repeat(width));
            let line = |n: i64| format!("{}\t{batch}\t{filling}\n", batch * LARGE.0 + n);
            let request = Request::Copy { batch, rows, atomic: in_transaction || !is_large };
            client.load.newest_batch.store(batch, Relaxed);
            let reply = session.copy(request, (0..rows).map(line).collect(), in_transaction).await;
            if reply == Reply::Hung {
                session.abandon().await;
            }
            session.read(Shape::Delivery.of(batch), Route::Cached).await;
            client.rest(100).await;
        }
    }
}

/// Counts the parcels of the `COPY` that is under way.
pub async fn inspector(mut client: Client) {
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect(None, settings).await else { continue };
        while client.load.is_running() && client.stays(&session) {
            let query = Shape::Delivery.of(client.load.newest_batch.load(Relaxed));
            if !session.read(query, Route::Cached).await.succeeded() {
                break;
            }
            client.rest(5).await;
        }
    }
}

/// Adds and drops a column that nobody names.
pub async fn alterer(mut client: Client) {
    let changes = ["ADD COLUMN IF NOT EXISTS note bigint DEFAULT 7", "DROP COLUMN IF EXISTS note"];
    while client.load.is_running() {
        let Some(mut session) = client.connect(None, Settings::default()).await else { continue };
        let table = ["handles", "parcels"].choose(&mut client.rng).expect("not empty");
        for change in changes {
            if session.is_usable() {
                session.operate(&format!("ALTER TABLE {table} {change}")).await;
                client.rest(500).await;
            }
        }
    }
}
