//! What a database's own code may leave in a session, and which of it a session may have run.
//!
//! Listing a session's state takes PostgreSQL about a millisecond, which is many times a short query. So it
//! is done only if the session's statements, or code that they can reach, have words that could change it.
//!
//! Invariant: a session is judged by a survey whose stamp was read after its last statement ended.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use tributary_upstream::Rows;

use super::clues::Clues;

/// It needs a `search_path` of `pg_catalog`.
pub const SURVEY: &str = include_str!("survey.sql");
/// Changes with any function or view of the database's own.
pub const STAMP: &str = "SELECT pg_catalog.sum(pg_catalog.hashtext(xmin::pg_catalog.text)) FROM (
    SELECT xmin FROM pg_catalog.pg_proc WHERE oid OPERATOR(pg_catalog.>=) 16384::pg_catalog.oid UNION ALL
    SELECT xmin FROM pg_catalog.pg_rewrite WHERE oid OPERATOR(pg_catalog.>=) 16384::pg_catalog.oid) code";
/// The stamp does not show that an old function has been put to a new use, as in a policy.
const LIFETIME: Duration = Duration::from_secs(1);

/// What a session has done.
#[derive(Default)]
pub struct Trail {
    /// Of all its statements so far, since one that is prepared can run again.
    pub clues: Clues,
    /// Since its state was last known: whether it has run one of those, anything at all, and a write.
    pub has_lingered: bool,
    pub has_run: bool,
    pub has_written: bool,
    /// Of the survey by which it was last judged.
    stamp: Rows,
    /// Whether it may have run code that no survey has seen, and so have settings whose names are unknown.
    pub has_gap: bool,
}

impl Trail {
    pub fn note_custom(&mut self, name: &str) {
        self.clues.note_setting(name.to_ascii_lowercase());
        self.has_lingered = true;
    }
}

pub struct Survey {
    stamp: Rows,
    made: Instant,
    /// When the stamp was last asked for.
    pub checked: Instant,
    /// Each with all that it calls. One that leaves nothing is left out.
    functions: BTreeMap<String, Clues>,
    /// Of what any statement may run, such as a view's or an operator's function.
    anywhere: Clues,
    /// Of triggers and defaults.
    in_writes: Clues,
}

impl Survey {
    /// From the answers to [`STAMP`] and [`SURVEY`], which were `asked` for in that order.
    pub fn new(stamp: Rows, answer: &[Vec<Option<String>>], asked: Instant) -> Option<Survey> {
        let (mut functions, mut reached) = (BTreeMap::<String, Clues>::new(), Vec::new());
        for row in answer {
            let [Some(name), source, Some(reach)] = &row[..] else { return None };
            let mut clues = source.as_ref().map(|it| Clues::of(it.as_bytes())).unwrap_or_default();
            clues.is_opaque |= source.is_none() || !clues.naming.is_empty();
            let name = name.to_ascii_lowercase();
            // Nobody notes a call of a function that has such a name.
            let is_unnoted = crate::relay::scan::is_harmless(name.as_bytes());
            functions.entry(name.clone()).or_default().add(&clues);
            reached.push((name, if is_unnoted { "anywhere" } else { reach }));
        }
        let functions = with_callees(functions);
        let (mut anywhere, mut in_writes) = <(Clues, Clues)>::default();
        for (name, reach) in reached {
            match (functions.get(&name), reach) {
                (Some(clues), "anywhere") => anywhere.add(clues),
                (Some(clues), "writes") => in_writes.add(clues),
                _ => {}
            }
        }
        Some(Survey { stamp, made: Instant::now(), checked: asked, functions, anywhere, in_writes })
    }

    pub fn still_holds(&self, stamp: &Rows) -> bool {
        self.stamp == *stamp && self.made.elapsed() < LIFETIME
    }

    /// What a session may have been left with, since its state was last known.
    pub fn judge(&self, trail: &mut Trail) -> Clues {
        let mut all = self.anywhere.clone();
        // What it ran may have been dropped or replaced since.
        if trail.stamp != self.stamp {
            (all.leaves, trail.has_gap, trail.stamp) = (true, true, self.stamp.clone());
        }
        if trail.has_lingered {
            all.add(&trail.clues);
            trail
                .clues
                .calls
                .iter()
                .filter_map(|it| self.functions.get(it))
                .for_each(|it| all.add(it));
        }
        all.draws |= trail.has_written;
        if all.draws {
            all.add(&self.in_writes);
        }
        all
    }
}

/// Adds to each function's clues those of all that it may call, in place of their names.
fn with_callees(mut functions: BTreeMap<String, Clues>) -> BTreeMap<String, Clues> {
    let mut callers = BTreeMap::<String, Vec<String>>::new();
    for (name, clues) in &mut functions {
        for callee in std::mem::take(&mut clues.calls) {
            callers.entry(callee).or_default().push(name.clone());
        }
    }
    functions.retain(|_, clues| *clues != Clues::default());
    let mut changed = Vec::from_iter(functions.keys().cloned());
    while let Some(callee) = changed.pop() {
        let clues = functions[&callee].clone();
        for caller in callers.get(&callee).into_iter().flatten() {
            let known = functions.entry(caller.clone()).or_default();
            let before = known.clone();
            known.add(&clues);
            changed.extend((*known != before).then(|| caller.clone()));
        }
    }
    functions
}
