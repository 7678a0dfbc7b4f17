//! A client that was not told how its write ended can find out, and what it finds stays true.

use futures::future::join_all;
use tributary_host::memory::Conditions;

use super::fences::{split, start_halves};
use super::*;

const REFUSED: Result<String, SqlState> = Err(SqlState::REFUSED);
const UNKNOWN: Result<String, SqlState> = Err(SqlState::OUTCOME_UNKNOWN);

/// Has one new session for each of a hundred ids `write`, and returns those that are left in doubt.
async fn doubtful(node: &Node, write: fn(u32) -> String) -> Vec<(u32, Session)> {
    let writes = (10..110).map(async |id| {
        let mut session = node.gateway.session();
        (attempt(&mut session, &write(id)).await == UNKNOWN).then_some((id, session))
    });
    let doubtful = Vec::from_iter(join_all(writes).await.into_iter().flatten());
    assert!(!doubtful.is_empty());
    doubtful
}

/// A session on `node` with the token of `other`.
async fn heir(other: &mut Session, node: &Node) -> Session {
    let (token, mut heir) = (run(other, "SHOW tributary.token").await, node.gateway.session());
    run(&mut heir, &format!("SET tributary.token = '{token}'")).await;
    heir
}

fn count(id: u32) -> String {
    format!("SELECT count(*) FROM u WHERE id = {id}")
}

fn hold_packets(network: &Network, nodes: &[Node], from: &Node, millis: u64) {
    let held = Conditions { delay: Duration::from_millis(millis), ..Conditions::default() };
    for to in nodes.iter().filter(|to| to.host.address() != from.host.address()) {
        network.set_link_conditions(from.host.address(), to.host.address(), held);
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_was_found_missing_with_its_token_never_appears() {
    let (network, nodes) = start_halves(110).await;
    let mut admin = nodes[2].gateway.session();
    run(&mut admin, "CREATE CACHE c AS SELECT count(*) FROM u WHERE id = $1").await;
    run(&mut admin, "CREATE TABLE other (id int PRIMARY KEY)").await;
    split(&network, &nodes);
    let mut findings = Vec::new();
    for (id, mut writer) in doubtful(&nodes[0], |id| format!("INSERT INTO u VALUES ({id})")).await {
        let mut heir = heir(&mut writer, &nodes[2]).await;
        assert_eq!(run(&mut heir, "SELECT count(*) FROM other").await, "0");
        findings.push((id, attempt(&mut heir, &count(id)).await, heir));
    }
    network.heal();
    sleep(Duration::from_secs(10)).await;
    for (id, found, mut heir) in findings {
        let truth = attempt(&mut admin, &count(id)).await;
        assert!(found == truth || found == REFUSED, "{id}: {found:?}, and then {truth:?}");
        assert_eq!(attempt(&mut heir, &count(id)).await, truth);
    }
}

#[tokio::test(start_paused = true)]
async fn a_session_whose_write_timed_out_reads_what_became_of_it() {
    let writes = [
        ("", "INSERT INTO u VALUES (N)", "SELECT count(*) FROM u"),
        ("", "INSERT INTO u SELECT generate_series(N, N + 9)", "SELECT count(*) FROM u"),
        ("BEGIN; INSERT INTO u VALUES (N), (N + 1); ", "COMMIT", "SELECT count(*) FROM u"),
        ("", "CREATE TABLE tN (id int)", "SELECT count(*) FROM pg_class"),
    ];
    for (before, write, question) in writes {
        let (network, mut nodes) = start(111).await;
        nodes.sort_by_key(|node| node.cluster.relay_parent().is_none());
        let [mut session] = sessions(&nodes);
        let delay = Duration::from_millis(10);
        network.set_conditions(Conditions { delay, ..Conditions::default() });
        let mut doubts = 0;
        for limit in (5..80).step_by(3) {
            let script = format!("{before}SET statement_timeout = {limit}; {write}");
            let id = (100 * limit).to_string();
            let script = ["(N", " N ", "tN"]
                .iter()
                .fold(script, |script, it| script.replace(it, &it.replace('N', &id)));
            doubts += usize::from(attempt(&mut session, &script).await == UNKNOWN);
            let found = run(&mut session, &format!("RESET statement_timeout; {question}")).await;
            sleep(Duration::from_secs(1)).await;
            assert_eq!(run(&mut session, question).await, found, "{script}");
        }
        assert!(doubts > 0, "{write}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_nodes_write_does_not_land_on_one_that_was_acknowledged_since() {
    for (dead, held) in (0..3).flat_map(|dead| [400, 700, 1400, 3000].map(|it| (dead, it))) {
        let (network, nodes) = start(112).await;
        let mut other = nodes[(dead + 1) % 3].gateway.session();
        run(&mut other, "INSERT INTO u SELECT generate_series(3, 20)").await;
        sleep(Duration::from_secs(5)).await;
        hold_packets(&network, &nodes, &nodes[dead], held);
        let set = async |node: &Node, name, id| {
            let update = format!("UPDATE u SET name = '{name}' WHERE id = {id}");
            insist(&mut node.gateway.session(), &update).await
        };
        let first = join_all((1..=20).map(|id| set(&nodes[dead], "first", id)));
        assert!(timeout(Duration::from_millis(100), first).await.is_err());
        network.kill(nodes[dead].host.address());
        join_all((1..=20).map(|id| set(&nodes[(dead + 1) % 3], "second", id))).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(run(&mut other, "SELECT DISTINCT name FROM u").await, "second", "{dead} {held}");
    }
}
