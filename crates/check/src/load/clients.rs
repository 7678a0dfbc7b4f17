//! The clients other than the authors. Each runs until the load stops.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::time::timeout;

use super::Client;
use super::batch::Batcher;
use super::session::{CONNECT_TIMEOUT, DEFAULT_TIMEOUT, Form, PATIENCE, Session, Settings};
use crate::history::{Call, Event, Reply, Request, Route, SECOND};
use crate::model::{ACCOUNTS, CACHED_HALVES, PAGES, Query, SPLIT_COUNTER, Shape};

/// Reads all manner of keys, moves between nodes, and picks up other clients' tokens.
pub async fn reader(mut client: Client) {
    let mut token: Option<String> = None;
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect(None, settings).await else { continue };
        // A session without a token takes whatever the node has, which tests a returning node.
        if let Some(token) = token.take().filter(|_| client.rng.random_bool(0.7)) {
            session.adopt(&token).await;
        }
        while client.load.is_running() && client.stays(&session) {
            let (query, route) = (some_query(&mut client), client.some_route());
            if !session.read(query, route).await.succeeded() {
                break;
            }
            match client.rng.random_range(0..25) {
                0 => token = session.token().await.inspect(|token| client.load.publish(token)),
                1 => adopt_newest(&client, &mut session).await,
                _ => client.rest(3).await,
            }
        }
    }
}

/// Reads a query without its cache, and at once with it. In front of a PostgreSQL, that leaves the cache
/// no time to catch up by itself.
pub async fn switcher(mut client: Client) {
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect(None, settings).await else { continue };
        while client.load.is_running() && client.stays(&session) {
            let query = some_query(&mut client);
            if !session.read(query, Route::Uncached).await.succeeded()
                || !session.read(query, Route::Cached).await.succeeded()
            {
                break;
            }
            client.rest(3).await;
        }
    }
}

/// Reads one query again and again, in a form that only a kept result can answer, and between times from
/// PostgreSQL or its cache, or takes a token.
pub async fn rereader(mut client: Client) {
    const DISGUISE: Option<&str> = Some("length(strip(to_tsvector('simple', '')))::bigint");
    while client.load.is_running() {
        let Some(mut session) = client.connect(None, Settings::default()).await else { continue };
        let mut query = some_query(&mut client);
        while client.load.is_running() && client.stays(&session) {
            match client.rng.random_range(0..20) {
                0 => query = some_query(&mut client),
                1..10 => drop(session.read(query, Route::Uncached).await),
                10..14 => adopt_newest(&client, &mut session).await,
                _ => drop(session.read(query, Route::Cached).await),
            }
            for _ in 0..32 {
                if !session.is_usable()
                    || !session.read_disguised(query, Route::Cached, DISGUISE).await.succeeded()
                {
                    break;
                }
            }
            client.rest(3).await;
        }
    }
}

async fn adopt_newest(client: &Client, session: &mut Session) {
    let newest = client.load.newest_token.lock().clone();
    if let Some(token) = newest {
        session.adopt(&token).await;
    }
}

fn some_query(client: &mut Client) -> Query {
    let rng = &mut client.rng;
    let shape =
        Shape::cacheable().filter(|&it| it != Shape::Delivery).choose(rng).expect("not empty");
    match shape {
        Shape::Counter => {
            shape.of(client.load.counters.choose(rng).expect("one for each shard").id)
        }
        Shape::Page => shape.of(rng.random_range(0..PAGES)),
        Shape::Inbox => shape.of(rng.random_range(0..client.load.inboxes)),
        _ => *shape.queries().choose(rng).expect("not empty"),
    }
}

/// Reads small, ever-changing results without rest, so that most replies are repeats of a kept one.
pub async fn rusher(mut client: Client, slot: usize) {
    let shapes = [Shape::BankTotal, Shape::FrontPage, Shape::VoteCount, Shape::Profile];
    let queries = shapes.into_iter().flat_map(|shape| shape.queries().into_iter().take(2));
    let queries: Vec<_> = queries.chain(client.load.counter_queries()).collect();
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect(Some(slot), settings).await else { continue };
        while client.load.is_running() && session.is_usable() {
            let query = *queries.choose(&mut client.rng).expect("not empty");
            if !session.read(query, Route::Cached).await.succeeded() {
                break;
            }
            if client.rng.random_bool(0.01) {
                adopt_newest(&client, &mut session).await;
            }
        }
    }
}

/// Keeps the inboxes cached, and reads each seldom enough for several posts to pile up.
pub async fn fan(mut client: Client) {
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect(None, settings).await else { continue };
        while client.load.is_running() && client.stays(&session) {
            let query = Shape::Inbox.of(client.rng.random_range(0..client.load.inboxes));
            if !session.read(query, Route::Cached).await.succeeded() {
                break;
            }
            client.rest(4).await;
        }
    }
}

/// Reads what `--joins` adds, picks up the newest token, and now and then evicts what it has read.
pub async fn joiner(mut client: Client) {
    let shapes: Vec<_> = client.load.extras.joined().collect();
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect(None, settings).await else { continue };
        while client.load.is_running() && client.stays(&session) {
            let shape = shapes.choose(&mut client.rng).expect("not empty");
            let query = *shape.queries().choose(&mut client.rng).expect("not empty");
            if !session.read(query, client.some_route()).await.succeeded() {
                break;
            }
            match client.rng.random_range(0..100) {
                0 => drop(session.operate(&format!("EVICT CACHE {}", shape.cache_name())).await),
                1..10 => adopt_newest(&client, &mut session).await,
                _ => client.rest(4).await,
            }
        }
    }
}

/// Reads several keys in one transaction, slowly enough for writes to pass it.
pub async fn browser(mut client: Client) {
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect(None, settings).await else { continue };
        while client.load.is_running() && client.stays(&session) && session.snapshot(true).await {
            for _ in 0..8 {
                let (query, route) = (some_query(&mut client), client.some_route());
                if !session.read(query, route).await.succeeded() {
                    break;
                }
                client.rest(10).await;
            }
            if !session.snapshot(false).await {
                break;
            }
        }
    }
}

/// Increments the split counter, under each kind of isolation that forbids losing an increment.
pub async fn rival(mut client: Client) {
    let plain = "SELECT n FROM halves WHERE id IN (0, 1) ORDER BY id";
    let ways = [
        ("SERIALIZABLE", plain),
        ("REPEATABLE READ", plain),
        ("READ COMMITTED", &format!("{plain} FOR UPDATE")),
        ("SERIALIZABLE", CACHED_HALVES),
        ("REPEATABLE READ", CACHED_HALVES),
    ];
    // PostgreSQL rules out the skew that would lose one only among transactions that are all serializable.
    let is_upstream = client.load.upstream.is_some();
    let ways =
        ways.map(|(level, select)| (if is_upstream { "SERIALIZABLE" } else { level }, select));
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect(None, settings).await else { continue };
        while client.load.is_running() && client.rng.random_bool(0.9) && session.is_usable() {
            let (level, select) = ways.choose(&mut client.rng).expect("not empty");
            session
                .increment_split(SPLIT_COUNTER, client.rng.random_range(0..2), level, select)
                .await;
            client.rest(20).await;
        }
    }
}

/// Moves money between accounts that other tellers want too.
pub async fn teller(mut client: Client, may_bypass: bool) {
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect_writer(may_bypass, settings).await else { continue };
        while client.load.is_running() && client.stays(&session) {
            let (request, statements) = some_transfer(&mut client);
            let form = if client.rng.random() { Form::Script } else { Form::Prepared };
            client.load.committing.send_replace(session.node);
            if !session.write(request, &statements, form).await.succeeded() {
                break;
            }
            if client.rng.random_bool(0.3) {
                session.read(Query { shape: Shape::BankTotal, key: None }, Route::Cached).await;
            }
            client.rest(80).await;
        }
    }
}

/// A teller that sends each transfer as a pipelined batch.
pub async fn batch_teller(mut client: Client) {
    let load = client.load.clone();
    while load.is_running() {
        client.rest(20).await;
        let target = load.targets().choose(&mut client.rng).expect("not empty").clone();
        let Ok(Ok(mut batcher)) = timeout(CONNECT_TIMEOUT, Batcher::open(&target)).await else {
            continue;
        };
        let (session, node) = (load.unique() as u64, target.node);
        let mut stays = true;
        while stays && load.is_running() {
            let (request, statements) = some_transfer(&mut client);
            let limit = DEFAULT_TIMEOUT * statements.len() as u64;
            let start = load.recorder.now();
            let sent = timeout(Duration::from_micros(limit + PATIENCE), batcher.write(&statements));
            let reply = sent.await.map_or(Reply::Hung, |reply| reply.unwrap_or(Reply::Lost));
            let reply = load.interpret(reply);
            stays = reply.succeeded() && client.rng.random_bool(0.97);
            let (span, limit) = (load.recorder.since(start), Some(limit));
            load.recorder.record(Event::Call(Call {
                session,
                node,
                span,
                limit,
                may_be_stale: false,
                request,
                reply,
            }));
            client.rest(40).await;
        }
    }
}

fn some_transfer(client: &mut Client) -> (Request, [(String, Vec<i64>); 3]) {
    let id = client.load.unique();
    let from = client.rng.random_range(0..ACCOUNTS);
    let to = (from + client.rng.random_range(1..ACCOUNTS)) % ACCOUNTS;
    let amount = client.rng.random_range(1..100);
    let pay = "UPDATE accounts SET balance = balance + $2, moves = moves + 1 WHERE id = $1";
    let statements = [
        (pay.to_owned(), vec![from, -amount]),
        (pay.to_owned(), vec![to, amount]),
        ("INSERT INTO transfers VALUES ($1)".to_owned(), vec![id]),
    ];
    (Request::Transfer { id, from, to, amount }, statements)
}

/// Increments one shard's counter through one node. Its timeout is short, so that it notices soon
/// when the shard takes writes again.
pub async fn prober(mut client: Client, counter: usize, slot: usize) {
    let load = client.load.clone();
    let counter = &load.counters[counter];
    let settings = Settings { timeout: Some(SECOND / 2), local: false };
    while load.is_running() {
        let Some(mut session) = client.connect(Some(slot), settings).await else { continue };
        // When nodes come and go, slots move. Probers that stayed could all end up on one node.
        while load.is_running() && session.is_usable() && load.target(slot).node == session.node {
            let start = load.recorder.now();
            if session.increment(counter.id).await.succeeded() {
                counter.last_sent.fetch_max(start, Relaxed);
            }
            client.rest(40).await;
        }
    }
}

/// Keeps two keys hot on one node: one that never changes, and one that always does.
pub async fn watcher(mut client: Client, slot: usize) {
    let keys = [Shape::Page.of(0), Shape::Counter.of(client.load.counters[0].id)];
    while client.load.is_running() {
        let Some(mut session) = client.connect(Some(slot), Settings::default()).await else {
            continue;
        };
        // A node sends no session away that has a cursor.
        if client.load.extras.is_shared {
            session.operate("DECLARE stay CURSOR WITH HOLD FOR SELECT 1").await;
        }
        while client.load.is_running() && session.is_usable() {
            for query in keys {
                session.read(query, Route::Resident).await;
            }
            client.rest(10).await;
        }
    }
}

/// Evicts keys and whole caches under the readers' feet.
pub async fn evictor(mut client: Client) {
    while client.load.is_running() {
        let Some(mut session) = client.connect(None, Settings::default()).await else { continue };
        session.count_hits().await;
        for _ in 0..10 {
            let Query { shape, key } = some_query(&mut client);
            let key = match (shape, key) {
                // The watchers' keys, and the cache that may not exist just now.
                (Shape::Counter | Shape::CommentsBy, _) | (Shape::Page, Some(0)) => continue,
                (Shape::Page | Shape::Inbox, Some(key)) => format!("({key})"),
                (_, Some(key)) if client.rng.random() => format!("({key})"),
                _ => String::new(),
            };
            let sql = format!("EVICT CACHE {} {key}", shape.cache_name());
            if !client.load.is_running() || !session.operate(&sql).await.succeeded() {
                break;
            }
            client.rest(40).await;
        }
    }
}

/// Creates and drops a cache on a table that is being written.
pub async fn builder(mut client: Client) {
    let shape = Shape::CommentsBy;
    while client.load.is_running() {
        let Some(mut session) = client.connect(None, Settings::default()).await else { continue };
        session.operate(&format!("DROP CACHE IF EXISTS {}", shape.cache_name())).await;
        if session.is_usable() {
            client.load.backfilling.notify_waiters();
            session.operate(&shape.create_cache()).await;
        }
        client.rest(700).await;
    }
}
