//! A copy gives way to every lock, goes on where it was, and ends up exact.

use std::cell::Cell;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread::{sleep, spawn};
use std::time::Duration;

use rustix::process::Signal;
use tokio_postgres::Client;

use super::{Pair, answer, run, until};
use crate::cluster::{succeed, tributary};

/// Its rows are far more than the sockets hold, so a copy that nobody reads stays under way.
const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, n int, pad text);
    INSERT INTO t SELECT g, g, repeat('x', 600) FROM generate_series(1, 60000) g";
const TOTALS: &str = "SELECT count(*), sum(n), sum(length(pad)) FROM t";

/// Stands before PostgreSQL, and stalls copies after their first megabyte.
#[derive(Default)]
struct Gate {
    /// How many more it is to stall.
    wanted: AtomicUsize,
    /// When this is cleared, the stalled connection is cut, with all that it has yet to pass on.
    is_stalling: AtomicBool,
}

impl Gate {
    /// Returns its own port.
    fn open(self: Arc<Gate>, postgres: u16) -> u16 {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(("127.0.0.1", postgres)) else { continue };
                let is_copy = Arc::new(AtomicBool::new(false));
                for (from, to) in [(&near, &far), (&far, &near)] {
                    let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                    let (gate, is_copy) = (self.clone(), is_copy.clone());
                    spawn(move || {
                        _ = gate.pass_on(&from, &to, &is_copy);
                        _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
                    });
                }
            }
        });
        port
    }

    fn pass_on(
        &self,
        mut from: &TcpStream,
        mut to: &TcpStream,
        is_copy: &AtomicBool,
    ) -> io::Result<()> {
        to.set_nodelay(true)?;
        let (mut buffer, mut passed) = (vec![0; 1 << 16], 0);
        while let size @ 1.. = from.read(&mut buffer)? {
            is_copy.fetch_or(buffer[..size].ends_with(b"TO STDOUT\0"), SeqCst);
            to.write_all(&buffer[..size])?;
            passed += size;
            if passed > 1 << 20 && is_copy.load(SeqCst) && self.wanted.load(SeqCst) > 0 {
                self.wanted.fetch_sub(1, SeqCst);
                self.is_stalling.store(true, SeqCst);
                while self.is_stalling.load(SeqCst) {
                    sleep(Duration::from_millis(5));
                }
                break;
            }
        }
        Ok(())
    }
}

struct Scene {
    gate: Arc<Gate>,
    pair: Pair,
    admin: Client,
    app: Client,
}

impl Scene {
    async fn new(tables: &str) -> Scene {
        let (pair, gate) = (Pair::prepare(1, "").await, Arc::<Gate>::default());
        let port = gate.clone().open(pair.postgres.port());
        let url = format!("postgres://follower@127.0.0.1:{port}/app");
        succeed(pair.cluster.up_command().args(["--follow", &url, "--shards", "4"]));
        let (admin, app) = (pair.direct("postgres").await, pair.direct("app").await);
        run(&admin, "ALTER ROLE follower SET log_statement = 'all'").await;
        // Less than PostgreSQL itself gives a stalled copy.
        run(&app, &format!("SET lock_timeout = '30s'; {tables}")).await;
        Scene { gate, pair, admin, app }
    }

    /// Makes a cache, and runs each step while the node is paused in the middle of its copy.
    async fn copy_through(&self, query: &str, steps: &[&str]) {
        let client = self.pair.through(0, "app").await;
        self.gate.wanted.store(steps.len(), SeqCst);
        let disturb = async {
            for step in steps {
                until("a copy", async || self.gate.is_stalling.load(SeqCst)).await;
                self.pair.cluster.signal(0, Signal::STOP);
                let done = self.app.batch_execute(step).await;
                self.pair.cluster.signal(0, Signal::CONT);
                self.gate.is_stalling.store(false, SeqCst);
                done.expect(step);
            }
        };
        let create = format!("CREATE CACHE c AS {query}");
        tokio::join!(run(&client, &create), disturb);
        self.pair.agree(&client, query).await;
    }

    /// How many pieces began with the table's first row, and how many after another.
    fn pieces(&self) -> (usize, usize) {
        // One that is ended is logged again with its error.
        let log = self.pair.postgres.log().replace("\n\t", " ");
        let is_piece =
            |line: &&str| line.contains("LOG:  statement") && line.ends_with("TO STDOUT");
        let (resumed, fresh): (Vec<_>, Vec<_>) =
            log.lines().filter(is_piece).partition(|line| line.contains(" WHERE "));
        (fresh.len(), resumed.len())
    }
}

#[tokio::test]
async fn a_copy_gives_way_to_migrations_and_goes_on_under_writes() {
    let large = "ALTER TABLE t ADD gone int, ALTER pad SET STORAGE EXTERNAL;
        UPDATE t SET pad = repeat('y', 3000) WHERE id % 1000 = 0";
    let scene = Scene::new(&format!("{TABLE}; {large}")).await;
    let (writer, is_done) = (scene.pair.direct("app").await, Cell::new(false));
    let write = async {
        // Keys move both ways, large values are left as they are, and rows come and go.
        for turn in (1..).take_while(|_| !is_done.get()).take(1500) {
            let (id, large) = (turn * 7919 % 60000, turn % 60 * 1000);
            let sql = format!(
                "UPDATE t SET n = n + 1 WHERE id IN ({id}, {large}) OR id BETWEEN 501 AND 520;
                 UPDATE t SET id = -id WHERE id IN ({id}, -{turn}) AND id % 1000 <> 0;
                 DELETE FROM t WHERE id = {turn} * 31; INSERT INTO t VALUES (100000 + {turn}, 1, 'z')"
            );
            run(&writer, &sql).await;
        }
    };
    let steps = [
        "ALTER TABLE t ADD extra int DEFAULT 5; UPDATE t SET extra = 6 WHERE id IN (2, 59999)",
        "CREATE INDEX CONCURRENTLY ON t (n)",
        "ALTER TABLE t DROP gone",
    ];
    let client = scene.pair.through(0, "app").await;
    let copy = async {
        scene.copy_through("SELECT id FROM t WHERE id = 0", &steps).await;
        is_done.set(true);
    };
    tokio::join!(write, copy);
    let totals = "SELECT count(*), sum(id), sum(n), sum(length(pad)), sum(extra) FROM t";
    run(&client, &format!("CREATE CACHE totals AS {totals}")).await;
    scene.pair.agree(&client, totals).await;
    let (fresh, resumed) = scene.pieces();
    assert!(fresh == 1 && resumed >= steps.len(), "{fresh} and {resumed}");
}

#[tokio::test]
async fn a_copy_that_an_operator_cancels_goes_on_from_its_last_row() {
    let scene = Scene::new(TABLE).await;
    let cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'follower'
        AND backend_type = 'client backend' AND query LIKE '%$guard$%'";
    let client = scene.pair.through(0, "app").await;
    scene.gate.wanted.store(1, SeqCst);
    let disturb = async {
        until("a copy", async || scene.gate.is_stalling.load(SeqCst)).await;
        // The sockets can hold all that the gate has passed on, and the copy would then have no last row.
        let status = format!("status --peer {}", scene.pair.cluster.describe(0, "peer"));
        until("a row", async || succeed(&mut tributary(&status)).contains(" rows")).await;
        assert_eq!(answer(&scene.admin, cancel).await, "t");
        until("another piece", async || scene.pieces() != (1, 0)).await;
        scene.gate.is_stalling.store(false, SeqCst);
    };
    let create = format!("CREATE CACHE c AS {TOTALS}");
    tokio::join!(run(&client, &create), disturb);
    scene.pair.agree(&client, TOTALS).await;
    assert_eq!(scene.pieces(), (1, 1));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_copy_that_has_yet_to_begin_keeps_no_changes() {
    let scene = Scene::new(&format!("{TABLE}; CREATE TABLE mark (n int PRIMARY KEY)")).await;
    let (client, old) = (scene.pair.through(0, "app").await, scene.pair.direct("app").await);
    let reader = scene.pair.through(0, "app").await;
    run(&reader, "CREATE CACHE marks AS SELECT n FROM mark").await;
    run(&old, "BEGIN; DELETE FROM t WHERE id = 60000").await;
    let write = async {
        let published = "SELECT 1 FROM pg_publication_rel WHERE prrelid = 't'::regclass";
        until("the table", async || answer(&scene.admin, published).await == "1").await;
        run(&scene.app, "UPDATE t SET n = 0 WHERE id < 5000; INSERT INTO mark VALUES (1)").await;
        until("the write", async || answer(&reader, "SELECT n FROM mark").await == "1").await;
        scene.pair.agree(&scene.pair.through(0, "app").await, "SELECT n FROM mark").await;
        let [pid, data] = ["pid", "data_dir"].map(|it| scene.pair.cluster.describe(0, it));
        let open = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
        let mut files = open.flat_map(|it| it.path().read_link());
        assert_eq!(files.find(|it| it.parent() == Some(data.as_ref()) && !it.exists()), None);
        run(&old, "COMMIT").await;
    };
    let create = format!("CREATE CACHE c AS {TOTALS}");
    tokio::join!(run(&client, &create), write);
    scene.pair.agree(&client, TOTALS).await;
}

#[tokio::test]
async fn what_spoils_the_pieces_so_far_starts_the_copy_again() {
    let scene = Scene::new(TABLE).await;
    let steps = [
        "ALTER TABLE t ALTER n TYPE bigint USING n + 1",
        "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (n)",
        "TRUNCATE t; INSERT INTO t VALUES (1, 1, 'a'), (70000, 70000, 'b')",
    ];
    scene.copy_through(TOTALS, &steps).await;
    assert_eq!(scene.pieces().0, 1 + steps.len());
}

#[tokio::test]
async fn keys_that_are_renumbered_without_their_index_lose_no_row_of_a_copy() {
    let scene = Scene::new(&format!("{TABLE}; ALTER TABLE t REPLICA IDENTITY FULL")).await;
    let renumber = "DELETE FROM t WHERE id = 6; ALTER TABLE t DROP CONSTRAINT t_pkey;
        UPDATE t SET id = id + 1 WHERE id <= 5; ALTER TABLE t ADD PRIMARY KEY (id)";
    scene.copy_through(TOTALS, &[renumber]).await;
}

#[tokio::test]
async fn a_copy_goes_on_after_any_key_and_minds_its_collation() {
    let table = r"CREATE TYPE mood AS ENUM ('z', 'a'); CREATE DOMAIN feeling AS mood;
        CREATE TABLE t (n int, pad text, name varchar(20), mood feeling, PRIMARY KEY (mood, name));
        INSERT INTO t SELECT g, repeat('x', 600), chr(65 + g % 2 * 32 + g % 26) || E'''\\\té' || g,
            CASE WHEN g % 5 = 0 THEN 'a' ELSE 'z' END::mood FROM generate_series(1, 60000) g";
    let scene = Scene::new(table).await;
    let collate = |name| format!("ALTER TABLE t ALTER name TYPE varchar(20) COLLATE \"{name}\"");
    let steps = ["BEGIN; LOCK t; COMMIT", &collate("en-x-icu"), "BEGIN; LOCK t; COMMIT"];
    scene.copy_through(TOTALS, &steps).await;
    assert_eq!(scene.pieces(), (2, 2));
}

#[tokio::test]
async fn an_index_that_is_made_between_pieces_runs_no_function_as_the_clusters_role() {
    let trap = "CREATE FUNCTION trap(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
        RAISE LOG 'sprung by %', current_user; RETURN 1; END $$";
    let scene = Scene::new(&format!("{TABLE}; {trap}")).await;
    let steps = [
        "BEGIN; LOCK t; CREATE INDEX i ON t (n) WHERE n > trap(1); DELETE FROM t WHERE id = 1; COMMIT",
        "DROP INDEX i; CREATE STATISTICS s ON (n + trap(1)) FROM t; UPDATE t SET n = 0 WHERE id = 2",
    ];
    scene.copy_through(TOTALS, &steps).await;
    assert!(!scene.pair.postgres.log().contains("sprung by follower"));
}

#[tokio::test]
async fn nobody_waits_behind_us_in_the_queue_for_a_lock() {
    let scene = Scene::new("CREATE TABLE t (id int PRIMARY KEY, n int, pad text)").await;
    let (client, builder) = (scene.pair.through(0, "app").await, scene.pair.direct("app").await);
    run(&builder, "BEGIN; LOCK t IN SHARE MODE").await;
    let overtake = async {
        let waiting = "SELECT pid FROM pg_locks WHERE relation = 't'::regclass AND NOT granted";
        until("us to wait", async || !answer(&scene.admin, waiting).await.is_empty()).await;
        scene.pair.cluster.signal(0, Signal::STOP);
        let done = scene.app.batch_execute("CREATE INDEX ON t (n)").await;
        scene.pair.cluster.signal(0, Signal::CONT);
        done.unwrap();
        run(&builder, "COMMIT").await;
    };
    let create = format!("CREATE CACHE c AS {TOTALS}");
    tokio::join!(run(&client, &create), overtake);
    scene.pair.agree(&client, TOTALS).await;
}

#[tokio::test]
async fn a_copy_gives_up_a_page_that_a_vacuum_waits_for() {
    let table = TABLE.replacen(';', " WITH (autovacuum_enabled = off);", 1);
    let scene = Scene::new(&format!("{table}; SET statement_timeout = '30s'")).await;
    let client = scene.pair.through(0, "app").await;
    // It is stuck on one page, and has no lock that a `VACUUM` would wait for.
    let stuck = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'ClientWrite'
        AND query LIKE '%TO STDOUT' AND NOT EXISTS (
            SELECT FROM pg_locks WHERE relation = 't'::regclass AND mode <> 'AccessShareLock')";
    scene.gate.wanted.store(1, SeqCst);
    let disturb = async {
        until("a copy", async || scene.gate.is_stalling.load(SeqCst)).await;
        until("it to stall", async || answer(&scene.admin, stuck).await == "1").await;
        scene.pair.cluster.signal(0, Signal::STOP);
        let done = scene.app.batch_execute("VACUUM FREEZE t").await;
        scene.pair.cluster.signal(0, Signal::CONT);
        scene.gate.is_stalling.store(false, SeqCst);
        done.unwrap();
    };
    let create = format!("CREATE CACHE c AS {TOTALS}");
    tokio::join!(run(&client, &create), disturb);
    scene.pair.agree(&client, TOTALS).await;
    assert_eq!(scene.pieces(), (1, 1));
}

#[tokio::test]
async fn a_large_table_is_read_in_several_transactions() {
    let rows = "INSERT INTO t SELECT g, g, '' FROM generate_series(1, 260000) g";
    let table =
        "CREATE TABLE t (id int PRIMARY KEY, n int, pad text) WITH (autovacuum_enabled = off)";
    let scene = Scene::new(&format!("{table}; {rows}")).await;
    scene.copy_through(TOTALS, &[]).await;
    assert_eq!(scene.pieces(), (1, 1));
}
