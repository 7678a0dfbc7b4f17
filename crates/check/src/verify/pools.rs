//! What one session has been told binds every other, on any node and with no token.
//!
//! Invariant: only replies that came from a node count, since whoever goes straight to a PostgreSQL waits for no cache.

use std::collections::{BTreeMap, BTreeSet};

use super::History;
use super::writes::{Line, Version, Writes, counted};
use crate::history::{Call, Micros, Request, seconds};

#[derive(Default)]
pub struct Pool {
    /// For each line, the replies that were the first to tell of some version, and when each had come.
    told: BTreeMap<Line, Vec<(Micros, Version)>>,
    /// The sessions with `local` commits, which read those before other nodes show them.
    hasty: BTreeSet<u64>,
}

impl Pool {
    /// For a read that showed `version` or a later one.
    pub fn note_read(&mut self, call: &Call, line: Line, version: Version) {
        if !call.may_be_stale && !self.hasty.contains(&call.session) {
            self.note(call, line, version);
        }
    }

    /// For a write that was acknowledged.
    pub fn note_write(&mut self, call: &Call, writes: &Writes) {
        self.hasty.extend(call.request.is_local().then_some(call.session));
        let (line, version) = match call.request {
            Request::Write { world, stamp, local: false, .. } => {
                (Line::World(world), writes.versions[&stamp])
            }
            Request::Increment { counter } => (Line::Counter(counter), counted(call).unwrap_or(0)),
            Request::Transfer { .. } => {
                (Line::Bank, writes.line(Line::Bank).settled_before(call.span.start) + 1)
            }
            _ => return,
        };
        self.note(call, line, version);
    }

    fn note(&mut self, call: &Call, line: Line, version: Version) {
        let told = self.told.entry(line).or_default();
        let (at, newest) = told.last().copied().unwrap_or_default();
        if version > newest && !call.bypasses() {
            // Calls that end together can be recorded in either order.
            told.push((at.max(call.span.end), version));
        }
    }

    /// Why a read that was `asked` for then may not show `line` at `newest`, if it may not.
    pub fn objection(
        &self,
        (history, writes): (&History, &Writes),
        asked: Micros,
        (line, newest): (Line, Version),
    ) -> Option<String> {
        let acknowledged = writes.line(line).settled_before(asked);
        if newest < acknowledged && history.bulk_rows.is_none() {
            return Some(format!(
                "it shows {line:?} at {newest}, and {acknowledged} was acknowledged"
            ));
        }
        let told = self.told.get(&line)?;
        let &(at, least) = told[..told.partition_point(|&(at, _)| at < asked)].last()?;
        let at = seconds(at);
        (newest < least).then(|| {
            format!("it shows {line:?} at {newest}, and a node told of {least} at {at:.6} s")
        })
    }
}
