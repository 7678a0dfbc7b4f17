//! What a new constraint needs done to the rows that a table already has.
//!
//! By then the constraint binds every new write. So this work need not see one state of the table:
//! it reads ever newer epochs, and may take as long as the table is large.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use tokio::time::Instant;
use tributary_epoch::Epoch;
use tributary_schema::{Catalog, Query, Table, TableId, Unique};
use tributary_shard::{OnDuplicate, Op, Verb, Written, duplicate};
use tributary_value::{Row, SqlError, SqlResult};

use crate::ambient::{Ambience, Tape, clock};
use crate::engine::{Attempts, is_outdated, serialization_failure};
use crate::exec::fetch;
use crate::tables::{Overlaid, Overlay, Selection, Stored, Tables, encoded_key};
use crate::write::{Link, Target};
use crate::{Context, Engine, Outcome};

/// How many rows are claimed in one write, which locks them for an epoch or two.
pub(crate) const BATCH_ROWS: usize = 512;
/// How long one such write may take. Several elections fit in it.
pub(crate) const BATCH_TIME: Duration = Duration::from_secs(30);
/// DDL has no timeout, and a year stands for that.
const NO_DEADLINE: Duration = Duration::from_secs(365 * 24 * 3600);

impl Engine {
    /// Whether `violations`, a filter on one table, finds a row. It reads ever newer epochs, from
    /// the context's on, so it suits a constraint that already binds new writes. It has no deadline.
    pub async fn finds_any(&self, violations: &Query, context: &mut Context<'_>) -> Outcome<bool> {
        let Context { catalog, epoch, environment, .. } = *context;
        let (deadline, session) = (Instant::now() + NO_DEADLINE, &mut *context.session);
        let mut context = Context { catalog, epoch, deadline, session, environment };
        let tables = Stored { drifting: true, ..self.stored(catalog, epoch) };
        let ambience = Ambience::new(self, &mut context, clock(self.host()), Tape::default());
        let rows = ambience.query(&violations.rel, &[], &tables).await;
        Outcome::at(self.cluster().newest(), rows.map(|rows| !rows.is_empty()))
    }

    /// Fails if a row breaks the foreign key that has this table and name, which must bind new writes
    /// already. It reads ever newer epochs, from the context's on, and has no deadline.
    pub async fn find_parents(&self, key: (TableId, &str), context: &Context<'_>) -> Outcome<()> {
        let result = self.find_parents_under(&Overlay::default(), key, context).await;
        Outcome::at(self.cluster().newest(), result)
    }

    pub(crate) async fn find_parents_under(
        &self,
        overlay: &Overlay,
        (table, name): (TableId, &str),
        &Context { catalog, epoch, .. }: &Context<'_>,
    ) -> SqlResult<()> {
        let key = catalog.foreign_key(table, name);
        let key = key.ok_or_else(|| SqlError::refused("the constraint was dropped"))?;
        let link = Link::new(key, catalog)?;
        let columns = link.columns.iter().chain(&link.child.key).copied().collect();
        let drifting = Stored { drifting: true, ..self.stored(catalog, epoch) };
        let children = Overlaid::new(&drifting, overlay);
        let mut scan = children.scan(Selection { columns, ..Selection::whole(&link.child) });
        while let Some(rows) = scan.try_next().await? {
            for rows in rows.chunks(BATCH_ROWS) {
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
        let result = self.claim_table(table, claims, context.catalog, context.epoch).await;
        Outcome::at(self.cluster().newest(), result)
    }

    async fn claim_table(
        &self,
        table: TableId,
        claims: TableId,
        catalog: &Catalog,
        epoch: Epoch,
    ) -> SqlResult<()> {
        let target = Target::new(table, catalog)?;
        let found = target.uniques().find(|(unique, _)| unique.claims == claims);
        let (unique, claims) =
            found.ok_or_else(|| SqlError::refused("the constraint was dropped"))?;
        let builder = Builder { engine: self, catalog, target: &target, unique, claims };
        let table = &target.table;
        let keys =
            Selection { columns: table.key.iter().copied().collect(), ..Selection::whole(table) };
        let tables = Stored { drifting: true, ..self.stored(catalog, epoch) };
        let mut scan = tables.scan(keys);
        while let Some(rows) = scan.try_next().await? {
            for rows in rows.chunks(BATCH_ROWS) {
                let keys: Vec<_> = rows.iter().map(|row| encoded_key(table, row)).collect();
                builder.claim(&keys, epoch).await?;
            }
        }
        Ok(())
    }
}

struct Builder<'a> {
    engine: &'a Engine,
    catalog: &'a Catalog,
    target: &'a Target,
    unique: &'a Unique,
    claims: &'a Arc<Table>,
}

impl Builder<'_> {
    /// Returns once this node holds an epoch at which the rows with these keys have their claims.
    async fn claim(&self, keys: &[Vec<u8>], epoch: Epoch) -> SqlResult<()> {
        let deadline = Instant::now() + BATCH_TIME;
        let mut attempts = Attempts::new(self.engine, epoch, deadline);
        loop {
            let ops = self.missing_claims(keys, attempts.epoch()).await?;
            let Written { result, commit } = self.engine.send(self.catalog, ops, deadline).await;
            match (result, commit) {
                (Ok(_), None) => return Ok(()),
                (Ok(_), Some(commit)) => {
                    let visible =
                        tokio::time::timeout_at(deadline, self.engine.shards().visible(commit));
                    return visible.await.map(drop).map_err(|_| serialization_failure());
                }
                (Err(error), _) if is_outdated(&error) => attempts.again(commit).await?,
                (Err(error), _) => return Err(error.into()),
            }
        }
    }

    /// Ops that write each missing claim, provided that its row still has those values.
    async fn missing_claims(&self, keys: &[Vec<u8>], epoch: Epoch) -> SqlResult<Vec<Op>> {
        let Self { target, unique, claims, .. } = *self;
        let tables = self.engine.stored(self.catalog, epoch);
        let rows = fetch(&tables, &target.table, keys).await?.into_iter().flatten();
        let rows = rows.filter_map(|row| Some((target.claim(unique, &row)?, row)));
        let rows: Vec<(Row, Row)> = rows.collect();
        let keys: Vec<_> = rows.iter().map(|(claim, _)| encoded_key(claims, claim)).collect();
        let holders = fetch(&tables, claims, &keys).await?;

        let columns = unique.columns.iter().copied().collect();
        let claimed = Selection { columns, ..Selection::whole(&target.table) };
        let (mut ops, mut taken) = (Vec::new(), BTreeSet::new());
        for (((claim, row), key), holder) in rows.into_iter().zip(keys).zip(holders) {
            let claimant =
                |claim: &Row| tributary_value::key::encode(&claim[unique.columns.len()..]);
            if !taken.insert(key)
                || holder.as_ref().is_some_and(|it| claimant(it) != claimant(&claim))
            {
                return Err(duplicated(claims, &claim));
            }
            if holder.is_none() {
                let insert = Verb::Insert { row: claim, on_duplicate: OnDuplicate::Fail };
                ops.extend([claimed.pin(&row), Op::new(claims, insert)]);
            }
        }
        Ok(ops)
    }
}

pub(crate) fn duplicated(claims: &Table, claim: &Row) -> SqlError {
    let error = duplicate(claims, claim);
    SqlError {
        message: format!("could not create unique index \"{}\"", claims.key_name),
        detail: error.detail.as_ref().map(|it| it.replace(") already exists.", ") is duplicated.")),
        ..error
    }
}
