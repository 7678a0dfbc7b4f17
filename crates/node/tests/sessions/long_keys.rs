//! A read of keys that start alike sorts them all, and must not keep its statement from ending.

use std::sync::Arc;

use futures::FutureExt;
use tributary_fleet::Init;
use tributary_replica::MemoryLog;
use tributary_shard::{KeyRange, ReadClass};
use tributary_store::RocksStore;
use tributary_value::meter::Meter;
use tributary_value::{SqlError, key};

use super::*;

/// Only the store on disk sorts, and its threads need real time. Nothing here is timed.
#[tokio::test]
async fn a_statement_that_has_to_end_does_not_sort_long_keys_on_its_own_task() {
    let (network, dir) = (Network::new(0), tempfile::tempdir().unwrap());
    let (host, store) = (network.start("a:1"), RocksStore::open(dir.path(), 64 << 20).unwrap());
    let mut config = Config::default();
    config.cluster.join = vec!["a:1".into()];
    // Or the first keys would be remembered in their order.
    config.lookup_memory = 0;
    let starting =
        host.run(Node::start(host.clone(), Arc::new(store), Arc::new(MemoryLog::new()), config));
    let init = Init { nodes: 1, shards: Some(1), replicas: 1 };
    tributary_fleet::init(&network.start("operator"), &"a:1".into(), init, |_| {}).await.unwrap();
    let node = starting.await.unwrap().unwrap();
    let mut session = node.gateway.session();
    for sql in [
        "SET statement_timeout = 0",
        "CREATE TABLE pages (site int, url text, PRIMARY KEY (site, url))",
        "CREATE CACHE urls AS SELECT url FROM pages WHERE site = $1",
        "INSERT INTO pages SELECT 1, repeat('x', 4100) || n FROM generate_series(1, 600) n",
        "INSERT INTO pages SELECT 2, n || repeat('x', 4100) FROM generate_series(1, 600) n",
        "SELECT count(*) FROM pages",
    ] {
        insist(&mut session, sql).await;
    }

    let catalog = node.cluster.catalog();
    let source = catalog.sources.values().find(|it| !it.definition.key.is_empty()).unwrap();
    let is_read_at_once = |site, verdict: Result<(), SqlError>| {
        let first =
            [KeyRange { limit: 1, ..KeyRange::all(key::encode(&[Value::Int(site)]).into()) }];
        let lookup = node.shards.lookup(source, node.cluster.newest(), &first, ReadClass::Uncached);
        let mut read = None;
        _ = Meter::new(u64::MAX).watch(&|_| verdict.clone(), || read = lookup.now_or_never());
        read.map(Result::unwrap).is_some()
    };
    let ended = || Err(SqlError::refused("it has to end"));
    // A replica that is behind, or that needs its disk, reads nothing at once. The keys of site 2 need no sorting.
    let is_ready = || is_read_at_once(1, Ok(())) && is_read_at_once(2, ended());
    let ready = async {
        while !is_ready() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), ready).await.expect("nothing is read at once");
    assert!(!is_read_at_once(1, ended()));
    network.shut_down();
}
