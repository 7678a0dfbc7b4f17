//! Inputs for which PostgreSQL's answer is an accident of its code, or varies by release. They are
//! refused, so that a cache in front of any release leaves them to it. `sql/tests/releases/` finds them.
//!
//! Invariants: each check only turns an answer into an error, never refuses what Tributary prints, and
//! spares the log entries that are older than [`Rules::V9`].

use crate::datetime::{self, Unit};
use crate::value::{DAY, UNIX_TO_POSTGRES};
use crate::{Interval, Rules, SqlError, SqlResult, TimeOp, Type, Value, json};

/// PostgreSQL copies the fields of a date or a time into a buffer of 128 bytes.
const LONGEST_MOMENT: usize = 100;
/// And those of an interval into one of 256, each with a byte after it.
const LONGEST_INTERVAL: usize = 200;

fn refuse_if(is_accident: bool, what: impl FnOnce() -> String) -> SqlResult<()> {
    if is_accident && Rules::V9.hold() { Err(SqlError::unsupported(what())) } else { Ok(()) }
}

/// For a `text` that has been read as a `ty`.
pub(crate) fn check_spelling(text: &str, ty: Type) -> SqlResult<()> {
    let is_accident = match ty {
        Type::Bytea => text.strip_prefix("\\x").is_some_and(|digits| {
            digits.split_ascii_whitespace().any(|pairs| !pairs.len().is_multiple_of(2))
        }),
        Type::Interval if text.starts_with('P') => false,
        Type::Interval => is_odd_interval(&text.to_ascii_lowercase()),
        // PostgreSQL takes the date before a time of day only if a space follows it.
        Type::Time if text.split(':').next().is_some_and(|it| it.contains(['t', 'T'])) => true,
        _ => is_odd_moment(text.trim_ascii().as_bytes()),
    };
    refuse_if(is_accident, || format!("writing a value of type {ty} as \"{text:.100}\""))
}

/// Whether a `T` has no time after it, a point no digit, or `BC` touches what would be another field.
fn is_odd_moment(text: &[u8]) -> bool {
    let at = |index: usize| text.get(index).map_or(b' ', u8::to_ascii_lowercase);
    let is_odd = |index: usize| match (at(index.wrapping_sub(1)), at(index), at(index + 1)) {
        (_, b'.', next) => !next.is_ascii_digit(),
        (before, b'b', _) => before.is_ascii_alphabetic() || !at(index + 2).is_ascii_whitespace(),
        // The others are in `UTC`, `Etc` and `GMT`.
        (before, b't', next) => !before.is_ascii_alphabetic() && !next.is_ascii_digit(),
        _ => false,
    };
    text.len() > LONGEST_MOMENT || (0..text.len()).any(is_odd)
}

/// Whether its fields run together, or a fraction meets another field for the same part of a day.
fn is_odd_interval(text: &str) -> bool {
    let is_apart = |c: char| c.is_ascii_whitespace() || c == ',' || c == '@';
    let fields = || text.split(is_apart).filter(|field| !field.is_empty());
    let after_clock = fields().skip_while(|field| !field.contains(':')).skip(1);
    let mut words = text.split(|c: char| !c.is_ascii_alphabetic());
    let is_under_a_second = |word| matches!(Unit::from_name(word), Some(Unit::Time(1 | 1000)));
    let numbers = text.split(|c: char| !c.is_ascii_digit() && c != '.').filter(|it| !it.is_empty());
    let last_before_ago = text.trim_ascii_end().strip_suffix("ago").map(str::trim_ascii_end);
    text.len() > LONGEST_INTERVAL
        || text.contains("ss")
        || fields().any(is_odd_field)
        || fields().zip(fields().skip(1)).any(|(a, b)| matches!(a, "+" | "-") && b.starts_with('.'))
        || after_clock.into_iter().any(|field| field.contains('.'))
        || text.contains('.') && numbers.clone().count() > 1 && words.any(is_under_a_second)
        || numbers.into_iter().any(|it| it.ends_with('.') || it.contains(".9999999999999999"))
        || last_before_ago
            .is_some_and(|it| it.ends_with(|c: char| c.is_ascii_digit()) && !it.contains(':'))
}

fn is_odd_field(field: &str) -> bool {
    let unsigned = field.trim_start_matches(['+', '-']);
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
    if let Some((years, months)) = unsigned.split_once(['-', '+']) {
        return !is_digits(years) || !is_digits(months) || unsigned.contains('+');
    }
    // PostgreSQL takes most words that a digit follows for the start of a date, but `1h30m` is fine.
    let mut inner = unsigned.split(|c: char| c.is_ascii_digit() || c == '.').rev().skip(1);
    let has_letter = unsigned.contains(|c: char| c.is_ascii_alphabetic());
    let mut pairs = unsigned.bytes().zip(unsigned.bytes().skip(1));
    field != unsigned && unsigned.starts_with('.')
        || unsigned.contains(':') && (has_letter || unsigned.matches('.').count() > 1)
        || unsigned.contains(':')
            && unsigned.find('.').is_some_and(|at| Some(at) < unsigned.rfind(':'))
        || pairs.any(|(a, b)| a.is_ascii_alphabetic() && b == b'.')
        || has_letter && inner.any(|word| !matches!(word, "" | "y" | "mon" | "d" | "h" | "m" | "s"))
}

/// From release 17, the least and the greatest interval stand for infinities.
pub(crate) fn check_finite(interval: Interval) -> SqlResult<Interval> {
    let Interval { months, days, micros } = interval;
    let is_infinite = matches!(
        (months, days, micros),
        (i32::MAX, i32::MAX, i64::MAX) | (i32::MIN, i32::MIN, i64::MIN)
    );
    refuse_if(is_infinite, || "an infinite interval".into()).map(|()| interval)
}

/// For the time of an interval that is about to be rounded, or added to a time of day.
pub(crate) fn check_room(micros: i64) -> SqlResult<i64> {
    let overflows = micros.unsigned_abs() > (i64::MAX - DAY) as u64;
    refuse_if(overflows, || "this use of an interval of over 292,000 years".into()).map(|()| micros)
}

pub(crate) fn check_time_call(op: TimeOp, args: &[Value]) -> SqlResult<()> {
    let is_accident = match (op, args) {
        (TimeOp::Add | TimeOp::Subtract, [Value::Time(_), Value::Interval(shift)]) => {
            return check_room(shift.micros).map(drop);
        }
        (TimeOp::Subtract, &[Value::Timestamp(a), Value::Timestamp(b)]) => {
            !datetime::is_infinite(a) && !datetime::is_infinite(b) && a.checked_sub(b).is_none()
        }
        (TimeOp::Extract, [Value::Text(field), Value::Timestamp(at)]) => {
            field.eq_ignore_ascii_case("epoch") && at.checked_add(UNIX_TO_POSTGRES).is_none()
        }
        (TimeOp::Truncate, [Value::Text(unit), Value::Timestamp(at)]) => {
            datetime::is_infinite(*at) && Unit::from_name(&unit.to_ascii_lowercase()).is_none()
        }
        _ => false,
    };
    refuse_if(is_accident, || "this call with a timestamp at the end of its range".into())
}

/// To take a part of a `json`, PostgreSQL decodes all its strings, and fails at a NUL or half a character.
pub(crate) fn check_strings(document: &str) -> SqlResult<()> {
    let is_doubtful = |escape: &str| escape.starts_with(['d', 'D']) || escape.starts_with("0000");
    if document.split("\\u").skip(1).any(is_doubtful) && Rules::V9.hold() {
        json::parse(document, Type::Jsonb)?;
    }
    Ok(())
}

/// For the parts of a `SIMILAR` pattern, which PostgreSQL puts in parentheses of its own.
pub(crate) fn check_balanced<'a>(tokens: impl Iterator<Item = &'a str>) -> SqlResult<()> {
    let mut depths = tokens.scan(0, |depth, token| {
        *depth += i32::from(token == "(") - i32::from(token == ")");
        Some(*depth)
    });
    refuse_if(depths.any(|depth| depth < 0), || "a pattern with a ) before its (".into())
}
