//! What a portal gives, when anything comes between its `Bind` and its `Execute`.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_portal_ends_with_its_transaction_or_savepoint() {
    let (_network, nodes) = start(11).await;
    for (before, after, outcome) in [
        ("BEGIN", "ROLLBACK", b'E'),
        ("BEGIN", "COMMIT", b'E'),
        ("BEGIN; SAVEPOINT a", "ROLLBACK TO a", b'E'),
        ("BEGIN", "SAVEPOINT a; ROLLBACK TO a", b'C'),
        ("BEGIN; SAVEPOINT a", "RELEASE a; SAVEPOINT b; ROLLBACK TO b", b'C'),
    ] {
        let mut client = connect(&nodes[0]).await;
        assert_eq!(state_of(&mut client, before).await, "");
        send(&mut client, b'P', "\0INSERT INTO votes VALUES (1, 1)\0\0\0").await;
        send(&mut client, b'B', "p\0\0\0\0\0\0\0\0").await;
        for sql in after.split("; ") {
            send(&mut client, b'P', &format!("\0{sql}\0\0\0")).await;
            send(&mut client, b'B', "\0\0\0\0\0\0\0\0").await;
            send(&mut client, b'E', "\0\0\0\0\0").await;
        }
        send(&mut client, b'E', "p\0\0\0\0\0").await;
        send(&mut client, b'S', "").await;
        for _ in after.split("; ") {
            assert_eq!(receive(&mut client, b"CE").await.0, b'C');
        }
        assert_eq!(receive(&mut client, b"CE").await.0, outcome, "{after}");
    }
}

/// Executes the portal and syncs. Returns the tag or the SQLSTATE.
async fn outcome_of(client: &mut DuplexStream, portal: &str) -> String {
    send(client, b'E', &format!("{portal}\0\0\0\0\0")).await;
    send(client, b'S', "").await;
    let (kind, body) = receive(client, b"CE").await;
    receive(client, b"Z").await;
    let mut fields = body.split('\0');
    let outcome = fields.find_map(|it| if kind == b'E' { it.strip_prefix('C') } else { Some(it) });
    outcome.unwrap().into()
}

async fn bind(client: &mut DuplexStream, portal: &str, sql: &str) {
    send(client, b'P', &format!("\0{sql}\0\0\0")).await;
    send(client, b'B', &format!("{portal}\0\0\0\0\0\0\0\0")).await;
}

#[tokio::test(start_paused = true)]
async fn a_portal_sees_no_write_that_follows_its_bind() {
    let (_network, nodes) = start(11).await;
    let (mut client, mut other) = (connect(&nodes[0]).await, connect(&nodes[0]).await);
    let tables = "CREATE TABLE e (id int); CREATE TABLE f (id int); INSERT INTO e VALUES (0)";
    assert_eq!(state_of(&mut client, tables).await, "");
    let insert = "INSERT INTO e VALUES (1)";
    for (query, between, outcome) in [
        ("TABLE e", insert, "SELECT 1"),
        ("SELECT 1 / id FROM e", "DELETE FROM e", "22012"),
        ("TABLE e FOR UPDATE", "INSERT INTO f VALUES (1)", "SELECT 1"),
        ("TABLE e FOR UPDATE", insert, "0A000"),
        ("TABLE e OFFSET 1 FOR UPDATE", "UPDATE e SET id = 2", "0A000"),
        ("TABLE e FOR UPDATE", "UPDATE e SET id = 2", "0A000"),
        ("SELECT FROM e, e f FOR UPDATE OF f", "UPDATE e SET id = 2", "0A000"),
        ("SELECT WHERE EXISTS (TABLE e FOR UPDATE)", "UPDATE e SET id = 2", "0A000"),
        ("SELECT current_setting('timezone') FROM e", insert, "SELECT 1"),
        ("SELECT current_setting('timezone') FROM e", "DELETE FROM e; SET a.c = 1", "0A000"),
        ("SELECT FROM e WHERE current_setting('a.b') = '1'", "SET a.b = 1", "SELECT 1"),
        ("UPDATE e SET id = 2", insert, "UPDATE 2"),
    ] {
        assert_eq!(state_of(&mut client, "BEGIN").await, "");
        bind(&mut client, "p", query).await;
        assert_eq!(state_of(&mut client, between).await, "");
        assert_eq!(outcome_of(&mut client, "p").await, outcome, "{query}");
        assert_eq!(state_of(&mut client, "ROLLBACK").await, "");
    }

    // In one batch, outside `BEGIN`.
    bind(&mut client, "p", "TABLE e").await;
    bind(&mut client, "", insert).await;
    send(&mut client, b'E', "\0\0\0\0\0").await;
    send(&mut client, b'H', "").await;
    receive(&mut client, b"C").await;
    assert_eq!(outcome_of(&mut client, "p").await, "SELECT 1");

    // Another's write, once the client knows that the portal is bound.
    for (before, (message, reply), outcome) in
        [("", (b'H', b"2"), "SELECT 2"), ("BEGIN", (b'S', b"Z"), "SELECT 3")]
    {
        assert_eq!(state_of(&mut client, before).await, "");
        bind(&mut client, "p", "TABLE e").await;
        send(&mut client, message, "").await;
        receive(&mut client, reply).await;
        assert_eq!(state_of(&mut other, insert).await, "");
        assert_eq!(outcome_of(&mut client, "p").await, outcome);
    }
}

/// Executes the portal and syncs. Returns the first column of each row, and then any SQLSTATE.
async fn fetch(client: &mut DuplexStream, portal: &str, limit: u8) -> String {
    send(client, b'E', &format!("{portal}\0\0\0\0{}", limit as char)).await;
    send(client, b'S', "").await;
    let mut told = Vec::new();
    loop {
        match receive(client, b"DEZ").await {
            (b'D', row) => told.push(row[6..][..row.as_bytes()[5].into()].to_owned()),
            (b'E', error) => {
                told.extend(error.split('\0').find_map(|it| it.strip_prefix('C')).map(Into::into))
            }
            _ => return told.join(" "),
        }
    }
}

/// Begins a transaction with these portals, each of which is named after its place.
async fn begin_with(client: &mut DuplexStream, queries: &[&str]) {
    assert_eq!(state_of(client, "BEGIN").await, "");
    for (portal, query) in queries.iter().enumerate() {
        bind(client, &portal.to_string(), query).await;
    }
    send(client, b'S', "").await;
    assert_eq!(receive(client, b"EZ").await.0, b'Z', "{queries:?}");
}

const JOBS: &str = "CREATE TABLE jobs (id int PRIMARY KEY, n int, team int);
    CREATE TABLE teams (id int, spent int); CREATE VIEW ns AS SELECT n FROM jobs; CREATE SEQUENCE s";
const FRESH_JOBS: &str = "DELETE FROM jobs; DELETE FROM teams; INSERT INTO teams VALUES (1, 0);
    INSERT INTO jobs VALUES (1, 1, 1), (2, 2, 1), (3, 3, 1)";
const PLAIN: &str = "SELECT n FROM jobs ORDER BY n";
const LOCKING: &str = "SELECT n FROM jobs ORDER BY n FOR UPDATE";
const VOLATILE: &str = "SELECT n, random() FROM jobs ORDER BY n FOR UPDATE";

#[tokio::test(start_paused = true)]
async fn a_portal_that_runs_late_shows_no_later_state_than_the_next() {
    let (_network, nodes) = start(11).await;
    let (mut client, mut other) = (connect(&nodes[0]).await, connect(&nodes[1]).await);
    assert_eq!(state_of(&mut client, JOBS).await, "");
    for query in [
        LOCKING,
        "SELECT n, nextval('s') FROM jobs ORDER BY n",
        "SELECT n, current_setting('timezone') FROM jobs ORDER BY n",
    ] {
        for (write, queries) in [
            ("INSERT INTO jobs VALUES (0, 0)", &[query][..]),
            ("INSERT INTO jobs VALUES (0, 0); SELECT setval('s', 5)", &[query]),
            ("UPDATE jobs SET n = n + 1", &[query, PLAIN]),
        ] {
            assert_eq!(state_of(&mut client, FRESH_JOBS).await, "");
            begin_with(&mut client, queries).await;
            assert_eq!(state_of(&mut other, write).await, "");
            for (portal, own) in queries.iter().enumerate() {
                // As in PostgreSQL, a row is locked as it is by now.
                let is_renewed = *own == LOCKING && write.starts_with("UPDATE");
                let rows = if is_renewed { "2 3 4" } else { "1 2 3" };
                assert_eq!(fetch(&mut client, &portal.to_string(), 0).await, rows, "{query}");
            }
            assert_eq!(state_of(&mut client, "ROLLBACK").await, "");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_locking_portal_sees_no_more_of_anothers_write_than_the_rows_that_it_locks() {
    let (_network, nodes) = start(11).await;
    let (mut client, mut other) = (connect(&nodes[0]).await, connect(&nodes[1]).await);
    assert_eq!(state_of(&mut client, JOBS).await, "");
    let joined = "SELECT n + spent FROM jobs, teams ORDER BY 1 FOR UPDATE OF jobs";
    for (query, between) in [
        (LOCKING, "INSERT INTO jobs VALUES (0, 0)"),
        (VOLATILE, "INSERT INTO jobs VALUES (0, 0)"),
        (joined, "UPDATE teams SET spent = 10"),
    ] {
        assert_eq!(state_of(&mut client, FRESH_JOBS).await, "");
        begin_with(&mut client, &[query]).await;
        assert_eq!(state_of(&mut other, between).await, "");
        assert_eq!(fetch(&mut client, "0", 0).await, "1 2 3", "{query}");
        assert_eq!(state_of(&mut client, "ROLLBACK").await, "");
    }
}

#[tokio::test(start_paused = true)]
async fn a_locking_portal_follows_a_changed_row() {
    let (_network, nodes) = start(11).await;
    let (mut client, mut other) = (connect(&nodes[0]).await, connect(&nodes[1]).await);
    assert_eq!(state_of(&mut client, JOBS).await, "");
    let change = "UPDATE jobs SET n = n + 10 WHERE id = 3; INSERT INTO jobs VALUES (0, 0)";
    for queries in [&[LOCKING][..], &[LOCKING, PLAIN], &[VOLATILE], &[VOLATILE, PLAIN]] {
        assert_eq!(state_of(&mut client, FRESH_JOBS).await, "");
        begin_with(&mut client, queries).await;
        assert_eq!(state_of(&mut other, change).await, "");
        assert_eq!(fetch(&mut client, "0", 0).await, "1 2 13");
        assert_eq!(state_of(&mut client, "UPDATE teams SET spent = 1; COMMIT").await, "");
    }
}

#[tokio::test(start_paused = true)]
async fn a_locking_portal_follows_a_row_to_another_key_and_sees_no_later_one() {
    let (_network, nodes) = start(11).await;
    let (mut client, mut other) = (connect(&nodes[0]).await, connect(&nodes[1]).await);
    assert_eq!(state_of(&mut client, &format!("{JOBS}; {FRESH_JOBS}")).await, "");
    begin_with(&mut client, &[LOCKING]).await;
    let change = "UPDATE jobs SET id = 7 WHERE id = 3; INSERT INTO jobs VALUES (0, 0)";
    assert_eq!(state_of(&mut other, change).await, "");
    assert_eq!(fetch(&mut client, "0", 0).await, "1 2 3");
    assert_eq!(
        state_of(&mut other, "SELECT FROM jobs WHERE id = 7 FOR SHARE NOWAIT").await,
        "55P03"
    );
}

#[tokio::test(start_paused = true)]
async fn a_portal_whose_moment_has_passed_keeps_its_rows_or_is_refused() {
    let (_network, nodes) = start(11).await;
    let (mut client, mut other) = (connect(&nodes[0]).await, connect(&nodes[1]).await);
    assert_eq!(state_of(&mut client, JOBS).await, "");
    for (query, outcome) in [
        ("SELECT n, current_setting('timezone') FROM jobs ORDER BY n", "1 2 3"),
        ("SELECT n, nextval('s') FROM jobs ORDER BY n", "40001"),
        (LOCKING, "40001"),
    ] {
        assert_eq!(state_of(&mut client, FRESH_JOBS).await, "");
        begin_with(&mut client, &[query]).await;
        for _ in 0..60 {
            assert_eq!(state_of(&mut other, "UPDATE jobs SET n = n + 1").await, "");
            tokio::time::sleep(std::time::Duration::from_millis(250)).await;
        }
        assert_eq!(fetch(&mut client, "0", 0).await, outcome, "{query}");
        assert_eq!(state_of(&mut client, "ROLLBACK").await, "");
    }
}

#[tokio::test(start_paused = true)]
async fn a_locking_portal_skips_the_rows_that_its_transaction_has_changed() {
    let (_network, nodes) = start(11).await;
    let mut client = connect(&nodes[0]).await;
    assert_eq!(state_of(&mut client, &format!("{JOBS}; {FRESH_JOBS}")).await, "");
    let (delete, spend) = ("DELETE FROM jobs WHERE id = 2", "UPDATE teams SET spent = 1");
    let to_itself =
        "SELECT a.n FROM jobs b RIGHT JOIN jobs a ON true WHERE b.id = 3 ORDER BY 1 FOR UPDATE";
    let joined = "SELECT n FROM ns, teams ORDER BY n FOR UPDATE";
    for (query, write, rest) in [
        (LOCKING, delete, "3"),
        (LOCKING, "DELETE FROM jobs", ""),
        (LOCKING, "UPDATE jobs SET n = n WHERE id <> 2", "2"),
        (LOCKING, "SAVEPOINT a; DELETE FROM jobs; ROLLBACK TO a", "2 3"),
        (joined, delete, "3"),
        (joined, spend, ""),
        (&format!("{joined} OF ns"), spend, "2 3"),
        ("WITH t AS (TABLE teams) SELECT n FROM t, jobs ORDER BY n FOR UPDATE", spend, "2 3"),
        ("SELECT n FROM ns WHERE EXISTS (TABLE teams) ORDER BY n FOR UPDATE", spend, "2 3"),
        ("SELECT n FROM ns WHERE EXISTS (TABLE teams) ORDER BY n FOR UPDATE", delete, "3"),
        (&format!("SELECT * FROM ({LOCKING}) j"), delete, "3"),
        (&format!("WITH j AS ({LOCKING}) TABLE j"), delete, "3"),
        (&format!("{to_itself} OF a"), delete, "3"),
        (&format!("{to_itself} OF b"), delete, "2 3"),
        (
            "SELECT n FROM (TABLE jobs) j, (TABLE teams LIMIT 1) t ORDER BY n FOR UPDATE OF j",
            delete,
            "3",
        ),
        ("SELECT coalesce(n, (TABLE ns)) FROM ns ORDER BY 1 FOR UPDATE", delete, "3"),
        ("SELECT n, (SELECT nextval('s') + n) FROM ns ORDER BY n FOR UPDATE", delete, "3"),
        // When these are locked depends on PostgreSQL's plan.
        ("SELECT n FROM (TABLE jobs ORDER BY id DESC) j ORDER BY n FOR UPDATE", delete, "0A000"),
        (
            "SELECT (SELECT n FROM jobs WHERE id = i FOR UPDATE) FROM generate_series(1, 2) i",
            delete,
            "0A000",
        ),
        ("SELECT n FROM jobs ORDER BY n LIMIT 9 FOR UPDATE", delete, "3"),
        ("SELECT n FROM jobs ORDER BY n LIMIT 2 FOR UPDATE", delete, "0A000"),
    ] {
        begin_with(&mut client, &[query]).await;
        assert_eq!(fetch(&mut client, "0", 1).await, "1");
        assert_eq!(state_of(&mut client, write).await, "");
        assert_eq!(fetch(&mut client, "0", 0).await, rest, "{query}; {write}");
        assert_eq!(state_of(&mut client, "ROLLBACK").await, "");
    }
}

#[tokio::test(start_paused = true)]
async fn a_locking_portal_outlives_the_savepoint_of_its_first_fetch_only_with_its_locks() {
    let (_network, nodes) = start(11).await;
    let mut client = connect(&nodes[0]).await;
    assert_eq!(state_of(&mut client, &format!("{JOBS}; {FRESH_JOBS}")).await, "");
    for (then, rest) in [
        ("RELEASE a; DELETE FROM jobs WHERE id = 2", "3"),
        ("SAVEPOINT b; ROLLBACK TO b", "2 3"),
        ("RELEASE a; SAVEPOINT b; ROLLBACK TO b", "2 3"),
        ("ROLLBACK TO a", "0A000"),
    ] {
        begin_with(&mut client, &[LOCKING]).await;
        assert_eq!(state_of(&mut client, "SAVEPOINT a; UPDATE teams SET spent = 1").await, "");
        assert_eq!(fetch(&mut client, "0", 1).await, "1");
        assert_eq!(state_of(&mut client, then).await, "");
        assert_eq!(fetch(&mut client, "0", 0).await, rest, "{then}");
        assert_eq!(state_of(&mut client, "ROLLBACK").await, "");
    }
}

#[tokio::test(start_paused = true)]
async fn setting_a_default_is_tagged_as_a_set() {
    let (_network, nodes) = start(11).await;
    let mut client = connect(&nodes[0]).await;
    for (sql, tag) in [
        ("SET timezone TO DEFAULT", "SET"),
        ("SET TIME ZONE LOCAL", "SET"),
        ("SET LOCAL statement_timeout = DEFAULT", "SET"),
        ("RESET timezone", "RESET"),
    ] {
        bind(&mut client, "", sql).await;
        assert_eq!(outcome_of(&mut client, "").await, tag, "{sql}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_portal_that_another_follows_outlives_unrelated_ddl() {
    let (_network, nodes) = start(11).await;
    let mut clients = [connect(&nodes[0]).await, connect(&nodes[1]).await];
    assert_eq!(state_of(&mut clients[0], &format!("{JOBS}; {FRESH_JOBS}")).await, "");
    for (at, query) in [LOCKING, "SELECT n, nextval('s') FROM jobs ORDER BY n"].iter().enumerate() {
        for by in [0, 1] {
            begin_with(&mut clients[0], &[query, PLAIN]).await;
            let ddl = format!("CREATE VIEW v{at}{by} AS SELECT 1");
            assert_eq!(state_of(&mut clients[by], &ddl).await, "");
            // Its node has heard of that by now.
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            assert_eq!(fetch(&mut clients[0], "0", 0).await, "1 2 3", "{query}; {ddl}");
            assert_eq!(state_of(&mut clients[0], "COMMIT").await, "");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn many_small_results_in_portals_take_room_too() {
    let (_network, nodes) = start(11).await;
    let small = "SELECT repeat('x', n) FROM (VALUES (1), (1000000)) v (n)";
    let mut clients = Vec::new();
    for _ in 0..12 {
        let mut client = connect(&nodes[0]).await;
        begin_with(&mut client, &[small; 100]).await;
        for portal in 0..100 {
            if fetch(&mut client, &portal.to_string(), 1).await == "40001" {
                return assert_eq!(clients.len(), 10);
            }
        }
        clients.push(client);
    }
    panic!("portals hold more than the node keeps for all results");
}

#[tokio::test(start_paused = true)]
async fn rows_that_were_read_ahead_have_no_bind_refused() {
    let (_network, nodes) = start(11).await;
    let mut client = connect(&nodes[0]).await;
    assert_eq!(state_of(&mut client, &format!("{JOBS}; {FRESH_JOBS}")).await, "");
    assert_eq!(state_of(&mut client, "SET statement_timeout = 0").await, "");
    // It is just within what a connection's portals may hold.
    begin_with(&mut client, &["SELECT repeat('x', 1013) FROM teams, generate_series(1, 131040)"])
        .await;
    for portal in 1..30 {
        bind(&mut client, &portal.to_string(), "SELECT 1").await;
        assert_eq!(outcome_of(&mut client, &portal.to_string()).await, "SELECT 1");
    }
}

#[tokio::test(start_paused = true)]
async fn a_result_that_no_portal_may_hold_waits_for_its_execute() {
    let (_network, nodes) = start(11).await;
    let mut client = connect(&nodes[0]).await;
    let table = "CREATE TABLE e (id int); INSERT INTO e VALUES (0)";
    assert_eq!(state_of(&mut client, table).await, "");
    assert_eq!(state_of(&mut client, "SET statement_timeout = 0; BEGIN").await, "");
    // Together they are more than the node keeps for all results.
    for portal in 0..8 {
        let large = "SELECT repeat('x', 1000) FROM e, generate_series(1, 140000)";
        bind(&mut client, &portal.to_string(), large).await;
    }
    bind(&mut client, "small", "TABLE e").await;
    send(&mut client, b'S', "").await;
    receive(&mut client, b"Z").await;
    bind(&mut client, "", "SELECT 1").await;
    assert_eq!(outcome_of(&mut client, "").await, "SELECT 1");
    assert_eq!(state_of(&mut connect(&nodes[0]).await, "INSERT INTO e VALUES (1)").await, "");
    assert_eq!(outcome_of(&mut client, "7").await, "SELECT 140000");
    assert_eq!(state_of(&mut client, "DELETE FROM e").await, "");
    assert_eq!(outcome_of(&mut client, "small").await, "SELECT 1");
    assert_eq!(outcome_of(&mut client, "0").await, "0A000");
}

#[tokio::test(start_paused = true)]
async fn sql_moves_and_closes_a_portal_as_it_does_a_cursor() {
    let (_network, nodes) = start(11).await;
    let client = &mut connect(&nodes[0]).await;
    assert_eq!(state_of(client, &format!("{JOBS}; {FRESH_JOBS}")).await, "");
    begin_with(client, &[PLAIN, LOCKING]).await;
    assert_eq!(state_of(client, "MOVE FORWARD 1 \"0\"").await, "");
    assert_eq!(fetch(client, "0", 1).await, "2");
    bind(client, "", "MOVE FORWARD 5 \"1\"").await;
    assert_eq!(outcome_of(client, "").await, "MOVE 3");
    assert_eq!(state_of(client, "CLOSE \"0\"").await, "");
    assert_eq!(fetch(client, "0", 1).await, "34000");

    assert_eq!(state_of(client, "ROLLBACK").await, "");
    begin_with(client, &[PLAIN]).await;
    assert_eq!(state_of(client, "FETCH 1 \"0\"").await, "0A000");
    assert_eq!(state_of(client, "ROLLBACK; BEGIN; DECLARE c CURSOR FOR SELECT 1").await, "");
    assert_eq!(fetch(client, "c", 1).await, "0A000");
}
