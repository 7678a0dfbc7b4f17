//! One client's watches do not keep another's waiting.

use tokio::time::sleep;
use tributary_host::memory::Conditions;
use tributary_sim::Layout;

use crate::listener::Listener;
use crate::pools::MS;
use crate::stage::Stage;

/// Work takes no time here, so waits are counted in looks.
const LOOKS: &str = "tributary_watch_checks_total";

#[tokio::test(start_paused = true)]
async fn a_watcher_is_told_while_another_clients_keys_still_wait_for_their_looks() {
    let mut layout = Layout::default();
    layout.config.lookup_memory = 0;
    let stage = Stage::spread_out_from(layout).await;
    let search = "SELECT id FROM users WHERE name LIKE '%' || $1 || '%'";
    stage.run(&format!("CREATE CACHE search AS {search}")).await;
    let mut many = Listener::open(&stage.fleet, 0).await.unwrap();
    let mut one = Listener::open(&stage.fleet, 0).await.unwrap();
    for word in 0..3000 {
        many.run(&format!("WATCH CACHE search ('word{word}')")).await.unwrap();
    }
    one.run("WATCH CACHE search ('ann')").await.unwrap();
    sleep(2000 * MS).await;
    stage.fleet.network.set_conditions(Conditions { delay: 20 * MS, ..Conditions::default() });
    let before = stage.total(LOOKS);
    let hearing = async {
        assert!(one.next(5000 * MS).await.unwrap().is_some());
        stage.total(LOOKS) - before
    };
    let writing = stage.run("INSERT INTO users VALUES (1, 'ann word2999')");
    let (_, looks) = tokio::join!(biased; writing, hearing);
    assert!((1..1500).contains(&looks), "it was told after {looks} looks");
    assert!(many.next(5000 * MS).await.unwrap().is_some());
}

/// Their looks so far say that they are cheap, so the node has to find out otherwise.
#[tokio::test(start_paused = true)]
async fn keys_that_one_write_makes_costly_keep_no_other_watcher_waiting() {
    let stage = Stage::spread_out().await;
    stage.run("INSERT INTO threads SELECT n, 1, 0 FROM generate_series(1, 20000) n").await;
    let search = "SELECT id FROM threads WHERE author = $1 AND score > 0 AND id % 50000 = $2";
    stage.run(&format!("CREATE CACHE search AS {search}")).await;
    stage.run("CREATE CACHE name AS SELECT name FROM users WHERE id = $1").await;
    let mut searchers = Vec::new();
    for client in 0..4 {
        let mut searcher = Listener::open(&stage.fleet, 0).await.unwrap();
        for key in client * 100..(client + 1) * 100 {
            searcher.run(&format!("WATCH CACHE search (1, {})", 19800 + key)).await.unwrap();
        }
        searchers.push(searcher);
    }
    let mut one = Listener::open(&stage.fleet, 0).await.unwrap();
    one.run("WATCH CACHE name (1)").await.unwrap();
    sleep(2000 * MS).await;
    stage.fleet.network.set_conditions(Conditions { delay: 20 * MS, ..Conditions::default() });
    let before = stage.total(LOOKS);
    let hearing = async {
        assert!(one.next(5000 * MS).await.unwrap().is_some());
        stage.total(LOOKS) - before
    };
    let writing = stage.run("UPDATE threads SET score = 1; INSERT INTO users VALUES (1, 'ann')");
    let (_, looks) = tokio::join!(biased; writing, hearing);
    assert!((1..120).contains(&looks), "it was told after {looks} looks");
    // A look that was given up is made again, and tells only of a change.
    for (searcher, changed) in searchers.iter_mut().zip([100, 100, 1, 0]) {
        let mut told = 0;
        while searcher.next(10_000 * MS).await.unwrap().is_some() {
            told += 1;
        }
        assert_eq!(told, changed);
    }
}
