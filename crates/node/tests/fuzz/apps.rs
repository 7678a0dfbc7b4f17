//! The reads that ORMs and hand-written apps lean on: JSON of rows, a page with its total, addresses
//! and enums. Each is compared uncached, cached, and after every write.

use crate::corners::{change, compare, compare_through, read, step};
use crate::script::{Role, Step};

const BLOG: &str = r#"
    CREATE TABLE users (id int PRIMARY KEY, name text, "a ""b""" numeric, seen timestamptz, prefs jsonb);
    CREATE TABLE posts (id int PRIMARY KEY, author int, title text, score float8, tags text[], doc json);
    CREATE TABLE notes (post int, body text);
    INSERT INTO users VALUES (1, E'Ann\n"é"\\', 1.50, '2024-01-02 03:04:05.6Z', '{"b": 1.0, "a": [null]}'),
        (2, NULL, NULL, NULL, NULL), (3, 'Cy', -0.001, 'infinity', 'null');
    INSERT INTO posts VALUES (1, 1, 'one', 1e20, '{a,NULL}', ' {"x":  1} '), (2, 1, 'two', 'NaN', '{}', '[]'),
        (3, 2, NULL, NULL, NULL, NULL), (4, 1, 'one', 0.5, NULL, '"s"'), (5, 9, 'lost', 2, '{z}', '1');
    INSERT INTO notes VALUES (1, 'first'), (3, NULL)"#;

fn compare_on_blog(queries: &[&str]) {
    let writes = [
        "INSERT INTO posts VALUES (0, 3, 'new', 7, '{n}', '{}'), (6, 1, NULL, -1, '{q}', 'true')",
        "UPDATE users SET name = 'Bo', prefs = '[1]' WHERE id = 2; UPDATE posts SET author = 2 WHERE id = 1",
        "DELETE FROM posts WHERE author = 1; DELETE FROM notes WHERE post = 1",
        "DELETE FROM posts",
        "INSERT INTO posts (id, author) VALUES (3, 1)",
    ];
    let queries: Vec<_> = queries.iter().map(|sql| sql.to_string()).collect();
    compare_through(BLOG, &queries, &writes.map(String::from), true);
}

#[test]
fn json_aggregates_are_written_as_postgres_writes_them() {
    compare_on_blog(&[
        "SELECT json_agg(title ORDER BY id), jsonb_agg(score ORDER BY id DESC) FROM posts WHERE author = 1",
        "SELECT json_agg(tags ORDER BY id), json_agg(doc ORDER BY id), jsonb_agg(doc ORDER BY id) FROM posts",
        "SELECT json_agg(DISTINCT title), jsonb_agg(DISTINCT score ORDER BY score DESC) FROM posts",
        "SELECT author, json_object_agg(id, doc ORDER BY id) FROM posts GROUP BY author ORDER BY author",
        "SELECT json_object_agg(title, tags ORDER BY id) FILTER (WHERE title IS NOT NULL),
            jsonb_object_agg(title, id ORDER BY id) FILTER (WHERE title IS NOT NULL) FROM posts",
        "SELECT json_object_agg(seen, prefs ORDER BY id), json_object_agg('k', 'v') FROM users WHERE id <> 2",
        "SELECT u.id, coalesce(json_agg(json_build_object('id', p.id, 'tags', p.tags) ORDER BY p.id)
            FILTER (WHERE p.id IS NOT NULL), '[]') FROM users u LEFT JOIN posts p ON p.author = u.id
            GROUP BY u.id ORDER BY u.id",
        "SELECT id, p.data FROM users u LEFT JOIN LATERAL (SELECT coalesce(json_agg(json_build_array(id, title)),
            '[]'::json) AS data FROM (SELECT * FROM posts WHERE author = u.id ORDER BY id DESC LIMIT 2) p) p ON true
            ORDER BY id",
    ]);
}

#[test]
fn a_member_of_a_document_is_a_key() {
    compare_on_blog(&[
        "SELECT id FROM users WHERE prefs ->> 'b' = '1.0' OR prefs ->> 0 = '1' ORDER BY id",
        "SELECT prefs ->> 0, prefs -> 'a' ->> 0, count(*) FROM users GROUP BY 1, 2 ORDER BY 1, 2",
        "SELECT id, prefs -> 'a' FROM users ORDER BY prefs ->> 'b', prefs ->> -1, id LIMIT 2",
        "SELECT p.id, u.id FROM posts p JOIN users u ON u.prefs ->> 0 = p.id::text WHERE p.id = 1",
    ]);
}

#[test]
fn whole_rows_become_json() {
    compare_on_blog(&[
        "SELECT row_to_json(u), to_jsonb(u.*), json_build_object('user', u) FROM users u ORDER BY id",
        "SELECT json_agg(p), jsonb_agg(p), count(p) FROM (SELECT id, title, id + 1, tags FROM posts ORDER BY id) p",
        "SELECT array_to_json(array_agg(p ORDER BY id)), array_to_json(array_agg(row_to_json(p) ORDER BY id)) FROM posts p",
        "SELECT row_to_json(ROW(id, (name, 'x'), u)), to_json((id, NULL)) FROM users u ORDER BY id",
        "SELECT row_to_json(r) FROM (SELECT id, (SELECT json_agg(p) FROM (SELECT id, doc FROM posts
            WHERE author = users.id ORDER BY id) p) AS posts FROM users ORDER BY id) r",
        "SELECT row_to_json(r) FROM (SELECT id, name FROM users WHERE id = 1) r (key)",
        // A row of nulls is not a missing row.
        "SELECT row_to_json(u), json_agg(p ORDER BY p.id), count(p.*) FROM users u LEFT JOIN posts p ON p.author = u.id
            GROUP BY u.id ORDER BY u.id",
        "SELECT id, to_json(n) FROM posts LEFT JOIN notes n ON post = id ORDER BY id",
        "SELECT id, row_to_json(a) FROM posts p LEFT JOIN LATERAL (SELECT name FROM users WHERE id = p.author) a
            ON true ORDER BY id",
        "WITH a AS (SELECT name, id AS k FROM users) SELECT to_json(a), (SELECT to_json(p)) FROM a
            FULL JOIN (SELECT id, author FROM posts) p ON author = k ORDER BY k, p.id",
        "SELECT to_json(a), to_json(n) FROM (SELECT id, title FROM posts) a LEFT JOIN (SELECT * FROM notes) n
            ON post = a.id RIGHT JOIN users u ON u.id = a.id ORDER BY u.id",
    ]);
}

#[test]
fn a_page_comes_with_its_total() {
    compare_on_blog(&[
        "SELECT id, count(*) OVER () FROM posts WHERE author = 1 ORDER BY id DESC LIMIT 2",
        "SELECT *, count(1) OVER () AS total, count(*) OVER () - id FROM posts ORDER BY id LIMIT 2 OFFSET 1",
        "SELECT author, count(*), count(*) OVER () FROM posts GROUP BY author HAVING count(*) < 3 ORDER BY 1",
        "SELECT DISTINCT author, count(*) OVER () FROM posts ORDER BY author",
        "SELECT unnest(tags), count(*) OVER () FROM posts ORDER BY 1",
        "SELECT p.id, name, count(*) OVER () FROM posts p JOIN users u ON u.id = author
            WHERE EXISTS (SELECT FROM notes WHERE post = p.id) ORDER BY count(*) OVER (), p.id LIMIT 1",
        "SELECT id, (SELECT count(*) OVER () FROM posts WHERE author = u.id LIMIT 1) FROM users u ORDER BY id",
        "SELECT u.id, p.* FROM users u, LATERAL (SELECT id, count(*) OVER () FROM posts WHERE author = u.id
            ORDER BY id LIMIT 1) p ORDER BY 1",
        "SELECT count(*) OVER (), max(id) FROM posts",
    ]);
}

#[test]
fn addresses_are_keys_and_sort_by_network() {
    let setup = "CREATE TABLE visits (ip inet PRIMARY KEY, via inet, hops inet[]);
        INSERT INTO visits VALUES ('10.1.2.3', '::1', '{10.0.0.1/8,::2}'), ('10.1.2.3/8', '9.0.0.1', NULL),
            ('10.0.0.0/16', NULL, '{}'), ('::ffff:1.2.3.4', '10.0.0.1', NULL), ('9.9.9.9', '9.0.0.1', NULL)";
    let queries = [
        "SELECT *, ip::text, host(ip), to_json(visits) FROM visits ORDER BY 1",
        "SELECT ip FROM visits WHERE via = '9.0.0.1' ORDER BY ip DESC LIMIT 1",
        "SELECT ip FROM visits WHERE ip IN ('10.1.2.3', '10.1.2.4') OR ip <<= '10.0.0.0/16' ORDER BY 1",
        "SELECT via, min(ip), max(ip) FROM visits WHERE ip > '9.9.9.9' GROUP BY via ORDER BY via",
    ];
    let writes = [
        "INSERT INTO visits VALUES ('10.0.7.7', '9.0.0.1/32')",
        "INSERT INTO visits VALUES ('10.1.2.3/32')",
        "UPDATE visits SET ip = '10.1.2.4' WHERE ip = '9.9.9.9'",
    ];
    compare_through(setup, &queries.map(String::from), &writes.map(String::from), true);
}

const MOODS: &str = r#"CREATE TYPE mood AS ENUM ('sad', 'so so', 'glad'); CREATE TYPE "Size" AS ENUM ('s', 'l');
    CREATE TABLE days (id int PRIMARY KEY, m mood DEFAULT 'so so' CHECK (m <> 'sad' OR id > 0), past mood[], note text);
    CREATE TABLE advice (m mood PRIMARY KEY, size "Size" UNIQUE); CREATE INDEX ON days (m);
    INSERT INTO days VALUES (1, 'glad', '{sad,"so so"}', 'sad'), (2, 'sad', '{}', 'glad'), (3, DEFAULT, NULL, NULL), (4, NULL, '{NULL}', NULL);
    INSERT INTO advice VALUES ('sad', 'l'), ('glad', 's')"#;

/// Each system numbers its own types, so no result has an enum itself.
#[test]
fn enums_sort_as_they_were_declared() {
    let queries = [
        "SELECT id, m::text, past::text, to_json(days) FROM days ORDER BY days.m, id",
        "SELECT id FROM days WHERE m > 'sad' ORDER BY m DESC, id LIMIT 2",
        "SELECT id FROM days WHERE m IN ('sad', 'glad') OR 'so so' = ANY(past) ORDER BY id",
        "SELECT min(m)::text, max(m) || '!', json_agg(DISTINCT m), array_agg(m ORDER BY m)::text FROM days",
        "SELECT to_json(m), count(*) FROM days GROUP BY m ORDER BY m",
        "SELECT id, to_json(size) FROM days JOIN advice USING (m) ORDER BY size, id",
        "SELECT id, greatest(m, 'so so')::text, coalesce(m, 'sad') < 'glad'::mood FROM days ORDER BY id",
        "SELECT id FROM days WHERE note::mood < m ORDER BY id",
    ];
    let writes = [
        "ALTER TYPE mood ADD VALUE 'low' AFTER 'sad'",
        "ALTER TYPE mood ADD VALUE 'awful' BEFORE 'sad'; ALTER TYPE mood ADD VALUE IF NOT EXISTS 'elated'",
        "INSERT INTO days (id, m, note) VALUES (5, 'low', 'awful'), (6, 'awful', 'low'), (7, 'elated', 'elated')",
        "UPDATE days SET m = note::mood WHERE id < 3; INSERT INTO advice VALUES ('low')",
        "INSERT INTO days VALUES (8, 'angry')",
        "INSERT INTO days VALUES (-1, 'sad')",
        "INSERT INTO advice VALUES ('sad')",
        "UPDATE days SET m = note",
        "DELETE FROM days WHERE m = note",
        "DELETE FROM advice WHERE m = size",
        "ALTER TYPE mood ADD VALUE 'sad'",
        "ALTER TYPE mood ADD VALUE 'x' BEFORE 'y'",
        "CREATE TYPE mood AS ENUM ()",
        "CREATE TYPE twice AS ENUM ('a', 'a')",
        "DROP TYPE mood",
        "CREATE TABLE mood (a int)",
        "ALTER TABLE days ADD next mood NOT NULL DEFAULT 'low'",
    ];
    compare_through(MOODS, &queries.map(String::from), &writes.map(String::from), true);
}

#[test]
fn enums_are_parameters_and_are_in_the_catalogs() {
    let by_mood = "SELECT id FROM days WHERE m = ANY($1) AND m >= $2 ORDER BY id";
    let with =
        |args: [&str; 2]| Step { args: args.map(|it| Some(it.into())).into(), ..read(by_mood) };
    compare(vec![
        change(MOODS),
        with(["{sad,glad}", "so so"]),
        step(Role::Manage, &format!("CREATE CACHE by_mood AS {by_mood}"), false),
        with(["{sad,glad}", "sad"]),
        change("ALTER TYPE mood ADD VALUE 'low' BEFORE 'so so'"),
        change("UPDATE days SET m = 'low' WHERE id = 3"),
        with(["{sad,low,glad}", "low"]),
        step(Role::Explain, &format!("EXPLAIN {by_mood}"), false),
        read("SELECT enumlabel, enumsortorder FROM pg_enum WHERE enumtypid = 'mood'::regtype ORDER BY 2"),
        read(
            "SELECT typname, typtype, typcategory, format_type(atttypid, atttypmod) FROM pg_attribute
                JOIN pg_type t ON t.oid = atttypid WHERE attrelid IN ('days'::regclass, 'advice'::regclass)
                AND attnum > 0 ORDER BY 1",
        ),
        read(
            "SELECT data_type::text, udt_name::text FROM information_schema.columns
                WHERE table_name = 'days' ORDER BY ordinal_position",
        ),
        change("BEGIN; CREATE TYPE gone AS ENUM ('a'); CREATE TABLE g (a gone); INSERT INTO g VALUES ('a'); ROLLBACK"),
        change("DROP TYPE gone"),
        change(r#"DROP TABLE advice; DROP TYPE IF EXISTS gone, "Size""#),
        read("SELECT count(*) FROM pg_enum"),
    ]);
}
