//! Queries that compare with the time, over a forum whose clock moves on between reads.
//!
//! Rows' times are the moments of reads, give or take a period and a microsecond. So they keep crossing bounds, and
//! often lie exactly on one.
//!
//! Invariant: time never goes back, and each query is one that has to be accepted as a cache.

use crate::dice::Dice;
use crate::script::{QUERIES, Role, Script, Step};

const SECOND: i64 = 1_000_000;
const HOUR: i64 = 3600 * SECOND;
/// 2024-03-30 21:00 UTC. Within hours a month ago runs backwards, and summer time begins in Berlin.
const START: i64 = 1_711_832_400 * SECOND;
const READS_PER_WAVE: usize = 14;
const WAVES: usize = 4;
const TICK: i64 = 60 * SECOND;

const TABLES: [&str; 2] = [
    "CREATE TABLE posts (id int PRIMARY KEY, board int, score int, price numeric, at timestamptz, until timestamp, unix bigint)",
    "CREATE TABLE votes (post int, voter int, weight int, at timestamptz, PRIMARY KEY (post, voter))",
];

/// `$2` is the app's own clock.
const BOUNDS: &[&str] = &[
    "now()",
    "now()",
    "now() - interval '10 s'",
    "now() - interval '1 hour'",
    "now() - interval '1 hour'",
    "CURRENT_TIMESTAMP - interval '1 month'",
    "now() - $1 * interval '10 s'",
    "LOCALTIMESTAMP",
    "now() AT TIME ZONE 'Europe/Berlin'",
    "CURRENT_DATE",
    "date_trunc('hour', now())",
    "$2::timestamptz",
    "$2::timestamptz - interval '1 hour'",
];

/// `#` is a time of the row's, and each `~` a comparison with a bound.
const TESTS: &[&str] = &[
    "# ~",
    "# ~",
    "# ~",
    "# ~ AND # ~",
    "(# IS NULL OR # ~)",
    "NOT (# ~ AND # ~)",
    "coalesce(# ~, true)",
    "# + interval '10 s' ~",
    "# BETWEEN now() - interval '1 hour' AND now()",
    "now() > #",
];
const UNIX_TESTS: &[&str] = &[
    "p.unix > extract(epoch FROM now()) - 3600",
    "p.unix <= extract(epoch FROM now())::bigint",
    "p.unix >= date_part('epoch', now())",
];

const TOTALS: &[&str] = &[
    "count(v.voter)",
    "sum(v.weight)",
    "avg(v.weight)",
    "max(v.at)",
    "min(v.weight)",
    "count(DISTINCT v.voter)",
    "sum(DISTINCT v.weight)",
];

/// `{p}` and `{v}` test a post and a vote, `{t}` is a total of votes, and `{l}` a limit.
const SHAPES: &[&str] = &[
    "SELECT id, at FROM posts p WHERE id = $1 AND {p} ORDER BY 1 {l}",
    "SELECT id, score FROM posts p WHERE board = $1 AND {p} ORDER BY score DESC, id {l}",
    "SELECT id, price FROM posts p WHERE id <> $1 AND {p} ORDER BY score DESC, id {l}",
    "SELECT id, at FROM posts p WHERE board = $1 AND {p} ORDER BY at DESC, id {l}",
    "SELECT id FROM posts p WHERE board IN ($1, 2) AND {p} ORDER BY at, id {l}",
    "SELECT id, {p} FROM posts p WHERE board = $1 ORDER BY id {l}",
    "SELECT id FROM posts p WHERE board = $1 ORDER BY {p}, id {l}",
    "SELECT id, count(*) OVER () FROM posts p WHERE board = $1 AND {p} ORDER BY id {l}",
    "SELECT count(*), sum(price), avg(score), max(at) FROM posts p WHERE board = $1 AND {p}",
    "SELECT count(*), count(*) FILTER (WHERE {p}), bool_or({p}) FROM posts p WHERE board = $1",
    "SELECT sum(CASE WHEN {p} THEN score ELSE -1 END) FROM posts p WHERE board = $1",
    "SELECT array_agg(id ORDER BY score, id), sum(score::float8) FROM posts p WHERE board = $1 AND {p}",
    "SELECT json_agg(j) FROM (SELECT id, price FROM posts p WHERE board = $1 AND {p} ORDER BY id DESC) j",
    "SELECT DISTINCT score FROM posts p WHERE board = $1 AND {p} ORDER BY 1 {l}",
    "SELECT date_trunc('hour', at), count(*) FROM posts p WHERE board = $1 AND {p} GROUP BY 1 ORDER BY 1 {l}",
    "SELECT post, {t} FROM votes v WHERE voter <> $1 AND {v} GROUP BY 1 HAVING count(*) <> 2 ORDER BY 2 DESC, 1 {l}",
    "SELECT voter FROM votes v WHERE post <> $1 GROUP BY 1 HAVING max(at) > now() ORDER BY 1 {l}",
    "SELECT id, voter FROM posts p JOIN votes v ON post = id AND {v} WHERE board = $1 AND {p} ORDER BY 1, 2 {l}",
    "SELECT id, {t} FROM posts p LEFT JOIN votes v ON post = id WHERE board = $1 AND {p} GROUP BY id ORDER BY 2 DESC, 1 {l}",
    "SELECT id, {t}, {t} FROM posts p LEFT JOIN votes v ON post = id AND {v} WHERE board = $1 GROUP BY id ORDER BY 1 {l}",
    "SELECT id, weight FROM posts p LEFT JOIN votes v ON post = id AND voter = 1 AND {v} WHERE board = $1 ORDER BY 1 {l}",
    "SELECT id, n FROM posts p LEFT JOIN (SELECT post, {t} n FROM votes v WHERE {v} GROUP BY 1) t ON post = id \
     WHERE board = $1 ORDER BY n, id {l}",
    "SELECT id, (SELECT {t} FROM votes v WHERE post = id AND {v}) FROM posts p WHERE board = $1 AND {p} ORDER BY 1 {l}",
    "SELECT id, (SELECT {t} FROM votes v WHERE post = id) FROM posts p WHERE board = $1 AND {p} ORDER BY 1 {l}",
    "SELECT id FROM posts p WHERE board = $1 AND NOT EXISTS (SELECT FROM votes v WHERE post = id AND {v}) ORDER BY 1 {l}",
    "SELECT id FROM posts p WHERE id IN (SELECT post FROM votes v WHERE voter = $1 AND {v}) ORDER BY 1 {l}",
    "SELECT EXISTS (SELECT 1 FROM votes v WHERE voter = $1 AND {v} LIMIT 1)",
    "SELECT id FROM (SELECT * FROM posts WHERE board = $1 ORDER BY id LIMIT 9) p WHERE {p} ORDER BY 1 {l}",
];
/// It needs a tick.
const DECAYING: &str = "SELECT id, now() - at FROM posts p WHERE board = $1 AND {p} \
     AND at NOT IN ('infinity', '-infinity') ORDER BY score / (abs(extract(epoch FROM now() - at)) + 60) DESC, id {l}";

pub fn literal(unix_micros: i64) -> String {
    format!("(timestamptz '1970-01-01 00:00+00' + interval '{unix_micros} microseconds')")
}

/// `sql` as PostgreSQL has to be asked it, since its own clock cannot be set.
pub fn as_of(sql: &str, unix_micros: i64) -> String {
    let now = literal(unix_micros);
    let calls = [
        ("now()", ""),
        ("CURRENT_TIMESTAMP", ""),
        ("CURRENT_DATE", "::date"),
        ("LOCALTIMESTAMP", "::timestamp"),
    ];
    calls.iter().fold(sql.into(), |sql, (call, cast)| sql.replace(call, &format!("{now}{cast}")))
}

struct Author {
    dice: Dice,
    script: Script,
    /// When each round of reads is made.
    moments: Vec<i64>,
}

pub fn generate(mut dice: Dice, script: Script) -> Script {
    let mut now = START + dice.below(SECOND as usize) as i64;
    let next = |_| {
        now += dice.pick(&[0, 1, 1000, SECOND, 3 * SECOND, 10 * SECOND, 77 * SECOND, HOUR]);
        now
    };
    let moments = (0..WAVES * READS_PER_WAVE).map(next).collect();
    let mut author = Author { dice, script, moments };
    TABLES.into_iter().for_each(|sql| author.push(Role::Change, sql.into(), None));
    (0..WAVES).for_each(|wave| author.wave(wave));
    author.script
}

impl Author {
    fn push(&mut self, role: Role, sql: String, query: Option<usize>) {
        self.script.push(&mut self.dice, role, sql, query);
    }

    fn fill(&mut self, text: &str, blank: &str, with: fn(&mut Self) -> String) -> String {
        let mut parts = text.split(blank);
        let first = parts.next().unwrap_or_default().to_owned();
        parts.fold(first, |text, part| text + with(self).as_str() + part)
    }

    fn test(&mut self, time: &str) -> String {
        let test = self.dice.pick(TESTS).replace('#', time);
        self.fill(&test, "~", |it| {
            format!("{} {}", it.dice.pick(&["<", "<=", ">", ">", ">="]), it.dice.pick(BOUNDS))
        })
    }

    fn query(&mut self, shape: &str) -> String {
        let sql = self.fill(shape, "{p}", |it| match it.dice.below(10) {
            0 => it.dice.pick(UNIX_TESTS).into(),
            1..3 => it.test("p.until"),
            _ => it.test("p.at"),
        });
        let sql = self.fill(&sql, "{v}", |it| it.test("v.at"));
        let sql = self.fill(&sql, "{t}", |it| it.dice.pick(TOTALS).into());
        self.fill(&sql, "{l}", |it| {
            it.dice.pick(&["", "LIMIT 1", "LIMIT 3", "LIMIT 2 OFFSET 2", "OFFSET 1"]).into()
        })
    }

    fn wave(&mut self, wave: usize) {
        let (first, each) = (wave * READS_PER_WAVE, QUERIES / WAVES);
        let mut queries = Vec::new();
        for query in wave * each..(wave + 1) * each {
            let has_tick = self.dice.percent(6);
            let shape = if has_tick { DECAYING } else { self.dice.pick(SHAPES) };
            let (sql, with) =
                (self.query(shape), if has_tick { "WITH (clock_tick = '1 min')" } else { "" });
            self.push(Role::Manage, format!("CREATE CACHE q{query} {with} AS {sql}"), Some(query));
            queries.push((query, sql, has_tick));
        }
        self.insert(first, 60);
        for round in first..first + READS_PER_WAVE {
            queries.iter().for_each(|query| self.read(query, self.moments[round]));
            self.disturb(round);
            if self.dice.percent(30) {
                let (query, ..) = self.dice.pick(&queries);
                self.push(Role::Manage, format!("EVICT CACHE q{query}"), Some(query));
            }
        }
        for (query, sql, _) in queries {
            self.push(Role::Explain, format!("EXPLAIN {sql}"), Some(query));
            self.push(Role::Manage, format!("DROP CACHE q{query}"), Some(query));
        }
    }

    fn read(&mut self, (query, sql, has_tick): &(usize, String, bool), now: i64) {
        let (seconds, micros) = ((now - START) / SECOND + 21 * 3600, now % SECOND);
        let day = ["03-30", "03-31", "04-01", "04-02"][seconds as usize / 86_400];
        let clock = format!(
            "2024-{day} {}:{}:{}.{micros:06}+00",
            seconds / 3600 % 24,
            seconds / 60 % 60,
            seconds % 60
        );
        for key in 0..2 {
            let args =
                [key.to_string()].into_iter().chain(sql.contains("$2").then(|| clock.clone()));
            self.script.steps.push(Step {
                role: Role::Read { is_ordered: true },
                sql: sql.clone(),
                args: args.map(Some).collect(),
                is_binary: self.dice.percent(50),
                node: (query + key) % self.script.nodes,
                query: Some(*query),
                now: Some([now, if *has_tick { now - now % TICK } else { now }]),
            });
        }
    }

    /// A time that a bound reaches within a few rounds of this one.
    fn time(&mut self, round: usize) -> i64 {
        let round = (round + self.dice.below(12)).saturating_sub(2).min(self.moments.len() - 1);
        let period =
            self.dice.pick(&[0, 0, 10 * SECOND, HOUR, HOUR, -HOUR, 30 * 24 * HOUR, 31 * 24 * HOUR]);
        self.moments[round] - period + self.dice.pick(&[0, 0, 1, -1, 400_000])
    }

    fn stamp(&mut self, round: usize) -> String {
        match self.dice.percent(90) {
            true => literal(self.time(round)),
            false => self.dice.pick(&["NULL", "NULL", "'infinity'", "'-infinity'"]).into(),
        }
    }

    fn insert(&mut self, round: usize, rows: usize) {
        let (mut posts, mut votes) = (Vec::new(), Vec::new());
        for _ in 0..rows {
            let [id, board, score, post, voter] = [120, 3, 6, 30, 5].map(|it| self.dice.below(it));
            let [at, until, voted] = [(); 3].map(|()| self.stamp(round));
            let (price, unix) =
                (self.dice.pick(&["1", "1.50", "1.5", "NULL"]), self.time(round) / SECOND);
            posts.push(format!("({id}, {board}, {score}, {price}, {at}, {until}, {unix})"));
            votes.push(format!("({post}, {voter}, nullif({score}, 5), {voted})"));
        }
        for (table, rows) in [("posts", posts), ("votes", votes)] {
            let sql =
                format!("INSERT INTO {table} VALUES {} ON CONFLICT DO NOTHING", rows.join(", "));
            self.push(Role::Change, sql, None);
        }
    }

    fn disturb(&mut self, round: usize) {
        for _ in 0..self.dice.below(4) {
            let (some, time) = (self.dice.below(15), self.stamp(round));
            let sql = match self.dice.below(7) {
                0 => format!("UPDATE posts SET at = {time} WHERE id % 15 = {some}"),
                1 => format!(
                    "UPDATE posts SET score = (score + 2) % 6, until = {time} WHERE id % 15 = {some}"
                ),
                2 => format!("UPDATE votes SET at = {time} WHERE (post + voter) % 15 = {some}"),
                3 => format!("DELETE FROM posts WHERE id % 15 = {some}"),
                4 => format!("DELETE FROM votes WHERE (post + voter) % 15 = {some}"),
                _ => return self.insert(round, 6),
            };
            self.push(Role::Change, sql, None);
        }
    }
}
