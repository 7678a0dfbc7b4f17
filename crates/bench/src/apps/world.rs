//! The values of an application's rows and arguments.
//!
//! Invariant: a loaded row follows from the seed and its number alone, and a page's arguments from
//! its dice, its answers and the pages before it. So two systems that are given the same pages one
//! at a time hold the same data.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use jiff::Timestamp;
use tokio_postgres::Row;
use tokio_postgres::types::Type;

use super::app::{App, Draw, Expr, Page, Take, Value};
use crate::prose;
use crate::random::{Shuffle, below, hash, power_law};

/// When every run begins: 2026, in milliseconds.
const START: i64 = 1_767_225_600_000;
const DAY: i64 = 86_400_000;
/// The skew of [`Draw::Skewed`].
const MILD_SKEW: f64 = 0.7;

pub struct World {
    pub app: App,
    seed: u64,
    tables: Vec<Population>,
    /// Moves a millisecond whenever it is read.
    clock: AtomicI64,
}

struct Population {
    loaded: u64,
    /// From a rank in popularity to a row.
    ranking: Shuffle,
    next_id: AtomicI64,
}

/// What a step of a page leaves for later ones.
pub enum Outcome {
    Nothing,
    Value(Value),
    Rows(Vec<Row>),
}

#[derive(Clone, Copy)]
enum Scope<'a> {
    Row { table: usize, id: i64 },
    Page(&'a [Outcome]),
}

impl World {
    pub fn new(app: App, seed: u64, scale: f64) -> World {
        let populate = |index: usize| {
            let loaded = ((app.tables[index].rows as f64 * scale).round() as u64).max(1);
            let ranking = Shuffle::new(hash(seed, index as u64), loaded);
            Population { loaded, ranking, next_id: AtomicI64::new(loaded as i64 + 1) }
        };
        let tables = (0..app.tables.len()).map(populate).collect();
        World { app, seed, tables, clock: AtomicI64::new(START) }
    }

    pub fn loaded(&self, table: usize) -> u64 {
        self.tables[table].loaded
    }

    /// What a column is loaded with.
    pub fn cell(&self, table: usize, column: usize, id: i64) -> Value {
        let dice = hash(hash(hash(self.seed, table as u64), column as u64), id as u64);
        let expr = &self.app.tables[table].columns[column].1;
        self.eval(expr, Scope::Row { table, id }, dice).unwrap_or(Value::Null)
    }

    /// The position of a page, drawn by the weights.
    pub fn page(&self, dice: u64) -> usize {
        let pages = &self.app.pages;
        let mut left = below(dice, pages.iter().map(|page| page.weight).sum());
        let is_it = |page: &Page| left.checked_sub(page.weight).map(|rest| left = rest).is_none();
        pages.iter().position(is_it).expect("the draw is below the sum")
    }

    /// `None` if it depends on rows that an earlier step did not find.
    pub fn argument(&self, expr: &Expr, earlier: &[Outcome], dice: u64) -> Option<Value> {
        self.eval(expr, Scope::Page(earlier), dice)
    }

    fn eval(&self, expr: &Expr, scope: Scope, dice: u64) -> Option<Value> {
        let part = |expr, index: usize| self.eval(expr, scope, hash(dice, index as u64));
        let number = |expr| match part(expr, 0)? {
            Value::Int(number) => Some(number),
            _ => None,
        };
        let between = |least: i64, most: i64| least + below(dice, (most - least + 1) as u64) as i64;
        Some(match (expr, scope) {
            (Expr::Constant(value), _) => value.clone(),
            (Expr::Earlier(column), Scope::Row { table, id }) => self.cell(table, *column, id),
            (Expr::Earlier(step), Scope::Page(earlier)) => match &earlier[*step] {
                Outcome::Value(value) => value.clone(),
                _ => return None,
            },
            (Expr::Id, Scope::Row { id, .. }) => Value::Int(id),
            (Expr::Parent(each), Scope::Row { id, .. }) => Value::Int((id - 1) / each + 1),
            (Expr::Time, Scope::Row { table, id }) => {
                let loaded = self.loaded(table) as i64;
                time(START - 365 * DAY / loaded * (loaded + 1 - id))
            }
            (Expr::Answer { take, step, column }, Scope::Page(earlier)) => match &earlier[*step] {
                Outcome::Rows(rows) => take_from(rows, column, *take, dice)?,
                _ => return None,
            },
            (Expr::Id | Expr::Parent(_) | Expr::Time | Expr::Answer { .. }, _) => return None,
            (Expr::Now, _) => time(self.clock.fetch_add(1, Relaxed)),
            (Expr::DaysAgo(days), _) => time(START - number(days)? * DAY),
            (Expr::Row(draw, table), _) => Value::Int(self.draw(*draw, *table, dice)),
            (Expr::Child(parent, each), _) => {
                Value::Int((number(parent)? - 1) * each + between(1, *each))
            }
            (Expr::Lookup { table, column, row }, _) => self.cell(*table, *column, number(row)?),
            (Expr::Int(least, most), _) => Value::Int(between(*least, *most)),
            (Expr::Money(least, most), _) => {
                let cents = between(least * 100, most * 100);
                Value::Text(format!("{}.{:02}", cents / 100, cents % 100))
            }
            (Expr::Text(bytes), _) => Value::Text(prose::text(dice, *bytes).into()),
            (Expr::Pick(choices), _) => {
                part(&choices[below(dice, choices.len() as u64) as usize], 0)?
            }
            (Expr::Either(percent, choices), _) => {
                part(&choices[usize::from(below(dice, 100) >= *percent)], 0)?
            }
            (Expr::Concat(parts), _) => {
                let text = |(index, expr)| Some(part(expr, index)?.to_string());
                Value::Text(parts.iter().enumerate().map(text).collect::<Option<_>>()?)
            }
        })
    }

    fn draw(&self, draw: Draw, table: usize, dice: u64) -> i64 {
        let Population { loaded, ranking, next_id } = &self.tables[table];
        let rank = match draw {
            Draw::Hot => power_law(dice, *loaded, self.app.tables[table].zipf),
            Draw::Skewed => power_law(dice, *loaded, MILD_SKEW),
            Draw::Any => below(dice, *loaded),
            Draw::New => return next_id.fetch_add(1, Relaxed),
        };
        ranking.apply(rank) as i64 + 1
    }
}

fn time(millis: i64) -> Value {
    Timestamp::from_millisecond(millis).map_or(Value::Null, |time| Value::Text(time.to_string()))
}

fn take_from(rows: &[Row], column: &str, take: Take, dice: u64) -> Option<Value> {
    let column = rows.first()?.columns().iter().position(|known| known.name() == column)?;
    let mut values = rows.iter().filter_map(|row| decode(row, column));
    match take {
        Take::First => values.next(),
        Take::Last => values.next_back(),
        Take::Some => {
            // Without ORDER BY, systems may give the same rows in different orders.
            let mut values: Vec<_> = values.collect();
            values.sort_unstable();
            values.get(below(dice, values.len() as u64) as usize).cloned()
        }
        Take::All => {
            let mut distinct = Vec::with_capacity(rows.len());
            for value in values {
                if !distinct.contains(&value) {
                    distinct.push(value);
                }
            }
            (!distinct.is_empty()).then_some(Value::List(distinct))
        }
    }
}

/// `None` for a null.
fn decode(row: &Row, column: usize) -> Option<Value> {
    Some(match *row.columns()[column].type_() {
        Type::INT8 => Value::Int(row.try_get(column).ok()?),
        Type::INT4 => Value::Int(row.try_get::<_, i32>(column).ok()?.into()),
        Type::TIMESTAMP | Type::TIMESTAMPTZ => {
            let at: std::time::SystemTime = row.try_get(column).ok()?;
            Value::Text(Timestamp::try_from(at).ok()?.to_string())
        }
        _ => Value::Text(row.try_get(column).ok()?),
    })
}
