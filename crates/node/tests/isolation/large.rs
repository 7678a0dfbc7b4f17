//! Writes that are too large for memory: they do what they would have done whole, and show at once.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_fleet::Init;
use tributary_host::memory::Network;
use tributary_node::{Config, Node};

use crate::common::{start, start_tuned};
use crate::wire::Connection;

/// More than one write keeps in memory.
const MANY: usize = 250_100;
const INIT: Init = Init { nodes: 3, shards: Some(2), replicas: 3 };

/// Every lone statement that can goes by the disk, and 1,200 rows are over 256 rounds.
fn cramp(config: &mut Config) {
    let naming = &mut config.cluster.epochs.naming;
    (naming.spooled, naming.round) = (0, 1);
}

async fn cramped(seed: u64) -> (Network, Vec<Node>, Connection) {
    let (network, nodes) = start_tuned(seed, INIT, cramp).await;
    let mut client = Connection::to(&nodes[0]).await;
    client.ok("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE u (id int PRIMARY KEY, n int)").await;
    client.ok("CREATE CACHE total AS SELECT count(*), sum(n) FROM t").await;
    client.ok("INSERT INTO t SELECT g, 0 FROM generate_series(1, 1200) g").await;
    (network, nodes, client)
}

/// How many prepares the last epochs have committed at once, at most.
fn most_rounds(node: &Node, since: u64) -> usize {
    let frames = (since + 1..=node.cluster.newest().0).rev();
    let frames = frames.map_while(|it| node.cluster.frame(tributary_epoch::Epoch(it)).ok());
    frames.map(|it| it.decisions.iter().filter(|it| it.committed).count()).max().unwrap_or(0)
}

#[tokio::test(start_paused = true)]
async fn statements_do_in_pieces_what_they_do_whole() {
    const SETUP: [&str; 7] = [
        "CREATE TABLE boards (id int PRIMARY KEY, n int)",
        "CREATE TABLE posts (board int REFERENCES boards, id int, slug text UNIQUE, score int CHECK (score < 900), PRIMARY KEY (board, id))",
        "CREATE TABLE log (id serial PRIMARY KEY, what int)",
        "CREATE TABLE seen (id int PRIMARY KEY, n int)",
        "CREATE CACHE by_board AS SELECT count(*), sum(score) FROM posts WHERE board = $1",
        "CREATE CACHE best AS SELECT id, score FROM posts ORDER BY score DESC, id LIMIT 5",
        "CREATE CACHE by_score AS SELECT count(*) FROM posts WHERE score = $1",
    ];
    // Each with whether it is to go in pieces and commit.
    const WRITES: [(&str, bool); 17] = [
        ("INSERT INTO boards SELECT g, 0 FROM generate_series(0, 39) g", true),
        (
            "INSERT INTO posts SELECT g % 40, g, 's' || g, g % 7 FROM generate_series(1, 2500) g",
            true,
        ),
        (
            "INSERT INTO posts SELECT g % 41, g, 't' || g, 0 FROM generate_series(3000, 4500) g",
            false,
        ),
        (
            "INSERT INTO posts SELECT g % 40, g, 't' || g % 1400, 0 FROM generate_series(3000, 4500) g",
            false,
        ),
        ("UPDATE posts SET score = score + id % 11 WHERE id % 3 > 0", true),
        ("UPDATE posts SET score = id", false),
        ("UPDATE posts SET slug = 'x' || slug WHERE id > 100", true),
        ("UPDATE posts SET board = 39 - board WHERE id % 2 = 0", true),
        (
            "UPDATE posts SET score = score + (SELECT count(*) FROM posts p WHERE p.board = posts.board)",
            true,
        ),
        ("UPDATE boards SET n = n + 1 FROM posts WHERE board = boards.id", true),
        ("INSERT INTO log (what) SELECT score FROM posts ORDER BY id", true),
        ("INSERT INTO seen SELECT id % 1100, id % 1100 FROM posts ON CONFLICT DO NOTHING", true),
        ("INSERT INTO seen SELECT id + 1100, 0 FROM seen", true),
        ("DELETE FROM seen USING posts WHERE seen.id = posts.score", true),
        ("DELETE FROM posts WHERE id % 5 = 0 OR board = 7", true),
        ("DELETE FROM boards WHERE n > 0", false),
        ("UPDATE seen SET n = 1 / (id - 2000) WHERE id > 0", false),
    ];
    const READS: [&str; 7] = [
        "SELECT * FROM posts ORDER BY id",
        "SELECT * FROM boards ORDER BY id",
        "SELECT * FROM seen ORDER BY id",
        "SELECT what FROM log ORDER BY id",
        "SELECT count(*), sum(score) FROM posts WHERE board = 7",
        "SELECT id, score FROM posts ORDER BY score DESC, id LIMIT 5",
        "SELECT count(*) FROM posts WHERE score = 3",
    ];
    let ((_plain, whole), (_cramped, pieces)) = (start(1).await, start_tuned(1, INIT, cramp).await);
    let (mut a, mut b) = (Connection::to(&whole[0]).await, Connection::to(&pieces[0]).await);
    for sql in SETUP {
        assert_eq!(a.ok(sql).await, b.ok(sql).await);
    }
    for (sql, goes_in_rounds) in WRITES {
        let (since, state) = (pieces[0].cluster.newest().0, |it: String| it[..5].to_owned());
        let tags = [a.tag(sql).await, b.tag(sql).await].map(|it| it.map_err(state));
        assert_eq!((&tags[0], tags[1].is_ok()), (&tags[1], goes_in_rounds), "{sql}");
        assert_eq!(most_rounds(&pieces[0], since) > 1, goes_in_rounds, "{sql}");
        for read in READS {
            assert!(a.ok(read).await == b.ok(read).await, "{read} after {sql}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_write_shows_at_once_and_loses_nothing_of_the_writes_beside_it() {
    let (_network, nodes, mut client) = cramped(2).await;
    let (is_done, since) = (Cell::new(false), nodes[0].cluster.newest().0);
    let write = async {
        assert_eq!(client.tag("UPDATE t SET n = n + 1000").await.unwrap(), "UPDATE 1200");
        is_done.set(true);
    };
    let beside = async {
        let (mut other, mut rounds) = (Connection::to(&nodes[1]).await, 0);
        let (mut increments, mut turns) = (0, 0);
        while !is_done.get() {
            turns += 1;
            // Neither another table's rows nor new ones wait for it.
            let began = Instant::now();
            other.ok(&format!("INSERT INTO u VALUES ({turns}, 0)")).await;
            other.ok(&format!("BEGIN; UPDATE u SET n = 1 WHERE id = {turns}; COMMIT")).await;
            other.ok(&format!("INSERT INTO t VALUES (-{turns}, 0)")).await;
            other.ok(&format!("DELETE FROM t WHERE id = -{turns}")).await;
            assert!(began.elapsed() < Duration::from_millis(500), "{:?}", began.elapsed());
            if turns == 1 {
                increments +=
                    usize::from(other.query("UPDATE t SET n = n + 1 WHERE id = 7").await.is_ok());
            }
            let all = [0, 1_200_000].map(|sum| vec![format!("1200|{}", sum + increments)]);
            assert!(all.contains(&other.ok("SELECT count(*), sum(n) FROM t").await));
            assert!(all.contains(&other.ok("SELECT count(*), sum(n + 0) FROM t").await));
            rounds = most_rounds(&nodes[1], since).max(rounds);
        }
        assert!(turns > 5 && rounds > 256, "{turns} turns beside {rounds} rounds");
        increments
    };
    let sum = 1_200_000 + tokio::join!(write, beside).1;
    assert_eq!(client.ok("SELECT count(*), sum(n) FROM t").await, [format!("1200|{sum}")]);
}

#[tokio::test(start_paused = true)]
async fn a_long_write_waits_for_the_holder_of_one_of_its_rows() {
    let (_network, nodes, mut client) = cramped(3).await;
    let mut holder = Connection::to(&nodes[1]).await;
    holder.ok("BEGIN; UPDATE t SET n = 5 WHERE id = 600").await;
    let (tag, _) = tokio::join!(client.tag("UPDATE t SET n = 2 * n + 1"), async {
        sleep(Duration::from_secs(20)).await;
        // It would deadlock with the rounds that are prepared, if those were kept.
        holder.ok("UPDATE t SET n = 1 WHERE id < 3; COMMIT").await
    });
    assert_eq!(tag.unwrap(), "UPDATE 1200");
    assert_eq!(client.ok("SELECT count(*), sum(n) FROM t").await, ["1200|1214"]);
}

#[tokio::test(start_paused = true)]
async fn a_long_write_that_is_cancelled_or_left_frees_its_rows_at_once() {
    let (_network, nodes, mut client) = cramped(4).await;
    let cancellation = client.cancellation(&nodes[0]);
    let (told, ()) = tokio::join!(client.query("UPDATE t SET n = 1"), async {
        sleep(Duration::from_millis(500)).await;
        cancellation.await
    });
    assert!(told.unwrap_err().starts_with("57014"));
    let (mut leaver, session) = Connection::with_session(&nodes[1]).await;
    leaver.send(b'Q', "UPDATE t SET n = 2\0").await;
    sleep(Duration::from_millis(500)).await;
    session.abort();
    client.ok("BEGIN; SET LOCAL statement_timeout = '2s'; UPDATE t SET n = n + 4; COMMIT").await;
    assert_eq!(client.ok("SELECT count(*), sum(n) FROM t").await, ["1200|4800"]);
}

#[tokio::test(start_paused = true)]
async fn a_transaction_loads_and_changes_more_rows_than_fit_in_memory() {
    let (_network, nodes) = start_tuned(5, INIT, |_| {}).await;
    let (mut client, mut other) =
        (Connection::to(&nodes[0]).await, Connection::to(&nodes[1]).await);
    client
        .ok("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE u (id int PRIMARY KEY)")
        .await;
    client.ok("INSERT INTO t VALUES (1, 9), (-1, 9); SET statement_timeout = 0").await;
    let (total, rows) = (
        "SELECT count(*), sum(n) FROM t",
        String::from_iter((1..=MANY).map(|id| format!("{id}\t1\n"))),
    );

    client.ok("BEGIN; INSERT INTO t VALUES (-2, 9); TRUNCATE t; INSERT INTO t VALUES (0, 1)").await;
    client.copy("COPY t FROM STDIN", &rows).await.unwrap();
    client.ok("INSERT INTO u VALUES (1); INSERT INTO t VALUES (-3, 1); SAVEPOINT loaded").await;
    for sql in [total, "UPDATE t SET n = 2 WHERE id = 1", "TRUNCATE t"] {
        assert!(client.query(sql).await.unwrap_err().starts_with("54000"), "{sql}");
        client.ok("ROLLBACK TO loaded").await;
    }
    assert_eq!(other.ok(total).await, ["2|18"]);
    client.ok("COMMIT").await;
    assert_eq!(other.ok(total).await, [format!("{0}|{0}", MANY + 2)]);

    client.ok("BEGIN; SAVEPOINT before").await;
    assert_eq!(client.tag("DELETE FROM t").await.unwrap(), format!("DELETE {}", MANY + 2));
    client.ok("ROLLBACK TO before; UPDATE t SET n = 5 WHERE id = 1").await;
    assert_eq!(
        client.tag("UPDATE t SET n = n + 1 WHERE id > 0").await.unwrap(),
        format!("UPDATE {MANY}")
    );
    let waiter = other.query("SET lock_timeout = '1s'; UPDATE t SET n = 0 WHERE id = 2").await;
    assert!(waiter.unwrap_err().starts_with("55P03"));
    client.ok("COMMIT").await;
    assert_eq!(other.ok(total).await, [format!("{}|{}", MANY + 2, 2 * MANY + 6)]);

    // A write in rounds cannot change the catalog.
    client.ok("BEGIN; DELETE FROM t").await;
    assert!(client.query("ALTER TABLE u ADD n int").await.unwrap_err().starts_with("54000"));
    client.ok("ROLLBACK").await;

    // The shards find the duplicate, which no retry would mend.
    let ids = String::from_iter((2..=MANY + 1).chain([2]).map(|id| format!("{id}\n")));
    assert!(client.copy("COPY u FROM STDIN", &ids).await.unwrap_err().starts_with("23505"));
    assert_eq!(other.ok("SELECT id FROM u").await, ["1"]);
}
