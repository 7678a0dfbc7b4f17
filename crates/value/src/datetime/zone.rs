//! Time zones other than UTC.
//!
//! Invariant: the rules are those built into the program, never the machine's, so that all nodes
//! of one version agree on what an expression gives.

use std::ops::Range;
use std::sync::Arc;

use jiff::Timestamp;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone, TimeZoneDatabase};
use serde::{Deserialize, Serialize};

use super::{SECOND, Unit};
use crate::function::{TimeOp, mistyped};
use crate::value::UNIX_TO_POSTGRES;
use crate::{Expr, Function, Interval, SqlError, SqlResult, Type, Value, wire};

/// Seconds from 1970, within the years that the rules cover.
const COVERED: i64 = 250_000_000_000;
/// The seconds in 400 years, after which the calendar repeats, and with it the last rule.
const CYCLE: i64 = 146_097 * 86_400;

#[derive(Clone, Debug)]
pub struct Zone {
    name: Arc<str>,
    rules: TimeZone,
}

impl PartialEq for Zone {
    fn eq(&self, other: &Zone) -> bool {
        self.name == other.name
    }
}

/// The first argument of each is the name of a zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ZoneOp {
    /// `(timestamptz) -> timestamp`.
    ToLocal,
    /// `(timestamp) -> timestamptz`.
    FromLocal,
    /// `(text) -> timestamptz`.
    Parse,
    /// `(unit, timestamptz) -> timestamptz`.
    Truncate,
    /// `(timestamptz, interval) -> timestamptz`.
    Add,
    Subtract,
}

/// `GMT-05:30`, which as in POSIX lies *east* of Greenwich.
fn fixed_offset(name: &str) -> Option<Offset> {
    let offset = name.strip_prefix("GMT").or(name.strip_prefix("UTC"))?;
    let (sign, digits) = offset.split_at_checked(1)?;
    let (hours, minutes) = digits.split_once(':').unwrap_or((digits, "0"));
    let part = |text: &str| text.parse::<u8>().ok().filter(|part| *part < 60).map(i32::from);
    let seconds = part(hours)? * 3600 + part(minutes)? * 60;
    Offset::from_seconds(match sign {
        "+" => -seconds,
        "-" => seconds,
        _ => return None,
    })
    .ok()
}

fn instant(micros: i64) -> Timestamp {
    let seconds = micros.div_euclid(SECOND) + UNIX_TO_POSTGRES / SECOND;
    let seconds =
        if seconds > COVERED { COVERED - (COVERED - seconds).rem_euclid(CYCLE) } else { seconds };
    Timestamp::from_second(seconds.max(-COVERED)).expect("it was brought into range")
}

fn shifted(micros: i64, by: i64) -> SqlResult<i64> {
    if super::is_infinite(micros) {
        Ok(micros)
    } else {
        super::timestamp(0, micros.saturating_add(by))
    }
}

impl Zone {
    /// Abbreviations such as `CET` are refused: PostgreSQL takes some for a zone in one place and
    /// for a fixed offset in another.
    pub fn named(name: &str) -> SqlResult<Zone> {
        let upper = name.to_ascii_uppercase();
        let rules = match fixed_offset(&upper) {
            Some(offset) => Some(TimeZone::fixed(offset)),
            None if matches!(&*upper, "UTC" | "GMT" | "Z") => Some(TimeZone::UTC),
            None => TimeZoneDatabase::bundled().get(name).ok().filter(|_| name.contains('/')),
        };
        let unknown = || {
            SqlError::unsupported(format_args!("the time zone \"{name}\""))
                .with_hint("Use UTC, or a full name such as Europe/Berlin.")
        };
        let rules = rules.ok_or_else(unknown)?;
        Ok(Zone { name: rules.iana_name().unwrap_or(&upper).into(), rules })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Whether it comes from the built-in rules, and is not just an offset.
    pub fn has_rules(&self) -> bool {
        self.name.contains('/')
    }

    /// The stretches of `seconds` from 1970 in which its offset stays the same, each with that offset.
    pub fn stretches(&self, seconds: Range<i64>) -> Vec<(Range<i64>, i32)> {
        let at = |second: i64| instant(second * SECOND - UNIX_TO_POSTGRES);
        let changes = self.rules.following(at(seconds.start)).map(|it| it.timestamp().as_second());
        let ends = changes.take_while(|end| *end < seconds.end).chain([seconds.end]);
        let stretch = |start: &mut i64, end| {
            let offset = self.rules.to_offset(at(*start)).seconds();
            Some((std::mem::replace(start, end)..end, offset))
        };
        ends.scan(seconds.start, stretch).collect()
    }

    /// `op` in this zone.
    pub fn call(&self, op: ZoneOp, args: impl IntoIterator<Item = Expr>) -> Expr {
        let name = Expr::Const(Value::text(self.name()));
        Expr::Call(Function::Zone(op), [name].into_iter().chain(args).collect())
    }

    /// Reads the text of a `timestamptz`, or of an array of them.
    pub fn parse(&self, text: &str, ty: Type) -> SqlResult<Value> {
        match wire::parse(text, ty)? {
            Value::Timestamp(at) if super::text::lacks_zone(text) => {
                self.universal(at).map(Value::Timestamp)
            }
            Value::Array(_) => {
                let texts = wire::parse(text, Type::Array(crate::Element::Text))?;
                let element = |text: &Value| {
                    text.as_str()
                        .map_or(Ok(Value::Null), |text| self.parse(text, Type::Timestamptz))
                };
                texts
                    .as_array()
                    .unwrap_or_default()
                    .iter()
                    .map(element)
                    .collect::<SqlResult<_>>()
                    .map(Value::Array)
            }
            value => Ok(value),
        }
    }

    /// Whether [`Zone::parse`] could read `text` differently in different zones.
    pub fn matters_to(text: &str, ty: Type) -> bool {
        if ty == Type::Timestamptz {
            return super::text::lacks_zone(text);
        }
        let texts = wire::parse(text, Type::Array(crate::Element::Text)).unwrap_or_default();
        let texts = texts.as_array().unwrap_or_default();
        texts.iter().filter_map(Value::as_str).any(super::text::lacks_zone)
    }

    /// Turns a `timestamptz`, or each in an array, into its text in this zone.
    pub fn print(&self, value: &Value) -> Value {
        match value {
            Value::Timestamp(at) => {
                let mut text = Vec::new();
                super::text::write_timestamp(&mut text, *at, Some(self.offset_at(*at)));
                Value::text(String::from_utf8_lossy(&text))
            }
            Value::Array(elements) => Value::array(elements.iter().map(|at| self.print(at))),
            other => other.clone(),
        }
    }

    fn offset_at(&self, at: i64) -> i64 {
        i64::from(self.rules.to_offset(instant(at)).seconds()) * SECOND
    }

    fn local(&self, at: i64) -> SqlResult<i64> {
        shifted(at, self.offset_at(at))
    }

    /// A time that the clocks skipped or repeated is taken for the later of its two readings.
    fn universal(&self, local: i64) -> SqlResult<i64> {
        let clock = Offset::UTC.to_datetime(instant(local));
        let (AmbiguousOffset::Unambiguous { offset }
        | AmbiguousOffset::Gap { before: offset, .. }
        | AmbiguousOffset::Fold { after: offset, .. }) =
            self.rules.to_ambiguous_timestamp(clock).offset();
        shifted(local, -i64::from(offset.seconds()) * SECOND)
    }

    /// Months and days move the calendar, and so may not be a whole number of days long.
    fn add(&self, mut at: i64, Interval { months, days, micros }: Interval) -> SqlResult<i64> {
        let none = Interval::default();
        for step in [Interval { months, ..none }, Interval { days, ..none }] {
            if (step.months, step.days) != (0, 0) {
                at = self.universal(super::add_interval(self.local(at)?, step)?)?;
            }
        }
        super::add_interval(at, Interval { micros, ..none })
    }

    fn truncate(&self, unit: &str, at: i64) -> SqlResult<i64> {
        match TimeOp::Truncate.call(&[unit.into(), Value::Timestamp(self.local(at)?)])? {
            Value::Timestamp(local) => match Unit::from_name(&unit.to_ascii_lowercase()) {
                Some(Unit::Time(_)) => shifted(local, -self.offset_at(at)),
                _ => self.universal(local),
            },
            _ => Err(mistyped(ZoneOp::Truncate)),
        }
    }
}

impl ZoneOp {
    pub(crate) fn call(self, args: &[Value]) -> SqlResult<Value> {
        use Value::{Text, Timestamp};
        let [Text(zone), args @ ..] = args else { return Err(mistyped(self)) };
        let zone = Zone::named(zone)?;
        match (self, args) {
            (ZoneOp::ToLocal, [Timestamp(at)]) => zone.local(*at),
            (ZoneOp::FromLocal, [Timestamp(local)]) => zone.universal(*local),
            (ZoneOp::Parse, [Text(text)]) => return zone.parse(text, Type::Timestamptz),
            (ZoneOp::Truncate, [Text(unit), Timestamp(at)]) => zone.truncate(unit, *at),
            (ZoneOp::Add, [Timestamp(at), Value::Interval(by)]) => zone.add(*at, *by),
            (ZoneOp::Subtract, [Timestamp(at), Value::Interval(by)]) => zone.add(*at, by.negate()?),
            _ => Err(mistyped(self)),
        }
        .map(Timestamp)
    }
}
