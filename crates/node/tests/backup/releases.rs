//! What an earlier release backed up is restored, and mended where it has to be.

use super::*;

/// One backup of each format, written by the first version that had it: `first` by `93c4bed`.
const OLD_BACKUPS: [&[u8]; 5] = [
    include_bytes!("files/first.backup"),
    include_bytes!("files/second.backup"),
    include_bytes!("files/third.backup"),
    include_bytes!("files/fourth.backup"),
    include_bytes!("files/fifth.backup"),
];
const CACHED: [&str; 4] = [
    "SELECT age FROM people WHERE mail = 'a@x'",
    "SELECT p.id, (SELECT count(*) FROM posts WHERE author = p.id) FROM people p
     WHERE p.town = 'ELY' ORDER BY 2 DESC, 1 LIMIT 2",
    "SELECT DISTINCT ON (author) author, title FROM posts WHERE author IN (-1, -2) ORDER BY author, score DESC",
    "SELECT title FROM (SELECT title FROM posts JOIN people ON people.id = author WHERE age = 30 ORDER BY title LIMIT 5) t
     UNION SELECT name FROM (VALUES ('none')) v (name) WHERE NOT EXISTS (SELECT FROM keyless WHERE note = name)",
];
const UNCACHED: &str = "
    TABLE kinds; TABLE people; TABLE posts; TABLE keyless;
    TABLE adults; TABLE everyone; TABLE thirty; TABLE computed; TABLE summed;
    EXPLAIN SELECT id FROM people WHERE age = 30; SELECT id FROM people WHERE age = 30;
    SELECT indexdef FROM pg_indexes; SELECT conname, convalidated, pg_get_constraintdef(oid) FROM pg_constraint;
    SELECT * FROM information_schema.columns WHERE table_schema = 'public';
    SELECT rolname, rolcanlogin, roleid FROM pg_roles JOIN pg_auth_members ON member = oid;
    INSERT INTO people (mail) VALUES ('d@x') RETURNING id > 1, town;
    INSERT INTO posts (author) VALUES (-1) RETURNING id > 3, title NOT IN ('post 100', 'post 95', 'post 90');
    INSERT INTO people (mail) VALUES ('a@x'); INSERT INTO people (age) VALUES (-1);
    INSERT INTO people (town) VALUES (NULL); DROP VIEW adults";

#[tokio::test(start_paused = true)]
async fn a_backup_of_every_earlier_format_restores() {
    let answers = async |world: World| {
        let mut answers = Vec::new();
        for sql in CACHED {
            let plan = world.query(&format!("EXPLAIN {sql}")).await;
            assert!(plan[0][0].as_str().unwrap().starts_with("Served by cache"), "{sql}");
        }
        for sql in CACHED.into_iter().chain(UNCACHED.split(';')) {
            let answer = world.nodes[0].gateway.session().execute(sql, &[]).await;
            let mut rows = answer.map(|answer| answer.rows).map_err(|error| error.state);
            rows.iter_mut().for_each(|rows| rows.sort());
            assert!(
                rows.is_ok() || sql.contains("INSERT") || sql.contains("DROP"),
                "{sql}: {rows:?}"
            );
            answers.push((sql, rows));
        }
        world.network.shut_down();
        answers
    };
    let fresh = World::start(0, 1, 1).await;
    // Earlier releases widened a sequence's range to take in its start.
    let contents =
        include_str!("files/contents.sql").replace("START 100", "MAXVALUE 100 START 100");
    for statement in contents.split(';') {
        fresh.query(statement).await;
    }
    let expected = answers(fresh).await;
    for (format, file) in (1..).zip(OLD_BACKUPS) {
        let world = World::start(0, 3, 2).await;
        world.restore(file, || {}).await.unwrap();
        if format < 4 {
            validate_the_old_key(&world).await;
        }
        for (answer, expected) in answers(world).await.iter().zip(&expected) {
            assert_eq!(answer, expected);
        }
    }
}

/// An earlier release may have accepted a loss, and left claims that its rows do not make.
#[tokio::test(start_paused = true)]
async fn the_claims_in_an_earlier_releases_backup_are_mended() {
    let world = World::start(0, 3, 2).await;
    world.query("CREATE TABLE people (id int PRIMARY KEY, mail int UNIQUE)").await;
    world.query("INSERT INTO people VALUES (1, 1)").await;
    let cluster = &world.nodes[0].cluster;
    let whole = cluster.catalog().table_named("people").unwrap().clone();
    let mut bare = whole.clone();
    Arc::make_mut(&mut bare).uniques.clear();
    for (table, sql) in [(bare, "UPDATE people SET mail = 2"), (whole, "SELECT")] {
        let mut next = Arc::unwrap_or_clone(cluster.catalog());
        next.tables.insert(table.id, table);
        next.doubts.upgrade = tributary_schema::Upgrade::Due;
        cluster.swap_catalog(next.version, next).await.unwrap();
        world.query(sql).await;
    }
    let file = world.backup(None).await.unwrap();
    world.network.shut_down();

    let world = World::start(0, 3, 2).await;
    world.restore(&file, || {}).await.unwrap();
    assert_eq!(world.number("SELECT count(*) FROM people WHERE mail = 2").await, 1);
    world.query("INSERT INTO people VALUES (2, 1)").await;
    let mut session = world.nodes[0].gateway.session();
    let again = session.execute("INSERT INTO people VALUES (3, 2)", &[]).await;
    assert_eq!(again.unwrap_err().state, SqlState::UNIQUE_VIOLATION);
}

/// Its release did not enforce it, so it binds only new writes until then.
async fn validate_the_old_key(world: &World) {
    let valid = "SELECT count(*) FROM pg_constraint WHERE contype = 'f' AND convalidated";
    assert_eq!(world.number(valid).await, 0);
    let mut session = world.nodes[0].gateway.session();
    let orphan = session.execute("UPDATE posts SET author = -99", &[]).await;
    assert_eq!(orphan.unwrap_err().state, SqlState::FOREIGN_KEY_VIOLATION);
    for sql in ["BEGIN", "DELETE FROM people WHERE id = -1"] {
        session.execute(sql, &[]).await.unwrap();
    }
    let posts = session.execute("SELECT FROM posts WHERE author = -1", &[]).await.unwrap();
    assert!(posts.rows.is_empty(), "it cascades");
    session.execute("ROLLBACK", &[]).await.unwrap();
    world.query("ALTER TABLE posts VALIDATE CONSTRAINT posts_author_fkey").await;
}

/// Each view, with what `6b053e90` overlooked between `/*` and `*/`. Then a query of it, and the right answer.
const MISREAD: [(&str, &str, u64); 4] = [
    (
        "abandoned AS WITH /*RECURSIVE*/ posts_of AS (SELECT p.id FROM posts p JOIN users u ON u.id = p.author),
         users AS (SELECT id FROM public.users WHERE NOT active) SELECT id FROM posts_of",
        "SELECT count(*) FROM abandoned",
        1,
    ),
    ("above AS SELECT count(*) n FROM abandoned", "SELECT n FROM above", 1),
    (
        "totals AS WITH z AS /*MATERIALIZED*/ (SELECT period, count(*) n FROM posts GROUP BY period) TABLE z",
        "SELECT count(*) FROM totals WHERE extract(day FROM period) = 1 AND n <> 3",
        0,
    ),
    (
        "limited (p, n) AS SELECT * FROM (SELECT period, count(*) FROM posts GROUP BY period /*LIMIT ALL*/) z",
        "SELECT count(*) FROM limited WHERE extract(day FROM p) = 1 AND n <> 3",
        0,
    ),
];

async fn with_misread_views() -> World {
    let world = World::start(0, 3, 1).await;
    for sql in [
        "CREATE TABLE users (id int PRIMARY KEY, active bool)",
        "CREATE TABLE posts (id int PRIMARY KEY, author int, period interval)",
        "INSERT INTO users VALUES (1, true), (2, false)",
        "INSERT INTO posts VALUES (1, 1, '1 day'), (2, 2, '24 hours'), (3, 1, '1 day')",
    ] {
        world.query(sql).await;
    }
    for (view, ..) in MISREAD {
        world.query(&format!("CREATE VIEW {view}")).await;
    }
    let cluster = &world.nodes[0].cluster;
    let mut older = Arc::unwrap_or_clone(cluster.catalog());
    for name in older.views_in_order() {
        for piece in &mut Arc::make_mut(&mut older.views[&name]).sql.0 {
            if let tributary_schema::Piece::Text(text) = piece {
                *text = text.replace("/*", "").replace("*/", "");
            }
        }
    }
    cluster.swap_catalog(older.version, older).await.unwrap();
    for (_, query, right) in MISREAD {
        assert_ne!(world.number(query).await, right, "{query}");
    }
    world
}

async fn expect_mended_views(world: &World) {
    for (_, query, right) in MISREAD {
        assert_eq!(world.number(query).await, right, "{query}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_view_that_an_earlier_release_misread_is_right_once_a_node_has_started() {
    let mut world = with_misread_views().await;
    let mut versions = Vec::new();
    for _ in 0..2 {
        world.network.kill(world.nodes[0].host.address());
        world.nodes[0] = boot(&world.network, 0, &world.disks[0]).await;
        expect_mended_views(&world).await;
        versions.push(world.nodes[0].cluster.catalog().version);
    }
    assert_eq!(versions[0], versions[1], "the second start finds nothing to mend");
}

#[tokio::test(start_paused = true)]
async fn a_view_that_an_earlier_release_misread_is_right_once_it_is_restored() {
    let world = with_misread_views().await;
    let file = world.backup(None).await.unwrap();
    world.network.shut_down();
    let world = World::start(0, 3, 1).await;
    world.restore(&file, || {}).await.unwrap();
    expect_mended_views(&world).await;
}
