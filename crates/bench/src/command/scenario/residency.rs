//! When each node held each watched key, as its log tells.
//!
//! A key that is on no node may be refused, and a client cannot tell that it was not. The logs can.
//!
//! Invariant: a refusal is excused only by logs that have every node's part, on this machine's clock.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result};
use jiff::Timestamp;

use crate::job::Read;

/// The usual logs, and each coming and going of a key of the cache `watched`.
pub const LOG_FILTER: &str =
    "warn,tributary=info,raft_engine=error,residency[key{cache=watched}]=trace";

/// For each key, its stays on any node.
pub struct Residency(BTreeMap<i64, Vec<Range<Timestamp>>>);

impl Residency {
    pub fn of(logs: &[String]) -> Result<Residency> {
        let mut stays = BTreeMap::<_, Vec<_>>::new();
        for log in logs {
            let mut held = BTreeMap::new();
            for line in log.lines().filter(|line| line.contains(" residency: ")) {
                let (time, key) = parse(line).with_context(|| format!("cannot read {line:?}"))?;
                if line.contains(" came ") {
                    held.entry(key).or_insert(time);
                } else if let Some(came) = held.remove(&key) {
                    stays.entry(key).or_default().push(came..time);
                }
            }
            held.into_iter()
                .for_each(|(key, came)| stays.entry(key).or_default().push(came..Timestamp::MAX));
        }
        Ok(Residency(stays))
    }

    /// Whether no node held the key throughout a read. Logs that name no key at all prove nothing.
    pub fn excuses(&self, (read, time): &(Read, Range<Timestamp>)) -> bool {
        let mut stays = self.0.get(&read.key).into_iter().flatten();
        !self.0.is_empty() && !stays.any(|stay| stay.start <= time.start && time.end <= stay.end)
    }
}

fn parse(line: &str) -> Option<(Timestamp, i64)> {
    let key = line.split_once("args=[Int(")?.1.split_once(')')?.0;
    Some((line.split_once(' ')?.0.parse().ok()?, key.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::job::Query;

    #[test]
    fn only_a_key_that_no_node_held_throughout_may_be_refused() {
        let at = |second| Timestamp::from_second(second).unwrap();
        let line =
            |second, what| format!("{} TRACE key: residency: {what} args=[Int(7)]\n", at(second));
        let read = |key, from, to| (Read { query: Query::CommentPage, key }, at(from)..at(to));
        let logs = [line(10, "came") + &line(20, "went"), line(30, "came")];
        let residency = Residency::of(&logs).unwrap();
        let reads = [(7, 11, 19), (7, 31, 99), (7, 9, 11), (7, 19, 21), (7, 22, 23), (8, 11, 19)];
        let excused = reads.map(|(key, from, to)| residency.excuses(&read(key, from, to)));
        assert_eq!(excused, [false, false, true, true, true, true]);
        assert!(!Residency::of(&[]).unwrap().excuses(&read(8, 11, 19)));
    }
}
