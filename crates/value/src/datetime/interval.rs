//! Arithmetic on intervals. Fractions spill downward: a month is 30 days, and a day 24 hours.

use super::SECOND;
use crate::numeric::division_by_zero;
use crate::value::DAY;
use crate::{Interval, SqlError, SqlResult, Type};

const DAY_SECONDS: f64 = (DAY / SECOND) as f64;

fn narrow<T: TryFrom<i128>>(part: i128) -> SqlResult<T> {
    T::try_from(part).map_err(|_| SqlError::out_of_range(Type::Interval))
}

fn to_six_places(value: f64) -> f64 {
    (value * 1e6).round_ties_even() / 1e6
}

impl Interval {
    /// As `IntervalStyle = iso_8601` prints it: `P1Y2M3DT4H5M6.5S`.
    pub fn iso_8601(self) -> String {
        let [months, days, micros] = self.parts();
        let fields = |all: &[(i128, char)]| -> String {
            all.iter()
                .filter(|it| it.0 != 0)
                .map(|(count, unit)| format!("{count}{unit}"))
                .collect()
        };
        let (minutes, micros) = (micros / 60_000_000, micros % 60_000_000);
        let date = fields(&[(months / 12, 'Y'), (months % 12, 'M'), (days, 'D')]);
        let mut time = fields(&[(minutes / 60, 'H'), (minutes % 60, 'M')]);
        if micros != 0 || date.is_empty() && time.is_empty() {
            // It has at most eight digits, which a float prints exactly.
            time += &format!("{}S", micros as f64 / 1e6);
        }
        if time.is_empty() { format!("P{date}") } else { format!("P{date}T{time}") }
    }

    pub(crate) fn parts(self) -> [i128; 3] {
        [self.months.into(), self.days.into(), self.micros.into()]
    }

    pub(crate) fn from_parts([months, days, micros]: [i128; 3]) -> SqlResult<Interval> {
        crate::accidents::check_finite(Interval {
            months: narrow(months)?,
            days: narrow(days)?,
            micros: narrow(micros)?,
        })
    }

    pub(crate) fn negate(self) -> SqlResult<Interval> {
        Self::from_parts(self.parts().map(|part| -part))
    }

    pub(crate) fn add(self, other: Interval) -> SqlResult<Interval> {
        let (a, b) = (self.parts(), other.parts());
        Self::from_parts([0, 1, 2].map(|part| a[part] + b[part]))
    }

    pub(crate) fn multiply(self, factor: f64) -> SqlResult<Interval> {
        self.rescale(|part| part * factor)
    }

    pub(crate) fn divide(self, divisor: f64) -> SqlResult<Interval> {
        if divisor == 0.0 { Err(division_by_zero()) } else { self.rescale(|part| part / divisor) }
    }

    fn rescale(self, scale: impl Fn(f64) -> f64) -> SqlResult<Interval> {
        let [months, days, micros] = self.parts().map(|part| scale(part as f64));
        if ![months, days, micros].iter().all(|part| part.abs() < 1e20) {
            return Err(SqlError::out_of_range(Type::Interval));
        }
        let spilled_days = to_six_places(months.fract() * 30.0);
        let seconds = to_six_places((days.fract() + spilled_days.fract()) * DAY_SECONDS);
        let days = days.trunc() + spilled_days.trunc() + (seconds / DAY_SECONDS).trunc();
        let micros = (micros + seconds % DAY_SECONDS * 1e6).round_ties_even();
        Self::from_parts([months as i128, days as i128, micros as i128])
    }
}
