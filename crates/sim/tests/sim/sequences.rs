//! A sequence has one holder, so its numbers rise across all nodes, through any fault.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::{Instant, sleep};
use tributary_host::Bug;
use tributary_host::memory::Conditions;
use tributary_sim::{Fleet, Layout};
use tributary_value::SqlState;

use crate::stage::Stage;

const SECOND: Duration = Duration::from_secs(1);
const NEXT: &str = "SELECT nextval('s')";
const APPOINTMENTS: &str = "tributary_sequence_appointments_total";
const REQUESTS: &str = "tributary_sequence_requests_total";

async fn stage(layout: Layout, sequence: &str) -> Stage {
    let stage = Stage::with(layout).await;
    stage.run(&format!("CREATE SEQUENCE s {sequence}")).await;
    stage
}

/// What clients on every node were given, each against all that had been given before it asked.
#[derive(Default)]
struct Tally {
    given: RefCell<BTreeSet<i64>>,
    went_back: Cell<usize>,
    repeated: Cell<usize>,
    is_over: Cell<bool>,
}

impl Tally {
    /// Its sessions carry no token, so nothing but the sequence keeps them in order.
    async fn draw_on(&self, fleet: &Fleet, node: usize) {
        while !self.is_over.get() {
            sleep(Duration::from_millis(15 + node as u64)).await;
            let Some(mut connection) = fleet.connect(node) else { continue };
            let before = self.given.borrow().last().copied();
            match connection.execute(NEXT, &[]).await {
                Ok(answer) => {
                    let number = answer.rows[0][0].as_int().unwrap();
                    self.went_back.update(|it| it + usize::from(Some(number) < before));
                    self.repeated
                        .update(|it| it + usize::from(!self.given.borrow_mut().insert(number)));
                }
                Err(error) => assert!(
                    matches!(error.state, SqlState::REFUSED | SqlState::CONNECTION_FAILURE),
                    "{error}"
                ),
            }
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    Isolate,
    /// It hears nobody, but is heard.
    Deafen,
    /// It and one other node cannot reach each other, so they take the sequence in turns.
    Estrange,
    EmptyDisk,
    OldDisk,
}

const FAULTS: [Fault; 7] = [
    Fault::Kill,
    Fault::Pause,
    Fault::Isolate,
    Fault::Deafen,
    Fault::Estrange,
    Fault::EmptyDisk,
    Fault::OldDisk,
];

/// The `holder` suffers a fault for a few seconds, while all nodes draw.
async fn draw_through(fault: Fault, holder: usize, layout: Layout) -> Tally {
    let (stage, tally) = (stage(layout, "").await, Tally::default());
    let (fleet, nodes) = (&stage.fleet, stage.fleet.members());
    let (address, old) = (fleet.address(holder), fleet.copy_disk(holder));
    assert_eq!(stage.on(holder, NEXT).await, "1");
    let harm = async {
        sleep(SECOND).await;
        let others = nodes.iter().filter(|it| **it != holder).map(|it| fleet.address(*it));
        let others = Vec::from_iter(others);
        match fault {
            Fault::Kill => fleet.kill(holder),
            Fault::Pause => fleet.pause(holder),
            Fault::Isolate => fleet.network.isolate(&address),
            Fault::Deafen => others.iter().for_each(|it| fleet.network.cut_one_way(it, &address)),
            Fault::Estrange => {
                fleet.network.partition(&others[..1], std::slice::from_ref(&address))
            }
            Fault::EmptyDisk => fleet.empty_disk(holder),
            Fault::OldDisk => fleet.swap_disk(holder, old),
        }
        sleep(2 * SECOND).await;
        let count = tally.given.borrow().len();
        sleep(2 * SECOND).await;
        assert!(tally.given.borrow().len() > count, "{fault:?} of {holder} stops the sequence");
        fleet.network.heal();
        match fault {
            Fault::Pause => fleet.resume(holder),
            Fault::Kill | Fault::EmptyDisk | Fault::OldDisk => fleet.boot(holder),
            _ => {}
        }
        fleet.until_healthy().await;
        sleep(SECOND).await;
        tally.is_over.set(true);
    };
    join(harm, join_all(nodes.iter().map(|node| tally.draw_on(fleet, *node)))).await;
    tally
}

/// One of the holders leads the sequencer too.
#[tokio::test(start_paused = true)]
async fn numbers_rise_through_any_fault_of_their_holder() {
    for fault in FAULTS {
        for (nodes, holder) in [(3, 0), (3, 1), (3, 2), (8, 7)] {
            let tally = draw_through(fault, holder, Layout { nodes, ..Layout::default() }).await;
            let wrong = (tally.went_back.get(), tally.repeated.get());
            assert_eq!(wrong, (0, 0), "{fault:?} of node {holder} of {nodes}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_ignores_its_lease_is_caught() {
    let layout = Layout { bug: Some(Bug::HolderIgnoresLease), ..Layout::default() };
    let tally = draw_through(Fault::Isolate, 1, layout).await;
    assert!(tally.went_back.get() > 0);
    assert_eq!(tally.repeated.get(), 0, "that no number repeats rests on no lease");
}

#[tokio::test(start_paused = true)]
async fn a_pool_gets_serial_ids_in_order_and_with_no_gap() {
    let stage = Stage::new().await;
    stage.run("CREATE TABLE messages (id bigserial PRIMARY KEY, n int)").await;
    for n in 1..=100 {
        let insert = format!("INSERT INTO messages (n) VALUES ({n}) RETURNING id");
        assert_eq!(stage.on(n % 3, &insert).await, n.to_string());
        stage.expect("SELECT last_value, is_called FROM messages_id_seq", &format!("{n},t")).await;
    }
    assert_eq!(stage.total(APPOINTMENTS), 1);
}

#[tokio::test(start_paused = true)]
async fn one_request_serves_all_who_wait_on_a_node() {
    let stage = stage(Layout::default(), "").await;
    stage.run(NEXT).await;
    let delay = Duration::from_millis(5);
    stage.fleet.network.set_conditions(Conditions { delay, ..Conditions::default() });
    let numbers = join_all((0..200).map(|_| stage.on(1, NEXT))).await;
    assert_eq!(BTreeSet::from_iter(numbers), (2..=201).map(|it: i32| it.to_string()).collect());
    assert!(stage.total(REQUESTS) <= 3, "{} requests", stage.total(REQUESTS));
}

#[tokio::test(start_paused = true)]
async fn a_bulk_write_takes_its_numbers_in_few_requests_and_wastes_none() {
    let stage = Stage::new().await;
    stage.run("CREATE TABLE t (id serial PRIMARY KEY, n int); INSERT INTO t (n) VALUES (0)").await;
    let values = Vec::from_iter((0..500).map(|n| format!("({n})"))).join(", ");
    let mut last = 1;
    for (sql, rows, most_requests) in [
        (format!("INSERT INTO t (n) VALUES {values}"), 500, 1),
        (format!("BEGIN; INSERT INTO t (n) VALUES {values}; COMMIT"), 500, 1),
        ("INSERT INTO t (n) SELECT generate_series(1, 5000)".into(), 5000, 5),
        ("INSERT INTO t SELECT CASE WHEN n > 0 THEN nextval('t_id_seq') END FROM generate_series(1, 100) n".into(), 100, 7),
        ("UPDATE t SET n = nextval('t_id_seq') WHERE id <= 100".into(), 100, 7),
    ] {
        let before = stage.total(REQUESTS);
        stage.on(1, &sql).await;
        let requests = stage.total(REQUESTS) - before;
        assert!((1..=most_requests).contains(&requests), "{requests} requests for {sql:.60}");
        last += rows + 1;
        let next = stage.on(2, "INSERT INTO t (n) VALUES (0) RETURNING id").await;
        assert_eq!(next, last.to_string(), "after {sql:.60}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_takes_its_numbers_in_few_requests_though_each_row_is_a_message() {
    let stage = Stage::new().await;
    stage
        .on(1, "CREATE TABLE t (id serial PRIMARY KEY, n int); INSERT INTO t (n) VALUES (1)")
        .await;
    let rows =
        (2..=3000).flat_map(|n| [&b"d\0\0\0\x09"[..], format!("{n:04}\n").as_bytes()].concat());
    let sent = Vec::from_iter(rows.chain(*b"c\0\0\0\x04"));
    assert!(stage.converse_with(&["COPY t (n) FROM STDIN"], &sent).await.contains("COPY 2999"));
    assert!((1..=10).contains(&stage.total(REQUESTS)), "{} requests", stage.total(REQUESTS));
    stage.expect("SELECT count(*) FROM t WHERE id = n", "3000").await;
}

#[tokio::test(start_paused = true)]
async fn a_table_with_no_key_asks_nobody_for_its_hidden_one() {
    let stage = Stage::new().await;
    stage.run("CREATE TABLE log (line text)").await;
    for node in 0..3 {
        stage.on(node, "INSERT INTO log VALUES ('a'), ('b')").await;
    }
    assert_eq!(stage.total(REQUESTS) + stage.total(APPOINTMENTS), 0);
}

#[tokio::test(start_paused = true)]
async fn a_session_keeps_numbers_only_of_a_sequence_with_a_cache() {
    let stage = stage(Layout::default(), "CACHE 10").await;
    let mut session = stage.session(1).await.unwrap();
    let mut run = async |sql| {
        let rows = session.execute(sql, &[]).await.map_err(|error| error.state)?.rows;
        Ok(rows.first().and_then(|row| row[0].as_int()))
    };
    stage.expect("SELECT seqcache FROM pg_sequence", "10").await;
    assert_eq!(run(NEXT).await, Ok(Some(1)));
    assert_eq!(stage.on(2, NEXT).await, "11");
    assert_eq!(run(NEXT).await, Ok(Some(2)));
    stage.expect("SELECT last_value FROM s", "20").await;

    assert_eq!(run("DISCARD SEQUENCES").await, Ok(None));
    for sql in ["SELECT currval('s')", "SELECT lastval()"] {
        assert_eq!(run(sql).await, Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE));
    }
    assert_eq!(run(NEXT).await, Ok(Some(21)));
    stage.run("SELECT setval('s', 100)").await;
    assert_eq!(run(NEXT).await, Ok(Some(101)));
    stage.run("ALTER SEQUENCE s CACHE 1").await;
    assert_eq!(stage.on(2, NEXT).await, "111");
    assert_eq!(run(NEXT).await, Ok(Some(112)));
}

#[tokio::test(start_paused = true)]
async fn a_sequence_that_ran_out_goes_on_where_it_was_once_it_is_widened() {
    let stage = stage(Layout::default(), "MINVALUE 0 MAXVALUE 2").await;
    for node in 0..3 {
        assert_eq!(stage.on(node, NEXT).await, node.to_string());
    }
    for node in 0..3 {
        assert_eq!(stage.try_on(node, NEXT).await.unwrap_err().state, SqlState(*b"2200H"));
    }
    stage.expect("SELECT last_value, is_called FROM s", "2,t").await;
    stage.run("ALTER SEQUENCE s NO MAXVALUE").await;
    assert_eq!(stage.on(1, NEXT).await, "3");
}

#[tokio::test(start_paused = true)]
async fn a_nextval_that_waits_for_a_migration_heeds_its_lock_timeout_and_its_outcome() {
    let stage = stage(Layout::default(), "").await;
    stage.on(1, NEXT).await;
    let mut migration = stage.session(0).await.unwrap();
    for sql in ["BEGIN", "ALTER SEQUENCE s RESTART"] {
        migration.execute(sql, &[]).await.unwrap();
    }
    let began = Instant::now();
    let error = stage.try_on(1, &format!("SET lock_timeout = 300; {NEXT}")).await.unwrap_err();
    assert_eq!(error.state, SqlState::LOCK_NOT_AVAILABLE);
    assert!((300..400).contains(&began.elapsed().as_millis()));

    let drop_it = async {
        sleep(SECOND / 2).await;
        for sql in ["DROP SEQUENCE s", "COMMIT"] {
            migration.execute(sql, &[]).await.unwrap();
        }
    };
    let (drawn, ()) = join(stage.try_on(1, NEXT), drop_it).await;
    assert_eq!(drawn.unwrap_err().state, SqlState::UNDEFINED_TABLE);
}

/// As in PostgreSQL, a snapshot does not hold for sequences.
#[tokio::test(start_paused = true)]
async fn a_snapshot_draws_from_a_sequence_as_it_is_now() {
    let stage = stage(Layout::default(), "").await;
    let mut session = stage.session(1).await.unwrap();
    for sql in ["BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE users", NEXT] {
        session.execute(sql, &[]).await.unwrap();
    }
    stage.run("SELECT setval('s', 50)").await;
    for (sql, expected) in [("SELECT last_value FROM s", 50), (NEXT, 51)] {
        assert_eq!(session.execute(sql, &[]).await.unwrap().rows[0][0].as_int(), Some(expected));
    }
}
