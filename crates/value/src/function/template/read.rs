//! `to_date` and `to_timestamp` of a text.
//!
//! They are as lenient as PostgreSQL's: any separator stands for any other, spaces around a field are skipped, and the
//! text may end early. Fields that repeat or overlap, and negative numbers, are refused.

use std::collections::BTreeMap;

use super::pieces::{self, Field, Piece};
use crate::datetime::{Civil, DAY_NAMES, HOUR, MINUTE, MONTH_NAMES, SECOND};
use crate::{SqlError, SqlResult, SqlState};

/// The fields that can be read: those that begin with a digit, and the others.
const NUMBERS: &str = "YYYY YY MM DD DDD HH24 HH12 HH MI SS MS US TZM";
const WORDS: &str = "MONTH MON DAY DY AM PM A.M. P.M. TZH";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Year,
    Month,
    Day,
    DayOfYear,
    Weekday,
    Hour,
    Hour12,
    Half,
    Minute,
    Second,
    Micros,
    ZoneHour,
    ZoneMinute,
}

struct Reader<'a> {
    text: &'a str,
    rest: &'a str,
    /// How many more spaces it has skipped since the last field than the template has had separators.
    skipped: isize,
    parts: BTreeMap<Part, i64>,
    is_west: bool,
}

fn refused(what: &str) -> SqlError {
    SqlError::unsupported(format_args!("reading a date or time with {what}"))
}

fn invalid(text: &str, field: &str) -> SqlError {
    let message = format!("invalid value \"{text:.20}\" for \"{field}\"");
    SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message)
}

fn is_space(c: char) -> bool {
    c.is_ascii_whitespace() || c == '\x0b'
}

/// The day, and the microseconds since its start in UTC. Without an offset, the text is taken to be in UTC.
pub fn moment(text: &str, template: &str) -> SqlResult<(i64, i64)> {
    let pieces = pieces::with_rests(template).map(|(rest, piece)| {
        piece.filter(is_readable).ok_or_else(|| refused(&format!("\"{rest:.12}\"")))
    });
    let mut pieces = pieces.collect::<SqlResult<Vec<_>>>()?.into_iter().peekable();
    let mut reader =
        Reader { text, rest: text, skipped: 0, parts: BTreeMap::new(), is_west: false };
    reader.skip_spaces();
    let mut is_first = true;
    while !reader.rest.is_empty() || is_first && !text.is_empty() {
        let Some(piece) = pieces.next() else { break };
        match piece {
            Piece::Field(field) => {
                reader.skip_spaces();
                reader.field(field, pieces.peek().copied().is_some_and(may_be_a_digit))?;
                reader.skipped = 0;
                reader.skip_spaces();
            }
            Piece::Other(other) if is_space(other) || other.is_ascii_punctuation() => {
                reader.separator()
            }
            Piece::Other(_) => reader.pass_letter(),
            Piece::Quoted(quoted) => quoted.chars().for_each(|_| reader.pass_letter()),
        }
        is_first = false;
    }
    if pieces.any(|piece| piece.is_field("TZH")) {
        return Err(refused("no offset where the template has one"));
    }
    reader.finish()
}

fn is_readable(piece: &Piece) -> bool {
    let is_in = |list: &str, name| list.split(' ').any(|it| it == name);
    match *piece {
        Piece::Field(Field { name, ordinal, .. }) => {
            let may_be_ordinal = is_in(NUMBERS, name) && name != "TZM";
            (is_in(NUMBERS, name) || is_in(WORDS, name)) && (ordinal.is_none() || may_be_ordinal)
        }
        Piece::Quoted(text) => !text.is_empty(),
        Piece::Other(_) => true,
    }
}

fn may_be_a_digit(piece: Piece) -> bool {
    match piece {
        Piece::Field(Field { name, .. }) => NUMBERS.split(' ').any(|it| it == name),
        Piece::Quoted(text) => text.starts_with(|c: char| c.is_ascii_digit()),
        Piece::Other(other) => other.is_ascii_digit(),
    }
}

impl Reader<'_> {
    fn skip_spaces(&mut self) {
        let rest = self.rest.trim_start_matches(is_space);
        self.skipped += (self.rest.len() - rest.len()) as isize;
        self.rest = rest;
    }

    fn separator(&mut self) {
        match self.rest.strip_prefix(|c: char| is_space(c) || c.is_ascii_punctuation()) {
            Some(rest) => self.rest = rest,
            None => self.skipped -= 1,
        }
    }

    /// A letter of the template stands for any character, even a space that has been skipped.
    fn pass_letter(&mut self) {
        match self.skipped > 0 {
            true => self.skipped -= 1,
            false => self.rest = self.rest.strip_prefix(|_| true).unwrap_or_default(),
        }
    }

    /// If it `is_crowded` by a number after it, it has exactly its width.
    fn field(&mut self, field: Field, is_crowded: bool) -> SqlResult<()> {
        let is_exact = is_crowded && field.is_padded && field.ordinal.is_none();
        let mut number = |width| self.number(field.name, is_exact.then_some(width));
        let (part, value) = match field.name {
            "YYYY" => (Part::Year, number(4)?.0),
            "YY" => (Part::Year, near_2020(number(2)?)),
            "MM" => (Part::Month, number(2)?.0),
            "DD" => (Part::Day, number(2)?.0),
            "DDD" => (Part::DayOfYear, number(3)?.0),
            "HH24" => (Part::Hour, number(2)?.0),
            "HH12" | "HH" => (Part::Hour12, number(2)?.0),
            "MI" => (Part::Minute, number(2)?.0),
            "SS" => (Part::Second, number(2)?.0),
            "MS" => (Part::Micros, fraction(number(3)?, 3)?),
            "US" => (Part::Micros, fraction(number(6)?, 6)?),
            "TZM" if !self.parts.contains_key(&Part::ZoneHour) => return Err(refused("TZM alone")),
            "TZM" => (Part::ZoneMinute, self.number("TZM", is_exact.then_some(2))?.0),
            "TZH" => {
                let unsigned = self.rest.strip_prefix(['+', '-']);
                // If a space was skipped, the template's separator may have taken the sign.
                let was_minus = self.text[..self.text.len() - self.rest.len()].ends_with('-');
                self.is_west = self.rest.starts_with('-')
                    || unsigned.is_none() && was_minus && self.skipped > 0;
                self.rest = unsigned.unwrap_or(self.rest);
                (Part::ZoneHour, self.number("TZH", is_exact.then_some(2))?.0)
            }
            "MONTH" => (Part::Month, self.name(field, MONTH_NAMES)? + 1),
            "MON" => (Part::Month, self.name(field, MONTH_NAMES.map(|it| &it[..3]))? + 1),
            "DAY" => (Part::Weekday, self.name(field, DAY_NAMES)?),
            "DY" => (Part::Weekday, self.name(field, DAY_NAMES.map(|it| &it[..3]))?),
            "AM" | "PM" => (Part::Half, self.name(field, ["AM", "PM"])?),
            "A.M." | "P.M." => (Part::Half, self.name(field, ["A.M.", "P.M."])?),
            name => return Err(refused(name)),
        };
        if field.ordinal.is_some() {
            let mut rest = self.rest.chars();
            rest.nth(1);
            self.rest = rest.as_str();
        }
        self.parts.insert(part, value).map_or(Ok(()), |_| Err(refused("a field twice")))
    }

    /// With the count of its digits.
    fn number(&mut self, field: &str, width: Option<usize>) -> SqlResult<(i64, usize)> {
        if self.rest.starts_with(|c| matches!(c, '+' | '-') || is_space(c)) {
            return Err(refused("a number that has a sign"));
        }
        let digits = self.rest.bytes().take_while(u8::is_ascii_digit).count();
        let length = width.unwrap_or(digits.max(1));
        if digits < length {
            return Err(invalid(self.rest, field));
        }
        let (digits, rest) = self.rest.split_at(length);
        self.rest = rest;
        let number = Some(digits).filter(|_| length < 9).and_then(|it| it.parse().ok());
        number.zip(Some(length)).ok_or_else(|| refused("a number of over eight digits"))
    }

    fn name<const N: usize>(&mut self, field: Field, names: [&str; N]) -> SqlResult<i64> {
        let is_next = |name: &&str| {
            self.rest.get(..name.len()).is_some_and(|it| it.eq_ignore_ascii_case(name))
        };
        let index = names.iter().position(is_next).ok_or_else(|| invalid(self.rest, field.name))?;
        self.rest = &self.rest[names[index].len()..];
        Ok(index as i64)
    }

    /// As in PostgreSQL, a year, month or day of zero is one that was not given.
    fn finish(self) -> SqlResult<(i64, i64)> {
        use Part::*;
        let text = self.text;
        let (has, get) =
            (|part| self.parts.contains_key(&part), |part| *self.parts.get(&part).unwrap_or(&0));
        let is_ordinal = has(DayOfYear) && (has(Month) || has(Day) || get(Year) == 0);
        if has(Hour) && has(Hour12) || is_ordinal || get(Year) == 0 && get(Day) > 28 {
            return Err(refused("these fields together"));
        }
        let mut hour = get(Hour) + get(Hour12);
        if has(Hour12) || has(Half) {
            if !(1..=12).contains(&hour) {
                let message = format!("hour \"{hour}\" is invalid for the 12-hour clock");
                return Err(SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message));
            }
            hour = hour % 12 + 12 * get(Half);
        }
        let date = Civil { year: get(Year), month: get(Month).max(1), day: get(Day).max(1) };
        let days = date.days() + (get(DayOfYear) - 1).max(0);
        let is_date = date.is_valid() && Civil::from_days(days).year == date.year;
        if !is_date || hour > 23 || get(Minute) > 59 || get(Second) > 59 {
            let message = format!("date/time field value out of range: \"{text:.100}\"");
            return Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message));
        }
        if get(ZoneHour) > 15 || get(ZoneMinute) > 59 {
            let message = format!("time zone displacement out of range: \"{text:.100}\"");
            return Err(SqlError::new(SqlState::INVALID_TIME_ZONE_DISPLACEMENT, message));
        }
        let offset = get(ZoneHour) * HOUR + get(ZoneMinute) * MINUTE;
        let time = hour * HOUR + get(Minute) * MINUTE + get(Second) * SECOND + get(Micros);
        Ok((days, if self.is_west { time + offset } else { time - offset }))
    }
}

/// A year of under four digits is completed to the one that is nearest to 2020.
fn near_2020((year, digits): (i64, usize)) -> i64 {
    match year {
        _ if digits >= 4 => year,
        0..70 | 100..520 => 2000 + year,
        70..100 => 1900 + year,
        _ => 1000 + year,
    }
}

fn fraction((number, digits): (i64, usize), most: usize) -> SqlResult<i64> {
    let micros = (digits <= most).then(|| number * 10_i64.pow(6 - digits as u32));
    micros.ok_or_else(|| refused("a fraction that is longer than its field"))
}
