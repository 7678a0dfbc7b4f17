//! What a seed decides before the run: the cluster, the workload, and the kinds of fault.
//!
//! Each seed takes only some of the faults and queries, and so spends longer on how those combine.
//! Seeds from [`UPHEAVALS`] on all go where the rarest bugs were: moves, splits and lost disks at once.
//! Those from [`CRAMPED`] on make a few results take the paths that otherwise need very many.
//! From [`STRAINED`] on, ordinary changes are also too much work, so that results are computed afresh.
//! From [`BELATED`] on, many fills are old when they are kept, and tables are truncated.
//! From [`UNTOLD`] on, ordinary writes are too much to derive, so that only their keys are named.
//! From [`WIPED`] on, a table of a few rows is truncated as a large one is.
//! From [`SWAMPED`] on, nodes have more misses than time, and refuse some.
//! From [`CONTESTED`] on, some clients also fight over row locks and advisory locks.
//! From [`FALTERING`] on, many nodes keep [faltering](crate::faltering), and are barred from leases.
//! From [`ELASTIC`] on, there are cache nodes, which soon own keys and are soon forgotten.

use std::time::Duration;

use tributary_epoch::Naming;
use tributary_host::memory::{Conditions, Stalls};
use tributary_node::Config;

use crate::Layout;
use crate::dice::Dice;
use crate::faults::Fault;
use crate::queries::{self, CACHEABLE};
use crate::tables::Scale;

const UPHEAVALS: u64 = 1_000_000_000;
const CRAMPED: u64 = 2_000_000_000;
const STRAINED: u64 = 3_000_000_000;
const BELATED: u64 = 4_000_000_000;
const UNTOLD: u64 = 5_000_000_000;
const WIPED: u64 = 6_000_000_000;
const SWAMPED: u64 = 7_000_000_000;
const CONTESTED: u64 = 8_000_000_000;
const FALTERING: u64 = 19_000_000_000;
const ELASTIC: u64 = 20_000_000_000;
/// The upper half of each of those ranges.
const THRIFTY: u64 = 500_000_000;
const LARGE_ONE_IN: u64 = 30;

#[derive(Debug)]
pub struct Scenario {
    pub layout: Layout,
    /// The network and the disks when nothing is wrong.
    pub conditions: Conditions,
    pub sync_latency: Duration,
    pub stalls: Stalls,
    pub duration: Duration,
    pub faults: Vec<Fault>,
    /// How many faults may overlap.
    pub lanes: usize,
    pub clients: usize,
    /// The further clients that [take locks](crate::contest).
    pub contenders: usize,
    /// The share of the machines that keep [faltering](crate::faltering).
    pub faltering: f64,
    /// The longest that a client rests between statements.
    pub rest_millis: u64,
    pub write_share: f64,
    pub scale: Scale,
    pub limit: usize,
    pub queries: Vec<usize>,
    pub changes_caches: bool,
    pub loads_in_bulk: bool,
    pub split_chance: f64,
    /// Whether some queries are [sums](crate::queries) instead of counts.
    pub has_sums: bool,
    /// Whether most writes are of votes and wait for no other node, and evictions are frequent.
    pub is_hectic: bool,
    /// Whether clients often read snapshots, evict, change users and truncate.
    pub is_belated: bool,
    /// Whether a truncation may delete a range, which can make any source lapse.
    pub wipes: bool,
    /// The bits that are kept of the half of a key's hash that does not choose its shard.
    pub hash_mask: u32,
}

impl Scenario {
    pub fn draw(seed: u64, dice: &mut Dice) -> Scenario {
        let mut scenario = Scenario::draw_any(dice);
        if seed % UPHEAVALS >= THRIFTY {
            scenario.layout.config.thresholds.keeping_burst = Duration::ZERO;
        }
        match seed {
            ELASTIC.. => scenario.into_elastic(seed, dice),
            FALTERING.. => scenario.into_faltering(dice),
            CONTESTED.. => scenario.into_contested(seed, dice),
            SWAMPED.. => scenario.into_swamped(dice),
            WIPED.. => scenario.into_untold(seed, dice).into_wiped(dice),
            UNTOLD.. => scenario.into_untold(seed, dice),
            BELATED.. => scenario.into_belated(dice),
            STRAINED.. => scenario.into_cramped(dice).with_few_named(seed).into_strained(dice),
            CRAMPED.. => scenario.into_cramped(dice).with_few_named(seed),
            UPHEAVALS.. => scenario.into_upheaval(dice),
            _ if seed % LARGE_ONE_IN == LARGE_ONE_IN - 1 => scenario.into_large(dice),
            _ => scenario,
        }
    }

    /// Enough nodes and shards that frames pass through relays, by host and by zone, that one node
    /// gathers a scattered lookup for the others, and that a slow node is left behind.
    fn into_large(mut self, dice: &mut Dice) -> Scenario {
        self.duration = self.duration.min(Duration::from_secs(6));
        let Layout { nodes, shards, zones, per_host, config, .. } = &mut self.layout;
        (*nodes, *shards) = (17 + dice.below(16), 9 + dice.below(12));
        (*zones, *per_host) = (dice.pick(&[1, 3]), dice.pick(&[1, 1, 2, 4]));
        config.cluster.epochs.fully_connected =
            dice.pick(&[8, config.cluster.epochs.fully_connected]);
        self
    }

    /// Few clients, since they take most of a run's time, and nodes that are soon given up for lost.
    fn into_upheaval(mut self, dice: &mut Dice) -> Scenario {
        use Fault::*;
        let outages = [Kill, PowerLoss, RestartAll, Pause, Isolate, Minority, OneWay, SlowDisk];
        self.faults = outages.into_iter().filter(|_| dice.chance(0.4)).collect();
        self.faults.extend([Join, Drain, BadNetwork].into_iter().filter(|_| dice.chance(0.5)));
        self.faults.extend([0; 2].map(|_| dice.pick(&[EmptyDisk, OldDisk, Amnesia])));
        (self.lanes, self.duration) = (dice.pick(&[2, 3, 4]), dice.millis(4000..10_000));
        (self.clients, self.rest_millis, self.write_share) = (3, dice.pick(&[60, 200]), 0.6);
        (self.loads_in_bulk, self.split_chance) = (false, 0.9);
        let Layout { nodes, shards, replicas, config, .. } = &mut self.layout;
        (*nodes, *shards, *replicas) = (dice.pick(&[3, 4, 4, 5, 6, 7]), dice.pick(&[1, 1, 2]), 3);
        config.cluster.rebuild_after = Duration::from_millis(dice.pick(&[100, 500, 1500]));
        self
    }

    /// Small writes are told of as large ones are, and pulls are soon late.
    fn with_few_named(mut self, seed: u64) -> Scenario {
        let config = &mut self.layout.config;
        let (noticed, listed) =
            [(1024, 1 << 20), (0, 1 << 20), (1, 1 << 20), (2, 64), (1, 3)][seed as usize % 5];
        config.cluster.epochs.naming = Naming { noticed, listed, ..Naming::default() };
        if seed % 4 == 3 {
            config.cluster.epochs.naming = config.cluster.epochs.naming.in_rounds_of(1);
            config.cluster.epochs.naming.spooled = if seed % 8 == 7 { 1 } else { usize::MAX };
        }
        config.thresholds.pull_patience = Duration::from_millis([0, 2, 40][seed as usize % 3]);
        if seed.is_multiple_of(7) {
            config.thresholds.longest_debt = Duration::from_millis(5);
        }
        self
    }

    /// Low thresholds, hashes that collide, and few rows, so that groups empty while they are filled.
    fn into_cramped(mut self, dice: &mut Dice) -> Scenario {
        let config = &mut self.layout.config;
        config.eager_results = dice.pick(&[0, 1, 24, 24]);
        let thresholds = &mut config.thresholds;
        thresholds.routes_per_eager = dice.pick(&[0, 0, 1]);
        thresholds.longest_log = dice.pick(&[2, 16, 256]);
        // Evicted results, and the cells that they keep alive, then outlast many steps.
        if thresholds.longest_log < 256 {
            (thresholds.slice, thresholds.between_slices) = (1, Duration::from_millis(50));
        }
        (thresholds.few_put_off, thresholds.most_put_off) =
            dice.pick(&[(0, 2), (2, 8), (64, 4096)]);
        (self.has_sums, self.hash_mask) = (true, dice.pick(&[0, 1, 7, u32::MAX]));
        if dice.chance(0.5) {
            // Without mirrors, and with few replicas at hand, a fill outlasts several epochs.
            (config.lookup_memory, self.is_hectic) = (0, true);
            self.layout.nodes = self.layout.nodes.max(6);
            self.conditions.jitter = Duration::from_millis(dice.pick(&[3, 8, 20]));
            self.queries.truncate(1);
            self.queries.extend(queries::sums());
            self.scale = Scale { users: dice.pick(&[2, 3]), threads: dice.pick(&[2, 4]) };
            (self.duration, self.clients) = (dice.millis(1000..3000), 8 + dice.below(12));
            (self.rest_millis, self.write_share) = (dice.pick(&[2, 10]), 0.1);
        }
        self
    }

    /// Keys of different sources collide, and one key's changes are named in some frames and listed in others.
    fn into_belated(mut self, dice: &mut Dice) -> Scenario {
        let Layout { shards, config, .. } = &mut self.layout;
        (*shards, config.cache_memory) = (dice.pick(&[1, 1, 2, 4]), 8 << 20);
        config.cluster.epochs.naming = Naming { noticed: 1, listed: 1 << 20, ..Naming::default() };
        config.thresholds.pull_patience = Duration::from_millis(dice.pick(&[0, 40, 40]));
        (self.is_belated, self.hash_mask, self.loads_in_bulk) = (true, 0, false);
        // One that reads no users, one that shows their names, and any other.
        self.queries = vec![0, dice.pick(&[1, 4, 9]), dice.below(CACHEABLE)];
        self.scale = Scale { users: dice.pick(&[2, 3]), threads: dice.pick(&[2, 4]) };
        (self.duration, self.clients) = (dice.millis(2000..4000), 6 + dice.below(8));
        self.rest_millis = dice.pick(&[10, 30]);
        self
    }

    /// Any of the other kinds. A narrow row takes about 700 steps, so with the least some are never stored.
    fn into_untold(self, seed: u64, dice: &mut Dice) -> Scenario {
        let mut scenario = match seed % 4 {
            0 => self,
            1 => self.into_upheaval(dice),
            2 => self.into_cramped(dice).with_few_named(seed),
            _ => self.into_belated(dice),
        };
        let naming = &mut scenario.layout.config.cluster.epochs.naming;
        naming.derived = dice.pick(&[650, 750, 900, 1200, 2000, 4000]);
        scenario.layout.config.thresholds.sieve_bytes = dice.pick(&[0, 16, 1024]);
        scenario
    }

    /// One shard may delete a range while the next goes row by row, and a third cannot name the keys.
    fn into_wiped(mut self, dice: &mut Dice) -> Scenario {
        let naming = &mut self.layout.config.cluster.epochs.naming;
        naming.small_table = dice.pick(&[0, 0, 1000]);
        naming.wiped = dice.pick(&[400, naming.wiped, naming.wiped, naming.wiped]);
        naming.derived = dice.pick(&[naming.derived, u64::MAX]);
        (self.is_belated, self.wipes) = (true, true);
        self
    }

    /// Many readers, slow fills, and little room, so that each node keeps other keys.
    fn into_swamped(mut self, dice: &mut Dice) -> Scenario {
        let Layout { nodes, replicas, config, .. } = &mut self.layout;
        (*nodes, *replicas) = (dice.pick(&[3, 3, 4]), 3);
        config.cache_memory = dice.pick(&[24 << 10, 64 << 10, 256 << 10]);
        self.stalls.work = Duration::from_millis(dice.pick(&[4, 10]));
        (self.clients, self.rest_millis) = (*nodes * dice.pick(&[30, 50]), 10);
        (self.duration, self.write_share) = (dice.millis(3000..5000), 0.03);
        (self.scale.threads, self.loads_in_bulk) = (80, false);
        self
    }

    /// Long enough for leases to run out. Every other one is an upheaval.
    fn into_contested(self, seed: u64, dice: &mut Dice) -> Scenario {
        let mut scenario = if seed.is_multiple_of(2) { self } else { self.into_upheaval(dice) };
        (scenario.contenders, scenario.duration) = (3 + dice.below(8), dice.millis(6000..16_000));
        (scenario.clients, scenario.rest_millis, scenario.loads_in_bulk) = (2, 200, false);
        scenario
    }

    /// Writes overlap, so that there are words, and bars last for seconds even among few. Some have deputies and long leases.
    fn into_faltering(mut self, dice: &mut Dice) -> Scenario {
        let Layout { nodes, cache_nodes, shards, config, .. } = &mut self.layout;
        (*nodes, *cache_nodes) = (dice.pick(&[5, 7]), dice.pick(&[2, 4, 7, 14]));
        *shards = dice.pick(&[1, 2]);
        let epochs = &mut config.cluster.epochs;
        (epochs.few_nodes, epochs.flat_nodes) = (4, dice.pick(&[4, 64]));
        epochs.bar_for_each_node = Duration::from_millis(dice.pick(&[60, 200, 600]));
        epochs.novitiate = Duration::ZERO;
        (self.faltering, self.lanes) = (dice.pick(&[0.2, 0.5, 1.0]), 2);
        (self.duration, self.clients) = (dice.millis(4000..8000), 4);
        (self.rest_millis, self.loads_in_bulk) = (60, false);
        self
    }

    /// Some have so many that they relay.
    fn into_elastic(self, seed: u64, dice: &mut Dice) -> Scenario {
        let mut scenario = match seed % 4 {
            0 => self.into_upheaval(dice),
            1 => self.into_contested(seed / 4, dice),
            _ => self,
        };
        scenario.faults.extend([Fault::Kill, dice.pick(&[Fault::Pause, Fault::Isolate])]);
        let Layout { nodes, cache_nodes, config, .. } = &mut scenario.layout;
        (*nodes, *cache_nodes) = ((*nodes).max(2), dice.pick(&[1, 2, 4, 9]));
        config.cluster.epochs.novitiate = Duration::from_millis(dice.pick(&[0, 0, 60_000]));
        config.cluster.epochs.forget_after = Duration::from_millis(dice.pick(&[0, 300]));
        scenario
    }

    fn into_strained(mut self, dice: &mut Dice) -> Scenario {
        self.layout.config.thresholds.most_steps = dice.pick(&[1, 100, 1000, 10_000]);
        self
    }

    fn draw_any(dice: &mut Dice) -> Scenario {
        let share = dice.pick(&[0.15, 0.3, 0.6]);
        let faults = Fault::ALL.into_iter().filter(|_| dice.chance(share)).collect();
        let mut queries: Vec<_> = (0..2 + dice.below(6)).map(|_| dice.below(CACHEABLE)).collect();
        queries.push(dice.below(5));
        let (delay, jitter) = (dice.millis(0..2), Duration::from_millis(dice.pick(&[0, 1, 3, 8])));
        let (duration, clients, rest_millis) = match dice.below(10) {
            // Change logs are trimmed only every ten seconds.
            0 => (dice.millis(15_000..30_000), 4, 400),
            // Writes share batches, and readers share fills.
            1 | 2 => (dice.millis(800..2000), 10 + dice.below(20), 10),
            _ => (dice.millis(3000..8000), 3 + dice.below(5), dice.pick(&[20, 60, 120])),
        };
        Scenario {
            layout: draw_layout(dice),
            conditions: Conditions { delay, jitter, ..Conditions::default() },
            sync_latency: Duration::from_millis(dice.pick(&[0, 1, 1, 4])),
            stalls: Stalls {
                probability: dice.pick(&[0.0, 0.01, 0.05, 0.2]),
                longest: Duration::from_millis(dice.pick(&[1, 3, 10])),
                // From nothing to so much that a few dozen clients overload a node.
                work: Duration::from_micros([0, 0, 200, 4000][clients % 4]),
            },
            duration,
            faults,
            lanes: dice.pick(&[1, 1, 2, 3]),
            clients,
            contenders: 0,
            faltering: 0.0,
            rest_millis,
            write_share: dice.pick(&[0.15, 0.3, 0.5]),
            scale: Scale { users: dice.pick(&[6, 12, 24]), threads: dice.pick(&[8, 24, 80]) },
            limit: dice.pick(&[1, 2, 5, 50]),
            queries,
            changes_caches: dice.chance(0.5),
            loads_in_bulk: dice.chance(0.06),
            split_chance: 0.5,
            has_sums: false,
            is_hectic: false,
            is_belated: false,
            wipes: false,
            hash_mask: u32::MAX,
        }
    }
}

fn draw_layout(dice: &mut Dice) -> Layout {
    // Past nine nodes, some hear of epochs only through a relay.
    let nodes = match dice.chance(0.04) {
        true => 10 + dice.below(4),
        false => dice.pick(&[1, 2, 3, 3, 3, 3, 3, 4, 4, 5, 5, 6, 7]),
    };
    let mut config = Config { cache_memory: 8 << 20, ..Layout::default().config };
    if dice.chance(0.4) {
        config.cache_memory = dice.pick(&[8 << 10, 24 << 10, 64 << 10]);
    }
    if dice.chance(0.6) {
        config.replicas.flush_bytes = dice.pick(&[2 << 10, 32 << 10]);
        config.replicas.retained_bytes = dice.pick(&[1 << 10, 16 << 10]);
        config.replicas.snapshot_chunk_bytes = dice.pick(&[1 << 10, 64 << 10]);
    }
    config.cluster.rebuild_after = Duration::from_millis(dice.pick(&[500, 2000, 60_000]));
    config.cluster.epochs.flat_nodes = 9;
    config.cluster.epochs.retention = Duration::from_secs(dice.pick(&[3, 10]));
    config.cluster.epochs.retained_bytes = dice.pick(&[64 << 10, 1 << 30, 1 << 30]);
    config.cluster.epochs.timeline_bytes = dice.pick(&[32 << 10, 16 << 20, 16 << 20]);
    let replicas = if nodes >= 5 && dice.chance(0.2) { 5 } else { 3 };
    let shards = dice.pick(&[1, 2, 3, 4, 4, 7]);
    config.eager_results = [0, 1, config.eager_results][(nodes + shards) % 3];
    config.cluster.epochs.inline_bytes =
        [config.cluster.epochs.inline_bytes, 2048][(nodes + shards) % 2];
    // From no room for mirrors, through slices of them and gaps, to all of them whole.
    config.lookup_memory = [256 << 10, 0, 256 << 10, 2 << 10, 6 << 10][(nodes + 2 * shards) % 5];
    config.survey_every = Duration::from_millis(100);
    config.keys_in_a_turn = 1;
    Layout {
        nodes,
        voters: 0,
        cache_nodes: 0,
        shards,
        replicas,
        zones: dice.pick(&[1, 1, 3]),
        per_host: 1,
        config,
        bug: None,
    }
}
