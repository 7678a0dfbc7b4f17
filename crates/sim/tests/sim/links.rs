//! `status` knows of a link that is broken between two nodes that both look well.

use tributary_sim::Layout;

use crate::stage::Stage;

#[tokio::test(start_paused = true)]
async fn the_node_that_joins_the_other_two_is_not_safe_to_stop() {
    for middle in 0..3 {
        let stage = Stage::with(Layout { shards: 1, ..Layout::default() }).await;
        let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("asker"));
        let [asked, one, other] = [0, 1, 2].map(|at| fleet.address((middle + at) % 3));
        let safe = async || {
            tributary_fleet::status_with_links(&operator, &asked).await.unwrap().safe_to_stop()
        };
        let mut ends = safe().await;
        assert!(ends.remove(&fleet.node(middle).unwrap().cluster.node_id()) && ends.len() == 2);
        fleet.network.cut_one_way(&one, &other);
        assert_eq!(safe().await, ends);
    }
}
