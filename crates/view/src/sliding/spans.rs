//! Chooses the spans around a read's bounds.
//!
//! A span's width is a power of two, and it starts at a multiple of that, so that readers on all nodes choose
//! alike. A wide span seldom needs a new key, and a narrow one holds few rows that its readers throw away.
//!
//! Invariant: the ends of a span lie strictly around all that its bound may be.

use smallvec::SmallVec;
use tributary_schema::{Bound, BoundOrigin, Sliding};
use tributary_value::{Expr, Scope, Type, Value};

const SECOND: i64 = 1_000_000;
const MINUTE: i64 = 60 * SECOND;

/// A bound that is this near the present, as an expiry's is, says nothing of how many rows it leaves.
const NEAR: u64 = 5 * MINUTE as u64;
/// The first width for such a bound, and the least for any other. In microseconds, as are the next two.
const WIDTH_IF_NEAR: u64 = 1 << 32;
const LEAST_FIRST_WIDTH: u64 = 1 << 28;
/// Decades, for a lookup.
const WIDEST: u64 = 1 << 51;
const NARROWEST: u64 = 1 << 14;
/// Each level is an eighth as wide as the last.
const BITS_PER_LEVEL: u32 = 3;

pub struct Spans(SmallVec<[Span; 2]>);

struct Span {
    bound: Value,
    /// The last that the bound may be, if it is not known exactly.
    latest: Option<Value>,
    /// The bound, to the nearest of its own units.
    position: i64,
    /// How many microseconds such a unit is taken to be.
    unit: i64,
    /// From the present, in microseconds.
    distance: u64,
    /// At the first level, in microseconds. None for a bound that is likely to come again.
    width: Option<u64>,
}

fn cast(value: Value, from: Type, to: Type) -> Option<Value> {
    let cast =
        Expr::Cast { input: Box::new(Expr::Const(value)), from, to, modifier: -1, explicit: true };
    cast.eval(&[], &Scope::default()).ok()
}

impl Span {
    fn around(
        bound: &Bound,
        args: &[Value],
        latest: Option<&[Value]>,
        now: &Value,
    ) -> Option<Self> {
        let at = |args| bound.value.eval(&[], &Scope::new(args));
        let (value, latest) = (at(args).ok()?, latest.map(at).transpose().ok()?);
        let position = match &value {
            Value::Timestamp(it) | Value::Time(it) | Value::Int(it) => *it,
            Value::Float(it) => it.0.round() as i64,
            Value::Numeric(_) => cast(value.clone(), Type::Numeric, Type::Int8)?.as_int()?,
            _ => return None,
        };
        // No infinity, nothing that could overflow, and no float that cannot tell its neighbours apart.
        let size = Some(position.unsigned_abs()).filter(|size| *size < 1 << 52)?;
        let (&Value::Timestamp(now), Value::Timestamp(unix_epoch)) =
            (now, Value::from_unix_micros(0))
        else {
            return None;
        };
        let (unit, now) = match &value {
            Value::Timestamp(_) => (1, now),
            Value::Time(_) => (1, position),
            Value::Float(it) if it.0.is_nan() => return None,
            // A number counts from 1970, in whichever unit makes it a date of our era.
            _ if size < 1 << 36 => (SECOND, now - unix_epoch),
            _ => (if size < 1 << 46 { 1000 } else { 1 }, now - unix_epoch),
        };
        let distance = now.abs_diff(position * unit);
        // As the start or the end of a day is.
        let is_round = [0, 1, 1000, SECOND].iter().any(|it| (position + it) % MINUTE == 0);
        let slides = match bound.origin {
            BoundOrigin::Clock => true,
            BoundOrigin::Parameter => !is_round,
            BoundOrigin::Cursor => !is_round && distance < NEAR,
        };
        let width =
            if distance < NEAR { WIDTH_IF_NEAR } else { LEAST_FIRST_WIDTH.max(distance / 8) };
        let latest = latest.filter(|latest| *latest != value);
        Some(Self {
            bound: value,
            latest,
            position,
            unit,
            distance,
            width: slides.then_some(width),
        })
    }

    /// A value of the bound's type.
    fn value_at(&self, position: i64) -> Option<Value> {
        Some(match self.bound {
            Value::Timestamp(_) => Value::Timestamp(position),
            Value::Time(_) => Value::Time(position),
            Value::Float(_) => Value::float(position as f64),
            Value::Numeric(_) => cast(Value::Int(position), Type::Int8, Type::Numeric)?,
            _ => Value::Int(position),
        })
    }

    fn width_at(&self, level: u32) -> Option<u64> {
        self.width.map(|width| width.unbounded_shr(level * BITS_PER_LEVEL))
    }

    /// Its first position, and how many it has.
    fn extent(&self, level: u32) -> (i64, i64) {
        let shift = (self.width_at(level).unwrap_or(0) / self.unit as u64).max(1).ilog2();
        (self.position >> shift << shift, 1 << shift)
    }

    fn ends(&self, level: u32) -> Option<[Value; 2]> {
        let (start, width) = self.extent(level);
        let ends = [self.value_at(start - 1)?, self.value_at(start + width)?];
        // Taking off a month, or going to local time, can make a later time earlier.
        let is_within = |it: &Value| self.bound.sql_cmp(it).is_le() && it.sql_cmp(&ends[1]).is_lt();
        self.latest.as_ref().is_none_or(is_within).then_some(ends)
    }
}

impl Spans {
    /// None if no bound slides, or some bound is no finite time.
    pub fn around(
        of: &Sliding,
        args: &[Value],
        latest: Option<&[Value]>,
        now: &Value,
    ) -> Option<Self> {
        let spans = of.bounds.iter().map(|bound| Span::around(bound, args, latest, now));
        let mut spans: SmallVec<[Span; 2]> = spans.collect::<Option<_>>()?;
        for at in 0..spans.len() {
            // Two bounds may enclose a period that is short, though long ago.
            let gap =
                |to: &Span| (to.position * to.unit).abs_diff(spans[at].position * spans[at].unit);
            let period = spans.iter().map(gap).filter(|gap| *gap > 0).min().unwrap_or(u64::MAX);
            let most = if spans[at].distance < NEAR {
                u64::MAX
            } else {
                LEAST_FIRST_WIDTH.max(period / 8)
            };
            spans[at].width =
                spans[at].width.map(|it| if of.is_lookup { WIDEST } else { it.min(most) });
        }
        spans.iter().any(|span| span.width.is_some()).then_some(Self(spans))
    }

    /// With the planted bug, each stays where its span starts.
    pub fn bounds(&self, stand_still: bool) -> impl Iterator<Item = Value> {
        self.0.iter().map(move |span| {
            let start = stand_still.then(|| span.value_at(span.extent(0).0));
            start.flatten().unwrap_or_else(|| span.bound.clone())
        })
    }

    /// Writes the ends of each span, and returns whether there is such a level.
    pub fn write(&self, level: u32, ends: &mut [Value]) -> bool {
        let mut each = self.0.iter().zip(ends.as_chunks_mut().0);
        self.0.iter().any(|span| span.width_at(level) >= Some(NARROWEST))
            && each.all(|(span, ends)| span.ends(level).map(|it| *ends = it).is_some())
    }

    /// Whether keys of that level last long enough to be chosen merely for their quicker hits. Each new one
    /// reads its whole period.
    pub fn is_worth_its_fills(&self, level: u32) -> bool {
        let lasts =
            |span: &Span| span.width_at(level) >= Some((span.distance >> 11).max(SECOND as u64));
        self.0.iter().any(lasts)
    }

    pub fn are_exact(&self) -> bool {
        self.0.iter().all(|span| span.latest.is_none())
    }

    /// Whether it is not known how `time` compares with the bound at that position.
    pub fn is_in_doubt(&self, bound: usize, time: &Value) -> bool {
        let Span { bound, latest, .. } = &self.0[bound];
        latest.as_ref().is_some_and(|it| bound.sql_cmp(time).is_le() && time.sql_cmp(it).is_le())
    }
}
