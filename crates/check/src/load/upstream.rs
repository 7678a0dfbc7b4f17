//! What is added to the load when the cluster follows a PostgreSQL.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};

use super::session::{Session, Settings};
use super::{Client, Connection, Load, Target, explain};
use crate::history::{Event, Recorder, Reply, Route, SECOND};
use crate::model::{Query, Shape};

const BULK: Query = Query { shape: Shape::Bulk, key: None };

pub struct Upstream {
    pub target: Target,
    pub bulk_rows: i64,
}

impl Upstream {
    pub(super) async fn prepare(&self, connection: &Connection, recorder: &Recorder) -> Result<()> {
        let bulk_rows = self.bulk_rows;
        recorder.record(Event::Follows { bulk_rows });
        connection.text("CREATE TABLE bulk (id bigint PRIMARY KEY, n bigint NOT NULL)").await?;
        connection
            .text(&format!("INSERT INTO bulk SELECT generate_series(1, {bulk_rows}), 0"))
            .await?;
        connection.text(&Shape::Bulk.create_cache()).await.map(drop)
    }
}

impl Load {
    /// Answers from PostgreSQL are always right, so a run proves nothing unless the caches return.
    pub async fn check_caches_in_use(&self, connection: &Connection) -> Result<()> {
        let shapes = Shape::cacheable().filter(|shape| *shape != Shape::CommentsBy);
        for shape in shapes.chain([Shape::Bulk]).filter(|_| self.upstream.is_some()) {
            let plan = explain(connection, shape, true).await?.concat().concat();
            ensure!(plan.starts_with("Served by"), "{shape:?} to be cached, and not: {plan}");
        }
        Ok(())
    }

    /// PostgreSQL has more ways than 40001 to say that nothing happened, and its own for going away.
    pub(super) fn interpret(&self, reply: Reply) -> Reply {
        let Reply::Error(error) = &reply else { return reply };
        match error.get(..5).filter(|_| self.upstream.is_some()) {
            // A timeout, a deadlock, and a timeout for a lock.
            Some("57014" | "40P01" | "55P03") => Reply::Refused,
            Some("57P02" | "57P03" | "08006") => Reply::Lost,
            _ => reply,
        }
    }

    /// On a session that goes straight to PostgreSQL.
    async fn bypass(self: &Arc<Self>) -> Result<Session> {
        let upstream = self.upstream.as_ref().context("a PostgreSQL")?;
        let settings = Settings { timeout: Some(120 * SECOND), local: false };
        Session::open(self, &upstream.target, settings).await.context("PostgreSQL to answer")
    }

    /// Both return whether they succeeded.
    pub async fn operate_upstream(self: &Arc<Self>, sql: &str) -> Result<bool> {
        Ok(self.bypass().await?.operate(sql).await.succeeded())
    }

    pub async fn increment_bulk(self: &Arc<Self>) -> Result<bool> {
        Ok(self.bypass().await?.increment_bulk().await.succeeded())
    }
}

/// Reads the bulk counter, and between times something that changes often, to tie the two in order.
pub async fn bulk_reader(mut client: Client) {
    while client.load.is_running() {
        let Some(mut session) = client.connect(None, Settings::default()).await else { continue };
        while client.load.is_running() && client.stays(&session) {
            session.read(Query { shape: Shape::BankTotal, key: None }, Route::Cached).await;
            session.read(BULK, Route::Cached).await;
            client.rest(30).await;
        }
    }
}
