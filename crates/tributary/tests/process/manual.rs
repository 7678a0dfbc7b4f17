//! The manual's steps and the files of `deploy/`, read from there and followed as they are written.

use std::fs;
use std::path::Path;
use std::process::Command;

use tributary_security::certs;
use tributary_testkit::Postgres;

use crate::cluster::{Cluster, connect, succeed, tributary};
use crate::directories::until;
use crate::follow::{answer, run};
use crate::gate::Gate;
use crate::security::{admin_password, admin_url, certs_dir};

fn read(path: &str) -> String {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)).unwrap()
}

fn between<'a>(text: &'a str, start: &str, end: &str) -> Vec<&'a str> {
    text.split(start).skip(1).map(|rest| rest.split(end).next().unwrap()).collect()
}

/// The blocks of shell under a heading.
fn recipes(page: &str, heading: &str) -> Vec<String> {
    let page = read(page);
    let section = between(&page, &format!("## {heading}\n"), "\n## ")[0];
    between(section, "```sh\n", "```").into_iter().map(String::from).collect()
}

/// Runs in the cluster's directory, with the manual's first node replaced by `node`. A loop that would
/// sleep ends the shell with a failure instead.
fn shell(cluster: &Cluster, node: usize, script: &str) -> Command {
    let (peer, http) = (cluster.describe(node, "peer"), cluster.describe(node, "http"));
    let script = script.replace("db1.example.com:7401", &peer).replace("localhost:7401", &peer);
    let prelude = r#"tributary() { "$PROGRAM" "$@"; }; systemctl() { :; }; sleep() { exit 1; }"#;
    let mut shell = Command::new("bash");
    shell.arg("-c").arg(format!("{prelude}\n{}", script.replace("localhost:7402", &http)));
    shell.env("PROGRAM", tributary("").get_program()).env("no_proxy", "*");
    shell.current_dir(cluster.dir());
    shell
}

fn psql(url: &str, sql: &str) -> String {
    succeed(Command::new(Postgres::binary("psql")).args([url, "-XAtc", sql]))
}

#[test]
fn certificates_are_renewed_by_a_rolling_restart_that_waits_for_every_node() {
    let cluster = Cluster::start_secure(3);
    let (make, old) = (&recipes("docs/security.md", "Certificates")[0], admin_password(&cluster));
    psql(&admin_url(&cluster, 0), "CREATE TABLE t (n int)");
    for file in ["node.crt", "admin.crt", "admin.password"] {
        fs::remove_file(certs_dir(&cluster).join(file)).unwrap();
        succeed(&mut shell(&cluster, 0, make));
    }
    assert_ne!(admin_password(&cluster), old);

    let wait = recipes("docs/operations.md", "Rolling restart").concat();
    let ends = |node| shell(&cluster, node, &wait).output().unwrap().status.success();
    let mut restarted = Vec::new();
    for node in 0..3 {
        cluster.terminate(node);
        assert!(!ends(node));
        until("another node's wait to go on too", || !ends((node + 1) % 3));
        restarted.push(cluster.start_node(node));
        until("the wait to end", || ends(node));
        let by_name = admin_url(&cluster, node).replace("@127.0.0.1", "@db2.example.com");
        psql(&format!("{by_name}&hostaddr=127.0.0.1"), "TABLE t");
    }
    restarted.into_iter().for_each(|mut node| _ = node.kill().and_then(|()| node.wait()));
}

#[test]
fn a_backup_is_restored_from_a_pipe() {
    let (old, new) = (Cluster::start_secure(1), Cluster::start_secure(1));
    psql(&admin_url(&old, 0), "CREATE TABLE t (n int); INSERT INTO t VALUES (7)");
    let at = "--certs-dir certs --peer db1.example.com:7401";
    succeed(&mut shell(&old, 0, &format!("tributary backup {at} {}/whole", new.dir().display())));
    let restore = |pipe| shell(&new, 0, &format!("{pipe} | tributary restore {at} /dev/stdin"));
    assert!(!restore("head -c -1 whole").output().unwrap().status.success());
    succeed(&mut restore("cat whole"));
    assert_eq!(psql(&admin_url(&new, 0), "TABLE t"), "7\n");
}

#[test]
fn prometheus_is_told_that_the_cluster_has_stopped_and_strangers_are_not() {
    let cluster = Cluster::start_secure(3);
    psql(&admin_url(&cluster, 0), "CREATE ROLE app PASSWORD 'secret'");
    let config = read("deploy/prometheus.yml");
    let user = between(&config, "username: ", "\n")[0];
    let login =
        format!("{user}:{}", certs::read(&certs_dir(&cluster), "metrics.password").unwrap());
    let get = |login: &str, path: &str| {
        let curl =
            format!("curl -si --cacert certs/ca.crt -u {login} https://localhost:7402{path}");
        succeed(&mut shell(&cluster, 0, &curl))
    };
    assert!(get("app:secret", "/metrics").contains("\ntributary_cut_off "));
    [1, 2].into_iter().for_each(|node| cluster.kill(node));
    until("the node to say so", || get(&login, "/metrics").contains("\ntributary_cut_off 1"));
    let wrong = format!("{user}:wrong");
    for (login, path) in [("app:secret", "/metrics"), (&wrong, "/metrics"), (&login, "/")] {
        assert!(get(login, path).starts_with("HTTP/1.1 401"), "{path}");
    }

    // One that cannot join has no such gauge, which another alert is for.
    cluster.kill(0);
    let mut node = cluster.start_node(0);
    let probe = "curl -s http://localhost:7402/healthz";
    until("the node to listen", || shell(&cluster, 0, probe).output().unwrap().status.success());
    let page = get(&login, "/metrics");
    node.kill().and_then(|()| node.wait()).unwrap();
    assert!(page.starts_with("HTTP/1.1 200") && !page.contains("\ntributary_cut_off "), "{page}");
    assert!(read("deploy/alerts.yml").contains("unless count by (job) (tributary_cut_off)"));
}

#[test]
fn a_store_on_kubernetes_does_not_start_without_its_zone() {
    let manifest = read("deploy/kubernetes/stores.yaml");
    assert!(between(&manifest, "name: ZONE", "}")[0].contains("topology.kubernetes.io/zone"));
    let flag = format!("--zone{}", between(&manifest, "- --zone", "\n")[0].replace("$(ZONE)", ""));
    let said = String::from_utf8(tributary("node").arg(flag).output().unwrap().stderr).unwrap();
    assert!(said.contains("a value is required for '--zone"), "{said}");
}

#[tokio::test]
async fn the_tutorial_counts_the_votes_that_it_casts() {
    let (page, cluster) = (read("docs/tutorial.md"), Cluster::start(1));
    let (before, claim) = page.split_once("Ink now has ").unwrap();
    let client = cluster.connect(0).await;
    for line in before.lines() {
        let sql = between(line, " -c '", "'").first().copied().unwrap_or(line);
        if sql.starts_with("CREATE TABLE") || sql.starts_with("INSERT") {
            run(&client, sql).await;
        }
    }
    let votes = "SELECT count(*) FROM votes JOIN posts ON id = post_id WHERE title = 'Ink'";
    assert_eq!(Some(&*answer(&client, votes).await), claim.split(' ').next());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dump_has_the_sequence_that_its_rows_drew_from() {
    const TABLE: &str = "DROP TABLE IF EXISTS t; CREATE TABLE t (id serial PRIMARY KEY)";
    let (postgres, cluster) = (Postgres::start(), Cluster::start(1));
    let (ours, theirs) = (cluster.connect(0).await, postgres.connection_string());
    for ddl in ["TRUNCATE t RESTART IDENTITY", TABLE, "DROP TABLE t"] {
        run(&ours, TABLE).await;
        run(&ours, "INSERT INTO t VALUES (DEFAULT), (DEFAULT)").await;
        let gate = Gate::before("last_value", cluster.port(0)).await;
        let script = recipes("docs/backup.md", "Leaving for PostgreSQL")[0]
            .replace("-p 7400", &format!("-p {}", gate.port))
            .replace("pg_dump", &Postgres::binary("pg_dump").display().to_string())
            .replace("psql", &Postgres::binary("psql").display().to_string())
            .replace("/tmp/", "");
        let mut dump = shell(&cluster, 0, &format!("set -e\n{script}"));
        dump.env("TARGET", &theirs);
        let dump = tokio::task::spawn_blocking(move || succeed(&mut dump));
        let held = gate.reached().await;
        run(&ours, ddl).await;
        held.release();
        dump.await.unwrap();
        let next = "INSERT INTO t DEFAULT VALUES; SELECT count(*) FROM t; DROP TABLE t";
        assert_eq!(answer(&connect(&theirs).await.unwrap(), next).await, "3", "{ddl}");
    }
}
