//! One of a shard's three nodes crashes while another is dead, in a cluster of five.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::ShardId;
use tributary_host::Bug;
use tributary_sim::{Disk, Layout};

use crate::losses::holders;
use crate::stage::Stage;

const SECOND: Duration = Duration::from_secs(1);
/// Between them, each part is played by the leader and by a follower.
const ORDERS: [[usize; 3]; 6] = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];

struct Play {
    stage: Stage,
    survivor: usize,
    crasher: usize,
    absentee: usize,
    client: usize,
    /// The crasher's, from before any row.
    old_disk: Disk,
    rows: usize,
}

impl Play {
    async fn new(order: [usize; 3], bug: Option<Bug>) -> Play {
        let mut layout = Layout { nodes: 5, shards: 1, bug, ..Layout::default() };
        layout.config.cluster.rebuild_after = 3600 * SECOND;
        let stage = Stage::with(layout).await;
        sleep(SECOND).await;
        let holders = holders(&stage, ShardId(1));
        let [survivor, crasher, absentee] = order.map(|at| holders[at]);
        let client = (0..5).find(|node| !holders.contains(node)).unwrap();
        let old_disk = stage.fleet.copy_disk(crasher);
        Play { stage, survivor, crasher, absentee, client, old_disk, rows: 0 }
    }

    async fn write_within(&mut self, limit: Duration) {
        let began = Instant::now();
        let sql = format!("INSERT INTO users VALUES ({}, 'a') ON CONFLICT DO NOTHING", self.rows);
        while self.stage.try_on(self.client, &sql).await.is_err() && began.elapsed() < limit {
            sleep(SECOND / 50).await;
        }
        assert!(began.elapsed() < limit, "write {} took {:?}", self.rows, began.elapsed());
        self.rows += 1;
    }

    async fn expect_every_row(&self) {
        let fleet = &self.stage.fleet;
        fleet.members().into_iter().for_each(|node| fleet.boot(node));
        timeout(60 * SECOND, fleet.until_healthy()).await.unwrap();
        self.stage.expect("SELECT count(*) FROM users", &self.rows.to_string()).await;
        fleet.check_consistent().unwrap();
    }

    /// The other two take a write without the survivor, and then one dies and the other forgets it.
    /// Says whether the crasher waits for the absentee. If it was vouched for, only the cut stops it.
    async fn waits_after_a_write_without_the_survivor(mut self) -> bool {
        self.stage.fleet.network.isolate(&self.stage.fleet.address(self.survivor));
        self.write_within(3 * SECOND).await;
        let fleet = &self.stage.fleet;
        fleet.kill(self.absentee);
        fleet.swap_disk(self.crasher, self.old_disk.image());
        sleep(SECOND).await;
        fleet.network.heal();
        fleet.boot(self.crasher);
        sleep(10 * SECOND).await;
        assert!(self.stage.try_on(self.client, "DELETE FROM users WHERE id = -1").await.is_err());
        let operator = fleet.network.start("inquirer");
        let inquiry = tributary_fleet::inquire(&operator, &fleet.address(self.client)).await;
        let reasons = inquiry.unwrap().waiting[&fleet.address(self.crasher)].concat();
        self.expect_every_row().await;
        reasons.contains(&format!("waiting to hear from {}", fleet.address(self.absentee)))
    }
}

#[tokio::test(start_paused = true)]
async fn writes_resume_after_each_crash_beside_a_dead_node_whatever_the_disk() {
    for order in ORDERS {
        let mut play = Play::new(order, None).await;
        play.stage.fleet.kill(play.absentee);
        play.write_within(3 * SECOND).await;
        let (crasher, old, empty) = (play.crasher, play.old_disk.image(), Disk::default);
        for (node, disk) in [
            (crasher, None),
            (crasher, Some(old)),
            (crasher, Some(empty())),
            (play.survivor, Some(empty())),
        ] {
            sleep(SECOND).await;
            play.write_within(SECOND).await;
            match disk {
                Some(disk) => play.stage.fleet.swap_disk(node, disk),
                None => play.stage.fleet.cut_power(node),
            }
            play.stage.fleet.boot(node);
            play.write_within(3 * SECOND).await;
        }
        play.expect_every_row().await;
    }
}

#[tokio::test(start_paused = true)]
async fn three_stores_do_the_same_beside_two_voters_which_are_never_given_a_shard() {
    let stage = Stage::with(Layout { nodes: 5, voters: 2, ..Layout::default() }).await;
    let old_disk = stage.fleet.copy_disk(1);
    let mut play =
        Play { stage, survivor: 0, crasher: 1, absentee: 2, client: 0, old_disk, rows: 0 };
    play.stage.fleet.kill(play.absentee);
    // The second time, the dead node has been given up.
    for pause in [2 * SECOND, 90 * SECOND] {
        sleep(pause).await;
        play.write_within(SECOND).await;
        play.stage.fleet.swap_disk(play.crasher, play.old_disk.image());
        play.stage.fleet.boot(play.crasher);
        play.write_within(3 * SECOND).await;
    }
    play.expect_every_row().await;
    let (fleet, membership) = (&play.stage.fleet, play.stage.fleet.membership().unwrap());
    let holders = membership.shards().flat_map(|it| it.replication.wanted.clone());
    let owners = (0..100).map(|hash| membership.owner(hash).unwrap());
    assert!(holders.chain(owners).all(|node| fleet.machine_of(node).unwrap() < 3));
    let (operator, store) =
        (fleet.network.start("drainer"), fleet.node(1).unwrap().cluster.node_id());
    assert!(tributary_fleet::drain(&operator, &fleet.address(0), store).await.is_err());
}

/// Of four nodes, the sequencer has three voters too.
#[tokio::test(start_paused = true)]
async fn no_pledge_stops_writes_while_a_cut_moves_from_node_to_node() {
    let stage = Stage::with(Layout { nodes: 4, ..Layout::default() }).await;
    for (turn, node) in [0, 1, 2, 3, 0, 2, 1, 3, 1, 0, 3, 2, 0].into_iter().enumerate() {
        stage.fleet.network.heal();
        stage.fleet.network.isolate(&stage.fleet.address(node));
        sleep(3 * SECOND).await;
        let sql = format!("INSERT INTO votes SELECT i, {turn} FROM generate_series(1, 40) i");
        stage.on((node + 1) % 4, &sql).await;
    }
}

async fn waits_after_a_withdrawal(order: [usize; 3], bug: Option<Bug>) -> bool {
    let play = Play::new(order, bug).await;
    let fleet = &play.stage.fleet;
    fleet.network.isolate(&fleet.address(play.absentee));
    sleep(3 * SECOND).await;
    fleet.network.heal();
    play.waits_after_a_write_without_the_survivor().await
}

async fn waits_after_a_boot_in_between(order: [usize; 3], bug: Option<Bug>) -> bool {
    let play = Play::new(order, bug).await;
    let fleet = &play.stage.fleet;
    fleet.cut_power(play.absentee);
    sleep(3 * SECOND).await;
    fleet.cut_power(play.crasher);
    fleet.boot(play.absentee);
    sleep(3 * SECOND).await;
    play.expect_every_row().await;
    play.waits_after_a_write_without_the_survivor().await
}

#[tokio::test(start_paused = true)]
async fn a_pledge_that_was_withdrawn_unknown_to_its_holder_counts_for_nothing() {
    for order in ORDERS {
        assert!(waits_after_a_withdrawal(order, None).await, "{order:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_pledge_covers_only_the_next_boot() {
    for order in ORDERS {
        assert!(waits_after_a_boot_in_between(order, None).await, "{order:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn planted_bugs_in_pledges_are_caught() {
    for bug in [Bug::PledgeNotKept, Bug::NotaryNotAsked, Bug::PledgeOutlivesHeir] {
        let mut waits = true;
        for order in ORDERS {
            waits = waits
                && match bug {
                    Bug::PledgeOutlivesHeir => {
                        waits_after_a_boot_in_between(order, Some(bug)).await
                    }
                    _ => waits_after_a_withdrawal(order, Some(bug)).await,
                };
        }
        assert!(!waits, "{bug} went unnoticed");
    }
}
