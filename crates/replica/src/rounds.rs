//! When a node's leaders may propose.
//!
//! Most of a write's cost is per batch: wake-ups, packets and syncs, on three nodes. Writes that
//! are spread over many groups would each pay it in full. So all groups propose together, in
//! *rounds*, at a limited average rate. A few rounds may come early, so a quiet node adds no delay.
//!
//! Once writers overlap, whatever can wait does so for the *beat*, a slower round. A node that is
//! sent entries in the second half of its wait beats at once. That draws peers into step without a
//! shared clock, so that they share syncs and packets, and their writes share an epoch.
//! After a beat the log waits a moment for the peers that took part in the last, so one sync does.
//!
//! A node that is turning reads away beats half as often, which leaves them a little more CPU.

use std::collections::BTreeSet;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};
use tributary_host::Address;

use crate::{GroupId, Options};

/// How far ahead of their pace rounds may run, so that a short burst does not wait.
const EARLY_ROUNDS: u32 = 8;
/// The longest that the log waits for peers after a beat.
const GATHERING: Duration = Duration::from_millis(1);

/// How much company a node's [patient](crate::Haste::Patient) commands have had lately. A rate
/// could not tell one quick client, whom a beat would only slow down, from many.
#[derive(Default)]
pub struct Company {
    present: Arc<()>,
    /// A moving average of the others present when one arrives, in units of `1 / Self::ONE`.
    company: AtomicUsize,
    /// Whether the node had more reads than it could serve when the last of them arrived.
    pub is_overloaded: AtomicBool,
}

/// Counts as one of the company until it is dropped.
pub struct Presence {
    _counted: Arc<()>,
}

impl Company {
    /// The scale of a fixed-point number.
    const ONE: usize = 1024;
    /// The average is over about this many arrivals.
    const MEMORY: usize = 16;
    /// So that one burst does not make a lone client look like many for long.
    const MOST_COUNTED: usize = 4;

    pub fn enter(&self) -> Presence {
        let others = (Arc::strong_count(&self.present) - 1).min(Self::MOST_COUNTED);
        let kept = self.company.load(Relaxed) * (Self::MEMORY - 1);
        self.company.store((kept + others * Self::ONE) / Self::MEMORY, Relaxed);
        Presence { _counted: self.present.clone() }
    }

    /// Under overload even a few writes had better wait for each other.
    pub fn is_thick(&self) -> bool {
        self.company.load(Relaxed) > Self::ONE / 3 || self.is_overloaded.load(Relaxed)
    }
}

pub struct Rounds {
    round: Duration,
    usual_beat: Duration,
    beat: Duration,
    /// When the rounds so far would end, had each taken a whole interval.
    booked_until: Instant,
    last_beat: Instant,
    /// The peers whose entries have arrived since the last turn.
    prompters: Vec<Address>,
    /// Those whose entries have arrived since the last beat.
    heard: BTreeSet<Address>,
    /// Those who were heard in the beat before, and not yet in this one.
    awaited: BTreeSet<Address>,
    turn: Access,
    waiting: BTreeSet<GroupId>,
    timer: Pin<Box<Sleep>>,
}

#[derive(PartialEq, Eq)]
enum Access {
    Closed,
    /// The turn becomes a round if anyone proposes who is in a hurry, or the beat is due.
    Open(Instant),
    Round,
}

impl Rounds {
    pub fn new(&Options { round, beat, .. }: &Options) -> Self {
        let now = Instant::now();
        Self {
            round,
            usual_beat: beat,
            beat,
            booked_until: now,
            last_beat: now,
            prompters: Vec::new(),
            heard: BTreeSet::new(),
            awaited: BTreeSet::new(),
            turn: Access::Closed,
            waiting: BTreeSet::new(),
            timer: Box::pin(sleep_until(now)),
        }
    }

    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.beat = if is_overloaded { 2 * self.usual_beat } else { self.usual_beat };
    }

    /// A peer has had a round.
    pub fn prompt(&mut self, peer: &Address) {
        if self.prompters.last() != Some(peer) {
            self.prompters.push(peer.clone());
        }
    }

    fn beat(&mut self, now: Instant) {
        self.last_beat = now;
        self.awaited = std::mem::take(&mut self.heard);
    }

    /// Says until when the log may wait for more entries, if any are expected.
    pub fn end_turn(&mut self) -> Option<Instant> {
        for peer in self.prompters.drain(..) {
            self.awaited.remove(&peer);
            self.heard.insert(peer);
        }
        let until = self.last_beat + GATHERING;
        (!self.awaited.is_empty() && Instant::now() < until).then_some(until)
    }

    /// Returns the groups whose wait may be over.
    pub fn begin_turn(&mut self) -> BTreeSet<GroupId> {
        let now = Instant::now();
        if !self.prompters.is_empty() && now >= self.last_beat + self.beat / 2 {
            self.turn = Access::Round;
            self.beat(now);
        } else {
            self.turn = if now < self.next_round() { Access::Closed } else { Access::Open(now) };
            if now < self.timer.deadline() {
                return BTreeSet::new();
            }
        }
        std::mem::take(&mut self.waiting)
    }

    fn next_round(&self) -> Instant {
        let early = self.booked_until.checked_sub(EARLY_ROUNDS * self.round);
        early.unwrap_or(self.last_beat)
    }

    /// Whether `group` may propose in this turn. If not, it is returned by a later one.
    pub fn admit(&mut self, group: GroupId, awaits_beat: bool) -> bool {
        let next_beat = self.last_beat + self.beat;
        match self.turn {
            Access::Round => return true,
            Access::Open(now) if !awaits_beat || now >= next_beat => {
                self.booked_until = self.booked_until.max(now) + self.round;
                self.turn = Access::Round;
                if now >= next_beat {
                    self.beat(now);
                }
                return true;
            }
            Access::Open(_) | Access::Closed => {}
        }
        let due = if awaits_beat { self.next_round().max(next_beat) } else { self.next_round() };
        if self.waiting.is_empty() || due < self.timer.deadline() {
            self.timer.as_mut().reset(due);
        }
        self.waiting.insert(group);
        false
    }

    /// The groups that are still waiting in a turn that has become a round, and may join it.
    pub fn latecomers(&mut self) -> BTreeSet<GroupId> {
        if self.turn == Access::Round { std::mem::take(&mut self.waiting) } else { BTreeSet::new() }
    }

    /// Completes when there are groups waiting, and their round may start.
    pub async fn due(&mut self) {
        if self.waiting.is_empty() {
            std::future::pending().await
        }
        self.timer.as_mut().await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const GROUPS: [GroupId; 2] = [GroupId(1), GroupId(2)];

    /// Just after a beat, with the first group waiting for the next.
    async fn waiting() -> (Rounds, Duration) {
        let options = Options::default();
        let mut rounds = Rounds::new(&options);
        advance(options.beat).await;
        for admitted in [true, false] {
            rounds.begin_turn();
            assert_eq!(rounds.admit(GROUPS[0], true), admitted);
        }
        (rounds, options.beat)
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiting_group_gets_the_next_beat() {
        let (mut rounds, _) = waiting().await;
        rounds.due().await;
        assert_eq!(rounds.begin_turn(), [GROUPS[0]].into());
        assert!(rounds.admit(GROUPS[0], true));
    }

    #[tokio::test(start_paused = true)]
    async fn under_overload_it_waits_for_two() {
        let (mut rounds, beat) = waiting().await;
        rounds.set_overloaded(true);
        for admitted in [false, true] {
            advance(beat).await;
            assert_eq!(rounds.begin_turn(), [GROUPS[0]].into());
            assert_eq!(rounds.admit(GROUPS[0], true), admitted);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_brings_the_beat_forward_only_in_its_second_half() {
        let (mut rounds, beat) = waiting().await;
        for beats in [false, true] {
            advance(beat / 3).await;
            rounds.prompt(&"a:1".into());
            assert_eq!(!rounds.begin_turn().is_empty(), beats);
            assert_eq!(rounds.admit(GROUPS[0], true), beats);
            rounds.end_turn();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_log_waits_briefly_for_the_peers_of_the_last_beat() {
        let (mut rounds, beat) = waiting().await;
        let mut waits_after = |peers: &[&str]| {
            peers.iter().for_each(|peer| rounds.prompt(&(*peer).into()));
            rounds.begin_turn();
            rounds.end_turn().is_some()
        };
        assert!(!waits_after(&["a:1", "b:1"]));
        advance(beat).await;
        assert!(waits_after(&["a:1"]));
        assert!(!waits_after(&["b:1"]));
        advance(beat).await;
        assert!(waits_after(&["b:1"]));
        advance(GATHERING).await;
        assert!(!waits_after(&[]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_pressing_group_does_not_wait_and_takes_the_others_along() {
        let (mut rounds, _) = waiting().await;
        assert!(rounds.admit(GROUPS[1], false));
        assert_eq!(rounds.latecomers(), [GROUPS[0]].into());
    }

    #[test]
    fn one_client_is_no_crowd_however_quick() {
        let company = Company::default();
        let many: Vec<_> = (0..20).map(|_| company.enter()).collect();
        assert!(company.is_thick());
        drop(many);
        (0..50).for_each(|_| drop(company.enter()));
        assert!(!company.is_thick());
    }
}
