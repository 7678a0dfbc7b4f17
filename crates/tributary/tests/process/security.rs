//! With security on, whoever lacks the right is turned away, at every port.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;
use tokio_postgres::Client;
use tributary_security::{certs, https_get};
use tributary_testkit::Postgres;

use crate::cluster::{Cluster, Ports, connect, succeed, tributary};

const TABLE: &str = "CREATE TABLE t (id serial PRIMARY KEY, n int); INSERT INTO t (n) VALUES (7);
    CREATE CACHE one AS SELECT n FROM t WHERE id = $1";

pub fn certs_dir(cluster: &Cluster) -> PathBuf {
    cluster.dir().join("certs")
}

pub fn admin_password(cluster: &Cluster) -> String {
    certs::read(&certs_dir(cluster), certs::ADMIN_PASSWORD).unwrap()
}

/// It insists on channel binding.
pub fn url(cluster: &Cluster, node: usize, user: &str, password: &str) -> String {
    let (port, authority) = (cluster.port(node), certs_dir(cluster).join(certs::CA_CERTIFICATE));
    let options =
        format!("sslmode=verify-full&channel_binding=require&sslrootcert={}", authority.display());
    format!("postgres://{user}:{password}@127.0.0.1:{port}/tributary?{options}")
}

pub fn admin_url(cluster: &Cluster, node: usize) -> String {
    url(cluster, node, "tributary", &admin_password(cluster))
}

/// Or the SQLSTATE of the refusal.
async fn log_in(url: String) -> Result<Client, String> {
    let mut to = tributary_security::Destination::read(&url).unwrap();
    // In a URL, an empty password counts as none.
    if to.config.get_password().is_none() {
        to.config.password("");
    }
    to.connect().await.map_err(|error| state(&error.downcast().unwrap()))
}

fn state(error: &tokio_postgres::Error) -> String {
    error.code().map_or("closed", |code| code.code()).into()
}

async fn outcome(client: &Client, sql: &str) -> String {
    client.batch_execute(sql).await.map_or_else(|error| state(&error), |()| "ok".into())
}

pub fn complaint(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success(), "{command:?} succeeded");
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test]
async fn a_node_that_is_added_at_a_new_address_has_a_certificate_for_it() {
    let mut cluster = Cluster::stopped(1);
    succeed(cluster.sharded_up_command().args(["--secure", "--distinct-ips"]));
    cluster.grow(2);
    for node in 0..2 {
        let url = admin_url(&cluster, node).replace("127.0.0.1", &format!("127.0.7.{}", node + 1));
        assert_eq!(outcome(&log_in(url).await.unwrap(), "SELECT 1").await, "ok");
    }
}

#[tokio::test]
async fn a_client_needs_tls_and_a_password() {
    let cluster = Cluster::start_secure(1);
    let password = admin_password(&cluster);
    let plain = format!("postgres://tributary:{password}@127.0.0.1:{}", cluster.port(0));
    assert_eq!(state(&connect(&plain).await.err().unwrap()), "28000");
    for (user, password) in [("tributary", "wrong"), ("tributary", ""), ("nobody", &password)] {
        assert_eq!(log_in(url(&cluster, 0, user, password)).await.err().unwrap(), "28P01");
    }
    let mut psql = Command::new(Postgres::binary("psql"));
    let said = succeed(psql.arg(admin_url(&cluster, 0)).args(["-XAtc", "SELECT current_user"]));
    assert_eq!(said, "tributary\n");
    for file in ["cluster.json", "node1.log"] {
        assert!(!certs::read(cluster.dir(), file).unwrap().contains(&password));
    }
}

#[tokio::test]
async fn a_role_does_only_what_it_may() {
    let cluster = Cluster::start_secure(1);
    let admin = log_in(admin_url(&cluster, 0)).await.unwrap();
    admin.batch_execute(TABLE).await.unwrap();
    let mut clients = Vec::new();
    for (user, options) in [("r", ""), ("w", "IN ROLE read_write"), ("a", "SUPERUSER")] {
        admin.batch_execute(&format!("CREATE USER {user} PASSWORD 'pw' {options}")).await.unwrap();
        clients.push(log_in(url(&cluster, 0, user, "pw")).await.unwrap());
    }
    // Each statement, and the first of the three who may run it.
    let statements = [
        ("SELECT n FROM t WHERE id = 1", 0),
        ("SELECT * FROM t; SHOW CACHES; EXPLAIN DELETE FROM t", 0),
        ("INSERT INTO t (n) VALUES (1)", 1),
        ("UPDATE t SET n = 2 WHERE id = 2", 1),
        ("SET transaction_read_only = off; DELETE FROM t WHERE id = 2", 1),
        ("TRUNCATE t", 1),
        ("SET ROLE read_write; TRUNCATE t; RESET ROLE", 1),
        ("SET ROLE tributary; TRUNCATE t; RESET ROLE", 2),
        ("SET SESSION AUTHORIZATION a; TRUNCATE t", 2),
        ("SET ROLE r; TRUNCATE t", 3),
        ("PREPARE p AS DELETE FROM t; EXECUTE p", 1),
        ("SELECT * FROM t FOR UPDATE", 1),
        ("SELECT nextval('t_id_seq')", 1),
        ("SELECT setval('t_id_seq', 500)", 1),
        ("EVICT CACHE one", 2),
        ("DROP CACHE one", 2),
        ("CREATE CACHE two AS SELECT count(*) FROM t", 2),
        ("CREATE TABLE u (id int PRIMARY KEY)", 2),
        ("CREATE ROLE x", 2),
        ("ALTER ROLE a PASSWORD 'mine'", 2),
        ("ALTER ROLE tributary PASSWORD 'mine'", 3),
        ("ALTER ROLE r SUPERUSER PASSWORD 'mine'; GRANT admin TO w", 2),
    ];
    let copy = clients[0].copy_in::<_, bytes::Bytes>("COPY t FROM STDIN").await;
    assert_eq!(state(&copy.err().unwrap()), "42501");
    clients[0] = log_in(url(&cluster, 0, "r", "pw")).await.unwrap();
    assert_eq!(outcome(&clients[0], "ALTER ROLE r PASSWORD 'new'").await, "ok");
    for (sql, first) in statements {
        for (rank, client) in clients.iter().enumerate() {
            let expected = if rank >= first { "ok" } else { "42501" };
            assert_eq!(outcome(client, sql).await, expected, "{sql}, as role {rank}");
        }
    }
}

#[tokio::test]
async fn a_change_of_role_reaches_open_sessions_on_other_nodes() {
    let cluster = Cluster::start_secure(3);
    let admin = log_in(admin_url(&cluster, 0)).await.unwrap();
    let run = async |sql| admin.batch_execute(sql).await.unwrap();
    run(TABLE).await;
    run("CREATE ROLE app PASSWORD 'pw'").await;
    let writer = log_in(url(&cluster, 1, "app", "pw")).await.unwrap();
    run("GRANT read_write TO app").await;
    assert_eq!(outcome(&writer, "BEGIN; DELETE FROM t").await, "ok");
    run("REVOKE read_write FROM app").await;
    assert_eq!(outcome(&writer, "COMMIT").await, "28000");

    let reader = log_in(url(&cluster, 2, "app", "pw")).await.unwrap();
    let read = reader.prepare("SELECT n FROM t WHERE id = $1").await.unwrap();
    for _ in 0..50 {
        assert_eq!(reader.query_one(&read, &[&1]).await.unwrap().get::<_, i32>(0), 7);
    }
    run("DROP ROLE app; CREATE ROLE app PASSWORD 'other'").await;
    assert_eq!(state(&reader.query(&read, &[&1]).await.unwrap_err()), "28000");

    cluster.down();
    cluster.up();
    assert_eq!(log_in(url(&cluster, 2, "app", "pw")).await.err().unwrap(), "28P01");
    log_in(url(&cluster, 2, "app", "other")).await.unwrap();
}

#[tokio::test]
async fn a_dropped_roles_silent_sessions_keep_no_locks() {
    let cluster = Cluster::start_secure(1);
    let admin = log_in(admin_url(&cluster, 0)).await.unwrap();
    admin.batch_execute(TABLE).await.unwrap();
    for lock in ["BEGIN; UPDATE t SET n = 1", "BEGIN; LOCK t", "SELECT pg_advisory_lock(1)"] {
        admin.batch_execute("CREATE ROLE app PASSWORD 'pw' IN ROLE read_write").await.unwrap();
        let holder = log_in(url(&cluster, 0, "app", "pw")).await.unwrap();
        holder.batch_execute(lock).await.unwrap();
        admin.batch_execute("SET lock_timeout = '20s'; DROP ROLE app").await.unwrap();
        assert_eq!(outcome(&admin, &format!("{lock}; COMMIT")).await, "ok", "{lock}");
    }
}

#[tokio::test]
async fn a_dropped_role_keeps_no_locks_by_leaving_a_result_unread() {
    let cluster = Cluster::start_secure(1);
    let admin = log_in(admin_url(&cluster, 0)).await.unwrap();
    admin.batch_execute(TABLE).await.unwrap();
    let large = "SELECT repeat('x', 1000) FROM generate_series(1, 30000)";
    for copies in [false, true] {
        admin.batch_execute("CREATE ROLE app PASSWORD 'pw' IN ROLE read_write").await.unwrap();
        let holder = log_in(url(&cluster, 0, "app", "pw")).await.unwrap();
        holder.batch_execute("BEGIN; LOCK t").await.unwrap();
        let _unread = match copies {
            true => {
                (Some(holder.copy_out(&format!("COPY ({large}) TO STDOUT")).await.unwrap()), None)
            }
            false => (None, Some(holder.query_raw(large, [0; 0]).await.unwrap())),
        };
        admin.batch_execute("SET lock_timeout = '20s'; DROP ROLE app").await.unwrap();
        assert_eq!(outcome(&admin, "BEGIN; LOCK t; COMMIT").await, "ok", "{copies}");
    }
}

#[tokio::test]
async fn a_right_that_is_given_back_does_not_hide_a_rollback() {
    let cluster = Cluster::start_secure(1);
    let admin = log_in(admin_url(&cluster, 0)).await.unwrap();
    admin.batch_execute(TABLE).await.unwrap();
    admin.batch_execute("CREATE ROLE app PASSWORD 'pw' IN ROLE read_write").await.unwrap();
    let app = log_in(url(&cluster, 0, "app", "pw")).await.unwrap();
    app.batch_execute("BEGIN; UPDATE t SET n = 1").await.unwrap();
    for sql in ["REVOKE read_write FROM app", "UPDATE t SET n = 2", "GRANT read_write TO app"] {
        admin.batch_execute(sql).await.unwrap();
    }
    assert_eq!(outcome(&app, "INSERT INTO t (n) VALUES (1); COMMIT").await, "28000");
}

#[test]
fn a_peer_needs_a_certificate_of_the_cluster() {
    let (cluster, scratch) = (Cluster::start_secure(1), TempDir::new().unwrap());
    let peer = cluster.describe(0, "peer");
    // The intruder trusts our authority too, so only the node's own check can stop it.
    let foreign = scratch.path().join("foreign");
    succeed(tributary("certs --dir").arg(&foreign));
    let authorities =
        [&foreign, &certs_dir(&cluster)].map(|dir| certs::read(dir, "ca.crt").unwrap());
    std::fs::write(foreign.join("ca.crt"), authorities.join("\n")).unwrap();
    for command in ["status", "drain", "init --nodes 1"] {
        let command = || tributary(&format!("{command} --peer {peer}"));
        assert!(complaint(&mut command()).contains("--certs-dir"));
        assert!(complaint(command().arg("--certs-dir").arg(&foreign)).contains("fatal alert"));
    }

    for certificates in [None, Some(&foreign)] {
        let (ports, data) = (Ports::claim(), TempDir::new().unwrap());
        let [sql, own, http] = [0, 1, 2].map(|i| format!("127.0.0.1:{}", ports.base + i));
        let mut node =
            tributary(&format!("node --sql {sql} --peer {own} --http {http} --join {peer}"));
        node.arg("--data-dir")
            .arg(data.path())
            .envs(certificates.map(|it| ("TRIBUTARY_CERTS_DIR", it)));
        let mut node = node.stderr(std::process::Stdio::piped()).spawn().unwrap();
        let log = std::io::BufRead::lines(std::io::BufReader::new(node.stderr.take().unwrap()));
        let is_verdict = |line: &String| line.contains("cannot talk") || line.contains("serving");
        let verdict = log.map(Result::unwrap).find(is_verdict);
        node.kill().and_then(|()| node.wait()).unwrap();
        assert!(verdict.unwrap().contains("cannot talk to a peer"));
    }
    let mut status = tributary(&format!("status --json --peer {peer} --certs-dir"));
    let status: serde_json::Value = succeed(status.arg(certs_dir(&cluster))).parse().unwrap();
    assert_eq!(status["nodes"].as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn only_the_probes_answer_without_a_password() {
    let cluster = Cluster::start_secure(1);
    let (address, impostor) = (cluster.describe(0, "http"), TempDir::new().unwrap());
    std::fs::copy(certs_dir(&cluster).join("ca.crt"), impostor.path().join("ca.crt")).unwrap();
    std::fs::write(impostor.path().join(certs::ADMIN_PASSWORD), "wrong").unwrap();
    let (guarded, open) = (["403", "401", "200"], ["200"; 3]);
    for (path, expected) in [
        ("/", guarded),
        ("/dashboard/overview", guarded),
        ("/metrics", guarded),
        ("/healthz", open),
        ("/readyz", open),
    ] {
        let (mut stream, mut plain) = (TcpStream::connect(&address).unwrap(), String::new());
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
        stream.read_to_string(&mut plain).unwrap();
        let wrong = https_get(impostor.path(), &address, path).await.unwrap();
        let right = https_get(&certs_dir(&cluster), &address, path).await.unwrap();
        assert_eq!(
            [&plain, &wrong, &right].map(|it| it.split(' ').nth(1).unwrap()),
            expected,
            "{path}"
        );
    }
}

#[test]
fn renewed_certificates_are_trusted_by_the_same_authority() {
    let cluster = Cluster::start_secure(1);
    let (dir, password) = (certs_dir(&cluster), admin_password(&cluster));
    cluster.down();
    std::fs::remove_file(dir.join("node.crt")).unwrap();
    assert!(succeed(tributary("certs --dir").arg(&dir)).starts_with("made node.key, node.crt in"));
    cluster.up();
    assert_eq!(admin_password(&cluster), password);
}

#[tokio::test]
async fn one_role_cannot_hold_every_export() {
    const HOLD: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK t IN ACCESS SHARE MODE";
    let cluster = Cluster::start_secure(1);
    let admin = log_in(admin_url(&cluster, 0)).await.unwrap();
    admin.batch_execute(TABLE).await.unwrap();
    admin.batch_execute("CREATE USER r PASSWORD 'pw'").await.unwrap();
    let mut holders = Vec::new();
    for nth in 1..=65 {
        let holder = holders.push_mut(log_in(url(&cluster, 0, "r", "pw")).await.unwrap());
        holder.batch_execute("SET statement_timeout = 0").await.unwrap();
        assert_eq!(outcome(holder, HOLD).await, if nth <= 64 { "ok" } else { "40001" });
    }
    admin.batch_execute("SET statement_timeout = 0").await.unwrap();
    assert_eq!(outcome(&admin, HOLD).await, "ok");
}

#[tokio::test]
async fn a_role_sees_and_stops_only_its_own_sessions() {
    let cluster = Cluster::start_secure(2);
    let admin = log_in(admin_url(&cluster, 0)).await.unwrap();
    let roles = "CREATE ROLE ann PASSWORD 'a'; CREATE ROLE bob PASSWORD 'b' IN ROLE read_write";
    admin.batch_execute(&format!("{roles}; {TABLE}")).await.unwrap();
    let as_ann = async |node| log_in(url(&cluster, node, "ann", "a")).await.unwrap();
    let (ann, other_ann) = (as_ann(0).await, as_ann(1).await);
    let bob = log_in(url(&cluster, 1, "bob", "b")).await.unwrap();
    bob.batch_execute("BEGIN; UPDATE t SET n = 4242").await.unwrap();
    other_ann.batch_execute("SELECT 'mine'").await.unwrap();
    let seen = async |client: &Client| {
        let sql =
            "SELECT concat_ws('|', usename, state, host(client_addr), query) FROM pg_stat_activity
            WHERE pid <> pg_backend_pid() AND usename <> 'tributary' ORDER BY 1";
        Vec::from_iter(
            client.query(sql, &[]).await.unwrap().iter().map(|it| it.get::<_, String>(0)),
        )
    };
    assert_eq!(
        seen(&ann).await,
        ["ann|idle|127.0.0.1|SELECT 'mine'", "bob|<insufficient privilege>"]
    );
    assert_eq!(
        seen(&admin).await[2],
        "bob|idle in transaction|127.0.0.1|BEGIN; UPDATE t SET n = 4242"
    );
    assert_eq!(outcome(&ann, "EXPLAIN ANALYZE DELETE FROM t").await, "42501");
    let stop = |how: &str, role: &str| {
        format!(
            "SELECT pg_{how}_backend(pid) FROM pg_stat_activity WHERE usename = '{role}' AND pid <> pg_backend_pid()"
        )
    };
    for (how, role) in [("cancel", "bob"), ("terminate", "bob"), ("terminate", "tributary")] {
        assert_eq!(outcome(&ann, &stop(how, role)).await, "42501");
    }
    admin.batch_execute("SET ROLE ann").await.unwrap();
    assert_eq!(outcome(&admin, &stop("terminate", "bob")).await, "42501");
    admin.batch_execute("RESET ROLE").await.unwrap();
    assert_eq!(outcome(&bob, "SELECT 1").await, "ok");
    assert_eq!(outcome(&ann, &stop("terminate", "ann")).await, "ok");
    assert_ne!(outcome(&other_ann, "SELECT 1").await, "ok");
    assert_eq!(outcome(&admin, &stop("terminate", "bob")).await, "ok");
    assert_eq!(outcome(&admin, "UPDATE t SET n = 1").await, "ok");
}
