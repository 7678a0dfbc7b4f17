//! `archive`, `changes` and `restore --until`, as an operator runs them, while processes are killed.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use serde_json::{Value as Json, json};

use crate::cluster::{Cluster, succeed, tributary};
use crate::directories::until;
use crate::security::complaint;

/// It is killed when this is dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn on(dir: &Path, arguments: &str) -> Command {
    let mut command = tributary(arguments);
    command.arg(dir);
    command
}

fn archive(cluster: &Cluster, dir: &Path) -> Running {
    Running(on(dir, &format!("archive --peer {}", cluster.describe(0, "peer"))).spawn().unwrap())
}

fn changes(dir: &Path, options: &str) -> (Running, impl Iterator<Item = Json> + use<>) {
    let mut child =
        on(dir, &format!("changes --follow {options}")).stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines();
    (Running(child), lines.map(|line| serde_json::from_str(&line.unwrap()).unwrap()))
}

/// The rows' events of the next transaction, and its id.
fn transaction(lines: &mut impl Iterator<Item = Json>) -> (Vec<Json>, String) {
    let mut events = Vec::new();
    loop {
        match lines.next().unwrap() {
            end if end["status"] == "END" => return (events, end["id"].as_str().unwrap().into()),
            line => events.extend(line["op"].is_string().then_some(line)),
        }
    }
}

#[tokio::test]
async fn a_bad_delete_is_found_in_the_changes_and_a_restore_stops_before_it() {
    let cluster = Cluster::start(3);
    let (client, dir) = (cluster.connect(0).await, &cluster.dir().join("archive"));
    let table = r#"CREATE TYPE mood AS ENUM ('calm');
        CREATE TABLE t (id serial PRIMARY KEY, a text, b numeric, c real, d timestamptz, e date, f bytea, g int[], h jsonb, i mood, j bool);
        INSERT INTO t VALUES (DEFAULT, E'"\n', 1.50, 0.1, '2024-01-31 12:00:00.5+01', '2024-01-31', 'hi', '{1,NULL}', '{"k": 1}', 'calm', NULL)"#;
    client.batch_execute(table).await.unwrap();
    let archiving = archive(&cluster, dir);
    until("the archive to begin", || dir.join("archive").exists());
    assert_eq!(dir.metadata().unwrap().permissions().mode() & 0o077, 0);
    let (consumer, mut lines) = changes(dir, "");
    let (rows, position) = transaction(&mut lines);
    let first = json!({
        "id": 1, "a": "\"\n", "b": "1.50", "c": 0.1, "d": "2024-01-31T11:00:00.5Z", "e": "2024-01-31", "f": "aGk=",
        "g": [1, null], "h": "{\"k\": 1}", "i": "calm", "j": null,
    });
    assert_eq!((rows.len(), &rows[0]["op"], &rows[0]["after"]), (1, &json!("r"), &first));

    drop((archiving, consumer));
    client
        .batch_execute("INSERT INTO t (j) SELECT true FROM generate_series(1, 99)")
        .await
        .unwrap();
    cluster.kill(2);
    let _archiving = archive(&cluster, dir);
    let (_consumer, mut lines) = changes(dir, &format!("--after {position}"));
    assert_eq!(transaction(&mut lines).0.len(), 99);
    let time: String = client.query_one("SELECT now()::text", &[]).await.unwrap().get(0);
    while client.batch_execute("DELETE FROM t").await.is_err() {}
    let (deleted, id) = transaction(&mut lines);
    assert!(deleted.len() == 100 && deleted.iter().any(|it| it["before"] == first));
    assert!(succeed(&mut on(dir, "check-backup")).contains("can be restored from"));

    for (stop, count) in [(&["--until", &time][..], 100), (&["--before", &id], 100), (&[], 0_i64)] {
        let second = Cluster::start(1);
        let restore = || on(dir, &format!("restore --peer {}", second.describe(0, "peer")));
        assert!(
            complaint(restore().args(["--until", "2001-01-01 00:00Z"]))
                .contains("does not go back")
        );
        succeed(restore().args(stop));
        let found = second.connect(0).await.query_one("SELECT count(*) FROM t", &[]).await;
        assert_eq!(found.unwrap().get::<_, i64>(0), count, "{stop:?}");
    }
}

#[test]
fn only_an_operator_may_archive_a_secure_cluster() {
    let cluster = Cluster::start_secure(1);
    let dir = &cluster.dir().join("archive");
    complaint(&mut on(dir, &format!("archive --peer {}", cluster.describe(0, "peer"))));
    assert!(!dir.exists());
}
