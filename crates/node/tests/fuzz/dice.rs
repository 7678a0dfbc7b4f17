//! Seeded choices, and the small pools of values that they draw from so that values often meet.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Int,
    Text,
    Uuid,
    Numeric,
    Date,
    Timestamp,
    Bool,
    Float,
    Interval,
}

impl Kind {
    pub fn name(self) -> &'static str {
        ["int", "text", "uuid", "numeric", "date", "timestamp", "bool", "float8", "interval"]
            [self as usize]
    }

    /// Whether it has equal values that print differently, like `1.5` and `1.50`.
    pub fn has_spellings(self) -> bool {
        matches!(self, Kind::Numeric | Kind::Float | Kind::Interval)
    }

    /// Whether every PostgreSQL has `min` and `max` of it.
    pub fn has_extremes(self) -> bool {
        !matches!(self, Kind::Uuid | Kind::Bool)
    }
}

pub struct Dice {
    random: StdRng,
    /// How many different integers there are.
    pub spread: usize,
    /// A cache with a full join depends on every column, so then tables keep the ones they have.
    pub has_full_joins: bool,
    /// Whether queries also have JSON of rows, and totals.
    pub has_app_reads: bool,
    /// Whether most queries are [ORMs'](crate::orms), over tables large enough for their costs to differ.
    pub has_orm_reads: bool,
    /// Whether most columns are timestamps, so that queries of every shape have parameters that slide.
    has_many_times: bool,
}

/// The first seed with `has_app_reads`. Earlier ones keep their scripts.
pub const APP_SEEDS: u64 = 1_000_000_000;
/// The first with `has_orm_reads` instead.
pub const ORM_SEEDS: u64 = 2_000_000_000;
/// The first whose script is about [the clock](crate::clocks).
pub const CLOCK_SEEDS: u64 = 3_000_000_000;
/// The first with `has_many_times`.
pub const TIME_SEEDS: u64 = 4_000_000_000;

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice {
            random: StdRng::seed_from_u64(seed),
            spread: 4,
            has_full_joins: false,
            has_app_reads: (APP_SEEDS..ORM_SEEDS).contains(&seed),
            has_orm_reads: (ORM_SEEDS..CLOCK_SEEDS).contains(&seed),
            has_many_times: seed >= TIME_SEEDS,
        }
    }

    pub fn below(&mut self, sides: usize) -> usize {
        self.random.random_range(0..sides)
    }

    pub fn percent(&mut self, chance: usize) -> bool {
        self.below(100) < chance
    }

    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    pub fn kind(&mut self) -> Kind {
        use Kind::*;
        if self.has_many_times && self.percent(70) {
            return Timestamp;
        }
        let others =
            [Text, Text, Uuid, Numeric, Numeric, Date, Timestamp, Bool, Float, Float, Interval];
        if self.percent(45) { Int } else { self.pick(&others) }
    }

    /// In text form. Floats add up exactly, so the order of a sum cannot show.
    pub fn value(&mut self, kind: Kind) -> String {
        let n = self.below(self.spread);
        match kind {
            Kind::Int => (n as i64 - 1).to_string(),
            Kind::Text => self.pick(&["", "a", "ab", "B", "a b", "é%"]).into(),
            Kind::Uuid => format!("{:08x}-0000-4000-8000-00000000000{}", n << 27, n % 10),
            Kind::Numeric => self.pick(&["0", "1", "1.0", "1.5", "1.50", "-2.125", "2"]).into(),
            Kind::Date => format!("2024-0{}-{}", 1 + n % 3, 27 + n / 3 % 3),
            Kind::Timestamp if self.has_many_times => format!("2023-11-14 22:1{}:20.{n}", n % 3),
            Kind::Timestamp => format!("2024-0{}-27 0{}:00:00.{}", 1 + n % 2, n / 2 % 9, n / 3),
            Kind::Bool => self.pick(&["true", "false"]).into(),
            Kind::Interval => {
                self.pick(&["1 mon", "30 days", "720:00", "1 day", "24:00", "0"]).into()
            }
            Kind::Float if n == 1 => self.pick(&["0", "-0"]).into(),
            Kind::Float => (n as f64 * 0.5 - 0.5).to_string(),
        }
    }

    /// A constant whose type may be left to its context.
    pub fn literal(&mut self, kind: Kind) -> String {
        match kind {
            Kind::Int | Kind::Numeric | Kind::Bool => self.value(kind),
            _ => format!("'{}'", self.value(kind)),
        }
    }
}
