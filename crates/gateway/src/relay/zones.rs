//! Whether PostgreSQL has the same rules for a time zone as are built in here.
//!
//! Its rules come from its machine, in another release or with another past. So a zone is compared
//! when a cached query first needs it, and the node's sessions share the verdict for a minute.
//!
//! Invariant: as when a session is vetted, the query names no operator and nothing outside
//! `pg_catalog`, so that one user cannot forge a verdict for the others.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tributary_upstream::literal;
use tributary_value::Zone;

use super::{Client, Ended, RelayedSession};

/// From 1800 to 2100. No zone changes before, and each only repeats its last rule after.
const SECONDS: Range<i64> = -5_364_662_400..4_102_444_800;
/// Between our own changes of offset, PostgreSQL is asked this often. No offset has lasted less.
const STEP: i64 = 3 * 86_400;
/// PostgreSQL's new sessions take up new rules without a restart.
const LIFETIME: Duration = Duration::from_secs(60);

/// By the zone's name.
#[derive(Default)]
pub struct Verdicts(Mutex<BTreeMap<String, Verdict>>);

struct Verdict {
    incarnation: String,
    given: Instant,
    agrees: bool,
}

fn question(zone: &Zone) -> String {
    let stretch = |(seconds, offset): (Range<i64>, i32)| {
        format!("({}, {}, {offset})", seconds.start, seconds.end - 1)
    };
    let stretches = Vec::from_iter(zone.stretches(SECONDS).into_iter().map(stretch)).join(", ");
    let local =
        format!("pg_catalog.timezone({}, pg_catalog.to_timestamp(t))", literal(zone.name()));
    format!(
        "SELECT pg_catalog.bool_and(pg_catalog.float8eq(pg_catalog.date_part('epoch', {local}), pg_catalog.int8pl(t, o)))
         FROM (VALUES {stretches}) s (a, b, o),
         LATERAL (SELECT pg_catalog.generate_series(a, b, {STEP}) UNION ALL SELECT b) x (t)"
    )
}

impl<C: Client> RelayedSession<'_, C> {
    /// Makes the session's vetting cover `zones`.
    pub(super) async fn vet_zones(&mut self, zones: Vec<Zone>) -> Result<(), Ended> {
        let server = self.standing.vetting().map(|it| it.server.clone()).unwrap_or_default();
        for zone in zones {
            let agrees = self.has_our_rules(&zone, &server).await?;
            if let Some(vetted) = self.standing.vetting_mut() {
                vetted.zones.push((zone, agrees));
            }
        }
        Ok(())
    }

    /// Not if PostgreSQL will not say, as for a zone that it lacks.
    async fn has_our_rules(&mut self, zone: &Zone, incarnation: &str) -> Result<bool, Ended> {
        let verdicts = &self.shared().relaying.zones.0;
        let lifetime = LIFETIME.max(self.staleness_of_vetting());
        let holds = |it: &&Verdict| it.incarnation == incarnation && it.given.elapsed() < lifetime;
        if let Some(agrees) = verdicts.lock().get(zone.name()).filter(holds).map(|it| it.agrees) {
            return Ok(agrees);
        }
        let given = Instant::now();
        let answer = self.inquire(&question(zone)).await?;
        let Ok(rows) = answer else { return Ok(false) };
        let agrees = rows == [[Some("t".to_owned())]];
        let verdict = Verdict { incarnation: incarnation.into(), given, agrees };
        verdicts.lock().insert(zone.name().into(), verdict);
        Ok(agrees)
    }
}
