//! A fill says when its answer last changed, so that only a read of a change waits for the other nodes.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_host::Bug;
use tributary_sim::{Connection, Layout};
use tributary_value::Value;

use crate::leases::assert_needs;
use crate::pools::{MS, NETWORK, delay_links, root};
use crate::stage::Stage;

/// The first changes with a row of its body, and the second only with a decoration.
const QUERIES: [&str; 2] = [
    "SELECT score FROM threads WHERE id = $1",
    "SELECT (SELECT count(*) FROM votes v WHERE v.thread = t.id) FROM threads t WHERE t.id = $1",
];

/// Nothing fits in memory, so every read is a fill. One node hears of writes late. Returns the root and that node.
async fn stage(bug: Option<Bug>) -> (Stage, [usize; 2]) {
    let mut layout = Layout { shards: 1, bug, ..Layout::default() };
    (layout.config.cache_memory, layout.config.thresholds.keeping_burst) = (1, Duration::ZERO);
    let stage = Stage::with(layout).await;
    stage.run("INSERT INTO threads VALUES (1, 0, 0), (2, 0, 0)").await;
    for (name, query) in ["a", "b"].into_iter().zip(QUERIES) {
        stage.run(&format!("CREATE CACHE {name} AS {query}")).await;
    }
    stage.fleet.network.set_conditions(NETWORK);
    let near = root(&stage.fleet);
    delay_links(&stage.fleet, (near + 1) % 3, 3 * MS);
    sleep(3000 * MS).await;
    (stage, [near, (near + 1) % 3])
}

/// Has `read` run again and again, while thread 1 is written.
async fn beside_writes(stage: &Stage, writer: usize, mut read: impl AsyncFnMut()) {
    let write = async {
        for voter in 0..50 {
            stage.on(writer, "UPDATE threads SET score = score + 1 WHERE id = 1").await;
            stage.on(writer, &format!("INSERT INTO votes VALUES (1, {voter})")).await;
        }
    };
    let reads = async {
        loop {
            read().await;
            sleep(MS).await;
        }
    };
    tokio::select! { biased; () = write => {}, () = reads => {} }
}

async fn read(connection: &mut Connection, query: &str, thread: i64) -> i64 {
    connection.execute(query, &[Value::Int(thread)]).await.unwrap().rows[0][0].as_int().unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_fill_of_what_has_not_changed_is_not_held() {
    let (stage, [near, _]) = stage(None).await;
    let (mut connection, mut held, mut all) = (stage.fleet.connect(near).unwrap(), 0, 0);
    beside_writes(&stage, near, async || {
        for query in QUERIES {
            let began = Instant::now();
            assert_eq!(read(&mut connection, query, 2).await, 0);
            (held, all) = (held + usize::from(!began.elapsed().is_zero()), all + 1);
        }
    })
    .await;
    assert!(held == 0 && all > 500, "{held} of {all} reads were held");
}

#[tokio::test(start_paused = true)]
async fn a_pool_does_not_go_back_between_fills() {
    for query in QUERIES {
        let story = async |bug| {
            let ((stage, nodes), mut steps_back) = (stage(bug).await, 0);
            let [mut near, mut far] = nodes.map(|node| stage.fleet.connect(node).unwrap());
            beside_writes(&stage, nodes[0], async || {
                let first = read(&mut near, query, 1).await;
                steps_back += usize::from(read(&mut far, query, 1).await < first);
            })
            .await;
            steps_back
        };
        assert_needs(Bug::FillHidesChange, story).await;
    }
}
