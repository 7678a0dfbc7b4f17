//! What a cluster is doing, as a web page. docs/dashboard.md says how to read it.
//!
//! The page polls one node for an [`overview`]. That node [`gather`]s, down a tree, what every
//! node's [`meter`] has counted since it was last asked. History is kept by the browser.
//!
//! Invariant: while nobody asks, nothing here runs, and no read is sampled.

mod following;
mod gather;
mod overview;
mod rates;

use std::sync::Arc;

use tokio::sync::Mutex;
use tokio::time::Instant;
use tributary_epoch::Cluster;
use tributary_gateway::Gateway;
use tributary_host::Host;
use tributary_view::Views;

use crate::rates::{Rates, SHORTEST_INTERVAL};

/// A path, its media type and its content.
pub const FILES: [(&str, &str, &str); 4] = [
    ("/", "text/html; charset=utf-8", include_str!("../web/index.html")),
    ("/dashboard/style.css", "text/css", include_str!("../web/style.css")),
    ("/dashboard/main.js", "text/javascript", include_str!("../web/main.js")),
    ("/dashboard/draw.js", "text/javascript", include_str!("../web/draw.js")),
];

/// One node's dashboard. Cheap to clone.
#[derive(Clone)]
pub struct Dashboard(Arc<Parts>);

struct Parts {
    host: Host,
    cluster: Cluster,
    views: Views,
    gateway: Gateway,
    meter: parking_lot::Mutex<Rates>,
    following: following::Tables,
    /// Viewers share an overview, so that many cost the cluster no more than one.
    latest: Mutex<Option<(Instant, String)>>,
}

impl Dashboard {
    pub fn start(host: Host, cluster: Cluster, views: Views, gateway: Gateway) -> Self {
        let (meter, following, latest) = Default::default();
        let parts = Arc::new(Parts { host, cluster, views, gateway, meter, following, latest });
        gather::serve(&parts);
        Dashboard(parts)
    }

    /// The whole cluster, as JSON. Rates are missing from the first answer after a pause.
    pub async fn overview(&self) -> String {
        let mut latest = self.0.latest.lock().await;
        if let Some((_, json)) = latest.as_ref().filter(|(at, _)| at.elapsed() < SHORTEST_INTERVAL)
        {
            return json.clone();
        }
        let reading = gather::from_all(&self.0).await;
        let following = self.0.following.describe(&self.0.gateway, &reading).await;
        let json = overview::describe(&self.0, &reading, following).to_string();
        *latest = Some((Instant::now(), json.clone()));
        json
    }
}
