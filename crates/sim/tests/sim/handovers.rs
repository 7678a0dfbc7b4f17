//! A commit hands its rows on as soon as it is proposed. Each story has a trap in that, and also runs with the
//! planted bug that falls into it.
//!
//! The disks are slow, so a commit stays proposed for long enough to be taken over from.

use std::cell::Cell;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use tributary_epoch::ShardId;
use tributary_host::Bug;
use tributary_host::memory::Conditions;
use tributary_sim::{Connection, Layout};
use tributary_value::{Value, key};

use crate::stage::Stage;

const SYNC: Duration = Duration::from_millis(20);
const ADD: &str = "UPDATE counters SET n = n + 1 WHERE id = 1";

pub type Verdict<T = ()> = Result<T, String>;

async fn stage(shards: usize, bug: Option<Bug>) -> Stage {
    stage_with(Layout { shards, bug, ..Layout::default() }).await
}

async fn stage_with(layout: Layout) -> Stage {
    let (nodes, stage) = (0..layout.nodes, Stage::without_tables(layout).await);
    let tables = "CREATE TABLE counters (id int PRIMARY KEY, n int CHECK (n <> -1));
        CREATE TABLE orders (id int, nth int, PRIMARY KEY (id, nth));
        INSERT INTO counters VALUES (1, 0), (2, 0)";
    stage.run(tables).await;
    let delay = Duration::from_millis(1);
    stage.fleet.network.set_conditions(Conditions { delay, ..Conditions::default() });
    // So that no lock has to wait for its tenancy to be logged.
    for node in nodes.clone() {
        let locks =
            "BEGIN; SELECT FROM counters FOR SHARE; INSERT INTO orders VALUES (1, 0); ROLLBACK";
        stage.on(node, locks).await;
    }
    nodes.for_each(|node| stage.fleet.slow_disk(node, SYNC));
    stage
}

/// The last statement's first value if it has rows, and otherwise its tag.
pub async fn run(connection: &mut Connection, script: &str) -> Verdict<String> {
    let mut told = String::new();
    for sql in script.split(';') {
        let answer = connection.execute(sql, &[]).await;
        let answer = answer.map_err(|error| format!("{} in {sql}", error.state))?;
        told = match answer.rows.first() {
            Some(row) => row[0].as_int().expect("it is a number").to_string(),
            None => answer.tag.to_string(),
        };
    }
    Ok(told)
}

pub async fn having_run(stage: &Stage, node: usize, script: &str) -> Connection {
    let mut connection = stage.session(node).await.unwrap();
    run(&mut connection, script).await.unwrap();
    connection
}

/// `first` commits while `second` waits for it in its script. Returns what the two are told.
async fn meet(
    first: &mut Connection,
    second: &mut Connection,
    script: &str,
) -> [Verdict<String>; 2] {
    let commit = async {
        sleep(SYNC / 2).await;
        run(first, "COMMIT").await
    };
    tokio::join!(biased; commit, run(second, script)).into()
}

pub fn expect(told: &Verdict<String>, expected: &str) -> Verdict {
    match told {
        Ok(told) | Err(told) if told.starts_with(expected) => Ok(()),
        _ => Err(format!("{told:?} in place of {expected}")),
    }
}

pub async fn tell(bug: Bug, story: impl AsyncFn(Option<Bug>) -> Verdict) {
    story(None).await.unwrap();
    assert!(story(Some(bug)).await.is_err(), "{bug} goes unnoticed");
}

/// Clients on `nodes` each order and count, for as long as it `goes_on`. Every third also reads the two, which must
/// agree. Returns how many have committed.
async fn order(stage: &Stage, nodes: &[usize], goes_on: impl Fn() -> bool) -> Verdict<usize> {
    let count = Cell::new(0);
    let client = async |(id, node): (usize, &usize)| {
        let mut connection = stage.session(*node).await.unwrap();
        for nth in (1..).take_while(|_| goes_on()) {
            let insert = format!("INSERT INTO orders VALUES (1, {})", 100 * nth + id);
            expect(&run(&mut connection, &format!("BEGIN; {insert}; {ADD}")).await, "UPDATE 1")?;
            if (nth + id) % 30 == 0 {
                let compare = "SELECT n - (SELECT count(*) FROM orders) FROM counters WHERE id = 1";
                expect(&run(&mut connection, compare).await, "0")?;
            }
            run(&mut connection, "COMMIT").await?;
            count.update(|count| count + 1);
        }
        Verdict::Ok(())
    };
    try_join_all(nodes.iter().enumerate().map(client)).await?;
    Ok(count.get())
}

#[tokio::test(start_paused = true)]
async fn a_hot_row_passes_on_many_times_in_one_sync() {
    let stage = stage(1, None).await;
    let end = Instant::now() + 100 * SYNC;
    let count = order(&stage, &[0, 1, 2].repeat(8), || Instant::now() < end).await.unwrap();
    assert!(count > 150 && stage.total("tributary_takeovers_total") > 100, "{count} commits");
    stage.expect("SELECT n FROM counters WHERE id = 1", &count.to_string()).await;
}

#[tokio::test(start_paused = true)]
async fn a_read_after_a_takeover_shows_all_of_the_earlier_commit() {
    let reads = [
        "SELECT n * 10 + (SELECT count(*) FROM orders) FROM counters WHERE id = 1",
        "UPDATE counters SET n = 20 + (SELECT count(*) FROM orders) WHERE id = 2 RETURNING n",
        "INSERT INTO orders SELECT 2, 20 + count(*) FROM orders RETURNING nth",
    ];
    for read in reads {
        let story = async |bug| {
            let stage = stage(1, bug).await;
            let mut first =
                having_run(&stage, 0, &format!("BEGIN; {ADD}; INSERT INTO orders VALUES (1, 1)"))
                    .await;
            let mut second = having_run(&stage, 1, "BEGIN").await;
            let [_, told] = meet(&mut first, &mut second, &format!("{ADD}; {read}")).await;
            expect(&told, "21")?;
            run(&mut second, "COMMIT").await.map(drop)
        };
        tell(Bug::HandedRowShown, story).await;
    }
}

/// Whatever is not an `UPDATE 1` that would have been one before, too, waits for the earlier commit to settle.
#[tokio::test(start_paused = true)]
async fn a_filter_a_check_and_an_overflow_are_judged_on_the_row_that_is_handed_on() {
    for (earlier, later, told) in [
        ("n = 5", "n = n + 1 WHERE id = 1 AND n = 0", "UPDATE 0"),
        ("n = 5", "n = n - 6 WHERE id = 1", "23514"),
        ("n = 2147483647", "n = n + 1 WHERE id = 1", "22003"),
        ("n = 5", "n = n - 1 WHERE id = 1", "UPDATE 1"),
    ] {
        let stage = stage(1, None).await;
        let earlier = format!("BEGIN; UPDATE counters SET {earlier} WHERE id = 1");
        let mut first = having_run(&stage, 0, &earlier).await;
        let mut second = having_run(&stage, 1, "BEGIN").await;
        let mut onlooker = stage.session(2).await.unwrap();
        let commit = async {
            sleep(SYNC / 2).await;
            run(&mut first, "COMMIT").await.unwrap();
        };
        let update = async {
            expect(&run(&mut second, &format!("UPDATE counters SET {later}")).await, told).unwrap();
            let shown = run(&mut onlooker, "SELECT n FROM counters WHERE id = 1").await.unwrap();
            assert_eq!(shown == "0", told == "UPDATE 1", "{later}");
        };
        tokio::join!(biased; commit, update);
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_deletes_the_row_or_may_fail_hands_nothing_on() {
    let deleting = format!("BEGIN; {ADD}; DELETE FROM counters WHERE id = 1");
    let replacing = format!("{deleting}; INSERT INTO counters VALUES (1, 7); {ADD}");
    let outdated =
        format!("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT n FROM counters WHERE id = 2; {ADD}");
    for (earlier, ended, told) in [
        (deleting, "COMMIT", "UPDATE 0"),
        (replacing, "COMMIT", "UPDATE 0"),
        (outdated, "40001", "UPDATE 1"),
    ] {
        let story = async |bug| {
            let stage = stage(1, bug).await;
            let mut first = having_run(&stage, 0, &earlier).await;
            stage.run("UPDATE counters SET n = 9 WHERE id = 2").await;
            let mut second = having_run(&stage, 1, "BEGIN").await;
            let [commit, update] = meet(&mut first, &mut second, ADD).await;
            expect(&commit, ended).and(expect(&update, told))?;
            run(&mut second, "COMMIT").await.map(drop)
        };
        tell(Bug::OnlySwapsScreened, story).await;
    }
}

/// A prepare locks all rows that share a first key, so it can be in the way of a commit that has its rows' own locks.
#[tokio::test(start_paused = true)]
async fn a_commit_that_will_meet_a_prepare_is_not_overtaken() {
    let story = async |bug| {
        let stage = stage(2, bug).await;
        let membership = stage.fleet.membership().unwrap();
        let shard_of = |id| membership.shard_of(key::shard_hash(&Value::Int(id)));
        let find = |is_near| (2..).find(|id| (shard_of(*id) == shard_of(1)) == is_near).unwrap();
        let (near, far) = (find(true), find(false));
        let earlier = format!("BEGIN; {ADD}; INSERT INTO orders VALUES ({near}, 1)");
        let mut first = having_run(&stage, 0, &earlier).await;
        let mut second = having_run(&stage, 1, "BEGIN").await;
        let (spanning, later) = (
            format!("INSERT INTO orders VALUES ({near}, 2), ({far}, 2)"),
            format!("{ADD}; COMMIT"),
        );
        let (_, told) =
            tokio::join!(biased; stage.on(2, &spanning), meet(&mut first, &mut second, &later));
        told.iter().try_for_each(|told| expect(told, "COMMIT"))?;
        stage.expect("SELECT n FROM counters WHERE id = 1", "2").await;
        Ok(())
    };
    tell(Bug::HandedOnPastPrepare, story).await;
}

/// The machines of the only shard's replicas, its leader first, and then the others.
fn by_role(stage: &Stage) -> Vec<usize> {
    let (membership, mut machines) = (stage.fleet.membership().unwrap(), stage.fleet.members());
    let shard = &membership.shard(ShardId(1)).unwrap().replication;
    machines.sort_by_key(|machine| {
        let id = stage.fleet.node(*machine).unwrap().cluster.node_id();
        (shard.leader != Some(id), !shard.replicas.contains(&id))
    });
    machines
}

/// `second` takes the row over from a commit that no follower gets. Then the leader dies, and `second` goes on with `next`.
async fn lose_a_commit(
    stage: &Stage,
    [first, second]: [usize; 2],
    next: &str,
) -> [Verdict<String>; 2] {
    let (fleet, roles) = (&stage.fleet, by_role(stage));
    let mut first = having_run(stage, first, &format!("BEGIN; {ADD}")).await;
    let mut second = having_run(stage, second, "BEGIN").await;
    let commit = async {
        sleep(SYNC / 2).await;
        fleet
            .network
            .partition(&[fleet.address(roles[0])], &[1, 2].map(|at| fleet.address(roles[at])));
        run(&mut first, "COMMIT").await
    };
    let go_on = async {
        expect(&run(&mut second, ADD).await, "UPDATE 1").unwrap();
        fleet.kill(roles[0]);
        run(&mut second, next).await
    };
    tokio::join!(biased; commit, go_on).into()
}

/// Both claim the row, and the first commit is proposed again.
#[tokio::test(start_paused = true)]
async fn a_new_leader_keeps_a_rows_holders_in_their_order() {
    for (next, told) in [("COMMIT", "COMMIT"), ("SELECT n FROM counters WHERE id = 1", "2")] {
        let story = async |bug| {
            for millis in [1, 60, 120, 180] {
                let stage =
                    stage_with(Layout { nodes: 5, shards: 1, bug, ..Layout::default() }).await;
                let (fleet, roles) = (&stage.fleet, by_role(&stage));
                let slow =
                    Conditions { delay: Duration::from_millis(millis), ..Conditions::default() };
                for heir in &roles[1..3] {
                    fleet.network.set_link_conditions(
                        &fleet.address(roles[3]),
                        &fleet.address(*heir),
                        slow,
                    );
                }
                let [first, second] = lose_a_commit(&stage, [roles[3], roles[4]], next).await;
                expect(&first, "COMMIT").and(expect(&second, told))?;
            }
            Ok(())
        };
        tell(Bug::RanksNotClaimed, story).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_transaction_fails_when_the_leader_hands_over() {
    for round in 0..6 {
        let (stage, is_over) = (stage(1, None).await, Cell::new(false));
        let roles = by_role(&stage);
        let leave = async {
            sleep(Duration::from_millis(300 + 7 * round)).await;
            stage.fleet.stop(roles[0]).await;
            sleep(Duration::from_secs(1)).await;
            is_over.set(true);
        };
        let others = roles[1..].repeat(4);
        let (count, ()) = tokio::join!(biased; order(&stage, &others, || !is_over.get()), leave);
        let sum = stage.on(roles[1], "SELECT n FROM counters WHERE id = 1").await;
        assert_eq!(sum, count.unwrap().to_string());
    }
}

#[tokio::test(start_paused = true)]
async fn a_split_keeps_a_rows_holders_in_their_order() {
    let (stage, is_over) = (stage(1, None).await, Cell::new(false));
    let split = async {
        let host = stage.fleet.node(0).unwrap().host;
        for _ in 0..4 {
            sleep(Duration::from_millis(300)).await;
            let hot = stage.fleet.membership().unwrap().shard_of(key::shard_hash(&Value::Int(1)));
            tributary_fleet::split(&host, host.address(), hot).await.unwrap();
        }
        is_over.set(true);
    };
    let nodes = [0, 1, 2].repeat(3);
    let (count, ()) = tokio::join!(biased; order(&stage, &nodes, || !is_over.get()), split);
    stage.expect("SELECT n FROM counters WHERE id = 1", &count.unwrap().to_string()).await;
}

/// The commit's own node dies too.
#[tokio::test(start_paused = true)]
async fn a_row_that_was_handed_on_by_a_commit_that_is_lost_is_neither_shown_nor_stored() {
    for next in ["SELECT n FROM counters WHERE id = 1", "COMMIT"] {
        let stage = stage_with(Layout { nodes: 5, shards: 1, ..Layout::default() }).await;
        let roles = by_role(&stage);
        let [_, told] = lose_a_commit(&stage, [roles[0], roles[4]], next).await;
        expect(&told, "40001").unwrap();
        assert_eq!(stage.on(roles[4], "SELECT n FROM counters WHERE id = 1").await, "0");
    }
}
