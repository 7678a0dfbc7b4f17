//! The follower's loop.
//!
//! A round probes PostgreSQL, brings the catalog into line with its definitions, and then applies as
//! one write the transactions that had arrived *before* the probe and that its snapshot shows.
//!
//! Invariants: the catalog has every change of definition that came before an applied transaction.
//! A barrier is answered only after a probe that began after it arrived, once the stream has been
//! applied as far as the log went then.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};
use tributary_epoch::{CatalogError, Epoch};
use tributary_host::{Counter, Responder};
use tributary_schema::{Catalog, Followed, Relation, TableId, Upstream};
use tributary_shard::{Op, WriteError};
use tributary_upstream::{Change, Layout, Lsn};
use tributary_value::{SqlError, SqlResult};

use super::copy::{Copy, Outcome, write_visibly};
use super::rows::{Mapping, Misfit};
use super::start::{Position, WRITE_PATIENCE, promptly, slot_bytes};
use super::stream::{Stream, Transaction};
use super::{Asked, superseded};
use crate::messages::Barrier;
use crate::mirror::{self, Findings};
use crate::survey::{Probe, Survey, Surveyor};
use crate::{Node, slot_name, upstream_mut, upstream_of};

/// The longest time between probes.
const TICK: Duration = Duration::from_millis(100);
/// For what is not urgent: storing a position that only keepalives have moved, and trying again.
const CHORES: Duration = Duration::from_secs(1);
/// How long PostgreSQL is given to flush its log, or to show a commit, before it is asked again.
const NUDGE: Duration = Duration::from_millis(1);
/// A copy that fails is tried again after this long, which doubles until all have succeeded.
const SETBACK: Duration = Duration::from_secs(1);
const LONGEST_SETBACK: Duration = Duration::from_secs(300);
const REFUSAL_PAUSE: Duration = Duration::from_millis(20);
/// A write takes no more transactions once it has this much.
const BATCH_CHANGES: usize = 10_000;
const BATCH_BYTES: usize = 8 << 20;
const WAITING_BARRIERS: usize = 1 << 16;
/// Definitions that are remembered for each table. The stream is seldom more than one behind.
const HISTORY: usize = 16;

pub struct Follower {
    node: Arc<Node>,
    surveyor: Surveyor,
    publication: String,
    stream: Stream,
    /// As the shards have it.
    position: Position,
    /// How far the stream is applied, and an epoch that shows that and the catalog.
    applied: Lsn,
    epoch: Epoch,
    pending: VecDeque<Transaction>,
    barriers: Barriers,
    tables: Tables,
    /// The catalog as it was last reconciled, unless that is due again.
    reconciled: Option<u64>,
    last_probe: Option<Probe>,
    next_tick: Instant,
    next_chores: Instant,
    transactions: Counter,
}

struct Barriers {
    inbox: mpsc::Receiver<Asked>,
    arrived: Vec<Responder<Barrier>>,
    is_urgent: bool,
    /// With how far the stream has to be applied, in order.
    probed: VecDeque<(Lsn, Responder<Barrier>)>,
    /// When to have PostgreSQL flush its log, unless the stream has come this far by then.
    nudge: Option<(Instant, Lsn)>,
}

/// What is known of the tables beyond what the catalog says.
struct Tables {
    findings: Findings,
    copies: BTreeMap<TableId, Copy>,
    outcomes: (mpsc::UnboundedSender<Outcome>, mpsc::UnboundedReceiver<Outcome>),
    earlier: BTreeMap<TableId, Vec<Relation>>,
    setbacks_end: Instant,
    next_setback: Duration,
    must_unpublish: bool,
}

impl Follower {
    pub fn new(
        node: Arc<Node>,
        surveyor: Surveyor,
        publication: String,
        stream: Stream,
        position: Position,
        epoch: Epoch,
    ) -> SqlResult<Follower> {
        let (sender, inbox) = mpsc::channel(WAITING_BARRIERS);
        *node.desk.barriers.lock() = Some(sender);
        let (now, catalog) = (Instant::now(), node.cluster.catalog());
        let unfinished = upstream_of(&catalog)?.tables.values().filter(|table| !table.is_copied);
        let tables = Tables {
            findings: Findings {
                spoiled: unfinished.map(|it| it.id).collect(),
                ..Findings::default()
            },
            copies: BTreeMap::new(),
            outcomes: mpsc::unbounded_channel(),
            earlier: BTreeMap::new(),
            setbacks_end: now,
            next_setback: SETBACK,
            must_unpublish: false,
        };
        let (arrived, probed) = Default::default();
        let help = "Upstream transactions that this node has applied as the follower.";
        Ok(Follower {
            transactions: node.host.metrics().counter("tributary_follow_transactions_total", help),
            barriers: Barriers { inbox, arrived, is_urgent: false, probed, nudge: None },
            applied: position.lsn,
            pending: VecDeque::new(),
            reconciled: None,
            last_probe: None,
            next_tick: now,
            next_chores: now,
            node,
            surveyor,
            publication,
            stream,
            position,
            epoch,
            tables,
        })
    }

    pub async fn run(mut self) -> SqlResult<Infallible> {
        loop {
            self.gather().await?;
            self.pass_news();
            if self.is_round_due() {
                self.round().await?;
                self.pass_news();
            }
            self.nudge().await?;
            if Instant::now() >= self.next_chores {
                self.do_chores().await?;
            }
        }
    }

    fn is_round_due(&self) -> bool {
        !self.pending.is_empty()
            || self.barriers.is_urgent
            || self.reconciled != Some(self.node.cluster.catalog_version())
            || self.tables.caught_up(self.applied).next().is_some()
            || Instant::now() >= self.next_tick
    }

    /// Waits for anything to do, and then takes all that has come.
    async fn gather(&mut self) -> SqlResult<()> {
        let mut schema = self.node.cluster.watch_schema();
        let nudge = self.barriers.nudge.map_or(self.next_tick, |(at, _)| at);
        let wake = if self.is_round_due() { Instant::now() } else { nudge.min(self.next_tick) };
        tokio::select! {
            biased;
            Some(barrier) = self.barriers.inbox.recv() => self.barriers.admit(barrier),
            Some(outcome) = self.tables.outcomes.1.recv() => self.conclude_copy(outcome),
            Some(transaction) = self.stream.transactions.recv() => self.pending.push_back(transaction?),
            () = std::future::ready(()), if wake <= Instant::now() => tokio::task::yield_now().await,
            _ = schema.changed() => {}
            () = sleep_until(wake) => {}
        }
        while let Ok(barrier) = self.barriers.inbox.try_recv() {
            self.barriers.admit(barrier);
        }
        while let Ok(outcome) = self.tables.outcomes.1.try_recv() {
            self.conclude_copy(outcome);
        }
        while let Ok(transaction) = self.stream.transactions.try_recv() {
            self.pending.push_back(transaction?);
        }
        Ok(())
    }

    /// Moves past what changes nothing, and answers the barriers that the stream has reached.
    fn pass_news(&mut self) {
        let is_news = |it: &mut Transaction| it.changes.is_empty() && it.spoils.is_empty();
        while let Some(news) = self.pending.pop_front_if(is_news) {
            self.applied = self.applied.max(news.end);
        }
        let applied = self.applied;
        while let Some((_, barrier)) = self.barriers.probed.pop_front_if(|(end, _)| *end <= applied)
        {
            barrier.reply(self.epoch);
        }
    }

    async fn round(&mut self) -> SqlResult<()> {
        (self.next_tick, self.barriers.is_urgent) = (Instant::now() + TICK, false);
        self.finish_copies().await?;
        let (probe, catalog) = self.look().await?;
        if !self.barriers.arrived.is_empty() {
            let arrived = self.barriers.arrived.drain(..);
            self.barriers.probed.extend(arrived.map(|barrier| (probe.inserted, barrier)));
            if probe.flushed < probe.inserted {
                let at = self.barriers.nudge.map_or(Instant::now() + NUDGE, |(at, _)| at);
                self.barriers.nudge = Some((at, probe.inserted));
            }
        }
        self.pass_news();
        // While transactions are coming, it would seldom still hold.
        self.last_probe = self.pending.is_empty().then(|| probe.clone());
        self.apply(&probe, &catalog).await
    }

    /// The stream carries only what is flushed, and a commit may be visible before that. PostgreSQL
    /// flushes its log for a commit of ours.
    async fn nudge(&mut self) -> SqlResult<()> {
        let due =
            self.barriers.nudge.take_if(|(at, end)| *end <= self.applied || *at <= Instant::now());
        if let Some((_, end)) = due.filter(|(_, end)| *end > self.applied) {
            let flush = format!(
                "SELECT pg_logical_emit_message(true, 'tributary', '') WHERE pg_current_wal_flush_lsn() < '{end}'"
            );
            promptly(self.surveyor.connection.query(&flush)).await?;
        }
        Ok(())
    }

    async fn do_chores(&mut self) -> SqlResult<()> {
        self.next_chores = Instant::now() + CHORES;
        if self.applied > self.position.lsn {
            self.write(&self.node.cluster.catalog(), Vec::new(), self.applied).await?;
        }
        let slot = slot_name(self.node.cluster.id());
        let bytes = promptly(slot_bytes(&mut self.surveyor.connection, &slot)).await?;
        self.node.desk.report.lock().slot_bytes = bytes;
        let Tables { findings, setbacks_end, must_unpublish, .. } = &mut self.tables;
        let may_retry = !findings.setbacks.is_empty() && Instant::now() >= *setbacks_end;
        if may_retry {
            findings.setbacks.clear();
        }
        self.reconciled.take_if(|_| may_retry || *must_unpublish);
        Ok(())
    }
}

/// Definitions.
impl Follower {
    /// Returns a probe, and a catalog that agrees with it.
    async fn look(&mut self) -> SqlResult<(Probe, Arc<Catalog>)> {
        loop {
            let catalog = self.node.cluster.catalog();
            let upstream = upstream_of(&catalog)?;
            if upstream.term != self.position.term {
                return Err(superseded());
            }
            let names = mirror::wanted_tables(upstream);
            if self.reconciled == Some(catalog.version) {
                if let Some(last) = self.last_probe.take().filter(|_| self.pending.is_empty())
                    && promptly(self.surveyor.is_quiet_since(&last)).await?
                {
                    return Ok((last, catalog));
                }
                let probe = promptly(self.surveyor.probe(&names)).await?;
                if probe.fingerprint == upstream.fingerprint
                    && probe.publication == self.publication
                {
                    return Ok((probe, catalog));
                }
            }
            let (probe, survey) = promptly(self.surveyor.survey(&names)).await?;
            if probe.publication != self.publication {
                return Err(SqlError::refused("the publication was altered or dropped"));
            }
            if let Some(catalog) = self.reconcile(&catalog, &probe, &survey).await? {
                return Ok((probe, catalog));
            }
        }
    }

    /// `None` if the catalog has changed meanwhile.
    async fn reconcile(
        &mut self,
        old: &Arc<Catalog>,
        probe: &Probe,
        survey: &Survey,
    ) -> SqlResult<Option<Arc<Catalog>>> {
        let mut next = mirror::reconcile(old, survey, &self.tables.findings)?;
        upstream_mut(&mut next)?.fingerprint = probe.fingerprint.clone();
        if next != **old {
            match self.node.cluster.swap_catalog(old.version, next.clone()).await {
                Ok(_) => next.version = old.version + 1,
                Err(CatalogError::Conflict) => return Ok(None),
                Err(unknown) => return Err(SqlError::refused(unknown.to_string())),
            }
        }
        // Also if it is as we found it: a barrier's epoch has to hold this catalog.
        self.epoch = self.epoch.max(self.node.cluster.newest());
        self.reconciled = Some(next.version);
        let next = Arc::new(next);
        self.tables.adopt(&self.node, upstream_of(old)?, &next, probe)?;
        self.unpublish(survey, upstream_of(&next)?).await;
        Ok(Some(next))
    }

    /// PostgreSQL refuses the app's updates to a published table that has lost its key.
    async fn unpublish(&mut self, survey: &Survey, upstream: &Upstream) {
        let followed: BTreeSet<_> = upstream.tables.values().map(|it| it.relation.oid).collect();
        let slot = slot_name(self.node.cluster.id());
        self.tables.must_unpublish = false;
        for (_, name) in survey.published.iter().filter(|(oid, _)| !followed.contains(oid)) {
            let sql = format!(
                "SET LOCAL lock_timeout = '100ms'; ALTER PUBLICATION {slot} DROP TABLE ONLY {name}"
            );
            // If the connection is at fault, the next probe will say so.
            self.tables.must_unpublish |=
                promptly(self.surveyor.connection.query(&sql)).await.is_err();
        }
    }

    /// Takes a table out of use at the next round, before anything more is applied.
    fn give_up(&mut self, followed: &Followed, misfit: Misfit) {
        let (name, findings) = (&followed.relation.name, &mut self.tables.findings);
        self.reconciled = None;
        match misfit {
            Misfit::Irregular(number) => {
                tracing::warn!(table = name, number, "a column has a value that cannot be held");
                findings.irregular.insert((followed.relation.storage, number));
            }
            Misfit::Lost(why) => {
                if findings.spoiled.insert(followed.id) {
                    tracing::warn!(table = name, why, "the table will be copied again");
                }
            }
        }
    }

    fn fail_copy(&mut self, id: TableId, misfit: Misfit) {
        let catalog = self.node.cluster.catalog();
        let mut tables = catalog.upstream.iter().flat_map(|upstream| upstream.tables.values());
        let Some(followed) = tables.find(|followed| followed.id == id) else { return };
        if let Misfit::Lost(why) = &misfit {
            let why = format!("its copy failed, and will be tried again: {why}");
            self.tables.findings.setbacks.insert(followed.relation.name.clone(), why);
            self.tables.setbacks_end = Instant::now() + self.tables.next_setback;
            self.tables.next_setback = (2 * self.tables.next_setback).min(LONGEST_SETBACK);
        }
        self.tables.copies.remove(&id);
        self.tables.findings.spoiled.insert(id);
        self.give_up(followed, misfit);
    }

    fn conclude_copy(&mut self, (id, outcome): Outcome) {
        match (self.tables.copies.get_mut(&id), outcome) {
            (Some(copy), Ok(loaded)) => copy.loaded = Some(loaded),
            (Some(_), Err(misfit)) => self.fail_copy(id, misfit),
            (None, _) => {}
        }
    }

    /// Applies the backlog of each copy whose snapshot the stream has passed.
    async fn finish_copies(&mut self) -> SqlResult<()> {
        let catalog = self.node.cluster.catalog();
        for (id, membership) in self.tables.caught_up(self.applied).collect::<Vec<_>>() {
            let Some(copy) = self.tables.copies.remove(&id) else { continue };
            let mut translator = Translator::new(&catalog, &self.tables.earlier)?;
            let backlog: Vec<_> = copy.lacking().collect();
            let apply = async {
                for changes in backlog.chunks(BATCH_CHANGES) {
                    let mut ops = Vec::new();
                    changes.iter().try_for_each(|change| translator.translate(change, &mut ops))?;
                    write_visibly(&self.node, &catalog, ops).await?;
                }
                Ok(())
            };
            match apply.await {
                Ok(()) => _ = self.tables.findings.copied.insert(id, membership),
                Err(misfit) => self.fail_copy(id, misfit),
            }
            self.reconciled = None;
        }
        Ok(())
    }
}

/// Rows.
impl Follower {
    /// How many of the pending transactions go into the next write.
    fn batch_length(&self, probe: &Probe) -> usize {
        let (mut changes, mut bytes) = (0, 0);
        let fits = |transaction: &&Transaction| {
            let has_room = changes < BATCH_CHANGES && bytes < BATCH_BYTES;
            (changes, bytes) = (changes + transaction.changes.len(), bytes + transaction.bytes);
            // Otherwise a client could see it here, and then not upstream.
            has_room && transaction.xid.is_none_or(|xid| probe.snapshot.shows(xid))
        };
        self.pending.iter().take_while(fits).count()
    }

    /// Whatever goes wrong leaves the transactions pending, for a round with another catalog.
    async fn apply(&mut self, probe: &Probe, catalog: &Catalog) -> SqlResult<()> {
        let length = self.batch_length(probe);
        let Some(end) = length.checked_sub(1).map(|last| self.pending[last].end) else {
            if !self.pending.is_empty() {
                sleep(NUDGE).await;
            }
            return Ok(());
        };
        let ops = match self.translate(length, catalog).await? {
            Ok(ops) => ops,
            Err((followed, misfit)) => {
                self.give_up(followed, misfit);
                return Ok(());
            }
        };
        let end = end.max(self.applied);
        if !ops.is_empty() && !self.write(catalog, ops, end).await? {
            return Ok(());
        }
        self.applied = end;
        self.set_aside(length, upstream_of(catalog)?);
        Ok(())
    }

    /// The ops of the first transactions, for the tables that are copied.
    async fn translate<'c>(
        &self,
        length: usize,
        catalog: &'c Catalog,
    ) -> SqlResult<Result<Vec<Op>, (&'c Followed, Misfit)>> {
        let (mut translator, mut ops) =
            (Translator::new(catalog, &self.tables.earlier)?, Vec::new());
        for Transaction { xid, changes, spoils, .. } in self.pending.iter().take(length) {
            let is_in_copy = |followed: &&Followed| {
                self.tables.copies.get(&followed.id).zip(*xid).is_some_and(|(it, xid)| it.has(xid))
            };
            let mut spoiled = spoils.iter().filter_map(|oid| translator.tables.get(oid).copied());
            if let Some(followed) = spoiled.find(|followed| !is_in_copy(followed)) {
                let why = "it was truncated, or a transaction was too large for one write";
                return Ok(Err((followed, Misfit::Lost(why.into()))));
            }
            for change in changes {
                let followed = translator.tables.get(&change.layout.table).copied();
                if let Some(followed) = followed.filter(|followed| followed.is_copied)
                    && let Err(misfit) = translator.translate(change, &mut ops)
                {
                    return Ok(Err((followed, misfit)));
                }
                tokio::task::coop::consume_budget().await;
            }
        }
        Ok(Ok(ops))
    }

    /// Returns whether the ops were applied, and the position moved to `end`. If not, nothing was.
    async fn write(&mut self, catalog: &Catalog, mut ops: Vec<Op>, end: Lsn) -> SqlResult<bool> {
        ops.insert(0, self.position.swap(end));
        let tables: Vec<_> = ops.iter().map(|op| op.table).collect();
        let written = self.node.shards.write(catalog, ops, Instant::now() + WRITE_PATIENCE).await;
        match written.result {
            Ok(_) => {
                let commit = written.commit.ok_or_else(superseded)?;
                self.epoch = self.epoch.max(self.node.shards.visible(commit).await);
                self.position.lsn = end;
                self.stream.confirm(end);
                return Ok(true);
            }
            Err(WriteError::Conflict { op: 0 }) => return Err(superseded()),
            Err(WriteError::Conflict { op } | WriteError::Failed { op, .. }) => {
                let blamed = tables.get(op).or(tables.last());
                let mut followed = upstream_of(catalog)?.tables.values();
                let followed = followed.find(|followed| Some(&followed.id) == blamed);
                let why = "a change did not fit the rows that are held".into();
                self.give_up(followed.ok_or_else(superseded)?, Misfit::Lost(why));
            }
            Err(WriteError::Stale | WriteError::Refused(_)) => sleep(REFUSAL_PAUSE).await,
            Err(unknown @ WriteError::Unknown) => return Err(unknown.into()),
        }
        Ok(false)
    }

    /// Lets go of the first transactions, but for their changes to tables that are being copied.
    fn set_aside(&mut self, length: usize, upstream: &Upstream) {
        let copying = upstream.tables.values().filter(|followed| !followed.is_copied);
        let copying: BTreeMap<_, _> = copying.map(|it| (it.relation.oid, it.id)).collect();
        for Transaction { xid, changes, .. } in self.pending.drain(..length).collect::<Vec<_>>() {
            let Some(xid) = xid else { continue };
            self.transactions.increment();
            for change in changes {
                if let Some(id) = copying.get(&change.layout.table)
                    && let Some(copy) = self.tables.copies.get_mut(id)
                    && let Err(misfit) = copy.set_aside(xid, change)
                {
                    self.fail_copy(*id, misfit);
                }
            }
        }
    }
}

impl Barriers {
    fn admit(&mut self, (barrier, responder): Asked) {
        self.is_urgent |= barrier.is_urgent;
        self.arrived.push(responder);
        // While the stream is stuck, the oldest have long since given up.
        if self.probed.len() > WAITING_BARRIERS {
            self.probed.pop_front();
        }
    }
}

impl Tables {
    fn caught_up(&self, applied: Lsn) -> impl Iterator<Item = (TableId, u32)> {
        self.copies.iter().filter_map(move |(id, copy)| {
            let loaded = copy.loaded.as_ref().filter(|loaded| loaded.end <= applied)?;
            Some((*id, loaded.membership))
        })
    }

    /// Starts and stops copies to suit a catalog that has taken in the findings.
    fn adopt(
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
        self.findings.spoiled.clear();
        self.findings.copied.clear();
        self.copies.retain(|id, _| catalog.tables.contains_key(id));
        self.earlier.retain(|id, _| catalog.tables.contains_key(id));
        let is_copying = |name: &String| tables.get(name).is_some_and(|it| !it.is_copied);
        node.desk.report.lock().copies.retain(|name, _| is_copying(name));
        for (name, followed) in tables {
            let before = old.tables.get(name).filter(|before| before.id == followed.id);
            if let Some(before) =
                before.filter(|it| it.relation.attributes != followed.relation.attributes)
            {
                let earlier = self.earlier.entry(followed.id).or_default();
                earlier.drain(..earlier.len().saturating_sub(HISTORY));
                earlier.push(before.relation.clone());
            }
            if !followed.is_copied && !self.copies.contains_key(&followed.id) {
                let (snapshot, done) = (probe.snapshot.clone(), self.outcomes.0.clone());
                let copy = Copy::start(node, catalog.clone(), followed.clone(), snapshot, done);
                self.copies.insert(followed.id, copy);
            }
        }
        Ok(())
    }
}

/// Turns changes into ops under one catalog.
struct Translator<'c, 'e> {
    catalog: &'c Catalog,
    earlier: &'e BTreeMap<TableId, Vec<Relation>>,
    /// By oid.
    tables: BTreeMap<u32, &'c Followed>,
    mappings: BTreeMap<u32, (Arc<Layout>, Mapping)>,
}

impl<'c, 'e> Translator<'c, 'e> {
    fn new(catalog: &'c Catalog, earlier: &'e BTreeMap<TableId, Vec<Relation>>) -> SqlResult<Self> {
        let tables =
            upstream_of(catalog)?.tables.values().map(|it| (it.relation.oid, it)).collect();
        Ok(Translator { catalog, earlier, tables, mappings: BTreeMap::new() })
    }

    fn translate(&mut self, change: &Change, ops: &mut Vec<Op>) -> Result<(), Misfit> {
        let (layout, oid) = (&change.layout, change.layout.table);
        if !self.mappings.get(&oid).is_some_and(|(known, _)| Arc::ptr_eq(known, layout)) {
            let followed = self.tables.get(&oid).ok_or_else(superseded)?;
            let table = self.catalog.tables[&followed.id].clone();
            let earlier = self.earlier.get(&followed.id).map_or(&[][..], Vec::as_slice);
            self.mappings
                .insert(oid, (layout.clone(), Mapping::new(layout, followed, table, earlier)?));
        }
        self.mappings[&oid].1.ops(change, ops)
    }
}
