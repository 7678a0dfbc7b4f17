//! The clients of `--migrations`, which migrate, truncate and book seats, and that of `--ballast`.

use std::ops::Range;

use futures::future::join_all;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Client;
use super::session::{Form, Session, Settings};
use crate::history::{Request, Route};
use crate::model::archive::{
    self, FIRST_SCROLLS, MIGRATION_COUNTER, MUTEX_COUNTER, PHANTOM_COUNTER, REWRITE_COUNTER,
    SWEEP_COUNTER,
};
use crate::model::{Query, Shape};

const CROWD: usize = 5;
const SCROLLS: Query = Query { shape: Shape::Scrolls, key: None };
const HEAP: Query = Query { shape: Shape::Heap, key: None };
/// Those tables, and the counters that change with them.
pub const MARKED: [Query; 4] = [
    SCROLLS,
    HEAP,
    Query { shape: Shape::Counter, key: Some(MIGRATION_COUNTER) },
    Query { shape: Shape::Counter, key: Some(SWEEP_COUNTER) },
];

/// Rewrites a table that is being written and read, and thinks better of one time in five.
pub async fn migrator(mut client: Client) {
    while client.load.is_running() {
        let Some(mut session) = client.connect(None, Settings::default()).await else { continue };
        let (copies_table, commits) = (client.rng.random(), client.rng.random_bool(0.8));
        let statements = |mark: i64| {
            [
                archive::migration(mark, copies_table),
                [Shape::Scrolls, Shape::PeggedScrolls].map(Shape::create_cache).into(),
            ]
            .concat()
        };
        session.mark(MIGRATION_COUNTER, statements, commits).await;
        read_back(&mut client, &mut session, SCROLLS).await;
        pause(&mut client).await;
    }
}

/// Truncates a table and fills it again, as one write.
pub async fn sweeper(mut client: Client) {
    while client.load.is_running() {
        let Some(mut session) = client.connect(None, Settings::default()).await else { continue };
        let statements = |mark: i64| vec!["TRUNCATE heap".into(), archive::fill_heap(mark)];
        session.mark(SWEEP_COUNTER, statements, client.rng.random_bool(0.9)).await;
        read_back(&mut client, &mut session, HEAP).await;
        pause(&mut client).await;
    }
}

/// Adds scrolls, alone or in a transaction that a migration may pass. Some repeat a `UNIQUE` value.
pub async fn scribe(mut client: Client) {
    while client.load.is_running() {
        let settings = client.some_timeout();
        let Some(mut session) = client.connect(None, settings).await else { continue };
        while client.load.is_running() && client.stays(&session) {
            let (id, forged) = (client.load.unique(), client.rng.random_bool(0.2));
            let worth = if forged { -client.rng.random_range(1..=FIRST_SCROLLS) } else { id };
            let insert =
                ("INSERT INTO scrolls (id, worth) VALUES ($1, $2)".into(), vec![id, worth]);
            let request = Request::Inscribe { id, forged };
            match client.rng.random_range(0..3) {
                0 => session.write(request, &[insert], Form::Script).await,
                1 => session.write(request, &[insert], Form::Prepared).await,
                _ => session.write_slowly(request, &insert).await,
            };
            read_back(&mut client, &mut session, SCROLLS).await;
            client.rest(150).await;
        }
    }
}

/// Reads those tables and their counters, sometimes in a snapshot.
pub async fn scholar(mut client: Client) {
    let queries = [&MARKED[..], &[Query { shape: Shape::BankTotal, key: None }]].concat();
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect(None, settings).await else { continue };
        let is_snapshot = client.rng.random_bool(0.3);
        if is_snapshot && !session.snapshot(true).await {
            continue;
        }
        for _ in 0..if is_snapshot { 20 } else { 100 } {
            let query = *queries.choose(&mut client.rng).expect("not empty");
            let route = client.some_route();
            if !client.load.is_running() || !session.read(query, route).await.succeeded() {
                break;
            }
            client.rest(8).await;
        }
    }
}

/// Counts the seats and adds one. No row is written twice, so only isolation keeps the counts apart.
pub async fn usher(mut client: Client) {
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect(None, settings).await else { continue };
        while client.load.is_running() && client.rng.random_bool(0.9) && session.is_usable() {
            let event = if client.rng.random() { MUTEX_COUNTER } else { PHANTOM_COUNTER };
            session.book_seat(event).await;
            client.rest(200).await;
        }
    }
}

/// Books seats in a crowd. All use one node and begin at once, so that their commits queue together.
pub async fn crowd(mut client: Client) {
    while client.load.is_running() {
        let (slot, settings) = (client.rng.random_range(0..usize::MAX), client.some_settings());
        let mut sessions = Vec::new();
        for _ in 0..CROWD {
            sessions.extend(client.connect(Some(slot), settings).await);
        }
        while client.load.is_running()
            && client.rng.random_bool(0.9)
            && sessions.iter().all(Session::is_usable)
        {
            join_all(sessions.iter_mut().map(|session| session.book_seat(REWRITE_COUNTER))).await;
            client.rest(100).await;
        }
    }
}

/// Reads keys that nobody else does, and evicts them, so that many of its reads are fills.
pub async fn stranger(mut client: Client, shape: Shape, keys: Range<i64>) {
    while client.load.is_running() && !keys.is_empty() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect(None, settings).await else { continue };
        while client.load.is_running() && client.stays(&session) {
            let key = client.rng.random_range(keys.clone());
            if !session.read(shape.of(key), Route::Cached).await.succeeded() {
                break;
            }
            if client.rng.random_bool(0.4) {
                session.operate(&format!("EVICT CACHE {} ({key})", shape.cache_name())).await;
            }
            client.rest(5).await;
        }
    }
}

/// A call that the client gave up on may have left the session inside its transaction.
async fn read_back(client: &mut Client, session: &mut Session, query: Query) {
    if !session.is_broken() {
        session.read(query, client.some_route()).await;
    }
}

/// Now and then it is long enough for a table's new sources to be mirrored.
async fn pause(client: &mut Client) {
    let mean_millis = if client.rng.random_bool(0.25) { 2500 } else { 400 };
    client.rest(mean_millis).await;
}
