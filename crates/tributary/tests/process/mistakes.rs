//! A command that cannot do what it is asked says so, before it has changed anything.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Stdio};

use tempfile::TempDir;

use crate::cluster::{Cluster, succeed, tributary};
use crate::directories::{status_of, until};
use crate::follow::answer;
use crate::security::complaint;

fn certs(dir: &Path, hosts: Option<&str>) -> Command {
    let mut command = tributary("certs --dir");
    command.arg(dir).args(hosts.map(|hosts| format!("--hosts={hosts}")));
    command
}

fn openssl(dir: &Path, arguments: &str) -> String {
    succeed(Command::new("openssl").args(arguments.split(' ')).current_dir(dir))
}

#[test]
fn a_certificate_has_the_hosts_that_were_meant_or_is_not_made() {
    let scratch = TempDir::new().unwrap();
    let dir = &scratch.path().join("certs");
    for hosts in ["db1:7400", "db1 db2", "https://db1", "db1,"] {
        assert!(complaint(&mut certs(dir, Some(hosts))).contains("is not a host's name"));
        assert!(!dir.exists());
    }
    let names = || openssl(dir, "x509 -in node.crt -noout -ext subjectAltName");
    succeed(&mut certs(dir, Some("db1, *.example.com, 10.0.0.1")));
    let first = names();
    assert!(first.contains("DNS:*.example.com") && first.contains("Address:10.0.0.1"), "{first}");
    assert!(succeed(&mut certs(dir, Some("10.0.0.1,DB1,*.example.com"))).contains("nothing new"));
    assert!(complaint(&mut certs(dir, Some("db1"))).contains("other hosts"));

    // As an earlier release left it, with no list of its hosts.
    fs::remove_file(dir.join("hosts")).unwrap();
    succeed(&mut certs(dir, None));
    fs::remove_file(dir.join("node.crt")).unwrap();
    succeed(&mut certs(dir, None));
    assert_eq!(names(), first);
    ["hosts", "node.crt"].iter().for_each(|file| fs::remove_file(dir.join(file)).unwrap());
    assert!(complaint(&mut certs(dir, None)).contains("pass --hosts"));
}

#[test]
fn no_certificate_is_made_that_its_authority_would_not_vouch_for() {
    let dir = TempDir::new().unwrap();
    let key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout ca.key";
    openssl(dir.path(), &format!("req -x509 {key} -out ca.crt -subj /CN=Example"));
    assert!(complaint(&mut certs(dir.path(), None)).contains("fits ca.crt"));
    assert!(!dir.path().join("node.key").exists());
}

#[test]
fn spaces_around_an_address_are_dropped_and_others_refused() {
    let said = complaint(tributary("node --join").arg("localhost:1 localhost:2"));
    assert!(said.contains("expected a host and a port"), "{said}");
    let cluster = Cluster::start(1);
    cluster.down();
    let [sql, peer, http, dir] =
        ["sql", "peer", "http", "data_dir"].map(|it| cluster.describe(0, it));
    let mut node = tributary(&format!("node --sql {sql} --peer {peer} --http {http} --threads 2"));
    node.args(["--data-dir", &dir, "--join", &format!("{peer}, {peer}")]);
    let mut node = node.arg(format!("--advertise= {peer}")).stderr(Stdio::null()).spawn().unwrap();
    until("it to serve", || status_of(&http, "/readyz", "localhost") == Some(200));
    node.kill().and_then(|()| node.wait()).unwrap();
}

#[tokio::test]
async fn a_cluster_up_that_fails_leaves_the_cluster_as_it_was() {
    let cluster = Cluster::start(1);
    let client = cluster.connect(0).await;
    let up =
        |flags: &str| tributary(&format!("cluster up {flags} --dir {}", cluster.dir().display()));
    let _taken = TcpListener::bind(("127.0.0.1", cluster.port(2))).unwrap();
    for (flags, why) in [
        ("--cache-memory 1GiB", "another --cache-memory"),
        ("--nodes 3", "--base-port"),
        ("--nodes 2 --cpus 9000-9001", "--cpus"),
    ] {
        let said = complaint(&mut up(flags));
        assert!(said.contains(why), "{said}");
        assert_eq!(answer(&client, "SELECT 1").await, "1", "{flags}");
    }
    cluster.down();
    let before = cluster.describe(0, "command");
    complaint(up("--cache-memory 1GiB").env("TRIBUTARY_THRIFT", "no such thing"));
    succeed(&mut up(""));
    assert_eq!(cluster.describe(0, "command"), before);
}
