//! DDL beside the writes, nodes and shards that have yet to hear of it.

use futures::future::join_all;
use tributary_fleet::Init;
use tributary_host::Address;
use tributary_host::memory::Conditions;

use super::*;

/// Five nodes with the table `u`. The first leads a shard, of which the second has another replica.
/// The other three have the sequencer's leader and a majority of its voters.
pub async fn start_halves(seed: u64) -> (Network, Vec<Node>) {
    let init = Init { nodes: 5, shards: Some(10), replicas: 3 };
    let (network, mut nodes) = common::start_with(seed, init).await;
    run(&mut nodes[0].gateway.session(), USERS).await;
    sleep(Duration::from_secs(10)).await;
    let membership = Arc::clone(&nodes[0].cluster.membership());
    let sequencer = membership.sequencer();
    let pairs = membership.shards().map(|it| &it.replication);
    let mut pairs = pairs.flat_map(|it| it.replicas.iter().map(|other| [it.leader, Some(*other)]));
    let pair = pairs.find(|pair| {
        let lost = sequencer.replicas.iter().filter(|it| pair.contains(&Some(**it))).count();
        pair[0] != pair[1]
            && !pair.contains(&sequencer.leader)
            && 2 * lost < sequencer.replicas.len()
    });
    let pair = pair.unwrap();
    nodes.sort_by_key(|node| pair.map(|it| it != Some(node.cluster.node_id())));
    (network, nodes)
}

/// Cuts the first two off from the rest.
pub fn split(network: &Network, nodes: &[Node]) {
    let all: Vec<Address> = nodes.iter().map(|node| node.host.address().clone()).collect();
    network.partition(&all[..2], &all[2..]);
}

async fn heal_after(network: &Network, millis: u64) {
    sleep(Duration::from_millis(millis)).await;
    network.heal();
}

/// Inserts a hundred rows into `u`, `pace` milliseconds apart. Returns how many were acknowledged.
async fn insert_many(node: &Node, pace: u64) -> usize {
    let inserts = (10..110).map(async |id| {
        sleep(Duration::from_millis(pace * id)).await;
        let insert = format!("SET statement_timeout = '30s'; INSERT INTO u VALUES ({id})");
        attempt(&mut node.gateway.session(), &insert).await
    });
    join_all(inserts).await.iter().flatten().count()
}

#[tokio::test(start_paused = true)]
async fn whoever_sees_a_tables_new_name_or_shape_sees_all_rows_of_the_old() {
    let changes = [
        ("ALTER TABLE u RENAME TO old", "SELECT count(*) FROM old WHERE id > 2"),
        ("ALTER TABLE u ALTER name SET DEFAULT ''", "SELECT count(*) FROM u WHERE name IS NULL"),
    ];
    for (slow, (change, count)) in (0..3).flat_map(|slow| changes.map(|it| (slow, it))) {
        let (network, nodes) = start(100).await;
        let quick = &nodes[(slow + 1) % 3];
        let [mut changer, mut reader] = [(); 2].map(|()| quick.gateway.session());
        meanwhile::slow_down(&network, &nodes, &nodes[slow]);
        let changing = async {
            sleep(Duration::from_millis(100)).await;
            run(&mut changer, change).await
        };
        let reading = async {
            let (before, mut schema) = (quick.cluster.catalog(), quick.cluster.watch_schema());
            drop(schema.wait_for(|it| it.catalog.tables != before.tables).await);
            insist(&mut reader, count).await
        };
        let (_, _, seen) = tokio::join!(biased; insert_many(&nodes[slow], 2), changing, reading);
        assert_eq!(seen, run(&mut reader, count).await, "{slow}: {change}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_is_cut_off_adds_no_row_to_a_table_that_was_renamed_and_read() {
    let (network, nodes) = start_halves(101).await;
    let mut rotator = nodes[2].gateway.session();
    split(&network, &nodes);
    let rotate = async {
        insist(&mut rotator, "ALTER TABLE u RENAME TO old").await;
        insist(&mut rotator, "SELECT count(*) FROM old WHERE id > 2").await
    };
    let (acknowledged, seen, ()) =
        tokio::join!(biased; insert_many(&nodes[0], 0), rotate, heal_after(&network, 4000));
    assert!(acknowledged > 0);
    assert_eq!(seen, acknowledged.to_string());
}

#[tokio::test(start_paused = true)]
async fn no_write_that_is_sent_after_a_drop_goes_into_the_dropped_table() {
    let (network, nodes) = start_halves(102).await;
    let mut admin = nodes[2].gateway.session();
    split(&network, &nodes);
    let replace = async {
        insist(&mut admin, "DROP TABLE u").await;
        insist(&mut admin, "CREATE TABLE u (id int PRIMARY KEY)").await;
        tokio::join!(biased; insert_many(&nodes[0], 0), heal_after(&network, 200)).0
    };
    let (acknowledged, ()) = tokio::join!(biased; replace, heal_after(&network, 6000));
    assert_eq!(insist(&mut admin, "SELECT count(*) FROM u").await, acknowledged.to_string());
}

#[tokio::test(start_paused = true)]
async fn a_dropped_role_writes_nothing_through_a_shard_that_is_cut_off_with_its_node() {
    let (network, nodes) = start_halves(103).await;
    let mut admin = nodes[2].gateway.session();
    run(&mut admin, "CREATE ROLE x IN ROLE read_write").await;
    let mut writers = Vec::new();
    for id in 10..110 {
        let (mut writer, mut last) =
            (nodes[0].gateway.session(), format!("INSERT INTO u VALUES ({id})"));
        writer.log_in("x", &nodes[0].cluster.catalog());
        run(&mut writer, "SET tributary.max_staleness = '1min'").await;
        if id % 2 == 0 {
            run(&mut writer, &format!("BEGIN; {last}")).await;
            last = "COMMIT".into();
        }
        writers.push((writer, last));
    }
    split(&network, &nodes);
    insist(&mut admin, "DROP ROLE x").await;
    let writes = join_all(writers.iter_mut().map(|(writer, last)| attempt(writer, last)));
    tokio::join!(biased; writes, heal_after(&network, 200));
    sleep(Duration::from_secs(10)).await;
    assert_eq!(run(&mut admin, ALL).await, "1 ann, 2 bob");
}

#[tokio::test(start_paused = true)]
async fn a_node_without_a_lease_judges_no_statement_by_a_catalog_that_was_replaced() {
    let (network, mut nodes) = start(104).await;
    nodes.sort_by_key(|node| node.cluster.relay_parent().is_some());
    let [mut admin] = sessions(&nodes);
    run(&mut admin, "ALTER TABLE u ADD code varchar(2); CREATE TABLE gone (id int)").await;
    network.isolate(nodes[1].host.address());
    let migration = "BEGIN; ALTER TABLE u ALTER code TYPE varchar(9); DROP TABLE gone; \
        CREATE TABLE fresh (n int); CREATE TABLE spare (n int); CREATE ROLE newcomer; COMMIT";
    insist(&mut admin, migration).await;
    let statements = [
        "INSERT INTO u (id, code) VALUES (3, 'long')",
        "INSERT INTO fresh VALUES (1)",
        "CREATE TABLE gone (id int)",
        "CREATE INDEX ON fresh (n)",
        "BEGIN; DROP TABLE spare; COMMIT",
        "RESET tributary.max_staleness; SET ROLE newcomer",
    ];
    let judged = statements.map(async |statement| {
        let script = format!("SET tributary.max_staleness = '1min'; {statement}");
        let told = attempt(&mut nodes[1].gateway.session(), &script).await;
        assert!(matches!(told, Ok(_) | Err(SqlState::REFUSED)), "{statement}: {told:?}");
    });
    tokio::join!(biased; join_all(judged), heal_after(&network, 300));
}

#[tokio::test(start_paused = true)]
async fn a_change_whose_answer_is_lost_and_then_forgotten_is_not_made_again() {
    for (change, reversal, question) in [
        ("DROP VIEW v", "CREATE VIEW v AS SELECT 501", "SELECT * FROM v"),
        ("BEGIN; DROP VIEW v; COMMIT", "CREATE VIEW v AS SELECT 501", "SELECT * FROM v"),
        ("SELECT setval('s', 7)", "SELECT setval('s', 500)", "SELECT nextval('s')"),
    ] {
        let (network, mut nodes) = start(105).await;
        nodes.sort_by_key(|node| node.cluster.relay_parent().is_some());
        let [mut other, mut changer] = sessions(&nodes);
        run(&mut other, "CREATE VIEW v AS SELECT 1; CREATE SEQUENCE s; CREATE SEQUENCE busy").await;
        network.set_conditions(Conditions::default());
        meanwhile::slow_down(&network, &nodes, &nodes[1]);
        let (before, mut schema) =
            (nodes[0].cluster.catalog_version(), nodes[0].cluster.watch_schema());
        let overtake = async {
            sleep(Duration::from_millis(30)).await;
            network.isolate(nodes[1].host.address());
            let changed = schema.wait_for(|it| it.catalog.version > before);
            drop(timeout(Duration::from_secs(1), changed).await.unwrap());
            insist(&mut other, reversal).await;
            for _ in 0..300 {
                run(&mut other, "SELECT setval('busy', 1)").await;
            }
            network.heal();
        };
        let (told, ()) = tokio::join!(biased; attempt(&mut changer, change), overtake);
        assert_eq!(attempt(&mut other, question).await, Ok("501".into()), "{change}");
        assert_eq!(told, Err(SqlState::OUTCOME_UNKNOWN), "{change}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_drop_that_loses_a_race_starts_over() {
    let (_network, nodes) = start(106).await;
    let races = sessions::<4>(&nodes).map(async |mut session| {
        for _ in 0..30 {
            run(&mut session, "CREATE TABLE IF NOT EXISTS t (id int); DROP TABLE IF EXISTS t")
                .await;
        }
    });
    join_all(races).await;
}
