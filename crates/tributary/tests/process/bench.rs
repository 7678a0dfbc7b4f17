//! The benchmark and the demo, run small. Only their checks are asserted, never their speed.

use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::cluster::{Cluster, Ports, succeed};
use crate::cores::Cores;

const SMALL: &str = "--scale 0.0001 --seed 1 --connections 24 --generator-cores 2";
const SHORT: &str = "--rate 4000 --warmup 0 --duration 3 --json";

/// The clusters that it makes have several shards on every node, unless a scenario says how many.
fn tributary(arguments: &str) -> Command {
    let mut command = crate::cluster::tributary(arguments);
    command.env("TRIBUTARY_SHARDS", "12");
    command
}

/// The JSON comes just before the summary.
fn report(command: &mut Command) -> Value {
    serde_json::from_str(succeed(command).lines().nth_back(1).unwrap()).unwrap()
}

fn hosts(cluster: &Cluster) -> String {
    format!("--hosts 127.0.0.1:{},127.0.0.1:{}", cluster.port(0), cluster.port(1))
}

/// PostgreSQL vouches for the model, which in turn vouches for Tributary.
#[test]
fn the_model_agrees_with_postgresql_and_with_tributary_on_every_key() {
    for target in ["postgres", "tributary"] {
        let (cores, ports) = (Cores::for_nodes(3), Ports::claim());
        let flags = format!("--base-port {} {cores} {SMALL} {SHORT}", ports.base);
        let report = report(&mut tributary(&format!("bench --target {target} {flags}")));
        assert_eq!(report["void"], false);
        assert!(report["write_ack"]["count"].as_u64() > Some(0));
        assert!(report["checks"]["results_afterwards"].as_u64() > Some(5000 + 5000 + 1200));
        assert!(TcpStream::connect(("127.0.0.1", ports.base)).is_err(), "{target} still runs");
    }
}

#[test]
fn every_app_gets_the_answers_that_postgresql_gives() {
    let (cores, ports) = (Cores::for_nodes(3), Ports::claim());
    let flags = "--scale 0.01 --seed 1 --connections 12 --generator-cores 2 --replay 300 \
        --samples 3 --warmup 0 --duration 1 --rate 300 --sleeping-generator --json";
    let bench = format!("bench apps --base-port {} {cores} {flags}", ports.base);
    let report = report(&mut tributary(&bench));
    let apps = report.as_array().unwrap();
    assert_eq!(apps.len(), 3);
    for app in apps {
        assert_eq!(app["wrong"], serde_json::json!([]));
        assert!(app["compared"].as_u64() > Some(300));
        assert!(app["tributary"]["checked"].as_u64() > Some(0));
    }
}

#[test]
fn answers_are_right_when_they_come_from_the_disk() {
    let cores = Cores::for_nodes(3);
    let (ports, dir) = (Ports::claim(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    let flags = format!("--base-port {} --dir {} {SMALL}", ports.base, dir.path().display());
    let report = report(&mut tributary(&format!("bench --on-disk {cores} {flags} {SHORT}")));
    assert_eq!(report["void"], false);
    // The load is about 50 MB, so this says that it is not in the write buffers.
    assert!(report["setup"]["stored_bytes"].as_u64() > Some(20 << 20));
    assert!(report["disk_read_bytes_per_second"].as_f64() > Some(0.0));
}

#[tokio::test]
async fn a_change_behind_the_models_back_voids_the_run() {
    let (cores, cluster) = (Cores::for_generator(), Cluster::start(2));
    let mut bench = tributary(&format!("bench {} {cores} {SMALL} {SHORT}", hosts(&cluster)));
    let bench = bench.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    // The first table exists long before the check begins.
    let client = cluster.connect(0).await;
    while client.batch_execute("INSERT INTO votes VALUES (4321, 0)").await.is_err() {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    let output = bench.wait_with_output().unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    let summary = printed.lines().last().unwrap();
    assert!(!output.status.success());
    // The count may be caught first in any list that shows the thread.
    let names_it = |line: &str| {
        ["key: 4321 ", "(id 4321,", "thread 4321 has"].iter().any(|it| line.contains(it))
    };
    assert!(printed.lines().any(|line| line.starts_with("wrong") && names_it(line)), "{printed}");
    assert!(summary.contains(": 0 reads/s/core") && summary.contains("VOID"), "{summary}");
}

#[tokio::test]
async fn machines_share_the_loading_and_the_traffic() {
    let (cores, cluster) = (Cores::for_generator(), Cluster::start(2));
    let flags = format!("{} {cores} {SMALL}", hosts(&cluster));
    for command in ["load".into(), format!("--skip-load {SHORT}")] {
        let part = |i| tributary(&format!("bench {command} {flags} --part {i}/2"));
        std::thread::scope(|scope| {
            scope.spawn(|| succeed(&mut part(1)));
            scope.spawn(|| succeed(&mut part(2)));
        });
    }
    let users = cluster.connect(0).await.query_one("SELECT count(*) FROM users", &[]).await;
    assert_eq!(users.unwrap().get::<_, i64>(0), 6000);
}

#[tokio::test]
async fn a_node_that_crashes_under_load_costs_no_write_and_no_answer() {
    let (cores, cluster) = (Cores::for_generator(), Cluster::start(3));
    let flags = format!("--rate 8000 --warmup 1 --duration 6 --json {cores}");
    let mut bench = tributary(&format!("bench {} {SMALL} {flags}", hosts(&cluster)));
    let mut bench = bench.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(bench.stderr.take().unwrap()).lines();
    // Retries are reported only from here on, which may be long after the warm-up has ended.
    assert!(progress.any(|line| line.unwrap().starts_with("measuring")));
    // A new id is 1024 times the microsecond of its writing, so this waits for a second of load.
    let client = cluster.connect(1).await;
    let newest = async || {
        client.query_one("SELECT max(id) FROM comments", &[]).await.unwrap().get::<_, i64>(0)
    };
    let before = newest().await;
    while newest().await < before + (1_000_000 << 10) {
        assert!(bench.try_wait().unwrap().is_none(), "the load wrote no comment after a second");
    }
    cluster.kill(0);
    cluster.up();
    let output = bench.wait_with_output().unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{printed}{:?}", progress.collect::<Vec<_>>());
    let report: Value = serde_json::from_str(printed.lines().nth_back(1).unwrap()).unwrap();
    assert!(report["retries"].as_u64() > Some(0), "the crash missed the load");
}

/// A frozen process closes no connection, like a machine that has lost power.
#[test]
fn a_node_that_goes_silent_for_good_does_not_hang_the_benchmark() {
    let (cores, cluster) = (Cores::for_generator(), Cluster::start(3));
    let mut bench = tributary(&format!("bench {} {cores} {SMALL} {SHORT}", hosts(&cluster)));
    let mut bench = bench.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(bench.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().starts_with("warmed up")));
    let pid = Pid::from_raw(cluster.describe(0, "pid").parse().unwrap()).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    let output = bench.wait_with_output().unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{printed}{:?}", progress.collect::<Vec<_>>());
}

#[test]
fn an_interrupted_demo_leaves_nothing_running() {
    let ports = Ports::claim();
    let mut demo = tributary(&format!("demo --scale 0.0001 --rate 500 --base-port {}", ports.base));
    let mut demo = demo.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("reads/s")));
    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert!(demo.wait().unwrap().success());
    for node in 0..3 {
        assert!(TcpStream::connect(("127.0.0.1", ports.base + 3 * node)).is_err());
    }
}

/// Runs a scenario, which fails on any wrong answer. The `exact` bars do not depend on speed.
fn play(scenario: &str, exact: &[&str]) {
    play_with(Cores::for_nodes(3), SMALL, scenario, exact);
}

fn play_on_five_nodes(scenario: &str, exact: &[&str]) {
    play_with(Cores::for_nodes(5), SMALL, scenario, exact);
}

fn play_with(cores: Cores, setup: &str, scenario: &str, exact: &[&str]) {
    let (ports, out) = (Ports::claim(), tempfile::tempdir().unwrap());
    let flags = format!("--base-port {} {setup} --out {}", ports.base, out.path().display());
    let output = succeed(&mut tributary(&format!("bench {scenario} {cores} {flags}")));
    assert!(output.len() <= 1500, "{output}");
    for bar in exact {
        assert!(output.contains(&format!("met: {bar}")), "{output}");
    }
}

#[test]
fn a_herd_makes_one_fill_on_each_node() {
    play("herd --rate 2000 --duration 3", &["fills, usual", "fills, worst"]);
}

#[test]
fn fills_that_race_writes_do_not_drift() {
    play("race --rate 1000 --duration 10", &["results that drifted"]);
}

#[test]
fn a_crash_and_a_lost_shard_give_no_wrong_answer() {
    play("crash --peak 2000 --warmup 1 --duration 3", &[]);
    play_on_five_nodes(
        "lost-shard --peak 2000 --warmup 1 --duration 4",
        &["writes accepted without a majority"],
    );
}

#[test]
fn a_crash_beside_an_archive_gives_no_wrong_answer() {
    let archive = "--archive 50 --archive-page 500 --archive-rate 200 --archive-sample 30 --spread";
    play(&format!("crash --peak 2000 --warmup 1 --duration 2 {archive}"), &[]);
}

/// With memory to spare nothing is evicted, so every key that is watched is still resident.
#[test]
fn a_crash_gets_no_resident_key_refused() {
    let scenario = "crash --peak 2000 --warmup 1 --duration 3 --view-memory 256MiB";
    play(scenario, &["reads of resident keys refused"]);
}

#[test]
fn writes_and_hits_go_on_without_the_sequencers_leader() {
    let exact = ["writes acknowledged while it is away", "reads of resident keys refused"];
    play("lost-sequencer --peak 2000 --warmup 1 --view-memory 256MiB", &exact);
}

#[test]
fn writes_and_hits_go_on_through_each_kind_of_failover() {
    let exact = ["writes acknowledged from 2 s on", "reads of resident keys refused"];
    for fault in ["pause", "stop", "throttle"] {
        play(
            &format!("failover --fault {fault} --peak 2000 --warmup 1 --view-memory 256MiB"),
            &exact,
        );
    }
}

#[test]
fn a_dead_nodes_replicas_are_rebuilt_and_given_back_under_load() {
    let exact = [
        "replicas that were not rebuilt",
        "replicas that were given back",
        "reads of resident keys refused",
    ];
    let scenario = "rebuild --rebuild-after 2 --shards 10 --patience 240";
    play_on_five_nodes(&format!("{scenario} --peak 2000 --warmup 1 --view-memory 256MiB"), &exact);
}

#[test]
fn a_second_failure_is_reported_and_loses_no_write() {
    let exact = ["writes accepted without a majority", "stopped shards"];
    play_on_five_nodes("reseat --disk old --peak 2000 --warmup 1", &exact);
}

#[test]
fn a_flood_takes_no_more_than_the_budget() {
    play("overload --peak 2000 --flood 10 --warmup 1 --duration 4", &["most view state"]);
}

#[test]
fn a_crowd_and_a_storm_of_connections_get_no_wrong_answer() {
    for by in ["requests", "connections"] {
        play(&format!("overload --by {by} --crowd 300 --peak 2000 --warmup 1 --duration 4"), &[]);
    }
}

/// One thread has to refuse some of so many misses, and has the memory to evict nothing.
#[test]
fn a_flood_gets_no_resident_key_refused() {
    let setup = SMALL.replace("--connections 24", "--connections 400");
    let setup = format!("{setup} --nodes 1 --cores-per-node 1 --view-memory 256MiB");
    let scenario = "overload --peak 2000 --flood 20 --warmup 1 --duration 4";
    play_with(Cores::for_nodes(1), &setup, scenario, &["reads of resident keys refused"]);
}

#[test]
fn batch_jobs_beside_the_load_get_no_wrong_answer() {
    for job in ["large-update --rows 3000", "bulk-load --rows 20000"] {
        play(&format!("{job} --aftermath 1 --nodes 3 --peak 2000 --warmup 1"), &[]);
    }
    play("new-cache --nodes 3 --peak 2000 --warmup 1", &["keys of the new cache compared"]);
}

#[test]
fn writes_go_on_beside_a_node_that_is_short_of_cpu() {
    for trouble in ["slow-node", "noisy-neighbour"] {
        let scenario = format!("{trouble} --nodes 3 --duration 5 --peak 2000 --warmup 1");
        play(&scenario, &["writes acknowledged meanwhile"]);
    }
}

/// The second run starts from the first one's image, which that run's writes must have left as it was.
#[test]
fn one_of_forty_gives_right_answers_across_a_delay_and_beside_stalls() {
    let (cores, ports, dir) = (Cores::for_nodes(3), Ports::claim(), tempfile::tempdir().unwrap());
    let flags = "--scale 0.0001 --threads 2 --connections 64 --rate 1000 --writes 200 --warmup 1";
    let forty =
        format!("bench forty {cores} --base-port {} {flags} --duration 2 --json", ports.base);
    for steps in ["stalled", "peak"] {
        let image = dir.path().display();
        let report = report(&mut tributary(&format!("{forty} --image {image} --steps {steps}")));
        let figure = |name: &str| report["steps"][0][name][0].as_f64();
        assert_eq!((&report["wrong"], &report["stale"]), (&0.into(), &0.into()), "{report}");
        assert!(report["results_afterwards"].as_u64() > Some(3000), "{report}");
        assert!(figure("round trip p50, p99, ms") >= Some(2.0), "{report}");
        assert!(figure("hits, %") > Some(0.0) && figure("all writes/s") > Some(0.0), "{report}");
        assert!(TcpStream::connect(("127.0.8.1", ports.base)).is_err(), "a store still runs");
    }
}

#[test]
fn results_of_ten_times_the_budget_are_served_within_it() {
    play("memory --view-memory 1MiB", &["results read", "most view state"]);
}

#[test]
fn a_miss_on_a_large_count_is_one_lookup() {
    play("miss-cost --votes 20000 --misses 10", &["key lookups for each miss"]);
}

#[tokio::test]
async fn a_cluster_that_was_already_running_is_left_running() {
    let (cluster, other) = (Cluster::start(1), Ports::claim());
    let flags = format!("--base-port {} --dir {} {SMALL}", other.base, cluster.dir().display());
    assert!(!tributary(&format!("bench {flags} {SHORT}")).output().unwrap().status.success());
    cluster.connect(0).await.batch_execute("SELECT 1").await.unwrap();
}
