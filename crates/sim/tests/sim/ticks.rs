//! How writes share syncs and epochs in a busy cluster, and how long they take for that.

use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::{Instant, sleep};
use tributary_host::memory::Conditions;
use tributary_host::{Bug, Traffic};
use tributary_sim::Layout;

use crate::stage::Stage;

const SYNCS: &str = "tributary_raft_sync_seconds_count";
const REQUESTS: &str = "tributary_peer_received_total{type=\"shard.submit\"}";
const MS: Duration = Duration::from_millis(1);
/// In a large cluster, a write waits up to 13 ms for its release, in place of four hops for the roll and the way down.
const RELEASE: Duration = Duration::from_millis(9);

fn period() -> Duration {
    Layout::default().config.cluster.epochs.tick
}

/// Each message takes a millisecond.
async fn stage(nodes: usize, shards: usize, bug: Option<Bug>) -> Stage {
    stage_with(Layout { nodes, shards, bug, config: Default::default(), ..Layout::default() }).await
}

async fn stage_with(layout: Layout) -> Stage {
    let stage = Stage::with(layout).await;
    stage.fleet.network.set_conditions(Conditions { delay: MS, ..Conditions::default() });
    sleep(Duration::from_secs(3)).await;
    stage
}

fn count(stage: &Stage, name: &str) -> u32 {
    let text: String = stage.fleet.nodes().iter().map(|it| it.host.metrics().render()).collect();
    text.lines().filter_map(|line| line.strip_prefix(name)?.trim().parse::<u32>().ok()).sum()
}

/// How long it took, or for ever if it failed.
async fn vote(stage: &Stage, node: usize, thread: u32, voter: u32) -> Duration {
    let (mut connection, began) = (stage.fleet.connect(node).unwrap(), Instant::now());
    let sql = format!("INSERT INTO votes VALUES ({thread}, {voter})");
    connection.execute(&sql, &[]).await.map_or(Duration::MAX, |_| began.elapsed())
}

/// Votes for a second, `each` of them in every millisecond, through these nodes in turn. Returns
/// their times, in the order in which they were sent.
async fn crowd(stage: &Stage, nodes: &[usize], each: u32, threads: u32) -> Vec<Duration> {
    let first: u32 = stage.on(nodes[0], "SELECT count(*) FROM votes").await.parse().unwrap();
    let votes = (0..1000 * each).map(async |at| {
        sleep(MS * (at / each)).await;
        vote(stage, nodes[at as usize % nodes.len()], at % threads, first + at).await
    });
    join_all(votes).await
}

/// Leaves out the first tenth, during which the tick starts. A report may now and then miss a closing.
fn p99(times: &[Duration]) -> Duration {
    let mut times = times[times.len() / 10..].to_vec();
    times.sort_unstable();
    times[times.len() * 99 / 100]
}

#[tokio::test(start_paused = true)]
async fn a_tick_takes_one_epoch_and_a_sync_on_each_node_and_each_voter() {
    for (nodes, voters, period, hops) in
        [(3, 3, period(), 13), (12, 5, period(), 13), (66, 5, period() * 5 / 2, 19)]
    {
        let stage = stage(nodes, nodes * if nodes < 16 { 4 } else { 1 }, None).await;
        let (all, cluster) = (Vec::from_iter(0..nodes), stage.fleet.node(0).unwrap().cluster);
        let measure = async {
            sleep(200 * MS).await;
            let (epoch, syncs) = (cluster.newest(), count(&stage, SYNCS));
            sleep(30 * period).await;
            (cluster.newest().0 - epoch.0, count(&stage, SYNCS) - syncs)
        };
        let (times, (epochs, syncs)) = join(crowd(&stage, &all, 3, 10_000), measure).await;
        assert!(times.iter().all(|time| *time <= 3 * period + hops * MS), "on {nodes} nodes");
        assert!(epochs <= 33, "{epochs} epochs on {nodes} nodes");
        assert!(syncs <= 33 * (nodes as u32 + voters), "{syncs} syncs on {nodes} nodes");
        let release = if nodes > 16 { RELEASE } else { Duration::ZERO };
        assert!(
            p99(&times) <= period * 5 / 4 + hops * MS + release,
            "{:?} on {nodes}",
            p99(&times)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_writer_waits_for_no_tick_even_just_after_a_crowd() {
    let stage = stage(3, 12, None).await;
    crowd(&stage, &[0, 1, 2], 2, 10_000).await;
    for voter in 0..200 {
        let time = vote(&stage, 1, 20_000 + voter, 0).await;
        // To the leader, a round of Raft, the report, another round, the frame, done and the motion.
        assert!(voter < 50 || time <= 10 * MS, "vote {voter} took {time:?}");
    }
}

/// One sync in five is slow, so the learnt closing is late. With one thread, all but one leader have no writes.
#[tokio::test(start_paused = true)]
async fn a_tick_closes_as_soon_as_its_reports_are_in() {
    for (nodes, shards, threads) in [(3, 12, 10_000), (3, 12, 1), (3, 1, 10_000), (6, 6, 10_000)] {
        let stage = stage(nodes, shards, None).await;
        let (all, cluster) = (Vec::from_iter(0..nodes), stage.fleet.node(0).unwrap().cluster);
        let vary = async {
            for turn in (0..5).cycle() {
                let latency = if turn == 0 { 3 * MS } else { Duration::ZERO };
                all.iter().for_each(|node| stage.fleet.slow_disk(*node, latency));
                sleep(period()).await;
            }
        };
        let before = cluster.newest();
        tokio::select! { biased; _ = crowd(&stage, &all, 2, threads) => {} () = vary => {} }
        let epochs = (cluster.newest().0 - before.0) as u32;
        assert!(epochs * period() <= 1200 * MS, "{epochs} epochs");
        let pages = stage.fleet.nodes().into_iter().map(|it| it.host.metrics().render());
        let text = String::from_iter(pages);
        let [sum, closings] = ["sum", "count"].map(|part| {
            let name = format!("tributary_write_leg_seconds_{part}{{leg=\"closing\"}} ");
            text.lines().filter_map(|it| it.strip_prefix(&name)?.parse::<f64>().ok()).sum::<f64>()
        });
        // The root's own reports come a hop before the others'.
        assert!(sum / closings <= 0.0015, "{} s for {nodes}, {shards}, {threads}", sum / closings);
    }
}

#[tokio::test(start_paused = true)]
async fn writes_are_gathered_only_as_far_as_some_node_is_short_of_time() {
    let stage = stage(3, 12, None).await;
    stage.run("CREATE CACHE c AS SELECT count(*) FROM votes WHERE thread = $1").await;
    let cases = [(1.0, None), (0.1, Some(period() / 2)), (0.0, Some(period())), (1.0, None)];
    for (round, (idle, expected)) in cases.into_iter().enumerate() {
        let nodes = stage.fleet.nodes();
        for (at, node) in nodes.iter().enumerate() {
            let idle = if at == round % 3 { idle } else { 1.0 };
            node.host.set_traffic(Traffic {
                reads: 0.0,
                writes: 100.0,
                idle,
                ..Traffic::default()
            });
        }
        let look = async {
            sleep(900 * MS).await;
            Vec::from_iter(nodes.iter().map(|it| it.host.tick().map(|tick| tick.period)))
        };
        let (times, periods) = join(crowd(&stage, &[0, 1, 2], 2, 20), look).await;
        assert_eq!(periods, [expected; 3], "with {idle} of one node's time to spare");
        assert!(times.iter().all(|time| *time <= 3 * period() + 11 * MS));
        let votes = (100 * (round + 1)).to_string();
        stage.expect("SELECT count(*) FROM votes WHERE thread = 7", &votes).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_without_writers_gets_one_message_in_a_tick_beside_the_words_and_sends_one() {
    one_message_in_a_tick(stage(30, 30, None).await).await;
}

#[tokio::test(start_paused = true)]
async fn relays_add_no_message_to_a_tick() {
    let mut layout =
        Layout { nodes: 30, shards: 30, config: Default::default(), ..Layout::default() };
    layout.config.cluster.epochs.flat_nodes = 16;
    one_message_in_a_tick(stage_with(layout).await).await;
}

async fn one_message_in_a_tick(stage: Stage) {
    let cluster = stage.fleet.node(0).unwrap().cluster;
    let [down, up] =
        ["down", "up"].map(|it| format!("tributary_peer_received_total{{type=\"epoch.{it}\"}}"));
    let before = (cluster.newest(), count(&stage, &down), count(&stage, &up));
    let words = count(&stage, "tributary_peer_received_total{type=\"epoch.word\"}");
    let times = crowd(&stage, &[29], 2, 1).await;
    assert!(p99(&times) <= period() * 25 / 16 + 17 * MS + RELEASE, "{:?}", p99(&times));
    let most = 29 * (cluster.newest().0 - before.0.0) as u32 * 5 / 4;
    let sent = (count(&stage, &down) - before.1, count(&stage, &up) - before.2);
    assert!(sent.0 <= most && sent.1 <= most, "{sent:?} of {most}");
    let words = count(&stage, "tributary_peer_received_total{type=\"epoch.word\"}") - words;
    assert!(words <= 29 * 210, "{words}");
    sleep(150 * MS).await;
    assert!(stage.fleet.nodes().iter().all(|node| node.cluster.floor() == cluster.newest()));
}

/// Whether every vote on one thread is acknowledged in time, and how many requests carried them.
async fn hot_shard(bug: Option<Bug>) -> (bool, u32) {
    let stage = stage(3, 3, bug).await;
    let before = count(&stage, REQUESTS);
    let times = crowd(&stage, &[0, 1, 2], 9, 1).await;
    let slowest = *times[times.len() / 10..].iter().max().unwrap();
    (slowest <= period() * 5 / 4 + 11 * MS, count(&stage, REQUESTS) - before)
}

#[tokio::test(start_paused = true)]
async fn a_hot_shard_gets_one_request_from_each_node_in_a_tick() {
    let (is_in_time, requests) = hot_shard(None).await;
    let ticks = 1000 / period().as_millis() as u32;
    assert!(is_in_time && requests <= 2 * (ticks + 10), "{is_in_time}, {requests} requests");
    assert!(!hot_shard(Some(Bug::HeldWritesForgotten)).await.0);
}

#[tokio::test(start_paused = true)]
async fn a_new_root_takes_up_the_tick_and_no_write_is_lost_meanwhile() {
    let stage = stage(6, 6, None).await;
    stage.run("CREATE CACHE c AS SELECT count(*) FROM votes WHERE thread = $1").await;
    let leads = |node: &usize| stage.fleet.node(*node).unwrap().cluster.relay_parent().is_none();
    let (root, others): (Vec<_>, Vec<_>) = (0..6).partition(leads);
    let kill = async {
        sleep(300 * MS).await;
        stage.fleet.kill(root[0]);
    };
    let (times, ()) = join(crowd(&stage, &others, 2, 20), kill).await;
    assert!(times.iter().all(|time| *time < Duration::from_secs(2)));
    stage.expect("SELECT count(*) FROM votes WHERE thread = 7", "100").await;

    sleep(Duration::from_secs(2)).await;
    let cluster = stage.fleet.node(others[0]).unwrap().cluster;
    let before = cluster.newest();
    crowd(&stage, &others, 2, 20).await;
    assert!(u128::from(cluster.newest().0 - before.0) <= 1200 / period().as_millis());
    stage.expect("SELECT count(*) FROM votes WHERE thread = 7", "200").await;
}
