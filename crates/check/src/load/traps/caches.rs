//! Cached reads across renames and large writes, and crowds of cached sums that are filled while their rows change.

use rand::Rng;

use super::Untried;
use crate::history::{Reply, Request, Route};
use crate::load::Client;
use crate::load::session::{Session, Settings};
use crate::model::traps::{CARTS, RENAME_COUNTER, TIP, trade_names};
use crate::model::{BULK_COUNTER, Shape};

/// How many reads are sent at once.
const TOGETHER: usize = 25;
pub const PAYERS_PER_TEAM: i64 = 4;
pub const COLLECTORS: usize = 6;

pub async fn renamer(mut client: Client, mut untried: Untried) {
    while client.load.is_running() {
        let Some(mut session) = client.connect(None, Settings::default()).await else { continue };
        let (of_tables, commits) = (client.rng.random(), client.rng.random_bool(0.9));
        let reply =
            session.mark(RENAME_COUNTER, |mark| trade_names(mark, of_tables), commits).await;
        untried.take_if(|_| reply.succeeded());
        if !session.is_broken() {
            session.read(Shape::Cart.of(0), Route::Cached).await;
        }
        client.rest(150).await;
    }
}

pub async fn bulk_writer(mut client: Client, mut untried: Untried) {
    while client.load.is_running() {
        let Some(mut session) = client.connect(None, Settings::default()).await else { continue };
        let rewrite = |mark| vec![format!("UPDATE bulk SET n = {mark}")];
        let reply = session.mark(BULK_COUNTER, rewrite, true).await;
        untried.take_if(|_| reply.succeeded());
        client.rest(1000).await;
    }
}

/// Reads the totals of carts. One that `stumbles` does so in a transaction whose DDL has failed.
pub async fn shopper(mut client: Client, stumbles: bool, mut untried: Untried) {
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect(None, settings).await else { continue };
        if stumbles && !stumble(&mut session).await {
            continue;
        }
        for _ in 0..20 {
            let carts = if stumbles { 2 } else { CARTS };
            let keys = Vec::from_iter((0..TOGETHER / 2).map(|_| client.rng.random_range(0..carts)));
            // A refusal ends a transaction, and the reads behind it would get 25P02.
            let keys = if stumbles { &keys[..1] } else { &keys };
            if !client.load.is_running() || !session.read_together(Shape::Cart, keys).await {
                break;
            }
            untried.take();
            client.rest(25).await;
        }
    }
}

async fn stumble(session: &mut Session) -> bool {
    let mut send =
        async |sql: &str| session.attempt(Request::Chore(sql.into()), sql, &["42P07"]).await;
    send("BEGIN; SAVEPOINT s").await.succeeded()
        && send("CREATE TABLE pages (id bigint PRIMARY KEY)").await == Reply::Rejected
        && send("ROLLBACK TO s").await.succeeded()
}

/// Adds a payment and takes it back. It does not wait for the caches, and others do the same to
/// the same row, so that nearly every batch of writes undoes the one before.
pub async fn payer(mut client: Client, team: i64, mut untried: Untried) {
    let add = format!("INSERT INTO payments VALUES ({team}, 1, {TIP}) ON CONFLICT DO NOTHING");
    let take_back = format!("DELETE FROM payments WHERE team = {team} AND id = 1");
    while client.load.is_running() {
        let settings = Settings { local: true, ..client.some_settings() };
        let Some(mut session) = client.connect(None, settings).await else { continue };
        let mut tips = true;
        while client.load.is_running() && client.stays(&session) {
            let sql = if tips { &add } else { &take_back };
            if !session.attempt(Request::Pay { team, tips }, sql, &[]).await.succeeded() {
                break;
            }
            untried.take();
            tips = !tips;
        }
    }
}

/// Reads its share of the debtors' sums, again and again. The first also evicts them all, once
/// it has read its own twice: to fill them, and to see what stayed.
pub async fn collector(mut client: Client, share: usize, mut untried: Untried) {
    let keys = Vec::from_iter((share as i64..client.load.debtors).step_by(COLLECTORS));
    let batches = Vec::from_iter(keys.chunks(TOGETHER));
    let mut sent = 0;
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect(None, settings).await else { continue };
        while client.load.is_running() && client.stays(&session) {
            if share == 0 && sent == 2 * batches.len() {
                session.operate(&format!("EVICT CACHE {}", Shape::Owed.cache_name())).await;
                sent = 0;
            } else if session.read_together(Shape::Owed, batches[sent % batches.len()]).await {
                untried.take();
                sent += 1;
            } else {
                break;
            }
            client.rest(10).await;
        }
    }
}
