//! With `channel_binding=require`, nobody in between gets a password or a session.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::SeqCst;

use tributary_security::certs;
use tributary_testkit::Postgres;

use super::{Pair, run};
use crate::cluster::{Cluster, connect, succeed, tributary};

const REQUIRE: &str = "?channel_binding=require";

/// With a new certificate. Every role but the superuser logs in by `method`. Returns where its authority is.
pub fn restart_with_tls(postgres: &Postgres, method: &str) -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    certs::make(dir.path(), &[]).unwrap();
    for (theirs, ours) in [("server.crt", "node.crt"), ("server.key", "node.key")] {
        postgres.write(theirs, &certs::read(dir.path(), ours).unwrap());
    }
    postgres
        .write("pg_hba.conf", &format!("host all postgres all trust\nhost all all all {method}"));
    postgres.stop();
    postgres.write("postgresql.auto.conf", "wal_level = logical\nssl = on");
    postgres.resume();
    dir
}

fn psql(url: &str) -> String {
    let output = Command::new(Postgres::binary("psql")).args([url, "-XwqAtc", "SELECT 7"]).output();
    output.map(|it| String::from_utf8([it.stdout, it.stderr].concat()).unwrap()).unwrap()
}

/// Passes each connection on to the port that `to` then holds, and returns its own.
fn forward(to: Arc<AtomicU16>) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    std::thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = std::net::TcpStream::connect(("127.0.0.1", to.load(SeqCst))) else {
                continue;
            };
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                std::thread::spawn(move || {
                    let mut buffer = [0; 8192];
                    while let Ok(length @ 1..) = from.read(&mut buffer)
                        && to.write_all(&buffer[..length]).is_ok()
                    {}
                    _ = to.shutdown(std::net::Shutdown::Both);
                });
            }
        }
    });
    port
}

#[tokio::test]
async fn a_server_that_does_not_bind_the_login_is_not_followed() {
    let pair = Pair::prepare(1, "").await;
    pair.cluster.up();
    let (url, peer) = (pair.upstream_url("follower:secret"), pair.cluster.describe(0, "peer"));
    for (method, binds) in [("trust", false), ("password", false), ("scram-sha-256", true)] {
        restart_with_tls(&pair.postgres, method);
        let output = tributary(&format!("follow {url}{REQUIRE} --peer {peer}")).output().unwrap();
        let is_refused = String::from_utf8_lossy(&output.stderr).contains("channel binding");
        assert_eq!([output.status.success(), !is_refused], [binds; 2], "{method}: {output:?}");
    }
}

#[tokio::test]
async fn no_client_is_relayed_to_an_impostor() {
    for is_secure in [false, true] {
        let (pair, impostor) = (Pair::prepare(1, "").await, Postgres::start());
        let admin = connect(&impostor.connection_string()).await.unwrap();
        run(&admin, "CREATE ROLE app LOGIN PASSWORD 'app secret'").await;
        run(&admin, "CREATE DATABASE app").await;
        restart_with_tls(&impostor, "password");
        restart_with_tls(&pair.postgres, "scram-sha-256");
        let to = Arc::new(AtomicU16::new(pair.postgres.port()));
        let url =
            format!("postgres://follower:secret@127.0.0.1:{}/app{REQUIRE}", forward(to.clone()));
        let secure = is_secure.then_some("--secure");
        succeed(pair.cluster.up_command().args(secure).args(["--follow", &url]));

        let through = format!("postgres://app:app%20secret@127.0.0.1:{}/app", pair.cluster.port(0));
        assert_eq!(psql(&through), "7\n");
        to.store(impostor.port(), SeqCst);
        let said = psql(&through);
        assert!(said.contains("channel binding"), "{said}");
        // The server itself may change its certificate.
        restart_with_tls(&pair.postgres, "scram-sha-256");
        to.store(pair.postgres.port(), SeqCst);
        assert_eq!(psql(&through), "7\n");
    }
}

#[tokio::test]
async fn the_machines_own_authorities_can_vouch_for_the_server() {
    let pair = Pair::prepare(1, "").await;
    let trusted = restart_with_tls(&pair.postgres, "trust");
    succeed(pair.cluster.up_command().env("SSL_CERT_FILE", trusted.path().join("ca.crt")));
    let (url, peer) = (pair.upstream_url("follower"), pair.cluster.describe(0, "peer"));
    let follow = format!("follow {url}?sslrootcert=system --peer {peer}");
    succeed(&mut tributary(&follow));
    restart_with_tls(&pair.postgres, "trust");
    let said = String::from_utf8(tributary(&follow).output().unwrap().stderr).unwrap();
    assert!(said.contains("certificate"), "{said}");
}

#[test]
fn a_client_may_begin_with_the_handshake() {
    let cluster = Cluster::start_secure(1);
    let mut client = Command::new("openssl");
    client.args(["s_client", "-alpn", "postgresql", "-connect", &cluster.describe(0, "sql")]);
    let said = String::from_utf8(client.output().unwrap().stdout).unwrap();
    assert!(said.contains("ALPN protocol: postgresql"), "{said}");
}
