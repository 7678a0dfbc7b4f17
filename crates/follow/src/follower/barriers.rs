//! The barriers that wait at the follower.
//!
//! Each waits for a cut that was asked for after it arrived. The sooner that is, the fewer later
//! commits it has to wait for. So cuts are also taken while a write is under way, where leaving them
//! to the next round would nearly always cost one more write.
//!
//! Invariant: a barrier is answered only once such a cut has been reached.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tributary_epoch::Epoch;
use tributary_host::Responder;
use tributary_value::SqlResult;

use super::backlog::Cut;
use super::watch::bare_cut;
use super::{Asked, Desk};
use crate::messages::{Barrier, Need};
use crate::survey::Surveyor;

/// Beyond this many, the oldest have long since given up.
const MAX_WAITING: usize = 1 << 16;
/// Between cuts during a long write, so that what is committed meanwhile need not be one write.
const CUT_PERIOD: Duration = Duration::from_millis(50);

pub struct Barriers {
    inbox: mpsc::Receiver<Asked>,
    /// Each with the time when it arrived.
    waiting: VecDeque<(Instant, Responder<Barrier>)>,
    /// The most that any has that arrived since the last round.
    need: Need,
}

impl Barriers {
    pub fn open(desk: &Desk) -> Barriers {
        let (sender, inbox) = mpsc::channel(MAX_WAITING);
        *desk.barriers.lock() = Some(sender);
        Barriers { inbox, waiting: Default::default(), need: Need::Renewal }
    }

    pub fn need(&self) -> Need {
        self.need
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
        self.need = self.need.max(barrier.need);
        self.waiting.drain(..self.waiting.len().saturating_sub(MAX_WAITING));
        self.waiting.push_back((Instant::now(), responder));
    }

    /// Runs `work`, and takes cuts meanwhile: now and then, and for the barriers that arrive.
    pub async fn cut_during<T>(
        &mut self,
        work: impl Future<Output = T>,
        surveyor: &mut Surveyor,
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
            let mut cut = pin!(bare_cut(&mut surveyor.connection));
            cuts.push(tokio::select! {
                biased;
                () = &mut work => cut.await?,
                cut = &mut cut => cut?,
            });
        }
    }

    /// For a round that began after the last one was admitted.
    pub fn note_round(&mut self) {
        self.need = Need::Renewal;
    }

    /// `epoch` shows all that PostgreSQL did by `reached`.
    pub fn answer(&mut self, reached: Instant, epoch: Epoch) {
        while let Some((_, barrier)) = self.waiting.pop_front_if(|(arrived, _)| *arrived < reached)
        {
            barrier.reply(epoch);
        }
    }
}
