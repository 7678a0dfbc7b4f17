//! Weighs one node's load against its peers', once a second. It does no I/O and reads no clock.
//!
//! Invariants:
//!
//! - The node turns clients away only while a peer that it has just asked is taking them from a load balancer, so they
//!   are never all turned away.
//! - It ends connections only while at least half of those peers have room, once its own balancer has been told, and
//!   while those that it has ended stay away.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Requests that wait this long on average miss any limit of a few milliseconds at their 99th percentile.
const LONG_WAIT: Duration = Duration::from_millis(3);
/// A peer has room if its requests wait so many times less: the first if that is not long, or else the second.
const FAR_QUICKER: [u32; 2] = [3, 10];
/// It must also have this share of its cores to spare.
const LEAST_IDLE: f32 = 0.1;
/// Seconds in a row, so that a burst or one pause moves nobody. Its peers are likewise full only after so many.
const CONVICTING: u32 = 3;
/// Seconds in a row without a long wait, after which it takes clients again.
const ACQUITTING: u32 = 5;
/// A balancer acts on a few failed probes, and those take it a few seconds.
const HEEDED_PROBES: u32 = 3;
const HEEDED_AFTER: u32 = 2;
/// One that has not probed for so many seconds has gone.
const LONGEST_SILENCE: u32 = 35;
/// The percentage of its connections that it ends in the first second, which shows whether they come back.
const FIRST_PERCENT: usize = 2;
/// That grows so many times each second, up to [`Second::most_percent`].
const GROWTH: usize = 4;
/// What a node whose cores are all busy may end in a second. It may be only just over what it can hold.
const BUSY_PERCENT: usize = 10;
/// Seconds without ending any, after those that were ended have come back. It doubles each time, up to the longest.
const FIRST_REST: u32 = 4;
const LONGEST_REST: u32 = 300;
/// The weight of a node that takes clients again starts from at least this, and rises by so much a second.
const LEAST_WEIGHT: u8 = 10;
const WEIGHT_GAIN: u8 = 2;
pub const FULL_WEIGHT: u8 = 100;

/// A node's, over the last second.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// How long a request waited before it could begin, on average: for a worker, and for the node to be current.
    pub wait: Duration,
    /// The share of its cores' time that it had to spare.
    pub idle: f32,
    pub is_taking_clients: bool,
}

impl Load {
    fn has_room_beside(&self, own: Duration) -> bool {
        let times = FAR_QUICKER[usize::from(self.wait >= LONG_WAIT)];
        self.is_taking_clients && self.idle >= LEAST_IDLE && times * self.wait <= own.max(LONG_WAIT)
    }
}

/// What has happened in one second.
#[derive(Clone, Default)]
pub struct Second {
    pub wait: Duration,
    pub idle: f32,
    /// Of those that were asked, if they [had to be](Scale::needs_peers). One that did not answer has the default.
    pub peers: Vec<Load>,
    pub connections: usize,
    /// Clients that have logged in, and connections that were ended so that they would move.
    pub arrived: usize,
    pub moved: usize,
}

impl Second {
    /// Requests that wait beside idle cores show that the node is kept from running, since stolen time looks idle.
    /// Having fewer clients does not shorten those waits, so that share of them leaves within two seconds.
    fn most_percent(&self) -> usize {
        BUSY_PERCENT.max((50.0 * self.idle) as usize)
    }
}

pub struct Scale {
    /// Whether requests waited long in the last second.
    is_overloaded: bool,
    /// Seconds in a row for which they have, unless its peers were found to have no room.
    strikes: u32,
    weight: u8,
    /// Seconds since the last probe.
    silence: u32,
    spell: Option<Spell>,
    /// How long the next rest will be.
    next_rest: u32,
}

/// A time for which the node turns clients away.
#[derive(Default)]
struct Spell {
    connections_at_first: usize,
    /// Seconds in a row without a long wait, and without room at its peers.
    calm: u32,
    crowded: u32,
    /// Since it began: the probes, and the seconds from the first of them.
    probes: u32,
    told_for: u32,
    /// Since the last rest.
    percent: usize,
    moved: usize,
    arrived: usize,
    resting: u32,
}

impl Default for Scale {
    fn default() -> Scale {
        Scale {
            is_overloaded: false,
            strikes: 0,
            weight: FULL_WEIGHT,
            silence: u32::MAX,
            spell: None,
            next_rest: FIRST_REST,
        }
    }
}

impl Scale {
    /// Its share of new clients, as a percentage of the usual. Zero while it is overloaded.
    pub fn weight(&self) -> u8 {
        self.weight
    }

    /// Begins the weighing of a second, in which the node was asked so often whether it takes clients.
    pub fn note_probes(&mut self, probes: u32) {
        self.silence = if probes > 0 { 0 } else { self.silence.saturating_add(1) };
        if let Some(spell) = &mut self.spell {
            spell.probes = spell.probes.saturating_add(probes);
            spell.told_for += u32::from(spell.probes > 0);
        }
    }

    pub fn is_taking_clients(&self) -> bool {
        self.has_balancer() && self.spell.is_none()
    }

    pub fn has_balancer(&self) -> bool {
        self.silence < LONGEST_SILENCE
    }

    /// Whether the verdict on the next second depends on the peers.
    pub fn needs_peers(&self) -> bool {
        self.has_balancer() && (self.is_overloaded || self.spell.is_some())
    }

    /// Returns how many connections to end in the next second.
    pub fn weigh(&mut self, second: &Second) -> usize {
        let with_room = second.peers.iter().filter(|it| it.has_room_beside(second.wait)).count();
        let has_stand_in =
            self.has_balancer() && second.peers.iter().any(|it| it.is_taking_clients);
        let have_room = has_stand_in && 2 * with_room >= second.peers.len();
        let is_overloaded = second.wait >= LONG_WAIT;
        let is_first = !std::mem::replace(&mut self.is_overloaded, is_overloaded);
        self.strikes = if is_overloaded && (have_room || is_first) { self.strikes + 1 } else { 0 };
        let Some(spell) = &mut self.spell else {
            self.weight = FULL_WEIGHT.min(self.weight + WEIGHT_GAIN);
            if self.strikes >= CONVICTING {
                let spell = Spell { connections_at_first: second.connections, ..Spell::default() };
                (self.spell, self.weight) = (Some(spell), 0);
            } else if self.weight == FULL_WEIGHT {
                self.next_rest = FIRST_REST;
            }
            return 0;
        };
        spell.note(second, have_room);
        if !has_stand_in || spell.crowded >= CONVICTING || spell.calm >= ACQUITTING {
            let kept = 100 * (second.connections + 1) / (spell.connections_at_first + 1);
            self.weight = kept.clamp(LEAST_WEIGHT.into(), FULL_WEIGHT.into()) as u8;
            self.spell = None;
            return 0;
        }
        if spell.moved > 0 && 2 * spell.arrived > spell.moved {
            (spell.percent, spell.moved, spell.arrived) = (0, 0, 0);
            spell.resting = self.next_rest;
            self.next_rest = LONGEST_REST.min(2 * self.next_rest);
        }
        if !is_overloaded || !have_room || spell.resting > 0 || !spell.is_heeded() {
            return 0;
        }
        spell.percent = (GROWTH * spell.percent).clamp(FIRST_PERCENT, second.most_percent());
        (spell.connections_at_first * spell.percent).div_ceil(100)
    }
}

impl Spell {
    fn note(&mut self, second: &Second, have_room: bool) {
        self.crowded = if have_room { 0 } else { self.crowded + 1 };
        self.calm = if second.wait >= LONG_WAIT { 0 } else { self.calm + 1 };
        self.resting = self.resting.saturating_sub(1);
        self.moved += second.moved;
        if self.moved > 0 {
            self.arrived += second.arrived;
        }
    }

    fn is_heeded(&self) -> bool {
        self.probes >= HEEDED_PROBES && self.told_for >= HEEDED_AFTER
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const ROOMY: Load = Load { wait: Duration::ZERO, idle: 0.5, is_taking_clients: true };

    /// A node of 1,000 connections, whose requests wait 20 ms while it has more than it `can_hold`.
    struct Story {
        scale: Scale,
        second: Second,
        probes: u32,
        can_hold: usize,
        clients_come_back: bool,
    }

    impl Story {
        fn new(can_hold: usize) -> Story {
            let (peers, connections) = (vec![ROOMY; 4], 1000);
            let second = Second { peers, connections, ..Second::default() };
            Story { scale: Scale::default(), second, probes: 1, can_hold, clients_come_back: false }
        }

        /// How many connections it ends after each second.
        fn run(&mut self, seconds: usize) -> Vec<usize> {
            let step = |_| {
                let second = &mut self.second;
                second.wait = if second.connections > self.can_hold { 20 * MS } else { MS };
                self.scale.note_probes(self.probes);
                second.moved = self.scale.weigh(second).min(second.connections);
                second.arrived = if self.clients_come_back { second.moved } else { 0 };
                second.connections -= second.moved - second.arrived;
                second.moved
            };
            (0..seconds).map(step).collect()
        }
    }

    #[test]
    fn a_node_moves_no_more_than_it_must_and_then_takes_clients_again_by_degrees() {
        let mut story = Story::new(600);
        assert_eq!(story.run(12), [0, 0, 0, 0, 0, 20, 80, 100, 100, 100, 0, 0]);
        assert_eq!((story.second.connections, story.scale.weight()), (600, 0));
        assert_eq!(story.run(3), [0; 3]);
        assert_eq!(story.scale.weight(), 60);
        story.run(20);
        assert_eq!(story.scale.weight(), FULL_WEIGHT);
    }

    #[test]
    fn a_node_that_is_kept_from_running_is_empty_in_ten_seconds() {
        let mut story = Story::new(0);
        story.second.idle = 0.7;
        assert_eq!(story.run(10), [0, 0, 0, 0, 0, 20, 80, 320, 350, 230]);
    }

    #[test]
    fn a_moment_without_room_only_pauses_the_moving() {
        let mut story = Story::new(0);
        story.run(7);
        story.second.peers = vec![Load { idle: 0.0, ..ROOMY }; 4];
        assert_eq!((story.run(2), story.scale.weight()), (vec![0; 2], 0));
        story.second.peers = vec![ROOMY; 4];
        assert_eq!(story.run(1), [100]);
        story.second.peers = vec![Load { is_taking_clients: false, ..ROOMY }; 4];
        assert!(story.run(1) == [0] && story.scale.weight() > 0);
    }

    #[test]
    fn nobody_is_turned_away_unless_half_of_the_peers_have_room() {
        let full = [
            Load { wait: 4 * MS, ..ROOMY },
            Load { idle: 0.05, ..ROOMY },
            Load { is_taking_clients: false, ..ROOMY },
            Load::default(),
        ];
        let crowds = full.map(|full| vec![ROOMY, full, full]);
        for peers in crowds.into_iter().chain([Vec::new()]) {
            let mut story = Story::new(0);
            story.second.peers = peers.clone();
            assert_eq!((story.run(60), story.scale.weight()), (vec![0; 60], FULL_WEIGHT));
            story.second.peers = vec![ROOMY, full[0]];
            assert!(story.run(7)[6] > 0 && story.scale.weight() == 0);
            story.second.peers = peers;
            assert!(story.run(3) == [0; 3] && story.scale.weight() > 0);
        }
    }

    #[test]
    fn a_burst_moves_nobody() {
        let mut story = Story::new(0);
        for _ in 0..20 {
            for (can_hold, seconds) in [(0, 2), (1000, 1)] {
                story.can_hold = can_hold;
                story.run(seconds);
                assert_eq!(story.scale.weight(), FULL_WEIGHT);
            }
        }
    }

    #[test]
    fn no_connection_is_ended_without_a_balancer() {
        let mut story = Story::new(0);
        story.run(1);
        story.probes = 0;
        assert_eq!((story.run(10), story.scale.weight()), (vec![0; 10], 0));
        assert_eq!((story.run(600), story.scale.weight()), (vec![0; 600], FULL_WEIGHT));
        assert!(!story.scale.is_taking_clients() && !story.scale.needs_peers());
    }

    #[test]
    fn a_node_whose_clients_come_back_soon_leaves_them_alone() {
        let mut story = Story::new(0);
        story.clients_come_back = true;
        let ended = story.run(900);
        assert!(ended.iter().all(|it| *it <= 20) && ended.iter().sum::<usize>() <= 200);
        story.clients_come_back = false;
        story.run(LONGEST_REST as usize + 15);
        assert_eq!(story.second.connections, 0);
    }
}
