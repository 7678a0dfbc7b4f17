//! The market over made-up days. Each cache has the name of its one table.

use tributary_schema::{Catalog, Followed, Motive};

use super::*;

struct World {
    market: Market,
    upstream: Upstream,
    now: Circumstances,
}

impl World {
    /// Each table has a gigabyte, and takes a second to copy.
    fn with(tables: &[&str]) -> World {
        let server = tributary_upstream::parse_url("postgres://a@b/c").unwrap();
        let upstream = tributary_follow::begin(&Catalog::default(), server).upstream.unwrap();
        let appraisal = Appraisal { price: Duration::from_secs(1), bytes: 1 << 30, changes: 0 };
        let tables = tables.iter().map(|name| (name.to_string(), appraisal)).collect();
        let now = Circumstances { tables, free_connections: 50, free_disk: 100 << 30 };
        World { market: Market::default(), upstream: Upstream::clone(&upstream), now }
    }

    /// One turn, in which reads of `table` are worth `millis`. Returns why it has no cache.
    fn turn(&mut self, table: &str, millis: u64, changes: u64) -> Option<String> {
        let (gain, tables) = (Duration::from_millis(millis), BTreeSet::from([table.to_owned()]));
        self.now.tables.get_mut(table).unwrap().changes += changes;
        let mut bids = vec![Bid { shape: table.into(), tables: tables.clone(), gain }];
        if self.has(table) {
            self.market.note_saving(table, bids.remove(0).gain);
        }
        let Outcome { mut bids, dropped } = self.market.settle(&self.upstream, &self.now, bids);
        self.upstream.caches.retain(|name, _| !dropped.contains_key(name));
        self.upstream.tables.retain(|name, _| !dropped.contains_key(name));
        let (sql, delay) = bids.pop()?;
        if delay.is_none() {
            let motive = Some(Motive { senders: BTreeSet::new(), mean_time: gain });
            self.upstream
                .caches
                .insert(table.into(), Wanted { sql, tables, problem: None, motive, tick: None });
            let (relation, numbers) = Default::default();
            let followed = Followed { id: TableId(9), relation, numbers, is_copied: true };
            self.upstream.tables.insert(table.into(), followed);
        }
        delay
    }

    fn has(&self, table: &str) -> bool {
        self.upstream.caches.contains_key(table)
    }
}

#[test]
fn a_table_is_copied_once_its_reads_have_cost_as_much() {
    let mut world = World::with(&["a"]);
    (0..3).for_each(|_| assert!(world.turn("a", 300, 0).unwrap().contains("not yet cost")));
    world.now.free_connections = 5;
    assert!(world.turn("a", 300, 0).unwrap().contains("connections"));
    world.now.free_connections = 50;
    assert_eq!(world.turn("a", 1, 0), None);
}

#[test]
fn a_table_whose_changes_cost_more_than_its_reads_is_not_held() {
    let mut world = World::with(&["a"]);
    (0..1000).for_each(|_| assert!(world.turn("a", 50, 10_000).is_some()));
    assert!((0..30).any(|_| world.turn("a", 50, 0).is_none()));
    (0..1000).for_each(|_| _ = world.turn("a", 50, 1000));
    // What it has saved sees it through a batch, but not for ever.
    world.turn("a", 50, 3_000_000);
    assert!(world.has("a"));
    (0..300).for_each(|_| _ = world.turn("a", 50, 10_000));
    assert!(world.turn("a", 50, 0).unwrap().contains("changes"));
    (0..100).for_each(|_| assert!(world.turn("a", 50, 0).is_some()));
}

#[test]
fn a_table_that_is_copied_again_and_again_is_let_go() {
    let mut world = World::with(&["a"]);
    world.turn("a", 1000, 0);
    for id in 10..15 {
        world.upstream.tables.get_mut("a").unwrap().id = TableId(id);
        world.turn("a", 10, 0);
    }
    assert!(!world.has("a"));
}

#[test]
fn copies_get_half_of_the_disk_and_the_least_useful_goes_first() {
    let mut world = World::with(&["a", "b", "c"]);
    for (table, free) in [("a", 9), ("b", 7)] {
        world.now.free_disk = free << 30;
        assert_eq!(world.turn(table, 2000, 0), None);
    }
    world.now.free_disk = 5 << 30;
    assert!(world.turn("c", 2000, 0).unwrap().contains("disk"));
    world.turn("a", 10, 0);
    world.now.free_disk = 3 << 30;
    world.turn("b", 500, 0);
    assert!(!world.has("a") && world.has("b"));
}

#[tokio::test(start_paused = true)]
async fn only_an_automatic_cache_is_dropped_for_a_day_without_a_read() {
    let mut world = World::with(&["a", "b", "c"]);
    ["a", "b", "c"].iter().for_each(|table| _ = world.turn(table, 2000, 0));
    world.upstream.caches.get_mut("c").unwrap().motive = None;
    for hour in 1..=24 {
        tokio::time::advance(Duration::from_secs(3600)).await;
        world.turn("b", 1, 0);
        assert_eq!(["a", "b", "c"].map(|it| world.has(it)), [hour < 24, true, true]);
    }
}
