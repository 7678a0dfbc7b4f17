//! What this node has learned of its peers by calling them: who is slow, and who cannot be reached.
//!
//! The sequencer takes a second to call a node down, and never notices one that is merely slow or
//! that only this node cannot reach. So everyone here who chooses among peers asks this table.
//!
//! Slow means slow by the others' standard. When all of them are, because they are busy or far
//! away, asking two would only add to their work. So second tries also have a budget, which only
//! answers refill quickly.
//!
//! Nothing here matters for safety: any peer that answers gives the same answer.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tributary_host::{Address, CallError, Host, Lane, Message, Request, Responder};

/// The usual wait is a moving average of about this many calls.
const SMOOTHING: u64 = 32;
/// A call is late after this many usual waits, by when all but a few in a hundred are answered.
const SLACK: u32 = 4;
/// A thread can be kept from its core for this long on a healthy machine.
const LEAST_PATIENCE: Duration = Duration::from_millis(10);
/// Leaves a step of the views time to ask someone else.
const MOST_PATIENCE: Duration = Duration::from_millis(80);
/// But where all calls take longer, so does patience, up to twice this.
const LONGEST_USUAL: Duration = Duration::from_millis(250);
/// So many answers pay for one hedge, and this many hedges can be saved up.
const ANSWERS_TO_A_HEDGE: f32 = 16.0;
/// Enough to get round a peer that stalls with many calls in flight.
const MOST_SAVED: f32 = 256.0;
/// A node that seldom calls gets this many for nothing, within a few seconds.
const FREE_HEDGES: f32 = 32.0;
/// How long those take to come back.
const FREE_HEDGES_TAKE: Duration = Duration::from_secs(4);
/// By then the sequencer knows if the peer is down.
const LONGEST_SUSPICION: Duration = Duration::from_secs(1);
/// A broken link is not news that anyone else brings, so it is remembered for longer.
const DETOUR: Duration = Duration::from_secs(10);

/// Which peers have lately been slow or out of reach from this node.
pub struct Health {
    /// Only those that have something held against them.
    peers: RwLock<FxHashMap<Address, Record>>,
    usual_micros: AtomicU64,
    /// Since the budget was last looked at.
    answers: AtomicU64,
    /// How many hedges were left, and when.
    budget: Mutex<(f32, Instant)>,
}

struct Record {
    suspect_until: Instant,
    /// How long it was last suspected for.
    penalty: Duration,
    detour_until: Instant,
}

impl Default for Health {
    /// Until it has learned better, it is as patient as it ever gets.
    fn default() -> Self {
        let usual_micros = AtomicU64::new((MOST_PATIENCE / SLACK).as_micros() as u64);
        let budget = Mutex::new((FREE_HEDGES, Instant::now()));
        Self { peers: RwLock::default(), usual_micros, answers: AtomicU64::new(0), budget }
    }
}

impl Health {
    /// How long to wait for one peer before trying another way as well.
    pub fn patience(&self) -> Duration {
        let usual = self.usual_wait();
        (SLACK * usual).clamp(LEAST_PATIENCE, MOST_PATIENCE.max(2 * usual))
    }

    /// Some peer answered a small call after this long.
    pub fn answered(&self, wait: Duration) {
        self.answers.fetch_add(1, Relaxed);
        self.note_wait(wait.min(LONGEST_USUAL));
    }

    /// What peers have lately taken over a small call.
    pub fn usual_wait(&self) -> Duration {
        Duration::from_micros(self.usual_micros.load(Relaxed))
    }

    /// Whether one more call may be made for something that another peer is still working on.
    pub(super) fn take_hedge(&self) -> bool {
        let ((left, since), now) = (&mut *self.budget.lock(), Instant::now());
        let waited = now - std::mem::replace(since, now);
        let free = FREE_HEDGES * waited.div_duration_f32(FREE_HEDGES_TAKE);
        let earned = self.answers.swap(0, Relaxed) as f32 / ANSWERS_TO_A_HEDGE;
        *left = MOST_SAVED.min(left.max(FREE_HEDGES.min(*left + free)) + earned);
        let may = *left >= 1.0;
        *left -= f32::from(may);
        may
    }

    fn note_wait(&self, wait: Duration) {
        let wait = wait.as_micros() as u64;
        let sum = self.usual_micros.load(Relaxed) * (SMOOTHING - 1) + wait;
        self.usual_micros.store(sum / SMOOTHING, Relaxed);
    }

    /// The peer outlasted [`patience`](Self::patience), which counts as a usual wait too, or that
    /// could never grow past a network that has become slower. One stall costs it only a moment's calls,
    /// but each time that it is late again as soon as it is asked, it is left alone for longer.
    pub(super) fn was_late(&self, peer: &Address) {
        let (now, patience) = (Instant::now(), self.patience());
        if !self.is_suspect(peer) {
            self.note_wait(patience.min(LONGEST_USUAL));
        }
        self.amend(peer, |record| {
            if now >= record.suspect_until {
                let is_repeat = now - record.suspect_until <= record.penalty + 2 * patience;
                let penalty = if is_repeat { 4 * record.penalty } else { Duration::ZERO };
                record.penalty = penalty.clamp(patience, LONGEST_SUSPICION);
                record.suspect_until = now + record.penalty;
            }
        });
    }

    /// A call to the peer failed, or was never answered.
    pub fn failed(&self, peer: &Address) {
        self.amend(peer, |record| {
            record.penalty = LONGEST_SUSPICION;
            record.suspect_until = Instant::now() + LONGEST_SUSPICION;
        });
    }

    /// Whether to ask others first.
    pub fn is_suspect(&self, peer: &Address) -> bool {
        self.peers.read().get(peer).is_some_and(|record| Instant::now() < record.suspect_until)
    }

    /// Whether what only this peer can do should be sent by way of a third node.
    pub(super) fn needs_detour(&self, peer: &Address) -> bool {
        self.peers.read().get(peer).is_some_and(|record| Instant::now() < record.detour_until)
    }

    pub(super) fn set_detour(&self, peer: &Address, is_needed: bool) {
        let until = Instant::now() + if is_needed { DETOUR } else { Duration::ZERO };
        self.amend(peer, |record| record.detour_until = until);
    }

    fn amend(&self, peer: &Address, change: impl FnOnce(&mut Record)) {
        let (mut peers, now) = (self.peers.write(), Instant::now());
        if peers.len() == peers.capacity() {
            peers.retain(|_, it| now < it.detour_until.max(it.suspect_until + it.penalty));
        }
        let clean = Record { suspect_until: now, penalty: Duration::ZERO, detour_until: now };
        change(peers.entry(peer.clone()).or_insert(clean));
    }
}

/// A call that costs its peer nothing, on the lane where reads wait.
#[derive(Serialize, Deserialize)]
struct Ping;

impl Message for Ping {
    const NAME: &str = "shard.ping";
    const LANE: Lane = Lane::Reads;
}

impl Request for Ping {
    type Response = ();
}

pub(super) fn answer_pings(host: &Host) {
    host.on_request(|_, Ping, responder: Responder<Ping>| responder.reply(()));
}

impl Health {
    /// Whether a peer answers as promptly as others do.
    pub async fn is_alert(&self, host: &Host, peer: &Address) -> bool {
        self.call_promptly(host, peer, Ping).await.is_some()
    }

    /// Makes a call that takes the peer next to no work, and holds it against the peer if that is late.
    pub(super) async fn call_promptly<R: Request>(
        &self,
        host: &Host,
        peer: &Address,
        request: R,
    ) -> Option<R::Response> {
        let sent = Instant::now();
        let response = host.call(peer, request, self.patience()).await;
        match response {
            Ok(_) => self.answered(sent.elapsed()),
            Err(CallError::TimedOut) => self.was_late(peer),
            Err(CallError::NotDelivered | CallError::Lost) => self.failed(peer),
        }
        response.ok()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// The share of ten seconds for which a peer is asked, if it is late whenever `is_late` says.
    async fn share_asked(is_late: impl Fn(u32) -> bool) -> f64 {
        let (health, peer, mut asked) = (Health::default(), Address::new("a:1"), 0);
        for millisecond in 0..10_000 {
            health.answered(Duration::from_millis(1));
            asked += u32::from(!health.is_suspect(&peer));
            if !health.is_suspect(&peer) && is_late(millisecond) {
                health.was_late(&peer);
            }
            advance(Duration::from_millis(1)).await;
        }
        f64::from(asked) / 10_000.0
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_peer_is_seldom_asked_and_one_that_stalls_now_and_then_nearly_always() {
        assert!(share_asked(|_| true).await < 0.01);
        assert!(share_asked(|millisecond| millisecond % 200 == 199).await > 0.9);
    }

    #[tokio::test(start_paused = true)]
    async fn when_every_call_is_late_few_are_repeated() {
        let (health, mut hedges) = (Health::default(), 0);
        for _ in 0..10_000 {
            hedges += usize::from(health.take_hedge());
            health.answered(Duration::from_millis(200));
            advance(Duration::from_millis(1)).await;
        }
        assert!((600..800).contains(&hedges), "{hedges}");
        assert!(health.patience() > Duration::from_millis(200));
    }
}
