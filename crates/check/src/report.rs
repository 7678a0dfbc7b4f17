//! The promises by name, and the verdict on each.

use std::collections::BTreeMap;
use std::fmt;

use crate::history::{Call, seconds};

/// `crates/check/README.md` says where each is made and how it is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Durable,
    Refused,
    Once,
    Prefix,
    Order,
    Forward,
    OwnWrites,
    Tokens,
    Pools,
    Isolated,
    Locks,
    Unique,
    Sequences,
    Copy,
    Migrations,
    Searches,
    Constraints,
    ForeignKeys,
    Backup,
    Access,
    Fresh,
    Resident,
    Minority,
    Deadline,
    Errors,
    Resumes,
    Heals,
    Converges,
    Enough,
}

const PROMISES: [(Promise, &str); 29] = [
    (Promise::Durable, "acknowledged writes survive"),
    (Promise::Refused, "refused writes never appear"),
    (Promise::Once, "a write applies at most once"),
    (Promise::Prefix, "a read is its query over whole writes"),
    (Promise::Order, "all reads agree on the order of writes"),
    (Promise::Forward, "a session never goes backwards"),
    (Promise::OwnWrites, "a session sees its own writes"),
    (Promise::Tokens, "a token carries a session"),
    (Promise::Pools, "any read shows all that any session was told"),
    (Promise::Isolated, "transactions get the isolation they ask for"),
    (Promise::Locks, "one holder, and contention is no error"),
    (Promise::Unique, "UNIQUE holds, and a sequence never repeats"),
    (Promise::Sequences, "a later nextval gives a higher number"),
    (Promise::Copy, "a COPY loads what it says that it has"),
    (Promise::Migrations, "DDL and TRUNCATE commit with their writes"),
    (Promise::Searches, "a write finds every acknowledged row"),
    (Promise::Constraints, "a constraint is added whole or not at all"),
    (Promise::ForeignKeys, "no orphan, and never half a cascade"),
    (Promise::Backup, "a backup is one moment, and lacks no write"),
    (Promise::Access, "nobody does more than their role allows"),
    (Promise::Fresh, "writes show within 1 s at p99"),
    (Promise::Resident, "cached keys stay readable"),
    (Promise::Minority, "a cut-off node acknowledges nothing"),
    (Promise::Deadline, "no statement outlives its timeout"),
    (Promise::Errors, "faults cause only 40001 and 40003"),
    (Promise::Resumes, "writes resume within 2 s of losing a node"),
    (Promise::Heals, "the cluster heals by itself"),
    (Promise::Converges, "every node ends with the same answers"),
    (Promise::Enough, "the run did enough to tell"),
];

/// One bug tends to break thousands of reads, so only the first few are spelled out.
const EXAMPLES: usize = 3;

#[derive(Default)]
pub struct Report {
    broken: BTreeMap<Promise, (usize, Vec<String>)>,
    measured: BTreeMap<Promise, Vec<String>>,
}

impl Report {
    pub fn broken(&self) -> Vec<Promise> {
        self.broken.keys().copied().collect()
    }

    pub(crate) fn violation(&mut self, promise: Promise, what: String) {
        let (count, examples) = self.broken.entry(promise).or_default();
        *count += 1;
        if examples.len() < EXAMPLES {
            examples.push(what);
        }
    }

    pub(crate) fn blame(&mut self, promise: Promise, call: &Call, why: impl fmt::Display) {
        let Call { session, node, span, request, reply, .. } = call;
        let (start, end) = (seconds(span.start), seconds(span.end));
        let what = format!(
            "{why}\n{start:.6} to {end:.6} s, node {node}, session {session}: {request:?}\n{:.600}",
            format!("{reply:?}")
        );
        self.violation(promise, what);
    }

    pub(crate) fn measure(&mut self, promise: Promise, figures: String) {
        self.measured.entry(promise).or_default().push(figures);
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, meaning) in PROMISES {
            let broken = self.broken.get(&promise);
            let verdict = if broken.is_some() { "BROKEN" } else { "ok" };
            let figures = self.measured.get(&promise).map(|all| all.join(", ")).unwrap_or_default();
            let line = format!("{verdict:7}{:11} {meaning:45}{figures}", format!("{promise:?}"));
            writeln!(f, "{}", line.trim_end())?;
            let Some((count, examples)) = broken else { continue };
            for example in examples {
                writeln!(f, "       - {}", example.replace('\n', "\n         "))?;
            }
            if *count > examples.len() {
                writeln!(f, "       - and {} more", count - examples.len())?;
            }
        }
        Ok(())
    }
}
