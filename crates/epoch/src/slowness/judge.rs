//! Whether this node is *late*, by one account of the time that it has lost, and by its peers' accounts. No I/O.
//!
//! Invariant: a node is found late only while its debt is over twice the median record. So a machine that is equally
//! busy for all seldom makes one late. Records arrive late and sentences last, so any number can be late at once. It
//! is the sequencer that lets only a minority stand aside.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tributary_host::Shortage;

/// A debt fades by `e` in this many seconds.
const MEMORY: f32 = 3.0;
/// And the worst that it has been, by which peers are judged. Stalls come by chance, so a quiet moment proves little.
const LONG_MEMORY: f32 = 10.0;
/// The debt that a node may have beside peers that have none, in milliseconds: three short stalls, or two long ones.
const TOLERATED: f32 = 40.0;
/// It may also have this many times the standard's.
const LATITUDE: f32 = 2.0;
/// The root does more, and so loses more on a busy machine. Its successor would fare no better.
const ROOTS_LATITUDE: f32 = 2.0 * LATITUDE;
/// A stall counts whole up to the first of these, in milliseconds, and then less and less, up to the second.
/// One, however long, says nothing about the next.
const STALL: (f32, f32) = (12.0, 30.0);
/// The charge for a tenth of a second in which a node was [behind](Judge::note_behind). It takes a dozen in a row.
const BEHIND: f32 = 4.0;
/// Workers that wait for less than this share of their time, or for less than half as long as they run, keep up.
const SHORT: (f32, f32) = (0.2, 0.5);
/// How long it must be steady. It may be so only because it was relieved, and each change moves leaders.
const PROBATION: Duration = Duration::from_secs(5);
/// The same if it was late again within twice this.
const LONG_PROBATION: Duration = Duration::from_secs(30);

/// How a node has lately fared, at its worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    /// In milliseconds.
    debt: u16,
    /// How long its workers waited for a core, in hundredths of the time that they ran.
    waiting: u16,
}

impl Record {
    /// The standard of some nodes: the median, or the worse of the middle two.
    pub fn standard(records: impl Iterator<Item = Record>) -> Option<Record> {
        let (mut debts, mut waits): (Vec<_>, Vec<_>) =
            records.map(|it| (it.debt, it.waiting)).unzip();
        let rank = (!debts.is_empty()).then_some(debts.len() / 2)?;
        let [debt, waiting] = [&mut debts, &mut waits].map(|it| *it.select_nth_unstable(rank).1);
        Some(Record { debt, waiting })
    }
}

pub(crate) struct Judge {
    /// The time lost, less what has faded by `faded`.
    debt: f32,
    faded: Instant,
    /// A moving average.
    shortage: Shortage,
    worst_debt: f32,
    worst_waiting: f32,
    standard: Option<Record>,
    /// While it is late: when it was last not steady, and its probation.
    sentence: Option<(Instant, Duration)>,
    /// When it last served one out.
    released: Option<Instant>,
}

fn waiting(Shortage { ran, waited }: Shortage) -> f32 {
    waited / ran.max(1e-3)
}

impl Judge {
    pub fn new(now: Instant) -> Judge {
        Judge {
            debt: 0.0,
            faded: now,
            shortage: Shortage::default(),
            worst_debt: 0.0,
            worst_waiting: 0.0,
            standard: None,
            sentence: None,
            released: None,
        }
    }

    pub fn is_late(&self) -> bool {
        self.sentence.is_some()
    }

    fn charge(&mut self, millis: f32, now: Instant) {
        let passed = (now - self.faded).as_secs_f32();
        (self.debt, self.faded) =
            (self.debt * (-passed / MEMORY).exp() + millis, self.faded.max(now));
        let fading = (-passed / LONG_MEMORY).exp();
        (self.worst_debt, self.worst_waiting) =
            (self.worst_debt * fading, self.worst_waiting * fading);
        let usual = self.standard.map_or(0.0, |it| f32::from(it.debt));
        match &mut self.sentence {
            Some((unsteady, _)) if millis > 0.0 && self.debt > TOLERATED / 2.0 + usual => {
                *unsteady = now
            }
            // Or the next node to be late would be measured against this one, long after it has recovered.
            Some(_) => {}
            None => {
                self.worst_debt = self.worst_debt.max(self.debt);
                self.worst_waiting = self.worst_waiting.max(waiting(self.shortage));
            }
        }
    }

    /// The whole process stood still for so long.
    pub fn note_stall(&mut self, time: Duration, now: Instant) {
        let millis = time.as_secs_f32() * 1e3;
        self.charge(millis.min(STALL.0 + millis / 8.0).min(STALL.1), now);
    }

    /// Takes the last tenth of a second. A node that has nothing to do loses no time, however short of cores it is.
    /// So it is the waiting for each unit of work that is held against its peers', and not the time lost.
    pub fn note_shortage(&mut self, shortage: Shortage, now: Instant) {
        let smooth = |old: f32, new: f32| old + (new - old) / 8.0;
        let Shortage { ran, waited } = self.shortage;
        self.shortage =
            Shortage { ran: smooth(ran, shortage.ran), waited: smooth(waited, shortage.waited) };
        let usual = self.standard.map_or(f32::INFINITY, |it| f32::from(it.waiting) / 100.0);
        let is_short = shortage.waited > SHORT.0 && waiting(shortage) > SHORT.1 + LATITUDE * usual;
        self.charge(if is_short { STALL.0 } else { 0.0 }, now);
    }

    /// For a tenth of a second it was far behind its peers, for whatever reason.
    pub fn note_behind(&mut self, now: Instant) {
        self.charge(BEHIND, now);
    }

    pub fn record(&self) -> Record {
        let waiting = self.worst_waiting.max(waiting(self.shortage));
        Record { debt: self.worst_debt.max(self.debt) as u16, waiting: (100.0 * waiting) as u16 }
    }

    /// Gives the verdict, by the voters' word of all the records.
    pub fn hear(&mut self, standard: Record, is_root: bool, now: Instant) {
        self.standard = Some(standard);
        self.charge(0.0, now);
        let usual = f32::from(standard.debt);
        let Some((unsteady, probation)) = self.sentence else {
            if self.debt > TOLERATED + usual * if is_root { ROOTS_LATITUDE } else { LATITUDE } {
                let is_again = self.released.is_some_and(|it| now < it + 2 * LONG_PROBATION);
                self.sentence = Some((now, if is_again { LONG_PROBATION } else { PROBATION }));
            }
            return;
        };
        if usual > TOLERATED && f32::from(self.record().debt) < TOLERATED / 2.0 + usual {
            // The others are no better off. Their standard is of their worst, so a lull of its own does not show that.
            self.sentence = None;
        } else if now >= unsteady + probation {
            self.debt = self.debt.min(TOLERATED / 2.0);
            (self.sentence, self.released) = (None, Some(now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Each tenth of a second `happens` to every node, and then all are judged. Returns who is late after each.
    fn trial(
        nodes: usize,
        tenths: u32,
        mut happens: impl FnMut(u32, usize, &mut Judge, Instant),
    ) -> Vec<Vec<usize>> {
        let start = Instant::now();
        let mut judges = Vec::from_iter((0..nodes).map(|_| Judge::new(start)));
        let step = |tenth| {
            let now = start + 100 * tenth * MS;
            // Each hears of the others a renewal late.
            let standard = Record::standard(judges.iter().map(Judge::record)).unwrap();
            for (node, judge) in judges.iter_mut().enumerate() {
                happens(tenth, node, judge, now);
                judge.hear(standard, false, now);
            }
            (0..nodes).filter(|node| judges[*node].is_late()).collect()
        };
        (0..tenths).map(step).collect()
    }

    fn first_and_last(late: &[Vec<usize>]) -> Option<(usize, usize)> {
        let is_any = |it: &Vec<usize>| !it.is_empty();
        late.iter().position(is_any).zip(late.iter().rposition(is_any))
    }

    #[test]
    fn only_repeated_stalls_count_and_they_are_forgotten() {
        let late = |millis: u32, tenths: &[u32]| {
            first_and_last(&trial(3, 1000, |tenth, node, judge, now| {
                if node == 0 && tenths.contains(&tenth) {
                    judge.note_stall(millis * MS, now);
                }
            }))
        };
        assert_eq!(late(60_000, &[0, 100, 200]), None);
        assert_eq!(late(20, &[0, 2]), None);
        assert_eq!(late(20, &[0, 2, 4]), Some((4, 53)));
        assert_eq!(late(200, &[0, 5]), Some((5, 54)));
        assert_eq!(late(200, &[0, 5, 200, 205]), Some((5, 504)));
    }

    #[test]
    fn stalls_that_all_have_by_chance_make_none_late() {
        for (nodes, one_in) in [1, 2, 5, 10, 30].into_iter().flat_map(|it| [(3, it), (40, it)]) {
            let late = trial(nodes, 6000, |tenth, node, judge, now| {
                let dice = crate::mix(u64::from(tenth) << 8 | node as u64);
                if dice.is_multiple_of(one_in) {
                    judge.note_stall(MS * ((dice >> 32) % 40) as u32, now);
                }
            });
            let tenths = late.iter().map(Vec::len).sum::<usize>() / nodes;
            assert!(
                tenths < 50,
                "{tenths} tenths for each of {nodes}, with a stall in one of {one_in}"
            );
        }
    }

    #[test]
    fn a_shortage_counts_only_beside_peers_that_get_a_core_when_they_want_one() {
        let late = |peers: Shortage| {
            first_and_last(&trial(3, 100, |tenth, node, judge, now| {
                let own = Shortage { ran: 0.3, waited: if tenth < 20 { 0.0 } else { 0.6 } };
                judge.note_shortage(if node == 0 { own } else { peers }, now);
            }))
        };
        assert_eq!(late(Shortage { ran: 0.5, waited: 0.02 }), Some((23, 99)));
        assert_eq!(late(Shortage { ran: 0.01, waited: 0.02 }), None);
    }

    #[test]
    fn a_root_may_lose_more_than_others_on_a_machine_that_is_busy_for_all() {
        let is_late = |is_root, usual| {
            let (now, mut judge) = (Instant::now(), Judge::new(Instant::now()));
            (0..16).for_each(|_| judge.note_stall(200 * MS, now));
            judge.hear(Record { debt: usual, waiting: 0 }, is_root, now);
            judge.is_late()
        };
        assert_eq!(
            [is_late(false, 150), is_late(true, 150), is_late(true, 50)],
            [true, false, true]
        );
    }

    /// It stalls six times as often as its peers, but for a lull of three seconds in every six.
    #[test]
    fn a_lull_acquits_nobody_while_all_are_stalling() {
        let late = trial(9, 600, |tenth, node, judge, now| {
            let stalls = if node == 0 { tenth % 60 < 30 } else { tenth.is_multiple_of(6) };
            if stalls {
                judge.note_stall(12 * MS, now);
            }
        });
        assert_eq!(late.windows(2).filter(|it| it[0] != it[1]).count(), 1);
    }

    #[test]
    fn only_a_minority_stay_late() {
        for (nodes, most) in [(1, 0), (2, 0), (3, 1), (4, 1), (5, 2), (12, 5), (17, 8), (40, 19)] {
            for (stalling, late) in [(most, most), (most + 1, 0)] {
                let verdicts = trial(nodes, 100, |_, node, judge, now| {
                    if node < stalling {
                        judge.note_stall(75 * MS, now);
                    }
                });
                assert_eq!(verdicts[99].len(), late, "{stalling} of {nodes}");
            }
        }
    }
}
