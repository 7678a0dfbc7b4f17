//! Has a query see the tables as they were at its `Bind`.
//!
//! Nearly always its `Execute` comes next, and nothing is needed. If instead another statement does,
//! or the client waits for a reply, the portal notes that moment. The query runs at once if nothing could
//! show that it did. Otherwise it runs at `Execute`, and reads at that moment.
//!
//! Invariant: a query reads at no later moment, and sees nothing that its own transaction has written
//! since. Where it would have to, it is refused.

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
    /// `None` if it has to wait: it locks, has an effect, asks about a sequence or gives too much to keep.
    pub outcome: Option<SqlResult<Rows>>,
    moment: Moment,
    /// The one in which its rows are printed.
    zone: Option<Zone>,
    has_iso_intervals: bool,
    /// How often the session's settings had changed.
    settings: u64,
    /// How far its transaction had got.
    mark: Option<Savepoint>,
}

/// Runs the portal's statement, and takes its rows out of the output. No write may be deferred.
pub async fn run_aside(portal: &Portal, session: &mut Session) -> SqlResult<Rows> {
    if portal.locks() {
        return read(portal, session, None).await;
    }
    let start = session.out.0.len();
    let tag = Box::pin(session.run_now(portal.call())).await?;
    Ok(Rows::take(session, start, tag))
}

/// The same for a query that no cache is to serve. See [`Session::read_for_portal`].
async fn read(portal: &Portal, session: &mut Session, moment: Option<Moment>) -> SqlResult<Rows> {
    let start = session.out.0.len();
    let (tag, origins) = Box::pin(session.read_for_portal(portal.call(), moment)).await?;
    let rows = Rows::take(session, start, tag);
    Ok(match origins {
        Some(origins) => rows.traced(origins, session),
        None => rows,
    })
}

fn calls(portal: &Portal, test: impl Fn(AmbientCall) -> bool + Copy) -> bool {
    matches!(&portal.statement.0.statement, Statement::Select { query, .. } if query.rel.calls(test))
}

async fn run_early(portal: &Portal, session: &mut Session) -> SqlResult<Option<Rows>> {
    use AmbientCall::{CurrVal, LastVal};
    if portal.locks() || calls(portal, |it| it.has_effect() || matches!(it, CurrVal | LastVal)) {
        return session.advance(portal.locks()).await.map(|()| None);
    }
    run_aside(portal, session).await.map(Some)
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
        let outcome = run_early(portal, session).await;
        let mut outcome =
            outcome.map_err(|it| session.canceller().deadline.as_told(it)).transpose();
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
        let (moment, mark, settings) =
            (session.moment(), session.blocks.mark(), session.caller.settings());
        let (zone, settings) = (settings.zone().cloned(), settings.changes);
        let has_iso_intervals = session.caller.settings().style().has_iso_intervals;
        portal.stage = Stage::Overtaken(Box::new(Ahead {
            outcome,
            moment,
            zone,
            has_iso_intervals,
            settings,
            mark,
        }));
        session.caller.start_clock();
    }
}

impl Ahead {
    /// Whether no setting that the query reads or prints by has changed.
    fn is_current(&self, portal: &Portal, session: &Session) -> bool {
        let (prepared, settings) = (&portal.statement.0, session.caller.settings());
        let shows_zone =
            prepared.reads_zone || prepared.fields().iter().any(|it| is_instant(it.ty));
        (!shows_zone || self.zone.as_ref() == settings.zone())
            && (self.settings == settings.changes
                || !calls(portal, |call| {
                    matches!(call, AmbientCall::CurrentSetting | AmbientCall::CurrentUser)
                }))
            && (self.has_iso_intervals == settings.style().has_iso_intervals
                || !prepared.spells_interval
                    && !prepared.fields().iter().any(|it| it.ty.has_intervals()))
    }
}

/// The rows of a portal that was overtaken, at its `Execute`.
pub async fn catch_up(portal: &Portal, ahead: Ahead, session: &mut Session) -> SqlResult<Rows> {
    let is_current = ahead.is_current(portal, session);
    let Ahead { outcome, moment, mark, .. } = ahead;
    if let Some(outcome) = outcome.filter(|_| is_current) {
        return outcome;
    }
    let Statement::Select { query, .. } = &portal.statement.0.statement else {
        unreachable!("only queries are overtaken")
    };
    if session
        .blocks
        .transaction()
        .is_some_and(|it| it.has_written_since(mark, &query.rel.tables()))
    {
        return Err(refuse_after_write());
    }
    // A later mark could be rolled back while the portal lives on.
    Ok(read(portal, session, Some(moment)).await?.since(mark))
}
