//! Random nests of joins, subqueries and grouping, compared with PostgreSQL. They exercise what is
//! hard to get right by hand: which row a reference means once a rewrite has moved it.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::oracle::Oracle;

pub const SETUP: &[&str] = &[
    "CREATE TABLE p (a int PRIMARY KEY, b int)",
    "CREATE TABLE q (a int, b int)",
    "INSERT INTO p VALUES (1, 2), (2, NULL), (3, 2)",
    "INSERT INTO q VALUES (1, 1), (1, 3), (NULL, 2), (4, NULL)",
];

/// Every relation has the two integer columns `a` and `b`.
struct Generator {
    random: StdRng,
    aliases: usize,
}

fn joined(first: &[String], second: &[String]) -> Vec<String> {
    [first, second].concat()
}

impl Generator {
    fn roll(&mut self, sides: usize) -> usize {
        self.random.random_range(0..sides)
    }

    fn pick<'a>(&mut self, options: &[&'a str]) -> &'a str {
        options.choose(&mut self.random).unwrap()
    }

    fn value(&mut self, visible: &[String], depth: usize) -> String {
        match self.roll(if depth == 0 { 6 } else { 10 }) {
            0..=4 if !visible.is_empty() => visible.choose(&mut self.random).unwrap().clone(),
            0..=5 => format!("({} + 1)", self.roll(3)),
            6 => format!("({} + {})", self.value(visible, depth - 1), self.value(visible, 0)),
            7 => {
                let condition = self.condition(visible, depth - 1);
                format!(
                    "CASE WHEN {condition} THEN {} ELSE {} END",
                    self.value(visible, 0),
                    self.value(visible, 0)
                )
            }
            _ => format!(
                "(SELECT {}(a) FROM ({}) s)",
                self.pick(&["min", "max"]),
                self.query(visible, depth - 1)
            ),
        }
    }

    fn condition(&mut self, visible: &[String], depth: usize) -> String {
        let (x, y) = (self.value(visible, depth.saturating_sub(1)), self.value(visible, 0));
        let (operator, not) =
            (self.pick(&["=", "<>", "<", "<=", ">", ">="]), self.pick(&["", "NOT "]));
        match self.roll(if depth == 0 { 5 } else { 11 }) {
            0..=2 => format!("{x} {operator} {y}"),
            3 => format!(
                "({x}, {y}) {operator} ({}, {})",
                self.value(visible, 0),
                self.value(visible, 0)
            ),
            4 => format!("{x} {not}IN ({y}, 2)"),
            5 | 6 => {
                let connective = self.pick(&["AND", "OR"]);
                format!(
                    "{not}({} {connective} {})",
                    self.condition(visible, depth - 1),
                    self.condition(visible, depth - 1)
                )
            }
            7 => format!("{not}EXISTS ({})", self.query(visible, depth - 1)),
            8 => format!("({x}, {y}) {not}IN ({})", self.query(visible, depth - 1)),
            _ => {
                let quantifier = self.pick(&["ANY", "ALL"]);
                format!(
                    "{x} {operator} {quantifier} (SELECT b FROM ({}) s)",
                    self.query(visible, depth - 1)
                )
            }
        }
    }

    /// An item of `FROM`, and its columns. A lateral one may also read `earlier`.
    fn relation(
        &mut self,
        outer: &[String],
        earlier: &[String],
        depth: usize,
    ) -> (String, Vec<String>) {
        self.aliases += 1;
        let alias = format!("t{}", self.aliases);
        let source = match self.roll(if depth == 0 { 1 } else { 8 }) {
            0 | 1 => self.pick(&["p", "q"]).to_owned(),
            2 => format!("({})", self.query(outer, depth - 1)),
            3 => format!("LATERAL ({})", self.query(&joined(outer, earlier), depth - 1)),
            _ => return self.join(outer, earlier, depth - 1),
        };
        (format!("{source} {alias}"), vec![format!("{alias}.a"), format!("{alias}.b")])
    }

    fn join(
        &mut self,
        outer: &[String],
        earlier: &[String],
        depth: usize,
    ) -> (String, Vec<String>) {
        let kind = self.pick(&["INNER", "LEFT", "LEFT", "RIGHT", "FULL"]);
        let earlier = if kind == "FULL" { &[] } else { earlier };
        let outer = if kind == "FULL" { &[] } else { outer };
        let (left, first) = self.relation(outer, earlier, depth);
        let may_read_left = matches!(kind, "INNER" | "LEFT");
        let (right, second) =
            self.relation(outer, &joined(earlier, if may_read_left { &first } else { &[] }), depth);
        let columns = joined(&first, &second);
        // PostgreSQL runs a full join only on an equality.
        let on = match kind {
            "FULL" => format!("{} = {}", first[self.roll(2)], second[self.roll(2)]),
            _ => self.condition(&joined(outer, &columns), depth),
        };
        (format!("({left} {kind} JOIN {right} ON {on})"), columns)
    }

    fn query(&mut self, outer: &[String], depth: usize) -> String {
        match self.roll(if depth == 0 { 6 } else { 9 }) {
            0..=5 => self.select(outer, depth),
            6 => {
                let operation = self.pick(&["UNION", "UNION ALL", "INTERSECT", "EXCEPT"]);
                format!(
                    "({}) {operation} ({})",
                    self.query(outer, depth - 1),
                    self.query(outer, depth - 1)
                )
            }
            7 => format!(
                "SELECT * FROM ({}) s ORDER BY a DESC, b LIMIT 2",
                self.query(outer, depth - 1)
            ),
            _ => format!(
                "WITH w AS ({}) SELECT a, (SELECT max(b) FROM w WHERE w.a <= v.a) AS b FROM w v",
                self.query(outer, depth - 1)
            ),
        }
    }

    fn select(&mut self, outer: &[String], depth: usize) -> String {
        let (mut from, mut own) = self.relation(outer, &[], depth);
        if self.roll(5) == 0 {
            let (next, columns) = self.relation(outer, &own, depth.min(1));
            (from, own) = (format!("{from}, {next}"), joined(&own, &columns));
        }
        let visible = joined(outer, &own);
        if self.roll(3) > 0 {
            from += &format!(" WHERE {}", self.condition(&visible, depth));
        }
        let distinct = self.pick(&["", "", "DISTINCT"]);
        if self.roll(4) > 0 {
            return format!(
                "SELECT {distinct} {} AS a, {} AS b FROM {from}",
                self.value(&visible, depth),
                self.value(&visible, 0)
            );
        }
        let group = own[self.roll(2)].clone();
        let grouped = joined(outer, std::slice::from_ref(&group));
        let (a, argument) = (self.value(&grouped, depth), self.value(&visible, depth));
        let having = format!(
            "count(*)::int IN (SELECT a FROM ({}) s) OR {}",
            self.query(&grouped, 0),
            self.condition(&grouped, depth)
        );
        format!(
            "SELECT {a} AS a, max({} + {argument}) AS b FROM {from} GROUP BY {group} HAVING {having}",
            own[0]
        )
    }
}

pub fn query(seed: u64) -> String {
    let mut generator = Generator { random: StdRng::seed_from_u64(seed), aliases: 0 };
    generator.query(&[], 1 + seed as usize % 2)
}

#[tokio::test]
async fn random_queries_agree_with_postgres() {
    let count = std::env::var("SQL_SEEDS").map_or(1500, |count| count.parse().unwrap());
    let mut oracle = Oracle::start().await;
    for sql in SETUP {
        oracle.compare(sql).await;
    }
    let mut answered = 0;
    for seed in 0..count {
        let sql = query(seed);
        answered += u64::from(oracle.compare(&sql).await);
    }
    oracle.finish();
    assert!(answered > count / 2, "only {answered} of {count} queries had rows");
}
