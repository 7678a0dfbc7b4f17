//! Runs random concurrent transactions beside DDL, and searches what their clients saw for every
//! anomaly that PostgreSQL forbids at their level. Whole nodes run in memory and in simulated time,
//! so a seed replays. For a longer search:
//!
//! ```sh
//! ISOLATION_SEEDS=0..500 cargo test -p tributary-node --test isolation -- --nocapture
//! ```

mod advisory;
mod anomalies;
mod batches;
mod builds;
#[path = "../common/mod.rs"]
mod common;
mod conflicts;
mod effects;
mod endings;
mod history;
mod keyed;
mod keys;
mod large;
mod locks;
mod lone;
mod losses;
mod meetings;
mod moves;
mod needless;
mod numbers;
mod onlookers;
mod orderings;
mod reached;
mod rechecks;
mod reports;
mod reshaped;
mod restarts;
mod stage;
mod stories;
mod tables;
mod tokens;
mod told;
mod unseen;
mod waits;
mod wire;
mod workload;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anomalies::Anomaly;
use futures::future::join_all;
use history::{History, Level, Outcome};
use tokio::time::sleep;
use wire::Connection;
use workload::Client;

const CLIENTS: usize = 6;
const TRANSACTIONS: usize = 40;

async fn run(level: Level, seed: u64) -> History {
    let (network, nodes) = wire::start(seed).await;
    let mut first = Connection::to(&nodes[0]).await;
    for sql in workload::SCHEMA {
        first.ok(sql).await;
    }
    sleep(Duration::from_secs(1)).await;
    let (elements, is_done) = (Cell::new(1), Cell::new(false));
    let client = async |nth: usize| {
        let connection = Connection::to(&nodes[nth % nodes.len()]).await;
        let (mut client, mut history) =
            (Client::new(connection, (nth, seed), level, &elements), Vec::new());
        for _ in 0..TRANSACTIONS {
            history.push(client.transact().await);
        }
        history
    };
    let clients = async {
        let histories = join_all((0..CLIENTS).map(client)).await;
        is_done.set(true);
        histories.concat()
    };
    let fault = async {
        if seed % 4 == 3 {
            sleep(Duration::from_secs(1)).await;
            network.isolate(nodes[seed as usize % 3].host.address());
            sleep(Duration::from_millis(1000 + 700 * (seed % 9))).await;
            network.heal();
        }
    };
    let changes = workload::change_schema(first, seed, &is_done);
    let (mut history, changes, ()) = tokio::join!(biased; clients, changes, fault);
    assert!(changes > 0, "seed {seed} had no DDL");
    sleep(Duration::from_secs(15)).await;
    workload::conclude(&mut history, &mut Connection::to(&nodes[1]).await).await;
    assert_eq!(network.failures(), []);
    network.shut_down();
    history
}

fn seeds() -> Range<u64> {
    let Ok(seeds) = std::env::var("ISOLATION_SEEDS") else { return 0..48 };
    let (first, end) = seeds.split_once("..").expect("a range such as 0..100");
    first.parse().unwrap()..end.parse().unwrap()
}

/// Returns in how many histories each of the anomalies that are allowed was found.
fn check(level: Level) -> BTreeMap<Anomaly, usize> {
    let (mut found, mut committed) = (BTreeMap::new(), 0);
    for seed in seeds() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).build().unwrap();
        let history = runtime.block_on(run(level, seed));
        committed += history.iter().filter(|it| it.outcome == Outcome::Committed).count();
        for (anomaly, involved) in anomalies::search(&history) {
            if anomaly.is_forbidden_at(level) && !found.contains_key(&anomaly) {
                println!("{anomaly:?} at {level:?}, with seed {seed}:");
                involved.iter().for_each(|at| println!("  {:?}", history[*at]));
            }
            *found.entry(anomaly).or_default() += 1;
        }
    }
    let total = seeds().count() * CLIENTS * TRANSACTIONS;
    println!("{level:?}: {committed} of {total} committed; histories with each anomaly: {found:?}");
    assert!(!found.keys().any(|anomaly| anomaly.is_forbidden_at(level)));
    assert!(committed > total / 4, "refusing everything is no way to pass");
    found
}

#[test]
fn read_committed_allows_read_skew_and_nothing_worse() {
    assert!(check(Level::ReadCommitted).contains_key(&Anomaly::GSingle), "nothing overlapped");
}

#[test]
fn repeatable_read_allows_write_skew_and_nothing_worse() {
    assert!(check(Level::RepeatableRead).contains_key(&Anomaly::G2), "nothing overlapped");
}

#[test]
fn serializable_allows_nothing() {
    check(Level::Serializable);
}
