//! Whoever is neither a client nor an operator gets nothing, and keeps nobody out.

use std::process::Command;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpStream;
use tributary_security::connect;

use crate::cluster::{Cluster, succeed, tributary};
use crate::follow::answer;
use crate::security::{admin_url, certs_dir, complaint};

fn status(cluster: &Cluster) -> Command {
    let mut command = tributary(&format!("status --peer {}", cluster.describe(0, "peer")));
    command.arg("--certs-dir").arg(certs_dir(cluster));
    command
}

#[test]
fn the_authoritys_other_certificates_are_no_operators() {
    let cluster = Cluster::start_secure(1);
    let reissue = |name: &str| {
        let request = format!(
            "req -x509 -key admin.key -CA ca.crt -CAkey ca.key -out admin.crt -subj /CN={name} \
             -addext subjectAltName=DNS:{name} -addext extendedKeyUsage=clientAuth \
             -addext basicConstraints=CA:FALSE"
        );
        succeed(Command::new("openssl").args(request.split(' ')).current_dir(certs_dir(&cluster)))
    };
    reissue("node.tributary.internal");
    succeed(&mut status(&cluster));
    reissue("laptop.example.com");
    complaint(&mut status(&cluster));
}

#[tokio::test]
async fn silent_sockets_make_way_for_clients_and_operators() {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let cluster = Cluster::stopped(1);
    succeed(cluster.sharded_up_command().arg("--secure").env("TRIBUTARY_MAX_CONNECTIONS", "10"));
    let earlier = connect(&admin_url(&cluster, 0)).await.unwrap();
    for port in ["sql", "peer"] {
        let (address, mut silent) = (cluster.describe(0, port), Vec::new());
        for _ in 0..1100 {
            silent.push(TcpStream::connect(&address).await.unwrap());
        }
        let later = connect(&admin_url(&cluster, 0)).await.unwrap();
        succeed(&mut status(&cluster));
        assert_eq!(answer(&earlier, "SELECT 1").await, "1");
        assert_eq!(answer(&later, "SELECT 2").await, "2");
        // Nobody had to wait until the strangers' time ran out.
        let closing = tokio::time::timeout(Duration::from_millis(500), silent[200].readable());
        assert!(closing.await.is_err(), "{port}");
    }
}
