//! An index or a cache whose statement is cancelled is not made.

use crate::wire::{self, Connection};

#[tokio::test(start_paused = true)]
async fn a_cancelled_index_or_cache_can_be_made_again() {
    let (_network, nodes) = wire::start(0).await;
    let mut builder = Connection::to(&nodes[0]).await;
    builder.ok("CREATE TABLE t (id int PRIMARY KEY, a int, b int)").await;
    builder.ok("INSERT INTO t SELECT g, g, g FROM generate_series(1, 20000) g").await;
    for create in ["CREATE INDEX i ON t (a)", "CREATE CACHE c AS SELECT id FROM t WHERE b = $1"] {
        let (cluster, cancellation) = (&nodes[0].cluster, builder.cancellation(&nodes[0]));
        let (before, mut schema) = (cluster.catalog().sources.len(), cluster.watch_schema());
        let cancel = async {
            drop(schema.wait_for(|it| it.catalog.sources.len() > before).await);
            cancellation.await
        };
        let (told, ()) = tokio::join!(biased; builder.query(create), cancel);
        assert!(told.unwrap_err().starts_with("57014"));
        assert_eq!(cluster.catalog().sources.len(), before, "{create}");
        builder.ok(create).await;
    }
}
