//! Claims in bulk, for a large table that nobody is writing.
//!
//! A batch of claims goes with a guard for each of its rows, and lands anywhere in the store. Both are most of its cost.
//! Under a lock of the table no row needs a guard, so the claims can be sorted on the disk and stored in order.
//!
//! Invariant: the lock is taken only if it is free, and given up as soon as somebody waits for it. What was committed
//! by then is right, since the shards refuse a write whose lock is gone.

use std::time::Duration;

use futures::TryStreamExt;
use tokio::time::{Instant, sleep, timeout};
use tributary_host::Chore;
use tributary_schema::TableMode;
use tributary_shard::{Bulk, Locker, OnDuplicate, Op, Spool, Spools, Verb};
use tributary_value::Row;

use super::{BATCH_TIME, Builder};
use crate::tables::Batches;
use crate::write::check_key;

/// Between two looks at the lock's queue. A writer of the table waits about so long, once.
const LOOK_AGAIN: Duration = Duration::from_millis(25);
/// For a leader's answer about the lock. Without one, writers elsewhere might wait unseen.
const PATIENCE: Duration = Duration::from_secs(1);
/// The longest that it waits for the shards to store what it has committed.
const STORING_TIME: Duration = Duration::from_secs(300);
/// About what this node takes to read a row and sort its claim.
const SORT_COST: Duration = Duration::from_micros(3);

/// How an attempt has ended.
pub(super) enum Attempt {
    Done,
    /// It has read nothing.
    NotBegun,
    /// Somebody wants the table, a value is taken, or anything else went wrong. Batches will tell which.
    GivenUp,
}

impl Builder<'_> {
    /// Claims all the rows that a drifting `scan` of the [claimed](Self::claimed) columns has left.
    pub(super) async fn claim_in_bulk(&self, scan: &mut Batches<'_>) -> Attempt {
        let (shards, table) = (self.engine.shards(), self.target.table.id);
        let (holder, onlooker) = (shards.locker(), shards.locker());
        let wants = Vec::from_iter(holder.want_of_table(table, TableMode::Share));
        if !matches!(timeout(PATIENCE, holder.try_lock(&wants)).await, Ok(Ok(Some(_)))) {
            return Attempt::NotBegun;
        }
        // A second sharer would be let in, unless it had to queue behind a writer.
        let is_wanted = async {
            while matches!(timeout(PATIENCE, onlooker.are_free(&wants)).await, Ok(Ok(true))) {
                sleep(LOOK_AGAIN).await;
            }
        };
        let done = tokio::select! {
            biased;
            () = is_wanted => None,
            done = self.claim_under(&holder, scan) => done,
        };
        drop(holder);
        self.await_storing().await;
        done.map_or(Attempt::GivenUp, |()| Attempt::Done)
    }

    async fn await_storing(&self) {
        let end = Instant::now() + STORING_TIME;
        self.engine.await_storing(|| Instant::now() < end).await
    }

    async fn claim_under(&self, holder: &Locker, scan: &mut Batches<'_>) -> Option<()> {
        let (Self { engine, catalog, .. }, mut hold) = (self, None);
        engine.holdings().resize(&mut hold, Spool::MEMORY).ok()?;
        loop {
            let (spool, is_last) = self.sort(scan).await?;
            let all = &[spool.finish().await.ok()?];
            let spools = Spools { all, catalog, check_is_wanted: &|| Ok(()) };
            let deadline = Instant::now() + BATCH_TIME + 3 * spools.allowance();
            let written = holder.write_spools(&spools, deadline).await.ok()?;
            written.result.ok()?;
            timeout(BATCH_TIME, engine.shards().visible(written.commit?)).await.ok()?;
            if is_last {
                return Some(());
            }
            self.await_storing().await;
        }
    }

    /// As many of the claims as one write should have, and whether they are the last.
    async fn sort(&self, scan: &mut Batches<'_>) -> Option<(Spool, bool)> {
        let Self { engine, catalog, target, unique, claims, .. } = self;
        let mut spool = engine.shards().spool(Bulk::default());
        while let Some(rows) = scan.try_next().await.ok()? {
            engine.host().spend(Chore::Backfill, SORT_COST * rows.len() as u32).await;
            let insert = |row: Row| {
                check_key(claims, &row).ok()?;
                Some((
                    Op::new(claims, Verb::Insert { row, on_duplicate: OnDuplicate::Fail }),
                    false,
                ))
            };
            let made = rows.iter().filter_map(|row| target.claim(unique, row));
            let ops: Vec<_> = made.map(insert).collect::<Option<_>>()?;
            spool.add(ops, catalog).await.ok()?;
            if spool.is_half_full() {
                return Some((spool, false));
            }
        }
        Some((spool, true))
    }
}
