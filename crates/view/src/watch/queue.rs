//! The watched keys that wait for a look, and whose turn it is.
//!
//! Each client has a *line* for each cache that it watches, and the lines take turns.
//!
//! Invariant: a line has only a little work under way, and costly looks take only a few of the node's places. So the
//! wait for a look does not grow with the length of other lines.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tributary_host::workers::COSTLY;
use tributary_schema::CacheId;

use super::mailbox::WatchId;

/// A line begins no more looks while those under way are expected to take this long.
const SHARE: Duration = Duration::from_millis(20);
/// However cheap they are, it has at most so many under way.
const MOST_OF_A_LINE: u32 = 256;
/// Of all lines together.
const MOST_COSTLY: usize = 32;

/// A client's id, and a cache.
type LineId = (u64, CacheId);

#[derive(Default)]
struct Line {
    /// With some that have since had their turn in another line.
    keys: VecDeque<WatchId>,
    under_way: Duration,
    /// Whether it is among those that wait for a turn.
    is_listed: bool,
}

/// What a look holds until it has [ended](Queue::release).
pub struct Place(LineId, Duration);

#[derive(Default)]
pub struct Queue {
    waiting: FxHashSet<WatchId>,
    lines: FxHashMap<LineId, Line>,
    turns: VecDeque<LineId>,
    /// Those whose turns came when there was no place for a costly look.
    costly_turns: VecDeque<LineId>,
    costly_looks: usize,
}

impl Queue {
    /// Puts a key in the shortest of its `clients`' lines.
    pub fn push(&mut self, id: WatchId, cache: CacheId, clients: impl Iterator<Item = u64>) {
        let length = |line: &LineId| self.lines.get(line).map_or(0, |it| it.keys.len());
        let line = clients.map(|client| (client, cache)).min_by_key(length);
        let line = line.expect("a key stays only while it has a client");
        self.waiting.insert(id);
        self.lines.entry(line).or_default().keys.push_back(id);
        self.review(line);
    }

    pub fn contains(&self, id: WatchId) -> bool {
        self.waiting.contains(&id)
    }

    /// `cost_of` says what a cache's looks take. Until that is known, a line makes one at a time.
    pub fn pop(
        &mut self,
        cost_of: impl Fn(CacheId) -> Option<Duration>,
    ) -> Option<(WatchId, Place)> {
        loop {
            let has_room = self.costly_looks < MOST_COSTLY;
            let id =
                self.costly_turns.pop_front_if(|_| has_room).or_else(|| self.turns.pop_front())?;
            let cost = cost_of(id.1).unwrap_or(SHARE).max(SHARE / MOST_OF_A_LINE);
            if cost >= COSTLY && !has_room {
                self.costly_turns.push_back(id);
                continue;
            }
            let line = self.lines.get_mut(&id).expect("a line stays while it has keys");
            let key = line.keys.pop_front().filter(|key| self.waiting.remove(key));
            line.is_listed = false;
            if key.is_some() {
                line.under_way += cost;
                self.costly_looks += usize::from(cost >= COSTLY);
            }
            self.review(id);
            if let Some(key) = key {
                return Some((key, Place(id, cost)));
            }
        }
    }

    pub fn release(&mut self, Place(id, cost): Place) {
        self.lines.get_mut(&id).expect("a line stays while it has looks").under_way -= cost;
        self.costly_looks -= usize::from(cost >= COSTLY);
        self.review(id);
    }

    /// Lists a line that can begin a look, and forgets one that is idle.
    fn review(&mut self, id: LineId) {
        let line = self.lines.get_mut(&id).expect("it has just been used");
        if line.keys.is_empty() && line.under_way.is_zero() {
            self.lines.remove(&id);
        } else if !line.keys.is_empty() && line.under_way < SHARE && !line.is_listed {
            line.is_listed = true;
            self.turns.push_back(id);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::{from_fn, once};

    use super::*;

    const CHEAP: CacheId = CacheId(1);
    const DEAR: CacheId = CacheId(2);

    fn begin_all(queue: &mut Queue) -> (Vec<WatchId>, Vec<Place>) {
        from_fn(|| queue.pop(|it| Some(Duration::from_secs(u64::from(it == DEAR))))).unzip()
    }

    #[test]
    fn costly_looks_of_any_number_of_clients_leave_places_for_cheap_ones() {
        let mut queue = Queue::default();
        (0..2000).for_each(|id| queue.push(id, DEAR, once(id)));
        queue.push(2000, CHEAP, once(0));
        let (mut all, mut places) = begin_all(&mut queue);
        assert_eq!((all.len(), all.last()), (MOST_COSTLY + 1, Some(&2000)));
        while let Some(place) = places.pop() {
            queue.release(place);
            let (keys, more) = begin_all(&mut queue);
            all.extend(keys);
            places.extend(more);
        }
        assert_eq!((all.len(), queue.lines.len()), (2001, 0));
    }

    #[test]
    fn a_key_in_two_lines_is_looked_at_once_and_in_the_earlier_turn() {
        let mut queue = Queue::default();
        (0..3).for_each(|id| queue.push(id, DEAR, once(0)));
        queue.push(1, DEAR, [0, 1].into_iter());
        let (keys, places) = begin_all(&mut queue);
        places.into_iter().for_each(|place| queue.release(place));
        assert_eq!((keys, begin_all(&mut queue).0), (vec![0, 1], vec![2]));
    }
}
