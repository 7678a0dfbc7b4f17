//! A connection string leads where it would for libpq, and with no less protection.

use std::process::Command;

use tributary_testkit::Postgres;

use crate::cluster::{Cluster, connect, succeed, tributary};
use crate::follow::binding::restart_with_tls;
use crate::follow::{Pair, answer, run};
use crate::security::complaint;

/// With a table in the database `app`, and an empty cluster.
async fn source_and_target() -> (Postgres, Cluster) {
    let pair = Pair::prepare(1, "").await;
    run(&pair.direct("app").await, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (7)")
        .await;
    pair.cluster.up();
    (pair.postgres, pair.cluster)
}

fn import(from: &str, into: &Cluster) -> Command {
    let mut command = tributary("import");
    command.args([from, "--into", &format!("{}?sslmode=disable", into.url(0))]);
    command
}

#[tokio::test]
async fn variables_say_which_server_and_database_are_meant() {
    let (postgres, cluster) = source_and_target().await;
    let port = postgres.port().to_string();
    let variables = [("PGPORT", &*port), ("PGDATABASE", "app"), ("PGUSER", "follower")];
    let client = cluster.connect(0).await;
    for from in ["postgres://127.0.0.1", "host=127.0.0.1 dbname=app"] {
        succeed(import(from, &cluster).envs(variables));
        assert_eq!(answer(&client, "SELECT id FROM t").await, "7");
        run(&client, "DROP TABLE t").await;
    }
    let follow = format!("follow postgres://127.0.0.1 --peer {}", cluster.describe(0, "peer"));
    let said = succeed(tributary(&follow).arg("--unlimited-slot").envs(variables));
    assert!(said.contains(&format!("database app at 127.0.0.1:{port}")), "{said}");
}

#[tokio::test]
async fn an_import_uses_tls_if_it_can_and_fails_without_it_if_it_must() {
    let (postgres, cluster) = source_and_target().await;
    let from = format!("postgres://follower:secret@127.0.0.1:{}/app", postgres.port());
    for (name, value, why) in [
        ("PGSSLMODE", "require", "does not support TLS"),
        ("PGCHANNELBINDING", "require", "does not support TLS"),
        ("PGSSLMODE", "verify-full", "needs sslrootcert"),
        ("PGREQUIREAUTH", "scram-sha-256", "PGREQUIREAUTH"),
    ] {
        let said = complaint(import(&from, &cluster).env(name, value).env_remove("HOME"));
        assert!(said.contains(why), "{name}={value}: {said}");
    }
    assert!(complaint(&mut import("user=follower", &cluster)).contains("names no host"));
    let home = tempfile::tempdir().unwrap();
    let usual = home.path().join(".postgresql");
    std::fs::create_dir(&usual).unwrap();
    for file in ["root.crt", "root.crl"] {
        std::fs::write(usual.join(file), "").unwrap();
    }
    let mut verifying = import(&format!("{from}?sslmode=verify-full"), &cluster);
    assert!(complaint(verifying.env("HOME", home.path())).contains("root.crl"));
    restart_with_tls(&postgres, "password");
    postgres.stop();
    postgres.write("pg_hba.conf", "host all postgres all trust\nhostssl all all all password");
    postgres.resume();
    assert!(connect(&from).await.is_err());
    succeed(&mut import(&from, &cluster));
}
