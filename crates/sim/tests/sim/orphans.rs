//! Writers of parents and of children race, with and without faults, and must leave no orphan.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tributary_host::memory::Conditions;
use tributary_sim::{Connection, Layout};
use tributary_value::{SqlResult, SqlState, Value};

use crate::stage::Stage;

const LEVELS: [&str; 3] = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"];

async fn run(connection: &mut Connection, script: &str) -> SqlResult<()> {
    for sql in script.split(';') {
        connection.execute(sql, &[]).await?;
    }
    Ok(())
}

async fn stage(tables: &str) -> Stage {
    let stage = Stage::without_tables(Layout::default()).await;
    stage.run("CREATE TABLE p (id int PRIMARY KEY, code int UNIQUE, n int DEFAULT 0)").await;
    stage.run(tables).await;
    let (delay, jitter) = (Duration::from_millis(1), Duration::from_millis(2));
    stage.fleet.network.set_conditions(Conditions { delay, jitter, ..Conditions::default() });
    stage
}

/// Runs `script`, and a second later has another transaction `commit`. Returns their errors, in that order.
async fn behind(
    stage: &Stage,
    script: &str,
    commit: impl Future<Output = SqlResult<()>>,
) -> [Option<SqlState>; 2] {
    let mut connection = stage.session(2).await.unwrap();
    let later = async {
        sleep(Duration::from_secs(1)).await;
        commit.await
    };
    let ends = tokio::join!(biased; run(&mut connection, script), later);
    <[_; 2]>::from(ends).map(|end| end.err().map(|error| error.state))
}

#[tokio::test(start_paused = true)]
async fn whichever_of_a_child_and_its_parents_delete_comes_second_sees_the_other() {
    let (insert, delete) = ("INSERT INTO c VALUES (1, 1)", "DELETE FROM p WHERE id = 1");
    let keys = ["p", "p (code)", "p ON DELETE CASCADE", "p (code) DEFERRABLE INITIALLY DEFERRED"];
    for key in keys {
        let stage =
            stage(&format!("CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES {key})")).await;
        for (level, [slow, fast]) in
            LEVELS.iter().flat_map(|it| [(it, [insert, delete]), (it, [delete, insert])])
        {
            stage.run("DELETE FROM c; DELETE FROM p; INSERT INTO p VALUES (1, 1)").await;
            let mut open = stage.session(1).await.unwrap();
            run(&mut open, &format!("BEGIN ISOLATION LEVEL {level}; {slow}")).await.unwrap();
            let refusal = behind(&stage, fast, run(&mut open, "COMMIT")).await;
            let cascades = key.contains("CASCADE") && slow == insert;
            let expected = (!cascades).then_some(SqlState::FOREIGN_KEY_VIOLATION);
            // A deferred key has locked no parent yet, so the delete comes first.
            let is_overtaken = key.contains("DEFERRED") && slow == insert;
            match refusal {
                [None, Some(_)] => assert!(is_overtaken, "{key}, {level}: {slow}"),
                told => assert_eq!(
                    (told, is_overtaken),
                    ([expected, None], false),
                    "{key}, {level}: {slow}"
                ),
            }
            let left = if slow == delete || cascades || is_overtaken { "0,0" } else { "1,1" };
            stage.expect("SELECT (SELECT count(*) FROM p), (SELECT count(*) FROM c)", left).await;
        }
    }
}

/// Each statement needs no check on the rows as it finds them. It does once it has waited for them.
#[tokio::test(start_paused = true)]
async fn a_statement_that_has_waited_checks_what_it_has_only_then_put_off() {
    let key = "REFERENCES p (code) DEFERRABLE INITIALLY DEFERRED";
    let stage = stage(&format!("CREATE TABLE c (id int PRIMARY KEY, p int {key}, n int)")).await;
    let upsert = "INSERT INTO c VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = 1";
    let leave = "UPDATE c SET p = NULL";
    let (keep, take) = ("UPDATE c SET p = 1 WHERE id = 1", "DELETE FROM p WHERE id = 2");
    for (slow, fast, commits) in [
        (upsert, "DELETE FROM c; DELETE FROM p", false),
        (upsert, "DELETE FROM c", true),
        (keep, &format!("{leave}; DELETE FROM p"), false),
        (keep, leave, true),
        (take, "UPDATE p SET code = 2 WHERE id = 2; UPDATE c SET p = 2", false),
        (take, "UPDATE p SET code = 2 WHERE id = 2", true),
    ] {
        stage.run("DELETE FROM c; DELETE FROM p; INSERT INTO p VALUES (1, 1), (2, NULL)").await;
        stage.run("INSERT INTO c VALUES (1, 1)").await;
        let mut open = stage.session(1).await.unwrap();
        run(&mut open, &format!("BEGIN; {fast}")).await.unwrap();
        let told =
            behind(&stage, &format!("BEGIN; {slow}; COMMIT"), run(&mut open, "COMMIT")).await;
        let orphans = "SELECT count(p) FROM c WHERE NOT EXISTS (SELECT FROM p WHERE code = c.p)";
        stage.expect(orphans, "0").await;
        let refusal = (!commits).then_some(SqlState::FOREIGN_KEY_VIOLATION);
        assert_eq!(told, [refusal, None], "{slow}, after {fast}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_from_before_a_key_does_not_commit_after_it() {
    let stage = stage("CREATE TABLE c (p int); INSERT INTO p VALUES (1, 1), (2, 2)").await;
    for (early, ddl) in [
        ("INSERT INTO c VALUES (9)", "ALTER TABLE c ADD FOREIGN KEY (p) REFERENCES p"),
        ("DELETE FROM p WHERE id = 1", "CREATE TABLE d (p int REFERENCES p (code))"),
    ] {
        let mut open = stage.session(1).await.unwrap();
        run(&mut open, &format!("BEGIN; {early}")).await.unwrap();
        stage.run(ddl).await;
        assert_eq!(run(&mut open, "COMMIT").await.unwrap_err().state, SqlState::REFUSED);
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_from_before_a_key_was_dropped_does_not_act_on_it() {
    let stage = stage("CREATE TABLE c (p int); INSERT INTO p VALUES (1, 1)").await;
    stage.run("INSERT INTO c VALUES (1)").await;
    for (level, action) in [(LEVELS[1], "CASCADE"), (LEVELS[2], "SET NULL")] {
        let key = format!("FOREIGN KEY (p) REFERENCES p ON DELETE {action}");
        stage.run(&format!("ALTER TABLE c ADD CONSTRAINT k {key}")).await;
        let mut open = stage.session(1).await.unwrap();
        run(&mut open, &format!("BEGIN ISOLATION LEVEL {level}; SELECT * FROM p")).await.unwrap();
        stage.run("ALTER TABLE c DROP CONSTRAINT k").await;
        let error = run(&mut open, "DELETE FROM p WHERE id = 1; COMMIT").await.unwrap_err();
        assert_eq!(error.state, SqlState::REFUSED);
        stage.expect("SELECT p FROM c", "1").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_from_before_a_lock_does_not_hide_a_child() {
    let stage = stage("CREATE TABLE c (p int REFERENCES p); INSERT INTO p VALUES (1, 1)").await;
    let mut open = stage.session(1).await.unwrap();
    run(&mut open, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM p").await.unwrap();
    stage.run("INSERT INTO c VALUES (1)").await;
    let error = run(&mut open, "LOCK TABLE p; DELETE FROM p; COMMIT").await.unwrap_err();
    assert_eq!(error.state, SqlState::REFUSED);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_may_be_behind_does_not_call_a_child_an_orphan() {
    let stage = stage("CREATE TABLE c (p int REFERENCES p DEFERRABLE)").await;
    for (id, timing) in [(1, "IMMEDIATE"), (2, "DEFERRED")] {
        let mut open = stage.session(1).await.unwrap();
        run(&mut open, "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM c").await.unwrap();
        stage.run(&format!("INSERT INTO p VALUES ({id})")).await;
        let script = format!("SET CONSTRAINTS ALL {timing}; INSERT INTO c VALUES ({id}); COMMIT");
        assert_eq!(run(&mut open, &script).await.unwrap_err().state, SqlState::REFUSED);
    }
}

#[tokio::test(start_paused = true)]
async fn a_childs_counter_takes_every_upsert() {
    let tables = "CREATE TABLE c (p int PRIMARY KEY REFERENCES p, n int); INSERT INTO p VALUES (1)";
    let stage = stage(tables).await;
    let upsert =
        "INSERT INTO c VALUES (1, 1) ON CONFLICT (p) DO UPDATE SET n = c.n + 1 RETURNING n";
    let client = async |client: usize| {
        let mut connection = stage.session(client % 3).await.unwrap();
        connection.execute(upsert, &[]).await.unwrap().rows.concat()
    };
    let mut told = join_all((0..600).map(client)).await.concat();
    told.sort();
    assert_eq!(told, Vec::from_iter((1..=600).map(Value::Int)));
}

#[tokio::test(start_paused = true)]
async fn the_children_of_a_hot_parent_are_not_refused() {
    let stage = stage(
        "CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p); INSERT INTO p VALUES (1, 1)",
    )
    .await;
    let client = async |client: usize| {
        let mut connection = stage.session(client % 3).await.unwrap();
        for id in client * 10..client * 10 + 10 {
            let (insert, count) =
                (format!("INSERT INTO c VALUES ({id}, 1)"), "UPDATE p SET n = n + 1 WHERE id = 1");
            let script = match id % 5 {
                0 => insert,
                1 => format!("BEGIN; {count}; {insert}; COMMIT"),
                level => format!(
                    "BEGIN ISOLATION LEVEL {}; {insert}; COMMIT; {count}",
                    LEVELS[level - 2]
                ),
            };
            run(&mut connection, &script).await.unwrap_or_else(|error| panic!("{script}: {error}"));
        }
    };
    join_all((0..48).map(client)).await;
    stage.expect("SELECT n, (SELECT count(*) FROM c) FROM p", "384,480").await;
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_children_does_not_starve_their_parents_delete() {
    let stage =
        stage("CREATE TABLE c (p int REFERENCES p ON DELETE CASCADE); INSERT INTO p VALUES (1, 1)")
            .await;
    let until = Instant::now() + Duration::from_secs(8);
    let child = async |client: usize| {
        let mut connection = stage.session(client % 3).await.unwrap();
        while Instant::now() < until {
            if let Err(error) = run(&mut connection, "INSERT INTO c VALUES (1)").await {
                return assert_eq!(error.state, SqlState::FOREIGN_KEY_VIOLATION);
            }
        }
    };
    let parent = async {
        sleep(Duration::from_millis(200)).await;
        stage.run("DELETE FROM p WHERE id = 1").await;
    };
    tokio::join!(join_all((0..12).map(child)), parent);
    stage.expect("SELECT count(*) FROM c", "0").await;
}

const FAMILIES: &str = "
    CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE INDEX ON c (p);
    CREATE TABLE g (id int PRIMARY KEY, c int REFERENCES c ON DELETE SET NULL ON UPDATE CASCADE,
        code int REFERENCES p (code) DEFERRABLE INITIALLY DEFERRED)";

const ORPHANS: &str = "SELECT (SELECT count(*) FROM c WHERE NOT EXISTS (SELECT FROM p WHERE p.id = c.p))
    + (SELECT count(*) FROM g WHERE c IS NOT NULL AND NOT EXISTS (SELECT FROM c WHERE c.id = g.c))
    + (SELECT count(*) FROM g WHERE code IS NOT NULL AND NOT EXISTS (SELECT FROM p WHERE p.code = g.code))";

/// Its choices depend only on where it starts.
struct Choices(u64);

impl Choices {
    fn below(&mut self, limit: u64) -> u64 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.0 >> 33) % limit
    }

    fn statement(&mut self) -> String {
        let (p, q, c, d) = (self.below(4), self.below(4), self.below(8), self.below(8));
        match self.below(14) {
            0..=2 => format!("INSERT INTO p VALUES ({p}, {q}) ON CONFLICT DO NOTHING"),
            3..=5 => {
                format!("INSERT INTO c VALUES ({c}, {p}) ON CONFLICT (id) DO UPDATE SET p = {p}")
            }
            6 => format!("INSERT INTO g VALUES ({q}, {c}, {p}) ON CONFLICT DO NOTHING"),
            7 => format!("UPDATE g SET c = {c}, code = NULL WHERE id = {q}"),
            8 => format!("DELETE FROM p WHERE id = {p}"),
            9 => format!("DELETE FROM p WHERE code = {p}"),
            10 => format!("UPDATE p SET id = {q} WHERE id = {p}"),
            11 => format!("UPDATE p SET code = {q} WHERE id = {p}"),
            12 => format!("UPDATE c SET id = {d} WHERE id = {c}"),
            _ => format!("DELETE FROM g WHERE id = {q}"),
        }
    }

    fn script(&mut self) -> String {
        let (first, second) = (self.statement(), self.statement());
        match self.below(6) as usize {
            level @ 0..3 => {
                format!("BEGIN ISOLATION LEVEL {}; {first}; {second}; COMMIT", LEVELS[level])
            }
            3 => format!("SET synchronous_commit = local; {first}; {second}"),
            _ => first,
        }
    }
}

/// Crashes, cuts off or pauses one node after another.
async fn disturb(stage: &Stage, choices: &mut Choices) {
    let fleet = &stage.fleet;
    for round in 0..6 {
        sleep(Duration::from_millis(700 + choices.below(500))).await;
        let node = choices.below(3) as usize;
        let others = [1, 2].map(|step| fleet.address((node + step) % 3));
        match round % 3 {
            0 => fleet.kill(node),
            1 => fleet.network.partition(&[fleet.address(node)], &others),
            _ => fleet.pause(node),
        }
        sleep(Duration::from_millis(200 + choices.below(1500))).await;
        match round % 3 {
            0 => fleet.boot(node),
            1 => fleet.network.heal(),
            _ => fleet.resume(node),
        }
        fleet.until_healthy().await;
    }
}

#[tokio::test(start_paused = true)]
async fn racing_writers_leave_no_orphan_under_faults() {
    let stage = stage(FAMILIES).await;
    let (is_over, commits) = (std::cell::Cell::new(false), std::cell::Cell::new(0));
    let client = async |seed: u64| {
        let mut choices = Choices(seed);
        while !is_over.get() {
            sleep(Duration::from_millis(choices.below(30))).await;
            let Some(mut connection) = stage.fleet.connect(choices.below(3) as usize) else {
                continue;
            };
            let script = choices.script();
            match run(&mut connection, &script).await {
                Ok(()) => commits.update(|count| count + 1),
                Err(error) => {
                    let expected = ["23503", "23505", "40001", "40003", "40P01", "08006"];
                    assert!(expected.contains(&error.state.as_str()), "{script}: {error}");
                    continue;
                }
            }
            if let Ok(answer) = connection.execute(ORPHANS, &[]).await {
                assert_eq!(answer.rows, [[Value::Int(0)]], "after {script}");
            }
        }
    };
    let faults = async {
        disturb(&stage, &mut Choices(0)).await;
        is_over.set(true);
    };
    tokio::join!(join_all((1..=8).map(client)), faults);
    stage.expect(ORPHANS, "0").await;
    assert!(commits.get() > 300, "only {} commits", commits.get());
}
