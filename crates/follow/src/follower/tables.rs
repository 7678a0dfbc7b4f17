//! What the follower knows of the tables beyond what the catalog says.
//!
//! Invariant: none of it is needed after a change of follower. Copies that were under way or in transition begin again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::Instant;
use tributary_schema::{Catalog, Followed, Relation, TableId, Upstream};
use tributary_value::SqlResult;

use super::copy::{Copy, CopyResult};
use super::crews::Crews;
use super::laggards::Laggards;
use super::pieces::Reader;
use super::transitions::Transitions;
use crate::catalog::Findings;
use crate::messages::Progress;
use crate::survey::Probe;
use crate::{Node, upstream_of};

/// A copy that fails is tried again after this long, which doubles until all have succeeded.
const SETBACK: Duration = Duration::from_secs(1);
/// Each attempt reads the whole table, so a hopeless one must be rare.
const LONGEST_SETBACK: Duration = Duration::from_secs(300);
/// A copy that has been read waits this long for the others, since each new catalog costs a survey and vettings.
const GATHERING: Duration = Duration::from_millis(500);

pub struct Tables {
    pub findings: Findings,
    pub copies: BTreeMap<TableId, Copy>,
    pub outcomes: (mpsc::UnboundedSender<CopyResult>, mpsc::UnboundedReceiver<CopyResult>),
    pub transitions: Transitions,
    pub laggards: Laggards,
    pub crews: Arc<Crews>,
    setbacks_end: Instant,
    next_setback: Duration,
}

/// The membership of the publication under which a table was followed, if its rows have only been replaced since, as by
/// a `TRUNCATE`. The stream has carried it all along, so its next copy waits for no open transaction. That
/// copy fails if it finds another membership.
fn still_streamed(before: &Followed, now: &Followed) -> Option<u32> {
    let is_same = Relation {
        storage: now.relation.storage,
        key_index: now.relation.key_index,
        membership: now.relation.membership,
        ..before.relation.clone()
    } == now.relation;
    let is_replaced = before.is_copied && before.relation.storage != now.relation.storage;
    before.relation.membership.filter(|_| is_same && is_replaced)
}

impl Tables {
    pub fn new(upstream: &Upstream) -> Tables {
        let unfinished = upstream.tables.values().filter(|table| !table.is_copied);
        Tables {
            findings: Findings {
                spoiled: unfinished
                    .map(|it| it.id)
                    .chain(upstream.in_transition.iter().copied())
                    .collect(),
                ..Findings::default()
            },
            copies: BTreeMap::new(),
            outcomes: mpsc::unbounded_channel(),
            transitions: Transitions::default(),
            laggards: Laggards::default(),
            crews: Arc::new(Crews::new()),
            setbacks_end: Instant::now(),
            next_setback: SETBACK,
        }
    }

    pub fn set_back(&mut self, table: &str, why: &str) {
        let why = format!("its copy failed, and will be tried again: {why}");
        self.findings.setbacks.insert(table.into(), why);
        self.setbacks_end = Instant::now() + self.next_setback;
        self.next_setback = (2 * self.next_setback).min(LONGEST_SETBACK);
    }

    /// Returns whether some table may now be tried again.
    pub fn end_setbacks(&mut self) -> bool {
        Instant::now() >= self.setbacks_end
            && !std::mem::take(&mut self.findings.setbacks).is_empty()
    }

    /// Notes which copies are no longer in transition. Until the catalog hears, a new follower copies them again.
    pub fn settle(&mut self, upstream: &Upstream, reached: Instant) {
        self.transitions.pass(reached);
        self.findings.settled = self.transitions.settled(&upstream.in_transition);
    }

    /// Whether a copy needs a later cut than one that was asked for at `moment`.
    pub fn is_loaded_since(&self, moment: Instant) -> bool {
        self.copies.values().any(|copy| copy.loaded.as_ref().is_some_and(|it| it.at >= moment))
    }

    /// The copies whose snapshots the stream has passed, each with its membership of the publication.
    pub fn caught_up(&self, reached: Instant) -> impl Iterator<Item = (TableId, u32)> {
        let mut loaded = self.copies.values().map(|it| it.loaded.as_ref().map(|it| it.at));
        let are_due = loaded.clone().all(|at| at.is_some_and(|at| at < reached))
            || loaded.any(|at| at.is_some_and(|at| at + GATHERING < reached));
        self.copies.iter().filter(move |_| are_due).filter_map(move |(id, copy)| {
            let loaded = copy.loaded.as_ref().filter(|loaded| loaded.at < reached)?;
            Some((*id, loaded.membership))
        })
    }

    /// Takes the table of this `oid` out of use at the next round, unless that would spare no other. Returns whether it has.
    pub fn detach(&mut self, node: &Arc<Node>, upstream: &Upstream, oid: u32) -> bool {
        let table = upstream.tables.values().find(|it| it.relation.oid == oid && it.is_copied);
        let Some((table, membership)) = table.zip(table.and_then(|it| it.relation.membership))
        else {
            return false;
        };
        let name = &table.relation.name;
        if !upstream.watched.may_have_results()
            && upstream.caches.values().all(|it| it.tables.contains(name))
        {
            return false;
        }
        tracing::warn!(
            table = name,
            "the table changes faster than it can be followed; its caches wait until it is calmer"
        );
        node.desk.report.lock().copies.insert(name.clone(), Progress::Detached);
        self.findings.detached.insert(table.id);
        self.copies
            .insert(table.id, Copy::detach(node, (table.id, membership), self.outcomes.0.clone()));
        true
    }

    /// Starts and stops copies to suit a catalog that has taken in the findings.
    pub fn adopt(
        &mut self,
        node: &Arc<Node>,
        old: &Upstream,
        catalog: &Arc<Catalog>,
        probe: &Probe,
    ) -> SqlResult<()> {
        let tables = &upstream_of(catalog)?.tables;
        if self.findings.setbacks.is_empty() && tables.values().all(|table| table.is_copied) {
            self.next_setback = SETBACK;
        }
        self.findings.has_judged_caches = true;
        self.findings.spoiled.clear();
        self.findings.copied.clear();
        self.findings.detached.clear();
        self.copies.retain(|id, _| catalog.tables.contains_key(id));
        self.findings.settled.clear();
        let is_copying = |name: &String| tables.get(name).is_some_and(|it| !it.is_copied);
        node.desk.report.lock().copies.retain(|name, _| is_copying(name));
        let both = tables.iter().filter_map(|(name, now)| Some([old.tables.get(name)?, now]));
        self.transitions.note(both.filter(|[before, now]| before.id == now.id), probe);
        for (name, followed) in tables {
            if !followed.is_copied && !self.copies.contains_key(&followed.id) {
                let (snapshot, done) = (probe.snapshot.clone(), self.outcomes.0.clone());
                let table = catalog.tables[&followed.id].clone();
                let streamed = old.tables.get(name).and_then(|it| still_streamed(it, followed));
                let reader = Reader::new(node.clone(), table, streamed);
                let copy = Copy::start(node, reader, snapshot, self.crews.clone(), done);
                self.copies.insert(followed.id, copy);
            }
        }
        Ok(())
    }
}
