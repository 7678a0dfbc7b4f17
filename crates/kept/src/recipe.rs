//! How results of one shape are filled: the *scout*, a query that finds what a result will depend on.
//!
//! It runs before the client's query, and after a snapshot has been taken. If no commit beyond that
//! snapshot has one of the signs that the scout leads to, both read the same rows as they would have in
//! it. So they need not share a snapshot, and may run in the client's own transaction.
//!
//! Invariant: a scout names nothing outside `pg_catalog` but tables, which it names with their schemas.

use std::collections::BTreeSet;
use std::ops::Range;

use tributary_follow::{Follow, Sign};
use tributary_upstream::{Rows, identifier, literal};
use tributary_value::SqlResult;

use crate::census::Census;
use crate::clerk;
use crate::facts::Facts;
use crate::pins::{Boundary, Pin, Place, Scans, Values};
use crate::steps::{Ground, MAX_ROWS, Step, sources};
use crate::tree::Node;

/// A step that would have more, as over many partitions, depends on its whole tables.
const MAX_SIGNS: usize = 4 * MAX_ROWS;
/// Days begin, and clocks are put forward or back, only at a multiple of this many seconds. Between
/// two, the date stands still, and `now()` less a month or a day runs evenly.
const QUARTER_HOUR: f64 = 900.0;
const UNTIMED: &str = "it does more with now() than compare it with a column";

/// A query's tree, and what is in it.
pub struct Study<'t> {
    query: Node<'t>,
    census: Census,
}

pub struct Recipe {
    /// Empty if there is nothing to find. It takes the query's parameters.
    pub scout: String,
    /// Whether that reads any table.
    pub scouts_tables: bool,
    /// All whose definitions matter.
    pub relations: Vec<u32>,
    /// Whether some are beneath others, so that the query's values decide which it locks.
    pub has_partitions: bool,
    /// Whether a constant or a parameter is of a type that is not built in, such as an enum.
    pub may_be_given_labels: bool,
    /// The application's own that the query reads, whose values are part of a result's key.
    pub settings: Vec<String>,
    /// Whether the role that it was studied for may run it. Parsing asks for no right.
    pub is_permitted: bool,
    /// Whether all its tables had keys. The watchlist refuses one that has none, and notices when it gets one.
    pub is_keyed: bool,
    pub is_given_dates: bool,
    pub reads_clock: bool,
    /// The tables of which it may read any row.
    whole: BTreeSet<u32>,
    /// What the scout's rows mean, by the number in their first column.
    parts: Vec<Part>,
    trails: Vec<Trail>,
}

enum Part {
    /// A value of a trail's column.
    Value(usize),
    /// The key of a row that a trail has found.
    Row(usize),
    /// The value of one of the recipe's settings.
    Setting(usize),
    /// The time, and the offset of the session's zone.
    Now,
    /// Where a boundary is, and the next value that it will reach.
    Boundary,
}

/// What is needed of a step to turn its rows into signs.
struct Trail {
    tables: Vec<u32>,
    column: String,
    key: Vec<String>,
    /// The earlier ones whose rows it takes values from.
    after: Vec<usize>,
}

/// What a scout has found.
#[derive(Default)]
pub struct Findings {
    pub signs: Vec<Sign>,
    pub settings: Vec<Option<String>>,
    /// The values of `now()` for which the answer is the same, in microseconds since 1970.
    pub lasts: Option<Range<i64>>,
}

/// A scout, as it is put together.
#[derive(Default)]
struct Draft {
    tables: Vec<String>,
    /// Each with its columns, and the rest of its `SELECT`.
    parts: Vec<(Part, Vec<String>, String)>,
}

impl<'t> Study<'t> {
    /// Each error here is the reason why the query's results cannot be kept.
    pub fn of(tree: &'t str, parameters: &[u32]) -> Result<Study<'t>, String> {
        let query = Node::parse(tree).ok_or("PostgreSQL's tree of it could not be read")?;
        let mut census = Census::of(&query)?;
        census.given_types.extend(parameters);
        Ok(Study { query, census })
    }

    /// Has its facts looked up, for a session of this `role`. `None` if there was no answer in time.
    pub async fn ask_facts(&self, follow: &Follow, role: &str) -> Option<SqlResult<String>> {
        let Scans { pins, boundaries, .. } = Scans::of(&self.query);
        let pinned = pins.iter().flat_map(|pin| pin.joined().iter().chain([&pin.place]));
        let places = pinned.chain(boundaries.iter().map(|it| &it.place));
        clerk::ask(
            follow,
            Facts::arguments(&self.census, &places.map(|it| it.column).collect(), role),
        )
        .await
    }

    /// From the one value that is the `answer` to that.
    pub fn recipe(&self, answer: &str) -> Result<Recipe, String> {
        let (census, scans) = (&self.census, Scans::of(&self.query));
        let facts = self.admitted(answer)?;
        let ground = Ground { facts: &facts, tables: scans.tables(), has_views: census.has_views };
        let (steps, mut draft) = (ground.steps(&scans.pins), Draft::default());
        let trails = (0..steps.len()).map(|at| draft.follow(at, &steps, &ground));
        let trails = trails.collect::<Option<_>>().ok_or("its tables are being changed")?;
        let reads_clock = census.nows > 0 || census.reads_date;
        if reads_clock {
            if scans.boundaries.len() != census.nows {
                return Err(UNTIMED.into());
            }
            draft.time(&scans.boundaries, &steps, &ground)?;
        }
        for (at, name) in census.settings.iter().enumerate() {
            let value = format!("pg_catalog.current_setting({}, true)", literal(name));
            draft.parts.push((Part::Setting(at), vec![value], String::new()));
        }
        let unpinned =
            (0..ground.tables.len()).filter(|it| steps.iter().all(|step| step.scan != *it));
        Ok(Recipe {
            scout: draft.sql(),
            scouts_tables: !draft.tables.is_empty() || !scans.boundaries.is_empty(),
            relations: facts.relations.keys().copied().collect(),
            has_partitions: facts.relations.values().any(|it| it.family.len() > 1),
            may_be_given_labels: census.given_types.iter().any(|oid| *oid >= 16384),
            settings: census.settings.iter().cloned().collect(),
            is_permitted: facts.is_permitted,
            is_keyed: !facts.relations.values().any(|it| it.is_keyless()),
            is_given_dates: facts.is_given_dates,
            reads_clock,
            whole: unpinned.flat_map(|scan| ground.leaves(scan)).map(|it| it.0).collect(),
            parts: draft.parts.into_iter().map(|it| it.0).collect(),
            trails,
        })
    }

    fn admitted(&self, answer: &str) -> Result<Facts, String> {
        let is_whole =
            |facts: &Facts| self.census.relations.iter().all(|it| facts.relations.contains_key(it));
        let facts = serde_json::from_str(answer).ok().filter(is_whole);
        let mut facts: Facts = facts.ok_or("its tables are being changed")?;
        for it in facts.relations.values() {
            if !it.is_ordinary {
                return Err(format!("{} is not an ordinary, logged table or a view", it.name));
            }
        }
        facts.doubt.take().map_or(Ok(facts), Err)
    }
}

/// A query for those that steps have found.
fn values_of<'p>(places: impl Iterator<Item = &'p Place>) -> String {
    Vec::from_iter(places.map(|it| format!("SELECT c{} FROM s{}", it.column, it.scan)))
        .join(" UNION ALL ")
}

/// A query for the rows of a step. In a recursion, those that it has found lead to more.
fn rows_of(step: &Step, columns: &str, ground: &Ground) -> Option<String> {
    let Step { scan, pins, .. } = step;
    let rows = format!("SELECT {columns} {}", matching(*scan, pins.iter().copied(), ground)?);
    let Some(own) = step.joined().find(|it| it.scan == *scan) else { return Some(rows) };
    let values = Values::Given(format!("ARRAY[\"tributary walk\".c{}]", own.column), 1);
    let more = matching(*scan, [Pin { place: pins[0].place, values }].iter(), ground)?;
    Some(format!(
        "WITH RECURSIVE walk AS ({rows} UNION SELECT more.*
         FROM walk AS \"tributary walk\", LATERAL (SELECT {columns} {more} OFFSET 0) more) TABLE walk"
    ))
}

/// The `FROM` and `WHERE` for the rows of a scan that match `pins`.
fn matching<'p>(
    scan: usize,
    pins: impl Iterator<Item = &'p Pin>,
    ground: &Ground,
) -> Option<String> {
    let mut sql = format!("FROM {} WHERE true", ground.relation(scan).name);
    for pin in pins {
        let values = match &pin.values {
            Values::Given(array, _) => array.clone(),
            Values::Joined(places) => {
                format!("ARRAY({})", values_of(places.iter().filter(|it| it.scan != scan)))
            }
        };
        let column = identifier(&ground.column(pin.place)?.name);
        sql += &format!(" AND {column} OPERATOR(pg_catalog.=) ANY ({values})");
    }
    Some(sql)
}

/// As the stream prints it. A cast could be the database's own.
fn printed(value: &str) -> String {
    format!("pg_catalog.concat({value})")
}

fn seconds(part: &str, time: &str) -> String {
    printed(&format!("pg_catalog.date_part('{part}', {time})"))
}

impl Draft {
    fn follow(&mut self, at: usize, steps: &[Step], ground: &Ground) -> Option<Trail> {
        let step @ Step { scan, pins, .. } = &steps[at];
        let (column, key) = (&ground.column(pins[0].place)?.name, ground.key(*scan)?);
        let (value, from) = match &pins[0].values {
            Values::Given(array, _) => (format!("pg_catalog.unnest({array})"), String::new()),
            Values::Joined(places) => {
                ("v".into(), format!("FROM ({}) joined (v)", values_of(places.iter())))
            }
        };
        self.parts.push((Part::Value(at), vec![printed(&value)], from));
        let sources = sources(steps, *scan);
        // A change always shows the old value of a column of the key, so its rows need not be found.
        if !sources.is_empty() || !key.contains(&**column) {
            let keys =
                key.iter().enumerate().map(|(at, it)| format!("{} AS k{at}", identifier(it)));
            let mut columns = Vec::from_iter(keys);
            for number in sources {
                let name = &ground.relation(*scan).columns.get(&number)?.name;
                columns.push(format!("{} AS c{number}", identifier(name)));
            }
            let (rows, limit) = (rows_of(step, &columns.join(","), ground)?, MAX_ROWS + 1);
            self.tables.push(format!("s{scan} AS MATERIALIZED ({rows} LIMIT {limit})"));
            let keys = (0..key.len()).map(|at| printed(&format!("k{at}")));
            self.parts.push((Part::Row(at), keys.collect(), format!("FROM s{scan}")));
        }
        let after = step
            .joined()
            .filter(|it| it.scan != *scan)
            .map(|from| steps.iter().position(|it| it.scan == from.scan));
        Some(Trail {
            tables: ground.leaves(*scan).map(|it| it.0).collect(),
            column: column.clone(),
            key: key.into_iter().map(Into::into).collect(),
            after: after.collect::<Option<_>>()?,
        })
    }

    /// A comparison with the clock stays as it is for every row until the clock reaches the row's value.
    fn time(
        &mut self,
        boundaries: &[Boundary],
        steps: &[Step],
        ground: &Ground,
    ) -> Result<(), &'static str> {
        let now = ["epoch", "timezone"].map(|part| seconds(part, "pg_catalog.now()"));
        self.parts.push((Part::Now, now.into(), String::new()));
        for Boundary { place, time } in boundaries {
            let column =
                ground.column(*place).filter(|_| ground.is_in_sight(place.scan)).ok_or(UNTIMED)?;
            // Joined values may have been cut short.
            let pins = steps.iter().filter(|it| it.scan == place.scan).flat_map(|it| &it.pins);
            let given = pins.copied().filter(|pin| matches!(pin.values, Values::Given(..)));
            if !column.is_indexed && given.clone().next().is_none() && !ground.is_small(place.scan)
            {
                return Err("it compares now() with a column that has no index");
            }
            let (rows, column) =
                (matching(place.scan, given, ground).ok_or(UNTIMED)?, identifier(&column.name));
            // An index finds the least value. That is the earliest too, unless the clocks skip it in this zone.
            let (least, instant) = (format!("pg_catalog.min({column})"), "pg_catalog.timestamptz");
            let next = format!(
                "CASE WHEN {least}::{instant}::pg_catalog.timestamp OPERATOR(pg_catalog.<>) {least}::pg_catalog.timestamp
                 THEN {time} ELSE {least}::{instant} END"
            );
            let rest = format!("{rows} AND {column} OPERATOR(pg_catalog.>=) {time}");
            self.parts.push((
                Part::Boundary,
                vec![seconds("epoch", time), seconds("epoch", &next)],
                rest,
            ));
        }
        Ok(())
    }

    fn sql(&self) -> String {
        let width = self.parts.iter().map(|it| it.1.len()).max().unwrap_or(0);
        let select = |(at, (_, columns, rest)): (usize, &(Part, Vec<String>, String))| {
            let column = |at| {
                format!(", {}", columns.get(at).map_or("NULL::pg_catalog.text", String::as_str))
            };
            format!("SELECT {at}{} {rest}", String::from_iter((0..width).map(column)))
        };
        let selects = Vec::from_iter(self.parts.iter().enumerate().map(select)).join(" UNION ALL ");
        if self.tables.is_empty() {
            selects
        } else {
            format!("WITH {} {selects}", self.tables.join(","))
        }
    }
}

impl Recipe {
    /// From the scout's rows. `None` if this one result cannot be kept.
    pub fn findings(&self, rows: &Rows) -> Option<Findings> {
        let mut found =
            Findings { settings: vec![None; self.settings.len()], ..Findings::default() };
        let (mut trodden, mut left) = (vec![(0, Vec::new()); self.trails.len()], f64::INFINITY);
        let mut now = None;
        for row in rows {
            let text = |at: usize| row.get(at)?.as_deref();
            let number = |at| text(at)?.parse::<f64>().ok();
            match *self.parts.get(text(0)?.parse::<usize>().ok()?)? {
                Part::Value(at) => {
                    trodden[at]
                        .1
                        .push(Sign::of_value(&self.trails[at].column, text(1)?.as_bytes()));
                }
                Part::Row(at) => {
                    let key = self.trails[at].key.iter().zip(1..);
                    let key =
                        key.map(|(name, at)| Some(Sign::of_value(name, text(at)?.as_bytes())));
                    trodden[at].0 += 1;
                    trodden[at].1.push(key.sum::<Option<Sign>>()?);
                }
                Part::Setting(at) => found.settings[at] = text(1).map(Into::into),
                Part::Now => {
                    now = number(1).filter(|_| number(2).is_some_and(|it| it % QUARTER_HOUR == 0.0))
                }
                Part::Boundary if text(2)?.is_empty() => {}
                Part::Boundary => left = left.min(number(2)? - number(1)?),
            }
        }
        if self.reads_clock {
            let (now, micros) = (now?, |seconds: f64| (seconds * 1e6).round() as i64);
            // A microsecond is given up for the rounding of each float.
            let end = micros(now + left.min(QUARTER_HOUR - now % QUARTER_HOUR)) - 3;
            found.lasts = Some(micros(now)..end);
        }
        found.signs = self.signs(trodden);
        Some(found)
    }

    /// Given for each trail how many rows it found, and its signs apart from their tables.
    fn signs(&self, trodden: Vec<(usize, Vec<Sign>)>) -> Vec<Sign> {
        let mut signs = Vec::from_iter(self.whole.iter().map(|table| Sign::ANY_ROW.within(*table)));
        let mut is_cut_short: Vec<bool> = Vec::new();
        for (trail, (rows, mut found)) in self.trails.iter().zip(trodden) {
            let is_short = rows > MAX_ROWS || trail.after.iter().any(|at| is_cut_short[*at]);
            is_cut_short.push(is_short);
            found.extend([Sign::UNTOLD_ROWS, Sign::of_untold_value(&trail.column)]);
            if is_short || found.len() * trail.tables.len() > MAX_SIGNS {
                found = vec![Sign::ANY_ROW];
            }
            for table in &trail.tables {
                signs.extend(found.iter().map(|sign| sign.within(*table)));
            }
        }
        signs.sort_unstable();
        signs.dedup();
        signs
    }
}
