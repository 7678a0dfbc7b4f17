//! Old and empty disks under most of the sequencer's voters, which are a minority of every shard.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::NodeId;
use tributary_host::Address;
use tributary_sim::{Disk, Fleet, Layout};
use tributary_value::{SqlResult, SqlState};

use crate::lines::Bank;
use crate::stage::Stage;

const LONG: Duration = Duration::from_secs(60);
const BY_AUTHOR: &str = "SELECT count(*) FROM threads WHERE author =";
const ACCOUNTS: usize = 16;

/// Three voters that are a minority of every shard, with the leader among them if that can be.
struct Cast {
    losers: Vec<usize>,
    other_voters: Vec<usize>,
    /// Those that have a replica of a shard, and none of the sequencer.
    witnesses: Vec<usize>,
    /// Not a loser.
    client: usize,
}

async fn cast(nodes: usize, shards: usize) -> (Stage, Cast) {
    cast_leader(nodes, shards, true).await
}

async fn cast_leader(nodes: usize, shards: usize, does_lose: bool) -> (Stage, Cast) {
    let stage = Stage::with(Layout { nodes, shards, ..Layout::default() }).await;
    let (fleet, membership) = (&stage.fleet, stage.fleet.membership().unwrap());
    let machines =
        |ids: &[NodeId]| Vec::from_iter(ids.iter().map(|id| fleet.machine_of(*id).unwrap()));
    let voters = machines(&membership.sequencer().replicas);
    let holders: Vec<_> =
        membership.shards().map(|it| machines(&it.replication.replicas)).collect();
    let pick = |bits: usize| (0..5).filter(|at| bits >> at & 1 == 1).map(|at| voters[at]).collect();
    let is_minority = |three: &Vec<usize>| {
        three.len() == 3
            && holders.iter().all(|it| it.iter().filter(|it| three.contains(it)).count() < 2)
    };
    let leader = fleet.machine_of(membership.sequencer().leader.unwrap()).unwrap();
    let minorities = (0..32).map(pick).filter(is_minority);
    let losers = minorities.max_by_key(|it| it.contains(&leader) == does_lose).unwrap();
    let other_voters = voters.iter().copied().filter(|it| !losers.contains(it)).collect();
    let witnesses = holders.concat().into_iter().filter(|it| !voters.contains(it)).collect();
    let client = (0..nodes).rfind(|it| !losers.contains(it)).unwrap();
    (stage, Cast { losers, other_voters, witnesses, client })
}

fn addresses(fleet: &Fleet, nodes: &[usize]) -> Vec<Address> {
    nodes.iter().map(|node| fleet.address(*node)).collect()
}

impl Cast {
    /// Returns copies of the losers' disks. The other voters miss what the sequencer logs next.
    async fn part_voters(&self, fleet: &Fleet) -> Vec<Disk> {
        let disks = self.losers.iter().map(|node| fleet.copy_disk(*node)).collect();
        let sides = [&self.losers, &self.other_voters].map(|side| addresses(fleet, side));
        // If all nodes are voters, the shards could take no writes meanwhile.
        if fleet.members().len() > 5 {
            fleet.network.partition(&sides[0], &sides[1]);
        }
        sleep(Duration::from_secs(4)).await;
        disks
    }

    /// Leaves the losers, and with a power cut all the nodes, to be booted.
    fn lose(&self, fleet: &Fleet, disks: Vec<Disk>, is_power_cut: bool) {
        fleet.members().into_iter().filter(|_| is_power_cut).for_each(|it| fleet.cut_power(it));
        self.losers.iter().zip(disks).for_each(|(node, disk)| fleet.swap_disk(*node, disk));
        fleet.network.heal();
    }
}

pub async fn boot_all(fleet: &Fleet) {
    fleet.members().into_iter().for_each(|node| fleet.boot(node));
    let healthy = timeout(LONG, fleet.until_healthy()).await;
    assert!(healthy.is_ok(), "{:?} {:?}", fleet.ailment(), fleet.network.failures());
}

/// Tables, roles, caches, rows and numbers of a sequence that only the lost entries had.
async fn write_what_will_be_forgotten(stage: &Stage, node: usize) {
    let ddl = format!(
        "CREATE TABLE orders (id serial PRIMARY KEY, n int); CREATE ROLE clerk;
         CREATE VIEW large AS SELECT n FROM orders WHERE n > 10; CREATE CACHE c AS {BY_AUTHOR} $1"
    );
    stage.on(node, &ddl).await;
    for n in 1..=20 {
        stage.on(node, &format!("INSERT INTO orders (n) VALUES ({n})")).await;
    }
    stage.on(node, "INSERT INTO threads SELECT i, i % 2, 0 FROM generate_series(1, 40) i").await;
    assert_eq!(stage.on(node, &format!("{BY_AUTHOR} 1")).await, "20");
}

/// Every statement carries the token of the last one before the fault.
async fn expect_nothing_forgotten(stage: &Stage) {
    for node in stage.fleet.members() {
        stage.on(node, "INSERT INTO orders (n) VALUES (0)").await;
    }
    stage.run("INSERT INTO threads VALUES (41, 1, 0); DROP ROLE clerk").await;
    stage.expect("SELECT sum(n) FROM orders", "210").await;
    stage.expect("SELECT count(*) FROM large", "10").await;
    stage.expect(&format!("{BY_AUTHOR} 1"), "21").await;
    stage.fleet.check_consistent().unwrap();
}

async fn forget(are_empty: bool, is_power_cut: bool) {
    for (nodes, shards) in [(5, 1), (8, 2), (12, 3)] {
        let (stage, cast) = cast(nodes, shards).await;
        let mut disks = cast.part_voters(&stage.fleet).await;
        write_what_will_be_forgotten(&stage, cast.client).await;
        if are_empty {
            disks.fill_with(Disk::default);
        }
        cast.lose(&stage.fleet, disks, is_power_cut);
        boot_all(&stage.fleet).await;
        expect_nothing_forgotten(&stage).await;

        stage.fleet.members().into_iter().for_each(|node| stage.fleet.cut_power(node));
        boot_all(&stage.fleet).await;
        stage.expect("SELECT count(*) FROM orders", &(20 + nodes).to_string()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_stayed_up_make_up_for_old_disks() {
    forget(false, false).await;
}

#[tokio::test(start_paused = true)]
async fn nodes_that_stayed_up_make_up_for_empty_disks() {
    forget(true, false).await;
}

#[tokio::test(start_paused = true)]
async fn nodes_that_lost_power_too_make_up_for_old_disks() {
    forget(false, true).await;
}

#[tokio::test(start_paused = true)]
async fn nodes_that_lost_power_too_make_up_for_empty_disks() {
    forget(true, true).await;
}

#[tokio::test(start_paused = true)]
async fn a_sequencer_that_has_lost_every_disk_is_founded_again() {
    for is_power_cut in [false, true] {
        let stage = Stage::with(Layout { nodes: 12, shards: 1, ..Layout::default() }).await;
        let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("drainer"));
        let machines =
            |ids: &[NodeId]| ids.iter().map(|id| fleet.machine_of(*id).unwrap()).collect();
        let cast = || {
            let membership = fleet.membership().unwrap();
            let holders = &membership.shards().next().unwrap().replication.replicas;
            let (holders, losers): (Vec<_>, Vec<_>) =
                (machines(holders), machines(&membership.sequencer().replicas));
            let shared = Vec::from_iter(holders.into_iter().filter(|it| losers.contains(it)));
            (Cast { losers, other_voters: Vec::new(), witnesses: Vec::new(), client: 11 }, shared)
        };
        // Until the voters are a minority of the shard.
        while let [_, shared, ..] = cast().1[..] {
            let id = fleet.node(shared).unwrap().cluster.node_id();
            tributary_fleet::drain(&operator, &fleet.address(11), id).await.unwrap();
        }
        let (cast, _) = cast();
        write_what_will_be_forgotten(&stage, cast.client).await;
        cast.lose(fleet, (0..5).map(|_| Disk::default()).collect(), is_power_cut);
        boot_all(fleet).await;
        expect_nothing_forgotten(&stage).await;
    }
}

/// The runbook's way, on whatever machines can be given those names.
#[tokio::test(start_paused = true)]
async fn three_dead_voters_are_named_and_then_replaced_by_empty_nodes() {
    for is_power_cut in [false, true] {
        let (stage, cast) = cast(8, 2).await;
        let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("mender"));
        write_what_will_be_forgotten(&stage, cast.client).await;
        cast.lose(fleet, (0..3).map(|_| Disk::default()).collect(), is_power_cut);
        (0..8).filter(|node| !cast.losers.contains(node)).for_each(|node| fleet.boot(node));
        sleep(2 * LONG).await;
        let asked = fleet.address(cast.client);
        let inquiry = fleet.resume_service(cast.client).await.unwrap();
        let advice = inquiry.waiting[&asked].last().unwrap();
        let is_named = |node: &Address| advice.contains(node.as_str());
        assert!(addresses(fleet, &cast.losers).iter().all(is_named), "{inquiry:?}");

        boot_all(fleet).await;
        expect_nothing_forgotten(&stage).await;
        for node in cast.losers {
            let id = fleet.node(node).unwrap().cluster.node_id();
            tributary_fleet::drain(&operator, &asked, id).await.unwrap();
        }
    }
}

/// Moves one unit between accounts in a single write, which also leaves a receipt.
async fn transfer(stage: &Stage, node: usize, id: usize) -> bool {
    let Some(mut connection) = stage.fleet.connect(node) else { return false };
    let (from, to) = (id % ACCOUNTS, (id * 7 + 3) % ACCOUNTS);
    let script = format!(
        "BEGIN; UPDATE threads SET score = score - 1 WHERE id = {from};
         UPDATE threads SET score = score + 1 WHERE id = {to}; INSERT INTO votes VALUES ({id}, {to}); COMMIT"
    );
    let run = async {
        for sql in script.split(';') {
            connection.execute(sql, &[]).await.ok()?;
        }
        Some(())
    };
    timeout(Duration::from_secs(1), run).await.is_ok_and(|it| it.is_some())
}

/// The fault comes at one moment after another of a stream of writes across shards. One shard's disks
/// are slow, so that it lacks outcomes which the others have logged.
#[tokio::test(start_paused = true)]
async fn writes_across_shards_stay_whole_whenever_the_disks_go() {
    for round in 0..12 {
        let (stage, cast) = cast(8, 2).await;
        let (fleet, last) = (&stage.fleet, ACCOUNTS - 1);
        stage
            .run(&format!("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(0, {last}) i"))
            .await;
        let disks = cast.part_voters(fleet).await;
        cast.witnesses.iter().for_each(|node| fleet.slow_disk(*node, Duration::from_millis(7)));
        let (acknowledged, is_over) = (RefCell::new(Vec::new()), Cell::new(false));
        let write = async |first: usize| {
            for id in (first..).step_by(4).take_while(|_| !is_over.get()) {
                if transfer(&stage, cast.client, id).await {
                    acknowledged.borrow_mut().push(id.to_string());
                }
            }
        };
        let fail = async {
            sleep(Duration::from_millis(500 + 5 * round)).await;
            is_over.set(true);
            cast.lose(fleet, disks, round % 3 > 0);
        };
        join(join_all((0..4).map(write)), fail).await;
        boot_all(fleet).await;

        let ids = acknowledged.take();
        assert!(ids.len() > 10, "the fault missed the load");
        let receipts = format!("SELECT count(*) FROM votes WHERE thread IN ({})", ids.join(","));
        stage.expect(&receipts, &ids.len().to_string()).await;
        let owed = format!(
            "SELECT count(*) FROM threads t WHERE score <>
             (SELECT count(*) FROM votes WHERE voter = t.id) - (SELECT count(*) FROM votes WHERE thread % {ACCOUNTS} = t.id)"
        );
        stage.expect(&owed, "0").await;
        stage.run("UPDATE threads SET score = 0").await;
    }
}

/// The same for writes of a few hot rows, whose prepares follow each other.
#[tokio::test(start_paused = true)]
async fn lines_stay_whole_whenever_the_disks_go() {
    for round in 0..12 {
        let (stage, cast) = cast(8, 2).await;
        let (fleet, bank) = (&stage.fleet, Bank::open(&stage, round).await);
        let disks = cast.part_voters(fleet).await;
        cast.witnesses.iter().for_each(|node| fleet.slow_disk(*node, Duration::from_millis(7)));
        let fail = async {
            sleep(Duration::from_millis(500 + 5 * round)).await;
            bank.is_closed.set(true);
            cast.lose(fleet, disks, round % 3 > 0);
        };
        join(bank.serve(&[cast.client; 16]), fail).await;
        boot_all(fleet).await;
        assert!(bank.audit().await.0 > 10, "the fault missed the load");
    }
}

/// The old disks end just after an epoch that commits a write across shards, and its rows are written
/// again later. The reader has missed the last epoch, and can get it only as a state from the losers.
#[tokio::test(start_paused = true)]
async fn a_read_during_a_rebuild_does_not_repeat_a_write_that_the_old_disks_end_on() {
    const SUM: &str = "SELECT sum(score) FROM threads";
    let (stage, cast) = cast(12, 3).await;
    let fleet = &stage.fleet;
    let is_idle = |node: &usize| {
        [&cast.losers, &cast.other_voters, &cast.witnesses].iter().all(|it| !it.contains(node))
    };
    let (reader, writer) = ((0..12).find(is_idle).unwrap(), cast.witnesses[0]);
    stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(1, 40) i").await;
    stage.run(&format!("CREATE CACHE total AS {SUM}")).await;
    cast.part_voters(fleet).await;
    cast.witnesses.iter().for_each(|node| fleet.slow_disk(*node, Duration::from_millis(100)));
    let cluster = fleet.node(writer).unwrap().cluster.clone();
    let shard = fleet.membership().unwrap().shards().next().unwrap().id;
    let copy_when_committed = async {
        while cluster.moment(shard, cluster.newest()).unwrap().committed.is_empty() {
            cluster.wait_epoch(cluster.newest().next()).await;
        }
        cast.losers.iter().map(|node| fleet.copy_disk(*node)).collect()
    };
    let (_, disks) =
        join(stage.on(writer, "UPDATE threads SET score = 1"), copy_when_committed).await;
    stage.on(writer, "UPDATE threads SET score = 5").await;
    sleep(Duration::from_secs(1)).await;
    fleet.network.isolate(&fleet.address(reader));
    stage.on(writer, "INSERT INTO users VALUES (1, 'missed')").await;

    cast.lose(fleet, disks, false);
    let stayed = Vec::from_iter((0..12).filter(|it| *it != reader && !cast.losers.contains(it)));
    fleet.network.partition(&[fleet.address(reader)], &addresses(fleet, &stayed));
    // The rebuild waits for an entry in each shard's log.
    cast.witnesses.iter().for_each(|node| fleet.slow_disk(*node, Duration::from_secs(2)));
    cast.losers.iter().for_each(|node| fleet.boot(*node));
    let (basis, cluster) = (cluster.newest(), fleet.node(reader).unwrap().cluster.clone());
    timeout(LONG, cluster.wait_epoch(basis)).await.unwrap();
    fleet.network.heal();
    stage.forget_epoch();
    for sql in [SUM, "SELECT sum(score + 0) FROM threads"] {
        let sum = stage.on(reader, &format!("SET tributary.max_staleness = '1h'; {sql}")).await;
        assert_eq!(sum, "200", "{sql}");
    }
    assert_eq!(cluster.newest(), basis, "the reads missed the rebuild");
    cast.witnesses.iter().for_each(|node| fleet.slow_disk(*node, Duration::ZERO));
    boot_all(fleet).await;
    stage.expect(SUM, "200").await;
}

/// Every disk but the losers' stalls, so that only they hold the entry that commits the write.
#[tokio::test(start_paused = true)]
async fn a_write_is_kept_although_only_the_lost_disks_knew_that_it_had_committed() {
    let (stage, cast) = cast(8, 2).await;
    let fleet = &stage.fleet;
    let disks = cast.losers.iter().map(|node| fleet.copy_disk(*node)).collect();
    for id in 0..40 {
        stage.run(&format!("INSERT INTO users VALUES ({id}, 'before')")).await;
    }
    let others = Vec::from_iter((0..8).filter(|node| !cast.losers.contains(node)));
    let set_latency =
        |millis| others.iter().for_each(|it| fleet.slow_disk(*it, Duration::from_millis(millis)));
    sleep(Duration::from_secs(1)).await;
    set_latency(50);
    stage.on(cast.client, "UPDATE users SET name = 'after'").await;
    cast.lose(fleet, disks, true);
    set_latency(0);
    boot_all(fleet).await;
    stage.expect("SELECT count(*) FROM users WHERE name = 'after'", "40").await;
}

/// Answers a write across shards, and cuts the power before the disks of any but the losers and
/// the `quick` node have its outcome. The losers' disks go back by just those few entries.
async fn lose_a_decision(
    (stage, cast): (&Stage, &Cast),
    (quick, latency): (Option<usize>, u64),
    script: &str,
) -> SqlResult<String> {
    let fleet = &stage.fleet;
    stage.run("INSERT INTO users SELECT i, 'before' FROM generate_series(1, 40) i").await;
    let slow = Vec::from_iter((0..8).filter(|it| !cast.losers.contains(it) && quick != Some(*it)));
    let set_latency =
        |millis| slow.iter().for_each(|it| fleet.slow_disk(*it, Duration::from_millis(millis)));
    sleep(Duration::from_secs(1)).await;
    let disks = cast.losers.iter().map(|node| fleet.copy_disk(*node)).collect();
    set_latency(latency);
    let answer = stage.try_on(cast.client, script).await;
    sleep(Duration::from_millis(10)).await;
    cast.lose(fleet, disks, true);
    set_latency(0);
    answer
}

#[tokio::test(start_paused = true)]
async fn a_write_is_kept_although_nothing_shows_that_its_decision_was_lost() {
    let (stage, cast) = cast(8, 2).await;
    lose_a_decision((&stage, &cast), (None, 50), "UPDATE users SET name = 'after'").await.unwrap();
    boot_all(&stage.fleet).await;
    stage.expect("SELECT count(*) FROM users WHERE name = 'after'", "40").await;
}

#[tokio::test(start_paused = true)]
async fn a_migration_is_kept_although_the_disks_go_as_it_is_acknowledged() {
    let (stage, cast) = cast(8, 2).await;
    let script =
        "BEGIN; ALTER TABLE users ADD age int; UPDATE users SET name = 'after', age = 1; COMMIT";
    lose_a_decision((&stage, &cast), (None, 50), script).await.unwrap();
    boot_all(&stage.fleet).await;
    stage.expect("SELECT sum(age) FROM users WHERE name = 'after'", "40").await;
}

#[tokio::test(start_paused = true)]
async fn a_write_stays_whole_although_the_only_node_that_logged_its_outcome_comes_late() {
    for witness in 0..cast(8, 2).await.1.witnesses.len() {
        let (stage, cast) = cast(8, 2).await;
        let (fleet, late) = (&stage.fleet, cast.witnesses[witness]);
        lose_a_decision((&stage, &cast), (Some(late), 50), "UPDATE users SET name = 'after'")
            .await
            .unwrap();
        (0..8).filter(|node| *node != late).for_each(|node| fleet.boot(node));
        sleep(LONG).await;
        assert!(fleet.node(cast.losers[0]).is_some(), "the sequencer cannot wait for every node");
        boot_all(fleet).await;
        stage.expect("SELECT count(*) FROM users WHERE name = 'after'", "40").await;
    }
}

/// The numbers of the lost epochs are used again while the write is held.
#[tokio::test(start_paused = true)]
async fn a_token_is_honoured_while_a_shard_of_its_write_is_missing() {
    let (stage, cast) = cast(8, 2).await;
    let (fleet, late) = (&stage.fleet, cast.witnesses[0]);
    lose_a_decision((&stage, &cast), (None, 50), "UPDATE users SET name = 'after'").await.unwrap();
    (0..8).filter(|node| *node != late).for_each(|node| fleet.boot(node));
    sleep(Duration::from_secs(10)).await;
    for id in 1..=10 {
        let sql = format!("SELECT name FROM users WHERE id = {id}");
        let name = stage.try_on(cast.losers[0], &sql).await;
        assert!(
            name.is_err() || name.is_ok_and(|it| it == "after"),
            "a client missed its own write"
        );
    }
}

/// Unlike the stage's own, this token is the very text that the writer was given.
#[tokio::test(start_paused = true)]
async fn only_a_token_of_a_lost_epoch_waits_for_the_missing_shard() {
    const NAMES: &str = "SELECT max(name) FROM users";
    let (stage, cast) = cast(8, 2).await;
    let (fleet, late, node) = (&stage.fleet, cast.witnesses[0], cast.losers[0]);
    let script = "UPDATE users SET name = 'after'; SHOW tributary.token";
    let lost = lose_a_decision((&stage, &cast), (None, 50), script).await.unwrap();
    stage.forget_epoch();
    (0..8).filter(|node| *node != late).for_each(|node| fleet.boot(node));
    sleep(Duration::from_secs(10)).await;
    let with = async |token: &str, sql: &str| {
        let mut connection = fleet.connect(node).unwrap();
        connection.execute("SET statement_timeout = 500", &[]).await?;
        connection.execute(&format!("SET tributary.token = '{token}'"), &[]).await?;
        let answer = connection.execute(sql, &[]).await?;
        SqlResult::Ok(answer.rows[0][0].as_str().unwrap().to_owned())
    };
    let new = stage.on(node, "CREATE ROLE clerk; SHOW tributary.token").await;
    let passed_on = with(&lost, "SHOW tributary.token").await.unwrap_or(lost.clone());
    let mut answered = 0;
    for id in 1..=10 {
        let sql = format!("SELECT name FROM users WHERE id = {id}");
        for token in [&lost, &passed_on] {
            assert_eq!(with(token, &sql).await.map_err(|it| it.state), Err(SqlState::REFUSED));
        }
        answered += usize::from(with(&new, &sql).await.is_ok());
    }
    assert!(answered > 0);
    boot_all(fleet).await;
    // No node knows of its epoch, so it is like a token from before a rollback.
    assert_eq!(with(&lost, NAMES).await.unwrap_err().state, SqlState::INVALID_PARAMETER_VALUE);
    assert_eq!(with(&new, NAMES).await.unwrap(), "after");
}

#[tokio::test(start_paused = true)]
async fn a_token_outlives_a_rebuild_that_made_up_for_its_epoch() {
    for is_power_cut in [false, true] {
        let (stage, cast) = cast(8, 2).await;
        let disks = cast.part_voters(&stage.fleet).await;
        write_what_will_be_forgotten(&stage, cast.client).await;
        let token = stage.on(cast.client, "SHOW tributary.token").await;
        cast.lose(&stage.fleet, disks, is_power_cut);
        boot_all(&stage.fleet).await;
        let script = format!("SET tributary.token = '{token}'; SELECT sum(n) FROM orders");
        stage.expect(&script, "210").await;
    }
}

#[tokio::test(start_paused = true)]
async fn lone_ddl_is_kept_although_the_disks_go_as_it_is_acknowledged() {
    for (ddl, proof) in [
        ("CREATE ROLE clerk", "DROP ROLE clerk"),
        ("CREATE TABLE orders (id int PRIMARY KEY)", "DROP TABLE orders"),
        ("BEGIN; CREATE VIEW v AS SELECT id FROM users; COMMIT", "DROP VIEW v"),
    ] {
        let (stage, cast) = cast(8, 2).await;
        lose_a_decision((&stage, &cast), (None, 400), ddl).await.unwrap();
        boot_all(&stage.fleet).await;
        stage.forget_epoch();
        stage.run(proof).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_number_is_drawn_twice_although_the_disks_go_as_it_is_drawn() {
    let (stage, cast) = cast(8, 2).await;
    stage.run("CREATE SEQUENCE s").await;
    let first = lose_a_decision((&stage, &cast), (None, 400), "SELECT nextval('s')").await.unwrap();
    boot_all(&stage.fleet).await;
    stage.forget_epoch();
    assert_ne!(stage.run("SELECT nextval('s')").await, first);
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_does_not_use_up_a_small_sequence() {
    let (stage, cast) = cast(8, 2).await;
    stage.run("CREATE TABLE small (id smallserial PRIMARY KEY, n int)").await;
    stage.run("ALTER SEQUENCE small_id_seq RESTART WITH 32000").await;
    let disks = cast.part_voters(&stage.fleet).await;
    for n in 0..5 {
        stage.on(cast.client, &format!("INSERT INTO small (n) VALUES ({n})")).await;
    }
    cast.lose(&stage.fleet, disks, true);
    boot_all(&stage.fleet).await;
    stage.run("INSERT INTO small (n) VALUES (5)").await;
}

/// The write's time runs out before its shards have answered, or just as they do.
#[tokio::test(start_paused = true)]
async fn a_write_that_was_refused_stays_so_although_its_decision_is_lost() {
    for timeout in (260..=500).step_by(40) {
        let (stage, cast) = cast(8, 2).await;
        let script = format!("SET statement_timeout = {timeout}; UPDATE users SET name = 'after'");
        let error = lose_a_decision((&stage, &cast), (None, 200), &script).await.unwrap_err();
        boot_all(&stage.fleet).await;
        sleep(Duration::from_secs(1)).await;
        let count = stage.run("SELECT count(*) FROM users WHERE name = 'after'").await;
        assert!(count == "0" || count == "40", "half a write");
        assert!(count == "0" || error.state != SqlState::REFUSED, "a refused write was applied");
    }
}

/// No disk is lost. One shard's replicas are all up after a power cut, but cannot elect a leader.
#[tokio::test(start_paused = true)]
async fn a_new_write_that_names_a_shard_in_doubt_leaves_no_locks_on_the_others() {
    let (stage, _) = cast(8, 2).await;
    let (fleet, membership) = (&stage.fleet, stage.fleet.membership().unwrap());
    let replicas = &membership.shards().next().unwrap().replication.replicas;
    let parted = Vec::from_iter(replicas.iter().map(|id| membership.address(*id).unwrap().clone()));
    let client = (0..8).find(|node| !parted.contains(&fleet.address(*node))).unwrap();
    fleet.members().into_iter().for_each(|node| fleet.cut_power(node));
    (1..3).for_each(|at| fleet.network.partition(&parted[..at], &parted[at..]));
    fleet.members().into_iter().for_each(|node| fleet.boot(node));
    sleep(Duration::from_secs(10)).await;
    let count_writable = async || {
        let mut count = 0;
        for id in 1..=10 {
            let sql = format!(
                "SET statement_timeout = 500; INSERT INTO users VALUES ({id}, 'one');
                 DELETE FROM users WHERE id = {id}"
            );
            count += usize::from(stage.try_on(client, &sql).await.is_ok());
        }
        count
    };
    let writable = count_writable().await;
    assert!((1..10).contains(&writable), "{writable}");

    let script = "SET statement_timeout = 2000;
        INSERT INTO users VALUES (1, 'all'), (2, 'all'), (3, 'all'), (4, 'all'), (5, 'all')";
    let error = stage.try_on(client, script).await.unwrap_err();
    assert_eq!(count_writable().await, writable, "rows stayed locked after: {error}");
    assert_eq!(error.state, SqlState::REFUSED);
    fleet.network.heal();
    boot_all(fleet).await;
    stage.expect("SELECT count(*) FROM users WHERE name = 'all'", "0").await;
}

/// The leader is cut off with DDL at the end of its log, which is the best once the others' are old.
#[tokio::test(start_paused = true)]
async fn ddl_that_a_deposed_leader_never_committed_is_no_second_history() {
    let (stage, cast) = cast_leader(8, 2, false).await;
    let fleet = &stage.fleet;
    let leader = fleet.machine_of(fleet.membership().unwrap().sequencer().leader.unwrap()).unwrap();
    assert!(cast.other_voters.contains(&leader));
    let mut connection = fleet.connect(leader).unwrap();
    let fail = async {
        let disks = cast.part_voters(fleet).await;
        stage.on(cast.client, "CREATE TABLE orders (id int PRIMARY KEY)").await;
        cast.lose(fleet, disks, false);
        boot_all(fleet).await;
    };
    let ((), rival) = join(fail, connection.execute("CREATE ROLE rival", &[])).await;
    stage.expect("SELECT count(*) FROM orders", "0").await;
    assert!(rival.is_err() || stage.try_on(leader, "DROP ROLE rival").await.is_ok());
}

/// The other voters hear of nothing. All nodes are left to be booted.
async fn lose_some_ddl() -> (Stage, Cast) {
    let (stage, cast) = cast(8, 2).await;
    let fleet = &stage.fleet;
    let disks = cast.losers.iter().map(|node| fleet.copy_disk(*node)).collect();
    cast.other_voters.iter().for_each(|node| fleet.kill(*node));
    sleep(Duration::from_secs(3)).await;
    stage.on(cast.client, "CREATE TABLE orders (id int PRIMARY KEY); CREATE ROLE clerk").await;
    cast.lose(fleet, disks, true);
    (stage, cast)
}

/// Starts these nodes, none of which may serve. They must name one that they wait for.
async fn expect_to_wait(fleet: &Fleet, nodes: &[usize], awaited: usize) {
    nodes.iter().for_each(|node| fleet.boot(*node));
    sleep(LONG).await;
    assert!(fleet.nodes().is_empty(), "the sequencer went on without its witnesses");
    let (operator, peer) = (fleet.network.start("inquirer"), fleet.address(nodes[0]));
    let waiting = tributary_fleet::inquire(&operator, &peer).await.unwrap().waiting;
    assert!(format!("{waiting:?}").contains(fleet.address(awaited).as_str()), "{waiting:?}");
}

#[tokio::test(start_paused = true)]
async fn a_sequencer_on_old_disks_waits_for_witnesses_that_have_their_disks() {
    for is_one_blank in [false, true] {
        let (stage, cast) = lose_some_ddl().await;
        let mut early = [&cast.losers[..], &cast.other_voters].concat();
        if is_one_blank {
            stage.fleet.empty_disk(cast.witnesses[0]);
            early.push(cast.witnesses[0]);
        }
        expect_to_wait(&stage.fleet, &early, cast.witnesses[1]).await;
        boot_all(&stage.fleet).await;
        stage.run("INSERT INTO orders VALUES (1), (2), (3); DROP ROLE clerk").await;
        stage.expect("SELECT count(*) FROM orders", "3").await;
    }
}

/// Too few nodes run to keep the DDL, so it takes effect and is not acknowledged.
async fn make_a_rival(fleet: &Fleet, node: usize) {
    let version = || fleet.node(node).unwrap().cluster.catalog_version();
    let (before, mut connection) = (version(), fleet.connect(node).unwrap());
    _ = timeout(Duration::from_millis(100), connection.execute("CREATE ROLE rival", &[])).await;
    assert!(version() > before);
}

/// Only the voters are started, and an operator says that their disks are current.
async fn start_a_second_history() -> (Stage, Cast) {
    let (stage, cast) = lose_some_ddl().await;
    let fleet = &stage.fleet;
    cast.losers.iter().chain(&cast.other_voters).for_each(|node| fleet.boot(*node));
    sleep(Duration::from_secs(10)).await;
    fleet.resume_service(cast.losers[0]).await.unwrap();
    assert!(fleet.node(cast.losers[0]).is_some(), "the operator's word was not taken");
    (stage, cast)
}

#[tokio::test(start_paused = true)]
async fn a_witness_that_joined_in_the_lost_epochs_is_heard_until_the_others_have_gone_on() {
    for is_late in [false, true] {
        let stage = Stage::with(Layout { nodes: 5, shards: 1, ..Layout::default() }).await;
        let fleet = &stage.fleet;
        sleep(Duration::from_secs(1)).await;
        let disks = Vec::from_iter((0..5).map(|node| fleet.copy_disk(node)));
        let witness = fleet.add();
        fleet.until_healthy().await;
        stage.run("CREATE ROLE clerk").await;
        if is_late {
            fleet.kill(witness);
        }
        disks.into_iter().enumerate().for_each(|(node, disk)| fleet.swap_disk(node, disk));
        for node in 0..5 {
            fleet.boot(node);
            sleep(Duration::from_secs(5)).await;
        }
        if is_late {
            return crate::strangers::expect_kept_out(&stage, witness).await;
        }
        boot_all(fleet).await;
        stage.on(witness, "DROP ROLE clerk").await;
    }
}

/// Restarts every node under the flag, after the operator has asked what is wrong.
async fn choose_between_two_histories() -> Stage {
    let (mut stage, cast) = start_a_second_history().await;
    let fleet = &stage.fleet;
    make_a_rival(fleet, cast.losers[0]).await;
    fleet.members().into_iter().for_each(|node| fleet.boot(node));
    sleep(LONG).await;
    assert!(fleet.node(cast.client).is_none());
    let (operator, peer) = (fleet.network.start("inquirer"), fleet.address(cast.losers[0]));
    let inquiry = tributary_fleet::inquire(&operator, &peer).await.unwrap();
    assert!(format!("{inquiry:?}").contains("Two histories"), "{inquiry:?}");

    stage.fleet.layout.config.replicas.accepts_loss = true;
    stage.fleet.members().into_iter().for_each(|node| stage.fleet.kill(node));
    stage.fleet.members().into_iter().for_each(|node| stage.fleet.boot(node));
    stage
}

/// The disks were not current, so a shard has gone on without what a node that was kept out had committed.
#[tokio::test(start_paused = true)]
async fn choosing_between_two_histories_stops_only_the_nodes_whose_entries_it_lost() {
    let stage = choose_between_two_histories().await;
    let fleet = &stage.fleet;
    sleep(LONG).await;
    let [(stopped, why)] = &fleet.network.take_failures()[..] else { panic!("one is to stop") };
    assert!(why.starts_with("group 1 went on without this node"), "{why}");
    fleet.empty_disk((0..8).find(|node| fleet.address(*node) == *stopped).unwrap());
    boot_all(fleet).await;
    stage.forget_epoch();
    stage.expect("SELECT count(*) FROM orders", "0").await;
}

/// Nodes go on counting meanwhile, and the cutoffs of their writes rest on that.
#[tokio::test(start_paused = true)]
async fn a_sequencer_that_stops_and_goes_on_in_the_same_term_keeps_its_clock() {
    for stall in [7, 25].map(Duration::from_secs) {
        let (stage, cast) = start_a_second_history().await;
        let (fleet, node) = (&stage.fleet, cast.losers[0]);
        make_a_rival(fleet, node).await;
        let cluster = fleet.node(node).unwrap().cluster.clone();
        let ((term, before), began) = (cluster.steady_now(), Instant::now());
        cast.witnesses.iter().for_each(|node| fleet.boot(*node));
        sleep(stall).await;
        assert!(cluster.is_cut_off(), "the sequencer has not stopped");
        cast.witnesses.iter().for_each(|node| fleet.kill(*node));
        sleep(Duration::from_secs(10)).await;
        assert_eq!((cluster.is_cut_off(), cluster.steady_now().0), (false, term));
        let skew = cluster.now().0.abs_diff((before + began.elapsed()).0);
        assert!(skew < 100, "the clock is off by {skew} ms after {stall:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_alone_rebuilds_nothing() {
    let (stage, cast) = cast(8, 2).await;
    write_what_will_be_forgotten(&stage, cast.client).await;
    let catalog = stage.fleet.node(0).unwrap().cluster.catalog();
    stage.fleet.members().into_iter().for_each(|node| stage.fleet.cut_power(node));
    boot_all(&stage.fleet).await;
    assert_eq!(stage.fleet.node(0).unwrap().cluster.catalog(), catalog);
}

/// Node 2 misses some writes, node 1 forgets them, and an operator says that it has not.
#[tokio::test(start_paused = true)]
async fn a_node_that_returns_with_writes_that_the_others_went_on_without_stops() {
    for is_restarted in [true, false] {
        let stage = Stage::new().await;
        let fleet = &stage.fleet;
        let insert = async |node, ids: std::ops::Range<usize>| {
            for id in ids {
                stage.on(node, &format!("INSERT INTO users VALUES ({id}, 'a')")).await;
            }
        };
        let old = fleet.copy_disk(1);
        fleet.kill(2);
        sleep(Duration::from_secs(3)).await;
        insert(0, 0..40).await;
        fleet.network.isolate(&fleet.address(0));
        fleet.swap_disk(1, old);
        (1..3).for_each(|node| fleet.boot(node));
        let inquiry = fleet.resume_service(2).await.unwrap();
        assert!(inquiry.waiting.is_empty(), "{inquiry:?}");
        stage.forget_epoch();
        insert(1, 100..200).await;

        if is_restarted {
            fleet.kill(0);
            fleet.boot(0);
        }
        fleet.network.heal();
        sleep(Duration::from_secs(10)).await;
        assert!(!fleet.network.is_running(&fleet.address(0)));
        let failures = fleet.network.take_failures();
        assert!(failures.iter().all(|(_, why)| why.contains("Two histories")), "{failures:?}");
        fleet.empty_disk(0);
        boot_all(fleet).await;
        stage.expect("SELECT count(*) FROM users", "100").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_sequencer_on_old_disks_does_not_wait_for_a_voter_that_was_drained_since() {
    let stage = Stage::with(Layout { nodes: 12, shards: 1, ..Layout::default() }).await;
    let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("drainer"));
    let voters = || fleet.membership().unwrap().sequencer().replicas.clone();
    let (old, leaver) = (Vec::from_iter((0..12).map(|it| fleet.copy_disk(it))), voters()[4]);
    let machine = fleet.machine_of(leaver).unwrap();
    tributary_fleet::drain(&operator, &fleet.address(11), leaver).await.unwrap();
    fleet.discard(machine);
    let losers = Vec::from_iter(voters().into_iter().map(|id| fleet.machine_of(id).unwrap()));
    losers.into_iter().for_each(|node| fleet.swap_disk(node, old[node].image()));
    boot_all(fleet).await;
}
