//! Taking a cut without going through PostgreSQL's catalogs.
//!
//! A *check* reads the small catalogs, in the cut's own snapshot. For relations, functions, operators and schemas it only
//! asks a *tripwire* whether its backend has had news of any, so it costs the same however many there are. It takes no
//! lock on a table. And it reads nothing while the snapshot is that of the last check, since nothing has been committed then.
//!
//! A commit sends its news after it shows, but before it lets go of its id. So the wire counts only once no
//! transaction that the cut shows still holds that.
//!
//! Invariant: under one version of our catalog, two checks have the same stamp only if every query of the
//! followed and watched relations has meant the same, to every role, since the first of them ended.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tributary_schema::Catalog;
use tributary_upstream::{Connection, Lsn, Snapshot};
use tributary_value::SqlResult;

use super::backlog::Cut;
use super::start::promptly;
use crate::survey::fields;
use crate::upstream_of;

const CUT: &str = "SELECT pg_current_snapshot(), pg_current_wal_insert_lsn()";
const CHECK: &str = include_str!("../sql/check.sql");
const TRIPWIRE: &str = include_str!("../sql/tripwire.sql");
/// Those that its lookups use: of `pg_proc`, `pg_operator`, `pg_class` and `pg_ts_config_map`.
const WIRED_INDEXES: [u32; 4] = [2691, 2689, 3455, 3609];
/// Listing this many, as during a dump, costs about what a probe does.
const MANY_LOCKS: u64 = 1500;
/// Before they are then counted again. Each check counts as tripped meanwhile.
const RESPITE: Duration = Duration::from_secs(1);
/// In milliseconds, before each further look for news that is due. After the last, it is taken to be bad.
const PAUSES: [u64; 4] = [0, 0, 1, 2];

/// What a check has found.
#[derive(Clone)]
pub struct Checked {
    pub cut: Cut,
    pub flushed: Lsn,
    pub stamp: Stamp,
}

#[derive(Clone, PartialEq)]
pub struct Stamp {
    trips: u64,
    /// When the server's settings were last read. They change with no commit.
    configured: String,
    rows: [String; 2],
}

/// What one connection has prepared, and last found.
#[derive(Default)]
pub struct Watch {
    version: Option<u64>,
    statement: String,
    /// When the tripwire was last parsed, and how often it has tripped.
    parsed: String,
    trips: u64,
    crowded_until: Option<Instant>,
    last: Option<Checked>,
    /// Whether the last found that nothing had been committed, as the next is then likely to.
    is_quiet: bool,
}

impl Watch {
    pub async fn check(
        &mut self,
        connection: &mut Connection,
        catalog: &Catalog,
    ) -> SqlResult<Checked> {
        if self.version.replace(catalog.version) != Some(catalog.version) {
            self.last = None;
            self.prepare(connection, catalog).await?;
        }
        let asked = Instant::now();
        if let Some(last) = self.last.as_mut().filter(|_| self.is_quiet) {
            let sql = "SELECT pg_current_snapshot(), pg_conf_load_time()";
            let [snapshot, configured] = promptly(fields(connection, sql)).await?;
            if last.cut.snapshot == snapshot.parse()? && last.stamp.configured == configured {
                last.cut.asked = asked;
                return Ok(last.clone());
            }
        }
        let (mut checked, mut holders) = self.look(connection).await?;
        let mut pauses = PAUSES.into_iter().map(Duration::from_millis);
        while is_news_due(&holders, &checked.cut.snapshot) {
            match pauses.next() {
                Some(Duration::ZERO) => {}
                Some(pause) => sleep(pause).await,
                None => {
                    self.trips += 1;
                    break;
                }
            }
            holders = self.look(connection).await?.1;
        }
        checked.stamp.trips = self.trips;
        let same = self.last.take().filter(|it| it.cut.snapshot == checked.cut.snapshot);
        self.is_quiet = same.is_some();
        if let Some(last) = same {
            // The log may have grown, but by no commit, so the stream need come no further.
            checked.cut = Cut { asked: checked.cut.asked, ..last.cut };
        }
        Ok(self.last.insert(checked).clone())
    }

    /// Also returns who held transactions' ids just before the wire was looked at.
    async fn look(&mut self, connection: &mut Connection) -> SqlResult<(Checked, String)> {
        let asked = Instant::now();
        let is_crowded = self.crowded_until.is_some_and(|until| asked < until);
        let sql = format!("EXECUTE cut({is_crowded}); EXECUTE wire");
        let [snapshot, end, configured, small, roles, locks, flushed, _, is_tripped, parsed] =
            promptly(fields(connection, &sql)).await?;
        let (count, holders) = locks.split_once(' ').unwrap_or((&locks, ""));
        if count.parse().is_ok_and(|count: u64| count > MANY_LOCKS) {
            self.crowded_until = Some(Instant::now() + RESPITE);
        }
        let is_as_parsed = std::mem::replace(&mut self.parsed, parsed) == self.parsed;
        self.trips += u64::from(is_crowded || is_tripped != "f" || !is_as_parsed);
        let stamp = Stamp { trips: self.trips, configured, rows: [small, roles] };
        let flushed = flushed.parse()?;
        let mut cut = Cut::new(snapshot.parse()?, [end.parse()?, flushed], asked);
        cut.unflushed
            .iter_mut()
            .for_each(|it| it.may_have_writers = is_crowded || !holders.is_empty());
        Ok((Checked { cut, flushed, stamp }, holders.into()))
    }

    async fn prepare(&mut self, connection: &mut Connection, catalog: &Catalog) -> SqlResult<()> {
        let is_watching = !upstream_of(catalog)?.watched.relations.is_empty();
        let check = CHECK
            .replace("IS_WATCHING", &is_watching.to_string())
            .replace("ENUMS", &format!("ARRAY{:?}::oid[]", Vec::from_iter(catalog.enums.keys())));
        let statement = format!("PREPARE cut (bool) AS {CUT}, pg_conf_load_time(), {check}");
        if statement != self.statement {
            let first = if self.statement.is_empty() {
                let scans = WIRED_INDEXES.map(|oid| format!("pg_stat_get_xact_numscans({oid})"));
                format!("PREPARE wire AS {}", TRIPWIRE.replace("SCANS", &scans.join(" + ")))
            } else {
                "DEALLOCATE cut".into()
            };
            promptly(connection.query(&format!("{first}; {statement}"))).await?;
            self.statement = statement;
        }
        Ok(())
    }
}

/// Whether one of the `holders` has ended, by this snapshot. That lists no subtransactions, so the id of one
/// seems to have ended while its holder's own has not.
fn is_news_due(holders: &str, snapshot: &Snapshot) -> bool {
    let mut have_ended = BTreeMap::new();
    for (holder, xid) in holders.split(' ').filter_map(|it| it.split_once('=')) {
        *have_ended.entry(holder).or_insert(true) &=
            xid.parse().map_or(true, |it| snapshot.shows(it));
    }
    have_ended.into_values().any(|it| it)
}

/// One that says nothing of definitions.
pub async fn bare_cut(connection: &mut Connection) -> SqlResult<Cut> {
    let (asked, sql) = (Instant::now(), format!("{CUT}, pg_current_wal_flush_lsn()"));
    let [snapshot, end, flushed] = promptly(fields(connection, &sql)).await?;
    Ok(Cut::new(snapshot.parse()?, [end.parse()?, flushed.parse()?], asked))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn news_is_due_from_a_holder_whose_every_id_has_ended() {
        let snapshot = "10:20:10,15".parse().unwrap();
        for holders in ["", "3/1=10", "3/1=12 3/1=10 4/7=20"] {
            assert!(!is_news_due(holders, &snapshot), "{holders}");
        }
        for holders in ["3/1=12", "3/1=10 4/7=9 5/2=21"] {
            assert!(is_news_due(holders, &snapshot), "{holders}");
        }
    }
}
