//! What is done to the PostgreSQL that a cluster follows, always behind the cluster's back.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Signal;
use tokio::time::sleep;

use super::{Kind, Saboteur};
use crate::cluster::{Postgres, Status, network};
use crate::history::Effect;
use crate::load::Connection;

const ATTEMPTS: usize = 200;
/// Some clients keep their tables for a second on a busy machine, so each attempt waits a little longer for its lock.
const LOCK_MILLIS: RangeInclusive<usize> = 200..=2000;
/// Each takes a lock that all clients queue behind, so it gives up soon, and is tried again.
const MIGRATIONS: [&str; 6] = [
    "ADD COLUMN IF NOT EXISTS extra int DEFAULT 5",
    "ALTER extra TYPE bigint",
    "ADD COLUMN IF NOT EXISTS other text",
    "DROP COLUMN IF EXISTS extra",
    "DROP COLUMN IF EXISTS other, ADD other text DEFAULT 'again'",
    "DROP COLUMN IF EXISTS other",
];

impl Saboteur<'_> {
    pub(super) async fn disturb_postgres(&mut self, kind: Kind, status: &Status) -> Result<()> {
        let (all, start) = (self.cluster.members(), self.now());
        self.name = kind.name();
        let (effect, bit) = match kind {
            Kind::RestartPostgres => (Effect::Other, self.restart_postgres().await?),
            Kind::CutPostgres => {
                network::cut_off_postgres().await?;
                self.hold().await;
                let has_dropped = network::has_dropped().await?;
                network::drop_packets(&[], 0).await?;
                // As on a connection of its own, a client waits for as long as TCP does.
                (Effect::Paused, has_dropped)
            }
            Kind::DropSlot => {
                let slot = &status.following.as_ref().context("a slot")?.slot;
                (Effect::Other, drop_slot(slot).await?)
            }
            Kind::Migrate => (Effect::Other, self.migrate().await?),
            _ => (Effect::Other, self.load.increment_bulk().await?),
        };
        self.record(&all, self.load.recorder.since(start), effect, bit);
        Ok(())
    }

    async fn restart_postgres(&mut self) -> Result<bool> {
        let signal = [Signal::INT, Signal::QUIT][self.turn as usize % 2];
        self.cluster.postgres.as_mut().context("a PostgreSQL")?.stop(signal).await?;
        self.hold().await;
        self.cluster.postgres.as_mut().context("a PostgreSQL")?.launch().await.map(|_| true)
    }

    async fn migrate(&mut self) -> Result<bool> {
        let table = self.pick(&[
            "forum_votes",
            "forum_threads",
            "forum_comments",
            "forum_users",
            "accounts",
        ]);
        for migration in MIGRATIONS {
            let sql = |attempts: usize| {
                let millis = (LOCK_MILLIS.start() + 100 * attempts).min(*LOCK_MILLIS.end());
                format!("SET lock_timeout = {millis}; ALTER TABLE {table} {migration}")
            };
            let mut attempts = 0;
            while !self.load.operate_upstream(&sql(attempts)).await? {
                attempts += 1;
                if attempts == ATTEMPTS {
                    return Ok(false);
                }
            }
            sleep(Duration::from_millis(self.pick(&[0, 50, 700]))).await;
        }
        Ok(true)
    }
}

/// A slot that is in use cannot be dropped, and the follower takes it back at once.
async fn drop_slot(slot: &str) -> Result<bool> {
    let connection = Connection::open(&Postgres::target()).await?;
    let end = "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots";
    for _ in 0..ATTEMPTS {
        connection.text(end).await?;
        if connection.text(&format!("SELECT pg_drop_replication_slot('{slot}')")).await.is_ok() {
            return Ok(true);
        }
        sleep(Duration::from_millis(10)).await;
    }
    Ok(false)
}
