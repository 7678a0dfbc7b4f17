//! A standby takes the place of the PostgreSQL that is followed.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::spawn;

use tokio_postgres::Client;
use tributary_testkit::Postgres;

use super::operations::{READ, TABLE, tool};
use super::{Pair, answer, run, until};
use crate::cluster::{connect, succeed};

/// The server that is not the pair's, and the address that the cluster knows.
pub struct Failover {
    pub other: Postgres,
    /// The port to which that address leads new connections.
    target: Arc<AtomicU16>,
}

impl Failover {
    /// With the table and its cache, which the standby has too.
    pub async fn start(nodes: usize) -> (Pair, Failover) {
        let pair = Pair::prepare(nodes, "").await;
        let target = Arc::new(AtomicU16::new(pair.postgres.port()));
        let url = format!("postgres://follower@127.0.0.1:{}/app", forward(target.clone()));
        succeed(pair.cluster.up_command().args(["--follow", &url]));
        run(&pair.through(0, "app").await, TABLE).await;
        (pair, Failover { other: Postgres::start(), target })
    }

    /// Makes the other server a standby that has all there is so far. It is left stopped.
    pub fn copy(&self, pair: &Pair) {
        let (backup, port) = (Postgres::binary("pg_basebackup"), pair.postgres.port());
        self.other.stop();
        self.other.shell(&format!(
            "rm -r data && {} -D data -R -N -c fast -h 127.0.0.1 -p {port} -U postgres",
            backup.display()
        ));
    }

    /// The standby becomes the pair's PostgreSQL, but the address does not lead there yet.
    pub async fn promote(&mut self, pair: &mut Pair) -> Client {
        std::mem::swap(&mut pair.postgres, &mut self.other);
        let admin = pair.direct("postgres").await;
        assert_eq!(answer(&admin, "SELECT pg_promote()").await, "t");
        admin
    }

    pub fn url_of_both(&self, pair: &Pair) -> String {
        let hosts = [&self.other, &pair.postgres].map(|it| format!("127.0.0.1:{}", it.port()));
        format!("postgres://follower@{}/app", hosts.join(","))
    }

    pub fn lead_to(&self, postgres: &Postgres) {
        self.target.store(postgres.port(), SeqCst);
    }
}

/// Returns its own port.
fn forward(target: Arc<AtomicU16>) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(("127.0.0.1", target.load(SeqCst))) else { continue };
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                spawn(move || {
                    _ = to.set_nodelay(true);
                    _ = std::io::copy(&mut &from, &mut &to);
                    _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
                });
            }
        }
    });
    port
}

/// A write through one node shows on another, first by way of PostgreSQL and then from a cache.
pub async fn expect_followed(pair: &Pair, now: &str) {
    let reader = pair.through(0, "app").await;
    pair.expect_cached(&reader, READ, now).await;
    run(&pair.through(2, "app").await, "UPDATE t SET n = 100").await;
    pair.expect_cached(&reader, READ, "100").await;
}

#[tokio::test]
async fn cluster_up_takes_a_new_address_although_the_old_one_is_dead() {
    let (pair, failover) = Failover::start(3).await;
    pair.cluster.down();
    failover.other.stop();
    failover.lead_to(&failover.other);
    succeed(pair.cluster.up_command().args(["--follow", &pair.upstream_url("follower")]));
    expect_followed(&pair, "0").await;
}

#[tokio::test]
async fn caches_forget_the_commits_that_a_promoted_standby_lacks() {
    let (mut pair, mut failover) = Failover::start(3).await;
    failover.copy(&pair);
    let old = pair.through(0, "app").await;
    run(&old, "UPDATE t SET n = 1").await;
    pair.expect_cached(&old, READ, "1").await;
    pair.postgres.stop();
    failover.other.resume();

    // The address moves first, and the session outlives the promotion.
    failover.lead_to(&failover.other);
    let early = pair.through(0, "app").await;
    assert_eq!(answer(&early, READ).await, "0");
    let admin = failover.promote(&mut pair).await;
    // Its log goes past the place that the copies have reached.
    run(&admin, "SELECT pg_switch_wal(); CREATE TABLE other (); SELECT pg_switch_wal()").await;
    pair.expect_cached(&early, READ, "0").await;
    until("the old session to end", async || old.is_closed()).await;
    expect_followed(&pair, "0").await;
}

#[tokio::test]
async fn caches_show_no_commit_that_a_synchronous_standby_lacks() {
    let (mut pair, mut failover) = Failover::start(3).await;
    failover.copy(&pair);
    failover.other.resume();
    let admin = pair.direct("postgres").await;
    run(&admin, "ALTER SYSTEM SET synchronous_standby_names = 'walreceiver'").await;
    run(&admin, "SELECT pg_reload_conf()").await;
    let standbys = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'";
    until("the standby", async || answer(&admin, standbys).await == "1").await;
    let writer = pair.through(2, "app").await;
    run(&writer, "UPDATE t SET n = 1").await;

    failover.other.stop();
    let crash = async {
        let waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        until("the commit to wait", async || answer(&admin, waiting).await == "1").await;
        pair.expect_cached(&pair.through(0, "app").await, READ, "1").await;
        let pg_ctl = Postgres::binary("pg_ctl");
        pair.postgres.shell(&format!("{} stop -D data -m immediate", pg_ctl.display()));
    };
    assert_ne!(tokio::join!(answer(&writer, "UPDATE t SET n = 2"), crash).0, "");
    failover.other.resume();
    failover.promote(&mut pair).await;
    succeed(&mut tool(&pair.cluster, &format!("follow {}", pair.upstream_url("follower"))));
    let url = format!("postgres://app@127.0.0.1:{}/app", pair.cluster.port(2));
    until("the news", async || connect(&url).await.is_ok()).await;
    expect_followed(&pair, "1").await;
}

#[tokio::test]
async fn each_session_reads_its_own_server_while_the_old_primary_runs_on() {
    let (mut pair, mut failover) = Failover::start(3).await;
    failover.copy(&pair);
    failover.other.resume();
    let (old, old_admin) = (pair.through(0, "app").await, pair.direct("postgres").await);
    failover.promote(&mut pair).await;
    failover.lead_to(&pair.postgres);
    let new = pair.through(0, "app").await;
    run(&old, "UPDATE t SET n = 1").await;
    run(&new, "UPDATE t SET n = 2").await;
    assert_eq!([answer(&old, READ).await, answer(&new, READ).await], ["1", "2"]);

    run(&old_admin, "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots").await;
    pair.expect_cached(&new, READ, "2").await;
    pair.expect_relayed(&old, READ, "1", "not on the server that was copied").await;
    expect_followed(&pair, "2").await;
}

/// With a URL that names the standby, and then the primary.
pub async fn with_both_hosts() -> (Pair, Failover) {
    let pair = Pair::prepare(3, "").await;
    run(&pair.direct("postgres").await, "ALTER ROLE follower SET log_statement = 'all'").await;
    let failover = Failover { other: Postgres::start(), target: Arc::default() };
    failover.copy(&pair);
    failover.other.resume();
    succeed(pair.cluster.up_command().args(["--follow", &failover.url_of_both(&pair)]));
    run(&pair.through(0, "app").await, TABLE).await;
    (pair, failover)
}

pub async fn until_each_node_relays(pair: &Pair) {
    for node in 0..3 {
        let url = format!("postgres://app@127.0.0.1:{}/app", pair.cluster.port(node));
        until("the new address", async || connect(&url).await.is_ok()).await;
    }
}

#[tokio::test]
async fn a_promoted_standby_is_followed_when_asked_and_the_old_primary_never_again() {
    let (mut pair, mut failover) = with_both_hosts().await;
    let standby = format!("postgres://postgres@127.0.0.1:{}/app", failover.other.port());
    let standby = connect(&standby).await.unwrap();
    until("the standby to have the table", async || answer(&standby, READ).await == "0").await;
    failover.other.stop();
    run(&pair.through(0, "app").await, "UPDATE t SET n = 1").await;
    pair.postgres.stop();
    failover.other.resume();
    failover.promote(&mut pair).await;
    for url in [pair.upstream_url("follower"), failover.url_of_both(&pair)] {
        succeed(tool(&pair.cluster, "follow").arg(url));
    }
    until_each_node_relays(&pair).await;
    expect_followed(&pair, "0").await;

    pair.postgres.stop();
    let looks = || failover.other.log().matches("SELECT pg_is_in_recovery()").count();
    let before = looks();
    failover.other.resume();
    until("the old primary to be passed over", async || looks() > before + 3).await;
    pair.postgres.resume();
    pair.expect_cached(&pair.through(0, "app").await, READ, "100").await;

    failover.other.stop();
    failover.other.shell("touch data/standby.signal");
    failover.other.resume();
    let demoted = connect(&failover.other.connection_string()).await.unwrap();
    let slots = "SELECT count(*) FROM pg_replication_slots";
    until("its slot to be dropped", async || answer(&demoted, slots).await == "0").await;
}

/// As PostgreSQL can from release 17.
async fn copy_slot_to_standby(pair: &Pair, standby: &Postgres) {
    let admin = pair.direct("postgres").await;
    run(&admin, "SELECT pg_create_physical_replication_slot('standby')").await;
    let primary = format!("host=127.0.0.1 port={} user=postgres dbname=app", pair.postgres.port());
    let settings = format!(
        "primary_slot_name = standby\nhot_standby_feedback = on\nprimary_conninfo = '{primary}'"
    );
    standby.stop();
    standby.shell(&format!("echo \"{settings}\" >> data/postgresql.auto.conf"));
    standby.resume();
    let standby = connect(&standby.connection_string()).await.unwrap();
    until("the standby to keep the slot", async || {
        run(&admin, "SELECT pg_log_standby_snapshot()").await;
        answer(&standby, "SELECT pg_sync_replication_slots()").await;
        answer(&standby, "SELECT temporary FROM pg_replication_slots").await == "f"
    })
    .await;
}

#[tokio::test]
async fn tables_are_copied_after_a_failover_only_if_the_standby_lacks_the_slot() {
    let (mut pair, mut failover) = with_both_hosts().await;
    let writer = pair.through(1, "app").await;
    let keeps_slots = answer(&writer, "SHOW server_version_num").await.as_str() >= "17";
    if keeps_slots {
        copy_slot_to_standby(&pair, &failover.other).await;
    }
    // The standby's slot is older than these, which must not be applied twice.
    run(&writer, "INSERT INTO t VALUES (2, 0)").await;
    run(&writer, "UPDATE t SET n = 5").await;
    // It sends all its log before it stops.
    let streaming = "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming' AND usename = 'postgres'";
    let admin = pair.direct("postgres").await;
    until("the standby", async || answer(&admin, streaming).await == "1").await;
    pair.postgres.stop();
    run(&failover.promote(&mut pair).await, "UPDATE t SET n = n + 1").await;
    succeed(tool(&pair.cluster, "follow").arg(failover.url_of_both(&pair)));
    until_each_node_relays(&pair).await;
    expect_followed(&pair, "6").await;
    assert_eq!(pair.copies() == 0, keeps_slots);
}

#[tokio::test]
async fn an_address_that_is_moved_is_followed_while_the_old_server_runs() {
    let (mut pair, mut failover) = Failover::start(1).await;
    failover.copy(&pair);
    failover.other.resume();
    run(&failover.promote(&mut pair).await, "UPDATE t SET n = 1").await;
    failover.lead_to(&pair.postgres);
    pair.expect_cached(&pair.through(0, "app").await, READ, "1").await;
}
