//! After a loss has been accepted, nothing that was derived from the lost writes is left over.

use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::ShardId;
use tributary_host::Address;
use tributary_sim::Layout;
use tributary_value::SqlState;

use crate::losses::{holders, restart_all};
use crate::stage::Stage;

const SECOND: Duration = Duration::from_secs(1);
const IN_TEAM: &str = "SELECT count(*) FROM people WHERE team =";
const WITH_EMAIL: &str = "SELECT count(*) FROM people WHERE email =";
const DISTINCT_EMAILS: &str = "SELECT DISTINCT email FROM people WHERE email =";

/// Also returns the replicas of the first shard, and a node that has none of it, or else the last of them.
async fn populate(layout: Layout) -> (Stage, [usize; 3], usize) {
    let stage = Stage::with(layout).await;
    let ddl = format!(
        "CREATE TABLE people (id int PRIMARY KEY, team int, email int UNIQUE);
         CREATE TABLE notes (id int PRIMARY KEY, email int REFERENCES people (email));
         CREATE INDEX ON people (team); CREATE CACHE teams AS {IN_TEAM} $1;
         CREATE CACHE emails AS {DISTINCT_EMAILS} $1;
         INSERT INTO people SELECT i, i % 3, i FROM generate_series(0, 59) i"
    );
    stage.run(&ddl).await;
    sleep(SECOND).await;
    let [a, b, c] = holders(&stage, ShardId(1))[..] else { panic!("there are three") };
    let client = stage.fleet.members().into_iter().find(|it| ![a, b, c].contains(it));
    (stage, [a, b, c], client.unwrap_or(c))
}

/// Runs `script` past a replica of the first shard, and empties the disks of the other two. Returns
/// a node that has kept its disk.
async fn lose(layout: Layout, splits: usize, script: &str) -> (Stage, usize) {
    let (stage, [a, b, survivor], client) = populate(layout).await;
    let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("splitter"));
    fleet.kill(survivor);
    sleep(2 * SECOND).await;
    for _ in 0..splits {
        tributary_fleet::split(&operator, &fleet.address(a), ShardId(1)).await.unwrap();
    }
    stage.on(a, script).await;
    sleep(SECOND).await;
    [a, b].into_iter().for_each(|node| fleet.empty_disk(node));
    stage.forget_epoch();
    (stage, client)
}

fn spread() -> Layout {
    Layout { nodes: 7, shards: 5, ..Layout::default() }
}

/// From the first moment at which the table can be scanned, `query` gives what the scan does, or
/// is refused. In the end it is answered.
async fn expect_agreement(stage: &mut Stage, node: usize, query: &str, values: &[u32]) {
    stage.fleet.layout.config.replicas.accepts_loss = true;
    let fleet = &stage.fleet;
    fleet.members().into_iter().for_each(|node| fleet.kill(node));
    fleet.members().into_iter().for_each(|node| fleet.boot(node));
    let (scan, mut agreements) = (query.replace(" =", " + 0 ="), 0);
    for value in values.iter().cycle().take(5000) {
        sleep(SECOND / 100).await;
        if fleet.node(node).is_some()
            && let Ok(scanned) = stage.try_on(node, &format!("{scan} {value}")).await
            && let Ok(found) = stage.try_on(node, &format!("{query} {value}")).await
            && let Ok(again) = stage.try_on(node, &format!("{scan} {value}")).await
        {
            // A write that was in flight at the restart may show between the two scans.
            assert!(found == scanned || found == again, "{query} {value}: {found} for {scanned}");
            agreements += 1;
        }
        if agreements == 300 {
            return;
        }
    }
    panic!("{query} is hardly answered: {:?} {:?}", fleet.ailment(), fleet.network.failures());
}

#[tokio::test(start_paused = true)]
async fn an_index_agrees_with_its_table() {
    for (layout, splits) in [(spread(), 0), (spread(), 2), (Layout::default(), 0)] {
        let (mut stage, node) = lose(layout, splits, "UPDATE people SET team = 3").await;
        expect_agreement(&mut stage, node, IN_TEAM, &[3, 0, 1, 2]).await;
        restart_all(&mut stage, false).await;
        stage.run("UPDATE people SET team = 4").await;
        for (team, count) in [(0, "0"), (3, "0"), (4, "60")] {
            stage.expect(&format!("{IN_TEAM} {team}"), count).await;
            stage.expect(&format!("SELECT count(id) FROM people WHERE team = {team}"), count).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_unique_constraint_agrees_with_its_table() {
    let (mut stage, node) = lose(spread(), 0, "UPDATE people SET email = email + 100").await;
    let emails = Vec::from_iter((0..60).chain(100..160));
    expect_agreement(&mut stage, node, WITH_EMAIL, &emails).await;
    restart_all(&mut stage, false).await;
    expect_claims_of(&stage, emails).await;
}

/// Just those of these values are refused that some row has.
async fn expect_claims_of(stage: &Stage, emails: impl IntoIterator<Item = u32>) {
    for email in emails {
        let is_taken = stage.run(&format!("SELECT id FROM people WHERE email + 0 = {email}")).await;
        let sql = format!("INSERT INTO people VALUES (1000 + {email}, 0, {email})");
        let error = stage.try_on(0, &sql).await.err().map(|it| it.state);
        assert_eq!(error, (!is_taken.is_empty()).then_some(SqlState::UNIQUE_VIOLATION), "{sql}");
    }
}

/// Rows have gone back to values that rows of other shards have taken since.
#[tokio::test(start_paused = true)]
async fn rows_that_now_break_a_unique_constraint_are_all_found_and_no_more_are_let_in() {
    let script = "UPDATE people SET email = email + 100; UPDATE people SET email = 159 - email";
    let (mut stage, node) = lose(spread(), 0, script).await;
    expect_agreement(&mut stage, node, WITH_EMAIL, &Vec::from_iter(0..60)).await;
    sleep(10 * SECOND).await;
    let twice = "SELECT email FROM people GROUP BY email HAVING count(*) > 1";
    let twice = stage.run(twice).await;
    assert!(!twice.is_empty());
    for email in twice.split(' ') {
        stage.expect(&format!("{DISTINCT_EMAILS} {email}"), email).await;
        let sql = format!("INSERT INTO people VALUES (1000, 0, {email})");
        assert_eq!(stage.try_on(0, &sql).await.unwrap_err().state, SqlState::UNIQUE_VIOLATION);
    }
    stage
        .run("DELETE FROM people WHERE id NOT IN (SELECT min(id) FROM people GROUP BY email)")
        .await;
    stage.run("ALTER TABLE people VALIDATE CONSTRAINT people_email_key").await;
    stage.run("INSERT INTO people VALUES (1000, 0, 1000)").await;
    for email in twice.split(' ') {
        stage.run(&format!("INSERT INTO notes VALUES ({email}, {email})")).await;
        let error = stage.try_on(0, &format!("INSERT INTO people VALUES (1001, 0, {email})")).await;
        assert_eq!(error.unwrap_err().state, SqlState::UNIQUE_VIOLATION);
    }
}

/// The parent's only disk is from before the split, and has old rows of the child, which has survived.
/// They must not get into the new index.
#[tokio::test(start_paused = true)]
async fn an_index_has_none_of_the_rows_that_a_parent_gives_up() {
    let mut stage = Stage::with(Layout { nodes: 4, shards: 1, ..Layout::default() }).await;
    let (fleet, operator) = (&stage.fleet, stage.fleet.network.start("operator"));
    stage.run("CREATE INDEX ON threads (score)").await;
    stage.run("INSERT INTO threads SELECT i, 0, 0 FROM generate_series(1, 300) i").await;
    sleep(SECOND).await;
    let first = holders(&stage, ShardId(1));
    let old = Vec::from_iter(first.iter().map(|it| (*it, fleet.copy_disk(*it))));
    let child = tributary_fleet::split(&operator, &fleet.address(0), ShardId(1)).await.unwrap();
    sleep(30 * SECOND).await;
    stage.run("UPDATE threads SET score = 1").await;
    sleep(SECOND).await;
    let parents = holders(&stage, ShardId(1));
    let newcomer = holders(&stage, child).into_iter().find(|it| !parents.contains(it)).unwrap();
    let (survivor, before_split) = old.into_iter().find(|(it, _)| parents.contains(it)).unwrap();
    let leaver = *parents.iter().find(|it| **it != survivor).unwrap();
    let (before_move, id) =
        (fleet.copy_disk(newcomer), fleet.node(leaver).unwrap().cluster.node_id());
    tributary_fleet::drain(&operator, &fleet.address(newcomer), id).await.unwrap();
    sleep(3 * SECOND).await;
    parents.iter().for_each(|node| fleet.empty_disk(*node));
    fleet.swap_disk(survivor, before_split);
    fleet.swap_disk(newcomer, before_move);
    restart_all(&mut stage, true).await;
    stage.expect("SELECT count(*), max(score) FROM threads", "300,1").await;
    let kept = stage.run("SELECT count(*) FROM threads WHERE score + 0 = 1").await;
    stage.expect("SELECT count(*) FROM threads WHERE score = 1", &kept).await;
    let lost = 300 - kept.parse::<u32>().unwrap();
    stage.expect("SELECT count(*) FROM threads WHERE score = 0", &lost.to_string()).await;
}

/// Writes across shards are in flight when the survivor stops, and when the others lose their disks.
/// In the smaller clusters the sequencer loses most of its disks too.
#[tokio::test(start_paused = true)]
async fn everything_agrees_with_the_tables_after_a_loss_under_load() {
    for (round, nodes) in (0..10).zip([3, 4, 5, 7, 9].into_iter().cycle()) {
        let (mut stage, [a, b, survivor], _) = populate(Layout { nodes, ..spread() }).await;
        let write = async |first: usize| {
            for n in (first..).step_by(6) {
                let (id, team, email) = (n * 7 % 70, n % 4, n * 11 % 100);
                let sql = match n % 5 {
                    0 => format!("DELETE FROM people WHERE id = {id}"),
                    1 => format!("INSERT INTO people VALUES ({id}, {team}, {email})"),
                    _ => {
                        format!("UPDATE people SET team = {team}, email = {email} WHERE id = {id}")
                    }
                };
                _ = stage.try_on(a, &sql).await;
                sleep(SECOND / 1000).await;
            }
        };
        let fail = async {
            sleep(Duration::from_millis(100 + round)).await;
            stage.fleet.kill(survivor);
            sleep(Duration::from_millis(3000 + round)).await;
        };
        tokio::select! {
            biased;
            () = fail => {}
            _ = join_all((0..6).map(write)) => {}
        }
        [a, b].into_iter().for_each(|node| stage.fleet.empty_disk(node));
        stage.forget_epoch();
        expect_agreement(&mut stage, survivor, IN_TEAM, &[0, 1, 2, 3]).await;
        expect_agreement(&mut stage, survivor, WITH_EMAIL, &Vec::from_iter(0..100)).await;
        restart_all(&mut stage, false).await;
        expect_claims_of(&stage, 0..100).await;
    }
}

/// Writers try from the first moment to take the values that rows have kept, whose claims were lost.
#[tokio::test(start_paused = true)]
async fn no_write_is_judged_by_claims_that_have_yet_to_be_mended() {
    for (layout, splits) in [(spread(), 0), (spread(), 1), (Layout { nodes: 9, ..spread() }, 1)] {
        let script = "INSERT INTO people SELECT i, 0, 299 - i FROM generate_series(100, 199) i";
        let (mut stage, _) = lose(layout, splits, script).await;
        // Not the one that mends.
        let last = stage.fleet.membership().unwrap().nodes().map(|it| it.id).max();
        let node = stage.fleet.machine_of(last.unwrap()).unwrap();
        stage.fleet.layout.config.replicas.accepts_loss = true;
        let (stage, fleet) = (&stage, &stage.fleet);
        fleet.members().into_iter().for_each(|node| fleet.kill(node));
        fleet.members().into_iter().for_each(|node| fleet.boot(node));
        stage.forget_epoch();
        // First no lost split can be made again, and then no claim can be mended.
        let (began, writer) = (Instant::now(), fleet.address(node));
        let passes = move |from: &Address, name: &str| match began.elapsed().as_secs() {
            0..20 if name == "epoch.stock" => false,
            0..40 => *from == writer || !name.starts_with("shard.canvass"),
            _ => true,
        };
        let hinder = async {
            for _ in 0..10_000 {
                fleet.nodes().iter().for_each(|node| node.host.screen(passes.clone()));
                sleep(SECOND / 200).await;
            }
        };
        let take = async |email: u32| loop {
            sleep(SECOND / 20).await;
            if fleet.node(node).is_none() {
                continue;
            }
            let clause = ["", "ON CONFLICT DO NOTHING", "ON CONFLICT (email) DO NOTHING"];
            let clause = clause[email as usize % 3];
            let sql = format!("INSERT INTO people VALUES (1000 + {email}, 0, {email}) {clause}");
            match stage.try_on(node, &sql).await.map_err(|error| error.state) {
                Err(SqlState::REFUSED | SqlState::OUTCOME_UNKNOWN) => {}
                Err(state) => {
                    return assert_eq!((state, clause), (SqlState::UNIQUE_VIOLATION, ""));
                }
                Ok(_) => return,
            }
        };
        timeout(120 * SECOND, join(hinder, join_all((100..200).map(take)))).await.unwrap();
        // Until a loss has been written off its rows still count, so a value may have been freed since.
        join_all((100..200).map(take)).await;
        let emails = "SELECT count(*), count(DISTINCT email) FROM people WHERE email + 0 >= 100";
        assert_eq!(stage.on(node, emails).await, "100,100");
    }
}

/// Only one of the rows that share a value has its claim.
#[tokio::test(start_paused = true)]
async fn a_value_that_a_loss_has_duplicated_stays_taken_while_a_row_has_it() {
    let script = "UPDATE people SET email = email + 100; UPDATE people SET email = 159 - email";
    let (mut stage, _) = lose(spread(), 0, script).await;
    restart_all(&mut stage, true).await;
    let twice = "SELECT min(id), max(id), email FROM people GROUP BY email HAVING count(*) > 1";
    for (turn, row) in stage.run(twice).await.split(' ').enumerate() {
        let row = Vec::from_iter(row.split(','));
        let (id, email) = (row[turn % 2], row[2]);
        stage.run(&format!("DELETE FROM people WHERE id = {id}")).await;
        let again = stage.try_on(0, &format!("INSERT INTO people VALUES ({id}, 0, {email})")).await;
        assert!(again.is_err(), "{email} was taken again");
    }
}

/// Each pair of rows gives its value up in another way, one row at a time, or both at once.
#[tokio::test(start_paused = true)]
async fn a_value_that_a_loss_has_duplicated_is_free_just_when_its_last_row_gives_it_up() {
    let script = "UPDATE people SET email = email + 100; UPDATE people SET email = 159 - email";
    for way in [
        "DELETE FROM people WHERE id = ?",
        "UPDATE people SET email = 500 + id WHERE id = ?",
        "UPDATE people SET email = NULL, id = 500 + id WHERE id = ?",
        "INSERT INTO people VALUES (?, 0, NULL) ON CONFLICT (id) DO UPDATE SET email = NULL",
        "BEGIN; UPDATE people SET team = team + 1 WHERE id = ?; DELETE FROM people WHERE id = ?; COMMIT",
    ] {
        let (mut stage, _) = lose(spread(), 0, script).await;
        restart_all(&mut stage, true).await;
        sleep(10 * SECOND).await;
        let give_up = async |id: &str| {
            while let Err(error) = stage.try_on(0, &way.replace('?', id)).await {
                assert_eq!(error.state, SqlState::REFUSED, "{way}: {error}");
            }
        };
        let twice = "SELECT min(id), max(id), email FROM people GROUP BY email HAVING count(*) > 1";
        let twice = stage.run(twice).await;
        assert!(twice.split(' ').count() >= 4);
        for (turn, row) in twice.split(' ').enumerate() {
            let row = Vec::from_iter(row.split(','));
            let (first, second, email) = (row[turn % 2], row[1 - turn % 2], row[2]);
            let take = format!("INSERT INTO people VALUES (1000 + {email}, 0, {email})");
            match turn % 4 {
                0 | 1 => {
                    give_up(first).await;
                    let error = stage.try_on(0, &take).await.err().map(|it| it.state);
                    assert_eq!(error, Some(SqlState::UNIQUE_VIOLATION), "{way}");
                    give_up(second).await;
                }
                2 => _ = join(give_up(first), give_up(second)).await,
                _ => _ = stage.run(&format!("DELETE FROM people WHERE email = {email}")).await,
            }
            stage.on(0, &take).await;
        }
        stage.run("ALTER TABLE people VALIDATE CONSTRAINT people_email_key").await;
    }
}

/// The statement comes while the node that mends cannot write, and is tried until it is not refused.
#[tokio::test(start_paused = true)]
async fn claims_are_mended_whatever_ddl_runs_meanwhile() {
    for ddl in [
        "CREATE TABLE other (id int PRIMARY KEY, name text UNIQUE); INSERT INTO other VALUES (1, 'a')",
        "ALTER TABLE people ADD COLUMN age int",
        "ALTER TABLE people ADD UNIQUE (id, team)",
        "ALTER TABLE people ADD CHECK (team < 9)",
        "ALTER TABLE people VALIDATE CONSTRAINT people_email_key",
        "DROP TABLE notes",
        "DROP TABLE notes; ALTER TABLE people DROP CONSTRAINT people_email_key; ALTER TABLE people ADD UNIQUE (email)",
        "TRUNCATE people, notes",
        "BEGIN; ALTER TABLE people ADD COLUMN age int; UPDATE people SET age = 1; COMMIT",
        "BEGIN; ALTER TABLE people ADD UNIQUE (id, team); COMMIT",
        "BEGIN; DROP TABLE notes; ALTER TABLE people DROP CONSTRAINT people_email_key; ALTER TABLE people ADD UNIQUE (email); COMMIT",
    ] {
        let (mut stage, _) = lose(spread(), 0, "UPDATE people SET email = email + 100").await;
        let last = stage.fleet.membership().unwrap().nodes().map(|it| it.id).max();
        let node = stage.fleet.machine_of(last.unwrap()).unwrap();
        stage.fleet.layout.config.replicas.accepts_loss = true;
        let (stage, fleet) = (&stage, &stage.fleet);
        fleet.members().into_iter().for_each(|node| fleet.kill(node));
        fleet.members().into_iter().for_each(|node| fleet.boot(node));
        let (began, writer) = (Instant::now(), fleet.address(node));
        let passes = move |from: &Address, name: &str| {
            began.elapsed() > 25 * SECOND || *from == writer || !name.starts_with("shard.canvass")
        };
        while began.elapsed() < 20 * SECOND {
            fleet.nodes().iter().for_each(|node| node.host.screen(passes.clone()));
            sleep(SECOND / 200).await;
        }
        let catalog = || fleet.node(node).unwrap().cluster.catalog();
        assert!(catalog().doubts.claims.is_some());
        let steps = if ddl.starts_with("BEGIN") { vec![ddl] } else { ddl.split(';').collect() };
        for step in steps {
            while let Err(error) = stage.try_on(node, step).await {
                assert_eq!(error.state, SqlState::REFUSED, "{step}: {error}");
                assert!(began.elapsed() < 120 * SECOND, "{step}: {error}");
                sleep(SECOND / 10).await;
            }
        }
        while catalog().doubts.claims.is_some() {
            assert!(began.elapsed() < 120 * SECOND, "nothing is mended after {ddl}");
            sleep(SECOND).await;
        }
        assert!(catalog().unvalidated.is_empty(), "{ddl}");
        sleep(SECOND).await;
        expect_claims_of(stage, (0..60).chain(100..160)).await;
    }
}
