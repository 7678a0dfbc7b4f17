//! Dates, times and intervals as text: ISO 8601 in and out, [other styles](super::styles) in, and PostgreSQL's for intervals.
//!
//! A time zone within a value is UTC or a numeric offset. `'now'` would need a clock.

use bytes::BufMut;

use super::{Civil, HOUR, MINUTE, SECOND, Unit};
use crate::value::{DAY, UNIX_TO_POSTGRES};
use crate::{Interval, Rules, SqlError, SqlResult, SqlState, Type, accidents};

fn write_padded(out: &mut impl BufMut, number: u64, width: usize) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number);
    out.put_bytes(b'0', width.saturating_sub(digits.len()));
    out.put_slice(digits.as_bytes());
}

fn write_two(out: &mut impl BufMut, separator: u8, number: u64) {
    out.put_slice(&[separator, b'0' + (number / 10) as u8, b'0' + (number % 10) as u8]);
}

/// Writes the date and returns the era that must end the text.
fn write_day(out: &mut impl BufMut, days: i64) -> &'static [u8] {
    let Civil { year, month, day } = Civil::from_days(days);
    write_padded(out, if year > 0 { year } else { 1 - year } as u64, 4);
    write_two(out, b'-', month as u64);
    write_two(out, b'-', day as u64);
    if year > 0 { b"" } else { b" BC" }
}

fn write_infinity(out: &mut impl BufMut, negative: bool) {
    out.put_slice(if negative { b"-infinity" } else { b"infinity" });
}

pub fn write_date(out: &mut impl BufMut, date: i32) {
    if super::is_infinite_date(date) {
        return write_infinity(out, date < 0);
    }
    let era = write_day(out, date.into());
    out.put_slice(era);
}

pub fn write_time(out: &mut impl BufMut, micros: u64) {
    let (seconds, mut fraction, mut width) = (micros / 1_000_000, micros % 1_000_000, 6);
    write_padded(out, seconds / 3600, 2);
    write_two(out, b':', seconds / 60 % 60);
    write_two(out, b':', seconds % 60);
    if fraction != 0 {
        while fraction % 10 == 0 {
            (fraction, width) = (fraction / 10, width - 1);
        }
        out.put_u8(b'.');
        write_padded(out, fraction, width);
    }
}

/// With an `offset` east of Greenwich, it is written as the clocks there show it.
pub fn write_timestamp(out: &mut impl BufMut, at: i64, offset: Option<i64>) {
    if super::is_infinite(at) {
        return write_infinity(out, at < 0);
    }
    let at = at.saturating_add(offset.unwrap_or(0));
    let era = write_day(out, at.div_euclid(DAY));
    out.put_u8(b' ');
    write_time(out, at.rem_euclid(DAY) as u64);
    if let Some(offset) = offset {
        let seconds = (offset / SECOND).unsigned_abs();
        write_two(out, if offset < 0 { b'-' } else { b'+' }, seconds / 3600);
        if !seconds.is_multiple_of(3600) {
            write_two(out, b':', seconds / 60 % 60);
        }
        if !seconds.is_multiple_of(60) {
            write_two(out, b':', seconds % 60);
        }
    }
    out.put_slice(era);
}

pub fn write_interval(out: &mut impl BufMut, Interval { months, days, micros }: Interval) {
    let (mut space, mut plus) = ("", "");
    for (count, unit) in [(months / 12, "year"), (months % 12, "mon"), (days, "day")] {
        if count != 0 {
            let (sign, plural) =
                (if count > 0 { plus } else { "" }, if count == 1 { "" } else { "s" });
            out.put_slice(format!("{space}{sign}{count} {unit}{plural}").as_bytes());
            (space, plus) = (" ", if count < 0 { "+" } else { "" });
        }
    }
    if micros != 0 || space.is_empty() {
        out.put_slice(space.as_bytes());
        out.put_slice(if micros < 0 { "-" } else { plus }.as_bytes());
        write_time(out, micros.unsigned_abs());
    }
}

/// The rest of a text in lower case.
struct Cursor<'a>(&'a str);

impl<'a> Cursor<'a> {
    fn eat(&mut self, prefix: &str) -> bool {
        self.0.strip_prefix(prefix).map(|rest| self.0 = rest).is_some()
    }

    fn take(&mut self, wanted: impl Fn(char) -> bool) -> &'a str {
        let (taken, rest) = self.0.split_at(self.0.find(|c| !wanted(c)).unwrap_or(self.0.len()));
        self.0 = rest;
        taken
    }

    fn skip_spaces(&mut self) -> &mut Self {
        self.0 = self.0.trim_ascii_start();
        self
    }

    fn digits(&mut self) -> &'a str {
        self.take(|c| c.is_ascii_digit())
    }

    fn number(&mut self) -> Option<i64> {
        self.digits().parse::<u32>().ok().map(i64::from)
    }

    fn sign(&mut self) -> Option<i64> {
        if self.eat("-") { Some(-1) } else { self.eat("+").then_some(1) }
    }

    fn fraction(&mut self) -> Option<f64> {
        if self.eat(".") { format!("0.{}", self.digits()).parse().ok() } else { Some(0.0) }
    }

    fn at_clock(&self) -> bool {
        self.0.trim_start_matches(|c: char| c.is_ascii_digit()).starts_with(':')
    }

    fn date(&mut self) -> Option<Civil> {
        let first = self.digits();
        let year = i64::from(first.parse::<u32>().ok()?);
        let Some(separator) = ["-", "/"].into_iter().find(|separator| self.eat(separator)) else {
            let compact = Civil { year: year / 10_000, month: year / 100 % 100, day: year % 100 };
            return (first.len() == 8).then_some(compact);
        };
        // Three digits there would be a day of the year, and a fourth part is not an offset.
        let month = Some(self.digits()).filter(|digits| digits.len() != 3 || !Rules::V7.hold());
        let month = month?.parse::<u32>().ok()?;
        let day = (first.len() > 2 && self.eat(separator)).then(|| self.number())??;
        (separator == "/" || !self.0.starts_with('-') || !Rules::V7.hold()).then_some(Civil {
            year,
            month: month.into(),
            day,
        })
    }

    /// Microseconds, and whether the minutes and seconds are in range.
    fn clock(&mut self) -> Option<(i128, bool)> {
        let (first, second) = (self.number()?, self.eat(":").then(|| self.number())??);
        let (hours, minutes, seconds, fraction) = match self.0.chars().next() {
            Some(':') if self.eat(":") => (first, second, self.number()?, self.fraction()?),
            // Only seconds have a fraction, so `1:02.5` has no hours.
            Some('.') => (0, first, second, self.fraction()?),
            _ => (first, second, 0, 0.0),
        };
        let rest = minutes * MINUTE + seconds * SECOND + (fraction * 1e6).round_ties_even() as i64;
        Some((
            i128::from(hours) * i128::from(HOUR) + i128::from(rest),
            minutes < 60 && seconds <= 60,
        ))
    }

    /// A [clock](Self::clock), with any `am` or `pm` after it.
    fn time_of_day(&mut self) -> Option<(i128, bool)> {
        let hours = Cursor(self.0).number()?;
        let (micros, is_valid) = self.clock()?;
        let word = self.0.trim_ascii_start().split_at_checked(2).filter(|_| Rules::V10.hold());
        let Some((half @ ("am" | "pm"), rest)) = word else { return Some((micros, is_valid)) };
        // PostgreSQL reads `1:02.5` as minutes, and may carry a second into the hour or not.
        let is_plain = micros / i128::from(HOUR) == hours.into() || !is_valid;
        self.0 = Some(rest).filter(|it| is_plain && (it.is_empty() || it.starts_with(' ')))?;
        let shift = hours % 12 - hours + if half == "pm" { 12 } else { 0 };
        Some((micros + i128::from(shift) * i128::from(HOUR), is_valid && hours <= 12))
    }

    /// Microseconds east of Greenwich, or zero if there is no zone, and whether its parts are in range.
    fn zone(&mut self) -> Option<(i64, bool)> {
        let Some(sign) = self.sign() else {
            ["etc/utc", "utc", "gmt", "z"].iter().any(|name| self.eat(name));
            return Some((0, true));
        };
        let first = self.digits();
        let number = i64::from(first.parse::<u16>().ok()?);
        let mut part = || if self.eat(":") { self.number() } else { Some(0) };
        let (hours, minutes, seconds) = if first.len() > 2 {
            (number / 100, number % 100, 0)
        } else {
            (number, part()?, part()?)
        };
        let offset = hours * HOUR + minutes * MINUTE + seconds * SECOND;
        let has_usual_parts = minutes < 60 && seconds < 60 || !Rules::V7.hold();
        Some((sign * offset, offset < 16 * HOUR && has_usual_parts))
    }
}

/// The parts of a date, time or timestamp.
struct Parts {
    days: Option<i64>,
    time: Option<i64>,
    /// `None` if no zone is written.
    offset: Option<i64>,
}

fn field_overflow(text: &str) -> SqlError {
    SqlError::new(
        SqlState::DATETIME_FIELD_OVERFLOW,
        format!("date/time field value out of range: \"{text}\""),
    )
}

/// Whether it looks like what only PostgreSQL reads: `Jan 31 13:45 2024`, `20240131T134500`,
/// or a time with the name of a zone.
fn is_in_another_style(text: &str) -> bool {
    const MONTHS: &str = "jan feb mar apr may jun jul aug sep oct nov dec";
    let lower = text.to_ascii_lowercase();
    let numbers = lower.split(|c: char| !c.is_ascii_digit()).filter(|it| !it.is_empty());
    let (first, count) = (numbers.clone().next().unwrap_or_default(), numbers.count());
    let has_word = lower.split(|c: char| !c.is_ascii_alphabetic()).any(|word| word.len() > 1);
    let has_month = MONTHS.split(' ').any(|month| lower.contains(month));
    let is_packed = !lower.contains([':', '-', '/']) && (first.len() >= 6 || count >= 3);
    is_packed
        || count >= 2 && (has_month || has_word && lower.contains(':'))
        || count >= 3 && first.len() <= 2
}

fn parse_parts(text: &str, ty: Type) -> SqlResult<Parts> {
    let invalid = || {
        let error = match is_in_another_style(text) {
            true => SqlError::unsupported(format_args!("writing a {ty} as \"{text}\"")),
            false => SqlError::invalid_text(ty, text),
        };
        error.with_hint(
            "Write it as in 2024-01-31 13:45:00+01, with UTC or an offset for a time zone.",
        )
    };
    let lower = text.trim_ascii().to_ascii_lowercase();
    match lower.as_str() {
        "epoch" => {
            return Ok(Parts { days: Some(-UNIX_TO_POSTGRES / DAY), time: None, offset: Some(0) });
        }
        "now" | "today" | "tomorrow" | "yesterday" => {
            return Err(SqlError::unsupported(format_args!("the literal '{lower}'"))
                .with_hint("Use now() or current_date."));
        }
        _ => {}
    }
    let restyled =
        super::styles::year_first(&lower).filter(|_| ty != Type::Time && Rules::V10.hold());
    let mut cursor = Cursor(restyled.as_ref().unwrap_or(&lower));
    let date = if cursor.at_clock() { None } else { Some(cursor.date().ok_or_else(invalid)?) };
    let bc = cursor.skip_spaces().eat("bc");
    cursor.skip_spaces().eat("t");
    let clock =
        if cursor.at_clock() { Some(cursor.time_of_day().ok_or_else(invalid)?) } else { None };
    let before_zone = cursor.skip_spaces().0;
    let (offset, is_in_range) = cursor.zone().ok_or_else(invalid)?;
    let is_zoned = cursor.0 != before_zone;
    let bc = bc || cursor.skip_spaces().eat("bc");
    if !cursor.0.is_empty() {
        return Err(invalid());
    }
    if !is_in_range {
        let message = format!("time zone displacement out of range: \"{text}\"");
        return Err(SqlError::new(SqlState::INVALID_TIME_ZONE_DISPLACEMENT, message));
    }
    let year_zero = date.is_some_and(|date| date.year == 0);
    let date = date.map(|date| Civil { year: if bc { 1 - date.year } else { date.year }, ..date });
    let bad_clock = clock.is_some_and(|(micros, valid)| !valid || micros > DAY.into());
    if year_zero || bad_clock || date.is_some_and(|date| !date.is_valid()) {
        return Err(field_overflow(text));
    }
    accidents::check_spelling(restyled.as_deref().unwrap_or(text), ty)?;
    Ok(Parts {
        days: date.map(Civil::days),
        time: clock.map(|(micros, _)| micros as i64),
        offset: is_zoned.then_some(offset),
    })
}

fn parse_infinity(text: &str) -> Option<i64> {
    let words = [("infinity", i64::MAX), ("-infinity", i64::MIN)];
    words
        .into_iter()
        .find(|(word, _)| text.trim_ascii().eq_ignore_ascii_case(word))
        .map(|(_, at)| at)
}

pub fn parse_date(text: &str) -> SqlResult<i32> {
    if let Some(infinity) = parse_infinity(text) {
        return Ok(super::timestamp_to_date(infinity));
    }
    super::date(
        parse_parts(text, Type::Date)?
            .days
            .ok_or_else(|| SqlError::invalid_text(Type::Date, text))?,
    )
}

pub fn parse_time(text: &str) -> SqlResult<i64> {
    parse_parts(text, Type::Time)?.time.ok_or_else(|| SqlError::invalid_text(Type::Time, text))
}

pub fn parse_timestamp(text: &str, ty: Type) -> SqlResult<i64> {
    if let Some(infinity) = parse_infinity(text) {
        return Ok(infinity);
    }
    let Parts { days, time, offset } = parse_parts(text, ty)?;
    let offset = offset.filter(|_| ty == Type::Timestamptz).unwrap_or(0);
    super::timestamp(
        days.ok_or_else(|| SqlError::invalid_text(ty, text))?,
        time.unwrap_or(0) - offset,
    )
}

/// Whether a valid timestamp leaves its zone to the reader.
pub fn lacks_zone(text: &str) -> bool {
    parse_parts(text, Type::Timestamptz).is_ok_and(|parts| parts.offset.is_none())
}

pub fn parse_interval(text: &str) -> SqlResult<Interval> {
    let mut is_in_range = true;
    let parts = match text.strip_prefix('P') {
        Some(rest) => iso_parts(rest),
        None => worded_parts(&text.trim_ascii().to_ascii_lowercase(), &mut is_in_range),
    };
    let has_room =
        |[_, days, micros]: [i128; 3]| i32::try_from(days).is_ok() && i64::try_from(micros).is_ok();
    if parts.is_some_and(|parts| !is_in_range || !has_room(parts)) || has_huge_field(text) {
        let message = format!("interval field value out of range: \"{text}\"");
        return Err(SqlError::new(SqlState(*b"22015"), message));
    }
    let parts = parts.ok_or_else(|| SqlError::invalid_text(Type::Interval, text))?;
    accidents::check_spelling(text, Type::Interval)?;
    Interval::from_parts(parts)
}

/// Whether a whole number in an interval is more than its field can hold, whatever the others add.
fn has_huge_field(text: &str) -> bool {
    let (lower, is_iso) = (text.to_ascii_lowercase(), text.starts_with('P'));
    let mut cursor = Cursor(&lower);
    let mut is_in_time = false;
    while Rules::V9.hold() && !cursor.0.is_empty() {
        let before = cursor.take(|c| !c.is_ascii_digit());
        is_in_time |= is_iso && before.contains('t');
        let whole = cursor.digits().bytes().fold(0_i128, |whole, digit| {
            whole.saturating_mul(10).saturating_add((digit - b'0').into())
        });
        let mut rest = Cursor(cursor.0);
        let word = rest.fraction().map(|_| rest.skip_spaces().take(|c| c.is_ascii_alphabetic()));
        let unit = word.filter(|_| !is_iso).and_then(Unit::from_name);
        let most = match unit {
            Some(Unit::Time(micros)) => i64::MAX / micros,
            Some(Unit::Months(months @ 120..)) => i64::from(i32::MAX) / (months / 12),
            _ if cursor.0.starts_with(':') => i64::MAX / HOUR,
            _ if cursor.0.starts_with('-') && !is_iso => i64::from(i32::MAX) / 12,
            None if is_in_time || !is_iso => i64::MAX / SECOND,
            _ => i64::from(i32::MAX) + i64::from(before.contains('-')),
        };
        if !before.ends_with('.') && whole > most.into() {
            return true;
        }
    }
    false
}

impl Cursor<'_> {
    /// So many of the unit that `unit` reads after the number. In ISO 8601's form that `is_float`.
    fn amount(
        &mut self,
        is_float: bool,
        unit: impl FnOnce(&mut Self) -> Option<Unit>,
    ) -> Option<[i128; 3]> {
        let start = self.0;
        let mut whole: i64 =
            if self.0.starts_with('.') { 0 } else { self.digits().parse().ok()? };
        let mut fraction = self.fraction()?;
        if is_float && Rules::V9.hold() {
            let number: f64 = start[..start.len() - self.0.len()].parse().ok()?;
            (whole, fraction) = (number as i64, number.fract());
        }
        Some(quantity(whole.into(), fraction, unit(self)?))
    }
}

fn add(total: &mut [i128; 3], sign: i64, parts: [i128; 3]) {
    total.iter_mut().zip(parts).for_each(|(total, part)| *total += i128::from(sign) * part);
}

/// Reads `1 year -2.5 days 03:00 ago`, or SQL's `1-2 3 04:05:06`. No unit may come twice.
fn worded_parts(text: &str, is_in_range: &mut bool) -> Option<[i128; 3]> {
    let (text, ago) = text.strip_suffix(" ago").map_or((text, 1), |text| (text, -1));
    let mut cursor = Cursor(text.trim_ascii_end());
    cursor.eat("@");
    let (mut total, mut used) = ([0; 3], Vec::new());
    loop {
        cursor.eat(",");
        let sign = cursor.skip_spaces().sign().unwrap_or(1);
        let after_digits = cursor.skip_spaces().0.trim_start_matches(|c: char| c.is_ascii_digit());
        let parts = if cursor.at_clock() {
            used.extend([HOUR, MINUTE, SECOND, 1000, 1].map(Unit::Time));
            let (micros, is_valid) = cursor.clock()?;
            *is_in_range &= is_valid;
            [0, 0, (is_valid || sign > 0).then_some(micros)?]
        } else if after_digits.starts_with('-') {
            used.push(Unit::Months(1));
            let (years, months) = (cursor.number()?, cursor.eat("-").then(|| cursor.number())??);
            // Or else a date would pass for years and months, less some seconds.
            let is_whole = !cursor.0.starts_with('-') || !Rules::V7.hold();
            *is_in_range &= months < 12;
            [(is_whole || months >= 12).then_some(years * 12 + months)?.into(), 0, 0]
        } else {
            cursor.amount(false, |cursor| {
                let unit = match cursor.skip_spaces().take(|c| c.is_ascii_alphabetic()) {
                    "" if cursor.0.is_empty() => Unit::Time(SECOND),
                    "" if Cursor(cursor.0.trim_start_matches(['+', '-'])).at_clock() => Unit::Day,
                    name => Unit::from_name(name).filter(|unit| *unit != Unit::Months(3))?,
                };
                used.push(unit);
                Some(unit)
            })?
        };
        add(&mut total, sign * ago, parts);
        if (1..used.len()).any(|at| used[..at].contains(&used[at])) {
            return None;
        }
        if cursor.0.is_empty() {
            return Some(total);
        }
    }
}

/// Reads what follows ISO 8601's `P`: `1Y2DT3H`, or `0001-00-02T03:00:00`.
fn iso_parts(text: &str) -> Option<[i128; 3]> {
    const DATE: [(&str, Unit); 4] =
        [("Y", Unit::Months(12)), ("M", Unit::Months(1)), ("D", Unit::Day), ("W", Unit::Week)];
    const TIME: [(&str, Unit); 3] =
        [("H", Unit::Time(HOUR)), ("M", Unit::Time(MINUTE)), ("S", Unit::Time(SECOND))];
    let (date, time) = text.split_once('T').unwrap_or((text, ""));
    let mut total = iso_half(date, &DATE, "-", 8)?;
    add(&mut total, 1, iso_half(time, &TIME, ":", 6)?);
    (!text.is_empty()).then_some(total)
}

/// Numbers that are each followed by a unit's letter, or else stand for the first three `units`
/// in turn, with a `separator` between them or packed into so many `digits`.
fn iso_half(
    text: &str,
    units: &[(&str, Unit)],
    separator: &str,
    digits: usize,
) -> Option<[i128; 3]> {
    let (mut cursor, mut total) = (Cursor(text), [0; 3]);
    if text.len() == digits && text.bytes().all(|byte| byte.is_ascii_digit()) {
        let packed = i128::from(cursor.number()?);
        for (number, (_, unit)) in
            [packed / 10_000, packed / 100 % 100, packed % 100].into_iter().zip(units)
        {
            add(&mut total, 1, quantity(number, 0.0, *unit));
        }
    }
    let has_letters = text.bytes().any(|byte| byte.is_ascii_alphabetic());
    let mut in_turn = units[..3].iter().map(|(_, unit)| *unit);
    while !cursor.0.is_empty() {
        let sign = if cursor.eat("-") { -1 } else { 1 };
        let parts = cursor.amount(true, |cursor| match has_letters {
            true => units.iter().find(|(letter, _)| cursor.eat(letter)).map(|(_, unit)| *unit),
            false => in_turn.next().filter(|_| cursor.0.is_empty() || cursor.eat(separator)),
        });
        add(&mut total, sign, parts?);
    }
    Some(total)
}

fn quantity(whole: i128, fraction: f64, unit: Unit) -> [i128; 3] {
    let round = |value: f64| value.round_ties_even() as i128;
    let spill = |months, days: i128, more: f64| {
        [months, days + more as i128, round(more.fract() * DAY as f64)]
    };
    match unit {
        Unit::Time(micros) => [0, 0, whole * i128::from(micros) + round(fraction * micros as f64)],
        Unit::Day => spill(0, whole, fraction),
        Unit::Week => spill(0, whole * 7, fraction * 7.0),
        Unit::Months(1) => spill(whole, 0, fraction * 30.0),
        Unit::Months(months) => {
            [whole * i128::from(months) + round(fraction * months as f64), 0, 0]
        }
    }
}
