//! A node that is far slower than its peers stands aside, among three too, and none does while all are slow.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tributary_host::Shortage;
use tributary_host::memory::Stalls;
use tributary_sim::{Fleet, Layout};

use crate::leases::{misses, outsider};
use crate::pools::{MS, WRITE, root, stage_with};

/// Two busy loops share its core.
const STARVED: (Shortage, Stalls) = (
    Shortage { ran: 0.3, waited: 0.6 },
    Stalls { probability: 0.5, longest: Duration::from_millis(12), work: Duration::ZERO },
);

fn slow_nodes(fleet: &Fleet) -> Vec<usize> {
    fleet.membership().unwrap().slow_nodes().filter_map(|it| fleet.machine_of(it)).collect()
}

fn leads(fleet: &Fleet, node: usize) -> bool {
    let membership = fleet.membership().unwrap();
    membership.groups().any(|(_, it)| it.leader.and_then(|id| fleet.machine_of(id)) == Some(node))
}

/// The longest of the writes of a second.
async fn longest_write(fleet: &Fleet, node: usize) -> Duration {
    let (mut writer, end) = (fleet.connect(node).unwrap(), Instant::now() + 1000 * MS);
    let mut longest = Duration::ZERO;
    while Instant::now() < end {
        let began = Instant::now();
        writer.execute(WRITE, &[]).await.unwrap();
        longest = longest.max(began.elapsed());
    }
    longest
}

/// It is stopped for this share of its time, in stalls of 1 to 100 ms.
async fn stall(fleet: &Fleet, node: usize, share: f64) {
    let host = fleet.node(node).unwrap().host;
    let fraction = || (host.random() % 1000) as f64 / 1000.0;
    loop {
        sleep(MS.mul_f64(43.0 * fraction() * (1.0 - share) / share)).await;
        fleet.pause(node);
        sleep(MS.mul_f64(100_f64.powf(fraction()))).await;
        fleet.resume(node);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_short_of_cores_leaves_the_wait_within_a_second_and_comes_back() {
    for (nodes, victim) in [(3, 0), (3, 1), (3, 2), (5, 4), (12, 5)] {
        let stage = stage_with(Layout { nodes, shards: nodes, ..Layout::default() }).await;
        let (fleet, writer) = (&stage.fleet, (victim + 1) % nodes);
        let usual = longest_write(fleet, writer).await;
        fleet.network.starve(&fleet.address(victim), Some(STARVED));
        assert!(longest_write(fleet, writer).await > usual + 5 * MS);
        assert!(slow_nodes(fleet) == [victim] && !leads(fleet, victim), "{victim} of {nodes}");
        let longest = longest_write(fleet, writer).await;
        assert!(longest <= usual + 5 * MS, "{longest:?}, and {usual:?} before");
        assert_eq!(misses(fleet, (writer, victim), async {}).await, 0);

        fleet.network.starve(&fleet.address(victim), None);
        sleep(15_000 * MS).await;
        assert!(slow_nodes(fleet).is_empty() && fleet.node(victim).unwrap().cluster.holds_lease());
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_loses_a_tenth_of_its_time_in_stalls_soon_holds_up_no_write() {
    for share in [0.1, 0.33, 0.66] {
        let stage = stage_with(Layout { shards: 3, cache_nodes: 2, ..Layout::default() }).await;
        let fleet = &stage.fleet;
        let (usual, victim) = (longest_write(fleet, 0).await, outsider(fleet));
        let measure = async {
            sleep(4000 * MS).await;
            for _ in 0..10 {
                let longest = longest_write(fleet, 0).await;
                assert!(longest <= usual + 5 * MS, "{longest:?} at {share}");
            }
        };
        tokio::select! { biased; () = measure => {} () = stall(fleet, victim, share) => {} }
    }
}

/// As under a quota: each pause ends just after a long nap would, which then seems to have been on time.
#[tokio::test(start_paused = true)]
async fn pauses_that_end_soon_after_each_nap_is_due_are_seen_whole() {
    let stage = stage_with(Layout { nodes: 3, shards: 3, ..Layout::default() }).await;
    let (fleet, victim) = (&stage.fleet, (root(&stage.fleet) + 1) % 3);
    let pause = async |millis: u32| {
        fleet.pause(victim);
        sleep(millis * MS).await;
        fleet.resume(victim);
        sleep(6 * MS).await;
    };
    pause(100).await;
    for _ in 0..18 {
        pause(49).await;
    }
    assert_eq!(slow_nodes(fleet), [victim]);
}

/// Only the root has work, and so only it loses much time.
#[tokio::test(start_paused = true)]
async fn none_is_slow_on_a_machine_that_is_busy_for_all() {
    for (nodes, share) in [(3, 0.03), (3, 0.1), (3, 0.33), (5, 0.1), (5, 0.33)] {
        let stage = stage_with(Layout { nodes, shards: nodes, ..Layout::default() }).await;
        let (fleet, busy) = (&stage.fleet, root(&stage.fleet));
        for node in 0..nodes {
            let idle = (Shortage { ran: 0.01, waited: 0.02 }, STARVED.1);
            fleet
                .network
                .starve(&fleet.address(node), Some(if node == busy { STARVED } else { idle }));
        }
        let stalls = join_all((0..nodes).map(|node| stall(fleet, node, share)));
        let watch = async {
            let mut slow = 0;
            for _ in 0..60 {
                longest_write(fleet, busy).await;
                slow += slow_nodes(fleet).len();
            }
            // Until the peers have a record, one that stalls first cannot be told from one that stalls alone.
            assert!(slow <= 10, "for {slow} seconds, among {nodes} that lose {share}");
        };
        tokio::select! { biased; () = watch => {} _ = stalls => {} }
    }
}

/// Each change would be a new membership for every node, and would move the children of any that relays.
#[tokio::test(start_paused = true)]
async fn a_slow_node_stays_so_through_an_election() {
    let stage = stage_with(Layout { nodes: 12, shards: 1, ..Layout::default() }).await;
    let (fleet, old, victim) = (&stage.fleet, root(&stage.fleet), outsider(&stage.fleet));
    fleet.network.starve(&fleet.address(victim), Some(STARVED));
    sleep(1000 * MS).await;
    fleet.kill(old);
    for _ in 0..2000 {
        assert_eq!(slow_nodes(fleet), [victim]);
        sleep(MS).await;
    }
    assert_ne!(root(fleet), old);
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_stays_slow_gives_up_its_seat_to_one_that_is_not() {
    let stage = stage_with(Layout { nodes: 7, shards: 1, ..Layout::default() }).await;
    let fleet = &stage.fleet;
    let seats = || {
        let seats = fleet.membership().unwrap().sequencer().replicas.clone();
        Vec::from_iter(seats.into_iter().filter_map(|it| fleet.machine_of(it)))
    };
    let before = seats();
    let slow = [root(fleet), (0..7).find(|it| !before.contains(it)).unwrap()];
    slow.iter().for_each(|node| fleet.network.starve(&fleet.address(*node), Some(STARVED)));
    sleep(8000 * MS).await;
    assert_eq!(seats(), before);
    sleep(12_000 * MS).await;
    assert_eq!(seats(), Vec::from_iter((0..7).filter(|it| !slow.contains(it))));
}
