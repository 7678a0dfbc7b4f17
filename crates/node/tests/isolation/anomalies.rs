//! Searches a history for the anomalies of Adya's thesis, in the way of Kingsbury and Alvaro's Elle.
//!
//! The order of each key's versions is worked out from what was read. That gives three kinds of
//! dependency between transactions: one overwrote another's write (`ww`), read it (`wr`), or read a
//! version that another then overwrote (`rw`). A level forbids cycles of certain shapes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::history::{Element, History, Key, Level, Op, Outcome};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Anomaly {
    /// A cycle of overwrites.
    G0,
    /// A read of what was rolled back, or never written.
    G1a,
    /// A read of only some of what a transaction wrote to a key.
    G1b,
    /// A cycle without `rw`.
    G1c,
    /// A transaction does not see its own write.
    Internal,
    /// Reads that no single order of a key's versions explains.
    IncompatibleOrder,
    /// A committed write is missing at the end, or two replaced the same version.
    LostUpdate,
    /// A holder of a lock missed what an earlier holder wrote.
    BrokenMutex,
    /// A cycle with one `rw`: read skew.
    GSingle,
    /// A cycle with several `rw`, of which no two are adjacent.
    GNonadjacent,
    /// Any other cycle: write skew.
    G2,
}

impl Anomaly {
    /// As in PostgreSQL. The workload protects its updates as each level requires.
    pub fn is_forbidden_at(self, level: Level) -> bool {
        match self {
            Anomaly::G2 => level == Level::Serializable,
            Anomaly::GSingle | Anomaly::GNonadjacent => level != Level::ReadCommitted,
            // A snapshot is older than the lock.
            Anomaly::BrokenMutex => level != Level::RepeatableRead,
            _ => true,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Edge {
    Ww,
    Wr,
    /// The same client ran one and then the other.
    Session,
    Rw,
}

/// One example of each anomaly in `history`, as the positions of the transactions involved.
pub fn search(history: &History) -> BTreeMap<Anomaly, Vec<usize>> {
    let mut analysis = Analysis::new(history);
    analysis.order_versions();
    analysis.order_sessions();
    for at in analysis.committed.clone() {
        analysis.follow(at);
    }
    analysis.find_cycles();
    analysis.found
}

struct Analysis<'a> {
    history: &'a History,
    committed: BTreeSet<usize>,
    /// The committed writes of each key, and who made them.
    writers: BTreeMap<Key, BTreeMap<Element, usize>>,
    /// Of lists and registers.
    versions: BTreeMap<Key, Vec<Element>>,
    edges: Vec<BTreeSet<(usize, Edge)>>,
    found: BTreeMap<Anomaly, Vec<usize>>,
}

fn reads(ops: &[Op]) -> impl Iterator<Item = (Key, &[Element])> {
    ops.iter().filter_map(|op| match op {
        Op::Read(key, seen) => Some((*key, &seen[..])),
        Op::Replace(key, _, old) => Some((*key, old.as_slice())),
        _ => None,
    })
}

impl<'a> Analysis<'a> {
    /// A transaction whose outcome its client never learned has committed if anyone saw its write.
    fn new(history: &'a History) -> Self {
        let certain = history.iter().filter(|it| it.outcome == Outcome::Committed);
        let mut seen = BTreeSet::new();
        let mut witnesses: Vec<_> = certain.collect();
        let mut doubtful: Vec<_> =
            history.iter().filter(|it| it.outcome == Outcome::Unknown).collect();
        let is_seen = |ops: &[Op], seen: &BTreeSet<Element>| {
            ops.iter().filter_map(Op::written).any(|(_, element)| seen.contains(&element))
        };
        while let Some(witness) = witnesses.pop() {
            seen.extend(reads(&witness.ops).flat_map(|(_, elements)| elements));
            witnesses.extend(doubtful.extract_if(.., |it| is_seen(&it.ops, &seen)));
        }
        let has_committed = |at: &usize| match history[*at].outcome {
            Outcome::Unknown => is_seen(&history[*at].ops, &seen),
            outcome => outcome == Outcome::Committed,
        };
        let committed: BTreeSet<usize> = (0..history.len()).filter(has_committed).collect();
        let mut writers = BTreeMap::<Key, BTreeMap<_, _>>::new();
        for &at in &committed {
            for (key, element) in history[at].ops.iter().filter_map(Op::written) {
                writers.entry(key).or_default().insert(element, at);
            }
        }
        let (edges, versions) = (vec![BTreeSet::new(); history.len()], BTreeMap::new());
        Self { history, committed, writers, versions, edges, found: BTreeMap::new() }
    }

    fn report(&mut self, anomaly: Anomaly, transactions: impl Into<Vec<usize>>) {
        self.found.entry(anomaly).or_insert(transactions.into());
    }

    fn depend(&mut self, from: usize, to: usize, edge: Edge) {
        if from != to {
            self.edges[from].insert((to, edge));
        }
    }

    fn order_versions(&mut self) {
        let last = self.history.len() - 1;
        for (key, writers) in self.writers.clone() {
            let end = reads(&self.history[last].ops).find(|(read, _)| *read == key);
            let end = end.map_or(&[][..], |(_, seen)| seen);
            let versions = match key {
                Key::Register(_) => self.chain(key),
                _ => end.to_vec(),
            };
            if let Some((_, &at)) = writers.iter().find(|(it, _)| !versions.contains(it)) {
                self.report(Anomaly::LostUpdate, [at, last]);
            } else if versions.len() != writers.len() || versions.last() != end.last() {
                self.report(Anomaly::IncompatibleOrder, [last]);
            }
            if let Key::Bag(_) = key {
                self.check_mutex(key);
            } else if let Key::List(_) | Key::Register(_) = key {
                let order: Vec<_> = versions.iter().filter_map(|it| writers.get(it)).collect();
                order.windows(2).for_each(|pair| self.depend(*pair[0], *pair[1], Edge::Ww));
                self.versions.insert(key, versions);
            }
        }
    }

    fn committed_ops(&self) -> Vec<(usize, &'a Op)> {
        let history = self.history;
        self.committed
            .iter()
            .flat_map(|&at| history[at].ops.iter().map(move |op| (at, op)))
            .collect()
    }

    /// A register's versions, each of which replaced the one before.
    fn chain(&mut self, key: Key) -> Vec<Element> {
        let mut successors = BTreeMap::new();
        for (at, op) in self.committed_ops() {
            if let Op::Replace(written, new, old) = *op
                && written == key
                && let Some((_, rival)) = successors.insert(old, (new, at))
            {
                self.report(Anomaly::LostUpdate, [rival, at]);
            }
        }
        let mut versions = Vec::new();
        while let Some((next, _)) = successors.remove(&versions.last().copied()) {
            versions.push(next);
        }
        versions
    }

    /// Holders that ran one after the other each found a different number of elements.
    fn check_mutex(&mut self, key: Key) {
        let mut finders = BTreeMap::new();
        for (at, op) in self.committed_ops() {
            if let Op::Add(written, _, count) = *op
                && written == key
                && let Some(rival) = finders.insert(count, at)
            {
                self.report(Anomaly::BrokenMutex, [rival, at]);
            }
        }
    }

    fn order_sessions(&mut self) {
        let mut latest = BTreeMap::new();
        for at in self.committed.clone() {
            let transaction = &self.history[at];
            // One in doubt may take effect after its client has moved on.
            if transaction.outcome == Outcome::Committed
                && let Some(before) = latest.insert(transaction.client, at)
            {
                self.depend(before, at, Edge::Session);
            }
        }
    }

    /// Goes through the reads of one transaction.
    fn follow(&mut self, at: usize) {
        let ops = &self.history[at].ops;
        for (position, op) in ops.iter().enumerate() {
            let Some((key, seen)) = reads(std::slice::from_ref(op)).next() else { continue };
            let own = ops[..position].iter().filter_map(Op::written).rfind(|(it, _)| *it == key);
            if own.is_some_and(|(_, element)| !seen.contains(&element)) {
                self.report(Anomaly::Internal, [at]);
            }
            self.read(at, key, seen);
        }
    }

    fn read(&mut self, at: usize, key: Key, seen: &[Element]) {
        let writers = self.writers.get(&key).cloned().unwrap_or_default();
        if !seen.iter().all(|element| writers.contains_key(element)) {
            return self.report(Anomaly::G1a, [at]);
        }
        let before = match (key, self.versions.get(&key)) {
            (Key::List(_), Some(versions)) if !versions.starts_with(seen) => {
                return self.report(Anomaly::IncompatibleOrder, [at]);
            }
            (Key::Register(_), Some(versions)) if !seen.is_empty() => {
                // A version that is not in the chain has been reported as lost.
                let Some(end) = versions.iter().position(|it| *it == seen[0]) else { return };
                versions[..=end].to_vec()
            }
            _ => seen.to_vec(),
        };
        let (shown, missed): (Vec<_>, Vec<_>) =
            writers.into_iter().partition(|(element, _)| before.contains(element));
        for &(_, writer) in &missed {
            if writer != at && shown.iter().any(|(_, other)| *other == writer) {
                self.report(Anomaly::G1b, [writer, at]);
            }
            self.depend(at, writer, Edge::Rw);
        }
        shown.into_iter().for_each(|(_, writer)| self.depend(writer, at, Edge::Wr));
    }

    fn find_cycles(&mut self) {
        // Each is an automaton over a cycle's edges: from a state and an edge, the next state.
        type Shape = fn(u8, Edge) -> Option<u8>;
        let shapes: [(Anomaly, Shape, u8); 5] = [
            (Anomaly::G0, |_, edge| (edge == Edge::Ww).then_some(0), 0),
            (Anomaly::G1c, |_, edge| (edge != Edge::Rw).then_some(0), 0),
            (
                Anomaly::GSingle,
                |rws, edge| Some(rws + u8::from(edge == Edge::Rw)).filter(|n| *n < 2),
                1,
            ),
            (
                Anomaly::GNonadjacent,
                |last, edge| (edge != Edge::Rw).then_some(0).or((last == 0).then_some(1)),
                0,
            ),
            (Anomaly::G2, |_, _| Some(0), 0),
        ];
        // Each shape includes those before it, so only the first that is found is news.
        for (anomaly, shape, end) in shapes {
            let cycles = self.committed.iter().filter_map(|&start| self.cycle(start, shape, end));
            if let Some(cycle) = cycles.min_by_key(Vec::len) {
                return self.report(anomaly, cycle);
            }
        }
    }

    /// The shortest way from `start` back to it that takes `shape` from state 0 to `end`.
    fn cycle(
        &self,
        start: usize,
        shape: fn(u8, Edge) -> Option<u8>,
        end: u8,
    ) -> Option<Vec<usize>> {
        let mut came_from = vec![[None; 2]; self.history.len()];
        let mut queue = VecDeque::from([(start, 0)]);
        while let Some(here) = queue.pop_front() {
            for &(to, edge) in &self.edges[here.0] {
                let Some(state) = shape(here.1, edge) else { continue };
                if (to, state) == (start, end) {
                    let back = |&(at, state): &(usize, u8)| came_from[at][usize::from(state)];
                    let mut cycle: Vec<_> =
                        std::iter::successors(Some(here), back).map(|it| it.0).collect();
                    cycle.reverse();
                    return Some(cycle);
                }
                let known = &mut came_from[to][usize::from(state)];
                if to != start && known.is_none() {
                    *known = Some(here);
                    queue.push_back((to, state));
                }
            }
        }
        None
    }
}

#[test]
fn each_anomaly_is_found_in_its_textbook_history() {
    use Anomaly::*;
    use Op::{Add, Read, Replace, Write};
    let (x, y, r, b) = (Key::List(0), Key::List(1), Key::Register(0), Key::Bag(0));
    let end = |xs: &[u32], ys: &[u32]| vec![Read(x, xs.into()), Read(y, ys.into())];
    let cases = [
        (None, vec![vec![Write(x, 1)], vec![Read(x, vec![1]), Write(y, 2)], end(&[1], &[2])]),
        (
            Some(G0),
            vec![
                vec![Write(x, 1), Write(y, 2)],
                vec![Write(x, 3), Write(y, 4)],
                end(&[1, 3], &[4, 2]),
            ],
        ),
        (Some(G1a), vec![vec![Read(x, vec![1])], end(&[], &[])]),
        (
            Some(G1b),
            vec![vec![Write(x, 1), Write(x, 2)], vec![Read(x, vec![1])], end(&[1, 2], &[])],
        ),
        (
            Some(G1c),
            vec![
                vec![Write(x, 1), Read(y, vec![2])],
                vec![Write(y, 2), Read(x, vec![1])],
                end(&[1], &[2]),
            ],
        ),
        (Some(Internal), vec![vec![Write(x, 1), Read(x, vec![])], end(&[1], &[])]),
        (
            Some(IncompatibleOrder),
            vec![vec![Write(x, 1)], vec![Write(x, 2)], end(&[2], &[]), end(&[1, 2], &[])],
        ),
        (Some(LostUpdate), vec![vec![Write(x, 1)], end(&[], &[])]),
        (
            Some(LostUpdate),
            vec![vec![Replace(r, 1, None)], vec![Replace(r, 2, None)], vec![Read(r, vec![2])]],
        ),
        (
            Some(BrokenMutex),
            vec![vec![Add(b, 1, 0)], vec![Add(b, 2, 0)], vec![Read(b, vec![1, 2])]],
        ),
        (Some(GSingle), vec![vec![Write(x, 1), Write(y, 2)], end(&[], &[2]), end(&[1], &[2])]),
        (
            Some(GNonadjacent),
            vec![
                vec![Write(x, 1)],
                vec![Write(y, 2)],
                end(&[1], &[]),
                end(&[], &[2]),
                end(&[1], &[2]),
            ],
        ),
        (
            Some(G2),
            vec![
                vec![Read(x, vec![]), Write(y, 1)],
                vec![Read(y, vec![]), Write(x, 2)],
                end(&[2], &[1]),
            ],
        ),
    ];
    for (expected, transactions) in cases {
        let transaction = |(client, ops)| crate::history::Transaction {
            client,
            ops,
            outcome: Outcome::Committed,
            statements: Vec::new(),
        };
        let history: History = transactions.into_iter().enumerate().map(transaction).collect();
        assert_eq!(search(&history).into_keys().next(), expected, "{history:?}");
    }
}
