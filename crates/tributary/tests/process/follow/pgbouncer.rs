//! The real PgBouncer in front of the nodes, as docs/pooling.md has it.

use std::fs::Permissions;
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use futures::future::join_all;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use super::{Pair, answer, run, until};
use crate::cluster::connect;

const NODES: usize = 3;

/// It has a database for each node, and listens on a socket in its directory.
struct PgBouncer {
    _process: Child,
    dir: TempDir,
}

impl PgBouncer {
    async fn start(pair: &Pair) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let database = |node| {
            format!("node{node} = host=127.0.0.1 port={} dbname=app\n", pair.cluster.port(node))
        };
        let settings = format!(
            "[databases]\n{}[pgbouncer]\npool_mode = transaction\nmax_client_conn = 400\nmax_db_connections = 20\n\
             auth_type = scram-sha-256\nauth_file = users\nunix_socket_dir = {}\n",
            String::from_iter((0..NODES).map(database)),
            dir.path().display()
        );
        std::fs::write(dir.path().join("pgbouncer.ini"), settings).unwrap();
        std::fs::write(dir.path().join("users"), "\"app\" \"app secret\"\n").unwrap();
        let mut command = Command::new("pgbouncer");
        command.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap()));
        // It refuses to run as root.
        if dir.path().metadata().unwrap().uid() == 0 {
            std::fs::set_permissions(dir.path(), Permissions::from_mode(0o777)).unwrap();
            command.args(["--user", "postgres"]);
        }
        command.args(["--quiet", "pgbouncer.ini"]).current_dir(dir.path()).kill_on_drop(true);
        let bouncer = Self { _process: command.spawn().expect("the test needs pgbouncer"), dir };
        until("PgBouncer to listen", async || connect(&bouncer.url(0)).await.is_ok()).await;
        bouncer
    }

    fn url(&self, node: usize) -> String {
        format!(
            "host={} port=6432 dbname=node{node} user=app password='app secret'",
            self.dir.path().display()
        )
    }
}

#[tokio::test]
async fn more_clients_than_postgresql_allows_read_their_own_writes_from_caches() {
    let pair = Pair::start(NODES).await;
    let (admin, first) = (pair.direct("postgres").await, pair.through(0, "app").await);
    pair.postgres.write("pg_hba.conf", "host all app all scram-sha-256\nhost all all all trust");
    run(&admin, "SELECT pg_reload_conf()").await;
    let count = 2 * answer(&admin, "SHOW max_connections").await.parse::<usize>().unwrap();
    run(&first, "CREATE TABLE t (id int PRIMARY KEY, n int)").await;
    run(&first, &format!("INSERT INTO t SELECT generate_series(0, {count}), 0")).await;
    run(&first, "CREATE CACHE n AS SELECT n FROM t WHERE id = $1").await;
    pair.expect_cached(&first, "SELECT n FROM t WHERE id = 0", "0").await;

    let (bouncer, mut clients) = (PgBouncer::start(&pair).await, Vec::new());
    for id in 0..count {
        clients.push(connect(&bouncer.url(id % NODES)).await.unwrap());
    }
    let (hits, mut round) = (|| (0..NODES).map(|node| pair.cached_reads(node)).sum::<u64>(), 0);
    until("caches to answer nine in ten of a round's reads", async || {
        round += 1;
        let before = hits();
        join_all(clients.iter().enumerate().map(async |(id, client)| {
            for sql in ["BEGIN", &format!("UPDATE t SET n = n + 1 WHERE id = {id}"), "COMMIT"] {
                run(client, sql).await;
            }
            assert_eq!(
                answer(client, &format!("SELECT n FROM t WHERE id = {id}")).await,
                round.to_string()
            );
        }))
        .await;
        round >= 3 && (hits() - before) * 10 >= count as u64 * 9
    })
    .await;
}
