//! The barriers that wait at the follower.
//!
//! Each gets an *aim*: where PostgreSQL's log ended at some time after it arrived. The sooner that is
//! read, the fewer later commits it has to wait for. So it is read while a write is under way, where
//! leaving it to the next probe would nearly always cost one more write.
//!
//! Invariant: a barrier is answered only after a probe that began after it arrived, and once the
//! stream is applied as far as its aim.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::Instant;
use tributary_epoch::Epoch;
use tributary_host::Responder;
use tributary_upstream::{Connection, Lsn};
use tributary_value::SqlResult;

use super::start::promptly;
use super::{Asked, Desk};
use crate::messages::Barrier;
use crate::survey::Probe;

/// Beyond this many, the oldest have long since given up.
const MAX_WAITING: usize = 1 << 16;
/// How long PostgreSQL is given to flush its log by itself.
const FLUSHING: Duration = Duration::from_millis(1);

pub struct Barriers {
    inbox: mpsc::Receiver<Asked>,
    /// Since the last probe.
    arrived: Vec<(Option<Lsn>, Responder<Barrier>)>,
    is_urgent: bool,
    probed: VecDeque<(Lsn, Responder<Barrier>)>,
    /// When to have PostgreSQL flush its log, unless the stream has come this far by then.
    nudge: Option<(Instant, Lsn)>,
}

impl Barriers {
    pub fn open(desk: &Desk) -> Barriers {
        let (sender, inbox) = mpsc::channel(MAX_WAITING);
        *desk.barriers.lock() = Some(sender);
        Barriers {
            inbox,
            arrived: Vec::new(),
            is_urgent: false,
            probed: VecDeque::new(),
            nudge: None,
        }
    }

    /// Whether one of those that have arrived should not wait for the next round.
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// Whether any has been probed for, and waits for the stream to be applied.
    pub fn is_waiting(&self) -> bool {
        !self.probed.is_empty()
    }

    /// Waits for one. It may be dropped at any point.
    pub async fn arrival(&mut self) {
        match self.inbox.recv().await {
            Some(asked) => self.admit(asked),
            None => std::future::pending().await,
        }
    }

    pub fn admit_all(&mut self) {
        while let Ok(asked) = self.inbox.try_recv() {
            self.admit(asked);
        }
    }

    fn admit(&mut self, (barrier, responder): Asked) {
        self.is_urgent |= barrier.is_urgent;
        if self.arrived.len() < MAX_WAITING {
            self.arrived.push((None, responder));
        }
    }

    /// Runs `work`, and aims the barriers that arrive meanwhile.
    pub async fn aim_during<T>(
        &mut self,
        work: impl Future<Output = T>,
        connection: &mut Connection,
    ) -> SqlResult<T> {
        let mut work = pin!(futures::future::maybe_done(work));
        loop {
            tokio::select! {
                biased;
                () = &mut work => return Ok(work.take_output().expect("it has just ended")),
                () = self.arrival() => self.admit_all(),
            }
            let mut query =
                pin!(promptly(connection.query_one("SELECT pg_current_wal_insert_lsn()")));
            let [end] = tokio::select! {
                biased;
                () = &mut work => query.await?,
                end = &mut query => end?,
            };
            let end = end.parse()?;
            let unaimed = self.arrived.iter_mut().rev().take_while(|(aim, _)| aim.is_none());
            unaimed.for_each(|(aim, _)| *aim = Some(end));
        }
    }

    /// The probe must have begun after the last one was admitted, and the catalog must agree with it.
    pub fn note_probe(&mut self, probe: &Probe) {
        self.is_urgent = false;
        for (aim, barrier) in self.arrived.drain(..) {
            let aim = aim.map_or(probe.inserted, |aim| aim.min(probe.inserted));
            if probe.flushed < aim {
                self.nudge =
                    Some((self.nudge.map_or(Instant::now() + FLUSHING, |(at, _)| at), aim));
            }
            self.probed.push_back((aim, barrier));
        }
        self.probed.drain(..self.probed.len().saturating_sub(MAX_WAITING));
    }

    /// `epoch` shows the stream as far as `applied`.
    pub fn answer(&mut self, applied: Lsn, epoch: Epoch) {
        while let Some((_, barrier)) = self.probed.pop_front_if(|(aim, _)| *aim <= applied) {
            barrier.reply(epoch);
        }
    }

    pub fn next_nudge(&self) -> Option<Instant> {
        self.nudge.map(|(at, _)| at)
    }

    /// The stream carries only what is flushed, and a commit may be visible before that. PostgreSQL
    /// flushes its log for a commit of ours.
    pub async fn nudge(&mut self, connection: &mut Connection, applied: Lsn) -> SqlResult<()> {
        let due = self.nudge.take_if(|(at, aim)| *aim <= applied || *at <= Instant::now());
        if let Some((_, aim)) = due.filter(|(_, aim)| *aim > applied) {
            let flush = format!(
                "SELECT pg_logical_emit_message(true, 'tributary', '') WHERE pg_current_wal_flush_lsn() < '{aim}'"
            );
            promptly(connection.query(&flush)).await?;
        }
        Ok(())
    }
}
