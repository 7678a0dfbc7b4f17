//! The store keeps whole keys in memory, so no statement may give a row or a claim a very long one.

use crate::stage::Stage;

const TABLES: &str = "CREATE TABLE k (id text PRIMARY KEY, n int); \
    CREATE TABLE u (id int PRIMARY KEY, name text UNIQUE); \
    CREATE TABLE v (id int PRIMARY KEY, name text); \
    INSERT INTO k VALUES ('a'); INSERT INTO u VALUES (1, 'a')";

#[tokio::test(start_paused = true)]
async fn no_write_stores_a_very_long_key() {
    let stage = Stage::new().await;
    stage.run(TABLES).await;
    // Each of these characters takes two bytes in a key.
    let (long, fitting) = ("repeat(chr(1), 140000)", "repeat('x', 260000)");
    stage.run(&format!("INSERT INTO v VALUES (1, {long})")).await;
    let writes = [
        "INSERT INTO k VALUES (#)",
        "INSERT INTO k SELECT # || 1",
        "INSERT INTO k VALUES (# || 2) ON CONFLICT (id) DO UPDATE SET n = 1",
        "UPDATE k SET id = # || 3 WHERE id = 'a'",
        "INSERT INTO u VALUES (2, #)",
        "UPDATE u SET name = # || 1",
        "ALTER TABLE v ADD UNIQUE (name)",
    ];
    for write in writes.map(|it| it.replace('#', long)) {
        for begin in ["", "BEGIN; ", "BEGIN ISOLATION LEVEL REPEATABLE READ; "] {
            let said = stage.converse(&[&format!("{begin}{write}"), "ROLLBACK"]).await;
            assert!(said.contains("54000"), "{begin}{write}: {said}");
        }
    }
    let line = format!("{}\n", "x".repeat(300_000));
    let length = (line.len() as u32 + 4).to_be_bytes();
    let sent = [b"d", &length[..], line.as_bytes(), b"c\0\0\0\x04"].concat();
    for is_in_batches in ["off", "on"] {
        let setting = format!("SET tributary.copy_in_batches = {is_in_batches}");
        let said = stage.converse_with(&[&setting, "COPY k (id) FROM STDIN"], &sent).await;
        assert!(said.contains("54000"), "{said}");
    }
    stage.expect("SELECT id FROM k", "a").await;
    for write in &writes[..5] {
        stage.run(&write.replace('#', fitting)).await;
    }
}
