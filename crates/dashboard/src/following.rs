//! What the page shows of a PostgreSQL that the cluster follows.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tributary_follow::Status;
use tributary_gateway::Gateway;
use tributary_schema::Catalog;

use crate::rates::Reading;

const SURVEY_PERIOD: Duration = Duration::from_secs(5);
const SURVEY_PATIENCE: Duration = Duration::from_millis(500);

pub struct Following {
    pub status: Status,
    /// The tables that the queries name, which their reasons need.
    pub scratch: Option<Arc<Catalog>>,
}

/// The last survey of those tables. Each takes a connection to PostgreSQL.
#[derive(Default)]
pub struct Tables(Mutex<Option<(Instant, Option<Arc<Catalog>>)>>);

impl Tables {
    /// `None` in a cluster with tables of its own.
    pub async fn describe(&self, gateway: &Gateway, reading: &Reading) -> Option<Following> {
        let status = gateway.follow().status().await?;
        let recent = self.0.lock().clone().filter(|(at, _)| at.elapsed() < SURVEY_PERIOD);
        if let Some((_, scratch)) = recent {
            return Some(Following { status, scratch });
        }
        let text: String = reading.queries.keys().map(String::as_str).collect();
        let scratch = timeout(SURVEY_PATIENCE, gateway.follow().scratch(&text)).await;
        let scratch = scratch.ok().and_then(Result::ok).map(Arc::new);
        *self.0.lock() = Some((Instant::now(), scratch.clone()));
        Some(Following { status, scratch })
    }
}
