//! Choosing the pins that a fill follows, and their order.
//!
//! A *step* is one scan with all the pins whose values are known by then. A result watches for new
//! rows that have one of those values in one column, and for changes to the rows that the step found.
//!
//! Invariant: a step takes values only from earlier ones, or in a recursion from the rows that it has already found.

use std::collections::BTreeSet;

use tributary_follow::is_signed_type;

use crate::facts::{Column, Facts, Relation};
use crate::pins::{Pin, Place, Values};

/// A result depends on all of a table of which a step finds more rows than this.
pub const MAX_ROWS: usize = 1000;
/// Each costs PostgreSQL about what a simple query does.
const MAX_STEPS: usize = 12;
/// Reading all of a table this small costs about what an index would.
const SMALL_BYTES: u64 = 128 << 10;
/// For a column that has no statistics.
const USUAL_ROWS_PER_VALUE: f64 = 10.0;

pub struct Step<'p> {
    pub scan: usize,
    /// The one that the fewest rows are likely to match comes first.
    pub pins: Vec<&'p Pin>,
    rows: f64,
}

/// What is known of a query's scans.
pub struct Ground<'f> {
    pub facts: &'f Facts,
    /// Of each scan. All are in the facts.
    pub tables: Vec<u32>,
    pub has_views: bool,
}

impl<'f> Ground<'f> {
    pub fn relation(&self, scan: usize) -> &'f Relation {
        &self.facts.relations[&self.tables[scan]]
    }

    pub fn leaves(&self, scan: usize) -> impl Iterator<Item = (u32, &'f Relation)> + use<'f> {
        self.facts.leaves(self.tables[scan])
    }

    pub fn column(&self, place: Place) -> Option<&'f Column> {
        self.relation(place.scan).columns.get(&place.column)
    }

    /// Whether the session's role is shown every row that the scan is. A view reads with its owner's rights.
    pub fn is_in_sight(&self, scan: usize) -> bool {
        let relation = self.relation(scan);
        relation.may_read && !(relation.has_policies && self.has_views)
    }

    /// The columns by which the stream names its rows, if they are the same in every partition.
    pub fn key(&self, scan: usize) -> Option<BTreeSet<&'f str>> {
        let mut keys = self
            .leaves(scan)
            .map(|(_, it)| (!it.is_keyless() && !it.has_false_nulls).then(|| it.signed_key()));
        keys.next().filter(|first| keys.all(|it| it == *first))?
    }

    pub fn is_small(&self, scan: usize) -> bool {
        self.leaves(scan).map(|it| it.1.bytes).sum::<u64>() <= SMALL_BYTES
    }

    fn is_streamed(&self, place: Place) -> bool {
        let name = self.column(place).map(|it| &it.name);
        let is_it = |it: &Column| Some(&it.name) == name && is_signed_type(it.ty);
        self.leaves(place.scan).all(|(_, leaf)| leaf.columns.values().any(is_it))
    }

    /// Takes the scan that is likely to have the fewest rows, again and again.
    pub fn steps<'p>(&self, pins: &'p [Pin]) -> Vec<Step<'p>> {
        let mut steps: Vec<Step> = Vec::new();
        while steps.len() < MAX_STEPS
            && let Some(next) = (0..self.tables.len())
                .filter(|scan| steps.iter().all(|step| step.scan != *scan))
                .filter_map(|scan| self.step(scan, pins, &steps))
                .min_by(|a, b| a.rows.total_cmp(&b.rows))
        {
            steps.push(next);
        }
        // One is of no use if another scan needs all of its table, unless a later step needs it.
        for at in (0..steps.len()).rev() {
            let scan = steps[at].scan;
            let is_whole = |other: usize| {
                self.tables[other] == self.tables[scan] && steps.iter().all(|it| it.scan != other)
            };
            if (0..self.tables.len()).any(is_whole) && sources(&steps, scan).is_empty() {
                steps.remove(at);
            }
        }
        steps
    }

    fn step<'p>(&self, scan: usize, pins: &'p [Pin], earlier: &[Step]) -> Option<Step<'p>> {
        let key = self.key(scan).filter(|_| self.is_in_sight(scan))?;
        let count_of = |from: &Place| {
            self.column(*from).filter(|it| is_signed_type(it.ty))?;
            let step = earlier.iter().find(|it| it.scan == from.scan);
            step.map(|it| it.rows).or((from.scan == scan).then_some(1.0))
        };
        let rank = |pin: &'p Pin| {
            let values = match &pin.values {
                Values::Given(_, count) => *count as f64,
                Values::Joined(_) if loops(pin) > 1 => return None,
                Values::Joined(places) => places.iter().map(count_of).sum::<Option<f64>>()?,
            };
            let column = self.column(pin.place).filter(|_| self.is_streamed(pin.place))?;
            let rows = values * column.rows_per_value.unwrap_or(USUAL_ROWS_PER_VALUE);
            Some((!column.is_indexed, rows, !key.contains(&*column.name), pin))
        };
        let mut known =
            Vec::from_iter(pins.iter().filter(|it| it.place.scan == scan).filter_map(rank));
        known.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)).then(a.2.cmp(&b.2)));
        let (lacks_index, rows, ..) = *known.first()?;
        let mut pins = Vec::from_iter(known.into_iter().map(|it| it.3));
        // A recursion is followed by one pin alone.
        match loops(pins[0]) {
            0 => pins.retain(|pin| loops(pin) == 0),
            _ => pins.truncate(1),
        }
        (self.is_small(scan) || (!lacks_index && rows <= MAX_ROWS as f64)).then_some(Step {
            scan,
            pins,
            rows,
        })
    }
}

/// How many of its own scan's columns a pin takes values from.
fn loops(pin: &Pin) -> usize {
    pin.joined().iter().filter(|it| it.scan == pin.place.scan).count()
}

/// The columns of a scan whose values pin others.
pub fn sources(steps: &[Step], scan: usize) -> BTreeSet<u32> {
    let joined = steps.iter().flat_map(Step::joined);
    joined.filter(|from| from.scan == scan).map(|from| from.column).collect()
}

impl Step<'_> {
    pub fn joined(&self) -> impl Iterator<Item = Place> {
        self.pins.iter().flat_map(|pin| pin.joined()).copied()
    }
}
