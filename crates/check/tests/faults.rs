//! A short run of each fault on real processes, and proof that the check notices planted bugs.
//!
//! Without the privileges to make a network namespace these fail. With `CHECK_UNPRIVILEGED=1` they
//! run one at a time instead, and those that need a firewall are skipped.

mod recoveries;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::{env, fs, thread};

use parking_lot::{Condvar, Mutex};

const CHECK: &str = env!("CARGO_BIN_EXE_tributary-check");
/// How many a run has unless it says.
const USUAL_NODES: usize = 3;

/// `TEST_SERVER` names a build that has the planted bugs.
static SERVER: LazyLock<PathBuf> =
    LazyLock::new(|| env::var_os("TEST_SERVER").map_or_else(build_server, PathBuf::from));

/// Builds it as `cargo test --workspace` does, so that little is left to compile. That has the planted
/// bugs, since the simulator's tests ask for them.
fn build_server() -> PathBuf {
    let dir = Path::new(CHECK).parent().unwrap();
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args(["build", "--workspace", "--test", "process"]);
    cargo.args(dir.ends_with("release").then_some("--release"));
    // Build scripts watch some of the variables that Cargo sets for a test.
    let is_cargos =
        |name: &String| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
    for name in env::vars().map(|(name, _)| name).filter(is_cargos) {
        cargo.env_remove(name);
    }
    assert!(cargo.status().unwrap().success());
    // A build that starts meanwhile must not change the program under a run.
    let copy = Path::new(env!("CARGO_TARGET_TMPDIR")).join("tributary-with-planted-bugs");
    _ = fs::remove_file(&copy);
    fs::hard_link(dir.join("tributary"), &copy).unwrap();
    copy
}

fn is_unprivileged() -> bool {
    env::var_os("CHECK_UNPRIVILEGED").is_some()
}

/// A share of the machine, since several promises are about time: two cores for each node, one for the
/// clients, and two for a PostgreSQL.
struct Turn {
    cores: usize,
}

static TAKEN: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

impl Turn {
    fn take(arguments: &str) -> Self {
        let nodes = arguments.split(' ').skip_while(|word| *word != "--nodes").nth(1);
        let nodes = nodes.map_or(USUAL_NODES, |nodes| nodes.parse().unwrap());
        let all = thread::available_parallelism().map_or(1, usize::from);
        let others = if arguments.contains("--follow") { 3 } else { 1 };
        let cores = (2 * nodes + others).min(all);
        let mut taken = TAKEN.lock();
        ENDED.wait_while(&mut taken, |taken| *taken + cores > all);
        *taken += cores;
        Self { cores }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *TAKEN.lock() -= self.cores;
        ENDED.notify_all();
    }
}

/// Runs the check, and requires that the last line of its report contains `verdict`, or one of the
/// alternatives that `|` separates in it. Returns the log and the report.
fn check(arguments: &str, bug: Option<&str>, verdict: &str) -> String {
    let mut dir = tempfile::Builder::new().prefix("tributary-check-").tempdir().unwrap();
    let mut command = Command::new(CHECK);
    command.args(arguments.split(' '));
    command.arg("--binary").arg(&*SERVER).arg("--dir").arg(dir.path());
    command.args(is_unprivileged().then_some("--unprivileged"));
    command.envs(bug.map(|bug| ("TRIBUTARY_PLANTED_BUG", bug)));
    let _turn = Turn::take(arguments);
    // Without namespaces all runs have the same ports, and each test may be a process of its own.
    let ports = fs::File::open(CHECK).unwrap();
    if is_unprivileged() {
        ports.lock().unwrap();
    }
    let output = command.output().unwrap();
    let [report, log] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    if is_unprivileged() && log.contains("needs a firewall") {
        eprintln!("skipped: {log}");
        return String::new();
    }
    let is_right =
        report.lines().last().is_some_and(|line| verdict.split('|').any(|it| line.contains(it)));
    dir.disable_cleanup(!is_right);
    let broken: String = report.split_inclusive('\n').filter(|it| !it.starts_with("ok ")).collect();
    assert!(is_right, "tributary-check {arguments}: expected {verdict:?}\n{broken}{log}");
    assert_eq!(output.status.success(), bug.is_none());
    // The record of a test that passes shows how near it came to the other verdict.
    println!("{report}");

    let mut recheck = Command::new(CHECK);
    recheck.arg("--recheck").arg(dir.path().join("history.jsonl"));
    assert_eq!(recheck.output().unwrap().stdout, output.stdout);
    format!("{log}{report}")
}

/// The seed sets the first aim: the sequencer's leader, a shard's leader, a commit, a backfill.
macro_rules! survives {
    ($($name:ident: $arguments:literal,)*) => {$(
        #[test]
        fn $name() {
            check(concat!("--seconds 10 ", $arguments), None, "every promise was kept");
        }
    )*};
}

survives! {
    a_node_that_stays_down: "--fault stay-down --seed 0 --nodes 5",
    kill_of_the_sequencers_leader: "--fault kill --seed 0",
    kill_in_mid_commit: "--fault kill --seed 2",
    kill_among_relays: "--fault kill --seed 4 --nodes 17 --relays",
    pause_of_the_root_of_seventeen: "--fault pause --seed 0 --nodes 17 --shards 6",
    pause_of_the_root_among_relays: "--fault pause --seed 0 --nodes 5 --relays",
    isolation_among_relays: "--fault isolate --seed 4 --nodes 5 --relays --thrifty",
    pause_of_a_shards_leader: "--fault pause --seed 1",
    restart_of_all_in_a_backfill: "--fault restart-all --seed 3",
    isolation: "--fault isolate --seed 0",
    locks_through_a_kill: "--fault kill --seed 1 --locks",
    locks_through_a_pause: "--fault pause --seed 1 --locks",
    minority: "--fault minority --seed 1 --nodes 5",
    one_way_partition: "--fault one-way --seed 0",
    one_broken_link: "--fault one-link --seed 0",
    packet_loss: "--fault loss --seed 2",
    delay: "--fault delay --seed 1",
    clock_jump: "--fault clock --seed 0",
    slow_disk: "--fault slow-disk --seed 0",
    full_disk: "--fault full-disk --seed 1",
    corrupt_file: "--fault corrupt --seed 0",
    empty_disk: "--fault empty-disk --seed 3",
    old_disk: "--fault old-disk --seed 2",
    old_disk_beside_a_laggard: "--fault old-disk-lagging --seed 0",
    empty_disk_beside_a_laggard: "--fault empty-disk-lagging --seed 1",
    a_lost_shard: "--fault lost-shard --seed 0 --nodes 5",
    storm: "--fault storm --seed 0",
    clean_restart_beside_a_dead_node: "--fault restart-beside-dead --seed 0",
    crash_beside_a_dead_node: "--fault crash-beside-dead --seed 0 --nodes 5",
    clean_stop_beside_a_laggard: "--fault clean-stop-lagging --seed 0",
    resume_without_a_node: "--fault resume --seed 0",
    a_node_that_stutters: "--fault stutter --seed 4 --nodes 5",
    join_and_drain: "--fault replace --seed 0",
    cache_nodes_that_come_and_go: "--fault autoscale --seed 0 --locks",
    split: "--fault split --seed 0",
    // There every commit can hand its rows on.
    kill_with_one_shard: "--fault kill --seed 0 --shards 1",
    isolation_with_one_shard: "--fault isolate --seed 1 --shards 1",
    kill_while_splitting: "--fault split-kill --seed 0",
    kill_among_direct_fills: "--fault kill --seed 1 --cache-memory 64KiB",
    kill_among_thrifty_nodes: "--fault kill --seed 1 --thrifty",
    kill_under_joins: "--fault kill --seed 3 --joins",
    kill_among_migrations_and_open_transactions: "--fault kill --seed 0 --traps migrate,truncate,rename",
    kill_among_large_writes: "--fault kill --seed 1 --traps large",
    kill_during_a_lone_constraint: "--fault kill --seed 2 --traps constrain",
    isolation_under_searches_and_sums: "--fault isolate --seed 1 --traps search,sum",
    kill_among_parents_and_children: "--fault kill --seed 2 --foreign-keys",
    isolation_among_parents_and_children: "--fault isolate --seed 1 --foreign-keys",
    kill_in_a_secure_cluster: "--fault kill --seed 1 --secure",
    kill_during_a_backup: "--fault kill --seed 0 --backups",
    kill_of_the_follower: "--follow --fault kill --seed 0",
    kill_of_the_follower_of_one_shard: "--follow --shards 1 --fault kill --seed 0",
    pause_of_the_follower: "--follow --fault pause --seed 0",
    crash_of_postgresql: "--follow --fault restart-postgres --seed 0",
    postgresql_cut_off: "--follow --fault cut-postgres --seed 0",
    cache_nodes_in_front_of_postgresql: "--follow --fault autoscale --seed 0",
    kept_results_and_a_kill: "--follow --kept --fault kill --seed 0",
    kept_results_and_migrations: "--follow --kept --fault migrate --seed 0",
    a_dropped_slot: "--follow --fault drop-slot --seed 0",
    foreign_keys_upstream: "--follow --fault kill --seed 1 --foreign-keys",
    migrations_upstream: "--follow --fault migrate --seed 0",
    a_transaction_too_large_for_one_write: "--follow --fault huge-write --huge-rows 120000",
}

/// Few shards let most of the sequencer's voters be a minority of each. Nothing is written while the
/// sequencer is rebuilt, so these need longer to do enough.
fn outlives_the_sequencers_disks(arguments: &str) {
    check(&format!("--seconds 20 {arguments}"), None, "every promise was kept");
}

#[test]
fn old_disks_under_the_sequencer() {
    outlives_the_sequencers_disks("--fault old-disks --seed 0 --nodes 8 --shards 2");
}

#[test]
fn old_disks_under_the_sequencer_among_relays() {
    outlives_the_sequencers_disks("--fault old-disks --seed 1 --nodes 17 --shards 4 --relays");
}

#[test]
fn old_disks_under_the_sequencer_among_twelve() {
    outlives_the_sequencers_disks("--fault old-disks --seed 1 --nodes 12 --shards 4");
}

#[test]
fn empty_disks_under_the_sequencer() {
    outlives_the_sequencers_disks("--fault empty-disks --seed 2 --nodes 8 --shards 2");
}

/// A stale read is blamed on one of these, by what its session happened to know.
const STALE: &str = "OwnWrites|Forward|Tokens|Order|Pools";

macro_rules! catches {
    ($($name:ident: $bug:literal under $fault:literal breaks $promise:expr,)*) => {$(
        #[test]
        fn $name() {
            check(concat!("--seconds 8 --fault ", $fault), Some($bug), $promise);
        }
    )*};
}

catches! {
    catches_a_lost_write: "ack-before-majority" under "isolate" breaks "Durable",
    catches_half_a_write: "half-write-visible" under "none" breaks "Prefix",
    catches_a_double_count: "delta-applied-twice" under "none" breaks "Prefix",
    catches_a_fill_that_races_a_write: "fill-not-rolled-forward" under "none" breaks "Heals",
    catches_a_parked_result_that_forgets: "parked-changes-lost" under "none" breaks "Prefix",
    catches_a_mirror_that_goes_stale: "mirror-goes-stale" under "none" breaks "Prefix",
    catches_an_excerpt_that_outlasts_a_change: "excerpt-never-ends" under "none --thrifty --nodes 5" breaks STALE,
    catches_a_reply_that_is_repeated_after_a_change: "stamps-missed" under "none --thrifty" breaks "OwnWrites",
    catches_a_direct_fill_that_lags: "direct-fill-lags" under "none --thrifty" breaks STALE,
    catches_an_old_disk_that_votes: "recovery-skipped" under "old-disk-lagging" breaks "Durable",
    catches_a_forgotten_session: "session-ignored" under "none" breaks "OwnWrites",
    catches_a_node_that_needs_no_lease: "lease-never-runs-out" under "isolate" breaks "Pools",
    catches_rounds_that_commit_apart: "rounds-commit-apart" under "none --traps large" breaks "Prefix",
    catches_untold_tables: "pending-tables-untold" under "none --follow" breaks "Forward",
    catches_an_old_announcement: "snapshot-ignored" under "none --follow" breaks "Forward",
    catches_a_pool_for_which_nobody_waits: "nobody-waits" under "none --follow" breaks "Pools",
    catches_stale_caches: "maintenance-delayed" under "none" breaks "Fresh",
    catches_blocked_hits: "hit-waits-for-eviction" under "none" breaks "Resident",
    catches_a_holder_with_no_lease: "holder-ignores-lease" under "isolate" breaks "Sequences",
    catches_a_minority_that_acknowledges: "minority-accepts-writes" under "isolate" breaks "Minority",
}

/// Small caches make few direct fills of keys that have just changed, so it takes longer.
#[test]
fn catches_a_direct_fill_that_lags_in_a_small_cache() {
    check("--seconds 25 --fault none --cache-memory 64KiB", Some("direct-fill-lags"), STALE);
}
