//! No id that was drawn before a `LOCK TABLE` commits after it, though the shard's leader has never heard of the lock.

use std::time::Duration;

use tokio::time::sleep;
use tributary_epoch::ShardId;
use tributary_sim::Layout;
use tributary_value::Value;

use crate::stage::Stage;

/// The node was paused from before the draw until long after the lock, and has to lead as soon as it is back.
#[tokio::test(start_paused = true)]
async fn a_leader_that_has_missed_a_lock_still_holds_an_older_draw() {
    let stage = Stage::without_tables(Layout { nodes: 5, shards: 1, ..Layout::default() }).await;
    stage.run("CREATE TABLE events (id serial PRIMARY KEY, v bigint); CREATE SEQUENCE gate").await;
    stage.run("CREATE TABLE other (id int PRIMARY KEY)").await;
    let (fleet, membership) = (&stage.fleet, stage.fleet.membership().unwrap());
    let shard = &membership.shard(ShardId(1)).unwrap().replication;
    let (replicas, others): (Vec<usize>, Vec<usize>) =
        fleet.members().into_iter().partition(|machine| {
            shard.replicas.contains(&fleet.node(*machine).unwrap().cluster.node_id())
        });
    let (writer, holder) = (others[0], others[1]);
    let leader = || {
        let membership = fleet.node(holder).unwrap().cluster.membership().clone();
        fleet.machine_of(membership.shard(ShardId(1))?.replication.leader?)
    };
    let absent = leader().unwrap();
    fleet.pause(absent);
    sleep(Duration::from_secs(3)).await;

    let mut gate = stage.session(holder).await.unwrap();
    for sql in ["BEGIN", "ALTER SEQUENCE gate RESTART"] {
        gate.execute(sql, &[]).await.unwrap();
    }
    // A `Connection` would not wait so long.
    let node = stage.fleet.node(writer).unwrap();
    let mut session = Box::new(node.gateway.session());
    let sql = "INSERT INTO events (v) VALUES (nextval('gate')) RETURNING id";
    let insert = node.host.run(async move { session.execute(sql, &[]).await });
    let meanwhile = async {
        sleep(Duration::from_millis(200)).await;
        let lock = "BEGIN; LOCK TABLE events IN SHARE MODE; SELECT last_value, is_called FROM events_id_seq";
        assert_eq!(stage.on(holder, lock).await, "1,t");
        // The log no longer lists the table after this.
        sleep(Duration::from_secs(3)).await;
        let stand_in = leader().unwrap();
        let third = replicas.iter().find(|it| ![absent, stand_in].contains(it)).unwrap();
        fleet.resume(absent);
        // The third replica misses a write, and so cannot win.
        fleet.network.cut_one_way(&fleet.address(stand_in), &fleet.address(*third));
        stage.on(holder, "INSERT INTO other VALUES (1)").await;
        fleet.kill(stand_in);
        while leader() != Some(absent) {
            sleep(Duration::from_millis(10)).await;
        }
        gate.execute("ROLLBACK", &[]).await.unwrap();
    };
    let (id, ()) = tokio::join!(biased; insert, meanwhile);
    assert_eq!(id.unwrap().unwrap().rows, [[Value::Int(2)]]);
}
