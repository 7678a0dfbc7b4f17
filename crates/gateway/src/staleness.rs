//! How old an answer may be, from a node that cannot show that it is current.
//!
//! Invariant: no session is allowed more than its node is, since a `REVOKE` can be as late as an answer.

use std::sync::Arc;
use std::time::Duration;

use tributary_epoch::{Cluster, Epoch, Unreachable};
use tributary_schema::{BUILT_IN_ROLE, Catalog};
use tributary_value::{SqlError, SqlResult};

use crate::session::parse_millis;
use crate::{Gateway, Shared};

pub(crate) const SETTING: &str = "tributary.max_staleness";

/// A time as PostgreSQL's settings are written, such as `30s` or `5 min`. A bare number is milliseconds.
pub fn parse(text: &str) -> Option<Duration> {
    parse_millis(&text.to_ascii_lowercase().replace(' ', "")).map(Duration::from_millis)
}

/// Returns a [bound](Cluster::bound), or none at once if this node has every write that is older than `allowed`.
pub(crate) async fn assure(cluster: &Cluster, allowed: Duration) -> SqlResult<Option<Epoch>> {
    if cluster.staleness() < allowed {
        return Ok(None);
    }
    cluster.find_bound().await.map(Some).map_err(cut_off)
}

pub(crate) fn cut_off(_: Unreachable) -> SqlError {
    let hint = format!("Use another node, or let reads give older answers with {SETTING}.");
    SqlError::refused("this node is cut off from the sequencer, and may lack acknowledged writes")
        .with_hint(hint)
}

impl Gateway {
    /// Whether some session's reads can be answered here, as far as this node knows.
    pub fn may_answer(&self) -> bool {
        !self.0.cluster.is_adrift() || self.0.cluster.staleness() < self.0.max_staleness
    }

    /// The catalog by which to judge a login. See [`Shared::catalog_for_login`].
    pub async fn catalog_for_login(&self, user: &str) -> SqlResult<Arc<Catalog>> {
        self.0.catalog_for_login(user).await
    }
}

impl Shared {
    /// It fails if `user` may have been dropped for longer than the node allows. The built-in role cannot be,
    /// so an operator can always get in.
    pub(crate) async fn catalog_for_login(&self, user: &str) -> SqlResult<Arc<Catalog>> {
        if user != BUILT_IN_ROLE {
            assure(&self.cluster, self.max_staleness).await?;
        }
        Ok(self.cluster.catalog())
    }

    /// For a session whose setting is `asked`.
    pub(crate) fn allowed_staleness(&self, asked: Duration) -> Duration {
        asked.min(self.max_staleness)
    }
}
