//! Seeded storms of faults under load. Afterwards the groups must come back by themselves.
//!
//! Any node may crash, pause or be cut off at any time. Disks are emptied or rolled back too, so
//! long as those not yet recovered from that are a minority. `REPLICA_SEEDS=a..b` runs other seeds.

use std::collections::BTreeSet;
use std::panic::catch_unwind;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use tributary_host::memory::Conditions;

use super::WAIVED;
use super::cluster::{Cluster, Disk, HEALTHY, MS, simulate};
use crate::recovery::Rule;

const GROUPS: usize = 2;

/// How nodes restart, besides by losing power.
#[derive(Clone, Copy, PartialEq)]
enum Manner {
    Abrupt,
    /// They may say farewell first.
    Polite,
    /// The same. And only their processes may restart, even on a machine that had been replaced.
    Restless,
}

struct Storm {
    cluster: Cluster,
    rng: StdRng,
    voters: usize,
    moves: bool,
    manner: Manner,
    /// The machines that each node has run on, with their disks. None has restarted since.
    machines: Vec<Vec<Disk>>,
    old_disks: Vec<Vec<Disk>>,
    /// The nodes that have lost data, and not recovered since.
    damaged: BTreeSet<usize>,
}

impl Storm {
    async fn run(seed: u64, voters: usize, spares: usize) -> Vec<(u64, Vec<u64>)> {
        Storm::run_with(seed, voters, spares, Manner::Abrupt).await
    }

    async fn run_with(
        seed: u64,
        voters: usize,
        spares: usize,
        manner: Manner,
    ) -> Vec<(u64, Vec<u64>)> {
        let mut cluster = Cluster::new(seed, voters, spares, GROUPS);
        (0..voters + spares).for_each(|node| cluster.start(node));
        cluster.settle().await;
        let mut storm = Storm {
            rng: StdRng::seed_from_u64(seed),
            old_disks: vec![Vec::new(); voters + spares],
            damaged: BTreeSet::new(),
            moves: spares > 0,
            machines: vec![Vec::new(); voters + spares],
            manner,
            cluster,
            voters,
        };
        for _ in 0..60 {
            storm.strike().await;
            let steps = *[0, 1, 3, 20, 60, 120].choose(&mut storm.rng).unwrap();
            storm.load(steps).await;
        }
        storm.calm();
        storm.cluster.settle().await;
        assert_eq!(storm.cluster.network.failures(), []);
        storm.cluster.histories[0].lock().entries.clone()
    }

    async fn load(&mut self, steps: usize) {
        for _ in 0..steps {
            for (node, member) in self.cluster.nodes.iter().enumerate() {
                if member.running.is_some() {
                    let group = self.rng.random_range(0..GROUPS);
                    (0..self.rng.random_range(0..3))
                        .for_each(|_| drop(self.cluster.propose(node, group)));
                }
            }
            sleep(self.rng.random_range(1..25) * MS).await;
            self.damaged.retain(|&node| self.cluster.recovering(node));
        }
        self.cluster.check();
    }

    /// Leaders are picked on more than their share.
    fn victim(&mut self) -> usize {
        let leader = self.cluster.leader(0).filter(|_| self.rng.random_bool(0.3));
        leader.unwrap_or(self.rng.random_range(0..self.cluster.nodes.len()))
    }

    async fn strike(&mut self) {
        let (node, other) = (self.victim(), self.victim());
        let (network, address) = (self.cluster.network.clone(), self.cluster.address(node).clone());
        let everyone = 0..self.cluster.nodes.len();
        if self.manner == Manner::Restless {
            self.machines[node].push(self.cluster.nodes[node].disk.clone());
            if self.rng.random_bool(0.4) {
                return self.restart_process(node);
            }
        }
        let blow = self.rng.random_range(0..22);
        if self.manner != Manner::Abrupt && blow <= 6 && self.rng.random_bool(0.6) {
            self.cluster.stop(node).await;
        }
        match blow {
            0 => self.cluster.crash(node),
            1 | 2 => self.cluster.start(node),
            3 => {
                everyone.filter(|&n| n != node || node == other).for_each(|n| self.cluster.start(n))
            }
            4..=6 => self.damage(node),
            7 | 8 => {
                everyone.for_each(|n| self.old_disks[n].push(self.cluster.nodes[n].disk.image()))
            }
            9 => network.pause(&address),
            10 => network.isolate(&address),
            11 => network.cut_one_way(&address, self.cluster.address(other)),
            12 => network.partition(&[address], &self.cluster.addresses(&[other])),
            13 => {
                let jitter = *[5, 50, 600].choose(&mut self.rng).unwrap() * MS;
                network.set_conditions(Conditions {
                    delay: MS,
                    jitter,
                    loss: 0.05,
                    duplication: 0.1,
                });
            }
            14 => self.cluster.nodes[node].disk.log.set_latency(self.rng.random_range(0..300) * MS),
            15 => {
                network.heal();
                network.isolate(&address);
            }
            16 | 17 => self.move_groups().await,
            _ => self.calm(),
        }
    }

    fn may_damage(&self, node: usize) -> bool {
        self.damaged.contains(&node) || 2 * (self.damaged.len() + 1) < self.voters
    }

    fn restart_process(&mut self, node: usize) {
        if self.may_damage(node) && self.rng.random_bool(0.5) {
            self.damaged.insert(node);
            let machines = &self.machines[node];
            let recent = &machines[machines.len().saturating_sub(4)..];
            self.cluster.nodes[node].disk = recent.choose(&mut self.rng).unwrap().clone();
        }
        self.cluster.restart_process(node);
    }

    fn damage(&mut self, node: usize) {
        if self.may_damage(node) {
            self.damaged.insert(node);
            let old =
                self.old_disks[node].choose(&mut self.rng).filter(|_| self.rng.random_bool(0.7));
            self.cluster.restart_on(node, old.map_or_else(Disk::empty, Disk::image));
        }
    }

    async fn move_groups(&mut self) {
        let mut nodes: Vec<_> = (0..self.cluster.nodes.len()).collect();
        nodes.shuffle(&mut self.rng);
        if self.moves {
            self.cluster.founders.clear();
            if self.rng.random_bool(0.5) {
                self.remove_departed().await;
            }
        }
        self.cluster.steer(&nodes[..self.voters], Some(nodes[0]));
    }

    /// Lets the last move finish, so that it is certain which replicas have left.
    async fn remove_departed(&mut self) {
        self.calm();
        let voters = self.cluster.goal_voters();
        self.cluster.settle().await;
        for node in (0..self.cluster.nodes.len()).filter(|node| !voters.contains(node)) {
            for group in 0..GROUPS {
                self.cluster.recycle(node, group).await;
            }
            self.damaged.remove(&node);
        }
    }

    fn calm(&mut self) {
        self.cluster.network.heal();
        self.cluster.network.set_conditions(HEALTHY);
        for node in 0..self.cluster.nodes.len() {
            self.cluster.network.resume(self.cluster.address(node));
            self.cluster.nodes[node].disk.log.set_latency(2 * MS);
            if self.cluster.nodes[node].running.is_none() {
                self.cluster.start(node);
            }
        }
    }
}

fn seeds() -> std::ops::Range<u64> {
    let Ok(range) = std::env::var("REPLICA_SEEDS") else { return 0..30 };
    let (start, end) = range.split_once("..").expect("a range");
    start.parse().unwrap()..end.parse().unwrap()
}

fn weather(voters: usize, spares: usize) {
    let fails = |&seed: &u64| catch_unwind(|| simulate(Storm::run(seed, voters, spares))).is_err();
    let failed: Vec<_> = seeds().filter(fails).collect();
    assert!(failed.is_empty(), "replay with REPLICA_SEEDS=n..n+1 for n in {failed:?}");
}

#[test]
fn one_voter() {
    weather(1, 0);
}

#[test]
fn three_voters() {
    weather(3, 0);
}

#[test]
fn five_voters() {
    weather(5, 0);
}

#[test]
fn three_voters_moving_over_six_nodes() {
    weather(3, 3);
}

#[test]
fn three_voters_that_say_farewell() {
    let run = |seed| simulate(Storm::run_with(seed, 3, 3 * (seed as usize % 2), Manner::Polite));
    let failed: Vec<_> = seeds().filter(|&seed| catch_unwind(|| run(seed)).is_err()).collect();
    assert!(failed.is_empty(), "replay with REPLICA_SEEDS=n..n+1 for n in {failed:?}");
}

#[test]
fn voters_whose_processes_restart_on_any_machine_that_they_have_had() {
    let run = |seed| {
        let (voters, spares) = [(3, 0), (3, 3), (5, 0)][seed as usize % 3];
        simulate(Storm::run_with(seed, voters, spares, Manner::Restless))
    };
    let failed: Vec<_> = seeds().filter(|&seed| catch_unwind(|| run(seed)).is_err()).collect();
    assert!(failed.is_empty(), "replay with REPLICA_SEEDS=n..n+1 for n in {failed:?}");
}

#[test]
fn storms_that_once_left_a_group_without_a_leader() {
    for seed in [1054, 3479, 5248] {
        simulate(Storm::run(seed, 3, 3));
    }
}

#[test]
fn a_seed_gives_one_history() {
    assert_eq!(simulate(Storm::run(1, 3, 3)), simulate(Storm::run(1, 3, 3)));
}

/// Asserts that, without the rule, some storm ends in a failure of the given kind.
fn notices_the_lack_of(rule: Rule, kind: &str) {
    WAIVED.set(Some(rule));
    let failure =
        |seed| catch_unwind(|| simulate(Storm::run(seed, 3, 0))).err()?.downcast::<String>().ok();
    let seed = (0..2000).find(|&seed| failure(seed).is_some_and(|why| why.starts_with(kind)));
    println!("without {rule:?}, seed {} fails", seed.expect("some storm shows the need"));
}

#[test]
fn voting_while_surveying_is_caught() {
    notices_the_lack_of(Rule::NoVoteWhileSurveying, "unsafe");
}

#[test]
fn trusting_an_earlier_boot_is_caught() {
    notices_the_lack_of(Rule::ForgetEarlierBoots, "stuck");
}
