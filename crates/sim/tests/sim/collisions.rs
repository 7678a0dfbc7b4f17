//! Keys of different sources that have one hash.

use std::time::Duration;

use tokio::time::sleep;
use tributary_schema::{KeyHash, SourceId};
use tributary_sim::Layout;
use tributary_value::{Value, key};

use crate::stage::Stage;

async fn lone_node() -> Stage {
    Stage::without_tables(Layout { nodes: 1, replicas: 1, ..Layout::default() }).await
}

fn hashes(stage: &Stage, key: &[i64]) -> Vec<(SourceId, KeyHash)> {
    let key = key::encode(&key.iter().copied().map(Value::Int).collect::<Vec<_>>());
    let catalog = stage.fleet.node(0).unwrap().cluster.catalog();
    catalog.sources.keys().map(|source| (*source, KeyHash::of(*source, &key))).collect()
}

fn collide(all: &[(SourceId, KeyHash)]) -> bool {
    all.iter().any(|one| all.iter().any(|other| one.0 != other.0 && one.1 == other.1))
}

/// Often enough for each to become resident, and to be read as such.
async fn expect_each(stage: &Stage, reads: &[String], expected: &str) {
    for _ in 0..6 {
        for read in reads {
            stage.expect(read, expected).await;
        }
        sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_decoration_stands_only_for_its_own_source() {
    const POST: &str = "SELECT p.title, (SELECT count(*) FROM votes v WHERE v.post = p.id), \
        (SELECT count(*) FROM comments c WHERE c.post = p.id) FROM posts p WHERE p.id = $1";
    let stage = lone_node().await;
    stage.run("CREATE TABLE posts (id int PRIMARY KEY, title text)").await;
    stage.run("CREATE TABLE votes (post int, voter int, PRIMARY KEY (post, voter))").await;
    stage.run("CREATE TABLE comments (post int, id int, PRIMARY KEY (post, id))").await;
    stage.run(&format!("CREATE CACHE c AS {POST}")).await;
    for id in [1084076286, 100831279] {
        assert!(collide(&hashes(&stage, &[id])), "{id} has to be chosen again");
        stage.run(&format!("INSERT INTO posts VALUES ({id}, 'old')")).await;
        stage.run(&format!("INSERT INTO votes SELECT {id}, n FROM generate_series(1, 9) n")).await;
        let read = [POST.replace("$1", &id.to_string())];
        expect_each(&stage, &read, "old,9,0").await;
        stage.run(&format!("INSERT INTO comments VALUES ({id}, 1)")).await;
        expect_each(&stage, &read, "old,9,1").await;
        stage.run(&format!("UPDATE posts SET title = 'new' WHERE id = {id}")).await;
        expect_each(&stage, &read, "new,9,1").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_source_that_no_result_shows_leaves_nothing_to_go_stale() {
    let query = |table: &str| {
        format!(
            "SELECT t.title, (SELECT count(*) FROM {table} v WHERE v.project = t.project \
             AND v.task = t.id) FROM tasks t WHERE t.project = $1 AND t.id = $2"
        )
    };
    let reads = |table| -> Vec<_> {
        (1..=60)
            .map(|id| query(table).replace("$1", "100").replace("$2", &id.to_string()))
            .collect()
    };
    let stage = lone_node().await;
    stage
        .run("CREATE TABLE tasks (project int, id int, title text, PRIMARY KEY (project, id))")
        .await;
    for table in ["votes", "notes"] {
        let columns = "project int, task int, id int, PRIMARY KEY (project, task, id)";
        stage.run(&format!("CREATE TABLE {table} ({columns})")).await;
        stage.run(&format!("CREATE CACHE {table}_of AS {}", query(table))).await;
    }
    let all: Vec<_> = (1..=60).flat_map(|id| hashes(&stage, &[100, id])).collect();
    assert!(collide(&all), "the keys have to be chosen again");
    stage.run("INSERT INTO tasks SELECT 100, n, 't' FROM generate_series(1, 2000) n").await;
    expect_each(&stage, &reads("votes"), "t,0").await;
    stage.run("INSERT INTO notes SELECT 100, n, 1 FROM generate_series(1, 60) n").await;
    // So many keys that there is one notice for the whole source.
    stage.run("INSERT INTO notes SELECT 100, n, 2 FROM generate_series(1, 2000) n").await;
    expect_each(&stage, &reads("notes"), "t,2").await;
}

/// A snapshot's fill is rolled forward past two changes of another source's key with its hash. The
/// first rides in a frame, the second is in a roster, and the page that shows that key came after both.
#[tokio::test(start_paused = true)]
async fn a_newcomer_takes_none_of_another_sources_changes() {
    const POST: &str =
        "SELECT u.name FROM posts p LEFT JOIN users u ON u.id = p.author WHERE p.id = $1";
    const VOTES: &str = "SELECT voter FROM votes WHERE post = $1 ORDER BY voter";
    KeyHash::narrow(0);
    let stage = lone_node().await;
    stage.run("CREATE TABLE users (id int PRIMARY KEY, name text)").await;
    stage.run("CREATE TABLE posts (id int PRIMARY KEY, author int)").await;
    stage.run("CREATE TABLE votes (post int, voter int, PRIMARY KEY (post, voter))").await;
    stage.run(&format!("CREATE CACHE c AS {POST}; CREATE CACHE d AS {VOTES}")).await;
    stage.run("INSERT INTO users SELECT n, 'first' FROM generate_series(1, 8000) n").await;
    stage.run("INSERT INTO posts VALUES (1, 7); INSERT INTO votes VALUES (7, 1)").await;
    let mut snapshot = stage.session(0).await.unwrap();
    for sql in ["BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "SELECT 1 FROM posts"] {
        snapshot.execute(sql, &[]).await.unwrap();
    }
    stage.run("UPDATE users SET name = 'second' WHERE id = 7").await;
    stage.run("UPDATE users SET name = 'third'").await;
    let read = [POST.replace("$1", "1")];
    expect_each(&stage, &read, "third").await;
    for _ in 0..6 {
        snapshot.execute(&VOTES.replace("$1", "7"), &[]).await.unwrap();
        sleep(Duration::from_millis(20)).await;
    }
    stage.expect_resident(&VOTES.replace("$1", "7"), "1").await;
    stage.expect_resident(&read[0], "third").await;
}
