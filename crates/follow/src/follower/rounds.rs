//! The follower's loop.
//!
//! A round probes PostgreSQL, brings the catalog into line with its definitions, and then applies as
//! one write the transactions that had arrived *before* the probe and that its snapshot shows.
//!
//! Invariant: the catalog has every change of definition that came before an applied transaction.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use tributary_epoch::{CatalogError, Epoch};
use tributary_host::Counter;
use tributary_schema::{Catalog, Followed, TableId, Upstream};
use tributary_shard::{Op, WriteError};
use tributary_upstream::{Commit, Lsn};
use tributary_value::{SqlError, SqlResult};

use super::barriers::Barriers;
use super::copy::{CopyResult, write_visibly};
use super::rows::{Misfit, Translator};
use super::slot::Slot;
use super::start::{Bookmark, WRITE_PATIENCE, promptly, slot_bytes};
use super::stream::{Stream, Transaction};
use super::superseded;
use super::tables::Tables;
use crate::catalog;
use crate::survey::{Probe, Survey, Surveyor};
use crate::{Node, slot_name, upstream_mut, upstream_of};

/// The longest time between probes.
const TICK: Duration = Duration::from_millis(100);
/// The shortest, while no barrier waits. A round costs PostgreSQL and every shard much the same
/// however little it holds, and a barrier that finds none under way is answered sooner.
const UNHURRIED: Duration = Duration::from_millis(10);
/// For what is not urgent: storing a position that only keepalives have moved, and trying again.
const CHORES: Duration = Duration::from_secs(1);
/// How long PostgreSQL is given to show a commit that it has sent.
const SHOWING: Duration = Duration::from_millis(1);
/// About what a new catalog takes to reach the shards.
const REFUSAL_PAUSE: Duration = Duration::from_millis(20);
/// A write takes no more transactions once it has this much.
const BATCH_CHANGES: usize = 10_000;
/// The same in bytes, well below what one write may hold.
const BATCH_BYTES: usize = 8 << 20;

pub struct Follower {
    node: Arc<Node>,
    surveyor: Surveyor,
    publication: String,
    stream: Stream,
    slot: Slot,
    /// As the shards have it.
    position: Bookmark,
    /// How far the stream is applied, and an epoch that shows that and the catalog.
    applied: Lsn,
    epoch: Epoch,
    /// The last transaction up to `applied`.
    last: Commit,
    pending: VecDeque<Transaction>,
    barriers: Barriers,
    tables: Tables,
    /// The catalog as it was last reconciled, unless that is due again.
    reconciled: Option<u64>,
    must_unpublish: bool,
    last_probe: Option<Probe>,
    last_round: Instant,
    next_chores: Instant,
    transactions: Counter,
}

impl Follower {
    pub fn new(
        node: Arc<Node>,
        surveyor: Surveyor,
        publication: String,
        stream: Stream,
        next: Option<Transaction>,
        position: Bookmark,
        epoch: Epoch,
    ) -> SqlResult<Follower> {
        let (now, catalog) = (Instant::now(), node.cluster.catalog());
        let tables = Tables::new(upstream_of(&catalog)?);
        let help = "Upstream transactions that this node has applied as the follower.";
        Ok(Follower {
            transactions: node.host.metrics().counter("tributary_follow_transactions_total", help),
            barriers: Barriers::open(&node.desk),
            applied: position.lsn,
            last: position.last,
            pending: next.into_iter().collect(),
            slot: Slot::new(),
            reconciled: None,
            must_unpublish: false,
            last_probe: None,
            last_round: now,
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
            self.barriers.nudge(&mut self.surveyor.connection, self.applied).await?;
            if Instant::now() >= self.next_chores {
                self.do_chores().await?;
            }
        }
    }

    /// When a round is due, unless something hurries it.
    fn next_round(&self) -> Instant {
        self.last_round + if self.pending.is_empty() { TICK } else { UNHURRIED }
    }

    fn is_round_due(&self) -> bool {
        (!self.pending.is_empty() && self.barriers.is_waiting())
            || self.barriers.is_urgent()
            || self.reconciled != Some(self.node.cluster.catalog_version())
            || self.tables.caught_up(self.applied).next().is_some()
            || Instant::now() >= self.next_round()
    }

    /// Waits for anything to do, and then takes all that has come.
    async fn gather(&mut self) -> SqlResult<()> {
        let mut schema = self.node.cluster.watch_schema();
        let round = if self.is_round_due() { Instant::now() } else { self.next_round() };
        let wake = self.barriers.next_nudge().map_or(round, |nudge| nudge.min(round));
        tokio::select! {
            biased;
            () = self.barriers.arrival() => {}
            Some(outcome) = self.tables.outcomes.1.recv() => self.conclude_copy(outcome),
            Some(transaction) = self.stream.transactions.recv(), if self.pending.is_empty() => self.pending.push_back(transaction?),
            () = std::future::ready(()), if wake <= Instant::now() => tokio::task::yield_now().await,
            _ = schema.changed() => {}
            () = sleep_until(wake) => {}
        }
        self.barriers.admit_all();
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
            self.last = news.commit.unwrap_or(self.last);
        }
        self.barriers.answer(self.applied, self.epoch);
    }

    async fn round(&mut self) -> SqlResult<()> {
        self.last_round = Instant::now();
        self.finish_copies().await?;
        let (probe, catalog) = self.look().await?;
        self.barriers.note_probe(&probe);
        self.pass_news();
        // While transactions are coming, it would seldom still hold.
        self.last_probe = self.pending.is_empty().then(|| probe.clone());
        self.apply(&probe, &catalog).await
    }

    async fn do_chores(&mut self) -> SqlResult<()> {
        self.next_chores = Instant::now() + CHORES;
        if self.store_position().await? {
            let connection = &mut self.surveyor.connection;
            let released = self.slot.release(&self.node, connection, &self.stream, self.applied);
            if let Some(stream) = released.await? {
                self.stream = stream;
                self.pending.clear();
            }
        }
        let slot = slot_name(self.node.cluster.id());
        let bytes = promptly(slot_bytes(&mut self.surveyor.connection, &slot)).await?;
        self.node.desk.report.lock().slot_bytes = bytes;
        self.reconciled.take_if(|_| self.tables.end_setbacks() || self.must_unpublish);
        Ok(())
    }

    /// Returns whether the shards now know how far the stream is applied.
    async fn store_position(&mut self) -> SqlResult<bool> {
        let catalog = self.node.cluster.catalog();
        Ok(self.applied == self.position.lsn
            || self.write(&catalog, Vec::new(), self.applied, self.last).await?)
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
            let names = catalog::wanted_tables(upstream);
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
        let mut next = catalog::reconcile(old, survey, &self.tables.findings)?;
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
        self.must_unpublish = false;
        for (_, name) in survey.published.iter().filter(|(oid, _)| !followed.contains(oid)) {
            let sql = format!(
                "SET LOCAL lock_timeout = '100ms'; ALTER PUBLICATION {slot} DROP TABLE ONLY {name}"
            );
            // If the connection is at fault, the next probe will say so.
            self.must_unpublish |= promptly(self.surveyor.connection.query(&sql)).await.is_err();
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
            self.tables.set_back(&followed.relation.name, why);
        }
        self.tables.copies.remove(&id);
        self.tables.findings.spoiled.insert(id);
        self.give_up(followed, misfit);
    }

    fn conclude_copy(&mut self, (id, outcome): CopyResult) {
        match (self.tables.copies.get_mut(&id), outcome) {
            (Some(copy), Ok(loaded)) => copy.loaded = Some(loaded),
            (Some(_), Err(misfit)) => self.fail_copy(id, misfit),
            (None, _) => {}
        }
    }

    /// Applies the backlog of each copy whose snapshot the stream has passed.
    async fn finish_copies(&mut self) -> SqlResult<()> {
        let caught_up: Vec<_> = self.tables.caught_up(self.applied).collect();
        // What a copy holds made no write. Once the catalog calls it finished, a follower that
        // resumed from an earlier position would apply those transactions to it again.
        if caught_up.is_empty() || !self.store_position().await? {
            return Ok(());
        }
        let catalog = self.node.cluster.catalog();
        for (id, membership) in caught_up {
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
                sleep(SHOWING).await;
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
        let last = self.pending.range(..length).rev().find_map(|it| it.commit).unwrap_or(self.last);
        if !ops.is_empty() && !self.write(catalog, ops, end, last).await? {
            return Ok(());
        }
        (self.applied, self.last) = (end, last);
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
    async fn write(
        &mut self,
        catalog: &Catalog,
        mut ops: Vec<Op>,
        end: Lsn,
        last: Commit,
    ) -> SqlResult<bool> {
        ops.splice(..0, self.position.swap(end, last));
        let tables: Vec<_> = ops.iter().map(|op| op.table).collect();
        let shards = &self.node.shards;
        let write = async {
            let written = shards.write(catalog, ops, Instant::now() + WRITE_PATIENCE).await;
            let commit = written.result.and(written.commit.ok_or(WriteError::Unknown))?;
            Ok(shards.visible(commit).await)
        };
        match self.barriers.aim_during(write, &mut self.surveyor.connection).await? {
            Ok(epoch) => {
                self.epoch = self.epoch.max(epoch);
                (self.position.lsn, self.position.last) = (end, last);
                self.node.desk.stream_failures.store(0, Relaxed);
                return Ok(true);
            }
            Err(WriteError::Conflict { op: 0 | 1 }) => return Err(superseded()),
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
