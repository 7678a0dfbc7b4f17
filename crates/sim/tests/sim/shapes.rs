//! A large cluster's epochs take no more hops, and wait for no more commits, than they have to.

use tokio::time::{Instant, sleep};
use tributary_epoch::NodeState;
use tributary_host::memory::Conditions;
use tributary_sim::{Fleet, Layout};

use crate::leases::outsider;
use crate::mirrors::calls;
use crate::pools::{CACHED, MS, WRITE, root, stage_with};
use crate::stage::Stage;
use crate::words::{busy, faults};

const NODES: usize = 12;

/// Its root can afford so many bytes of frames a second.
async fn stage(flat_bytes: usize) -> Stage {
    let mut layout = Layout { nodes: NODES, shards: 1, ..Layout::default() };
    let epochs = &mut layout.config.cluster.epochs;
    (epochs.few_nodes, epochs.flat_nodes, epochs.flat_bytes) = (8, NODES, flat_bytes);
    stage_with(layout).await
}

fn children_of_root(fleet: &Fleet) -> usize {
    let root = fleet.membership().unwrap().sequencer().leader;
    fleet.nodes().iter().filter(|it| it.cluster.relay_parent() == root).count()
}

#[tokio::test(start_paused = true)]
async fn relays_come_and_go_with_the_bulk_of_the_frames_and_no_lease_is_lost() {
    let stage = stage(1 << 20).await;
    let (fleet, writer) = (&stage.fleet, outsider(&stage.fleet));
    stage.run("CREATE CACHE names AS SELECT name FROM users WHERE id = $1").await;
    let ended = stage.total("tributary_leases_ended_total");
    let story = async {
        sleep(1000 * MS).await;
        assert_eq!(children_of_root(fleet), NODES - 1);
        assert!(calls(&stage, "epoch.word") > 0);
        for batch in 0..20 {
            let (first, began) = (2000 * batch, Instant::now());
            let rows = format!("SELECT i, '' FROM generate_series({first}, {first} + 1999) i");
            stage.on(writer, &format!("INSERT INTO users {rows}")).await;
            assert!(began.elapsed() < 100 * MS, "{:?}", began.elapsed());
        }
        assert!(children_of_root(fleet) <= 4, "{}", children_of_root(fleet));
        let end = Instant::now() + 7000 * MS;
        while Instant::now() < end {
            let began = Instant::now();
            let score = stage.on(writer, WRITE).await;
            assert!(began.elapsed() < 100 * MS, "{:?}", began.elapsed());
            assert_eq!(stage.run(CACHED).await, score);
        }
        assert_eq!(children_of_root(fleet), NODES - 1);
    };
    assert_eq!(faults(fleet, story).await, 0);
    assert_eq!(stage.total("tributary_leases_ended_total"), ended);
}

/// A commit takes nearly two ticks. The leader's orders still take effect, although it is never without a command in flight.
#[tokio::test(start_paused = true)]
async fn each_tick_has_its_epoch_although_a_commit_takes_longer() {
    let stage = stage(usize::MAX).await;
    let (fleet, victim) = (&stage.fleet, outsider(&stage.fleet));
    let (cluster, id) =
        (fleet.node(root(fleet)).unwrap().cluster, fleet.node(victim).unwrap().cluster.node_id());
    let delay = Conditions { delay: 7 * MS, ..Conditions::default() };
    let story = async {
        sleep(1000 * MS).await;
        let own = fleet.address(root(fleet));
        for seat in &cluster.membership().sequencer().replicas {
            let voter = fleet.address(fleet.machine_of(*seat).unwrap());
            fleet.network.set_link_conditions(&own, &voter, delay);
            fleet.network.set_link_conditions(&voter, &own, delay);
        }
        sleep(200 * MS).await;
        let before = cluster.newest();
        sleep(800 * MS).await;
        assert!(cluster.newest().0 - before.0 >= 85, "{}", cluster.newest().0 - before.0);
        fleet.kill(victim);
        sleep(1500 * MS).await;
        assert_eq!(cluster.membership().node(id).unwrap().state, NodeState::Down);
        stage.run("CREATE TABLE later (id int PRIMARY KEY)").await;
    };
    busy(fleet, story).await;
}
