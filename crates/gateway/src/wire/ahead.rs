//! Has a query see the tables as they were at its `Bind`.
//!
//! Nearly always its `Execute` comes next, and nothing is needed. If instead another statement does,
//! or the client waits for a reply, the query runs first, and its portal keeps the outcome. One with
//! `FOR UPDATE` runs then without locking, and again at `Execute` to lock. One that cannot run early
//! notes the moment, and reads at that later.
//!
//! Invariants: a query never shows what its own transaction has written since its `Bind`. It shows what
//! others have only if no portal that was bound after it is waiting with an earlier state.

use tributary_query::Savepoint;
use tributary_sql::Statement;
use tributary_value::{AmbientCall, SqlResult, SqlState, Zone};

use super::portal::{MAX_HELD_BYTES, Portal, Portals, Stage};
use super::rows::{Rows, refuse_after_write};
use crate::Session;
use crate::codec::is_instant;
use crate::session::Moment;

/// What was done for a query when something came between its `Bind` and its `Execute`.
pub struct Ahead {
    /// `None` if it has to wait: it has an effect, asks about the session or gives too much to keep.
    pub outcome: Option<SqlResult<Rows>>,
    moment: Moment,
    /// The one in which its rows are printed.
    zone: Option<Zone>,
    /// How far its transaction had got.
    mark: Option<Savepoint>,
}

/// Runs the portal's statement, and takes its rows out of the output. No write may be deferred.
pub async fn run_aside(portal: &Portal, session: &mut Session) -> SqlResult<Rows> {
    if portal.locks() {
        return read(portal, session, true, None).await;
    }
    let start = session.out.0.len();
    let tag = Box::pin(session.run_now(portal.call())).await?;
    Ok(Rows::take(session, start, tag))
}

/// The same for a query that no cache is to serve. See [`Session::read_for_portal`].
async fn read(
    portal: &Portal,
    session: &mut Session,
    locks: bool,
    moment: Option<Moment>,
) -> SqlResult<Rows> {
    let start = session.out.0.len();
    let (tag, origins) = Box::pin(session.read_for_portal(portal.call(), locks, moment)).await?;
    let rows = Rows::take(session, start, tag);
    Ok(match origins {
        Some(origins) => rows.traced(origins, locks, session.blocks.mark()),
        None => rows,
    })
}

/// Whether only the tables could show when it ran. One that locks has to give the same rows twice.
fn may_run_early(portal: &Portal) -> bool {
    use AmbientCall::{CurrVal, CurrentSetting, LastVal, StatementTimestamp};
    let shows = |call: AmbientCall| {
        call.has_effect()
            || matches!(call, CurrVal | LastVal | CurrentSetting)
            || portal.locks() && (call.is_volatile() || call == StatementTimestamp)
    };
    matches!(&portal.statement.0.statement, Statement::Select { query, .. } if !query.rel.calls(shows))
}

async fn run_early(portal: &Portal, session: &mut Session) -> SqlResult<Option<Rows>> {
    let may_run = may_run_early(portal);
    if may_run && !portal.locks() {
        return run_aside(portal, session).await.map(Some);
    }
    session.advance(portal.locks()).await?;
    if may_run { read(portal, session, false, None).await.map(Some) } else { Ok(None) }
}

/// For each query that has only been bound, in that order, so that results move forward.
pub async fn read_ahead(portals: &mut Portals, session: &mut Session) -> SqlResult<()> {
    // Nothing is written before `ROLLBACK TO`.
    if session.blocks.has_failed() {
        return Ok(());
    }
    session.writer().undefer().await?;
    loop {
        let held = portals.bytes_of_rows();
        let Some(portal) = portals.first_unread() else { return Ok(()) };
        let mut outcome = run_early(portal, session).await.transpose();
        // These are not the query's own.
        if let Some(Err(error)) = &outcome
            && (error.is_panic()
                || matches!(error.state, SqlState::CONNECTION_FAILURE | SqlState::QUERY_CANCELED))
        {
            return Err(error.clone());
        }
        if let Some(Ok(rows)) = &outcome
            && let total = held + rows.bytes()
            && (total > MAX_HELD_BYTES || session.unsent.hold(total).is_err())
        {
            outcome = None;
            session.unsent.discarded(held);
        }
        let (moment, mark) = (session.moment(), session.blocks.mark());
        let zone = session.caller.settings().zone().cloned();
        portal.stage = Stage::Overtaken(Box::new(Ahead { outcome, moment, zone, mark }));
        session.caller.start_clock();
    }
}

/// The rows of a portal that was overtaken, at its `Execute`. It `is_last` if no later portal is waiting.
pub async fn catch_up(
    portal: &Portal,
    ahead: Ahead,
    is_last: bool,
    session: &mut Session,
) -> SqlResult<Rows> {
    let (Ahead { outcome, moment, zone, mark }, prepared) = (ahead, &portal.statement.0);
    let Statement::Select { query, .. } = &prepared.statement else {
        unreachable!("only queries are overtaken")
    };
    let transaction = session.blocks.transaction();
    let is_stale = transaction.is_some_and(|it| it.has_written_since(mark, &query.rel.tables()));
    let shows_zone = prepared.reads_zone || prepared.fields().iter().any(|it| is_instant(it.ty));
    let is_in_zone = !shows_zone || zone.as_ref() == session.caller.settings().zone();
    let rows = match outcome.filter(|_| is_in_zone).transpose()? {
        Some(rows) if !portal.locks() => Ok(rows),
        Some(mut early) if !is_stale || prepared.locked_tables.is_exact => {
            let locked = read(portal, session, true, None).await?;
            match session.blocks.transaction().is_some_and(|it| early.lock_as(&locked, it)) {
                true => Ok(early),
                false if is_stale => Err(refuse_after_write()),
                // Another has changed one of them. PostgreSQL shows that much of its write, but no
                // read may show half a write here. So it shows all, or else none.
                false if is_last => Ok(locked),
                false => run_late(portal, moment, is_last, session).await,
            }
        }
        _ if is_stale => Err(refuse_after_write()),
        // It has no early rows to tell by, and must not give one that another has changed or deleted.
        _ if is_last && portal.locks() => run_aside(portal, session).await,
        _ => run_late(portal, moment, is_last, session).await,
    };
    // A later mark could be rolled back while the portal lives on.
    rows.map(|rows| rows.since(mark))
}

/// The shards remember a moment only for some seconds, and a cache may answer what they find too large.
async fn run_late(
    portal: &Portal,
    moment: Moment,
    is_last: bool,
    session: &mut Session,
) -> SqlResult<Rows> {
    match read(portal, session, portal.locks(), Some(moment)).await {
        Err(error)
            if is_last
                && matches!(error.state, SqlState::REFUSED | SqlState::OUT_OF_MEMORY)
                && !session.caller.is_overdue() =>
        {
            run_aside(portal, session).await
        }
        late => late,
    }
}
