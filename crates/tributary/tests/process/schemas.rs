//! Importing several schemas into a cluster, which has only one.

use tributary_testkit::Postgres;

use crate::cluster::{Cluster, connect, succeed, tributary};
use crate::follow::{answer, run};

#[tokio::test]
async fn a_second_schema_is_never_bound_to_the_first() {
    let (postgres, cluster) = (Postgres::start(), Cluster::start(1));
    let (from, into) =
        (format!("postgres://postgres@127.0.0.1:{}/postgres", postgres.port()), cluster.url(0));
    let schemas = "CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1);
        CREATE SCHEMA a; CREATE TABLE a.users (id int PRIMARY KEY); INSERT INTO a.users VALUES (1);
        CREATE VIEW a.ids AS TABLE a.users; CREATE TYPE a.size AS ENUM ('y', 'x');
        CREATE TYPE a.same AS ENUM ('y', 'x');
        CREATE SCHEMA b; CREATE TYPE b.size AS ENUM ('x', 'y'); CREATE TYPE b.same AS ENUM ('y', 'x');
        CREATE TABLE b.orders (id int PRIMARY KEY, buyer int REFERENCES users ON DELETE CASCADE, size b.size, same b.same);
        CREATE TABLE b.whole (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE b.users PARTITION OF b.whole DEFAULT; CREATE VIEW b.part AS TABLE b.users;
        INSERT INTO b.orders VALUES (5, 1);
        CREATE VIEW b.ids AS SELECT id FROM b.orders; CREATE VIEW b.total AS SELECT sum(id) FROM b.ids";
    run(&connect(&from).await.unwrap(), schemas).await;
    let [_, report] = ["a", "b"]
        .map(|it| succeed(tributary("import").args([&from, "--into", &into, "--schema", it])));
    for listed in [
        "view part: left out",
        "view total: left out",
        "orders_buyer_fkey of orders: left out",
        "orders.size",
    ] {
        assert!(report.contains(listed), "{report}");
    }
    assert!(!report.contains("orders.same"), "{report}");
    let client = cluster.connect(0).await;
    run(&client, "DELETE FROM users").await;
    assert_eq!(answer(&client, "SELECT id FROM orders").await, "5");
}
