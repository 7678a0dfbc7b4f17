//! A commit across shards hands its rows on when it prepares, and the next follows it. The stories with a trap in that
//! also run with the planted bug that falls into it.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use rand::prelude::*;
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::{Epoch, ShardId};
use tributary_host::Bug;
use tributary_host::memory::Conditions;
use tributary_sim::{Connection, Layout};
use tributary_value::{SqlState, Value, key};

use crate::handovers::{Verdict, expect, having_run, run, tell};
use crate::histories::boot_all;
use crate::stage::Stage;

const MILLI: Duration = Duration::from_millis(1);
const ADD: &str = "UPDATE branches SET n = n + 1 WHERE id = 1";
/// Each receipt is counted once by a branch and once by a teller, so all of its values are 0.
const AUDIT: &str = "SELECT (SELECT sum(n) FROM branches) - (SELECT count(*) FROM receipts),
    (SELECT sum(n) FROM tellers) - (SELECT count(*) FROM receipts)";
/// The same for one branch, from sources that a shard derives of both tables.
const OWED: &str = "SELECT b.n - coalesce(r.n, 0) FROM branches b
    LEFT JOIN (SELECT branch, count(*) AS n FROM receipts GROUP BY branch) r ON r.branch = b.id WHERE b.id = $1";
const BRANCHES: usize = 3;

/// Clients that pay into a few hot rows, and what they have been told.
pub struct Bank<'a> {
    stage: &'a Stage,
    rng: RefCell<StdRng>,
    receipts: Cell<usize>,
    acknowledged: RefCell<Vec<usize>>,
    refused: RefCell<Vec<usize>>,
    pub is_closed: Cell<bool>,
}

impl<'a> Bank<'a> {
    pub async fn open(stage: &'a Stage, seed: u64) -> Self {
        let tables = format!(
            "CREATE TABLE branches (id int PRIMARY KEY, n int); CREATE TABLE tellers (id int PRIMARY KEY, n int);
             CREATE TABLE receipts (branch int, id int, PRIMARY KEY (branch, id));
             INSERT INTO branches SELECT i, 0 FROM generate_series(1, {BRANCHES}) i;
             INSERT INTO tellers SELECT i, 0 FROM generate_series(1, 40) i;
             CREATE CACHE owed AS {OWED}; CREATE CACHE busiest AS SELECT id, n FROM tellers ORDER BY n DESC, id LIMIT 3"
        );
        stage.run(&tables).await;
        let jitter = Conditions { delay: MILLI, jitter: MILLI, ..Conditions::default() };
        stage.fleet.network.set_conditions(jitter);
        let (receipts, acknowledged, refused, is_closed) = Default::default();
        Self {
            stage,
            rng: StdRng::seed_from_u64(seed).into(),
            receipts,
            acknowledged,
            refused,
            is_closed,
        }
    }

    fn below(&self, limit: usize) -> usize {
        self.rng.borrow_mut().random_range(0..limit)
    }

    /// One client on each of `nodes`, until it is closed.
    pub async fn serve(&self, nodes: &[usize]) {
        let client = async |node: &usize| {
            while !self.is_closed.get() {
                if let Some(mut connection) = self.stage.fleet.connect(*node) {
                    while !self.is_closed.get()
                        && timeout(Duration::from_secs(20), self.visit(&mut connection)).await
                            == Ok(true)
                    {}
                }
                sleep(20 * MILLI).await;
            }
        };
        join_all(nodes.iter().map(client)).await;
    }

    /// Says whether it has gone through.
    async fn visit(&self, connection: &mut Connection) -> bool {
        let (branch, teller) = (1 + self.below(BRANCHES), 1 + self.below(40));
        if self.below(8) == 0 {
            let read = [(AUDIT, None), (OWED, Some(Value::Int(branch as i64)))];
            let (sql, key) = &read[self.below(2)];
            let Ok(answer) = connection.execute(sql, key.as_slice()).await else { return false };
            assert!(
                answer.rows[0].iter().all(|it| it.as_int() == Some(0)),
                "{:?} of {sql}",
                answer.rows
            );
            return true;
        }
        let id = self.receipts.replace(self.receipts.get() + 1);
        let script = format!(
            "BEGIN; UPDATE tellers SET n = n + 1 WHERE id = {teller};
             UPDATE branches SET n = n + 1 WHERE id = {branch}; INSERT INTO receipts VALUES ({branch}, {id}); COMMIT"
        );
        let told = run(connection, &script).await;
        match &told {
            Ok(_) => self.acknowledged.borrow_mut().push(id),
            Err(error) if error.starts_with(&SqlState::REFUSED.to_string()) => {
                self.refused.borrow_mut().push(id)
            }
            Err(_) => {}
        }
        told.is_ok()
    }

    /// Once all is well again. Returns how many payments were acknowledged, and how many were not.
    pub async fn audit(&self) -> (usize, usize) {
        let (acknowledged, refused) = (self.acknowledged.take(), self.refused.take());
        for (ids, count) in [(&acknowledged, acknowledged.len()), (&refused, 0)] {
            let found = format!(
                "SELECT count(*) FROM receipts WHERE id = ANY ('{{{}}}')",
                format!("{ids:?}").trim_matches(['[', ']'])
            );
            self.stage.expect(&found, &count.to_string()).await;
        }
        self.stage.run("UPDATE branches SET n = n; UPDATE tellers SET n = n").await;
        self.stage.expect(AUDIT, "0,0").await;
        for branch in 1..=BRANCHES {
            self.stage.expect(&OWED.replace("$1", &branch.to_string()), "0").await;
        }
        let busiest =
            |order| format!("SELECT id, n FROM tellers ORDER BY {order} DESC, id LIMIT 3");
        self.stage.expect(&busiest("n"), &self.stage.run(&busiest("n + 0")).await).await;
        self.stage.fleet.check_consistent().unwrap();
        (acknowledged.len(), self.receipts.get() - acknowledged.len())
    }
}

#[tokio::test(start_paused = true)]
async fn a_hot_row_is_written_across_shards_many_times_in_one_sync() {
    let stage = Stage::without_tables(Layout::default()).await;
    let (bank, sync) = (Bank::open(&stage, 1).await, 20 * MILLI);
    (0..3).for_each(|node| stage.fleet.slow_disk(node, sync));
    let close = async {
        sleep(100 * sync).await;
        bank.is_closed.set(true);
    };
    let nodes = [0, 1, 2].repeat(12);
    tokio::join!(biased; bank.serve(&nodes), close);
    // One at a time, each would take two syncs at least.
    let (paid, failed) = bank.audit().await;
    assert!(paid > 2 * 50 * BRANCHES && failed == 0, "{paid} payments, and {failed} have failed");
    assert_eq!(stage.total("tributary_transaction_retries_total"), 0);
}

#[tokio::test(start_paused = true)]
async fn lines_stay_whole_through_faults_splits_and_builds() {
    let seeds = std::env::var("SEEDS").map_or(12, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let nodes = [3, 5][seed as usize % 2];
        let stage = Stage::without_tables(Layout { nodes, shards: 3, ..Layout::default() }).await;
        let (bank, fleet) = (Bank::open(&stage, seed).await, &stage.fleet);
        let trouble = async {
            for _ in 0..4 {
                sleep(MILLI * (100 + bank.below(200) as u32)).await;
                let (node, other) = (bank.below(nodes), bank.below(nodes));
                let kind = bank.below(9);
                match kind {
                    0 => fleet.kill(node),
                    1 => fleet.cut_power(node),
                    2 => fleet.pause(node),
                    3 => fleet.network.isolate(&fleet.address(node)),
                    4 if node != other => {
                        fleet.network.cut_one_way(&fleet.address(node), &fleet.address(other))
                    }
                    5 => (0..nodes).for_each(|node| fleet.cut_power(node)),
                    6 => {
                        let (host, hot) = (fleet.node(node).unwrap().host, shard_of(&stage, 1));
                        _ = tributary_fleet::split(&host, host.address(), hot).await;
                    }
                    7 => _ = stage.try_on(node, "CREATE INDEX ON branches (n)").await,
                    _ => fleet.stop(node).await,
                }
                sleep(MILLI * bank.below(1500) as u32).await;
                fleet.network.heal();
                if kind == 2 {
                    fleet.resume(node);
                }
                (0..nodes).filter(|it| fleet.node(*it).is_none()).for_each(|it| fleet.boot(it));
                timeout(Duration::from_secs(60), fleet.until_healthy()).await.unwrap();
            }
            bank.is_closed.set(true);
        };
        let clients = Vec::from_iter((0..nodes).cycle().take(10));
        tokio::join!(biased; bank.serve(&clients), trouble);
        println!("seed {seed}");
        boot_all(fleet).await;
        assert!(bank.audit().await.0 > 20, "the faults of seed {seed} missed the load");
    }
}

fn shard_of(stage: &Stage, id: i64) -> ShardId {
    stage.fleet.membership().unwrap().shard_of(key::shard_hash(&Value::Int(id)))
}

fn leader_of(stage: &Stage, shard: ShardId) -> usize {
    let leader = stage.fleet.membership().unwrap().shard(shard).unwrap().replication.leader;
    stage.fleet.machine_of(leader.unwrap()).unwrap()
}

/// A transaction that is about to commit. It has added to the first branch, and its other shard does not hear its node.
/// With that node, and one that leads nothing either.
async fn half_cut_off(bug: Option<Bug>) -> (Stage, Connection, [usize; 2]) {
    let stage =
        Stage::without_tables(Layout { nodes: 5, shards: 2, bug, ..Layout::default() }).await;
    Bank::open(&stage, 0).await;
    let far = (1..).find(|id| shard_of(&stage, *id) != shard_of(&stage, 1)).unwrap();
    let (fleet, leaders) =
        (&stage.fleet, [1, far].map(|id| leader_of(&stage, shard_of(&stage, id))));
    let root = fleet.machine_of(fleet.membership().unwrap().sequencer().leader.unwrap());
    let idle = Vec::from_iter((0..5).filter(|it| !leaders.contains(it) && root != Some(*it)));
    stage.on(idle[1], &format!("BEGIN; {ADD}; ROLLBACK")).await;
    let script = format!("BEGIN; UPDATE tellers SET n = n + 1 WHERE id = {far}; {ADD}");
    let first = having_run(&stage, idle[0], &script).await;
    fleet.network.cut_one_way(&fleet.address(idle[0]), &fleet.address(leaders[1]));
    (stage, first, [idle[0], idle[1]])
}

async fn expect_counts(stage: &Stage, node: usize, expected: &str) -> Verdict {
    let counts = "SELECT (SELECT sum(n) FROM branches), (SELECT sum(n) FROM tellers)";
    expect(&Ok(stage.on(node, counts).await), expected)
}

#[tokio::test(start_paused = true)]
async fn a_follower_waits_for_the_next_attempt_of_a_commit_that_ran_out_of_time() {
    let story = async |bug| {
        let (stage, mut first, [_, node]) = half_cut_off(bug).await;
        let mut second = having_run(&stage, node, "BEGIN").await;
        let follow = async {
            expect(&timeout(50 * MILLI, run(&mut second, ADD)).await.unwrap(), "UPDATE 1")?;
            run(&mut second, "COMMIT").await
        };
        let (first, second) = tokio::join!(biased; run(&mut first, "COMMIT"), follow);
        expect(&first, "COMMIT").and(expect(&second, "COMMIT"))?;
        assert!(stage.total("tributary_transaction_retries_total") >= 2);
        expect_counts(&stage, node, "2,1").await
    };
    tell(Bug::FollowerOvertakes, story).await;
}

/// Kills `node` when its commit has prepared on one shard, and `meanwhile` has had time to.
async fn die_in_mid_commit<T>(
    stage: &Stage,
    (node, first): (usize, &mut Connection),
    meanwhile: impl Future<Output = T>,
) -> T {
    let kill = async {
        sleep(40 * MILLI).await;
        stage.fleet.kill(node);
    };
    tokio::join!(biased; run(first, "COMMIT"), meanwhile, kill).1
}

#[tokio::test(start_paused = true)]
async fn a_follower_does_not_commit_without_a_commit_that_is_lost() {
    let story = async |bug| {
        let (stage, mut first, [doomed, node]) = half_cut_off(bug).await;
        let (mut second, script) =
            (having_run(&stage, node, "BEGIN").await, format!("{ADD}; COMMIT"));
        let told = die_in_mid_commit(&stage, (doomed, &mut first), run(&mut second, &script)).await;
        expect(&told, "40001 in  COMMIT").and(expect_counts(&stage, node, "0,0").await)
    };
    tell(Bug::FollowerCommitsAlone, story).await;
}

#[tokio::test(start_paused = true)]
async fn the_rows_of_an_aborted_prepare_are_handed_on_no_more() {
    let story = async |bug| {
        let (stage, mut first, [doomed, node]) = half_cut_off(bug).await;
        let (mut second, cluster) =
            (having_run(&stage, node, "BEGIN").await, stage.fleet.node(node).unwrap().cluster);
        die_in_mid_commit(&stage, (doomed, &mut first), async {}).await;
        let since = cluster.newest().0;
        let has_aborted =
            |at| cluster.frame(Epoch(at)).unwrap().decisions.iter().any(|it| !it.committed);
        while !(since + 1..=cluster.newest().0).any(has_aborted) {
            sleep(MILLI).await;
        }
        sleep(10 * MILLI).await;
        expect(&run(&mut second, &format!("{ADD}; COMMIT")).await, "COMMIT")?;
        expect_counts(&stage, node, "1,0").await
    };
    tell(Bug::AbortedRowHandedOn, story).await;
}

/// A transaction counts in one table and rewrites another, whose keys are those of all the counters. Its node is killed at
/// one moment after another of its rounds. Returns the longest that a write of another counter took.
async fn longest_beside_a_large_write(kills: bool) -> Duration {
    let mut longest = Duration::ZERO;
    for (gateway, millis) in (0..3).flat_map(|node| [15, 30, 45, 60].map(|millis| (node, millis))) {
        let mut layout = Layout { shards: 6, ..Layout::default() };
        (layout.config.cluster.epochs.naming.round, layout.config.cluster.epochs.naming.whole) =
            (100, (100, 100));
        let stage = Stage::without_tables(layout).await;
        let tables = "CREATE TABLE counters (id int PRIMARY KEY, n int); CREATE TABLE bulk (id int PRIMARY KEY, n int);
            INSERT INTO counters SELECT i, 0 FROM generate_series(0, 40) i; INSERT INTO bulk SELECT i, 0 FROM generate_series(0, 600) i";
        stage.run(tables).await;
        (0..3).for_each(|node| stage.fleet.slow_disk(node, 4 * MILLI));
        let script =
            "BEGIN; UPDATE counters SET n = n + 1 WHERE id = 0 RETURNING n; UPDATE bulk SET n = 1";
        let mut large = having_run(&stage, gateway, script).await;
        let probe = async |id: usize| {
            let mut connection = stage.session((gateway + 1 + id % 2) % 3).await.unwrap();
            sleep(MILLI * millis).await;
            if kills && id == 1 {
                stage.fleet.kill(gateway);
            }
            let (start, add) = (
                Instant::now(),
                format!("UPDATE counters SET n = n + 1 WHERE id = {id} RETURNING n"),
            );
            while run(&mut connection, &add).await.is_err() {}
            start.elapsed()
        };
        let (_, times) =
            tokio::join!(biased; run(&mut large, "COMMIT"), join_all((1..=40).map(probe)));
        longest = times.into_iter().fold(longest, Duration::max);
    }
    longest
}

#[tokio::test(start_paused = true)]
async fn a_large_write_holds_up_no_row_that_only_has_a_key_of_another_tables() {
    let longest = longest_beside_a_large_write(false).await;
    assert!(longest < 50 * MILLI, "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn writes_do_not_wait_for_a_dead_nodes_prepares_until_it_is_called_down() {
    let longest = longest_beside_a_large_write(true).await;
    assert!(longest < 750 * MILLI, "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_lone_commit_across_shards_takes_about_one_epoch() {
    let stage = Stage::without_tables(Layout::default()).await;
    Bank::open(&stage, 0).await;
    let (cluster, mut connection) =
        (stage.fleet.node(0).unwrap().cluster, stage.session(0).await.unwrap());
    let (since, commits) = (cluster.newest().0, 50);
    for _ in 0..commits {
        run(&mut connection, "UPDATE tellers SET n = n + 1").await.unwrap();
    }
    let epochs = cluster.newest().0 - since;
    assert!(epochs < commits * 3 / 2, "{epochs} epochs");
}
