//! What a new constraint needs done to the rows that a table already has.
//!
//! By then the constraint binds every new write. So this work need not see one state of the table:
//! it reads ever newer epochs, and may take as long as the table is large.

mod bulk;

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use tokio::time::Instant;
use tributary_epoch::Epoch;
use tributary_host::Chore;
use tributary_schema::{Catalog, Query, Table, TableId, Unique};
use tributary_shard::{OnDuplicate, Op, Verb, Written, duplicated};
use tributary_value::{Row, SqlError, SqlResult, key};

use self::bulk::Attempt;
use crate::ambient::{Ambience, Tape, clock};
use crate::engine::{is_outdated, serialization_failure};
use crate::exec::{fetch, fetch_selected};
use crate::tables::{Overlaid, Overlay, Selection, Stored, Tables, encoded_key, guard};
use crate::write::{Link, Target, check_key};
use crate::{Context, Engine, Outcome};

/// How many rows are claimed in one write, which locks them for an epoch or two.
pub(crate) const BATCH_ROWS: usize = 512;
/// With no other clients, so many are written at once.
const IDLE_BATCHES: usize = 8;
/// How long one such write may take. Several elections fit in it.
pub(crate) const BATCH_TIME: Duration = Duration::from_secs(30);
/// About what the cluster takes to read a row and look up its parent.
const CHECK_COST: Duration = Duration::from_micros(5);
/// And to read one twice, and store its claim on three replicas.
const CLAIM_COST: Duration = Duration::from_micros(40);

impl Engine {
    /// Whether `violations`, a filter on one table, finds a row. It reads ever newer epochs, from
    /// the context's on, so it suits a constraint that already binds new writes.
    pub async fn finds_any(&self, violations: &Query, context: &mut Context<'_>) -> Outcome<bool> {
        let Context { catalog, epoch, .. } = *context;
        let tables = Stored { drifting: true, ..self.stored(catalog, epoch) };
        let ambience = Ambience::new(self, context, clock(self.host()), Tape::default());
        let rows = ambience.query(&violations.rel, &[], &tables).await;
        Outcome::at(self.cluster().newest(), rows.map(|rows| !rows.is_empty()))
    }

    /// Fails if a row breaks the foreign key that has this table and name, which must bind new writes
    /// already. It reads ever newer epochs, from the context's on, and has no deadline.
    pub async fn find_parents(&self, key: (TableId, &str), context: &Context<'_>) -> Outcome<()> {
        let result = self.find_parents_under(None, key, context).await;
        Outcome::at(self.cluster().newest(), result)
    }

    /// A transaction, which has an `overlay`, spends no budget: writers are waiting for its locks.
    pub(crate) async fn find_parents_under(
        &self,
        overlay: Option<&Overlay>,
        (table, name): (TableId, &str),
        &Context { catalog, epoch, .. }: &Context<'_>,
    ) -> SqlResult<()> {
        let (is_paced, empty) = (overlay.is_none(), Overlay::default());
        let overlay = overlay.unwrap_or(&empty);
        let key = catalog.foreign_key(table, name);
        let key = key.ok_or_else(|| SqlError::refused("the constraint was dropped"))?;
        let link = Link::new(key, catalog)?;
        let columns = link.columns.iter().chain(&link.child.key).copied().collect();
        let drifting = Stored { drifting: true, ..self.stored(catalog, epoch) };
        let children = Overlaid::new(&drifting, overlay);
        let mut scan = children.scan(Selection { columns, ..Selection::whole(&link.child) });
        while let Some(rows) = scan.try_next().await? {
            for rows in rows.chunks(BATCH_ROWS) {
                if is_paced {
                    self.host().spend(Chore::Backfill, CHECK_COST * rows.len() as u32).await;
                }
                let stored = self.stored(catalog, epoch.max(self.cluster().newest()));
                let tables = Overlaid::new(&stored, overlay);
                // A child may have gone with its parent since it was read, so it is read again.
                let suspects = link.orphans_among(rows, &tables, |_| ()).await?.into_iter();
                let keys: Vec<_> = suspects.map(|at| encoded_key(&link.child, &rows[at])).collect();
                let rows = fetch(&tables, &link.child, &keys).await?;
                let rows: Vec<Row> = rows.into_iter().flatten().collect();
                if let Some(at) = link.orphans_among(&rows, &tables, |_| ()).await?.first() {
                    return Err(link.orphaned(&rows[*at]));
                }
            }
        }
        Ok(())
    }

    /// Writes the claim of every row of `table` to `claims`, while writes go on. It starts from the
    /// context's epoch, which must show every write that was not bound by the constraint. It has no
    /// deadline as a whole.
    pub async fn build_claims(
        &self,
        table: TableId,
        claims: TableId,
        context: &mut Context<'_>,
    ) -> Outcome<()> {
        let Context { catalog, epoch, .. } = *context;
        let result = async {
            let builder = Builder::new(self, catalog, table, claims)?;
            if !builder.go_through(builder.claimed(), Duty::ClaimSoon, epoch).await? {
                builder.claim_all(epoch).await?;
            }
            Ok(())
        };
        let result = result.await;
        Outcome::at(self.cluster().newest(), result)
    }

    /// The same after a loss, when claims may also be left that no row makes. Rows that break the
    /// constraint do not stop it. It returns the error that the first of them would have given.
    pub async fn mend_claims(
        &self,
        table: TableId,
        claims: TableId,
        catalog: &Catalog,
    ) -> SqlResult<Option<SqlError>> {
        // A write from before the loss may be undecided, or in a log that the cut has yet to reach. What is left
        // of it would show only after the claims had been gone through.
        self.shards().fence(catalog).await;
        // No other may read the claims meanwhile.
        let mut catalog = catalog.clone();
        catalog.doubts.claims = None;
        let mut builder = Builder::new(self, &catalog, table, claims)?;
        builder.is_mending = true;
        builder.sweep(self.cluster().newest()).await?;
        builder.claim_all(self.cluster().newest()).await?;
        Ok(builder.duplicate.into_inner())
    }
}

struct Builder<'a> {
    engine: &'a Engine,
    catalog: &'a Catalog,
    target: Target,
    unique: Unique,
    claims: Arc<Table>,
    /// Whether it follows a loss. A row is then passed over if another has its claim.
    is_mending: bool,
    duplicate: OnceLock<SqlError>,
}

/// What is done for a batch of keys.
#[derive(Clone, Copy)]
enum Duty {
    /// They are of rows, which get their claims.
    Claim,
    /// The same, until the rest of a large table can have theirs [in bulk](bulk).
    ClaimSoon,
    /// They are of claims, which go unless their rows make them.
    Sweep,
}

fn keys_of(table: &Arc<Table>) -> Selection {
    Selection { columns: table.key.iter().copied().collect(), ..Selection::whole(table) }
}

impl<'a> Builder<'a> {
    fn new(
        engine: &'a Engine,
        catalog: &'a Catalog,
        table: TableId,
        claims: TableId,
    ) -> SqlResult<Self> {
        let target = Target::new(table, catalog)?;
        let found = target.uniques().find(|(unique, _)| unique.claims == claims);
        let (unique, claims) =
            found.ok_or_else(|| SqlError::refused("the constraint was dropped"))?;
        let (unique, claims, duplicate) = (unique.clone(), claims.clone(), OnceLock::new());
        Ok(Builder { engine, catalog, target, unique, claims, is_mending: false, duplicate })
    }

    async fn claim_all(&self, epoch: Epoch) -> SqlResult<()> {
        self.go_through(keys_of(&self.target.table), Duty::Claim, epoch).await.map(drop)
    }

    async fn sweep(&self, epoch: Epoch) -> SqlResult<()> {
        self.go_through(keys_of(&self.claims), Duty::Sweep, epoch).await.map(drop)
    }

    /// Says false if an attempt in bulk has been given up, which leaves unknown rows without claims.
    async fn go_through(&self, rows: Selection, mut duty: Duty, epoch: Epoch) -> SqlResult<bool> {
        let tables = Stored { drifting: true, ..self.engine.stored(self.catalog, epoch) };
        let (table, mut scan, mut done) = (&rows.table.clone(), tables.scan(rows), 0);
        let (host, mut keys) = (self.engine.host(), Vec::<Vec<u8>>::new());
        loop {
            let page = scan.try_next().await?;
            keys.extend(page.iter().flatten().map(|row| encoded_key(table, row)));
            let is_idle = host.stride(Chore::Backfill).is_none() && !self.is_mending;
            let most = if is_idle { IDLE_BATCHES * BATCH_ROWS } else { BATCH_ROWS };
            let are_short = || keys.iter().map(Vec::len).sum::<usize>() < 1 << 20;
            if is_idle && page.is_some() && keys.len() < most && are_short() {
                continue;
            }
            while !keys.is_empty() {
                let allowed =
                    host.spend_on(Chore::Backfill, keys.len().min(most), CLAIM_COST).await;
                let batches = keys[..allowed].chunks(BATCH_ROWS);
                // None is dropped half way, so an error leaves no write on its way.
                let ended = join_all(batches.map(|keys| self.finish(duty, keys, epoch))).await;
                ended.into_iter().collect::<SqlResult<()>>()?;
                keys.drain(..allowed);
                done += allowed;
            }
            let is_large = done > self.engine.cluster().naming().whole.1;
            if page.is_none() {
                return Ok(true);
            } else if matches!(duty, Duty::ClaimSoon) && is_idle && is_large {
                match Box::pin(self.claim_in_bulk(&mut scan)).await {
                    Attempt::Done => return Ok(true),
                    Attempt::NotBegun => duty = Duty::Claim,
                    Attempt::GivenUp => return Ok(false),
                }
            }
        }
    }

    /// Returns once this node holds an epoch at which the duty is done for these keys.
    async fn finish(&self, duty: Duty, keys: &[Vec<u8>], epoch: Epoch) -> SqlResult<()> {
        let deadline = Instant::now() + BATCH_TIME;
        loop {
            let epoch = epoch.max(self.engine.cluster().newest());
            let ops = match duty {
                Duty::Claim | Duty::ClaimSoon => self.missing_claims(keys, epoch).await?,
                Duty::Sweep => self.stale_claims(keys, epoch).await?,
            };
            let Written { result, commit } = match self.is_mending {
                true => self.engine.shards().mend(self.catalog, ops, deadline).await,
                false => self.engine.send(self.catalog, ops, deadline).await,
            };
            if let Some(error) = result.as_ref().err().filter(|error| !is_outdated(error)) {
                return Err(error.clone().into());
            }
            // After a conflict too, so that the next attempt can read what caused it.
            if let Some(commit) = commit {
                let visible =
                    tokio::time::timeout_at(deadline, self.engine.shards().visible(commit));
                visible.await.map_err(|_| serialization_failure())?;
            }
            match result {
                Ok(_) => return Ok(()),
                Err(_) if Instant::now() >= deadline => return Err(serialization_failure()),
                Err(_) => self.engine.retries().increment(),
            }
        }
    }

    /// The columns that a claim is made of. A batch of whole rows could be gigabytes.
    fn claimed(&self) -> Selection {
        let table = &self.target.table;
        let columns = self.unique.columns.iter().chain(&table.key).copied().collect();
        Selection { columns, ..Selection::whole(table) }
    }

    /// Ops that delete each claim that its row does not make, provided that neither has changed.
    async fn stale_claims(&self, keys: &[Vec<u8>], epoch: Epoch) -> SqlResult<Vec<Op>> {
        let Self { target, unique, claims, .. } = self;
        let (tables, width) = (self.engine.stored(self.catalog, epoch), claims.key.len());
        let held = Vec::from_iter(fetch(&tables, claims, keys).await?.into_iter().flatten());
        let claimants = Vec::from_iter(held.iter().map(|claim| key::encode(&claim[width..])));
        let claimed = self.claimed();
        let rows = fetch_selected(&tables, &claimed, &claimants).await?;

        let mut ops = Vec::new();
        for (claim, row) in held.into_iter().zip(rows) {
            let made = row.as_ref().and_then(|row| target.claim(unique, row));
            if made.is_none_or(|made| key::encode(&made) != key::encode(&claim)) {
                let absence = || guard(&target.table, claim[width..].to_vec(), None, 0);
                ops.push(row.map_or_else(absence, |row| claimed.pin(&row)));
                let key = claim[..width].to_vec();
                ops.push(Op::new(claims, Verb::Swap { key, old: Some(claim), new: None }));
            }
        }
        Ok(ops)
    }

    /// Ops that write each missing claim, provided that its row still has those values.
    async fn missing_claims(&self, keys: &[Vec<u8>], epoch: Epoch) -> SqlResult<Vec<Op>> {
        let Self { target, unique, claims, .. } = self;
        let tables = self.engine.stored(self.catalog, epoch);
        let claimed = self.claimed();
        let rows = fetch_selected(&tables, &claimed, keys).await?.into_iter().flatten();
        let rows = rows.filter_map(|row| Some((target.claim(unique, &row)?, row)));
        let rows: Vec<(Row, Row)> = rows.collect();
        let keys: Vec<_> = rows.iter().map(|(claim, _)| encoded_key(claims, claim)).collect();
        let holders = fetch(&tables, claims, &keys).await?;

        let (mut ops, mut taken) = (Vec::new(), BTreeSet::new());
        for (((claim, row), key), holder) in rows.into_iter().zip(keys).zip(holders) {
            let claimant = |claim: &Row| key::encode(&claim[claims.key.len()..]);
            if !taken.insert(key)
                || holder.as_ref().is_some_and(|it| claimant(it) != claimant(&claim))
            {
                if !self.is_mending {
                    return Err(duplicated(&target.table, claims, &claim));
                }
                self.duplicate.get_or_init(|| duplicated(&target.table, claims, &claim));
            } else if holder.is_none() {
                if !self.is_mending {
                    check_key(claims, &claim)?;
                }
                let insert = Verb::Insert { row: claim, on_duplicate: OnDuplicate::Fail };
                ops.extend([claimed.pin(&row), Op::new(claims, insert)]);
            }
        }
        Ok(ops)
    }
}
