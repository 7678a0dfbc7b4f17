//! The reads that ORMs and hand-written apps lean on: JSON of rows, a page with its total, and
//! addresses. Each is compared uncached, cached, and after every write.

use crate::corners::compare_through;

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
        "SELECT *, ip::text, host(ip), to_json(visits) FROM visits ORDER BY ip",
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
