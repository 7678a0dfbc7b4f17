//! `COPY … TO` and a snapshot's locked tables show one epoch, however late they are read.

use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

use super::*;

/// A connection that reads only when it is told to.
struct Client(DuplexStream);

impl Client {
    async fn to(node: &Node) -> Client {
        let (mut stream, server) = tokio::io::duplex(4096);
        let gateway = node.gateway.clone();
        node.host.spawn(async move { gateway.serve(server).await });
        stream.write_all(b"\0\0\0\x18\0\x03\0\0user\0tributary\0\0").await.unwrap();
        let mut client = Client(stream);
        client.read(Duration::ZERO).await;
        client
    }

    async fn send(&mut self, sql: &str) {
        let length = (sql.len() as u32 + 5).to_be_bytes();
        self.0.write_all(&[b"Q", &length[..], sql.as_bytes(), b"\0"].concat()).await.unwrap();
    }

    /// The numbers that each line of `COPY` data starts with. It rests after every thousand lines.
    async fn read(&mut self, rest: Duration) -> Vec<Vec<i64>> {
        let mut lines = Vec::new();
        loop {
            let kind = self.0.read_u8().await.unwrap();
            let mut body = vec![0; self.0.read_u32().await.unwrap() as usize - 4];
            self.0.read_exact(&mut body).await.unwrap();
            let text = String::from_utf8_lossy(&body);
            match kind {
                b'd' => {
                    lines.push(text.split_whitespace().map_while(|it| it.parse().ok()).collect())
                }
                b'E' => panic!("{text}"),
                b'Z' => return lines,
                _ => {}
            }
            if kind == b'd' && lines.len() % 1000 == 0 {
                sleep(rest).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_copy_is_one_epoch_although_its_table_changes_and_a_node_crashes() {
    let world = World::bank(4).await;
    world.query("CREATE TABLE wide (id int PRIMARY KEY, version int, filler text)").await;
    world
        .query("INSERT INTO wide SELECT n, 0, repeat('x', 500) FROM generate_series(1, 10000) n")
        .await;
    let mut client = Client::to(&world.nodes[0]).await;
    client.send("COPY wide TO STDOUT; COPY (SELECT 0, 0) TO STDOUT").await;
    let changes = async {
        sleep(Duration::from_secs(1)).await;
        world.query("UPDATE wide SET version = 1 WHERE id % 2 = 0").await;
        world.query("DELETE FROM wide WHERE id % 3 = 0").await;
        world.crash_soon(&[1]).await;
        assert_eq!(world.nodes[2].host.metrics().total("tributary_exports"), 1.0, "it read ahead");
    };
    let (mut lines, ()) = tokio::join!(client.read(Duration::from_secs(5)), changes);
    lines.sort();
    assert!(lines.into_iter().eq((0..=10000).map(|id| vec![id, 0])));
    assert_eq!(world.nodes[2].host.metrics().total("tributary_exports"), 0.0);
}

#[tokio::test(start_paused = true)]
async fn tables_that_a_snapshot_has_locked_are_copied_as_they_were_however_late() {
    let world = World::bank(5).await;
    let acknowledged = world.start_transfers();
    sleep(Duration::from_secs(2)).await;
    let mut client = Client::to(&world.nodes[0]).await;
    let mut ask = async |sql| {
        client.send(sql).await;
        let lines = client.read(Duration::ZERO).await;
        sleep(Duration::from_secs(12)).await;
        lines
    };
    ask("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; LOCK accounts IN ACCESS SHARE MODE")
        .await;
    let (journal, accounts) =
        (ask("COPY journal TO STDOUT").await, ask("COPY accounts TO STDOUT").await);
    assert!(journal.len() > 10 && acknowledged.load(Relaxed) > 5 * journal.len() as u64);
    for account in accounts {
        let count = |side: usize| journal.iter().filter(|it| it[side] == account[0]).count() as i64;
        assert_eq!(account[1], 100 + count(2) - count(1));
    }
    drop(client);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(world.nodes[1].host.metrics().total("tributary_exports"), 0.0);
}

#[tokio::test(start_paused = true)]
async fn a_table_is_locked_and_kept_although_another_has_just_been_dropped_or_emptied() {
    for change in ["DROP TABLE journal", "TRUNCATE journal"] {
        let world = World::bank(6).await;
        world.query("INSERT INTO journal (debit) SELECT generate_series(1, 20000)").await;
        let mut session = world.nodes[1].gateway.session();
        let mut ask = async |sql| session.execute(sql, &[]).await.map(|answer| answer.rows);
        ask("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY").await.unwrap();
        ask("SELECT FROM accounts WHERE id = 1").await.unwrap();
        world.query(change).await;
        world.query("DELETE FROM accounts").await;
        sleep(Duration::from_millis(500)).await;
        ask("LOCK accounts IN ACCESS SHARE MODE").await.expect(change);
        sleep(Duration::from_secs(12)).await;
        assert_eq!(ask("TABLE accounts").await.unwrap().len() as u64, ACCOUNTS);
        let journal = ask("TABLE journal").await.map(|rows| rows.len()).map_err(|it| it.state);
        assert_eq!(journal, Err(SqlState::REFUSED), "{change}");
    }
}
