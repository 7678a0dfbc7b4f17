//! A busy cluster in which many machines keep faltering, so that the root bars them from leases, and at times bars all.
//!
//! A node then reads by the root's words, which rest on clocks. So time daemons slew those, and in each millisecond every
//! node's bound is held against what any node has released. A client would seldom read at the very moment of a fault.
//!
//! Invariant: all that it does is undone when it ends.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::Epoch;
use tributary_host::Lane;
use tributary_host::memory::Conditions;

use crate::dice::Dice;
use crate::run::World;
use crate::{Fleet, Verdict};

/// No query reads it.
pub const TABLE: &str = "CREATE TABLE noise (id bigint PRIMARY KEY)";
const WRITERS: usize = 8;
/// A writer gives up after this long, so that writes overlap even while none settles.
const PACE: Duration = Duration::from_millis(30);
/// In millionths. The last two are as far apart as leases allow.
const SLEWS: [i64; 6] = [0, 0, -500, 500, -9000, 9000];

pub async fn run(world: &World, mut dice: Dice, until: Instant) -> Verdict {
    let World { scenario, fleet, .. } = world;
    fleet.network.spare(dice.pick(&[None, None, Some(Lane::Lease), Some(Lane::Control)]));
    let mut machines = fleet.members();
    // Most runs spare the first, or the sequencer and the shards would seldom have leaders.
    let steady = dice.pick(&[0, 3, 5, 5]);
    machines.retain(|it| *it >= steady && dice.chance(scenario.faltering));
    let faults = join_all(machines.into_iter().map(|it| falter(world, it, dice.fork(), until)));
    let writes = join_all((0..WRITERS).map(|_| write(fleet, dice.fork())));
    let verdict = tokio::select! {
        biased;
        _ = futures::future::join(faults, slew(fleet, dice.fork(), until)) => Ok(()),
        complaint = watch(fleet) => Err(complaint),
        _ = writes => unreachable!("they never end"),
    };
    fleet.network.spare(None);
    fleet.network.set_conditions(scenario.conditions);
    verdict
}

async fn write(fleet: &Fleet, mut dice: Dice) {
    sleep(dice.millis(0..PACE.as_millis() as u64)).await;
    loop {
        let next = sleep(PACE);
        if let Some(mut connection) = fleet.connect(dice.pick(&fleet.members())) {
            let sql = format!("INSERT INTO noise VALUES ({})", dice.seed() >> 1);
            _ = timeout(PACE, connection.execute(&sql, &[])).await;
        }
        next.await;
    }
}

/// The machine is paused, or hears nothing, or hears everything late, and is soon well again.
async fn falter(world: &World, machine: usize, mut dice: Dice, until: Instant) {
    let (fleet, usual) = (&world.fleet, world.scenario.conditions);
    let (address, longest_rest) = (fleet.address(machine), dice.pick(&[600, 2000, 5000]));
    let set_links = |conditions| {
        for other in fleet.members().into_iter().map(|it| fleet.address(it)) {
            fleet.network.set_link_conditions(&other, &address, conditions);
        }
    };
    loop {
        let (rest, length) = (dice.millis(0..longest_rest), dice.millis(20..800));
        if Instant::now() + rest + length > until {
            return;
        }
        sleep(rest).await;
        match dice.below(4) {
            0 => set_links(Conditions { loss: 1.0, ..usual }),
            1 => set_links(Conditions { delay: length / 2, ..usual }),
            _ => fleet.pause(machine),
        }
        sleep(length).await;
        fleet.resume(machine);
        set_links(usual);
    }
}

async fn slew(fleet: &Fleet, mut dice: Dice, until: Instant) {
    while Instant::now() < until {
        let rates = [dice.pick(&[-90, 0, 90]), dice.pick(&SLEWS)];
        fleet.network.set_clock_rates(&fleet.address(dice.pick(&fleet.members())), rates);
        sleep(dice.millis(0..400)).await;
    }
    fleet
        .members()
        .iter()
        .for_each(|it| fleet.network.set_clock_rates(&fleet.address(*it), [0; 2]));
}

/// Ends once a node would read, or search for a write, before an epoch that another takes for released.
async fn watch(fleet: &Fleet) -> String {
    let mut released = Epoch(0);
    loop {
        let nodes = fleet.nodes();
        let bounds = Vec::from_iter(nodes.iter().map(|it| it.cluster.bound()));
        for cluster in nodes.iter().map(|it| &it.cluster) {
            released = released.max(cluster.released());
            while cluster.has_settled(released.next()) {
                released = released.next();
            }
        }
        for (node, bound) in nodes.iter().zip(bounds) {
            let start = bound.map(|it| it.min(node.cluster.shown()));
            if let Some(start) = start.filter(|it| *it < released) {
                let address = node.host.address();
                return format!(
                    "{address} would read at {start:?}, after {released:?} was released"
                );
            }
        }
        sleep(Duration::from_millis(1)).await;
    }
}
