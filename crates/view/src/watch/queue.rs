//! The watched keys that wait for a look, and whose turn it is.
//!
//! One write can make any number of cheap keys costly, so no look is assumed to be cheap. It is *tried*, in its
//! cache's *lane*, and given up if it turns out costly. Its key then waits in the one lane for costly looks.
//! Lanes take turns, and so do a lane's *lines*, of which each client has one.
//!
//! Invariant: a lane has only a few looks under way, unless its looks are now found to do little but wait. So the wait
//! for a look does not grow with the length of other lines, and nor does the memory that looks hold.

use std::collections::VecDeque;

use rustc_hash::{FxHashMap, FxHashSet};
use tributary_schema::CacheId;

use super::mailbox::WatchId;

/// The looks that a lane may have under way at first, and the most that it can come to.
const FEW: usize = 4;
const MANY: usize = 512;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum LaneId {
    Trials(CacheId),
    Costly,
}

/// What a look that has ended says of those that follow it.
#[derive(Clone, Copy, PartialEq)]
pub enum Pace {
    Quick,
    /// It was cheap, but waited for another node.
    Waiting,
    Costly,
}

#[derive(Default)]
struct Lane {
    /// By client. They have some keys that have since had their turn in another line.
    lines: FxHashMap<u64, VecDeque<WatchId>>,
    turns: VecDeque<u64>,
    under_way: usize,
    /// How many more than a [few](FEW) it may have under way.
    extra: usize,
    /// Whether a look has ended since lanes were last [widened](Queue::widen_stuck).
    has_moved: bool,
    /// Whether it is among those that wait for a turn.
    is_listed: bool,
}

/// What a look holds until it has [ended](Queue::release).
pub struct Place(LaneId);

impl Place {
    pub fn is_for_a_trial(&self) -> bool {
        self.0 != LaneId::Costly
    }
}

#[derive(Default)]
pub struct Queue {
    waiting: FxHashSet<(LaneId, WatchId)>,
    lanes: FxHashMap<LaneId, Lane>,
    turns: VecDeque<LaneId>,
}

impl Queue {
    /// Puts a key in the shortest of its `clients`' lines.
    pub fn push(&mut self, key: WatchId, id: LaneId, clients: impl Iterator<Item = u64>) {
        let lane = self.lanes.entry(id).or_default();
        let client = clients.min_by_key(|it| lane.lines.get(it).map_or(0, VecDeque::len));
        let client = client.expect("a key stays only while it has a client");
        let line = lane.lines.entry(client).or_default();
        lane.turns.extend(line.is_empty().then_some(client));
        line.push_back(key);
        self.waiting.insert((id, key));
        self.review(id);
    }

    pub fn contains(&self, key: WatchId, id: LaneId) -> bool {
        self.waiting.contains(&(id, key))
    }

    pub fn pop(&mut self) -> Option<(WatchId, Place)> {
        loop {
            let id = self.turns.pop_front()?;
            let lane = self.lanes.get_mut(&id).expect("a lane stays while it has keys");
            lane.is_listed = false;
            // It may have been narrowed since it was listed.
            let key = lane.has_room().then(|| lane.pop());
            let key = key.filter(|key| self.waiting.remove(&(id, *key)));
            lane.under_way += usize::from(key.is_some());
            self.review(id);
            if let Some(key) = key {
                return Some((key, Place(id)));
            }
        }
    }

    /// A lane of looks that wait doubles its width with each round of them.
    pub fn release(&mut self, Place(id): Place, pace: Pace) {
        let lane = self.lanes.get_mut(&id).expect("a lane stays while it has looks");
        (lane.under_way, lane.has_moved) = (lane.under_way - 1, true);
        match pace {
            Pace::Waiting if id != LaneId::Costly => lane.widen(1),
            Pace::Quick | Pace::Waiting => {}
            Pace::Costly => lane.extra = 0,
        }
        self.review(id);
    }

    /// Called now and then, so that looks at a shard that does not answer keep no others waiting for long.
    pub fn widen_stuck(&mut self) {
        for id in Vec::from_iter(self.lanes.keys().copied().filter(|id| *id != LaneId::Costly)) {
            let lane = self.lanes.get_mut(&id).expect("it was just listed");
            if !std::mem::take(&mut lane.has_moved) && !lane.has_room() {
                lane.widen(lane.under_way);
                self.review(id);
            }
        }
    }

    /// Lists a lane that can begin a look, and forgets one that is idle.
    fn review(&mut self, id: LaneId) {
        let lane = self.lanes.get_mut(&id).expect("it has just been used");
        if lane.turns.is_empty() {
            // The next keys may be quite unlike these.
            lane.extra = lane.extra.min(lane.under_way);
            if lane.under_way == 0 {
                self.lanes.remove(&id);
            }
        } else if lane.has_room() && !std::mem::replace(&mut lane.is_listed, true) {
            self.turns.push_back(id);
        }
    }
}

impl Lane {
    fn has_room(&self) -> bool {
        self.under_way < FEW + self.extra
    }

    fn widen(&mut self, by: usize) {
        self.extra = (self.extra + by).min(MANY - FEW);
    }

    fn pop(&mut self) -> WatchId {
        let client = self.turns.pop_front().expect("a listed lane has a line");
        let line = self.lines.get_mut(&client).expect("a line stays while it has a turn");
        let key = line.pop_front().expect("a line goes with its last key");
        match line.is_empty() {
            true => _ = self.lines.remove(&client),
            false => self.turns.push_back(client),
        }
        key
    }
}

#[cfg(test)]
mod tests {
    use std::iter::{from_fn, once};

    use super::*;

    const TRIALS: LaneId = LaneId::Trials(CacheId(1));

    fn begin_all(queue: &mut Queue) -> (Vec<WatchId>, Vec<Place>) {
        from_fn(|| queue.pop()).unzip()
    }

    #[test]
    fn costly_looks_of_any_number_of_clients_leave_places_for_cheap_ones() {
        let mut queue = Queue::default();
        (0..2000).for_each(|id| queue.push(id, LaneId::Costly, once(id)));
        queue.push(2000, TRIALS, once(0));
        let (mut all, mut places) = begin_all(&mut queue);
        assert_eq!((all.len(), all.contains(&2000)), (FEW + 1, true));
        while let Some(place) = places.pop() {
            queue.release(place, Pace::Costly);
            let (keys, more) = begin_all(&mut queue);
            all.extend(keys);
            places.extend(more);
        }
        assert_eq!((all.len(), queue.lanes.len()), (2001, 0));
    }

    #[test]
    fn a_key_in_two_lines_is_looked_at_once_and_in_the_earlier_turn() {
        let mut queue = Queue::default();
        (0..3).for_each(|id| queue.push(id, TRIALS, once(0)));
        queue.push(2, TRIALS, [0, 1].into_iter());
        assert_eq!(begin_all(&mut queue).0, [0, 2, 1]);
    }

    #[test]
    fn a_lane_is_wide_only_while_its_looks_wait() {
        let mut queue = Queue::default();
        (0..2000).for_each(|id| queue.push(id, TRIALS, once(id)));
        let widths =
            [Pace::Quick, Pace::Waiting, Pace::Waiting, Pace::Costly, Pace::Quick].map(|pace| {
                let places = begin_all(&mut queue).1;
                let width = places.len();
                places.into_iter().for_each(|place| queue.release(place, pace));
                width
            });
        assert_eq!(widths, [FEW, FEW, 2 * FEW, 4 * FEW, FEW]);
    }

    #[test]
    fn looks_that_never_end_do_not_close_their_lane() {
        let mut queue = Queue::default();
        (0..2000).for_each(|id| queue.push(id, TRIALS, once(0)));
        let stuck = begin_all(&mut queue).1;
        queue.widen_stuck();
        assert_eq!(begin_all(&mut queue).1.len(), stuck.len());
    }
}
