//! Clients fight over locks while something happens to the cluster. Each story also runs with a
//! planted bug that it has to notice.

use std::cell::Cell;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::sleep;
use tributary_epoch::ShardId;
use tributary_host::Bug;
use tributary_host::memory::Conditions;
use tributary_sim::{Contest, Fleet, Layout, Tally};

const SEEDS: u64 = 6;
/// Longer than a lease.
const OUTAGE: Duration = Duration::from_secs(7);

/// Eight contenders use `machines`, from before the `events` until after them.
async fn contest(
    (seed, bug): (u64, Option<Bug>),
    machines: &[usize],
    events: impl AsyncFn(&Fleet),
) -> Result<Tally, String> {
    let fleet = Fleet::start(seed, Layout { bug, ..Layout::default() }).await?;
    let (contest, is_over) = (Contest::open(&fleet).await?, Cell::new(false));
    let (delay, jitter) = (Duration::from_millis(1), Duration::from_millis(2));
    fleet.network.set_conditions(Conditions { delay, jitter, ..Conditions::default() });
    let contend = |at| contest.contend(&fleet, (8 * seed + at, Some(machines)), || !is_over.get());
    let events = async {
        sleep(Duration::from_secs(1)).await;
        events(&fleet).await;
        sleep(Duration::from_secs(2)).await;
        is_over.set(true);
        Ok(())
    };
    tokio::try_join!(biased; try_join_all((0..8).map(contend)), events)?;
    let tally = contest.judge(&fleet).await?;
    fleet.check_alive().map(|()| tally)
}

/// The story must pass on every seed, and with each bug fail on some. Returns the turns that failed.
async fn tell(machines: &[usize], bugs: &[(Bug, &str)], events: impl AsyncFn(&Fleet)) -> u64 {
    let mut failed = 0;
    for seed in 0..SEEDS {
        let tally = contest((seed, None), machines, &events).await.unwrap();
        assert!(tally.acknowledged > 20, "seed {seed}: {tally:?}");
        failed += tally.failed;
    }
    for &(bug, complaint) in bugs {
        let mut is_caught = false;
        for seed in 0..4 * SEEDS {
            let verdict = contest((seed, Some(bug)), machines, &events).await;
            is_caught = verdict.is_err_and(|why| why.contains(complaint));
            if is_caught {
                break;
            }
        }
        assert!(is_caught, "{bug} goes unnoticed");
    }
    failed
}

const LOST_UPDATE: &str = "an update was lost";

#[tokio::test(start_paused = true)]
async fn in_a_healthy_cluster_only_deadlocks_fail() {
    let bugs = [(Bug::GrantBeforePublished, LOST_UPDATE)];
    assert_eq!(tell(&[0, 1, 2], &bugs, async |_| sleep(OUTAGE).await).await, 0);
}

#[tokio::test(start_paused = true)]
async fn no_lock_is_lost_when_leaders_hand_over() {
    let restart_the_others = async |fleet: &Fleet| {
        for machine in [1, 2, 1] {
            fleet.stop(machine).await;
            fleet.boot(machine);
            sleep(Duration::from_secs(2)).await;
            fleet.until_healthy().await;
        }
    };
    assert_eq!(tell(&[0], &[], restart_the_others).await, 0);
}

#[tokio::test(start_paused = true)]
async fn no_lock_is_lost_when_shards_split() {
    let split = async |fleet: &Fleet| {
        let host = fleet.node(0).unwrap().host;
        for shard in 1..=8 {
            tributary_fleet::split(&host, host.address(), ShardId(shard)).await.unwrap();
            sleep(Duration::from_millis(300)).await;
        }
    };
    assert_eq!(tell(&[0, 1, 2], &[(Bug::ClaimsNotAwaited, LOST_UPDATE)], split).await, 0);
}

#[tokio::test(start_paused = true)]
async fn holders_claim_their_locks_after_a_crash() {
    let crash_each = async |fleet: &Fleet| {
        for machine in 0..3 {
            fleet.cut_power(machine);
            sleep(Duration::from_secs(2)).await;
            fleet.boot(machine);
            fleet.until_healthy().await;
            sleep(Duration::from_secs(4)).await;
        }
    };
    tell(&[0, 1, 2], &[(Bug::ClaimsNotAwaited, LOST_UPDATE)], crash_each).await;
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_was_paused_commits_nothing() {
    let pause_each = async |fleet: &Fleet| {
        for machine in 0..3 {
            fleet.pause(machine);
            sleep(Duration::from_secs(2 + 2 * machine as u64)).await;
            fleet.resume(machine);
            fleet.until_healthy().await;
            sleep(Duration::from_secs(1)).await;
        }
    };
    assert!(tell(&[0, 1, 2], &[(Bug::LostLockCommits, LOST_UPDATE)], pause_each).await > 0);
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_is_cut_off_knows_before_its_lock_is_anothers() {
    let cut_each = async |fleet: &Fleet| {
        for machine in 0..3 {
            fleet.network.isolate(&fleet.address(machine));
            sleep(OUTAGE).await;
            fleet.network.heal();
            fleet.until_healthy().await;
            sleep(Duration::from_secs(1)).await;
        }
    };
    let bugs = [(Bug::LockOutlivesLease, "two sessions hold one advisory lock")];
    assert!(tell(&[0, 1, 2], &bugs, cut_each).await > 0);
}
