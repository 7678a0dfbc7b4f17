//! A plan that an earlier release let slide wrongly does not stay.

use std::sync::Arc;

use tributary_schema::{Cache, CacheId, Catalog, Doubts};

use super::*;

#[tokio::test(start_paused = true)]
async fn a_stored_plan_that_slides_without_proof_is_mended() {
    const JOIN: &str =
        "SELECT count(DISTINCT voter) FROM votes LEFT JOIN bans ON who = voter AND ends > now()";
    const UNREAD: &str = "SELECT who FROM (SELECT who, ends > now() FROM bans WHERE id = 1) b";
    let (_network, nodes) = start(11).await;
    let (session, cluster) = (&mut nodes[0].gateway.session(), &nodes[0].cluster);
    let free = format!("{JOIN} WHERE id IS NULL");
    for sql in [
        "CREATE TABLE bans (id int PRIMARY KEY, who int, ends timestamptz)",
        "INSERT INTO bans VALUES (1, 1, 'infinity')",
        "INSERT INTO votes VALUES (1, 1), (1, 2)",
        &format!("CREATE VIEW free AS {free}"),
        &format!("CREATE CACHE padded WITH (clock_tick = '1 min') AS {free}"),
        &format!("CREATE CACHE wrong AS {JOIN}"),
        &format!("CREATE CACHE tailless AS {UNREAD}"),
    ] {
        run(session, sql).await;
    }
    let mut older = Catalog::clone(&cluster.catalog());
    let [mut padded, mut tailless] =
        ["padded", "tailless"].map(|name| Cache::clone(older.cache_named(name).unwrap()));
    padded.query = older.views["free"].query.clone();
    let wrong = older.cache_named("wrong").unwrap();
    padded.clock = wrong.clock.clone();
    padded.sources.retain(|it| !wrong.sources.contains(it));
    padded.sources.extend(&wrong.sources);
    tailless.clock.sliding.as_mut().unwrap().plan.outputs.truncate(1);
    for cache in [padded, tailless] {
        let id = CacheId(older.next_id());
        older.caches.remove(&cache.id);
        older.caches.insert(id, Arc::new(Cache { id, ..cache }));
    }
    older.doubts = Doubts::default();
    cluster.swap_catalog(older.version, older).await.unwrap();
    for wait in [0, 5] {
        tokio::time::sleep(Duration::from_secs(wait)).await;
        assert_eq!(run(session, &free).await, Value::Int(1));
        assert_eq!(run(session, UNREAD).await, Value::Int(1));
    }
    let catalog = cluster.catalog();
    let slides =
        ["padded", "tailless"].map(|it| catalog.cache_named(it).unwrap().clock.sliding.is_some());
    assert_eq!(slides, [false, true]);
}
