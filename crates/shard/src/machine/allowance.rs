//! How much work one log entry may cause.
//!
//! A shard applies one entry at a time, on every replica and again after a restart, so an entry
//! that took minutes or gigabytes would stop its log for good. Work is counted in the [`meter`]'s
//! steps. Each byte that is read or made costs some, so that bounds memory and time alike.
//!
//! Each write brings a share of its own, in proportion to the room that it takes in the log, which
//! is enough for ordinary rows. What it needs beyond that comes from a reserve that the entry's
//! writes have in common. So a costly write cannot make an ordinary one fail, and a thousand costly
//! ones in one entry take no longer than one.
//!
//! Invariant: the count depends only on the entry and the stored rows, never on a clock or on what
//! is cached, so every replica stops at the same point.

use tributary_value::meter::{self, STEPS_PER_BYTE};
use tributary_value::{Meter, SqlError, SqlResult, SqlState, Value};

use super::earlier;
use crate::{Expect, Failure, Op, Verb, WriteResult};

/// What finding and decoding a row costs apart from its bytes, as so many more bytes.
pub(super) const ROW: usize = 128;
/// About a second at most. That is enough to go through a million narrow rows.
const RESERVE: u64 = 1 << 30;
/// An op's own share: this much, and enough to copy the values that it carries a few times.
/// Those of one write come to no more than the reserve.
const SHARE_OF_OP: u64 = 16 << 10;
/// The part of that share for each byte that it carries.
const SHARE_OF_BYTE: u64 = 4 * STEPS_PER_BYTE;

/// The most that deriving sources may cost in one entry: a few of them after the largest write.
pub(super) const DERIVING: u64 = 2 << 30;
/// And naming the keys of those that it was not enough for, which is several times cheaper. As
/// much again is for doing that without their filters.
const LISTING: u64 = 1 << 30;
/// Enough for a thousand narrow rows.
const LEAST_DERIVING: u64 = 2 << 20;
/// A step of a backfill ends early after this much, however few rows that was.
pub(super) const FILLING_STEPS: u64 = 8 << 20;
/// How many rows an entry may derive again because a row that is attached to them has changed,
/// which takes some tens of milliseconds. Each such changed row adds a few.
const FAN_OUT: usize = 32 << 10;
/// What each source is sure of, whatever the others have used.
const LEAST_FAN_OUT: usize = 1 << 10;
/// The few that each changed row adds, so that a large write of ordinary rows lapses nothing.
pub(super) const FAN_OUT_OF_ROW: usize = 16;

/// Counts a stored row that a write reads.
pub(super) fn read_row(bytes: usize) -> SqlResult<()> {
    meter::make(ROW + bytes)
}

/// Counts the time of decoding a row of so many stored `bytes`.
pub(super) fn decode_row(row: &[Value], bytes: usize) -> SqlResult<()> {
    spend_on_values(row, bytes, 8)
}

/// Counts the memory of a decoded row that a write keeps, at a step for each byte.
pub(super) fn hold_row(row: &[Value], bytes: usize) -> SqlResult<()> {
    spend_on_values(row, bytes, 24)
}

/// [`read_row`] has paid for an ordinary row. But an array's element may be stored in one byte, and a
/// column that was added later in none.
fn spend_on_values(row: &[Value], bytes: usize, steps_each: u64) -> SqlResult<()> {
    if earlier::decodes_for_free() {
        return Ok(());
    }
    let elements: usize = row.iter().filter_map(Value::as_array).map(<[Value]>::len).sum();
    let paid = (ROW + bytes) as u64 * STEPS_PER_BYTE;
    meter::spend((steps_each * (row.len() + elements) as u64).saturating_sub(paid))
}

/// What is left for the writes of an entry.
pub(super) struct Allowance {
    reserve: u64,
}

impl Default for Allowance {
    fn default() -> Self {
        Self { reserve: RESERVE }
    }
}

impl Allowance {
    /// Runs one write under a meter. What it leaves of its share is not passed on.
    pub fn run<E>(
        &mut self,
        ops: &[Op],
        write: impl FnOnce() -> Result<WriteResult, E>,
    ) -> Result<WriteResult, E> {
        let share = ops.iter().map(|op| SHARE_OF_OP + SHARE_OF_BYTE * carried(op) as u64);
        let share = share.sum::<u64>().min(RESERVE);
        let mut meter = Meter::new(share + self.reserve);
        let mut result = meter.run(write)?;
        if meter.used() >= share + self.reserve
            && let Err(Failure::Error { error, .. }) = &mut result
        {
            *error = self.exceeded();
        }
        self.reserve = self.reserve.saturating_sub(meter.used().saturating_sub(share));
        Ok(result)
    }

    fn exceeded(&self) -> SqlError {
        if self.reserve < RESERVE - RESERVE / 16 {
            return SqlError::refused("the shard is busy with other costly writes");
        }
        SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the write is too much work for one shard")
            .with_detail("It may take about a second there, and read and make about 256 MiB.")
            .with_hint("Split it into several statements, by primary key.")
    }
}

/// The bytes of the rows that an op holds.
fn carried(op: &Op) -> usize {
    let bytes = |row: &Vec<Value>| row.iter().map(|value| 8 + value.weight()).sum::<usize>();
    let written = match &op.verb {
        Verb::Insert { row, .. } => bytes(row),
        Verb::Swap { old, new, .. } => old.iter().chain(new).map(bytes).sum(),
        Verb::Vacate { old, .. } => bytes(old),
        Verb::Put { row, .. } => row.iter().map(bytes).sum(),
        Verb::Update { set, .. } => {
            set.iter().filter_map(|(_, expr)| expr.as_const()).map(Value::weight).sum()
        }
        Verb::Delete { .. } | Verb::Read { .. } => 0,
    };
    match &op.expect {
        Some(Expect::Rows(rows)) => written + rows.iter().map(|it| ROW + bytes(it)).sum::<usize>(),
        _ => written,
    }
}

/// What is left for deriving the sources. A write never fails on account of a cache, so a source
/// that would take more has its changes left [untold](super::untold), or [lapses](super::lapse). Each
/// is sure of a little, so that it does not fail only because another table's was costly in the same entry.
pub(super) struct Effort {
    steps: u64,
    /// Without the sources' filters, and with them.
    listing: [u64; 2],
    fan_out: usize,
    /// How many bytes have been read of tables that are emptied.
    pub wiped: usize,
    /// And how many steps have gone into naming their keys.
    wiped_steps: u64,
}

impl Default for Effort {
    fn default() -> Self {
        Self { steps: DERIVING, listing: [LISTING; 2], fan_out: FAN_OUT, wiped: 0, wiped_steps: 0 }
    }
}

impl Effort {
    /// Runs one source's part under a meter, of at `most` so many steps. `derive` counts down how many
    /// rows it may fan out to.
    pub fn run<T>(&mut self, most: u64, derive: impl FnOnce(&mut usize) -> T) -> T {
        Self::spend(&mut self.steps, &mut self.fan_out, most, derive)
    }

    /// The same for naming its keys.
    pub fn list<T>(&mut self, is_filtered: bool, list: impl FnOnce(&mut usize) -> T) -> T {
        Self::spend(&mut self.listing[usize::from(is_filtered)], &mut self.fan_out, u64::MAX, list)
    }

    /// The same if its table is emptied. All such sources together get what making so many `bytes` costs.
    pub fn list_wiped<T>(&mut self, bytes: usize, list: impl FnOnce(&mut usize) -> T) -> T {
        let all = (bytes as u64).saturating_mul(STEPS_PER_BYTE);
        let mut left = all.saturating_sub(self.wiped_steps);
        let most = left;
        let output = Self::spend(&mut left, &mut self.fan_out, most, list);
        self.wiped_steps = all - left;
        output
    }

    fn spend<T>(
        steps: &mut u64,
        fan_out: &mut usize,
        most: u64,
        work: impl FnOnce(&mut usize) -> T,
    ) -> T {
        let mut meter = Meter::new((*steps).max(LEAST_DERIVING).min(most));
        *fan_out = (*fan_out).max(LEAST_FAN_OUT);
        let output = meter.run(|| work(fan_out));
        *steps = steps.saturating_sub(meter.used());
        output
    }
}
