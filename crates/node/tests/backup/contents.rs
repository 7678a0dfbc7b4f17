//! Types, keys and defaults work after a restore as they did before.

use super::*;

#[tokio::test(start_paused = true)]
async fn an_enum_is_restored_with_its_order() {
    let (world, other) = (World::start(0, 3, 2).await, World::start(1, 3, 2).await);
    world.query("CREATE TYPE mood AS ENUM ('sad', 'glad')").await;
    world.query("ALTER TYPE mood ADD VALUE 'ok' BEFORE 'glad'").await;
    world.query("CREATE TABLE days (m mood PRIMARY KEY)").await;
    world.query("INSERT INTO days VALUES ('glad'), ('ok')").await;
    other.restore(&world.backup(None).await.unwrap(), || {}).await.unwrap();
    other.query("ALTER TYPE mood ADD VALUE 'fine' AFTER 'ok'").await;
    other.query("INSERT INTO days VALUES ('fine'), ('sad'), ('ok') ON CONFLICT DO NOTHING").await;
    let sorted = other.query("SELECT string_agg(m::text, ' ' ORDER BY m) FROM days").await;
    assert_eq!(sorted, [[Value::text("sad ok fine glad")]]);
}

#[tokio::test(start_paused = true)]
async fn a_foreign_key_is_enforced_after_a_restore() {
    let (world, other) = (World::start(0, 3, 2).await, World::start(1, 3, 2).await);
    let tree = "CREATE TABLE tree (id int PRIMARY KEY, up int REFERENCES tree ON DELETE CASCADE)";
    world.query(tree).await;
    world.query("INSERT INTO tree VALUES (1, 2), (2, NULL), (3, NULL)").await;
    other.restore(&world.backup(None).await.unwrap(), || {}).await.unwrap();
    other.query("DELETE FROM tree WHERE id = 2").await;
    assert_eq!(other.query("SELECT id FROM tree").await, [[Value::Int(3)]]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_stores_no_default_that_was_added_after_its_row() {
    let (source, target) = (World::start(80, 3, 2).await, World::start(81, 3, 2).await);
    source.query("CREATE TABLE t (id int PRIMARY KEY)").await;
    source.query("INSERT INTO t SELECT generate_series(1, 100)").await;
    source.query("ALTER TABLE t ADD note text NOT NULL DEFAULT repeat('y', 60000)").await;
    source.query("ALTER TABLE t ALTER note SET DEFAULT 'z'").await;
    source.query("INSERT INTO t VALUES (0)").await;
    source.query("CREATE CACHE c AS SELECT id FROM t WHERE note = $1").await;
    let file = source.backup(None).await.unwrap();
    target.restore(&file, || {}).await.unwrap();
    assert_eq!(target.number("SELECT sum(length(note)) FROM t").await, 6_000_001);
    assert_eq!(target.query("SELECT id FROM t WHERE note = repeat('y', 60000)").await.len(), 100);
    assert!(target.backup(None).await.unwrap().len() < 2 * file.len());
}

#[tokio::test(start_paused = true)]
async fn a_row_that_an_added_default_takes_over_the_limit_is_restored() {
    let (source, target) = (World::start(82, 3, 1).await, World::start(83, 3, 1).await);
    source.query("CREATE TABLE t (id int PRIMARY KEY, body text)").await;
    source.query("INSERT INTO t VALUES (1, repeat('x', 64 * 1024 * 1024 - 4096))").await;
    source.query("ALTER TABLE t ADD note text DEFAULT repeat('y', 60000)").await;
    let file = source.backup(None).await.unwrap();
    source.network.shut_down();
    target.restore(&file, || {}).await.unwrap();
    assert_eq!(target.number("SELECT length(note) FROM t").await, 60_000);
}
