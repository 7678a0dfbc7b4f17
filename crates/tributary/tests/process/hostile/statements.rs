//! Statements that are meant to cost too much: huge, slow, deeply joined, or all three.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::raw::encode;

pub const SETUP: &[&str] = &[
    "CREATE TABLE many (k int, id int, s text, PRIMARY KEY (k, id))",
    "CREATE TABLE big (id int PRIMARY KEY, s text, a text[], j jsonb, n numeric, flag bool)",
    "INSERT INTO many SELECT g % 4, g, md5(g::text) FROM generate_series(1, 2000) g",
    "INSERT INTO many SELECT g % 4, g, md5(g::text) FROM generate_series(2001, 4000) g",
    "INSERT INTO big (id, s) SELECT g, repeat('a', 1 << (4 * g)) FROM generate_series(1, 5) g",
    "CREATE CACHE bodies AS SELECT s FROM big WHERE id = $1",
];

/// What one client sends at once, and how many `ReadyForQuery` messages that earns.
pub struct Attack {
    pub family: &'static str,
    pub bytes: Vec<u8>,
    pub replies: usize,
}

pub struct Generator {
    pub rng: StdRng,
    /// Makes the names of its tables and caches its own.
    pub client: usize,
    /// Sizes go up to their limits raised to this power.
    pub scale: f64,
}

type Family = (&'static str, fn(&mut Generator) -> Vec<String>);

pub const FAMILIES: &[Family] = &[
    ("expression", |g| vec![format!("SELECT {}", g.costly("'a'"))]),
    ("expression for each row", |g| vec![format!("SELECT count({}) FROM many", g.costly("s"))]),
    ("filter", |g| {
        let rows = g.pick(&["many WHERE true", "many WHERE k = 1", "big WHERE id IN (4, 5)"]);
        vec![format!("SELECT id FROM {rows} AND ({})::text = 'x'", g.costly("s"))]
    }),
    ("many expressions", |g| {
        let costly = g.costly("s");
        vec![format!("SELECT {} FROM big", g.list(1600, ", ", |_| costly.clone()))]
    }),
    ("join", |g| {
        let shown = g.pick(&["count(*)", "*", "DISTINCT t0.s, t1.s", "string_agg(t0.s, ',')"]);
        vec![format!("SELECT {shown} FROM {}", g.joins())]
    }),
    ("sort", |g| {
        let key = g.costly("t0.s");
        vec![format!("SELECT t0.id FROM {} ORDER BY ({key})::text, t1.id DESC", g.joins())]
    }),
    ("subqueries", |g| {
        let nest = |inner, n| {
            format!("(SELECT max(id + {inner}) FROM many m{n} WHERE id > m{}.id)", n + 1)
        };
        let depth = g.size(14);
        vec![format!("SELECT {} FROM many m{depth}", (0..depth).fold("1".into(), nest))]
    }),
    ("doubling", |g| {
        let shape = g.pick(&[
            "SELECT a.s || b.s AS s FROM # a, # b",
            "SELECT s || s AS s FROM #",
            "SELECT s FROM # UNION ALL SELECT s FROM #",
            "SELECT ARRAY[s]::text AS s FROM # WHERE s <> '' OR s > 'b'",
            "SELECT coalesce(lower(s), upper(s), s) AS s FROM #",
        ]);
        let depth = g.size(60);
        let steps = (1..=depth)
            .map(|n| format!(", w{n} AS ({})", shape.replace('#', &format!("w{}", n - 1))));
        let first = "WITH w0 AS (SELECT s FROM big WHERE id = $1)";
        g.maybe_cached(format!(
            "{first}{} SELECT length(s) FROM w{depth}",
            steps.collect::<String>()
        ))
    }),
    ("long text", |g| {
        let (start, joint, item, end) = g.pick(&[
            ("SELECT count(*) FROM many WHERE id IN (", ",", "#", ")"),
            ("SELECT count(*) FROM many WHERE ", " OR ", "s = '#'", ""),
            ("SELECT count(*) FROM many a, many b WHERE ", " AND ", "a.id + # = b.id", ""),
            ("SELECT count(*) FROM many WHERE (k, id) IN (", ",", "(1, #)", ")"),
            ("SELECT CASE id ", " ", "WHEN # THEN 1", " END FROM many"),
            ("SELECT count(*) FROM many GROUP BY ", ",", "id + #", ""),
            ("SELECT id FROM many ORDER BY ", ",", "id + #", ""),
            ("SELECT 0 + coalesce(", ",", "sum(id + #)", ") FROM many"),
            ("SELECT coalesce(", ",", "(SELECT #)", ")"),
            ("SELECT count(*) FROM ", ",", "many t#", ""),
            ("WITH ", ",", "w# AS (SELECT #)", " SELECT 1"),
            ("VALUES ", ",", "(#, 1e131000)", ""),
            ("SELECT ", ",", "#", " , ,"),
            ("", ";", "SELECT repeat('#', 200000)", ""),
            ("", ";", "SELECT #", ""),
        ]);
        vec![format!(
            "{start}{}{end}",
            g.list(300_000, joint, |n| item.replace('#', &n.to_string()))
        )]
    }),
    ("nesting", |g| {
        let (open, close) = g.pick(&[("(", ")"), ("lower(", ")"), ("(SELECT ", ")"), ("NOT ", "")]);
        let depth = g.size(100_000);
        vec![format!("SELECT {}NULL{}", open.repeat(depth), close.repeat(depth))]
    }),
    ("cached join", |g| {
        let shown = g.pick(&["count(*)", "t0.s, t1.s", "count(DISTINCT t0.s), max(t1.s)"]);
        let query = format!("SELECT {shown} FROM {} WHERE t0.k = $1", g.joins());
        g.cached(query)
    }),
    ("cached expression", |g| {
        let costly = g.costly("s");
        let shape = g.pick(&[
            "SELECT # FROM many WHERE k = $1",
            "SELECT id FROM many WHERE k = $1 AND (#)::text <> 'x'",
            "SELECT id FROM many WHERE k = $1 ORDER BY (#)::text LIMIT 3",
            "SELECT count(#) FROM many WHERE k = $1",
            "SELECT # FROM big WHERE id = $1 + 4",
        ]);
        g.cached(shape.replace('#', &costly))
    }),
    ("write by key", |g| {
        let (costly, id) = (g.costly("s"), g.size(5));
        let shape = g.pick(&[
            "UPDATE big SET flag = true WHERE id = @ AND (#)::text = 'x'",
            "UPDATE big SET flag = (#) IS NULL WHERE id = @",
            "UPDATE big SET flag = false WHERE id = @ RETURNING #",
            "INSERT INTO big VALUES (@) ON CONFLICT (id) DO UPDATE SET flag = (#) IS NULL",
            "UPDATE many SET s = s WHERE k = 1 AND (#)::text = 'x'",
            "DELETE FROM many WHERE (#)::text = 'x'",
        ]);
        let costly = if shape.starts_with("INSERT") { g.costly("big.s") } else { costly };
        vec![shape.replace('@', &id.to_string()).replace('#', &costly)]
    }),
    ("large row", |g| {
        let (id, copies) = (100 + g.client, g.list(1000, ",", |_| "s".into()));
        vec![
            format!("INSERT INTO big (id, s) VALUES ({id}, repeat('a', {}))", g.size(100 << 20)),
            format!("UPDATE big SET a = ARRAY[{copies}] WHERE id = {id}"),
            format!("UPDATE big SET flag = true WHERE id = {id} RETURNING {copies}"),
            format!("DELETE FROM big WHERE id = {id}"),
        ]
    }),
    ("large write", |g| {
        let (table, rows, width) = (g.table(), g.size(400_000), g.size(10_000));
        vec![
            format!("DROP TABLE IF EXISTS {table} CASCADE"),
            format!("CREATE TABLE {table} (id int PRIMARY KEY, s text)"),
            format!(
                "INSERT INTO {table} SELECT g, repeat('a', {width}) FROM generate_series(1, {rows}) g"
            ),
            format!("UPDATE {table} SET s = s || 'b'"),
            format!("TRUNCATE {table}"),
        ]
    }),
    ("definition", |g| {
        let (table, costly) = (g.table(), g.costly("s"));
        let change = match g.rng.random_range(0..5) {
            0 => format!("ALTER TABLE {table} ADD CHECK (({costly}) IS NOT NULL)"),
            1 => format!("ALTER TABLE {table} ADD d text DEFAULT ({})::text", g.costly("'a'")),
            2 => format!("ALTER TABLE {table} ALTER s TYPE text USING ({costly})::text"),
            3 => format!("CREATE VIEW {table}_view AS SELECT {costly} AS v FROM {table}"),
            _ => format!("ALTER TABLE {table} {}", g.list(2000, ",", |n| format!("ADD c{n} int"))),
        };
        vec![
            format!("DROP TABLE IF EXISTS {table} CASCADE"),
            format!("CREATE TABLE {table} (id int PRIMARY KEY, s text)"),
            format!("INSERT INTO {table} SELECT id, s FROM many WHERE id < 100"),
            change,
            format!("INSERT INTO {table} (id, s) VALUES (0, 'a')"),
            format!("SELECT * FROM {table}"),
        ]
    }),
    ("large results", |g| {
        let rows = format!("SELECT repeat('a', {}) FROM many", g.size(100_000));
        match g.rng.random_range(0..3) {
            0 => vec![format!("COPY ({rows}) TO STDOUT")],
            1 => vec![format!("DECLARE c CURSOR WITH HOLD FOR {rows}"), "FETCH ALL c".into()],
            _ => vec!["SELECT s FROM big WHERE id = 5".into(); g.size(300)],
        }
    }),
];

impl Generator {
    pub fn attack(&mut self, (family, make): Family) -> Attack {
        let statements = make(self);
        let is_extended = self.rng.random_bool(0.3);
        let message = |sql: &String| match is_extended && !sql.contains('|') {
            true => [encode(&format!("Run {sql}")), encode("Sync")].concat(),
            false => encode(&format!("Query {sql}")),
        };
        let bytes = statements.iter().map(message).collect::<Vec<_>>().concat();
        Attack { family, bytes, replies: statements.len() }
    }

    /// From 1 to `most`. Every magnitude comes up, and the larger ones more often.
    fn size(&mut self, most: usize) -> usize {
        (most as f64).powf(self.scale * self.rng.random::<f64>().sqrt()).round() as usize
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).unwrap()
    }

    fn list(&mut self, most: usize, joint: &str, item: impl Fn(usize) -> String) -> String {
        (0..self.size(most)).map(item).collect::<Vec<_>>().join(joint)
    }

    fn table(&self) -> String {
        format!("scratch{}", self.client)
    }

    fn joins(&mut self) -> String {
        let join = self.pick(&["JOIN", "LEFT JOIN"]);
        let column = self.pick(&["k", "k", "id", "s"]);
        let link = |n| format!(" {join} many t{n} ON t{n}.{column} = t{}.{column}", n - 1);
        format!("many t0{}", (1..=self.size(130)).map(link).collect::<String>())
    }

    fn maybe_cached(&mut self, query: String) -> Vec<String> {
        if self.rng.random() { self.cached(query) } else { vec![query.replace("$1", "1")] }
    }

    /// Fills a key, and then makes it take a change.
    fn cached(&mut self, query: String) -> Vec<String> {
        let (name, read) = (format!("cache{}", self.client), query.replace("$1", "1"));
        vec![
            format!("DROP CACHE IF EXISTS {name}"),
            format!("CREATE CACHE {name} AS {query}"),
            read.clone(),
            "UPDATE many SET s = md5(s) WHERE k = 1 AND id = 1".into(),
            read,
        ]
    }

    /// An expression over the text `input`. `#` stands for a long text, and `@` for a number.
    fn costly(&mut self, input: &str) -> String {
        let shape = self.pick(&[
            "# LIKE '%' || # || 'b'",
            "# ILIKE '%_' || # || 'b%'",
            "# ~ repeat('(a)', @ / 100)",
            "# ~ (repeat('a?', @ / 10000) || 'b')",
            "# ~* '(((a{99}){99}){99})+'",
            "regexp_replace(#, 'a*?', #, 'g')",
            "substring(# from '(.*)(.*)(.*)(.*)x')",
            "replace(#, 'a', #)",
            "translate(#, repeat('b', @), 'c')",
            "btrim(#, repeat('b', @) || 'a')",
            "lpad(#, @ * 9, 'é')",
            "md5(upper(reverse(initcap(# || #))))",
            "split_part(#, 'a', -@)",
            "string_to_array(#, NULL) @> string_to_array(# || 'b', NULL)",
            "array_to_string(string_to_array(#, 'a'), #)",
            "ARRAY[ARRAY[ARRAY[replace(#, 'a', '\"')]::text]::text]::text",
            "string_to_array(#, NULL)::char(9999999)[]",
            "('[' || replace(#, 'a', '1e9999,') || '1]')::text::jsonb",
            "jsonb_build_array(string_to_array(#, NULL)) @> jsonb_build_array(string_to_array('b' || #, NULL))",
            "(repeat('[', 190) || to_json(#)::text || repeat(']', 190))::jsonb",
            "sqrt(repeat('9', @ / 800)::numeric * length(#)) / 7 ^ 30000::numeric",
            "('{' || replace(#, 'a', '1e131000,') || '1}')::numeric[]",
            "to_char(timestamp '2020-01-01', replace(#, 'a', 'Month'))",
            "#::int",
            "#::interval",
            "#",
        ]);
        let mut filled = String::new();
        let mut chars = shape.chars().peekable();
        while let Some(c) = chars.next() {
            match c {
                '#' => filled += &format!("repeat({input} || 'a', {})", self.size(30 << 20)),
                '@' if chars.peek() != Some(&'>') => filled += &self.size(100 << 20).to_string(),
                c => filled.push(c),
            }
        }
        filled
    }
}
