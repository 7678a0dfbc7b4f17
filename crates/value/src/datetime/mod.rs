//! The proleptic Gregorian calendar over PostgreSQL's range, 4714 BC to beyond AD 294000.
//!
//! Years are astronomical here: 1 BC is year 0.

mod interval;
mod styles;
pub mod text;
pub mod zone;

use crate::value::DAY;
use crate::{Interval, Rules, SqlError, SqlResult, Type};

pub const SECOND: i64 = 1_000_000;
pub const MINUTE: i64 = 60 * SECOND;
pub const HOUR: i64 = 60 * MINUTE;

pub const MONTH_NAMES: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub const DAY_NAMES: [&str; 7] =
    ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];

const FIRST_DAY: i64 = -2_451_545;
const LAST_DATE: i64 = 2_145_031_948;
const LAST_TIMESTAMP_DAY: i64 = 106_751_982;
const DAYS_IN_400_YEARS: i64 = 146_097;
/// Counting years from March puts the leap day last. 2000-03-01 opens a cycle of 400.
const MARCH_2000: i64 = 60;

#[derive(Clone, Copy, PartialEq)]
pub struct Civil {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

impl Civil {
    pub fn from_days(days: i64) -> Civil {
        let cycle = (days - MARCH_2000).div_euclid(DAYS_IN_400_YEARS);
        let day = (days - MARCH_2000).rem_euclid(DAYS_IN_400_YEARS);
        let year = (day - day / 1460 + day / 36_524 - day / 146_096) / 365;
        let day = day - (365 * year + year / 4 - year / 100);
        let month = (5 * day + 2) / 153;
        Civil {
            year: 2000 + 400 * cycle + year + i64::from(month >= 10),
            month: (month + 2) % 12 + 1,
            day: day - (153 * month + 2) / 5 + 1,
        }
    }

    /// Days since 2000-01-01. A month or day beyond the last carries over.
    pub fn days(self) -> i64 {
        let months = (self.year - 2000) * 12 + self.month - 3;
        let (year, month) = (months.div_euclid(12), months.rem_euclid(12));
        let leap_days = year.div_euclid(4) - year.div_euclid(100) + year.div_euclid(400);
        MARCH_2000 + 365 * year + leap_days + (153 * month + 2) / 5 + self.day - 1
    }

    pub fn is_valid(self) -> bool {
        Civil::from_days(self.days()) == self
    }
}

pub fn is_infinite(timestamp: i64) -> bool {
    timestamp == i64::MIN || timestamp == i64::MAX
}

pub fn is_infinite_date(date: i32) -> bool {
    date == i32::MIN || date == i32::MAX
}

pub fn date(days: i64) -> SqlResult<i32> {
    let valid = (FIRST_DAY..=LAST_DATE).contains(&days);
    valid.then_some(days as i32).ok_or_else(|| SqlError::out_of_range(Type::Date))
}

/// The timestamp `micros` after the start of a day.
pub fn timestamp(days: i64, micros: i64) -> SqlResult<i64> {
    let total = i128::from(days) * i128::from(DAY) + i128::from(micros);
    let valid = i128::from(FIRST_DAY * DAY)..i128::from((LAST_TIMESTAMP_DAY + 1) * DAY);
    valid
        .contains(&total)
        .then_some(total as i64)
        .ok_or_else(|| SqlError::out_of_range(Type::Timestamp))
}

pub fn date_to_timestamp(date: i32) -> SqlResult<i64> {
    match date {
        i32::MIN => Ok(i64::MIN),
        i32::MAX => Ok(i64::MAX),
        _ => timestamp(date.into(), 0),
    }
}

pub fn timestamp_to_date(timestamp: i64) -> i32 {
    match timestamp {
        i64::MIN => i32::MIN,
        i64::MAX => i32::MAX,
        _ => timestamp.div_euclid(DAY) as i32,
    }
}

/// Months first, stopping at the end of a shorter month; then days; then time.
pub fn add_interval(at: i64, interval: Interval) -> SqlResult<i64> {
    if is_infinite(at) {
        return Ok(at);
    }
    let start = Civil::from_days(at.div_euclid(DAY));
    let moved = Civil { month: start.month + i64::from(interval.months), ..start };
    let days = moved.days().min(Civil { month: moved.month + 1, day: 0, ..moved }.days());
    if Rules::V9.hold() {
        // PostgreSQL fails if any step leaves the range, though the next would come back.
        timestamp(days, 0).and(timestamp(days + i64::from(interval.days), 0))?;
    }
    let days = days + i64::from(interval.days) + interval.micros / DAY;
    timestamp(days, at.rem_euclid(DAY) + interval.micros % DAY)
}

/// Rounds half away from zero to so many digits of a second.
pub fn round_micros(micros: i64, digits: i32) -> i64 {
    let unit = 10_i64.pow(6 - digits.clamp(0, 6) as u32);
    if is_infinite(micros) {
        micros
    } else {
        micros.saturating_add(micros.signum() * (unit / 2)) / unit * unit
    }
}

/// The units of `extract`, `date_trunc` and intervals.
#[derive(Clone, Copy, PartialEq)]
pub enum Unit {
    /// So many microseconds.
    Time(i64),
    Day,
    Week,
    /// So many months.
    Months(i64),
}

impl Unit {
    /// `name` is in lower case.
    pub fn from_name(name: &str) -> Option<Unit> {
        let singular = name.strip_suffix('s').filter(|rest| rest.len() > 1).unwrap_or(name);
        Some(match singular {
            "microsecond" | "usecond" | "usec" | "us" => Unit::Time(1),
            "millisecond" | "msecond" | "msec" | "ms" => Unit::Time(1000),
            "second" | "sec" | "s" => Unit::Time(SECOND),
            "minute" | "min" | "m" => Unit::Time(MINUTE),
            "hour" | "hr" | "h" => Unit::Time(HOUR),
            "day" | "d" => Unit::Day,
            "week" | "w" => Unit::Week,
            "month" | "mon" => Unit::Months(1),
            "quarter" | "qtr" => Unit::Months(3),
            "year" | "yr" | "y" => Unit::Months(12),
            "decade" | "dec" => Unit::Months(120),
            "century" | "centurie" | "cent" | "c" => Unit::Months(1200),
            "millennium" | "millennia" | "mil" => Unit::Months(12_000),
            _ => return None,
        })
    }
}
