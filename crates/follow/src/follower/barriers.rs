//! The barriers that wait at the follower.
//!
//! Each waits for a cut that was asked for after it arrived. The sooner that is, the fewer later
//! commits it has to wait for. So cuts are also taken while a write is under way, where leaving them
//! to the next probe would nearly always cost one more write.
//!
//! Invariant: a barrier is answered only once such a cut has been reached.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tributary_epoch::Epoch;
use tributary_host::Responder;
use tributary_upstream::{Connection, Lsn};
use tributary_value::SqlResult;

use super::backlog::Cut;
use super::start::promptly;
use super::{Asked, Desk};
use crate::messages::Barrier;

/// Beyond this many, the oldest have long since given up.
const MAX_WAITING: usize = 1 << 16;
/// Between cuts during a long write, so that what is committed meanwhile need not be one write.
const CUT_PERIOD: Duration = Duration::from_millis(50);

pub struct Barriers {
    inbox: mpsc::Receiver<Asked>,
    /// Each with the time when it arrived.
    waiting: VecDeque<(Instant, Responder<Barrier>)>,
    is_urgent: bool,
}

impl Barriers {
    pub fn open(desk: &Desk) -> Barriers {
        let (sender, inbox) = mpsc::channel(MAX_WAITING);
        *desk.barriers.lock() = Some(sender);
        Barriers { inbox, waiting: VecDeque::new(), is_urgent: false }
    }

    /// Whether one that has arrived since the last probe should not wait for the next round.
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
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
        self.waiting.drain(..self.waiting.len().saturating_sub(MAX_WAITING));
        self.waiting.push_back((Instant::now(), responder));
    }

    /// Runs `work`, and takes cuts meanwhile: now and then, and for the barriers that arrive.
    pub async fn cut_during<T>(
        &mut self,
        work: impl Future<Output = T>,
        connection: &mut Connection,
        cuts: &mut Vec<Cut>,
    ) -> SqlResult<T> {
        let mut work = pin!(futures::future::maybe_done(work));
        loop {
            tokio::select! {
                biased;
                () = &mut work => return Ok(work.take_output().expect("it has just ended")),
                () = self.arrival() => self.admit_all(),
                () = sleep(CUT_PERIOD) => {}
            }
            let mut cut = pin!(promptly(take_cut(connection)));
            cuts.push(tokio::select! {
                biased;
                () = &mut work => cut.await?,
                cut = &mut cut => cut?,
            });
        }
    }

    /// For a probe that began after the last one was admitted.
    pub fn note_probe(&mut self) {
        self.is_urgent = false;
    }

    /// `epoch` shows all that PostgreSQL did by `reached`, definitions included.
    pub fn answer(&mut self, reached: Instant, epoch: Epoch) {
        while let Some((_, barrier)) = self.waiting.pop_front_if(|(arrived, _)| *arrived < reached)
        {
            barrier.reply(epoch);
        }
    }
}

async fn take_cut(connection: &mut Connection) -> SqlResult<Cut> {
    let asked = Instant::now();
    let sql =
        "SELECT pg_current_snapshot(), pg_current_wal_insert_lsn(), pg_current_wal_flush_lsn()";
    let [snapshot, end, flushed] = connection.query_one(sql).await?;
    let (end, flushed): (Lsn, Lsn) = (end.parse()?, flushed.parse()?);
    Ok(Cut { snapshot: snapshot.parse()?, end, is_flushed: flushed >= end, asked })
}
