//! The follower's loop.
//!
//! A round [checks](super::watch) or probes PostgreSQL, and brings the catalog into line with its definitions.
//! Its snapshot is a [cut](super::backlog), whose transactions are applied once they have all arrived.
//!
//! Invariant: the catalog has every change of definition that the cut of an applied transaction shows.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use tributary_epoch::{CatalogError, Epoch};
use tributary_host::Counter;
use tributary_schema::{Catalog, Followed, TableId};
use tributary_shard::{Op, WriteError};
use tributary_upstream::{Lsn, Parts};
use tributary_value::{SqlError, SqlResult};

use super::announcer::{Applied, announce};
use super::backlog::{Backlog, Batch, Cut, Mark};
use super::barriers::Barriers;
use super::copy::CopyResult;
use super::leaving::check_database;
use super::merges::MergeLog;
use super::publisher::publish_watched;
use super::roster::Roster;
use super::rows::{Misfit, Translator};
use super::slot::{Slot, reopen};
use super::start::{Bookmark, WRITE_PATIENCE, mark_lineage, promptly, slot_bytes};
use super::stream::{Stream, Transaction};
use super::tables::Tables;
use super::thrift::economise;
use super::unpublishing::unpublish;
use super::watch::{Checked, Stamp, Watch};
use super::{Task, superseded};
use crate::catalog;
use crate::freshness::LEASE;
use crate::messages::Need;
use crate::survey::{Probe, Survey, Surveyor};
use crate::{Node, slot_name, upstream_mut, upstream_of, watchlist};

/// The longest time between rounds.
const TICK: Duration = Duration::from_millis(100);
/// Though no check calls for one, probes take one part in so many of the time. They see what can change no answer,
/// such as the labels of other enums.
const PROBING_SHARE: u32 = 1000;
const RAREST_PROBES: Duration = Duration::from_secs(30);
/// The shortest between rounds, while no barrier waits. A round costs PostgreSQL and every shard much the same
/// however little it holds, and a barrier that finds none under way is answered sooner.
const UNHURRIED: Duration = Duration::from_millis(10);
/// The same while hits wait. They are few, and each asks for what it needs.
const UNREAD: Duration = Duration::from_millis(50);
/// For what is not urgent: storing a position that only keepalives have moved, and trying again.
const CHORES: Duration = Duration::from_secs(1);
/// About what a new catalog takes to reach the shards.
const REFUSAL_PAUSE: Duration = Duration::from_millis(20);

/// Why a write changed nothing.
#[derive(Clone, Copy)]
enum Unwritten {
    /// It may be tried again.
    Refused,
    /// At an op for this table.
    Failed(TableId),
}

pub struct Follower {
    node: Arc<Node>,
    surveyor: Surveyor,
    publication: String,
    stream: Stream,
    slot: Slot,
    /// As the shards have it.
    position: Bookmark,
    backlog: Backlog,
    /// It shows what is applied, and the catalog.
    epoch: Epoch,
    barriers: Barriers,
    tables: Tables,
    /// The catalog as it was last reconciled, unless that is due again.
    reconciled: Option<u64>,
    must_unpublish: bool,
    /// As [`unpublish`] keeps them.
    published: BTreeSet<u32>,
    /// When the last round began, and the catalog that agrees with it.
    checked: (Instant, Arc<Catalog>),
    next_probe: Instant,
    watch: Watch,
    roster: Roster,
    /// Of a check that a probe has since found the catalog to agree with.
    stamp: Option<Stamp>,
    /// Whether the last step applied something, so that there may be more.
    is_busy: bool,
    /// Whether the copies may now be taken in pieces to the next cut. See [`Self::recall_readers`].
    are_readers_recalled: bool,
    next_chores: Instant,
    transactions: Counter,
}

impl Follower {
    pub fn new(
        node: Arc<Node>,
        surveyor: Surveyor,
        publication: String,
        stream: Stream,
        pending: Vec<Transaction>,
        position: Bookmark,
        epoch: Epoch,
    ) -> SqlResult<Follower> {
        let (now, catalog) = (Instant::now(), node.cluster.catalog());
        let tables = Tables::new(upstream_of(&catalog)?);
        *node.desk.merges.lock() = Some(MergeLog::new(now));
        let help = "Upstream transactions that this node has applied as the follower.";
        Ok(Follower {
            transactions: node.host.metrics().counter("tributary_follow_transactions_total", help),
            barriers: Barriers::open(&node.desk),
            backlog: Backlog::new(position.mark.clone(), pending, now),
            slot: Slot::new(),
            reconciled: None,
            must_unpublish: false,
            published: BTreeSet::new(),
            checked: (now, catalog),
            next_probe: now,
            watch: Watch::default(),
            roster: Roster::default(),
            stamp: None,
            is_busy: false,
            are_readers_recalled: false,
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
        let _announcer =
            Task(self.node.host.spawn(announce(self.node.clone(), self.stream.ledger.clone())));
        let term = self.position.term;
        let _publisher = Task(self.node.host.spawn(publish_watched(self.node.clone(), term)));
        let _thrift = Task(self.node.host.spawn(economise(self.node.clone())));
        *self.node.desk.ledger.lock() = Some((term, self.stream.ledger.clone()));
        loop {
            self.gather().await?;
            self.detach_laggard()?;
            if self.is_round_due() {
                self.round().await?;
            }
            self.is_busy = self.reconciled.is_some() && self.apply().await?;
            self.tell();
            self.tables.settle(upstream_of(&self.checked.1)?, self.backlog.reached());
            self.nudge().await?;
            self.renew_sender().await?;
            self.tip_scales().await?;
            if Instant::now() >= self.next_chores {
                self.do_chores().await?;
            }
        }
    }

    fn detach_laggard(&mut self) -> SqlResult<()> {
        // After an outage, rows come as fast as PostgreSQL can send them, however seldom they were written.
        let (now, backlog) = (Instant::now(), &self.backlog);
        let is_current = now.checked_sub(LEASE / 2).is_some_and(|it| backlog.has_received(it));
        let lag = if is_current { now - backlog.reached() } else { Duration::ZERO };
        if self.reconciled.is_some()
            && let Some(oid) = self.tables.laggards.find(lag, || backlog.waiting())
            && self.tables.detach(&self.node, upstream_of(&self.checked.1)?, oid)
        {
            self.reconciled = None;
        }
        Ok(())
    }

    fn tell(&mut self) {
        if let Some(end) = &mut self.node.desk.report.lock().log_end {
            *end = self.backlog.applied().lsn.0.max(*end);
        }
        self.barriers.answer(self.backlog.reached(), self.epoch);
        let ((checked, catalog), through) = (self.checked.clone(), self.backlog.applied().needed());
        if self.reconciled == Some(catalog.version) {
            let applied = Applied { epoch: self.epoch, through, catalog, checked };
            self.stream.ledger.note_applied(applied, self.node.cluster.released());
        }
    }

    /// When a round is due, unless something hurries it.
    fn next_round(&self) -> Instant {
        let pause = if self.checked.1.do_hits_wait() { UNREAD } else { UNHURRIED };
        self.checked.0 + if self.backlog.is_empty() { TICK } else { pause }
    }

    fn is_round_due(&self) -> bool {
        self.barriers.need() != Need::Renewal
            || self.reconciled != Some(self.node.cluster.catalog_version())
            || self.tables.is_loaded_since(self.checked.0)
            || self.tables.caught_up(self.backlog.reached()).next().is_some()
            || Instant::now() >= self.next_round()
    }

    /// Waits for anything to do, and then takes all that has come.
    async fn gather(&mut self) -> SqlResult<()> {
        let mut schema = self.node.cluster.watch_schema();
        let is_due = self.is_busy || self.is_round_due();
        let round = if is_due { Instant::now() } else { self.next_round() };
        let wake = self.next_nudge().map_or(round, |nudge| nudge.min(round));
        let is_listening = self.backlog.is_empty() || self.backlog.awaits_stream();
        tokio::select! {
            biased;
            () = self.barriers.arrival() => {}
            Some(outcome) = self.tables.outcomes.1.recv() => self.conclude_copy(outcome),
            Some(transaction) = self.stream.transactions.recv(), if is_listening => self.backlog.push(transaction?),
            () = std::future::ready(()), if wake <= Instant::now() => tokio::task::yield_now().await,
            _ = schema.changed() => {}
            () = sleep_until(wake) => {}
        }
        self.barriers.admit_all();
        while let Ok(outcome) = self.tables.outcomes.1.try_recv() {
            self.conclude_copy(outcome);
        }
        while let Ok(transaction) = self.stream.transactions.try_recv() {
            self.backlog.push(transaction?);
        }
        Ok(())
    }

    async fn round(&mut self) -> SqlResult<()> {
        self.finish_copies().await?;
        let (asked, catalog) = (Instant::now(), self.node.cluster.catalog());
        let must_probe = self.barriers.need() == Need::Everything || asked >= self.next_probe;
        self.barriers.note_round();
        if !must_probe && self.reconciled == Some(catalog.version) {
            let Checked { cut, flushed, stamp } =
                self.watch.check(&mut self.surveyor.connection, &catalog).await?;
            if self.stamp.as_ref() == Some(&stamp) {
                self.end_round(cut, flushed, catalog);
                return Ok(());
            }
            // It is forgotten unless the probe finds nothing new.
            self.stamp = Some(stamp);
        }
        let (probe, catalog) = self.look().await?;
        let Probe { snapshot, inserted: end, flushed, .. } = probe;
        self.end_round(Cut::new(snapshot, [end, flushed], asked), flushed, catalog);
        Ok(())
    }

    /// With a `catalog` that agrees with the cut.
    fn end_round(&mut self, cut: Cut, flushed: Lsn, catalog: Arc<Catalog>) {
        self.checked = (cut.asked, catalog);
        *self.node.desk.looked.lock() = Some(Instant::now());
        self.node.desk.report.lock().log_end = Some(flushed.0);
        self.backlog.add_cut(cut);
    }

    fn next_nudge(&mut self) -> Option<Instant> {
        let is_wanted = self.barriers.is_waiting() || !self.backlog.is_empty();
        let unflushed = self.backlog.unflushed().filter(|_| is_wanted)?.unflushed?;
        Some(self.stream.ledger.flusher.due(unflushed))
    }

    /// A commit may be shown before it is flushed. PostgreSQL flushes its log for a commit of ours.
    async fn nudge(&mut self) -> SqlResult<()> {
        if self.next_nudge().is_some_and(|at| at <= Instant::now())
            && let Some(cut) = self.backlog.unflushed()
        {
            cut.unflushed = None;
            self.stream.ledger.flusher.flush(&mut self.surveyor.connection).await?;
        }
        Ok(())
    }

    /// For the copies that [have asked](super::labels).
    async fn renew_sender(&mut self) -> SqlResult<()> {
        let askers = self.node.desk.renewals.take_due(self.backlog.reached());
        if !askers.is_empty() {
            let (connection, from) = (&mut self.surveyor.connection, self.backlog.applied().lsn);
            self.stream = reopen(&self.node, connection, &self.stream, from, None).await?;
            self.backlog.rewind();
            askers.into_iter().for_each(|it| _ = it.send(()));
        }
        Ok(())
    }

    /// Changes [who waits](crate::freshness::Scales), if that is due. It takes no cut until the change has settled.
    async fn tip_scales(&mut self) -> SqlResult<()> {
        if !self.node.desk.scales.lock().tip() {
            return Ok(());
        }
        let mut next = Catalog::clone(&self.node.cluster.catalog());
        next.make_hits_wait(!next.do_hits_wait());
        self.swap_catalog(next).await.map(drop)
    }

    /// Puts a catalog in the place of the one of its version, and returns once that has settled. False if
    /// another got there first.
    async fn swap_catalog(&self, next: Catalog) -> SqlResult<bool> {
        if upstream_of(&next)?.term != self.position.term {
            return Err(superseded());
        }
        match self.node.cluster.swap_catalog(next.version, next).await {
            Ok(_) => Ok(true),
            Err(CatalogError::Conflict) => Ok(false),
            Err(unknown) => Err(SqlError::refused(unknown.to_string())),
        }
    }

    async fn do_chores(&mut self) -> SqlResult<()> {
        self.next_chores = Instant::now() + CHORES;
        self.tables.crews.dismiss_idle();
        promptly(check_database(&mut self.surveyor.connection)).await?;
        if self.store_position().await? {
            let connection = &mut self.surveyor.connection;
            let released =
                self.slot.release(&self.node, connection, &self.stream, &self.position.mark);
            if let Some(stream) = released.await? {
                self.stream = stream;
                self.backlog.rewind();
            }
        }
        let slot = slot_name(self.node.cluster.id());
        let bytes = promptly(slot_bytes(&mut self.surveyor.connection, &slot)).await?;
        self.node.desk.report.lock().slot_bytes = bytes;
        let is_due = self.must_unpublish || !self.tables.findings.settled.is_empty();
        self.reconciled.take_if(|_| self.tables.end_setbacks() || is_due);
        Ok(())
    }

    /// Returns whether the shards now know how far the stream is applied.
    async fn store_position(&mut self) -> SqlResult<bool> {
        let (catalog, mark) = (self.node.cluster.catalog(), self.backlog.applied().clone());
        let mut cuts = Vec::new();
        let is_stored = mark == self.position.mark
            || self.write(&catalog, Vec::new(), mark, &mut cuts).await?.is_ok();
        cuts.into_iter().for_each(|cut| self.backlog.add_cut(cut));
        Ok(is_stored)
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
            self.surveyor.watched = watchlist::oids(&upstream.watched);
            if self.reconciled == Some(catalog.version) {
                let began = Instant::now();
                let probe = promptly(self.surveyor.probe(&names)).await?;
                self.next_probe = began + (PROBING_SHARE * began.elapsed()).min(RAREST_PROBES);
                if probe.fingerprint == upstream.fingerprint
                    && probe.publication == self.publication
                {
                    return Ok((probe, catalog));
                }
            }
            self.stamp = None;
            let (probe, mut survey) = promptly(self.surveyor.survey(&names)).await?;
            if probe.publication != self.publication {
                return Err(SqlError::refused("the publication was altered or dropped"));
            }
            self.roster.judge(&mut survey.watched, format!("{:x}", self.node.host.random()));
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
            // So no later cut is older than the change's settling.
            if !self.swap_catalog(Catalog { version: old.version, ..next.clone() }).await? {
                return Ok(None);
            }
            next.version = old.version + 1;
        }
        // Also if it is as we found it: a barrier's epoch has to hold this catalog.
        self.epoch = self.epoch.max(self.node.cluster.newest());
        self.reconciled = Some(next.version);
        let next = Arc::new(next);
        self.tables.adopt(&self.node, upstream_of(old)?, &next, probe)?;
        let slot = slot_name(self.node.cluster.id());
        let left = unpublish(
            &mut self.surveyor.connection,
            &slot,
            survey,
            upstream_of(&next)?,
            &mut self.published,
        )
        .await;
        (self.must_unpublish, self.node.desk.report.lock().unwritable) =
            (left.has_any, left.unwritable);
        if left.unwritable > 0 {
            self.next_chores = self.next_chores.min(Instant::now() + CHORES / 2);
        }
        Ok(Some(next))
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

    /// Finishes each copy whose last piece the stream has passed.
    async fn finish_copies(&mut self) -> SqlResult<()> {
        let caught_up: Vec<_> = self.tables.caught_up(self.backlog.reached()).collect();
        // What a copy holds made no write. Once the catalog calls it finished, a follower that
        // resumed from an earlier position would apply those transactions to it again.
        if caught_up.is_empty() || !self.store_position().await? {
            return Ok(());
        }
        for (id, membership) in caught_up {
            let Some(copy) = self.tables.copies.remove(&id) else { continue };
            if copy.loaded.as_ref().is_some_and(|it| !it.is_marked) {
                self.publication =
                    mark_lineage(&self.node, &mut self.surveyor, &self.publication).await?;
            }
            match copy.finish(&self.node).await {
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
    /// Returns whether it applied a batch. Whatever goes wrong leaves that pending, for a round with
    /// another catalog.
    async fn apply(&mut self) -> SqlResult<bool> {
        let (checked, catalog) = self.checked.clone();
        let Some(batch) = self.backlog.next(checked, self.stream.is_full(), Instant::now()) else {
            return Ok(false);
        };
        if !batch.is_whole && !self.are_readers_recalled {
            return self.recall_readers().await.map(|()| false);
        }
        self.judge_parts(batch).await?;
        let ops = match self.translate(batch, &catalog).await? {
            Ok(ops) => ops,
            Err((followed, misfit)) => {
                self.give_up(followed, misfit);
                return Ok(false);
            }
        };
        self.stream.ledger.herald.until_heard().await;
        let (mut cuts, mut written) = (Vec::new(), Ok(()));
        if !ops.is_empty() {
            written = self.write(&catalog, ops, self.backlog.mark_after(batch), &mut cuts).await?;
        }
        match written {
            Ok(()) => self.set_aside(batch, &catalog)?,
            Err(Unwritten::Refused) => {}
            // It may only have been too much work.
            Err(Unwritten::Failed(_)) if batch.is_stretched => self.backlog.split(),
            Err(Unwritten::Failed(id)) => {
                let followed = upstream_of(&catalog)?.tables.values().find(|it| it.id == id);
                let why = "a change did not fit the rows that are held".into();
                self.give_up(followed.ok_or_else(superseded)?, Misfit::Lost(why));
            }
        }
        cuts.into_iter().for_each(|cut| self.backlog.add_cut(cut));
        Ok(written.is_ok())
    }

    /// Stops the reads that need no lease: those of sessions that allow old answers, and any that is
    /// slow to choose its epoch. A session's first read under a new version of the catalog waits for a
    /// barrier, and none is answered until the pieces have come to a cut.
    async fn recall_readers(&mut self) -> SqlResult<()> {
        let same = Catalog::clone(&self.node.cluster.catalog());
        self.are_readers_recalled = self.swap_catalog(same).await?;
        Ok(())
    }

    /// Takes the rows of the batch's transactions that came in parts, where they are sure to be right. The tables of the
    /// others are copied again. A subtransaction's fate is known once a cut shows its parent.
    async fn judge_parts(&mut self, batch: Batch) -> SqlResult<()> {
        let (transactions, snapshot) = self.backlog.transactions_mut(batch);
        for transaction in transactions {
            let is_timely = |it: &Parts| self.tables.transitions.are_all_before(it.began);
            let Some(parts) = transaction.parts.take().filter(|it| is_timely(it)) else { continue };
            let ids = Vec::from_iter(parts.subtransactions.iter().map(|it| snapshot.widen(*it)));
            let undone = format!(
                "SELECT FROM unnest(ARRAY{ids:?}::text[]) id WHERE pg_xact_status(id::xid8) IS DISTINCT FROM 'committed'"
            );
            if ids.is_empty() || promptly(self.surveyor.connection.query(&undone)).await?.is_empty()
            {
                transaction.believe(*parts);
            }
        }
        Ok(())
    }

    /// The ops of a batch, for the tables that are copied.
    async fn translate<'c>(
        &self,
        batch: Batch,
        catalog: &'c Catalog,
    ) -> SqlResult<Result<Vec<Op>, (&'c Followed, Misfit)>> {
        let (mut translator, mut ops) =
            (Translator::new(catalog, &self.tables.transitions)?, Vec::new());
        for Transaction { xid, changes, spoils, .. } in self.backlog.transactions(batch) {
            let Some(xid) = *xid else { continue };
            let is_in_copy = |followed: &&Followed| {
                self.tables.copies.get(&followed.id).is_some_and(|it| it.has(xid))
            };
            let mut spoiled = spoils.iter().filter_map(|oid| translator.tables.get(oid).copied());
            if let Some(followed) = spoiled.find(|followed| !is_in_copy(followed)) {
                let why = "it was truncated, or changed by a very large transaction";
                return Ok(Err((followed, Misfit::Lost(why.into()))));
            }
            for change in changes {
                let followed = translator.tables.get(&change.layout.table).copied();
                if let Some(followed) = followed.filter(|followed| followed.is_copied)
                    && let Err(misfit) = translator.translate(xid, change, &mut ops)
                {
                    return Ok(Err((followed, misfit)));
                }
                tokio::task::coop::consume_budget().await;
            }
        }
        Ok(Ok(ops))
    }

    /// Applies the ops and moves the position to `mark`, or does neither. It adds to `cuts` meanwhile.
    async fn write(
        &mut self,
        catalog: &Catalog,
        mut ops: Vec<Op>,
        mark: Mark,
        cuts: &mut Vec<Cut>,
    ) -> SqlResult<Result<(), Unwritten>> {
        let swaps = self.position.swap(&mark);
        let own = swaps.len();
        ops.splice(..0, swaps);
        let tables: Vec<_> = ops.iter().map(|op| op.table).collect();
        let shards = &self.node.shards;
        let write = async {
            let written = shards.write(catalog, ops, Instant::now() + WRITE_PATIENCE).await;
            let commit = written.result.and(written.commit.ok_or(WriteError::Unknown))?;
            Ok(shards.visible(commit).await)
        };
        match self.barriers.cut_during(write, &mut self.surveyor, cuts).await? {
            Ok(epoch) => {
                self.epoch = self.epoch.max(epoch);
                self.position.mark = mark;
                self.node.desk.stream_failures.store(0, Relaxed);
                Ok(Ok(()))
            }
            Err(WriteError::Conflict { op }) if op < own => Err(superseded()),
            Err(WriteError::Conflict { op } | WriteError::Failed { op, .. }) => {
                let blamed = tables[own..].get(op.saturating_sub(own)).or(tables[own..].last());
                Ok(Err(Unwritten::Failed(*blamed.ok_or_else(superseded)?)))
            }
            Err(WriteError::Stale | WriteError::Refused(_)) => {
                sleep(REFUSAL_PAUSE).await;
                Ok(Err(Unwritten::Refused))
            }
            Err(unknown @ WriteError::Unknown) => Err(unknown.into()),
        }
    }

    /// Lets go of a batch, but for its changes to tables that are being copied.
    fn set_aside(&mut self, batch: Batch, catalog: &Catalog) -> SqlResult<()> {
        self.are_readers_recalled &= !batch.is_whole;
        if let Some(merges) = &mut *self.node.desk.merges.lock() {
            merges.note(self.backlog.transactions(batch), Instant::now());
        }
        let mut translator = Translator::new(catalog, &self.tables.transitions)?;
        let mut failed = BTreeMap::new();
        for Transaction { xid, changes, .. } in self.backlog.remove(batch) {
            let Some(xid) = xid else { continue };
            self.transactions.increment();
            for change in changes {
                let id = translator.tables.get(&change.layout.table).map(|it| it.id);
                let copy = id.and_then(|id| self.tables.copies.get(&id)).filter(|it| !it.has(xid));
                let Some((id, copy)) = id.filter(|id| !failed.contains_key(id)).zip(copy) else {
                    continue;
                };
                let mut ops = Vec::new();
                let kept = translator.translate(xid, &change, &mut ops);
                let kept = kept.and_then(|()| copy.set_aside(xid, &catalog.tables[&id], ops));
                failed.extend(kept.err().map(|misfit| (id, misfit)));
            }
        }
        failed.into_iter().for_each(|(id, misfit)| self.fail_copy(id, misfit));
        Ok(())
    }
}
