//! Has a query see the tables as they were at its `Bind`.
//!
//! Nearly always its `Execute` comes next, and nothing is needed. If instead another statement does,
//! or the client waits for a reply, the query runs first, and its portal keeps the outcome.
//!
//! Invariant: a query never shows what its own transaction has written since its `Bind`.

use bytes::{Bytes, BytesMut};
use tributary_sql::Statement;
use tributary_value::{AmbientCall, SqlError, SqlResult, SqlState};

use super::portal::{Ahead, MAX_HELD_BYTES, Portal, Portals, Stage};
use crate::Session;
use crate::codec::{Tag, is_instant, messages};

/// Runs the portal's statement, and takes its rows out of the output. No write may be deferred.
pub async fn run_aside(portal: &Portal, session: &mut Session) -> SqlResult<(Bytes, Tag)> {
    let start = session.out.0.len();
    let tag = Box::pin(session.run_now(portal.call())).await?;
    let (produced, mut rows) = (session.out.0.split_off(start), BytesMut::new());
    for message in messages(&produced) {
        let kept = if message[0] == b'D' { &mut rows } else { &mut session.out.0 };
        kept.extend_from_slice(message);
    }
    session.unsent.moved_to_portal(session.out.0.len());
    Ok((rows.freeze(), tag))
}

/// Whether only the tables could show when it ran.
fn may_run_early(statement: &Statement) -> bool {
    use AmbientCall::{CurrVal, CurrentSetting, LastVal};
    let shows =
        |call: AmbientCall| call.has_effect() || matches!(call, CurrVal | LastVal | CurrentSetting);
    matches!(statement, Statement::Select { query, locks: false, .. } if !query.rel.calls(shows))
}

/// For each query that has only been bound, in that order, so that results move forward.
pub async fn read_ahead(portals: &mut Portals, session: &mut Session) -> SqlResult<()> {
    // Nothing is written before `ROLLBACK TO`.
    if session.blocks.has_failed() {
        return Ok(());
    }
    session.writer().undefer().await?;
    loop {
        let held = portals.bytes();
        let Some(portal) = portals.first_unread() else { return Ok(()) };
        let mut outcome = match may_run_early(&portal.statement.0.statement) {
            true => Some(run_aside(portal, session).await),
            false => None,
        };
        // These are not the query's own.
        if let Some(Err(error)) = &outcome
            && (error.is_panic()
                || matches!(error.state, SqlState::CONNECTION_FAILURE | SqlState::QUERY_CANCELED))
        {
            return Err(error.clone());
        }
        if matches!(&outcome, Some(Ok((rows, _))) if held + rows.len() > MAX_HELD_BYTES) {
            outcome = None;
            session.unsent.discarded(held);
        }
        let mark = session.blocks.open.as_ref().map(|block| block.transaction.savepoint());
        let zone = session.caller.settings().zone().cloned();
        portal.stage = Stage::Overtaken(Box::new(Ahead { outcome, zone, mark }));
        session.caller.start_clock();
    }
}

/// At the `Execute` of a portal that was overtaken. It has then run, or can run now.
pub async fn catch_up(portal: &mut Portal, session: &mut Session) -> SqlResult<()> {
    session.writer().undefer().await?;
    let (Stage::Overtaken(ahead), Statement::Select { query, .. }) =
        (&portal.stage, &portal.statement.0.statement)
    else {
        return Ok(());
    };
    let Ahead { outcome, zone, mark } = &**ahead;
    let is_stale = session
        .blocks
        .open
        .as_ref()
        .is_some_and(|block| block.transaction.has_written_since(*mark, &query.rel.tables()));
    let prepared = &portal.statement.0;
    let shows_zone = prepared.reads_zone || prepared.fields().iter().any(|it| is_instant(it.ty));
    let is_in_zone = !shows_zone || zone.as_ref() == session.caller.settings().zone();
    portal.stage = match outcome.clone().filter(|_| is_in_zone).transpose()? {
        Some((rows, tag)) => Stage::Ran(rows, tag),
        None if is_stale => {
            let construct =
                "executing this query after a write to its tables that followed its Bind";
            return Err(SqlError::unsupported(construct).with_hint("Bind it after the write."));
        }
        None => Stage::Missed,
    };
    Ok(())
}
