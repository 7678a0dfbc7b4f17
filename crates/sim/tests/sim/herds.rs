//! A herd on one key makes one fill, however it asks, and a resident key is answered beside any misses.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tributary_host::memory::{Conditions, Stalls};
use tributary_sim::{Connection, Layout};
use tributary_value::{SqlState, Value};

use crate::stage::{MISSES, Stage, UPQUERIES};

const MS: Duration = Duration::from_millis(1);
const FILLS: &str = "tributary_cache_fills_total";
const HERD: usize = 150;
const SNAPSHOT: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
const ONE: &str =
    "SELECT max(u.name) FROM votes v JOIN users u ON u.id = v.voter WHERE v.thread = $1";
const MANY: &str = "SELECT v.thread, max(u.name) FROM votes v JOIN users u ON u.id = v.voter \
    WHERE v.thread = ANY($1) GROUP BY v.thread";

fn alone() -> Layout {
    Layout { nodes: 1, replicas: 1, ..Layout::default() }
}

/// Without mirrors, every fill of a key makes the same lookups.
fn spread_out() -> Layout {
    let mut layout = Layout { replicas: 1, shards: 6, ..Layout::default() };
    layout.config.lookup_memory = 0;
    layout
}

/// Thread 1 has 400 votes, and each of the next thousand has one.
async fn with_cache(layout: Layout, query: &str) -> Stage {
    let stage = Stage::with(layout).await;
    stage.run("INSERT INTO users SELECT n, 'ann' FROM generate_series(1, 400) n").await;
    stage.run("INSERT INTO votes SELECT 1, n FROM generate_series(1, 400) n").await;
    stage.run("INSERT INTO votes SELECT n, 1 FROM generate_series(2, 1001) n").await;
    stage.run(&format!("CREATE CACHE c AS {query}")).await;
    let (delay, jitter) = (MS, 6 * MS);
    stage.fleet.network.set_conditions(Conditions { delay, jitter, ..Conditions::default() });
    stage
}

fn fills_by_node(stage: &Stage) -> Vec<u64> {
    stage.fleet.nodes().iter().map(|node| node.host.metrics().total(FILLS) as u64).collect()
}

/// The readers come over 40 ms, so some find a fill under way, and some find it over.
async fn herd(read: impl AsyncFn(usize)) {
    let read = async |reader: usize| {
        sleep(MS * (reader as u32 % 40)).await;
        read(reader).await;
    };
    join_all((0..HERD).map(read)).await;
    sleep(100 * MS).await;
}

#[tokio::test(start_paused = true)]
async fn a_herd_makes_one_fill_on_each_node_and_no_lookup_twice() {
    let (stage, one) = (&with_cache(spread_out(), ONE).await, ONE.replace("$1", "1"));
    let lone = stage.cost_of_miss(&one, "ann").await;
    for begin in ["BEGIN", "BEGIN READ ONLY", SNAPSHOT, "BEGIN ISOLATION LEVEL SERIALIZABLE"] {
        stage.run("EVICT CACHE c").await;
        let (before, upqueries) = (fills_by_node(stage), stage.total(UPQUERIES));
        let script = format!("{begin}; {one}");
        herd(async |reader| assert_eq!(stage.on(reader % 3, &script).await, "ann")).await;
        let fills: Vec<_> = fills_by_node(stage).iter().zip(before).map(|(a, b)| a - b).collect();
        assert_eq!(fills.iter().max(), Some(&1), "{begin}: {fills:?}");
        assert_eq!(stage.total(UPQUERIES) - upqueries, lone * fills.iter().sum::<u64>(), "{begin}");
        stage.expect_resident(&script, "ann").await;
    }
}

/// A write has since changed the key, so no resident result can serve them.
#[tokio::test(start_paused = true)]
async fn snapshots_share_one_fill_for_each_epoch() {
    let stage = &with_cache(alone(), ONE).await;
    let mut readers = Vec::new();
    for name in ["bo", "cy", "di"] {
        stage.run(&format!("UPDATE users SET name = '{name}' WHERE id = 7")).await;
        for _ in 0..50 {
            let mut connection = stage.fleet.connect(0).unwrap();
            for sql in [SNAPSHOT, "SELECT 1 FROM threads"] {
                connection.execute(sql, &[]).await.unwrap();
            }
            readers.push((connection, name));
        }
    }
    stage.run("UPDATE users SET name = 'ed' WHERE id = 7").await;
    for (mut connection, name) in readers {
        let answer = connection.execute(ONE, &[Value::Int(1)]).await.unwrap();
        assert_eq!(answer.rows, [[Value::text(name)]]);
        sleep(MS).await;
    }
    assert_eq!(stage.total(FILLS), 3);
    stage.expect_resident(&ONE.replace("$1", "1"), "ed").await;
}

#[tokio::test(start_paused = true)]
async fn lists_that_differ_share_the_fill_of_the_key_that_they_have_in_common() {
    for begin in ["BEGIN", SNAPSHOT] {
        let stage = &with_cache(spread_out(), MANY).await;
        let list =
            |threads: &str| format!("{begin}; {}", MANY.replace("$1", &format!("'{{{threads}}}'")));
        // Ordinary pages, which teach the node that a list's parts are cheap.
        for thread in (500..600).step_by(2) {
            stage.run(&list(&format!("{thread},{}", thread + 1))).await;
        }
        sleep(100 * MS).await;
        let upqueries = stage.total(UPQUERIES);
        herd(async |reader| {
            let rows = stage.run(&list(&format!("1,{}", reader + 2))).await;
            let mut rows: Vec<_> = rows.split(' ').collect();
            rows.sort_by_key(|row| !row.starts_with("1,"));
            assert_eq!(rows, ["1,ann", &format!("{},ann", reader + 2)]);
        })
        .await;
        // Each page's own thread takes two lookups, and the one in common 401.
        let fills = (stage.total(UPQUERIES) - upqueries - 2 * HERD as u64 + 1) / 401;
        assert_eq!(fills, 1, "{begin}");
        assert!(stage.cost_of_miss(&list("1,999"), "1,ann 999,ann").await <= 2, "it is resident");
    }
}

#[tokio::test(start_paused = true)]
async fn sorted_lists_that_differ_share_it_too() {
    let sorted = format!("{MANY} ORDER BY v.thread DESC");
    for begin in ["BEGIN", SNAPSHOT] {
        let stage = &with_cache(alone(), &sorted).await;
        herd(async |reader| {
            let list = sorted.replace("$1", &format!("'{{1,{}}}'", reader + 2));
            let rows = stage.run(&format!("{begin}; {list}")).await;
            assert_eq!(rows, format!("{},ann 1,ann", reader + 2));
        })
        .await;
        assert_eq!((stage.total(UPQUERIES) - 2 * HERD as u64 + 1) / 401, 1, "{begin}");
    }
}

/// Each list is a key of its own. Its other elements take a lookup each, and the one in common 401.
#[tokio::test(start_paused = true)]
async fn lists_that_cannot_be_split_read_the_key_that_they_have_in_common_once() {
    let limited = format!("{MANY} ORDER BY v.thread LIMIT 1");
    let together = ONE.replace("$1", "ANY($1)");
    let shapes = [(&limited[..], 1, "1,ann"), (&together, 1, "ann"), (MANY, 101, "1,ann")];
    for (query, others, expected) in shapes {
        for begin in ["BEGIN", SNAPSHOT] {
            let stage = &with_cache(spread_out(), query).await;
            herd(async |reader| {
                let others = (0..others).map(|n| format!(",{}", 2000 + reader * others + n));
                let list = format!("'{{1{}}}'", others.collect::<String>());
                let script = format!("{begin}; {}", query.replace("$1", &list));
                assert_eq!(stage.on(reader % 3, &script).await, expected);
            })
            .await;
            let nodes = stage.fleet.nodes().len() as u64;
            let (all, own) = (stage.total(UPQUERIES), stage.total(FILLS) * others as u64);
            assert!(all <= own + 401 * nodes, "{all} lookups, beside {own}, for {begin}; {query}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_herd_shares_the_fill_of_a_result_that_is_too_large_to_keep() {
    let mut layout = alone();
    layout.config.cache_memory = 32 << 10;
    let (stage, one) = (&with_cache(layout, ONE).await, ONE.replace("$1", "1"));
    herd(async |_| assert_eq!(stage.run(&one).await, "ann")).await;
    assert_eq!((stage.total(FILLS), stage.total(MISSES)), (1, HERD as u64));
}

/// Its fill uses up the budget, and the query has to be run without its cache.
#[tokio::test(start_paused = true)]
async fn a_herd_shares_the_reading_of_a_key_that_is_too_large_to_fill() {
    const HUGE: &str = "SELECT max(length(repeat(u.name, 300000) || v.voter)) \
        FROM votes v JOIN users u ON u.id = v.voter WHERE v.thread = $1";
    let (stage, huge) = (&with_cache(spread_out(), HUGE).await, HUGE.replace("$1", "1"));
    let uncached = || {
        let text = stage.fleet.node(0).unwrap().host.metrics().render();
        let line = r#"tributary_statement_seconds_count{kind="uncached_read"} "#;
        text.lines().find_map(|it| it.strip_prefix(line)?.parse::<u64>().ok()).unwrap()
    };
    let share = async |most| {
        for script in [huge.clone(), format!("{SNAPSHOT}; {huge}")] {
            let before = uncached();
            let read = async |_| assert_eq!(stage.run(&script).await, "900003");
            join_all((0..8).map(read)).await;
            assert!((1..=most).contains(&(uncached() - before)), "{script}");
        }
    };
    // With jitter, a read can be over before the last of the herd has heard that the fill failed.
    share(2).await;
    stage.fleet.network.set_conditions(Conditions { delay: 4 * MS, ..Conditions::default() });
    share(1).await;
}

#[tokio::test(start_paused = true)]
async fn no_reader_waits_for_a_maintainer_that_is_held_still() {
    const HELD: Duration = Duration::from_secs(10);
    let mut layout = alone();
    layout.config.thresholds.before_steps = HELD;
    let stage = &with_cache(layout, ONE).await;
    let [resident, missing] = ["2", "3"].map(|thread| ONE.replace("$1", thread));
    stage.expect(&resident, "ann").await;
    sleep(3 * HELD).await;
    let held_from = Instant::now();
    for name in ["bo", "cy", "di"] {
        stage.run(&format!("UPDATE users SET name = '{name}' WHERE id = 1")).await;
        stage.expect(&resident, name).await;
        stage.expect(&missing, name).await;
    }
    assert!(held_from.elapsed() < HELD / 2, "{:?}", held_from.elapsed());
}

/// Its result is parked at every write, and is always too new for the snapshots.
#[tokio::test(start_paused = true)]
async fn a_resident_key_is_not_refused_while_misses_are() {
    let mut layout = alone();
    layout.config.eager_results = 0;
    let (stage, is_over) = (&with_cache(layout, ONE).await, &Cell::new(false));
    stage.expect(&ONE.replace("$1", "1"), "ann").await;
    let cold = format!("{} AND v.voter <> $1", ONE.replace("$1", "1"));
    stage.run(&format!("CREATE CACHE cold AS {cold}")).await;
    stage.fleet.network.set_stalls(Stalls { work: 2 * MS, ..Stalls::default() });
    let refused = &Cell::new(0);
    let flood = async |client: i64| {
        let mut connection = stage.fleet.connect(0).unwrap();
        for key in (1..).map(|n| n * 2000 + client).take_while(|_| !is_over.get()) {
            if let Err(error) = connection.execute(&cold, &[Value::Int(key)]).await {
                assert_eq!(error.state, SqlState::REFUSED);
                refused.set(refused.get() + 1);
            }
            sleep(MS).await;
        }
    };
    let read = async {
        while refused.get() == 0 {
            sleep(10 * MS).await;
        }
        let mut snapshot = stage.fleet.connect(0).unwrap();
        for round in 10..20 {
            stage.run(&format!("INSERT INTO users VALUES (4{round}, 'b{round}')")).await;
            stage.run(&format!("INSERT INTO votes VALUES (1, 4{round})")).await;
            for sql in [SNAPSHOT, "SELECT 1"] {
                snapshot.execute(sql, &[]).await.unwrap();
            }
            stage.run(&format!("INSERT INTO users VALUES (5{round}, 'b{round}!')")).await;
            stage.run(&format!("INSERT INTO votes VALUES (1, 5{round})")).await;
            stage.expect(&ONE.replace("$1", "1"), &format!("b{round}!")).await;
            let answer = snapshot.execute(ONE, &[Value::Int(1)]).await.unwrap();
            assert_eq!(answer.rows, [[Value::text(format!("b{round}"))]]);
            snapshot.execute("COMMIT", &[]).await.unwrap();
        }
        is_over.set(true);
    };
    tokio::join!(join_all((0..100).map(flood)), read);
    assert!(refused.get() > 100);
}

async fn with_cold_cache(stage: &Stage) -> String {
    let cold = format!("{} AND v.voter <> $1", ONE.replace("$1", "1"));
    stage.run(&format!("CREATE CACHE cold AS {cold}")).await;
    cold
}

/// The first node must answer all `reads`, while it refuses a flood of misses of `cold`.
async fn read_beside_a_flood(stage: &Stage, cold: &str, reads: &[String]) {
    stage.fleet.network.set_stalls(Stalls { work: 2 * MS, ..Stalls::default() });
    let refused = &Cell::new(0);
    let flood = async |client: i64| {
        let mut connection = stage.fleet.connect(0).unwrap();
        for key in (1..).map(|n| n * 2000 + client) {
            if connection.execute(cold, &[Value::Int(key)]).await.is_err() {
                refused.set(refused.get() + 1);
            }
            sleep(MS).await;
        }
    };
    let read = async {
        while refused.get() < 100 {
            sleep(10 * MS).await;
        }
        let (mut reader, mut errors) = (stage.fleet.connect(0).unwrap(), Vec::new());
        for read in reads {
            errors.extend(reader.execute(read, &[]).await.err().map(|it| (read, it.message)));
        }
        assert_eq!(errors, []);
    };
    tokio::select! { biased; () = read => {} _ = join_all((0..300).map(flood)) => {} }
    assert!(refused.get() > 200);
}

/// A node that has restarted owns keys of which only the others have copies.
#[tokio::test(start_paused = true)]
async fn a_key_that_only_another_node_than_its_owner_has_is_not_refused() {
    let stage = &with_cache(Layout::default(), ONE).await;
    let cold = with_cold_cache(stage).await;
    stage.run(&format!("CREATE CACHE many AS {MANY}")).await;
    let keys = (2..32).map(|key| ONE.replace("$1", &key.to_string()));
    let lists = (1..10).map(|n| MANY.replace("$1", &format!("'{{{n}0,{n}1}}'")));
    let reads = Vec::from_iter(keys.chain(lists));
    for read in reads.iter().cycle().take(30 * reads.len()) {
        stage.on(1, read).await;
    }
    stage.fleet.stop(0).await;
    stage.fleet.boot(0);
    stage.fleet.until_healthy().await;
    sleep(15_000 * MS).await;
    read_beside_a_flood(stage, &cold, &reads).await;
}

/// No node has these lists whole, and the other two each have one of their parts.
#[tokio::test(start_paused = true)]
async fn a_list_whose_cheap_parts_only_other_nodes_have_is_not_refused() {
    for order in ["", "ORDER BY v.thread DESC"] {
        let many = format!("{MANY} {order}");
        let stage = &with_cache(Layout::default(), &many).await;
        let cold = with_cold_cache(stage).await;
        let list =
            |first: usize, second: usize| many.replace("$1", &format!("'{{{first},{second}}}'"));
        // The first node only learns that parts are cheap.
        for (node, thread) in
            (0..3).flat_map(|node| (0..10).map(move |n| (node, 100 * node + 2 * n + 2)))
        {
            for other in 0..20 {
                stage.on(node, &list(thread, 100 * node + 50 + other)).await;
            }
        }
        let reads = Vec::from_iter((0..10).map(|n| list(102 + 2 * n, 202 + 2 * n)));
        read_beside_a_flood(stage, &cold, &reads).await;
    }
}

/// A write is acknowledged before the readers' node hears that it has settled.
#[tokio::test(start_paused = true)]
async fn a_shared_reading_without_the_cache_shows_what_others_have_written() {
    // Only a fill looks up a key that its guard rules out.
    const GUARDED: &str = "SELECT max(t.score) FROM users u JOIN threads t ON t.id = u.id \
        WHERE u.name = $1 OR ($1 ~ '^[0-9]+$' AND u.id = $1::int)";
    let stage = &with_cache(spread_out(), GUARDED).await;
    stage.run("INSERT INTO threads VALUES (1, 1, 0)").await;
    let (acknowledged, is_over) = (&Cell::new(0), &Cell::new(false));
    let read = async |connection: &mut Connection| {
        let least = acknowledged.get();
        let rows = connection.execute(GUARDED, &[Value::text("ann")]).await.unwrap().rows;
        assert!(rows[0][0] >= Value::Int(least), "{rows:?} after {least} was acknowledged");
    };
    let lead = async |node| {
        let mut connection = stage.session(node).await.unwrap();
        while !is_over.get() {
            read(&mut connection).await;
            sleep(MS).await;
        }
    };
    let write = async {
        for score in 1..40 {
            stage.run(&format!("UPDATE threads SET score = {score} WHERE id = 1")).await;
            acknowledged.set(score);
            let read = async |node| read(&mut stage.fleet.connect(node).unwrap()).await;
            join_all((0..3).map(read)).await;
        }
        is_over.set(true);
    };
    tokio::join!(join_all([0, 1, 2].repeat(3).into_iter().map(lead)), write);
}

fn busy() -> Layout {
    let mut layout = spread_out();
    layout.config.thresholds.keeping_burst = Duration::ZERO;
    layout
}

#[tokio::test(start_paused = true)]
async fn a_herd_on_busy_nodes_costs_what_one_reader_on_each_does() {
    let cost = async |readers: usize| {
        let (stage, one) = (&with_cache(busy(), ONE).await, ONE.replace("$1", "1"));
        let upqueries = stage.total(UPQUERIES);
        herd(async |reader| {
            if reader < readers {
                assert_eq!(stage.on(reader % 3, &one).await, "ann")
            }
        })
        .await;
        (fills_by_node(stage), stage.total(UPQUERIES) - upqueries)
    };
    let (lone, herd) = (cost(3).await, cost(HERD).await);
    assert_eq!(herd.0, [1, 1, 1]);
    assert!(herd.1 <= lone.1, "{herd:?} against {lone:?}");
}

/// All the while its threads are voted on, so that its readers are of many epochs.
#[tokio::test(start_paused = true)]
#[ignore = "an open bug: among quiet nodes, the key's owner sometimes fills it twice"]
async fn a_key_that_is_being_written_is_filled_once_on_each_node_for_each_eviction() {
    let votes = "SELECT t.id, (SELECT count(*) FROM votes v WHERE v.thread = t.id) FROM threads t \
        WHERE t.author = $1 ORDER BY t.id";
    for keeping_burst in [Duration::ZERO, Layout::default().config.thresholds.keeping_burst] {
        let mut layout = Layout::default();
        layout.config.thresholds.keeping_burst = keeping_burst;
        let (stage, one) = (&with_cache(layout, votes).await, &votes.replace("$1", "1"));
        stage.run("INSERT INTO threads SELECT n, 1, 0 FROM generate_series(1, 20) n").await;
        let lone = stage.total(UPQUERIES);
        stage.run(one).await;
        let lone = stage.total(UPQUERIES) - lone;
        let client = async |client: usize| {
            let mut connection = stage.fleet.connect(client % 3).unwrap();
            for turn in 0.. {
                let vote = format!("INSERT INTO votes VALUES ({}, {})", 1 + client, 1000 + turn);
                connection.execute(if client < 6 { &vote } else { one }, &[]).await.unwrap();
                sleep(MS).await;
            }
        };
        let evict = async {
            for _ in 0..6 {
                sleep(200 * MS).await;
                let (before, upqueries) = (fills_by_node(stage), stage.total(UPQUERIES));
                stage.run("EVICT CACHE c (1)").await;
                sleep(200 * MS).await;
                let fills = fills_by_node(stage).into_iter().zip(before).map(|(a, b)| a - b);
                assert_eq!(Vec::from_iter(fills), [1, 1, 1], "{keeping_burst:?}");
                assert!(stage.total(UPQUERIES) - upqueries <= 3 * lone, "{keeping_burst:?}");
            }
        };
        tokio::select! { biased; () = evict => {} _ = join_all((0..45).map(client)) => {} }
    }
}

/// Each list is a page of its own. All are read on the first node, and the lookups of the others are counted.
#[tokio::test(start_paused = true)]
async fn lists_on_a_busy_node_fetch_the_keys_that_they_have_in_common_once() {
    let together = ONE.replace("$1", "ANY($1)");
    let stage = &with_cache(busy(), &together).await;
    let served = |node| stage.fleet.node(node).unwrap().host.metrics().total(UPQUERIES) as usize;
    let before = served(1) + served(2);
    herd(async |reader| {
        let list = format!("'{{1,{}}}'", 2000 + reader);
        assert_eq!(stage.run(&together.replace("$1", &list)).await, "ann");
    })
    .await;
    let all = served(1) + served(2) - before;
    assert!(all <= HERD + 401, "{all} lookups");
}
