//! When a node's leaders may propose, and when its log is synced. No I/O, and no clock of its own.
//!
//! Writes that are spread over many groups would each pay for their own packets and syncs. So all
//! groups propose together, in *rounds*, at a limited average rate. A few rounds may come early, so a
//! quiet node adds no delay.
//!
//! While the cluster has a [`Tick`], whatever can wait does so for that. Peers then send their entries
//! at the same moment, and the log waits briefly for them, so that one sync does for all. A peer whose
//! tick comes a little sooner brings ours forward.
//!
//! Invariant: a group that is not admitted is returned by a turn that begins at [`Rounds::due`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use tributary_host::{Address, Tick};

use crate::GroupId;

/// How far ahead of their pace rounds may run, so that a short burst does not wait.
const EARLY_ROUNDS: u32 = 8;
/// The longest that the log waits for peers after a tick. An idle one may wake a millisecond late.
const GATHERING: Duration = Duration::from_micros(1200);
/// It waits for those that have sent entries within so many ticks. A second sync costs more than a vain wait.
const REMEMBERED_TICKS: u32 = 4;

pub struct Rounds {
    round: Duration,
    /// When the rounds so far would end, had each taken a whole interval.
    booked_until: Instant,
    /// When this turn began, and the cluster's tick then.
    now: Instant,
    tick: Option<Tick>,
    is_round: bool,
    /// When this node last took a tick.
    ticked: Instant,
    /// The tick that some group is waiting for.
    next_tick: Option<Instant>,
    /// Whether some group is waiting only for the next round.
    is_pressed: bool,
    waiting: BTreeSet<GroupId>,
    /// The peers whose entries have arrived since the last turn.
    prompters: Vec<Address>,
    /// When each peer's last did.
    heard: BTreeMap<Address, Instant>,
}

impl Rounds {
    pub fn new(round: Duration, now: Instant) -> Self {
        Self {
            round,
            booked_until: now,
            now,
            tick: None,
            is_round: false,
            ticked: now,
            next_tick: None,
            is_pressed: false,
            waiting: BTreeSet::new(),
            prompters: Vec::new(),
            heard: BTreeMap::new(),
        }
    }

    /// A peer has had a round.
    pub fn prompt(&mut self, peer: &Address) {
        if self.prompters.last() != Some(peer) {
            self.prompters.push(peer.clone());
        }
    }

    /// Returns the groups whose wait may be over.
    pub fn begin_turn(&mut self, tick: Option<Tick>, now: Instant) -> BTreeSet<GroupId> {
        (self.tick, self.now) = (tick, now);
        self.is_round = self.is_prompted() || self.next_tick.is_some_and(|due| now >= due);
        if self.is_round {
            let memory = tick.map_or(Duration::ZERO, |tick| REMEMBERED_TICKS * tick.period);
            self.heard.retain(|_, heard| now < *heard + memory);
            (self.ticked, self.next_tick) = (now, None);
        }
        self.heard.extend(self.prompters.drain(..).map(|peer| (peer, now)));
        let is_over = self.is_round || self.is_pressed && now >= self.next_round();
        if is_over { self.release() } else { BTreeSet::new() }
    }

    /// Whether a peer has had its round for a tick that is near, and that this node has yet to take.
    fn is_prompted(&self) -> bool {
        self.tick.filter(|_| !self.prompters.is_empty()).is_some_and(|tick| {
            let near = tick.last(self.now + tick.period / 4);
            self.now < near + tick.period / 2 && self.ticked + tick.period / 3 < near
        })
    }

    fn release(&mut self) -> BTreeSet<GroupId> {
        (self.is_pressed, self.next_tick) = (false, None);
        std::mem::take(&mut self.waiting)
    }

    fn next_round(&self) -> Instant {
        self.booked_until.checked_sub(EARLY_ROUNDS * self.round).unwrap_or(self.now)
    }

    /// Whether `group` may propose in this turn. If not, it is returned by a later one.
    pub fn admit(&mut self, group: GroupId, is_pressing: bool) -> bool {
        match self.tick.filter(|_| !is_pressing) {
            _ if self.is_round => return true,
            None if self.now >= self.next_round() => {
                self.booked_until = self.booked_until.max(self.now) + self.round;
                self.is_round = true;
                return true;
            }
            None => self.is_pressed = true,
            Some(tick) => {
                // A tick that was brought forward is not taken again.
                let after = self.now.max(self.ticked + tick.period / 3);
                self.next_tick.get_or_insert_with(|| tick.next(after));
            }
        }
        self.waiting.insert(group);
        false
    }

    /// The groups that are still waiting in a turn that has become a round, and may join it.
    pub fn latecomers(&mut self) -> BTreeSet<GroupId> {
        if self.is_round { self.release() } else { BTreeSet::new() }
    }

    /// Until when the log may wait for more entries, if any are expected.
    pub fn gathering(&self) -> Option<Instant> {
        let until = self.ticked + GATHERING;
        (self.now < until && self.heard.values().any(|heard| *heard < self.ticked)).then_some(until)
    }

    /// When the groups that are waiting may have their round.
    pub fn due(&self) -> Option<Instant> {
        self.next_tick.into_iter().chain(self.is_pressed.then(|| self.next_round())).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUPS: [GroupId; 2] = [GroupId(1), GroupId(2)];
    const PERIOD: Duration = Duration::from_millis(8);

    /// Just after a tick, with the first group waiting for the next.
    fn waiting() -> (Rounds, Tick) {
        let tick = Tick { at: Instant::now(), period: PERIOD };
        let mut rounds = Rounds::new(PERIOD / 4, tick.at);
        rounds.begin_turn(Some(tick), tick.at + PERIOD / 8);
        assert!(!rounds.admit(GROUPS[0], false));
        (rounds, tick)
    }

    #[test]
    fn a_waiting_group_gets_the_next_tick_even_if_the_cluster_has_fallen_quiet() {
        for is_busy in [true, false] {
            let (mut rounds, tick) = waiting();
            assert_eq!(rounds.due(), Some(tick.at + PERIOD));
            let released = rounds.begin_turn(is_busy.then_some(tick), tick.at + PERIOD);
            assert_eq!(released, [GROUPS[0]].into());
            assert!(rounds.admit(GROUPS[0], false));
            assert_eq!(rounds.due(), None);
        }
    }

    #[test]
    fn a_peer_brings_forward_only_a_tick_that_is_near_and_that_is_then_over() {
        let (mut rounds, tick) = waiting();
        for (sixteenths, is_round) in [(3, false), (11, false), (13, true), (15, false)] {
            rounds.prompt(&"a:1".into());
            let released = rounds.begin_turn(Some(tick), tick.at + PERIOD * sixteenths / 16);
            assert_eq!(
                (!released.is_empty(), rounds.admit(GROUPS[0], false)),
                (is_round, is_round)
            );
        }
        assert_eq!(rounds.due(), Some(tick.at + 2 * PERIOD));
    }

    #[test]
    fn the_log_waits_briefly_for_the_peers_of_recent_ticks() {
        let (mut rounds, tick) = waiting();
        let mut waits_after = |time, peers: &[&str]| {
            peers.iter().for_each(|peer| rounds.prompt(&(*peer).into()));
            rounds.begin_turn(Some(tick), tick.at + time);
            rounds.gathering().is_some()
        };
        assert!(!waits_after(PERIOD, &["a:1", "b:1"]));
        assert!(waits_after(2 * PERIOD, &["a:1"]));
        assert!(!waits_after(2 * PERIOD, &["b:1"]));
        assert!(waits_after(3 * PERIOD, &["b:1"]));
        assert!(!waits_after(3 * PERIOD + GATHERING, &[]));
        assert!(!waits_after(9 * PERIOD, &["b:1"]));
    }

    #[test]
    fn a_pressing_group_does_not_wait_and_takes_the_others_along() {
        let (mut rounds, _) = waiting();
        assert!(rounds.admit(GROUPS[1], true));
        assert_eq!(rounds.latecomers(), [GROUPS[0]].into());
    }
}
