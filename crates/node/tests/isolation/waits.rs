//! Who waits for whom, and what each sees afterwards. PostgreSQL plays nearly every story too.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tributary_epoch::ShardId;

use crate::stage::{SETUP, Stage, WAITS, tell, tell_both, tell_postgres};
use crate::wire::{self, Connection};

const LOCK: &str = "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE";
const RAISE: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
const JOBS: &str = "CREATE TABLE jobs (id int PRIMARY KEY, state text, run_at int); \
    INSERT INTO jobs SELECT g, 'new', -g FROM generate_series(1, 4) g";

#[tokio::test(start_paused = true)]
async fn the_second_holder_waits_and_then_sees_what_the_first_wrote() {
    for (end, seen) in [("COMMIT", "101 1"), ("ROLLBACK", "100 0"), ("hangs up", "100 0")] {
        tell_both(&format!(
            "a BEGIN; {LOCK} => 100
             b BEGIN; {LOCK}; SELECT count(*) FROM entries => waits
             c SELECT balance FROM accounts WHERE id = 1 => 100
             a {RAISE}; INSERT INTO entries VALUES (1, 1)
             a {end}
             b … => {seen}
             b {RAISE}; COMMIT"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_that_was_deleted_and_inserted_again_is_not_the_one_that_was_awaited() {
    let replace = "DELETE FROM accounts WHERE id = 1; INSERT INTO accounts VALUES (1, 100)";
    let waiters = [
        "SELECT id FROM accounts WHERE id = 1 FOR UPDATE",
        "SELECT id FROM accounts WHERE id = 1 FOR KEY SHARE",
        "UPDATE accounts SET balance = 7 WHERE id = 1 RETURNING id",
        "UPDATE accounts SET balance = 7 WHERE id + 0 = 1 RETURNING id",
        "UPDATE accounts SET balance = (SELECT count(*) FROM entries) WHERE id = 1 RETURNING id",
        "DELETE FROM accounts WHERE id = 1 RETURNING id",
        "DELETE FROM accounts WHERE id + 0 = 1 RETURNING id",
    ];
    let elsewhere = "INSERT INTO entries SELECT g, g FROM generate_series(1, 9) g; COMMIT";
    for (begin, waiter) in ["BEGIN;", ""].into_iter().flat_map(|it| waiters.map(|sql| (it, sql))) {
        for (end, seen) in [("COMMIT", ""), (elsewhere, ""), ("ROLLBACK", "1")] {
            tell_both(&format!(
                "a BEGIN; {replace}
                 b {begin} {waiter} => waits
                 a {end}
                 b … => {seen}
                 b {waiter} => {}",
                if seen == "1" && waiter.starts_with("DELETE") { "" } else { "1" }
            ))
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_modes_conflict_as_in_postgresql() {
    let select = |mode| format!("SELECT FROM accounts WHERE id = 1 FOR {mode}");
    let modes = ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"];
    let writes = [
        (2, "UPDATE accounts SET balance = 0, email = NULL WHERE id = 1"),
        (
            2,
            "INSERT INTO accounts VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = 0 WHERE false",
        ),
        (3, "UPDATE accounts SET email = 'x' WHERE id = 1"),
        (3, "UPDATE accounts SET id = 7 WHERE id = 1"),
        (3, "DELETE FROM accounts WHERE id = 1"),
    ];
    let holders = modes.map(select).into_iter().enumerate();
    let mut story = String::new();
    for (held, holder) in holders.chain(writes.map(|(mode, sql)| (mode, sql.to_owned()))) {
        story += &format!("a BEGIN; {holder}\n");
        for (wanted, mode) in modes.into_iter().enumerate() {
            let told = if held + wanted >= 3 { "55P03" } else { "" };
            story += &format!("b {} NOWAIT => {told}\n", select(mode));
        }
        story += "a ROLLBACK\n";
    }
    tell_both(&story).await;
}

#[tokio::test(start_paused = true)]
async fn a_row_is_checked_again_after_the_wait() {
    for (waiter, told) in [
        ("UPDATE accounts SET balance = balance * 2 WHERE id = 1 RETURNING balance", "202"),
        ("UPDATE accounts SET balance = 0 WHERE balance = 100 RETURNING id", "2"),
        ("DELETE FROM accounts WHERE id = 1 AND balance = 100 RETURNING id", ""),
        ("SELECT id FROM accounts WHERE balance = 100 ORDER BY id LIMIT 1 FOR UPDATE", "2"),
        ("SELECT balance FROM accounts ORDER BY balance, id FOR SHARE", "101 100"),
        ("SELECT * FROM (SELECT balance + 1 FROM accounts WHERE id = 1) x FOR UPDATE", "102"),
        (
            "SELECT (SELECT balance FROM accounts WHERE id = g FOR UPDATE) FROM generate_series(1, 1) g",
            "101",
        ),
        (
            "SELECT x.balance, y.balance FROM accounts x JOIN accounts y USING (id) WHERE id = 1 FOR UPDATE OF y",
            "100|101",
        ),
        (
            "UPDATE accounts SET balance = balance + (SELECT sum(balance) FROM accounts) WHERE id = 1 RETURNING balance",
            "301",
        ),
        (
            "INSERT INTO accounts VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1 RETURNING balance",
            "102",
        ),
    ] {
        tell_both(&format!(
            "a BEGIN; {RAISE}
             b BEGIN; {waiter} => waits
             a COMMIT
             b … => {told}
             b COMMIT"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_that_comes_to_match_during_the_wait_is_left_alone() {
    tell_both(
        "a UPDATE accounts SET balance = 10 * id
         a BEGIN; UPDATE accounts SET balance = balance + 10
         b BEGIN; DELETE FROM accounts WHERE balance = 20 RETURNING id => waits
         a COMMIT
         b …",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_row_is_followed_to_its_new_key() {
    for waiter in [
        "UPDATE accounts SET balance = 0 WHERE email = 'x' RETURNING id",
        "SELECT id FROM accounts WHERE email = 'x' FOR UPDATE",
    ] {
        tell_both(&format!(
            "a UPDATE accounts SET email = 'x' WHERE id = 1
             a BEGIN; UPDATE accounts SET id = 7 WHERE id = 1; INSERT INTO accounts VALUES (1)
             b BEGIN; {waiter} => waits
             a COMMIT
             b … => 7"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_higher_levels_fail_only_if_the_holder_changed_the_row() {
    for level in ["REPEATABLE READ", "SERIALIZABLE"] {
        for (holder, told) in [("; COMMIT", "40001"), ("; ROLLBACK", "")] {
            for waiter in [RAISE, "SELECT FROM accounts WHERE id = 1 FOR SHARE"] {
                tell_both(&format!(
                    "a BEGIN; {RAISE}
                     b BEGIN ISOLATION LEVEL {level}; {waiter} => waits
                     a {holder}
                     b … => {told}
                     b COMMIT"
                ))
                .await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lone_statements_and_batches_wait_too() {
    for (waiter, balance) in [
        (RAISE.to_owned(), 102),
        (format!("{RAISE}; {RAISE}"), 103),
        (format!("{RAISE}; DELETE FROM entries"), 102),
        ("UPDATE accounts SET balance = balance + 1 WHERE balance > 0".to_owned(), 102),
        ("UPDATE accounts SET balance = balance + 1, email = 'x' WHERE id = 1".to_owned(), 102),
        ("INSERT INTO accounts VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1".to_owned(), 102),
    ] {
        tell_both(&format!(
            "a BEGIN; {LOCK} => 100
             b {waiter} => waits
             a {RAISE}; COMMIT
             b …
             b {LOCK} NOWAIT => {balance}"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_insert_waits_for_whoever_has_taken_or_given_up_its_key() {
    let insert = "INSERT INTO accounts VALUES (7, 0, 'x')";
    for begin in ["BEGIN;", "", "BEGIN ISOLATION LEVEL REPEATABLE READ;"] {
        for (holder, waiter, [committed, undone]) in [
            (insert, "INSERT INTO accounts VALUES (7)", ["23505", ""]),
            (insert, "INSERT INTO accounts VALUES (8, 0, 'x')", ["23505", ""]),
            ("DELETE FROM accounts WHERE id = 1", "INSERT INTO accounts VALUES (1)", ["", "23505"]),
        ] {
            for (end, told) in [("COMMIT", committed), ("ROLLBACK", undone)] {
                // PostgreSQL would let that snapshot have two rows with one key.
                if begin.contains("REPEATABLE") && (end, told) == ("COMMIT", "") {
                    continue;
                }
                tell_both(&format!(
                    "a BEGIN; {holder}
                     b {begin} {waiter} => waits
                     a {end}
                     b … => {told}"
                ))
                .await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn what_postgresql_lets_past_does_not_wait() {
    tell_both(&format!(
        "a BEGIN; {LOCK}; INSERT INTO accounts VALUES (7) => 100
         b BEGIN; INSERT INTO accounts VALUES (1), (2) ON CONFLICT DO NOTHING
         b UPDATE accounts SET balance = 0 WHERE id = 7; DELETE FROM accounts WHERE id = 1 AND balance = 0
         c UPDATE accounts SET balance = 0 WHERE id = 7
         c DELETE FROM accounts WHERE id = 2
         a COMMIT
         b COMMIT"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_upsert_that_waits_keeps_no_claim_from_the_holder() {
    let upsert = "INSERT INTO accounts VALUES (9, 1, 'x') ON CONFLICT (email) \
        DO UPDATE SET balance = accounts.balance + 1 RETURNING id, balance";
    for (next, [first, second]) in
        [(upsert, ["1|101", "1|102"]), ("DELETE FROM accounts WHERE id = 1", ["", "9|1"])]
    {
        tell_both(&format!(
            "a UPDATE accounts SET email = 'x' WHERE id = 1
             a BEGIN; {LOCK} => 100
             b BEGIN; {upsert} => waits
             a {next}; COMMIT => {first}
             b … => {second}
             b COMMIT"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_rows_that_are_taken_are_locked() {
    let free = "SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED";
    for index in ["SET TIME ZONE 'UTC'", "CREATE INDEX ON jobs (state, run_at)"] {
        let mut story = format!(
            "a {JOBS}; CREATE VIEW due AS SELECT run_at FROM jobs WHERE state = 'new'\na {index}\n"
        );
        for (taker, told, left) in [
            (
                "SELECT id FROM jobs WHERE state = 'new' ORDER BY run_at LIMIT 1 FOR UPDATE",
                "4",
                "1 2 3",
            ),
            (
                "SELECT id FROM jobs WHERE state = 'new' ORDER BY run_at DESC LIMIT 1 OFFSET 1 FOR SHARE",
                "2",
                "3 4",
            ),
            ("SELECT run_at FROM due ORDER BY run_at LIMIT 2 FOR UPDATE", "-4 -3", "1 2"),
            (
                "SELECT j.id FROM accounts a JOIN jobs j ON j.id = a.id + 1 ORDER BY 1 LIMIT 1 FOR UPDATE",
                "2",
                "1 3 4",
            ),
            (
                "SELECT a.id FROM accounts a JOIN jobs USING (id) ORDER BY 1 FOR UPDATE OF a",
                "1 2",
                "1 2 3 4",
            ),
            ("SELECT id FROM (SELECT * FROM jobs FOR UPDATE) j WHERE id = 2", "2", "1 3 4"),
            (
                "WITH j AS (SELECT * FROM jobs WHERE id = 2) SELECT id FROM j FOR UPDATE",
                "2",
                "1 2 3 4",
            ),
            ("SELECT id FROM jobs ORDER BY id + random() / 2 LIMIT 1 FOR UPDATE", "1", "2 3 4"),
        ] {
            story += &format!("a BEGIN; {taker} => {told}\nb {free} => {left}\na COMMIT\n");
        }
        tell_both(&story).await;
    }
}

const NEXT: &str = "SELECT id FROM jobs WHERE state = 'new' ORDER BY run_at LIMIT 1 FOR UPDATE";

/// The ways in which libraries take the `next` job, in one statement.
fn claims(next: &str) -> [String; 3] {
    let done = "UPDATE jobs SET state = 'done'";
    [
        format!("{done} WHERE id = ({next}) RETURNING id"),
        format!("{done} WHERE id IN ({next}) RETURNING id"),
        format!("WITH next AS ({next}) {done} FROM next WHERE jobs.id = next.id RETURNING jobs.id"),
    ]
}

#[tokio::test(start_paused = true)]
async fn skip_locked_gives_each_the_next_free_job() {
    for claim in claims(&format!("{NEXT} SKIP LOCKED")) {
        tell_both(&format!(
            "a {JOBS}
             a BEGIN; {claim} => 4
             b BEGIN; {claim}; {claim} => 3 2
             c {claim} => 1
             c {claim}
             a ROLLBACK
             c {claim} => 4"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn eight_workers_that_never_retry_do_each_job_once() {
    const COUNT: usize = 100;
    let ways = [format!("{NEXT} SKIP LOCKED"), NEXT.to_owned()];
    for (seed, way) in
        (0..).zip(ways.iter().flat_map(|it| [it.clone()].into_iter().chain(claims(it))))
    {
        let (_network, nodes) = wire::start(seed).await;
        let mut first = Connection::to(&nodes[0]).await;
        first.ok(&JOBS.replace("1, 4", &format!("1, {COUNT}"))).await;
        if seed % 2 == 0 {
            first.ok("CREATE INDEX ON jobs (state, run_at)").await;
        }
        let worker = async |nth: usize| {
            let (mut worker, mut done) = (Connection::to(&nodes[nth % 3]).await, Vec::new());
            while let Some(job) = worker.ok(&format!("BEGIN; {way}")).await.pop() {
                worker.ok(&format!("DELETE FROM jobs WHERE id = {job}; COMMIT")).await;
                done.push(job);
            }
            worker.ok("COMMIT").await;
            done
        };
        let done = join_all((0..8).map(worker)).await;
        let is_shared = done.iter().all(|jobs| !jobs.is_empty());
        assert!(is_shared || !way.contains("SKIP"), "{way}: one starved: {done:?}");
        let done = done.concat();
        assert_eq!((done.len(), BTreeSet::from_iter(&done).len()), (COUNT, COUNT), "{way}");
    }
}

#[tokio::test(start_paused = true)]
async fn workers_are_not_refused_while_shards_split() {
    let (_network, nodes) = wire::start(0).await;
    Connection::to(&nodes[0]).await.ok(&JOBS.replace("1, 4", "1, 2000")).await;
    let (has_split, [claim, ..]) = (Cell::new(false), claims(&format!("{NEXT} SKIP LOCKED")));
    let worker = async |nth: usize| {
        let (mut worker, mut done) = (Connection::to(&nodes[nth % 3]).await, Vec::new());
        let (search, take) =
            ("UPDATE jobs SET run_at = 0 WHERE run_at > 0", "FOR UPDATE SKIP LOCKED");
        while !has_split.get() {
            match nth % 4 {
                0 => _ = worker.ok(search).await,
                1 => _ = worker.ok(&format!("SELECT FROM jobs WHERE run_at > 0 {take}")).await,
                _ => done.extend(worker.ok(&claim).await),
            }
        }
        done
    };
    let splits = async {
        let host = &nodes[0].host;
        for shard in 1..=12 {
            tributary_fleet::split(host, host.address(), ShardId(shard)).await.unwrap();
        }
        has_split.set(true);
    };
    let done = tokio::join!(biased; join_all((0..8).map(worker)), splits).0.concat();
    assert!(!done.is_empty() && done.len() == BTreeSet::from_iter(&done).len(), "{done:?}");
}

/// Only the first few rows are sorted or read, and a node remembers which those were.
#[tokio::test(start_paused = true)]
async fn the_next_job_is_the_first_that_is_free_however_the_queue_changes() {
    for (seed, index) in (0..).zip(["(id)", "(state)", "(state, run_at)", "(state, run_at DESC)"]) {
        let ((_network, nodes), mut dice) = (wire::start(seed).await, StdRng::seed_from_u64(seed));
        let (mut worker, mut other) =
            (Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await);
        let mut holder = Connection::to(&nodes[0]).await;
        other
            .ok(&format!("{}; CREATE INDEX ON jobs {index}", JOBS.replace("1, 4", "1, 2200")))
            .await;
        let due = "SELECT id FROM jobs WHERE state = 'new' AND now() + run_at % 7 * interval '1 day' <= now() \
            ORDER BY run_at, id";
        for round in 0..80 {
            let (id, n) = (dice.random_range(1..2300), dice.random_range(-2400..0));
            let change = match dice.random_range(0..12) {
                0..3 => format!(
                    "INSERT INTO jobs VALUES ({id}, 'new', {n}) ON CONFLICT (id) DO UPDATE SET run_at = {n}"
                ),
                3..6 => format!("UPDATE jobs SET run_at = -run_at WHERE id % 50 = {id} % 50"),
                6..8 => format!(
                    "UPDATE jobs SET state = CASE WHEN id % 2 = {round} % 2 THEN 'new' END WHERE run_at < {n}"
                ),
                8 => format!("DELETE FROM jobs WHERE run_at < -2200 + 10 * {round}"),
                9 if round > 70 => "TRUNCATE jobs".to_owned(),
                _ => "SELECT".to_owned(),
            };
            other.ok(&change).await;
            let held = [0, 1, 3, 70][round % 4];
            holder.ok(&format!("BEGIN; {due} LIMIT {held} FOR UPDATE")).await;
            let expected = worker.ok(&format!("{due} LIMIT 2 OFFSET {held}")).await;
            let taken = worker.ok(&format!("{due} LIMIT 2 FOR UPDATE SKIP LOCKED")).await;
            assert_eq!(taken, expected, "by {index}, after {change}");
            holder.ok("COMMIT").await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_deadlock_fails_one_and_frees_the_other() {
    let other = RAISE.replace("id = 1", "id = 2");
    for [first, second] in [
        [RAISE, &other],
        ["INSERT INTO entries VALUES (1, 1)", "SELECT FROM pg_advisory_xact_lock(1)"],
    ] {
        tell_both(&format!(
            "a BEGIN; {first}
             b BEGIN; {second}
             a {second} => waits
             b {first} => 40P01
             a …
             a COMMIT"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_write_is_told_at_once_of_a_deadlock_through_its_sessions_lock() {
    for write in [RAISE, "UPDATE accounts SET email = 'x' WHERE id = 1"] {
        let mut stage = Stage::cluster(0).await;
        stage.step('a', "SELECT pg_advisory_lock(1)", false).await;
        stage.step('b', &format!("BEGIN; {RAISE}"), false).await;
        assert_eq!(stage.step('b', "SELECT pg_advisory_lock(1)", true).await, WAITS);
        stage.patience = Duration::from_secs(1);
        assert_eq!(stage.step('a', write, true).await, "40P01");
    }
}

#[tokio::test(start_paused = true)]
async fn statements_lock_their_rows_in_the_order_of_their_keys() {
    for begin in ["BEGIN; ", ""] {
        tell_both(&format!(
            "a {}
             a BEGIN; SELECT FROM jobs WHERE id = 20 FOR UPDATE
             b {begin}UPDATE jobs SET run_at = 0 WHERE state = 'new' => waits
             c SELECT min(id), count(*) FROM (SELECT id FROM jobs FOR UPDATE SKIP LOCKED) free => 21|20",
            JOBS.replace("1, 4", "1, 40")
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_change_of_a_unique_value_waits_for_a_holder_for_key_share() {
    tell_both(
        "a BEGIN; SELECT FROM accounts WHERE id = 1 FOR KEY SHARE
         b UPDATE accounts SET email = 'x' WHERE id = 1 => waits
         a COMMIT
         b …",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn those_who_move_one_row_do_not_deadlock() {
    const MOVE: &str = "UPDATE accounts SET id = id + 10, balance = balance + 1 WHERE email = 'x'";
    let (_network, nodes) = wire::start(0).await;
    let mut first = Connection::to(&nodes[0]).await;
    for sql in SETUP.into_iter().chain(["UPDATE accounts SET email = 'x' WHERE id = 1"]) {
        first.ok(sql).await;
    }
    let client = async |nth: usize| {
        let mut client = Connection::to(&nodes[nth % 3]).await;
        for round in nth..nth + 30 {
            let in_block = format!("BEGIN; {MOVE}; COMMIT");
            client.ok(if round % 2 == 0 { MOVE } else { &in_block }).await;
        }
    };
    join_all((0..6).map(client)).await;
    assert_eq!(first.ok("SELECT balance FROM accounts WHERE email = 'x'").await, ["280"]);
}

#[tokio::test(start_paused = true)]
async fn a_deadlock_by_way_of_a_table_is_noticed_too() {
    tell_both(&format!(
        "a BEGIN; {RAISE}
         b BEGIN; TRUNCATE entries
         a INSERT INTO entries VALUES (1, 1) => waits
         b {RAISE} => 40P01
         a …
         a COMMIT"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_savepoint_or_an_error_gives_locks_up() {
    let free = "SELECT id FROM accounts ORDER BY id FOR NO KEY UPDATE SKIP LOCKED";
    tell_both(&format!(
        "a BEGIN; SELECT FROM accounts WHERE id = 1 FOR KEY SHARE; SAVEPOINT s; UPDATE accounts SET balance = 0
         b {free}
         a ROLLBACK TO s
         b {free} => 1 2
         b {LOCK} NOWAIT => 55P03
         a {RAISE}; SAVEPOINT t; DELETE FROM accounts; SELECT 1 / 0 => 22012
         b {free} => 2
         a ROLLBACK TO t; RELEASE s
         b {free} => 2
         a SELECT 1 / 0 => 22012
         b {LOCK} NOWAIT => 100"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_wait_ends_at_the_timeouts_that_the_client_has_set() {
    for (setting, told) in [("lock_timeout", "55P03"), ("statement_timeout", "40001")] {
        let mut story = format!(
            "a BEGIN; {LOCK}; SELECT FROM pg_advisory_lock(1) => 100\nb SET {setting} = 300\n"
        );
        for waiter in [LOCK, RAISE, &format!("BEGIN; {RAISE}"), "SELECT pg_advisory_lock(1)"] {
            story += &format!("b {waiter} => {told}\nb ROLLBACK\n");
        }
        story += &format!("a COMMIT\nc {LOCK} NOWAIT => 100");
        tell_postgres(&story.replace("40001", "57014"));
        tell(&story).await;
    }
    // Asking for a lock that is free is no wait.
    tell(&format!("a SET lock_timeout = 1; BEGIN; {RAISE}; COMMIT")).await;
}

#[tokio::test(start_paused = true)]
async fn a_wait_can_be_cancelled() {
    let (_network, nodes) = wire::start(0).await;
    let (mut holder, mut waiter) =
        (Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await);
    holder.ok(&format!("{}; {}", SETUP[0], SETUP[4])).await;
    holder.ok(&format!("BEGIN; {LOCK}; SELECT pg_advisory_xact_lock(1)")).await;
    for sql in
        [LOCK, RAISE, &format!("BEGIN; {RAISE}"), "SELECT pg_advisory_lock(1)", "TRUNCATE accounts"]
    {
        let cancellation = waiter.cancellation(&nodes[1]);
        let later = async {
            tokio::time::sleep(Duration::from_secs(7)).await;
            cancellation.await
        };
        let (told, ()) = tokio::join!(biased; waiter.query(sql), later);
        assert!(told.as_ref().is_err_and(|it| it.starts_with("57014")), "{sql}: {told:?}");
        waiter.ok("ROLLBACK").await;
    }
    holder.ok(&format!("COMMIT; {LOCK} NOWAIT")).await;
}

#[tokio::test(start_paused = true)]
async fn truncate_and_lock_table_take_turns_with_the_holders_of_rows() {
    for (table_lock, left) in [("TRUNCATE accounts", "1"), ("LOCK TABLE accounts", "3")] {
        tell_both(&format!(
            "a BEGIN; {RAISE}
             b BEGIN; {table_lock} => waits
             a UPDATE accounts SET balance = 0; COMMIT
             b …
             a BEGIN; INSERT INTO accounts VALUES (7) => waits
             b COMMIT
             a …
             a COMMIT; SELECT count(*) FROM accounts => {left}"
        ))
        .await;
    }
    tell_both(&format!("a BEGIN; {RAISE}\nb TRUNCATE accounts => waits\na COMMIT\nb …")).await;
}

#[tokio::test(start_paused = true)]
async fn whoever_has_waited_for_a_table_goes_on_as_if_it_had_come_later() {
    let (shares, raises) =
        (LOCK.replace("UPDATE", "SHARE"), format!("{RAISE} RETURNING balance - 1"));
    for waiter in [LOCK, &shares, &raises] {
        tell_both(&format!(
            "a BEGIN; LOCK TABLE accounts; {RAISE}
             b BEGIN; {waiter} => waits
             a COMMIT
             b … => 101
             b {RAISE}
             b COMMIT"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_writer_of_a_table_locks_it_ahead_of_one_that_waits_for_that() {
    for table_lock in ["TRUNCATE accounts", "LOCK TABLE accounts"] {
        tell_both(&format!(
            "a BEGIN; {RAISE}
             b BEGIN; {table_lock} => waits
             a {table_lock}; COMMIT
             b …
             b COMMIT"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_deadlock_between_locks_of_tables_fails_one() {
    for verb in ["TRUNCATE", "LOCK TABLE"] {
        for [first, second] in [
            [format!("{verb} accounts"), format!("{verb} entries")],
            [RAISE.to_owned(), RAISE.replace("id = 1", "id = 2")],
        ] {
            let other = if first == RAISE { "accounts" } else { "entries" };
            tell_both(&format!(
                "a BEGIN; {first}
                 b BEGIN; {second}
                 a {verb} {other} => waits
                 b {verb} accounts => 40P01
                 a …
                 a COMMIT"
            ))
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_migration_does_not_wait_for_ever_for_a_holder_that_waits_for_it() {
    tell(&format!(
        "a SET statement_timeout = 0; BEGIN; {RAISE}; INSERT INTO entries VALUES (1, 1)
         b BEGIN; ALTER TABLE entries ADD note text
         a COMMIT => waits
         b {RAISE} => 40P01
         a …"
    ))
    .await;
}
