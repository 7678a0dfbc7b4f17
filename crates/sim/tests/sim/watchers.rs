//! One client's watches do not keep another's waiting.

use tokio::time::sleep;
use tributary_host::memory::Conditions;
use tributary_sim::Layout;

use crate::listener::Listener;
use crate::pools::MS;
use crate::stage::Stage;

/// Work takes no time here, so the wait is counted in looks.
#[tokio::test(start_paused = true)]
async fn a_watcher_is_told_while_another_clients_keys_still_wait_for_their_looks() {
    const LOOKS: &str = "tributary_watch_checks_total";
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
