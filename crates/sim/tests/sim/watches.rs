//! `WATCH CACHE`: a client that reads only when it is told to always ends with the last answer.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};
use tributary_host::Bug;
use tributary_host::memory::Conditions;
use tributary_sim::Layout;

use crate::listener::{Listener, Outcome};
use crate::pools::root;
use crate::stage::Stage;

const SECOND: Duration = Duration::from_secs(1);
const SCORE: &str = "SELECT count(*) FROM votes WHERE thread = $1";
const FEED: &str =
    "SELECT t.id, t.score, u.name, (SELECT count(*) FROM votes v WHERE v.thread = t.id)
    FROM follows f JOIN threads t ON t.author = f.followee JOIN users u ON u.id = t.author
    WHERE f.follower = $1 ORDER BY t.id DESC LIMIT 3";
const TOP: &str = "SELECT id FROM threads ORDER BY score DESC, id LIMIT $1";
const CACHES: [(&str, &str); 3] = [("score", SCORE), ("feed", FEED), ("top", TOP)];

async fn furnish(stage: Stage) -> Stage {
    stage.run("INSERT INTO users SELECT n, 'user' FROM generate_series(0, 9) n").await;
    stage.run("INSERT INTO threads SELECT n, n % 10, n FROM generate_series(0, 19) n").await;
    for (name, sql) in CACHES {
        stage.run(&format!("CREATE CACHE {name} AS {sql}")).await;
    }
    stage
}

/// A page that is read once, and again at each notification.
struct Page {
    listener: Listener,
    sql: String,
    shown: String,
}

impl Page {
    async fn open(
        stage: &Stage,
        node: usize,
        (name, sql): (&str, &str),
        key: usize,
    ) -> Outcome<Page> {
        let (mut listener, sql) =
            (Listener::open(&stage.fleet, node).await?, sql.replace("$1", &key.to_string()));
        listener.run(&format!("WATCH CACHE {name} ({key})")).await?;
        Ok(Page { shown: listener.run(&sql).await?, listener, sql })
    }

    /// Until it has heard nothing for a second. Returns how often it was told.
    async fn refresh(&mut self) -> Outcome<usize> {
        let mut told = 0;
        while self.listener.next(SECOND).await?.is_some() {
            (self.shown, told) = (self.listener.run(&self.sql).await?, told + 1);
        }
        Ok(told)
    }

    async fn expect(&mut self, shown: &str) {
        self.refresh().await.unwrap();
        assert_eq!(self.shown, shown, "{}", self.sql);
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_on_any_node_outlasts_evictions_migrations_and_large_writes() {
    let stage = furnish(Stage::spread_out().await).await;
    let cache_node = stage.fleet.add_cache_node();
    stage.fleet.until_healthy().await;
    let mut pages = Vec::new();
    for node in [0, 1, 2, cache_node] {
        pages.push(Page::open(&stage, node, CACHES[0], 7).await.unwrap());
    }
    for (script, shown) in [
        ("INSERT INTO votes VALUES (7, 1)", "1"),
        ("EVICT CACHE score; INSERT INTO votes VALUES (7, 2)", "2"),
        ("ALTER TABLE votes ADD weight int DEFAULT 1; INSERT INTO votes VALUES (7, 3)", "3"),
        ("ALTER TABLE votes ALTER weight TYPE bigint; INSERT INTO votes VALUES (7, 4)", "4"),
        ("TRUNCATE votes", "0"),
        ("INSERT INTO votes SELECT n, 1 FROM generate_series(1, 20000) n", "1"),
        ("BEGIN; DELETE FROM votes WHERE thread = 7; ALTER TABLE votes DROP weight; COMMIT", "0"),
    ] {
        stage.run(script).await;
        join_all(pages.iter_mut().map(|page| page.expect(shown))).await;
    }
    stage.run("DROP CACHE score").await;
    for page in &mut pages {
        assert_eq!(page.refresh().await.unwrap_err(), "42704");
    }
    sleep(SECOND).await;
    assert_eq!(stage.total("tributary_watches"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_change_beside_a_lost_shard_is_told() {
    let stage = furnish(Stage::spread_out().await).await;
    stage.run("INSERT INTO follows SELECT 1, generate_series(0, 9)").await;
    let here = root(&stage.fleet);
    let mut page = Page::open(&stage, here, CACHES[1], 1).await.unwrap();
    assert_eq!(page.refresh().await, Ok(0));
    stage.fleet.kill((here + 1) % 3);
    sleep(5 * SECOND).await;
    let mut written = 0;
    for user in 7..10 {
        let write = format!("UPDATE users SET name = 'new' WHERE id = {user}");
        if stage.try_on(here, &write).await.is_ok() {
            assert!(page.listener.next(10 * SECOND).await.unwrap().is_some());
            written += 1;
        }
    }
    assert!(written > 0);
}

#[tokio::test(start_paused = true)]
async fn a_time_of_day_that_changes_no_answer_is_not_told() {
    let stage = furnish(Stage::new().await).await;
    let sql = "SELECT name, localtime < '24:00', extract(day FROM now() - '1990-01-01 05:17') FROM users WHERE id = $1";
    stage.run(&format!("CREATE CACHE open AS {sql}")).await;
    let mut page = Page::open(&stage, 0, ("open", sql), 1).await.unwrap();
    assert!(page.listener.next(10 * SECOND).await.unwrap().is_none());
}

#[tokio::test(start_paused = true)]
async fn only_a_change_of_the_answer_is_told_and_only_between_transactions() {
    let stage = furnish(Stage::new().await).await;
    let mut page = Page::open(&stage, 1, CACHES[2], 2).await.unwrap();
    stage.run("UPDATE threads SET score = 5 WHERE id = 1").await;
    assert_eq!(page.refresh().await, Ok(0));

    page.listener.run("BEGIN").await.unwrap();
    stage.run("UPDATE threads SET score = 50 WHERE id = 1").await;
    assert_eq!(page.refresh().await, Ok(0));
    page.listener.run("ROLLBACK").await.unwrap();
    page.expect("1 19").await;

    for end in ["UNWATCH CACHE top (2)", "UNWATCH CACHE top", "DISCARD ALL"] {
        page.listener.run("WATCH CACHE top (2); WATCH CACHE top ('2')").await.unwrap();
        stage.run("UPDATE threads SET score = -score WHERE id = 1").await;
        assert_eq!(page.refresh().await, Ok(1));
        page.listener.run(end).await.unwrap();
        stage.run("UPDATE threads SET score = -score WHERE id = 1").await;
        assert_eq!(page.refresh().await, Ok(0), "{end}");
    }
}

#[tokio::test(start_paused = true)]
async fn what_cannot_be_watched_is_refused() {
    let stage = furnish(Stage::new().await).await;
    stage.run("CREATE CACHE named AS SELECT id FROM users WHERE name = $1").await;
    let mut listener = Listener::open(&stage.fleet, 0).await.unwrap();
    for (sql, state) in [
        ("WATCH CACHE nothing (1)", "42704"),
        ("WATCH CACHE score", "42601"),
        ("WATCH CACHE score (1, 2)", "42601"),
        ("WATCH CACHE score ('seven')", "22P02"),
        ("WATCH CACHE score ((SELECT 1))", "0A000"),
        ("WATCH CACHE named (now()::text)", "0A000"),
        ("WATCH CACHE named (repeat('x', 5000))", "54000"),
        ("BEGIN ISOLATION LEVEL REPEATABLE READ; WATCH CACHE score (1)", "25001"),
    ] {
        assert_eq!(listener.run(sql).await.unwrap_err(), state, "{sql}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_clock_alone_is_a_change() {
    let stage = Stage::new().await;
    let offers = "SELECT id FROM offers WHERE shop = $1 AND starts <= now() AND ends > now()";
    let age = "SELECT floor(extract(epoch FROM now() - starts)) FROM offers WHERE id = $1";
    stage.run("CREATE TABLE offers (id int PRIMARY KEY, shop int, starts timestamptz, ends timestamptz)").await;
    stage.run(&format!("CREATE CACHE offers AS {offers}")).await;
    stage.run(&format!("CREATE CACHE age WITH (clock_tick = '10 s') AS {age}")).await;
    stage
        .run("INSERT INTO offers VALUES (5, 1, now() + interval '70 s', now() + interval '71 s')")
        .await;
    let (began, mut changes) = (Instant::now(), Vec::new());
    let mut page = Page::open(&stage, 1, ("offers", offers), 1).await.unwrap();
    // Its clock is behind, and the token makes up for that.
    stage.fleet.network.set_clock_offset(&stage.fleet.address(2), -400);
    while let Some(told) = page.listener.next(80 * SECOND - began.elapsed()).await.unwrap() {
        let read = format!("SET tributary.token = '{}'; {}", told.token, page.sql);
        changes.push((began.elapsed().as_secs_f64().round(), stage.on(2, &read).await));
    }
    assert_eq!(changes, [(70.0, "5".into()), (71.0, String::new())]);
    assert!(stage.total("tributary_watch_checks_total") < 50);

    let mut page = Page::open(&stage, 1, ("age", age), 5).await.unwrap();
    for _ in 0..3 {
        page.listener.next(11 * SECOND).await.unwrap().expect("a tick is told");
        let shown = page.listener.run(&page.sql).await.unwrap();
        assert_ne!(std::mem::replace(&mut page.shown, shown), page.shown);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_ends_its_watches() {
    let stage = furnish(Stage::new().await).await;
    let mut page = Page::open(&stage, 2, CACHES[0], 7).await.unwrap();
    stage.fleet.network.isolate(&stage.fleet.address(2));
    assert_eq!(page.listener.next(3 * SECOND).await.unwrap_err(), "40001");
}

#[tokio::test(start_paused = true)]
async fn a_client_that_does_not_read_is_owed_one_notification_for_each_key() {
    let stage = furnish(Stage::new().await).await;
    let mut page = Page::open(&stage, 1, CACHES[0], 7).await.unwrap();
    for voter in 0..300 {
        stage.run(&format!("INSERT INTO votes VALUES (7, {voter})")).await;
    }
    let mut all = Vec::new();
    while let Some(told) = page.listener.next(SECOND).await.unwrap() {
        all.push(told);
    }
    assert!(all.len() < 100, "the pipe holds under a hundred, and {} came", all.len());
    let (last, cluster) = (all.pop().unwrap(), stage.fleet.node(0).unwrap().cluster);
    assert_eq!((&*last.channel, &*last.key), ("score", "[\"7\"]"));
    assert!(cluster.parse_token(last.token.split('.').next().unwrap()).unwrap() >= stage.epoch());
}

/// Many undo an earlier one, so that answers come and go.
fn some_write(rng: &mut SmallRng) -> String {
    let (user, thread, few) =
        (rng.random_range(0..10), rng.random_range(0..20), rng.random_range(1..4));
    match rng.random_range(0..7) {
        0 => format!("INSERT INTO votes VALUES ({few}, 0), ({thread}, 1) ON CONFLICT DO NOTHING"),
        1 => format!("DELETE FROM votes WHERE thread IN ({few}, {thread})"),
        2 => format!("INSERT INTO follows VALUES ({few}, {user}) ON CONFLICT DO NOTHING"),
        3 => format!("DELETE FROM follows WHERE follower = {few}"),
        4 => format!("UPDATE threads SET score = 20 - score WHERE id = {thread}"),
        5 => format!("EVICT CACHE {}", CACHES[few - 1].0),
        _ => format!("UPDATE users SET name = '{thread}'"),
    }
}

/// Bursts of writes, each with a `fault`, while pages on every node follow along. Returns how often one was
/// left with an old answer once all was quiet, and how often one was checked.
async fn stale_pages(stage: &Stage, bursts: u64, fault: impl AsyncFn(u64)) -> (usize, usize) {
    let wanted = Vec::from_iter((0..9).map(|at| ((at + at / 3) % 3, CACHES[at % 3], 1 + at / 3)));
    let mut pages = Vec::from_iter(wanted.iter().map(|_| None));
    let (mut stale, mut checked) = (0, 0);
    for burst in 0..bursts {
        for (page, &(node, cache, key)) in pages.iter_mut().zip(&wanted).filter(|it| it.0.is_none())
        {
            *page = Some(Page::open(stage, node, cache, key).await.unwrap());
        }
        let is_quiet = Cell::new(false);
        let write = async |writer: u64| {
            let mut rng = SmallRng::seed_from_u64(burst * 10 + writer);
            let mut session = stage.fleet.connect(writer as usize % 3).unwrap();
            for _ in 0..3 {
                sleep(Duration::from_millis(rng.random_range(0..10))).await;
                _ = session.execute(&some_write(&mut rng), &[]).await;
            }
        };
        let disturb = async {
            tokio::join!(biased; join_all((0..6).map(write)), fault(burst));
            stage.fleet.until_healthy().await;
            sleep(SECOND).await;
            is_quiet.set(true);
        };
        let follow = async |page: &mut Option<Page>| {
            while let Some(open) = page.as_mut().filter(|_| !is_quiet.get()) {
                if let Err(state) = open.refresh().await {
                    assert!(state == "40001" || state == "08006", "{state}");
                    *page = None;
                }
            }
        };
        tokio::join!(biased; disturb, join_all(pages.iter_mut().map(follow)));
        for page in pages.iter().flatten() {
            stale += usize::from(stage.run(&page.sql).await != page.shown);
            checked += 1;
        }
    }
    (stale, checked)
}

#[tokio::test(start_paused = true)]
async fn no_page_is_left_behind_by_writes_that_race_its_checks() {
    let stage = furnish(Stage::spread_out().await).await;
    assert_eq!(stale_pages(&stage, 40, async |_| {}).await, (0, 360));
}

/// A follow makes a feed read more, and changes nothing in it until its author appears, a little later each time.
async fn feeds_that_lack_a_new_author(stage: &Stage) -> usize {
    let mut lacking = 0;
    for (delay, id) in (0..40).zip(100..) {
        stage.run(&format!("INSERT INTO threads VALUES ({id}, {id}, 0)")).await;
        let mut page = Page::open(stage, id % 3, CACHES[1], id).await.unwrap();
        page.expect("").await;
        let follow = format!("INSERT INTO follows VALUES ({id}, {id})");
        let appear = async {
            sleep(Duration::from_millis(delay)).await;
            stage.run(&format!("INSERT INTO users VALUES ({id}, 'new')")).await
        };
        tokio::join!(biased; stage.run(&follow), appear, page.refresh()).2.unwrap();
        lacking += usize::from(page.shown != format!("{id},0,new,0"));
    }
    lacking
}

#[tokio::test(start_paused = true)]
async fn a_change_to_what_a_key_has_only_just_come_to_read_is_told() {
    let stage = furnish(Stage::spread_out().await).await;
    assert_eq!(feeds_that_lack_a_new_author(&stage).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_is_deaf_while_it_looks_leaves_one_behind() {
    let stage = furnish(Stage::spread_out().await).await;
    stage.fleet.nodes().iter().for_each(|node| node.host.plant(Bug::WatchDeafWhileLooking));
    assert_ne!(feeds_that_lack_a_new_author(&stage).await, 0);
}

#[tokio::test(start_paused = true)]
async fn through_faults_a_page_is_either_current_or_told_that_its_watch_has_ended() {
    let stage = furnish(Stage::with(Layout { nodes: 5, ..Layout::default() }).await).await;
    let (fleet, jitter) = (&stage.fleet, Duration::from_millis(6));
    fleet.network.set_conditions(Conditions { jitter, ..Conditions::default() });
    let fault = async |burst: u64| {
        let (node, length) = (burst as usize % 5, SECOND / 2 + SECOND * 3 * (burst as u32 % 2));
        sleep(Duration::from_millis(10 + burst)).await;
        match burst % 3 {
            0 => fleet.kill(node),
            1 => fleet.pause(node),
            _ => fleet.network.isolate(&fleet.address(node)),
        }
        sleep(length).await;
        match burst % 3 {
            0 => fleet.boot(node),
            1 => fleet.resume(node),
            _ => fleet.network.heal(),
        }
    };
    let (stale, checked) = stale_pages(&stage, 30, fault).await;
    assert!(stale == 0 && checked >= 200, "{stale} of {checked} pages were left behind");
}
