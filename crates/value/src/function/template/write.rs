//! `to_char` of a timestamp or an interval.
//!
//! Invariant: under rules before [`Rules::V10`], only the [first fields](FIRST_FIELDS) are filled.

use super::ordinal;
use super::pieces::{self, Field, Piece};
use crate::datetime::{Civil, DAY_NAMES, HOUR, MINUTE, MONTH_NAMES, SECOND};
use crate::function::time::weekday;
use crate::value::DAY;
use crate::{Interval, Rules, SqlError, SqlResult, Value};

const FIRST_FIELDS: &str = "YYYY YY Q MM DD HH24 HH12 HH MI SS MS US AM PM MONTH MON DAY DY";
const ROMAN_MONTHS: [&str; 12] =
    ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];
/// Of 2000-01-01.
const JULIAN_DAY: i64 = 2_451_545;

/// What a field stands for, with the width that it is padded to.
enum Filling {
    Number(i64, usize),
    /// The first digits of a fraction.
    Fraction(i64, usize),
    Name(&'static str, usize),
}

pub fn timestamp(at: i64, template: &str) -> SqlResult<Value> {
    let (days, time) = (at.div_euclid(DAY), at.rem_euclid(DAY));
    write(template, |name| of_time(name, time).or_else(|| of_day(name, days)))
}

/// Releases differ in how they write a negative part.
pub fn interval(Interval { months, days, micros }: Interval, template: &str) -> SqlResult<Value> {
    if months < 0 || days < 0 || micros < 0 || micros / HOUR > i32::MAX.into() {
        return Err(SqlError::unsupported("to_char of a negative or huge interval"));
    }
    write(template, |name| match name {
        "YYYY" => Some(Filling::Number((months / 12).into(), 4)),
        "MM" => Some(Filling::Number((months % 12).into(), 2)),
        "DD" => Some(Filling::Number(days.into(), 2)),
        "SSSS" | "SSSSS" if micros / SECOND > i32::MAX.into() => None,
        _ => of_time(name, micros),
    })
}

fn write(template: &str, filling_of: impl Fn(&str) -> Option<Filling>) -> SqlResult<Value> {
    let mut out = String::new();
    for (rest, piece) in pieces::with_rests(template) {
        let refused = || SqlError::unsupported(format_args!("to_char with \"{rest:.12}\""));
        match piece.ok_or_else(refused)? {
            Piece::Field(field) => {
                let is_known =
                    Rules::V10.hold() || FIRST_FIELDS.split(' ').any(|it| it == field.name);
                let filling = filling_of(field.name).filter(|_| is_known);
                out += &filling.and_then(|it| fill(field, it)).ok_or_else(refused)?;
            }
            Piece::Quoted(text) => out += text,
            Piece::Other(other) => out.push(other),
        }
    }
    Ok(out.into())
}

fn fill(field: Field, filling: Filling) -> Option<String> {
    let padded = |width| if field.is_padded { width } else { 0 };
    let digits = match filling {
        Filling::Number(number, width) => format!("{number:0width$}", width = padded(width)),
        Filling::Fraction(number, width) => field.is_padded.then(|| format!("{number:0width$}"))?,
        Filling::Name(name, width) => {
            let name = format!("{:width$}", field.case.apply(name), width = padded(width));
            return field.ordinal.is_none().then_some(name);
        }
    };
    let suffix = field.ordinal.map(|case| case.apply(ordinal(&digits)));
    Some(digits + &suffix.unwrap_or_default())
}

fn of_time(name: &str, micros: i64) -> Option<Filling> {
    use Filling::{Name, Number};
    let fraction =
        |digits: u32| Filling::Fraction(micros % SECOND / 10_i64.pow(6 - digits), digits as usize);
    let half = usize::from(micros % DAY >= 12 * HOUR);
    Some(match name {
        "HH24" => Number(micros / HOUR, 2),
        "HH12" | "HH" => Number((micros / HOUR + 11) % 12 + 1, 2),
        "MI" => Number(micros % HOUR / MINUTE, 2),
        "SS" => Number(micros % MINUTE / SECOND, 2),
        "SSSS" | "SSSSS" => Number(micros / SECOND, 0),
        "MS" => fraction(3),
        "US" => fraction(6),
        "AM" | "PM" => Name(["AM", "PM"][half], 0),
        "A.M." | "P.M." => Name(["A.M.", "P.M."][half], 0),
        _ => fraction(name.strip_prefix("FF")?.parse().ok()?),
    })
}

fn of_day(name: &str, days: i64) -> Option<Filling> {
    use Filling::{Name, Number};
    let Civil { year, month, day } = Civil::from_days(days);
    let day_of_year = |days| days - Civil { month: 1, day: 0, ..Civil::from_days(days) }.days();
    // An ISO week belongs to the year that has its Thursday.
    let thursday = days - weekday(days) + 3;
    let (week, iso_year) = ((day_of_year(thursday) + 6) / 7, Civil::from_days(thursday).year);
    let last_digits = |year: i64| {
        let year = if year > 0 { year } else { 1 - year };
        Number(if name.len() < 4 { year % 10_i64.pow(name.len() as u32) } else { year }, name.len())
    };
    let (month_name, day_name) =
        (MONTH_NAMES[month as usize - 1], DAY_NAMES[weekday(days) as usize]);
    Some(match name {
        "YYYY" | "YYY" | "YY" | "Y" => last_digits(year),
        "IYYY" | "IYY" | "IY" | "I" => last_digits(iso_year),
        "CC" if (1..=9900).contains(&year) => Number((year + 99) / 100, 2),
        "AD" | "BC" => Name(if year > 0 { "AD" } else { "BC" }, 0),
        "A.D." | "B.C." => Name(if year > 0 { "A.D." } else { "B.C." }, 0),
        "Q" => Number((month + 2) / 3, 1),
        "MM" => Number(month, 2),
        "MONTH" => Name(month_name, 9),
        "MON" => Name(&month_name[..3], 0),
        "RM" => Name(ROMAN_MONTHS[month as usize - 1], 4),
        "WW" => Number((day_of_year(days) + 6) / 7, 2),
        "W" => Number((day + 6) / 7, 1),
        "IW" => Number(week, 2),
        "DDD" => Number(day_of_year(days), 3),
        "IDDD" => Number(week * 7 - 6 + weekday(days), 3),
        "DD" => Number(day, 2),
        "D" => Number((weekday(days) + 1) % 7 + 1, 1),
        "ID" => Number(weekday(days) + 1, 1),
        "DAY" => Name(day_name, 9),
        "DY" => Name(&day_name[..3], 0),
        "J" => Number(days + JULIAN_DAY, 0),
        _ => return None,
    })
}
