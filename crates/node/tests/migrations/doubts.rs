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

#[tokio::test(start_paused = true)]
async fn a_write_in_doubt_on_a_lost_shard_refuses_only_what_it_may_have_changed() {
    let (network, nodes) = start_halves(110).await;
    let mut admin = nodes[2].gateway.session();
    run(&mut admin, "CREATE TABLE t (id int PRIMARY KEY, n int)").await;
    run(&mut admin, "INSERT INTO t SELECT generate_series(10, 109), 0").await;
    run(&mut admin, "CREATE CACHE one AS SELECT n FROM t WHERE id = $1").await;
    run(&mut admin, "CREATE CACHE total AS SELECT sum(n) FROM t").await;
    let (one, total) = (|id| format!("SELECT n FROM t WHERE id = {id}"), "SELECT sum(n) FROM t");
    for id in (10..110).cycle().take(400) {
        run(&mut admin, &format!("{}; {total}", one(id))).await;
    }
    split(&network, &nodes);
    let mut writers = doubtful(&nodes[2], |id| format!("UPDATE t SET n = 1 WHERE id = {id}")).await;
    let sound = (10..110).find(|id| writers.iter().all(|it| it.0 != *id)).unwrap();
    let (lost, mut writer) = writers.pop().unwrap();
    let mut heir = heir(&mut writer, &nodes[2]).await;
    for session in [&mut writer, &mut heir] {
        for sql in [
            one(sound),
            format!("SELECT max(n) FROM t WHERE id IN ({sound}, {sound})"),
            format!("SELECT b.n FROM t a LEFT JOIN t b USING (id) WHERE a.id = {sound}"),
            format!("SELECT (SELECT n FROM t WHERE id = a.id) FROM t a WHERE id = {sound}"),
            format!("BEGIN; UPDATE t SET n = n WHERE id = {sound} RETURNING n"),
            format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {}", one(sound)),
        ] {
            assert_eq!(attempt(session, &sql).await, Ok("1".into()), "{sql}");
            run(session, "COMMIT").await;
        }
        for sql in [
            one(lost),
            total.into(),
            format!("SELECT n FROM t WHERE id IN ({sound}, {lost})"),
            format!("SELECT n FROM t WHERE id = {sound} OR id = {lost}"),
            format!("SELECT b.n FROM t a JOIN t b ON b.id = {lost} WHERE a.id = {sound}"),
            format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {}; {}", one(sound), one(lost)),
        ] {
            assert_eq!(attempt(session, &sql).await, REFUSED, "{sql}");
            run(session, "ROLLBACK").await;
        }
    }
    // A snapshot from before the write's fate was known cannot tell of it afterwards.
    run(&mut writer, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {}", one(sound))).await;
    network.heal();
    insist(&mut heir, &one(lost)).await;
    assert_eq!(attempt(&mut writer, &one(lost)).await, REFUSED);
}

#[tokio::test(start_paused = true)]
async fn a_made_up_doubt_about_ddl_changes_no_catalog() {
    let (_network, nodes) = start(113).await;
    let [mut session] = sessions(&nodes);
    sleep(Duration::from_secs(5)).await;
    let (token, version) =
        (run(&mut session, "SHOW tributary.token").await, nodes[0].cluster.catalog_version());
    let (token, doubt) =
        (token.split('.').next().unwrap(), format!("_0_0_{:x}_ffff_0", version + 1));
    let sum = doubt.bytes().fold(0, u8::wrapping_add);
    run(&mut session, &format!("SET tributary.token = '{token}{doubt}_{sum:02x}'")).await;
    run(&mut session, "SELECT count(*) FROM u").await;
    assert_eq!(nodes[0].cluster.catalog_version(), version);
}

#[tokio::test(start_paused = true)]
async fn ddl_that_was_found_missing_with_a_dead_nodes_token_never_appears() {
    let mut doubts = 0;
    for (held, after) in
        [1000, 2500, 6000].into_iter().flat_map(|it| [0, 15, 35].map(|at| (it, at)))
    {
        let (network, mut nodes) = start(114).await;
        nodes.sort_by_key(|node| node.cluster.relay_parent().is_none());
        let mut writer = nodes[0].gateway.session();
        run(&mut writer, "SET statement_timeout = 100").await;
        network.set_conditions(Conditions {
            delay: Duration::from_millis(10),
            ..Conditions::default()
        });
        let hold = async {
            sleep(Duration::from_millis(after)).await;
            hold_packets(&network, &nodes, &nodes[0], held);
        };
        let (_, made) =
            tokio::join!(biased; hold, attempt(&mut writer, "CREATE TABLE late (id int)"));
        doubts += usize::from(made == UNKNOWN);
        let mut heir = heir(&mut writer, &nodes[1]).await;
        network.kill(nodes[0].host.address());
        let question = "SELECT count(*) FROM pg_class WHERE relname = 'late'";
        let found = run(&mut heir, question).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(run(&mut heir, question).await, found, "{held} {after}");
    }
    assert!(doubts > 0);
}

#[tokio::test(start_paused = true)]
async fn an_old_doubt_about_ddl_holds_up_no_session_that_is_given_its_token() {
    let (network, mut nodes) = start(115).await;
    nodes.sort_by_key(|node| node.cluster.relay_parent().is_none());
    sleep(Duration::from_secs(5)).await;
    let (mut writer, version) = (nodes[0].gateway.session(), nodes[1].cluster.catalog_version());
    run(&mut writer, "SET statement_timeout = 100").await;
    nodes[1..]
        .iter()
        .for_each(|to| network.cut_one_way(nodes[0].host.address(), to.host.address()));
    assert_eq!(attempt(&mut writer, "CREATE VIEW v AS SELECT 1").await, UNKNOWN);
    let token = run(&mut writer, "SHOW tributary.token").await;
    drop(writer);
    network.heal();
    sleep(Duration::from_secs(5)).await;
    assert_eq!(nodes[1].cluster.catalog_version(), version);
    for node in &nodes {
        let mut heir = node.gateway.session();
        run(&mut heir, &format!("SET statement_timeout = 500; SET tributary.token = '{token}'"))
            .await;
        assert_eq!(attempt(&mut heir, &count(0)).await, Ok("0".into()));
    }
}
