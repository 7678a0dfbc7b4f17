//! When the root releases each epoch that is ready, and what it promises. No I/O. Times are on its boot clock.
//!
//! An epoch is released when the last promise ends. The next word is the first to list it, so a promise has to last
//! until that word has reached the nodes. Each says how long that takes, and the root goes by the median.
//!
//! Invariant: no epoch gets a time before the end of a promise that has been made here, in whatever term.

use std::collections::VecDeque;
use std::time::Duration;

use tributary_host::{Address, Bug, Host};

use super::clock::Stamp;
use super::{LONGEST_PROMISE, Word, gap};
use crate::lease::register::{Promise, Ready};
use crate::{Epoch, NodeId};

/// Until a node has said what it needs: enough for round trips of 2 ms.
pub(super) const FIRST_WISH: Duration = Duration::from_millis(7);
/// The median is of so many of the latest.
const WISHES: usize = 32;

#[derive(Default)]
pub(crate) struct Timetable {
    term: u64,
    /// Any epoch through this may have been released by an earlier root.
    inherited: Epoch,
    /// The last whose time has come.
    timely: Epoch,
    /// Later ones, with their times. There is at most one for each promise that has yet to end.
    due: VecDeque<(Epoch, Duration)>,
    promised: Duration,
    /// Who has to note a promise. `None` unless promises are being made.
    voters: Option<Vec<Address>>,
    wishes: VecDeque<Duration>,
}

impl Timetable {
    /// For a root that has just been elected.
    pub fn begin(&mut self, (term, inherited): (u64, Epoch), released: Epoch) {
        (self.term, self.inherited, self.timely, self.voters) = (term, inherited, released, None);
        self.due.clear();
    }

    /// Starts or stops the promises. Returns whether they have just started.
    pub fn set_voters(&mut self, voters: Option<&[Address]>) -> bool {
        let starts = self.voters.is_none() && voters.is_some();
        if self.voters.as_deref() != voters {
            self.voters = voters.map(Vec::from);
        }
        starts
    }

    /// Takes the newest epoch that is ready.
    pub fn add(&mut self, ready: Epoch, now: Duration, host: &Host) {
        if ready > self.ready(now).epoch {
            let promised =
                if host.has_bug(Bug::ReleasedBeforePromise) { now } else { self.promised };
            self.due.pop_back_if(|(_, time)| *time >= promised);
            self.due.push_back((ready, promised.max(now)));
        }
    }

    /// The last epoch whose time has come.
    pub fn timely(&mut self, now: Duration) -> Epoch {
        while let Some((epoch, _)) = self.due.pop_front_if(|(_, time)| *time <= now) {
            self.timely = epoch;
        }
        self.timely
    }

    /// How long it is until the next release, if one is due.
    pub fn next(&self, now: Duration) -> Option<Duration> {
        self.due.front().map(|(_, time)| time.saturating_sub(now))
    }

    pub fn ready(&self, now: Duration) -> Ready {
        let (epoch, time) = self.due.back().copied().unwrap_or((self.timely, now));
        Ready { epoch, left: time.saturating_sub(now) }
    }

    /// Some node would seldom be without a word if promises lasted this much longer than the gap between words.
    pub fn hear(&mut self, wish: Duration) {
        self.wishes.truncate(WISHES - 1);
        self.wishes.push_front(wish);
    }

    /// How long the next promise will be.
    pub fn length(&self, host: &Host) -> Duration {
        let mut wishes = Vec::from(self.wishes.clone());
        wishes.sort_unstable();
        let wish = wishes.get(wishes.len() / 2).copied().unwrap_or(FIRST_WISH);
        (gap(host.tick()) + wish).min(LONGEST_PROMISE)
    }

    /// Makes a promise, if they are being made. Its word must not leave before a majority has noted it.
    pub fn promise(&mut self, root: NodeId, made: Stamp, host: &Host) -> Option<(Promise, Word)> {
        let (voters, now, term) = (self.voters.clone()?, made.time, self.term);
        self.promised = self.promised.max(now + self.length(host));
        let (released, length) = (self.timely(now), self.promised - now);
        let floor = match host.has_bug(Bug::NewRootHidesInherited) {
            true => released,
            false => released.max(self.inherited),
        };
        let due = self.due.iter().map(|(epoch, time)| (*epoch, *time - now)).collect();
        let word =
            Word { term, root, made, released, floor, due, promise: length, gap: gap(host.tick()) };
        Some((Promise { term, voters, ready: self.ready(now), length }, word))
    }
}
