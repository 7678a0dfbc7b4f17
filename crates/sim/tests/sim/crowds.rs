//! In a large cluster, no node talks to all the others.

use tributary_sim::Layout;

use crate::stage::Stage;

const NODES: usize = 100;
const FIRST_VOTES: &str = "SELECT thread FROM votes WHERE voter = $1 ORDER BY thread LIMIT 2";

/// Each shard reads from a third of the nodes. The grid has 11 on a side.
#[tokio::test(start_paused = true)]
async fn building_an_index_connects_each_node_only_to_its_row_and_its_column() {
    let mut layout = Layout { nodes: NODES, shards: NODES, ..Layout::default() };
    layout.config.cluster.epochs.fully_connected = 16;
    let stage = Stage::with(layout).await;
    stage.run("INSERT INTO votes SELECT n, n % 1000 FROM generate_series(1, 20000) n").await;
    let before = stage.total("tributary_peer_dials_total");
    stage.run(&format!("CREATE CACHE c AS {FIRST_VOTES}")).await;
    let dials = stage.total("tributary_peer_dials_total") - before;
    stage.expect(&FIRST_VOTES.replace("$1", "7"), "7 1007").await;
    assert!(dials as usize <= 20 * NODES, "{dials}");
}
