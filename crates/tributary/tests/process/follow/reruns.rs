//! `follow`, `unfollow` and `cluster up`, on a cluster that has been following.

use super::failover::with_both_hosts;
use super::operations::{complaint, tool};
use super::{Pair, answer, run, until};
use crate::cluster::{connect, succeed};

#[tokio::test]
async fn a_new_role_must_own_the_publication() {
    let pair = Pair::start(1).await;
    let admin = pair.direct("postgres").await;
    // Until then it may give the publication to the database's owner.
    let slots = "SELECT count(*) FROM pg_replication_slots WHERE active AND NOT temporary";
    until("the follower to start", async || answer(&admin, slots).await == "1").await;
    let name = answer(&admin, "SELECT pubname FROM pg_publication").await;
    run(&admin, "CREATE ROLE second LOGIN REPLICATION IN ROLE app").await;
    run(&admin, &format!("ALTER PUBLICATION {name} OWNER TO follower")).await;
    let follow = format!("follow {}", pair.upstream_url("second"));
    let said = complaint(tool(&pair.cluster, &follow));
    run(&admin, said.lines().find(|line| line.contains("OWNER TO")).expect(&said)).await;
    succeed(&mut tool(&pair.cluster, &follow));
}

#[tokio::test]
async fn a_session_ends_when_its_database_becomes_the_followed_one() {
    let pair = Pair::start(1).await;
    let other = |port: u16| format!("postgres://postgres@127.0.0.1:{port}/postgres");
    let early = connect(&other(pair.cluster.port(0))).await.unwrap();
    succeed(&mut tool(&pair.cluster, "unfollow"));
    succeed(tool(&pair.cluster, "follow").arg(other(pair.postgres.port())));
    assert_eq!(answer(&early, "SELECT 1").await, "57P01");
}

#[tokio::test]
async fn choices_of_how_to_follow_are_refused_without_a_url() {
    let pair = Pair::start(1).await;
    for flags in [["--exclude", "secrets"], ["--auto-cache", "on"]] {
        let mut up = pair.cluster.up_command();
        up.args(flags);
        assert!(complaint(up).contains("need --follow"));
    }
}

#[tokio::test]
async fn unfollow_drops_or_names_the_slot_of_a_former_primary() {
    for is_back in [false, true] {
        let (mut pair, mut failover) = with_both_hosts().await;
        let slots = "SELECT slot_name FROM pg_replication_slots";
        let slot = answer(&pair.direct("postgres").await, slots).await;
        pair.postgres.stop();
        failover.promote(&mut pair).await;
        succeed(tool(&pair.cluster, "follow").arg(failover.url_of_both(&pair)));
        if is_back {
            failover.other.resume();
        }
        let said =
            String::from_utf8(tool(&pair.cluster, "unfollow").output().unwrap().stderr).unwrap();
        assert_eq!(said.contains(&slot), !is_back, "{said}");
        if is_back {
            assert_eq!(
                answer(&connect(&failover.other.connection_string()).await.unwrap(), slots).await,
                ""
            );
        }
    }
}

#[tokio::test]
async fn a_role_that_cannot_flush_the_log_is_told_what_it_needs() {
    let pair = Pair::start(1).await;
    let admin = pair.direct("postgres").await;
    let functions = "SELECT string_agg(oid::regprocedure::text, ',') FROM pg_proc
        WHERE proname = 'pg_logical_emit_message'";
    run(&admin, &format!("REVOKE ALL ON FUNCTION {} FROM PUBLIC", answer(&admin, functions).await))
        .await;
    let follow = format!("follow {}", pair.upstream_url("follower"));
    let said = complaint(tool(&pair.cluster, &follow));
    run(&admin, said.lines().find(|line| line.contains("GRANT EXECUTE")).expect(&said)).await;
    succeed(&mut tool(&pair.cluster, &follow));
}
