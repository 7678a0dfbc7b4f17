//! `WATCH CACHE` through a stock driver, on a cluster's own tables and in front of a PostgreSQL.

use std::future::poll_fn;
use std::time::Duration;

use serde_json::{Value, json};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::timeout;
use tokio_postgres::types::Type;
use tokio_postgres::{AsyncMessage, Client, NoTls};

use crate::cluster::{Cluster, connect};
use crate::follow::{Pair, answer, run, until};

const SCORE: &str = "SELECT count(*) FROM votes WHERE thread = 7";
const SCHEMA: [&str; 4] = [
    "CREATE TYPE mood AS ENUM ('glad', 'sad')",
    "CREATE TABLE votes (thread int, voter int, note text, mood mood, at timestamptz, PRIMARY KEY (thread, voter))",
    "CREATE CACHE score AS SELECT count(*) FROM votes WHERE thread = $1",
    "CREATE CACHE \"Odd one\" AS SELECT voter FROM votes WHERE note = $1 AND mood = $2 AND at = $3",
];

/// A channel and its payload, or the SQLSTATE that has ended the connection.
type Heard = Result<(String, Value), String>;

struct Listener {
    client: Client,
    heard: UnboundedReceiver<Heard>,
}

fn state_of(error: tokio_postgres::Error) -> String {
    error.code().map_or("closed", |code| code.code()).into()
}

impl Listener {
    async fn open(url: &str) -> Listener {
        let (client, mut driver) = tokio_postgres::connect(url, NoTls).await.unwrap();
        let (sender, heard) = unbounded_channel();
        tokio::spawn(async move {
            while let Some(message) = poll_fn(|context| driver.poll_message(context)).await {
                match message {
                    Ok(AsyncMessage::Notification(it)) => {
                        _ = sender.send(Ok((it.channel().into(), it.payload().parse().unwrap())))
                    }
                    Ok(_) => {}
                    Err(error) => return drop(sender.send(Err(state_of(error)))),
                }
            }
        });
        Listener { client, heard }
    }

    async fn next(&mut self) -> Heard {
        let next = timeout(Duration::from_secs(120), self.heard.recv()).await;
        next.expect("neither a notification nor an error came").unwrap_or(Err("closed".into()))
    }

    /// Of a statement that may have found its connection ended.
    async fn outcome<T>(&mut self, result: Result<T, tokio_postgres::Error>) -> Result<(), String> {
        match result.map(drop).map_err(state_of) {
            Err(state) if state == "closed" => Err(self.end().await),
            outcome => outcome,
        }
    }

    async fn run(&mut self, sql: &str) -> Result<(), String> {
        self.outcome(self.client.batch_execute(sql).await).await
    }

    async fn end(&mut self) -> String {
        loop {
            if let Err(state) = self.next().await {
                return state;
            }
        }
    }

    /// Reads with each notification's token, until that gives this score.
    async fn hear_of(&mut self, score: &str, reader: &Client) -> Result<(), String> {
        loop {
            let (channel, payload) = self.next().await?;
            assert_eq!((&*channel, &payload["key"]), ("score", &json!(["7"])));
            let token = payload["token"].as_str().unwrap();
            run(reader, &format!("SET tributary.token = '{token}'")).await;
            if answer(reader, SCORE).await == score {
                return Ok(());
            }
        }
    }
}

/// A node that is starved of time loses its lease, and says so. As an app would, the story then starts again.
async fn listening(url: &str, story: impl AsyncFn(&mut Listener) -> Result<(), String>) {
    until("a node to keep its lease", async || {
        let outcome = story(&mut Listener::open(url).await).await;
        outcome.inspect_err(|state| assert_eq!(state, "40001")).is_ok()
    })
    .await;
}

/// Only PostgreSQL lets the column that is `widened` be one that a cache reads.
async fn tour(url: &str, widened: &str, writer: &Client, reader: &Client) {
    for sql in SCHEMA {
        run(reader, sql).await;
    }
    listening(url, async |listener| {
        run(reader, "DELETE FROM votes").await;
        listener.run("SET TimeZone = 'Asia/Tokyo'").await?;
        let watch = "WATCH CACHE \"Odd one\" ($1, 'sad', '2030-01-01 09:00')";
        listener.outcome(listener.client.execute(watch, &[&"\"é\"\n"]).await).await?;
        run(writer, "INSERT INTO votes VALUES (1, 1, E'\"é\"\\n', 'sad', '2030-01-01 00:00Z')")
            .await;
        let (channel, payload) = listener.next().await?;
        let key = json!(["\"é\"\n", "sad", "2030-01-01 00:00:00+00"]);
        assert_eq!((&*channel, &payload["key"]), ("Odd one", &key));
        Ok(())
    })
    .await;
    listening(url, async |listener| {
        run(reader, "DELETE FROM votes").await;
        listener.run("WATCH CACHE score (6)").await?;
        listener.run("DISCARD ALL").await?;
        listener
            .run("WATCH CACHE score (8); WATCH CACHE score (9); UNWATCH CACHE score (8)")
            .await?;
        let typed =
            listener.client.query_typed("WATCH CACHE score ($1)", &[(&7i16, Type::INT2)]).await;
        listener.outcome(typed).await?;
        listener.outcome(listener.client.execute("UNWATCH CACHE score ($1)", &[&9]).await).await?;
        run(writer, "INSERT INTO votes VALUES (6, 1), (8, 1), (9, 1)").await;
        let disturbances = [
            "SELECT 1",
            "EVICT CACHE score",
            "ALTER TABLE votes ADD IF NOT EXISTS weight int DEFAULT 1",
            &format!("ALTER TABLE votes ALTER {widened} TYPE bigint"),
        ];
        for (voter, disturbance) in (1..).zip(disturbances) {
            run(reader, disturbance).await;
            run(writer, &format!("INSERT INTO votes VALUES (7, {voter})")).await;
            listener.hear_of(&voter.to_string(), reader).await?;
        }
        run(writer, "TRUNCATE votes").await;
        listener.hear_of("0", reader).await
    })
    .await;
    listening(url, async |listener| {
        run(reader, "CREATE CACHE IF NOT EXISTS total AS SELECT count(*) FROM votes").await;
        listener.run("WATCH CACHE total").await?;
        run(reader, "DROP CACHE total").await;
        Some(listener.end().await).filter(|state| state != "42704").map_or(Ok(()), Err)
    })
    .await;
}

#[tokio::test]
async fn changes_to_own_tables_are_told() {
    let cluster = Cluster::start(2);
    let url = |node| format!("postgres://tributary@127.0.0.1:{}/tributary", cluster.port(node));
    tour(&url(1), "weight", &connect(&url(1)).await.unwrap(), &connect(&url(0)).await.unwrap())
        .await;
}

#[tokio::test]
async fn changes_to_a_postgresql_are_told_but_only_to_those_who_may_read_them() {
    let pair = Pair::start(2).await;
    let url = |user| format!("postgres://{user}@127.0.0.1:{}/app", pair.cluster.port(1));
    let (direct, through) = (pair.direct("app").await, pair.through(0, "app").await);
    tour(&url("app"), "thread", &direct, &through).await;

    run(&through, "CREATE ROLE guest LOGIN").await;
    let is_denied = |state: String| if state == "42501" { Ok(()) } else { Err(state) };
    listening(&url("guest"), async |it| {
        is_denied(it.run("WATCH CACHE score (7)").await.unwrap_err())
    })
    .await;
    listening(&url("guest"), async |listener| {
        run(&through, "DELETE FROM votes; GRANT SELECT ON votes TO guest").await;
        listener.run("WATCH CACHE score (7); WATCH CACHE score (8)").await?;
        run(&direct, "INSERT INTO votes VALUES (7, 1)").await;
        listener.hear_of("1", &through).await?;
        run(&through, "REVOKE SELECT ON votes FROM guest").await;
        run(&direct, "INSERT INTO votes VALUES (8, 1)").await;
        is_denied(listener.hear_of("never", &through).await.unwrap_err())
    })
    .await;

    listening(&url("app"), async |listener| {
        listener.run("WATCH CACHE score (7)").await?;
        run(&connect(&pair.postgres.connection_string()).await.unwrap(), CUT_OFF_FOLLOWER).await;
        assert_eq!(listener.end().await, "40001");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn commits_that_cancel_out_around_a_relayed_read_are_told() {
    let pair = Pair::start(2).await;
    let url = format!("postgres://app@127.0.0.1:{}/app", pair.cluster.port(1));
    let (admin, direct) = (pair.direct("postgres").await, pair.direct("postgres").await);
    let reader = pair.through(0, "app").await;
    run(&reader, &SCHEMA[..3].join(";")).await;
    let prepared = reader.prepare(&SCORE.replace('7', "$1")).await.unwrap();
    let in_sql = format!("PREPARE Score (int) AS {}", SCORE.replace('7', "$1"));
    run(&reader, &in_sql).await;
    let cursor = format!("DECLARE c NO SCROLL CURSOR FOR {SCORE}");
    for form in ["simple", "prepared", "among others", "executed", "cursor", "bound cursor"] {
        listening(&url, async |listener| {
            listener.run("WATCH CACHE score (7)").await?;
            run(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ").await;
            // The follower's probe waits, so it applies both commits at once.
            run(&admin, "BEGIN; LOCK pg_extension").await;
            let is_held = "SELECT bool_or(NOT granted) FROM pg_locks, txid_current()";
            until("it to wait", async || answer(&direct, is_held).await == "t").await;
            run(&direct, "INSERT INTO votes VALUES (7, 1)").await;
            let score = match form {
                "simple" => answer(&reader, SCORE).await,
                "prepared" => {
                    reader.query_one(&prepared, &[&7]).await.unwrap().get::<_, i64>(0).to_string()
                }
                "executed" => answer(&reader, "EXECUTE score (7)").await,
                "cursor" => answer(&reader, &format!("{cursor}; FETCH c")).await,
                "bound cursor" => {
                    reader.execute(&cursor.replace('7', "$1"), &[&7]).await.unwrap();
                    answer(&reader, "FETCH c").await
                }
                _ => answer(&reader, &format!("SET LOCAL jit = off; {SCORE}")).await,
            };
            assert_eq!(score, "1");
            run(&direct, "DELETE FROM votes").await;
            run(&admin, "COMMIT").await;
            run(&reader, "COMMIT").await;
            assert_eq!(listener.next().await?.1["key"], json!(["7"]), "{form}");
            Ok(())
        })
        .await;
    }
}

const CUT_OFF_FOLLOWER: &str = "BEGIN; ALTER ROLE follower NOLOGIN; COMMIT;
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'follower'";

async fn with_offers() -> (Cluster, String, Client) {
    let cluster = Cluster::start(1);
    let url = format!("postgres://tributary@127.0.0.1:{}/tributary", cluster.port(0));
    let client = connect(&url).await.unwrap();
    run(&client, OFFERS).await;
    (cluster, url, client)
}

const OFFERS: &str = "CREATE TABLE offers (id int PRIMARY KEY, day date, ends timestamptz);
    INSERT INTO offers VALUES (1)";

/// As an outcome of a story: one that a lost lease has ended is tried again.
fn expect(state: String, expected: &str) -> Result<(), String> {
    if state == expected { Ok(()) } else { Err(state) }
}

#[tokio::test]
async fn a_watch_ends_when_its_caches_text_means_something_else() {
    let (_cluster, url, client) = with_offers().await;
    for (query, migration) in [
        ("n FROM t", "ALTER TABLE t RENAME TO retired; ALTER TABLE fresh RENAME TO t"),
        ("n FROM t", "ALTER TABLE t RENAME n TO was; ALTER TABLE t RENAME m TO n"),
        ("n FROM v", "CREATE OR REPLACE VIEW v AS SELECT id, n FROM fresh"),
        (
            "n FROM t",
            "ALTER TABLE t RENAME TO retired; CREATE TABLE t (id text PRIMARY KEY, n int)",
        ),
        ("* FROM t", "ALTER TABLE t ADD more int"),
    ] {
        listening(&url, async |listener| {
            let tables = "DROP TABLE IF EXISTS t, fresh, retired CASCADE; CREATE TABLE t (id int PRIMARY KEY, n int, m int);
                CREATE TABLE fresh (id int PRIMARY KEY, n int)";
            run(&client, tables).await;
            if query.ends_with('v') {
                run(&client, "CREATE VIEW v AS SELECT id, n FROM t").await;
            }
            run(&client, &format!("CREATE CACHE c AS SELECT {query} WHERE id = $1")).await;
            listener.run("WATCH CACHE c (1)").await?;
            run(&client, migration).await;
            assert_eq!(answer(&client, "WATCH CACHE c (1)").await, "42704", "{migration}");
            expect(listener.end().await, "42704")
        })
        .await;
    }
}

async fn keep_to_the_sessions_clock(url: &str, client: &Client) {
    run(client, "CREATE CACHE today AS SELECT id FROM offers WHERE day = CURRENT_DATE").await;
    run(client, "CREATE CACHE live AS SELECT id FROM offers WHERE id = $1 AND ends > now()").await;
    run(client, "CREATE CACHE ending AS SELECT id FROM offers WHERE ends = $1::timestamp").await;
    listening(url, async |listener| {
        listener.run("SET TimeZone = 'Asia/Tokyo'").await?;
        expect(listener.run("WATCH CACHE ending ('2030-01-01')").await.unwrap_err(), "0A000")?;
        expect(listener.run("WATCH CACHE today").await.unwrap_err(), "0A000")?;
        listener.run("SET TimeZone = 'UTC'").await?;
        listener.run("WATCH CACHE today").await?;
        match listener.run("SET TimeZone = 'Asia/Tokyo'").await {
            Ok(()) => expect(listener.end().await, "0A000"),
            Err(state) => expect(state, "0A000"),
        }
    })
    .await;
    listening(url, async |first| {
        let mut second = Listener::open(url).await;
        for listener in [&mut *first, &mut second] {
            listener.run("BEGIN; SELECT now()").await?;
        }
        run(client, "UPDATE offers SET ends = now()").await;
        // The second joins a key that has been looked at since the offer ended.
        for listener in [first, &mut second] {
            listener.run("WATCH CACHE live (1)").await?;
            listener.run("COMMIT").await?;
            assert_eq!(listener.next().await?.0, "live");
        }
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_watch_of_own_tables_keeps_to_its_sessions_zone_and_time() {
    let (_cluster, url, client) = with_offers().await;
    keep_to_the_sessions_clock(&url, &client).await;
}

#[tokio::test]
async fn a_relayed_watch_keeps_to_its_sessions_zone_and_time() {
    let pair = Pair::start(1).await;
    let url = format!("postgres://app@127.0.0.1:{}/app", pair.cluster.port(0));
    let client = pair.through(0, "app").await;
    run(&client, OFFERS).await;
    keep_to_the_sessions_clock(&url, &client).await;
}

#[tokio::test]
async fn a_short_period_is_told() {
    let (_cluster, url, client) = with_offers().await;
    let query = "SELECT CASE WHEN now() BETWEEN $1 AND $2 THEN id END FROM offers WHERE id = 1";
    run(&client, &format!("CREATE CACHE open AS {query}")).await;
    listening(&url, async |listener| {
        let period = answer(&client, "SELECT now() + '2 s', now() + '2.01 s'").await;
        listener.run(&format!("WATCH CACHE open ('{}')", period.replace('|', "', '"))).await?;
        let has_ended = format!("SELECT now() > '{}'", period.split_once('|').unwrap().1);
        loop {
            listener.next().await?;
            if answer(&client, &has_ended).await == "t" {
                return Ok(());
            }
        }
    })
    .await;
}
