//! Sorting, and rankings.
//!
//! A ranking tries its input for all of its instances at once. Each has a window of its own. Those whose windows
//! ended before they had enough rows are tried again with wider ones, as a [circuit's](crate::circuit::dataflow::Trials) are.
//!
//! Invariant: an instance's rows are given only once no unread entry could make a row that outranks one of them.

use std::cmp::Ordering;
use std::ops::Range;

use smallvec::SmallVec;
use tributary_shard::prefix;
use tributary_value::{SqlResult, meter};

use super::machine::{Machine, Stored, count_rows};
use super::steps::{Order, Step, Top};
use crate::circuit::dataflow::{Cutoff, Trials, shown_range};

/// A row that is being sorted.
pub(super) struct Ranked {
    pub owner: u32,
    pub row: u32,
    prefix: u64,
    /// Among the keys: where its own starts, where its group's ends, and where it ends.
    edges: [u32; 3],
}

impl Ranked {
    /// Values that SQL calls equal, such as 1.0 and 1.00, may differ in their bytes but not in their keys.
    pub fn is_in_group_of(&self, other: &Self, keys: &[u8]) -> bool {
        self.owner == other.owner && self.group(keys) == other.group(keys)
    }

    pub fn group<'a>(&self, keys: &'a [u8]) -> &'a [u8] {
        &keys[self.edges[0] as usize..self.edges[1] as usize]
    }

    #[inline]
    fn compare(&self, other: &Self, (order, stored, keys): (&Order, Stored, &[u8])) -> Ordering {
        let key = |it: &Self| &keys[it.edges[0] as usize..it.edges[2] as usize];
        let fields = |it: &Self| stored.fields(&order.columns, it.row as usize);
        (self.owner, self.prefix)
            .cmp(&(other.owner, other.prefix))
            .then_with(|| key(self).cmp(key(other)).then_with(|| fields(self).cmp(fields(other))))
    }
}

/// A ranking that is under way.
pub(super) struct Try {
    /// The position of its [`Top`] among the steps.
    begin: usize,
    trials: Trials,
    /// How many entries each window is to take, and how many a scan without one may.
    pub window: usize,
    pub ration: Option<usize>,
    pub pending: SmallVec<[Pending; 1]>,
}

/// An instance that has yet to find its rows.
pub(super) struct Pending {
    shown: Range<usize>,
    /// Whether its window may have left entries out.
    pub is_cut: bool,
}

impl Try {
    /// For a lookup. It brings the spare entries too, so that what is kept of it can lose a few.
    pub fn cutoff(&self) -> Cutoff {
        Cutoff { ration: self.ration, ..self.trials.cutoff() }
    }

    /// Returns the first step of the way that is to be tried.
    fn prepare(&mut self, top: &Top) -> usize {
        let ((start, is_lossless), cutoff) = (top.ways[self.trials.way], self.trials.cutoff());
        self.window = if is_lossless { self.trials.needed.max(1) } else { cutoff.wanted };
        self.ration = cutoff.ration.map(|each| each.saturating_mul(self.pending.len()));
        self.pending.iter_mut().for_each(|it| it.is_cut = false);
        start
    }

    fn top<'a>(&self, steps: &'a [Step]) -> &'a Top {
        let Step::Begin(top) = &steps[self.begin] else { unreachable!("it began there") };
        top
    }
}

impl Machine {
    /// Lists the rows with their keys, as they come.
    pub(super) fn list(&mut self, order: &Order) -> SqlResult<()> {
        let Self { haul, registers, decoded, ranked, keys, .. } = self;
        let stored = Stored { registers, bytes: &haul.found.bytes };
        let ranks = order.ranks.map(|it| &registers[it]);
        ranked.clear();
        keys.clear();
        meter::make(32 * registers[order.owners].len())?;
        for (row, owner) in registers[order.owners].iter().enumerate() {
            let mut edges = [keys.len() as u32; 3];
            decoded.load(stored, &order.inputs, row)?;
            for (at, (part, direction)) in order.keys.iter().enumerate() {
                decoded.write_part((stored, row), (part, *direction), keys)?;
                edges[1 + usize::from(at >= order.groups)..].fill(keys.len() as u32);
            }
            let first = match order.columns.first() {
                Some(first) if order.keys.is_empty() && ranks.is_none() => {
                    stored.field(*first, row).encoded()
                }
                _ => &keys[edges[0] as usize..],
            };
            let prefix =
                ranks.map_or(prefix(first), |it| u64::from(it[row]) << 32 | prefix(first) >> 32);
            ranked.push(Ranked { owner: *owner, row: row as u32, prefix, edges });
        }
        Ok(())
    }

    /// Sorts the rows that are listed, and leaves so many of the first.
    pub(super) fn sort(&mut self, order: &Order, most: usize) {
        let Self { haul, registers, ranked, keys, .. } = self;
        let context = (order, Stored { registers, bytes: &haul.found.bytes }, &keys[..]);
        if most < ranked.len() / 2 {
            ranked.select_nth_unstable_by(most, |a, b| a.compare(b, context));
            ranked.truncate(most);
        }
        ranked.sort_unstable_by(|a, b| a.compare(b, context));
    }

    /// Each of these three returns the step to go on with.
    pub(super) fn begin(&mut self, top: &Top, begin: usize) -> SqlResult<usize> {
        let Self { haul, registers, decoded, tries, .. } = self;
        let (instances, mut pending) =
            (registers[top.instances].len(), SmallVec::<[Pending; 1]>::new());
        registers.clear(top.owners, &top.columns);
        for instance in 0..instances {
            decoded.load(Stored { registers, bytes: &haul.found.bytes }, &top.inputs, instance)?;
            pending
                .push(Pending { shown: shown_range(&top.ranking, &decoded.env)?, is_cut: false });
        }
        let Some(needed) = pending.iter().map(|it| it.shown.end).max() else { return Ok(top.end) };
        registers[top.pending].clear();
        registers[top.pending].extend(0..instances as u32);
        let trials = Trials::new(top.ways.len(), needed);
        let mut tried = Try { begin, trials, window: 0, ration: None, pending };
        let start = tried.prepare(top);
        tries.push(tried);
        Ok(start)
    }

    /// After a try in which some instance has `found` too few rows.
    pub(super) fn try_again(&mut self, steps: &[Step], found: usize) -> usize {
        let tried = self.tries.last_mut().expect("a ranking has begun");
        tried.trials.advance(found);
        tried.prepare(tried.top(steps))
    }

    pub(super) fn end(&mut self, order: &Order, steps: &[Step]) -> SqlResult<usize> {
        let mut tried = self.tries.pop().expect("a ranking has begun");
        let top = tried.top(steps);
        self.list(order)?;
        self.sort(order, if let [only] = &tried.pending[..] { only.shown.end } else { usize::MAX });
        let Self { registers, ranked, scratch: given, .. } = self;
        let (mut rest, mut fewest, mut position, mut left) = (&ranked[..], usize::MAX, 0, 0);
        given.clear();
        tried.pending.retain(|Pending { shown, is_cut }| {
            let (own, instance);
            (own, rest) = rest.split_at(rest.partition_point(|it| it.owner as usize <= position));
            (instance, position) = (registers[top.pending][position], position + 1);
            let is_short = *is_cut && own.len() < shown.end;
            if is_short {
                (registers[top.pending][left], left) = (instance, left + 1);
                fewest = fewest.min(own.len());
            } else {
                let own = own.iter().take(shown.end).skip(shown.start);
                registers[top.owners].extend(own.clone().map(|_| instance));
                given.extend(own.map(|it| it.row));
            }
            is_short
        });
        registers[top.pending].truncate(left);
        count_rows(given.len(), top.columns.len())?;
        for (from, to) in order.columns.iter().zip(&top.columns) {
            let mut column = std::mem::take(&mut registers[*to]);
            column.extend(given.iter().map(|row| registers[*from][*row as usize]));
            registers[*to] = column;
        }
        if tried.pending.is_empty() {
            return Ok(top.end);
        }
        self.tries.push(tried);
        Ok(self.try_again(steps, fewest))
    }
}
