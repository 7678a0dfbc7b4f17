//! Every statement ends at its timeout or its cancellation, whatever it is waiting for.

use tokio::time::{Instant, sleep, timeout};
use tributary_host::memory::Conditions;

use super::*;

const SECOND: Duration = Duration::from_secs(1);
/// By which a statement may be late, in simulated time.
const SLACK: Duration = Duration::from_millis(150);
const SCHEMA: [&str; 4] = [
    "CREATE SEQUENCE s",
    "CREATE TABLE t (id serial PRIMARY KEY, n int)",
    "INSERT INTO t (n) SELECT g FROM generate_series(1, 600) g",
    "CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES t)",
];

async fn start_with_schema() -> (Network, Vec<Node>) {
    let (network, nodes) = start(31).await;
    for sql in SCHEMA {
        run(&mut nodes[0].gateway.session(), sql).await;
    }
    (network, nodes)
}

fn open(node: &Node) -> DuplexStream {
    let ((client, server), gateway) = (tokio::io::duplex(1 << 22), node.gateway.clone());
    node.host.spawn(async move { gateway.serve(server).await });
    client
}

/// A connection, and the key that cancels its statements.
pub async fn connect_with_key(node: &Node) -> (DuplexStream, [u8; 8]) {
    let (mut client, mut key) = (open(node), [0; 8]);
    client.write_all(b"\0\0\0\x18\0\x03\0\0user\0tributary\0\0").await.unwrap();
    while client.read_u8().await.unwrap() != b'K' {
        let length = client.read_u32().await.unwrap() as usize;
        client.read_exact(&mut vec![0; length - 4]).await.unwrap();
    }
    client.read_u32().await.unwrap();
    client.read_exact(&mut key).await.unwrap();
    receive(&mut client, b"Z").await;
    (client, key)
}

pub async fn cancel(node: &Node, key: [u8; 8]) {
    let mut canceller = open(node);
    canceller.write_all(&[&b"\0\0\0\x10\x04\xd2\x16\x2e"[..], &key].concat()).await.unwrap();
    canceller.read_u8().await.unwrap_err();
}

async fn check_ends_at_its_timeout_wherever_a_cut_falls(sql: &str) {
    for millis in [0, 12, 30] {
        let (network, nodes) = start_with_schema().await;
        let mut client = connect(&nodes[2]).await;
        assert_eq!(state_of(&mut client, "SET statement_timeout = 500").await, "");
        let cut = async {
            sleep(Duration::from_millis(millis)).await;
            network.isolate(nodes[2].host.address());
        };
        let ((), state) =
            tokio::join!(cut, timeout(SECOND / 2 + SLACK, state_of(&mut client, sql)));
        assert!(
            matches!(state.as_deref(), Ok("" | "40001" | "40003")),
            "{sql}, {millis}: {state:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn setting_a_sequence_ends_at_its_timeout() {
    for sql in ["SELECT setval('s', 50)", "TRUNCATE t RESTART IDENTITY CASCADE"] {
        check_ends_at_its_timeout_wherever_a_cut_falls(sql).await;
    }
}

#[tokio::test(start_paused = true)]
async fn trying_for_a_lock_ends_at_its_timeout() {
    for call in ["try_advisory_lock(1)", "try_advisory_lock(2)", "advisory_lock(1)"] {
        let (network, nodes) = start_with_schema().await;
        let mut session = nodes[2].gateway.session();
        run(&mut session, "SET statement_timeout = 500").await;
        run(&mut session, "SET lock_timeout = 9000").await;
        network.isolate(nodes[2].host.address());
        let sql = format!("SELECT pg_{call}");
        let state = timeout(SECOND / 2 + SLACK, failure(&mut session, &sql)).await;
        assert_eq!(state, Ok(SqlState::REFUSED), "{sql}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_eviction_ends_at_its_timeout() {
    check_ends_at_its_timeout_wherever_a_cut_falls("EVICT CACHE votes_for").await;
}

#[tokio::test(start_paused = true)]
async fn a_new_constraint_ends_at_its_timeout() {
    check_ends_at_its_timeout_wherever_a_cut_falls("CREATE UNIQUE INDEX ON t (n)").await;
}

#[tokio::test(start_paused = true)]
async fn whatever_has_sent_no_write_can_be_cancelled() {
    for sql in [
        "INSERT INTO t (n) VALUES (0)",
        "INSERT INTO t (n) VALUES (0); INSERT INTO t (n) VALUES (0)",
        "BEGIN; INSERT INTO t (n) VALUES (0)",
        "UPDATE t SET n = 0 WHERE n = 1",
        "SELECT pg_try_advisory_lock(1)",
        "SELECT setval('s', 50), nextval('t_id_seq')",
        "EVICT CACHE votes_for",
    ] {
        let (network, nodes) = start_with_schema().await;
        let (mut client, key) = connect_with_key(&nodes[2]).await;
        // No node has any of its numbers then.
        assert_eq!(state_of(&mut client, "ALTER SEQUENCE t_id_seq RESTART 1000").await, "");
        network.isolate(nodes[2].host.address());
        let cancelling = async {
            sleep(SLACK).await;
            cancel(&nodes[2], key).await;
        };
        let ((), state) = tokio::join!(cancelling, timeout(2 * SLACK, state_of(&mut client, sql)));
        assert_eq!(state.as_deref(), Ok("57014"), "{sql}");
        network.heal();
        sleep(3 * SECOND).await;
        assert_eq!(state_of(&mut client, "ROLLBACK; SELECT 1").await, "", "{sql}");
        let effects = "SELECT count(*) + nextval('s') - 1 FROM t WHERE n = 0";
        assert_eq!(run(&mut nodes[0].gateway.session(), effects).await, Value::Int(0), "{sql}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_in_batches_ends_at_its_timeout_if_its_node_is_cut_off_meanwhile() {
    for table in ["votes", "children"] {
        let (network, nodes) = start_with_schema().await;
        let (mut client, _) = connect_with_key(&nodes[2]).await;
        let settings = "SET statement_timeout = 2000; SET tributary.copy_in_batches = on";
        assert_eq!(state_of(&mut client, settings).await, "");
        let began = Instant::now();
        send(&mut client, b'Q', &format!("COPY {table} FROM STDIN\0")).await;
        assert_eq!(receive(&mut client, b"GE").await.0, b'G');
        send(&mut client, b'd', &String::from_iter((0..6000).map(|id| format!("{id}\t1\n")))).await;
        sleep(SECOND).await;
        network.isolate(nodes[2].host.address());
        send(&mut client, b'c', "").await;
        let (_, reply) = receive(&mut client, b"CE").await;
        assert!(reply.contains("C4000"), "{reply}");
        assert!(began.elapsed() < 2 * SECOND + SLACK, "{table}: {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn the_default_timeout_spares_a_wait_for_a_restarted_sequence() {
    for sql in ["SELECT nextval('t_id_seq')", "INSERT INTO t (n) VALUES (0) RETURNING id"] {
        let (_network, nodes) = start_with_schema().await;
        let [mut migrator, mut patient] = [0, 1].map(|node| nodes[node].gateway.session());
        run(&mut migrator, "BEGIN").await;
        run(&mut migrator, "ALTER SEQUENCE t_id_seq RESTART 1000").await;
        let commit = async {
            sleep(12 * SECOND).await;
            run(&mut migrator, "COMMIT").await
        };
        assert_eq!(tokio::join!(run(&mut patient, sql), commit).0, Value::Int(1000), "{sql}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_goes_round_a_broken_link_and_ends_only_one_statement() {
    let (network, nodes) = start_with_schema().await;
    let leader = nodes[0].cluster.membership().sequencer().leader;
    let (middle, ends): (Vec<_>, Vec<_>) =
        nodes.iter().partition(|it| Some(it.cluster.node_id()) == leader);
    let ((mut client, key), mut holder) =
        (connect_with_key(ends[0]).await, middle[0].gateway.session());
    let [near, far] = [0, 1].map(|end| [ends[end].host.address().clone()]);
    for is_broken in [false, true] {
        let slow = Conditions { delay: SLACK, ..Conditions::default() };
        match is_broken {
            true => network.partition(&far, &near),
            false => network.set_link_conditions(&far[0], &near[0], slow),
        }
        sleep(5 * SECOND).await;
        run(&mut holder, "BEGIN").await;
        run(&mut holder, "SELECT FROM t WHERE id = 1 FOR UPDATE").await;
        let others = async {
            sleep(SECOND).await;
            cancel(ends[1], key).await;
            sleep(3 * SECOND).await;
            run(&mut holder, "COMMIT").await;
        };
        let update = "UPDATE t SET n = n + 1 WHERE id = 1";
        let twice =
            async { [state_of(&mut client, update).await, state_of(&mut client, update).await] };
        assert_eq!(tokio::join!(twice, others).0, ["57014", ""], "{is_broken}");
    }
}

/// A timeout, a cancellation or the client's departure falls at each step of taking a free lock.
#[tokio::test(start_paused = true)]
async fn an_interrupted_call_keeps_no_advisory_lock() {
    let (network, nodes) = start_with_schema().await;
    let slow = Conditions { delay: Duration::from_millis(4), ..Conditions::default() };
    for (from, to) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        network.set_link_conditions(nodes[from].host.address(), nodes[to].host.address(), slow);
    }
    let (mut keys, mut prober) = (1.., nodes[0].gateway.session());
    for sql in [
        "SELECT pg_advisory_lock($)",
        "SELECT pg_try_advisory_lock_shared($)",
        "SELECT pg_advisory_lock_shared($), pg_try_advisory_lock(-$)",
        "BEGIN; SAVEPOINT s; SELECT pg_advisory_xact_lock($), pg_try_advisory_xact_lock(-$)",
        "UPDATE t SET n = n + 1 WHERE id = 1 AND pg_try_advisory_lock($)",
    ] {
        for how in ["timeout", "cancellation", "departure"] {
            let mut failures = 0;
            for (millis, lock) in (1..90).step_by(4).zip(&mut keys) {
                let (mut client, key) = connect_with_key(&nodes[2]).await;
                let (sql, moment) =
                    (sql.replace('$', &lock.to_string()), Duration::from_millis(millis));
                let state = match how {
                    "timeout" => {
                        state_of(&mut client, &format!("SET statement_timeout = {millis}")).await;
                        state_of(&mut client, &sql).await
                    }
                    "cancellation" => {
                        let cancelling = async {
                            sleep(moment).await;
                            cancel(&nodes[2], key).await;
                        };
                        tokio::join!(state_of(&mut client, &sql), cancelling).0
                    }
                    _ => {
                        _ = timeout(moment, state_of(&mut client, &sql)).await;
                        drop(client);
                        "gone".into()
                    }
                };
                sleep(SECOND / 4).await;
                if matches!(&*state, "40001" | "57014" | "gone") {
                    failures += 1;
                    let probe = format!("SELECT pg_try_advisory_xact_lock({lock})");
                    let is_free = run(&mut prober, &probe).await;
                    assert_eq!(is_free, Value::Bool(true), "{sql}: {how} at {millis} ms, {state}");
                }
            }
            assert!(failures > 0, "{sql}: {how}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_timeout_takes_back_only_its_own_statements_advisory_locks() {
    let (_network, nodes) = start_with_schema().await;
    let (mut client, mut other) = (connect(&nodes[2]).await, nodes[0].gateway.session());
    run(&mut other, "SELECT pg_advisory_lock(0)").await;
    let first = "SET statement_timeout = 500; SELECT pg_advisory_lock(1), pg_advisory_lock(4)";
    assert_eq!(state_of(&mut client, first).await, "");
    let second = "SELECT pg_advisory_lock(2); \
                  SELECT pg_advisory_lock(1), pg_advisory_lock(3), pg_advisory_lock(0)";
    assert_eq!(state_of(&mut client, second).await, "40001");
    // A release cannot be taken back.
    let third = "SELECT pg_advisory_unlock(4), pg_advisory_lock(0)";
    assert_eq!(state_of(&mut client, third).await, "40003");
    sleep(SECOND).await;
    for (lock, is_free) in [(1, false), (2, false), (3, true), (4, true)] {
        let probe = format!("SELECT pg_try_advisory_xact_lock({lock})");
        assert_eq!(run(&mut other, &probe).await, Value::Bool(is_free), "{lock}");
    }
    assert_eq!(state_of(&mut client, "SELECT pg_advisory_unlock(1)").await, "");
    assert_eq!(run(&mut other, "SELECT pg_try_advisory_lock(1)").await, Value::Bool(true));
}
