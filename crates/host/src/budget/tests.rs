//! A node of one thread, whose queue is some function of the work that was begun in the last tenth of a second.

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::*;
use crate::memory::Network;

const MS: Duration = Duration::from_millis(1);
const SPELL: Duration = Duration::from_millis(100);
const OVERLOAD: Option<Duration> = Some(Duration::from_millis(50));

fn node(queueing: Option<Duration>) -> Host {
    let host = Network::new(1).start("a:1");
    host.set_traffic(Traffic { queueing, ..Traffic::default() });
    host
}

fn spent(host: &Host, chore: Chore) -> Duration {
    Duration::from_micros(host.0.budget.spent[chore as usize].get())
}

/// Has a job for each of `chores` spend all that it may. Returns the share that each chore got in that time.
async fn shares<const N: usize>(host: &Host, chores: [Chore; N], time: Duration) -> [f64; N] {
    let before = chores.map(|chore| spent(host, chore));
    let job = async |chore| loop {
        host.spend_on(chore, 100, MS / 10).await;
        sleep(MS).await;
    };
    _ = timeout(time, join_all(chores.map(job))).await;
    std::array::from_fn(|at| (spent(host, chores[at]) - before[at]).div_duration_f64(time))
}

#[tokio::test(start_paused = true)]
async fn nothing_waits_where_there_are_no_clients() {
    let (host, began) = (node(None), Instant::now());
    for chore in Chore::ALL {
        assert_eq!(host.spend_on(chore, 1_000_000, 100 * MS).await, 1_000_000);
    }
    assert_eq!(began.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn the_share_settles_at_what_the_clients_leave_over() {
    for spare in [0.3, 0.5, 0.9] {
        let host = node(Some(Duration::ZERO));
        let mut history = Vec::new();
        for _ in 0..200 {
            let [share] = shares(&host, [Chore::Rebuild], SPELL).await;
            // As in any queue, the wait goes as one over the idle time.
            let queueing = Some(TARGET.mul_f64(0.05 / (spare - share).max(0.001)));
            host.set_traffic(Traffic { queueing, ..Traffic::default() });
            history.push(share);
        }
        let mean = history[50..].iter().sum::<f64>() / 150.0;
        assert!((0.6 * spare..spare).contains(&mean), "{mean} of {spare}");
        assert!(history.iter().all(|share| *share < 1.2 * spare), "{history:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn under_overload_each_chore_gets_its_least_share_however_many_jobs_it_has() {
    let chores = [Chore::Load, Chore::Load, Chore::Load, Chore::Rebuild, Chore::Seed];
    let got = shares(&node(OVERLOAD), chores, 100 * SPELL).await;
    for (chore, share) in chores.into_iter().zip(got) {
        assert!((0.9..1.2).contains(&(share / chore.least_share())), "{chore:?} got {share}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_whose_steps_wait_for_slow_round_trips_gets_its_share_all_the_same() {
    let host = node(OVERLOAD);
    for _ in 0..100 {
        host.spend_on(Chore::Backfill, 512, MS / 25).await;
        sleep(SPELL).await;
    }
    let share = spent(&host, Chore::Backfill).div_duration_f64(100 * SPELL);
    assert!((0.9..1.1).contains(&(share / LEAST_SHARE)), "{share}");
}

#[tokio::test(start_paused = true)]
async fn another_nodes_queue_slows_only_work_that_falls_on_it() {
    let host = node(None);
    host.hear_queueing(OVERLOAD);
    shares(&host, [Chore::Rebuild], 30 * SPELL).await;
    let [near] = shares(&host, [Chore::Rebuild], 10 * SPELL).await;
    shares(&host, [Chore::Load], 10 * SPELL).await;
    let [far] = shares(&host, [Chore::Load], 10 * SPELL).await;
    assert!(near > 4.0 && far < 1.2 * LEAST_SHARE, "{near} and {far}");
}

#[tokio::test(start_paused = true)]
async fn a_backlog_slows_a_node_without_clients_only_while_another_has_some() {
    let host = node(None);
    host.set_traffic(Traffic { backlog: 10 * MS, ..Traffic::default() });
    host.hear_queueing(Some(Duration::ZERO));
    let [needed] = shares(&host, [Chore::Rebuild], 10 * SPELL).await;
    host.hear_queueing(None);
    let [alone] = shares(&host, [Chore::Rebuild], 10 * SPELL).await;
    assert!(alone > 4.0 && needed < 1.2 * LEAST_SHARE, "{alone} and {needed}");
}

#[tokio::test(start_paused = true)]
async fn work_that_begins_beside_clients_begins_slowly_and_speeds_up() {
    let host = node(Some(Duration::ZERO));
    for _ in 0..2 {
        let [first] = shares(&host, [Chore::Backfill], 2 * SPELL).await;
        shares(&host, [Chore::Backfill], 30 * SPELL).await;
        let [later] = shares(&host, [Chore::Backfill], 2 * SPELL).await;
        assert!(first < 0.2 && later > 4.0, "{first} and {later}");
        sleep(2 * MEMORY).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_step_that_is_dropped_or_enormous_does_not_stop_the_next() {
    let host = node(OVERLOAD);
    host.spend(Chore::Load, Duration::from_secs(3600)).await;
    assert!(timeout(MS, host.spend(Chore::Load, MS)).await.is_err());
    timeout(LONGEST_REST, host.spend(Chore::Load, MS)).await.unwrap();
}
