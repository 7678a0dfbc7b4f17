//! What a session is promised, on whole nodes in memory and in simulated time.

#[path = "sessions/bypasses.rs"]
mod bypasses;
#[path = "sessions/catalogs.rs"]
mod catalogs;
mod common;
#[path = "sessions/crowds.rs"]
mod crowds;
#[path = "sessions/deadlines.rs"]
mod deadlines;
#[path = "sessions/draws.rs"]
mod draws;
#[path = "sessions/hits.rs"]
mod hits;
#[path = "sessions/long_keys.rs"]
mod long_keys;
#[path = "sessions/moves.rs"]
mod moves;
#[path = "sessions/portals.rs"]
mod portals;
#[path = "sessions/slides.rs"]
mod slides;
#[path = "sessions/starts.rs"]
mod starts;

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tributary_gateway::Session;
use tributary_host::memory::{Network, Stalls};
use tributary_node::{Config, Node};
use tributary_value::{SqlState, Value};

const COUNT: &str = "SELECT count(*) FROM votes WHERE thread = 1";
/// No cache has this shape.
const UNCACHED_COUNT: &str = "SELECT count(*) FROM votes";

async fn start(seed: u64) -> (Network, Vec<Node>) {
    let (network, nodes) = common::start(seed).await;
    let mut session = nodes[0].gateway.session();
    run(&mut session, "CREATE TABLE votes (thread int, voter int, PRIMARY KEY (thread, voter))")
        .await;
    run(&mut session, "CREATE CACHE votes_for AS SELECT count(*) FROM votes WHERE thread = $1")
        .await;
    (network, nodes)
}

/// The first value of the result, or null.
async fn run(session: &mut Session, sql: &str) -> Value {
    let answer = session.execute(sql, &[]).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
    answer.rows.into_iter().flatten().next().unwrap_or(Value::Null)
}

async fn failure(session: &mut Session, sql: &str) -> SqlState {
    session.execute(sql, &[]).await.expect_err(sql).state
}

async fn hand_over(from: &mut Session, to: &mut Session) {
    let token = run(from, "SHOW tributary.token").await;
    run(to, &format!("SET tributary.token = '{}'", token.as_str().unwrap())).await;
}

/// Repeats a statement for as long as it is refused.
async fn insist(session: &mut Session, sql: &str) -> Value {
    for _ in 0..100 {
        match session.execute(sql, &[]).await {
            Ok(answer) => return answer.rows.into_iter().flatten().next().unwrap_or(Value::Null),
            Err(error) => assert_eq!(error.state, SqlState::REFUSED, "{sql}: {error}"),
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("{sql} keeps being refused");
}

#[tokio::test(start_paused = true)]
async fn a_write_shows_on_its_gateway_at_once_and_elsewhere_with_the_token() {
    let (_network, nodes) = start(1).await;
    let [mut writer, mut neighbour, mut remote] =
        [0, 0, 1].map(|node| nodes[node].gateway.session());
    for voter in 1..=30 {
        run(&mut writer, &format!("INSERT INTO votes VALUES (1, {voter})")).await;
        let sql = if voter % 2 == 0 { COUNT } else { UNCACHED_COUNT };
        assert_eq!(run(&mut neighbour, sql).await, Value::Int(voter));
        hand_over(&mut writer, &mut remote).await;
        assert_eq!(run(&mut remote, sql).await, Value::Int(voter));
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_local_commit_the_next_read_or_token_shows_it() {
    let (_network, nodes) = start(2).await;
    let [mut writer, mut remote] = [0, 1].map(|node| nodes[node].gateway.session());
    run(&mut writer, "SET synchronous_commit = local").await;
    for voter in 1..=40 {
        run(&mut writer, &format!("INSERT INTO votes VALUES (1, {voter})")).await;
        let count = match voter % 4 {
            0 => run(&mut writer, COUNT).await,
            1 => run(&mut writer, UNCACHED_COUNT).await,
            2 => {
                hand_over(&mut writer, &mut remote).await;
                run(&mut remote, COUNT).await
            }
            _ => {
                let copy = "INSERT INTO votes SELECT 2, count(*) FROM votes WHERE thread = 1 RETURNING voter";
                let count = run(&mut writer, copy).await;
                run(&mut writer, "DELETE FROM votes WHERE thread = 2").await;
                count
            }
        };
        assert_eq!(count, Value::Int(voter));
    }
}

#[tokio::test(start_paused = true)]
async fn a_session_that_was_told_of_a_duplicate_can_read_it() {
    let (_network, nodes) = start(3).await;
    let [mut first, mut second] = [0, 1].map(|node| nodes[node].gateway.session());
    run(&mut first, "SET synchronous_commit = local").await;
    for voter in 1..=30 {
        let insert = format!("INSERT INTO votes VALUES (1, {voter})");
        run(&mut first, &insert).await;
        if voter % 2 == 0 {
            assert_eq!(failure(&mut second, &insert).await, SqlState::UNIQUE_VIOLATION);
        } else {
            run(&mut second, &format!("{insert} ON CONFLICT DO NOTHING")).await;
        }
        assert_eq!(run(&mut second, COUNT).await, Value::Int(voter));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_refuses_writes_and_sessions_that_are_past_it() {
    let (network, nodes) = start(4).await;
    let [mut writer, mut traveller, mut stranded] =
        [0, 2, 2].map(|node| nodes[node].gateway.session());
    traveller.execute("SET tributary.max_staleness = '1h'", &[]).await.unwrap();
    network.isolate(nodes[2].host.address());
    let state = failure(&mut stranded, "INSERT INTO votes VALUES (9, 9)").await;
    assert!(matches!(state, SqlState::REFUSED | SqlState::OUTCOME_UNKNOWN), "{state}");

    insist(&mut writer, "INSERT INTO votes VALUES (1, 1)").await;
    hand_over(&mut writer, &mut traveller).await;
    assert_eq!(failure(&mut traveller, COUNT).await, SqlState::REFUSED);
    assert_eq!(failure(&mut traveller, UNCACHED_COUNT).await, SqlState::REFUSED);

    network.heal();
    assert_eq!(insist(&mut traveller, COUNT).await, Value::Int(1));
}

#[tokio::test(start_paused = true)]
async fn ddl_from_several_nodes_at_once_all_takes_effect() {
    let (_network, nodes) = start(5).await;
    let creating: Vec<_> = (0..9)
        .map(|i| {
            let (node, sql) = (&nodes[i % 3], format!("CREATE TABLE t{i} (id int PRIMARY KEY)"));
            let mut session = node.gateway.session();
            node.host.run(async move { run(&mut session, &sql).await })
        })
        .collect();
    for created in creating {
        created.await.unwrap();
    }
    for (node, i) in nodes.iter().cycle().skip(1).zip(0..9) {
        run(&mut node.gateway.session(), &format!("INSERT INTO t{i} VALUES (1)")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_constraint_that_old_rows_break_is_not_kept() {
    let (_network, nodes) = start(6).await;
    let mut session = nodes[0].gateway.session();
    run(&mut session, "INSERT INTO votes VALUES (1, 1), (2, 1)").await;
    let (unique, check) =
        ("ALTER TABLE votes ADD UNIQUE (voter)", "ALTER TABLE votes ADD CHECK (thread < 2)");
    assert_eq!(failure(&mut session, unique).await, SqlState::UNIQUE_VIOLATION);
    assert_eq!(failure(&mut session, check).await, SqlState::CHECK_VIOLATION);
    run(&mut session, "INSERT INTO votes VALUES (3, 1)").await;

    run(&mut session, "DELETE FROM votes WHERE thread > 1").await;
    run(&mut session, unique).await;
    run(&mut session, check).await;
    assert_eq!(
        failure(&mut session, "INSERT INTO votes VALUES (0, 1)").await,
        SqlState::UNIQUE_VIOLATION
    );
    assert_eq!(
        failure(&mut session, "INSERT INTO votes VALUES (2, 2)").await,
        SqlState::CHECK_VIOLATION
    );
}

#[tokio::test(start_paused = true)]
async fn a_read_only_transaction_reads_caches_and_tables_at_one_epoch() {
    let (_network, nodes) = start(7).await;
    let [mut writer, mut reader] = [0, 0].map(|node| nodes[node].gateway.session());
    for voter in 0..10 {
        run(&mut reader, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await;
        assert_eq!(
            run(&mut reader, if voter % 2 == 0 { COUNT } else { UNCACHED_COUNT }).await,
            Value::Int(voter)
        );
        run(&mut writer, &format!("INSERT INTO votes VALUES (1, {voter})")).await;
        assert_eq!(run(&mut reader, COUNT).await, Value::Int(voter));
        assert_eq!(run(&mut reader, UNCACHED_COUNT).await, Value::Int(voter));
        run(&mut reader, "COMMIT").await;
    }
    let suggested = reader.execute("SHOW UNCACHED QUERIES", &[]).await.unwrap();
    assert_eq!(suggested.rows[0][0], Value::Int(15));
}

#[tokio::test(start_paused = true)]
async fn clients_past_the_limit_are_turned_away_until_one_leaves() {
    let (_network, nodes) = start(8).await;
    let connect = async || {
        let (mut client, server) = tokio::io::duplex(4096);
        let gateway = nodes[0].gateway.clone();
        let served = nodes[0].host.run(async move { gateway.serve(server).await });
        client.write_all(b"\0\0\0\x18\0\x03\0\0user\0tributary\0\0").await.unwrap();
        (client.read_u8().await.unwrap(), client, served)
    };
    let mut admitted = Vec::new();
    for _ in 0..Config::default().gateway.max_connections {
        admitted.push(connect().await);
    }
    assert!(admitted.iter().all(|(reply, ..)| *reply == b'R'));
    assert_eq!(connect().await.0, b'E');
    let (_, client, served) = admitted.pop().unwrap();
    drop(client);
    served.await;
    assert_eq!(connect().await.0, b'R');
}

#[tokio::test(start_paused = true)]
async fn a_node_that_resigns_is_given_nothing_back_and_still_takes_writes() {
    for leaving in 0..3 {
        let (_network, nodes) = start(9).await;
        let node = &nodes[leaving];
        let leads_something = || {
            let members = node.cluster.membership();
            members.groups().any(|(_, group)| group.leader == Some(node.cluster.node_id()))
        };
        // Long enough for leaders to be spread as planned, or to return there.
        let settle = || tokio::time::sleep(Duration::from_secs(10));
        settle().await;
        assert!(leads_something());
        tokio::time::timeout(Duration::from_secs(1), node.replicas.resign()).await.unwrap();
        settle().await;
        assert!(!leads_something());
        let mut session = node.gateway.session();
        run(&mut session, "INSERT INTO votes SELECT i, i FROM generate_series(1, 20) i").await;
    }
}

async fn connect(node: &Node) -> DuplexStream {
    let (client, server) = tokio::io::duplex(1 << 16);
    let gateway = node.gateway.clone();
    node.host.spawn(async move { gateway.serve(server).await });
    log_in(client).await
}

async fn log_in(mut client: DuplexStream) -> DuplexStream {
    client.write_all(b"\0\0\0\x18\0\x03\0\0user\0tributary\0\0").await.unwrap();
    receive(&mut client, b"Z").await;
    client
}

async fn send(client: &mut DuplexStream, kind: u8, body: &str) {
    let message = [&[kind][..], &(body.len() as u32 + 4).to_be_bytes(), body.as_bytes()].concat();
    client.write_all(&message).await.unwrap();
}

/// Skips to a message of one of these kinds, and returns its kind and how its body starts.
async fn receive(client: &mut DuplexStream, kinds: &[u8]) -> (u8, String) {
    loop {
        let kind = client.read_u8().await.unwrap();
        let mut body = vec![0; (client.read_u32().await.unwrap() as usize - 4).min(1024)];
        client.read_exact(&mut body).await.unwrap();
        if kinds.contains(&kind) {
            return (kind, String::from_utf8_lossy(&body).into());
        }
    }
}

/// Sends a simple query, and returns its first error's SQLSTATE, or else the empty string.
async fn state_of(client: &mut DuplexStream, sql: &str) -> String {
    send(client, b'Q', &format!("{sql}\0")).await;
    let (kind, body) = receive(client, b"EZ").await;
    if kind == b'E' {
        receive(client, b"Z").await;
    }
    body.split('\0').find_map(|field| field.strip_prefix('C')).unwrap_or_default().into()
}

#[tokio::test(start_paused = true)]
async fn a_copy_sets_what_its_defaults_set_and_takes_rows_without_columns() {
    let (_network, nodes) = start(11).await;
    let mut client = connect(&nodes[0]).await;
    let tables = "CREATE TABLE none ();
        CREATE TABLE noted (id int, note text DEFAULT set_config('app.a', '1', false))";
    assert_eq!(state_of(&mut client, tables).await, "");
    for (table, data) in [("none", "\n\n"), ("noted (id)", "1\n")] {
        send(&mut client, b'Q', &format!("COPY {table} FROM STDIN\0")).await;
        send(&mut client, b'd', data).await;
        send(&mut client, b'c', "").await;
        assert_eq!(receive(&mut client, b"CE").await.0, b'C', "{table}");
        receive(&mut client, b"Z").await;
    }
    assert_eq!(state_of(&mut client, "SHOW app.a").await, "");
}

#[tokio::test(start_paused = true)]
async fn a_new_default_mode_is_only_for_later_transactions() {
    let (_network, nodes) = start(11).await;
    let mut client = connect(&nodes[0]).await;
    for (setting, state) in [
        ("SET default_transaction_read_only = on", ""),
        ("SET default_transaction_read_only = off", "25006"),
        ("SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE", "25006"),
        ("RESET ALL", "25006"),
    ] {
        let script = format!("{setting}; DELETE FROM votes");
        assert_eq!(state_of(&mut client, &script).await, state, "{setting}");
    }
    assert_eq!(state_of(&mut client, "RESET ALL").await, "");
    assert_eq!(state_of(&mut client, "DELETE FROM votes").await, "");
}

#[tokio::test(start_paused = true)]
async fn a_new_client_prepares_one_statement_in_each_turn() {
    let (_network, nodes) = start(10).await;
    let turns = async |statements: usize| {
        let (mut sent, mut replies) = (b"\0\0\0\x18\0\x03\0\0user\0tributary\0\0".to_vec(), vec![]);
        sent.extend(b"P\0\0\0\x10\0SELECT 1\0\0\0".repeat(statements));
        let served = nodes[0].gateway.serve(tokio::io::join(&sent[..], &mut replies));
        let (mut served, mut turns) = (std::pin::pin!(served), 0);
        std::future::poll_fn(|context| {
            turns += 1;
            served.as_mut().poll(context)
        })
        .await;
        turns
    };
    turns(1).await;
    assert_eq!(turns(21).await - turns(1).await, 20);
}

#[tokio::test(start_paused = true)]
async fn large_results_are_refused_while_too_many_are_unsent() {
    let (_network, nodes) = start(10).await;
    let ask = async |mebibytes: usize| {
        let mut client = connect(&nodes[0]).await;
        let sql = format!("SELECT repeat('x', n << 20) FROM (VALUES ({mebibytes})) v (n)\0");
        send(&mut client, b'Q', &sql).await;
        (receive(&mut client, b"DE").await, client)
    };
    let mut stalled = Vec::new();
    for _ in 0..16 {
        let ((kind, _), client) = ask(64).await;
        assert_eq!(kind, b'D');
        stalled.push(client);
    }
    let ((kind, error), _) = ask(2).await;
    assert!(kind == b'E' && error.contains("C40001"), "{error}");
    assert_eq!(ask(0).await.0.0, b'D');
    stalled.pop();
    // In simulated time, this ends only once the node has nothing left to do.
    tokio::time::sleep(Duration::from_millis(1)).await;
    assert_eq!(ask(2).await.0.0, b'D');
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_fails_leaves_no_row() {
    let (_network, nodes) = start(11).await;
    let lines = |count| String::from_iter((0..count).map(|voter| format!("1\t{voter}\n")));
    for (query, data, state) in [
        ("COPY votes FROM STDIN\0", lines(30_000) + "x\ty\n", "22P02"),
        ("COPY votes FROM STDIN; SELECT 1 / 0\0", lines(2), "22012"),
        ("COPY votes FROM STDIN\0", lines(260_000), "have one shard key"),
        ("COPY votes FROM STDIN\0", lines(260_000) + "x\ty\n", "22P02"),
        (
            "BEGIN ISOLATION LEVEL REPEATABLE READ; COPY votes FROM STDIN\0",
            lines(260_000),
            "tributary.copy_in_batches",
        ),
    ] {
        let mut client = connect(&nodes[2]).await;
        send(&mut client, b'Q', query).await;
        assert_eq!(receive(&mut client, b"GE").await.0, b'G');
        send(&mut client, b'd', &data).await;
        send(&mut client, b'c', "").await;
        let (_, error) = receive(&mut client, b"EZ").await;
        assert!(error.contains(state), "{error}");
        assert_eq!(run(&mut nodes[2].gateway.session(), UNCACHED_COUNT).await, Value::Int(0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_copy_ends_at_a_timeout_only_if_its_client_has_chosen_one() {
    let (_network, nodes) = start(11).await;
    for (set, outcome, rows) in [("SET statement_timeout = '5s';", "C40001", 0), ("", "COPY 8", 8)]
    {
        let mut client = connect(&nodes[2]).await;
        send(&mut client, b'Q', &format!("{set} COPY votes FROM STDIN\0")).await;
        assert_eq!(receive(&mut client, b"GE").await.0, b'G');
        for voter in 0..8 {
            send(&mut client, b'd', &format!("1\t{voter}\n")).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        send(&mut client, b'c', "").await;
        let (_, reply) = receive(&mut client, b"CE").await;
        assert!(reply.contains(outcome), "{reply}");
        assert_eq!(run(&mut nodes[2].gateway.session(), UNCACHED_COUNT).await, Value::Int(rows));
    }
}

#[tokio::test(start_paused = true)]
async fn so_does_a_copy_to_a_slow_client() {
    let (_network, nodes) = start(11).await;
    let copy = "COPY (SELECT repeat('x', 500) || n FROM generate_series(1, 50000) n) TO STDOUT";
    for (set, outcome) in [("SET statement_timeout = '5s';", "C40001"), ("", "COPY 50000")] {
        let mut client = connect(&nodes[2]).await;
        send(&mut client, b'Q', &format!("{set} {copy}\0")).await;
        assert_eq!(receive(&mut client, b"HE").await.0, b'H');
        tokio::time::sleep(Duration::from_secs(8)).await;
        let (_, reply) = receive(&mut client, b"CE").await;
        assert!(reply.contains(outcome), "{reply}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_is_cancelled_between_two_of_its_messages() {
    let (_network, nodes) = start(11).await;
    let (mut client, key) = deadlines::connect_with_key(&nodes[2]).await;
    send(&mut client, b'Q', "COPY votes FROM STDIN\0").await;
    assert_eq!(receive(&mut client, b"GE").await.0, b'G');
    deadlines::cancel(&nodes[2], key).await;
    send(&mut client, b'd', "1\t1\n").await;
    send(&mut client, b'c', "").await;
    let (_, reply) = receive(&mut client, b"CE").await;
    assert!(reply.contains("C57014"), "{reply}");
    assert_eq!(run(&mut nodes[2].gateway.session(), UNCACHED_COUNT).await, Value::Int(0));
}

#[tokio::test(start_paused = true)]
async fn a_copy_has_no_tag_unless_it_has_committed() {
    let extended = [
        (b'P', "\0COPY votes FROM STDIN\0\0\0"),
        (b'B', "\0\0\0\0\0\0\0\0"),
        (b'E', "\0\0\0\0\0"),
        (b'S', ""),
    ];
    for messages in [&[(b'Q', "COPY votes FROM STDIN\0")][..], &extended] {
        let (network, nodes) = start(11).await;
        let mut client = connect(&nodes[2]).await;
        for (kind, body) in messages {
            send(&mut client, *kind, body).await;
        }
        assert_eq!(receive(&mut client, b"GE").await.0, b'G');
        network.isolate(nodes[2].host.address());
        tokio::time::sleep(Duration::from_secs(3)).await;
        for (kind, body) in [(b'd', "1\t1\n"), (b'c', ""), (b'S', "")] {
            send(&mut client, kind, body).await;
        }
        assert_eq!(receive(&mut client, b"CE").await.0, b'E');
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_repeats_a_batch_that_was_refused() {
    let (network, nodes) = start(11).await;
    let mut client = connect(&nodes[2]).await;
    send(&mut client, b'Q', "SET tributary.copy_in_batches = on; COPY votes FROM STDIN\0").await;
    assert_eq!(receive(&mut client, b"GE").await.0, b'G');
    network.isolate(nodes[2].host.address());
    tokio::time::sleep(Duration::from_secs(10)).await;
    send(&mut client, b'd', "1\t1\n1\t2\n").await;
    send(&mut client, b'c', "").await;
    let mut other = nodes[2].gateway.session();
    assert_eq!(failure(&mut other, "INSERT INTO votes VALUES (9, 9)").await, SqlState::REFUSED);
    tokio::time::sleep(Duration::from_secs(1)).await;
    network.heal();
    assert_eq!(receive(&mut client, b"CE").await, (b'C', "COPY 2\0".into()));
    assert_eq!(insist(&mut other, COUNT).await, Value::Int(2));
}

#[tokio::test(start_paused = true)]
async fn one_timeout_covers_all_the_messages_of_a_statement() {
    let (network, nodes) = start(12).await;
    let leader = nodes[0].cluster.membership().sequencer().leader;
    let [near, far] = [true, false].map(|leads| {
        nodes.iter().find(|node| (Some(node.cluster.node_id()) == leader) == leads).unwrap()
    });
    let (mut writer, mut client) = (near.gateway.session(), connect(far).await);
    network.isolate(far.host.address());
    run(&mut writer, "CREATE TABLE late (id int PRIMARY KEY)").await;
    let token = run(&mut writer, "SHOW tributary.token").await;
    let token = token.as_str().unwrap();
    let set = format!("SET statement_timeout = 1000; SET tributary.token = '{token}'\0");
    send(&mut client, b'Q', &set).await;
    assert_eq!(receive(&mut client, b"ZE").await.0, b'Z');

    // Parsing waits for the table, and the write then waits for its shard.
    let sent = tokio::time::Instant::now();
    send(&mut client, b'P', "\0INSERT INTO late VALUES (1)\0\0\0").await;
    for (kind, zeros) in [(b'B', 8), (b'E', 5), (b'S', 0)] {
        send(&mut client, kind, &"\0".repeat(zeros)).await;
    }
    tokio::time::sleep(Duration::from_millis(500)).await;
    network.heal();
    far.cluster.wait_epoch(writer.epoch()).await;
    network.isolate(far.host.address());
    assert_eq!(receive(&mut client, b"1E").await.0, b'1');
    assert_eq!(receive(&mut client, b"CE").await.0, b'E');
    assert!(sent.elapsed() < Duration::from_millis(1100), "{:?}", sent.elapsed());
}

#[tokio::test(start_paused = true)]
async fn only_caches_that_would_have_paid_are_suggested() {
    let (_network, nodes) = start(9).await;
    let session = &mut nodes[0].gateway.session();
    for n in 0..60 {
        run(session, &format!("SELECT thread FROM votes WHERE voter = {}", n % 3)).await;
        run(session, &format!("SELECT voter FROM votes WHERE thread = 1 AND voter > {n}")).await;
        run(session, &format!("SELECT count(*) FROM votes WHERE thread + voter > {}", n % 3)).await;
    }
    let shown = session.execute("SHOW UNCACHED QUERIES", &[]).await.unwrap().rows;
    let mut advice: Vec<_> = shown.iter().map(|row| row[3].as_str().unwrap()).collect();
    advice.sort();
    assert!(advice[0].starts_with("-- each key would depend on every row of votes"), "{advice:?}");
    assert!(advice[1].starts_with("-- its arguments seldom repeat"), "{advice:?}");
    assert!(advice[2].starts_with("CREATE CACHE votes_by_voter AS "), "{advice:?}");
    run(session, advice[2]).await;
}

#[tokio::test(start_paused = true)]
async fn a_query_that_scans_is_advised_a_cache_even_if_its_arguments_never_repeat() {
    let (_network, nodes) = start(10).await;
    let session = &mut nodes[0].gateway.session();
    run(session, "CREATE TABLE carts (id int PRIMARY KEY, who int, item int, UNIQUE (who, item))")
        .await;
    for n in 0..60 {
        run(session, &format!("SELECT item FROM carts WHERE who = {n}")).await;
    }
    let shown = session.execute("SHOW UNCACHED QUERIES", &[]).await.unwrap().rows;
    assert!(shown[0][3].as_str().unwrap().starts_with("CREATE CACHE carts_by_who "), "{shown:?}");
}

#[tokio::test(start_paused = true)]
async fn a_cache_that_does_not_serve_says_why() {
    let (_network, nodes) = start(10).await;
    let session = &mut nodes[0].gateway.session();
    run(session, "CREATE CACHE latest AS SELECT * FROM votes WHERE thread = $1 ORDER BY voter")
        .await;
    for (query, cache, clause) in [
        ("* FROM votes WHERE thread = 1 ORDER BY voter DESC", "latest", "ORDER BY"),
        ("* FROM votes WHERE thread = 1 ORDER BY voter LIMIT 1", "latest", "LIMIT"),
        ("voter FROM votes WHERE thread = 1 ORDER BY voter", "latest", "the columns"),
        ("count(*) FROM votes WHERE voter = 1", "votes_for", "WHERE"),
    ] {
        let plan = session.execute(&format!("EXPLAIN SELECT {query}"), &[]).await.unwrap().rows;
        let last = plan.last().unwrap()[0].as_str().unwrap();
        assert!(
            last.starts_with(&format!("Nearest cache: {cache}, which differs in {clause}")),
            "{last}"
        );
    }
    let outdated = "SELECT string_agg(name, ',') FROM tributary.caches WHERE state = 'outdated'";
    assert_eq!(run(session, outdated).await, Value::Null);
    run(session, "ALTER TABLE votes ADD weight int").await;
    assert_eq!(run(session, outdated).await, Value::text("latest"));
}

#[tokio::test(start_paused = true)]
async fn a_prepared_statement_is_explained_as_its_query_is() {
    let (_network, nodes) = start(10).await;
    let session = &mut nodes[0].gateway.session();
    let query = "SELECT count(*) FROM votes WHERE thread =";
    run(session, &format!("PREPARE counted AS {query} $1")).await;
    let plan = session.execute("EXPLAIN EXECUTE counted(1)", &[]).await.unwrap().rows;
    assert_eq!(plan[0][0], Value::text("Served by cache votes_for"));
    assert_eq!(plan, session.execute(&format!("EXPLAIN {query} 1"), &[]).await.unwrap().rows);
    for wrong in ["counted", "counted('one')", "unknown(1)"] {
        session.execute(&format!("EXPLAIN EXECUTE {wrong}"), &[]).await.unwrap_err();
    }
}

/// A column of `tributary.caches` for the cache `profile`.
async fn figure(session: &mut Session, column: &str) -> i64 {
    let sql = format!("SELECT ({column})::bigint FROM tributary.caches WHERE name = 'profile'");
    run(session, &sql).await.as_int().unwrap()
}

#[tokio::test(start_paused = true)]
async fn results_that_nobody_reads_cost_nothing_and_are_right_when_someone_does() {
    const USERS: i64 = 2000;
    let init = tributary_fleet::Init { nodes: 3, shards: Some(4), replicas: 3 };
    // With time to spare, a node would catch them up in the background.
    let (_network, nodes) =
        common::start_tuned(11, init, |it| it.thresholds.spare_burst = Duration::ZERO).await;
    let session = &mut nodes[0].gateway.session();
    let profile = |user: &str| {
        format!(
            "SELECT plan + users.id FROM users JOIN firms ON firms.id = firm WHERE users.id = {user}"
        )
    };
    for sql in [
        "CREATE TABLE users (id int PRIMARY KEY, firm int)",
        "CREATE TABLE firms (id int PRIMARY KEY, plan int)",
        "INSERT INTO firms VALUES (1, 0), (2, 7)",
        &format!("INSERT INTO users SELECT g, 1 FROM generate_series(1, {USERS}) g"),
        &format!("CREATE CACHE profile AS {}", profile("$1")),
    ] {
        run(session, sql).await;
    }
    for user in 1..=USERS {
        run(session, &profile(&user.to_string())).await;
    }
    tokio::time::sleep(Duration::from_millis(1250)).await;
    for plan in 1..=5 {
        run(session, &format!("UPDATE firms SET plan = {plan} WHERE id = 1")).await;
    }
    run(session, "UPDATE users SET firm = 2 WHERE id % 100 = 0").await;
    assert_eq!(figure(session, "upkeep_ms * 1000").await, 0);
    let fills = || {
        nodes.iter().map(|it| it.host.metrics().total("tributary_cache_fills_total")).sum::<f64>()
    };
    let filled = fills();
    for user in (10..=USERS).step_by(10) {
        let plan = if user % 100 == 0 { 7 } else { 5 };
        assert_eq!(run(session, &profile(&user.to_string())).await, Value::Int(plan + user));
    }
    assert_eq!(fills(), filled, "each caught up, and none was filled");

    // Further behind than anything is kept for, they are filled again.
    for plan in 6..=300 {
        run(session, &format!("UPDATE firms SET plan = {plan} WHERE id = 1")).await;
    }
    for user in (1..=USERS).step_by(50) {
        assert_eq!(run(session, &profile(&user.to_string())).await, Value::Int(300 + user));
    }
}

#[tokio::test(start_paused = true)]
async fn a_costly_result_catches_up_for_its_readers_while_writes_go_on() {
    let (_network, nodes) = start(12).await;
    let (reader, writer) = (&mut nodes[0].gateway.session(), &mut nodes[1].gateway.session());
    let query =
        "SELECT cardinality(array_agg(voter)), (SELECT count(*) FROM votes WHERE thread = 2)
        FROM votes WHERE thread = 1";
    run(writer, "INSERT INTO votes SELECT 1, g FROM generate_series(1, 5000) g").await;
    run(writer, &format!("CREATE CACHE profile AS {query}")).await;
    let writing = async {
        for voter in 5001..=5040 {
            run(writer, &format!("INSERT INTO votes VALUES (1, {voter}), (2, {voter})")).await;
        }
    };
    let reading = async {
        let mut seen = 0;
        while seen < 5040 {
            let row = reader.execute(query, &[]).await.unwrap().rows.remove(0);
            let [first, second] = [0, 1].map(|column| row[column].as_int().unwrap());
            assert!(first >= seen && first == 5000 + second, "{row:?} after {seen}");
            seen = first;
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::sleep(Duration::from_secs(1)).await;
    tokio::join!(writing, reading);
    assert!(figure(reader, "misses").await <= 3);
}

/// Long enough to be parsed and bound on another thread.
fn long_insert(voter: &str) -> String {
    format!("INSERT INTO votes VALUES {}(1, {voter})", "(1, 1), ".repeat(5000))
}

/// From now on each of the nodes' tasks waits for a core, for up to a day. A test's own do not.
fn starve(network: &Network) {
    let longest = Duration::from_secs(24 * 60 * 60);
    network.set_stalls(Stalls { probability: 1.0, longest, ..Stalls::default() });
}

#[tokio::test(start_paused = true)]
async fn a_long_statement_times_out_while_its_parsing_or_binding_waits_for_a_core() {
    for is_parsed in [false, true] {
        let (network, nodes) = start(12).await;
        let (mut session, insert) = (nodes[0].gateway.session(), long_insert("length(';')"));
        run(&mut session, "SET statement_timeout = 1000").await;
        let mut failed = std::pin::pin!(failure(&mut session, &insert));
        if is_parsed {
            assert!(futures::poll!(&mut failed).is_pending());
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        starve(&network);
        let failed = tokio::time::timeout(Duration::from_millis(1100), failed).await;
        assert_eq!(failed, Ok(SqlState::REFUSED), "{is_parsed}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_parsing_of_a_long_simple_query_times_out() {
    for rest in ["", ";\n", " -- a;b", "; SELECT 1"] {
        let (network, nodes) = start(12).await;
        let (client, server) = tokio::io::duplex(1 << 16);
        let gateway = nodes[0].gateway.clone();
        tokio::spawn(async move { gateway.serve(server).await });
        let mut client = log_in(client).await;
        assert_eq!(state_of(&mut client, "SET statement_timeout = 1000").await, "");
        starve(&network);
        let sql = long_insert("2") + rest;
        let state = tokio::time::timeout(Duration::from_millis(1100), state_of(&mut client, &sql));
        assert_eq!(state.await.as_deref(), Ok("40001"), "{rest}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_statement_whose_preparing_was_refused_can_be_prepared_again() {
    let (network, nodes) = start(13).await;
    let mut client = connect(&nodes[2]).await;
    for (name, sql) in [("sweep", "DELETE FROM votes"), ("count", UNCACHED_COUNT)] {
        let mut prepare = async || {
            send(&mut client, b'P', &format!("{name}\0{sql}\0\0\0")).await;
            send(&mut client, b'D', &format!("S{name}\0")).await;
            send(&mut client, b'S', "").await;
            let (kind, reply) = receive(&mut client, b"tE").await;
            receive(&mut client, b"Z").await;
            if kind == b'E' { Err(reply) } else { Ok(()) }
        };
        network.isolate(nodes[2].host.address());
        tokio::time::sleep(Duration::from_secs(2)).await;
        let first = prepare().await;
        network.heal();
        tokio::time::sleep(Duration::from_secs(10)).await;
        if first.is_err() {
            assert_eq!(prepare().await, Ok(()), "{sql}");
        }
    }
}
