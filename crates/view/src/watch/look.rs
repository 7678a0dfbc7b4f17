//! A look at a watched key: what its answer is at one moment, and what could change that.
//!
//! Invariant: the answer stays as it was seen until a frame names one of the source keys that were read, or the
//! clock passes the time that it was found steady until.

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use tributary_epoch::Epoch;
use tributary_host::Host;
use tributary_schema::KeyHash;
use tributary_shard::Worth;
use tributary_value::{Row, SqlResult, SqlState, Value};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::course::is_straight;
use crate::cache::published::CacheHandle;
use crate::keep::Keeping;
use crate::key::Key;
use crate::render::render;
use crate::request::{At, Formats, Request, Served};
use crate::serve::{Evaluator, Order};
use crate::sliding::Descent;

/// How far ahead an answer is shown not to change with the clock, in microseconds.
/// The last is how late a change may be noticed.
const HORIZONS: [i64; 5] = [32_000_000, 8_000_000, 2_000_000, 500_000, 125_000];

/// What is to be looked at.
pub struct Look {
    pub cache: CacheHandle,
    pub params: Row,
    pub epoch: Epoch,
    /// Its `now()`.
    pub time: i64,
}

/// What a look has found.
pub struct Sight {
    /// Of the answer. None if it could not be computed, so that it may be anything.
    pub hash: Option<u128>,
    /// In order. None if it may depend on any key of its cache's sources.
    pub keys: Option<Vec<KeyHash>>,
    /// If its cache reads the clock.
    pub steadiness: Option<Steadiness>,
}

#[derive(Clone, Copy)]
pub struct Steadiness {
    /// The clock changes nothing through this time.
    pub until: i64,
    /// When to look again. That is a little sooner, so that no time is left that neither look covers.
    pub review_at: i64,
}

impl Steadiness {
    fn through(time: i64, horizon: i64) -> Self {
        Self { until: time + horizon, review_at: time + horizon * 3 / 4 }
    }

    /// The answer may change within the least horizon, so the look after that tells of it.
    fn none(time: i64) -> Self {
        Self { until: time, review_at: time + HORIZONS[HORIZONS.len() - 1] }
    }

    pub fn wait_from(self, time: i64) -> Duration {
        Duration::from_micros((self.review_at - time).clamp(0, HORIZONS[0]) as u64)
    }
}

pub struct Looker {
    host: Host,
    evaluator: Evaluator,
    /// So that nobody can prepare two answers with one hash.
    seed: u64,
}

/// The fills of one look. Several horizons usually share one.
#[derive(Default)]
struct Fills {
    replies: Vec<(Key, Served, BytesMut)>,
    keys: Vec<KeyHash>,
}

impl Looker {
    pub fn new(keeping: Arc<Keeping>) -> Self {
        let host = keeping.host.clone();
        Self { seed: host.random(), host, evaluator: Evaluator::new(keeping) }
    }

    pub async fn look(&self, look: &Look) -> Sight {
        let (mut fills, mut answer) = (Fills::default(), BytesMut::new());
        match self.answer_steadily(look, &mut fills, &mut answer).await {
            Ok(steadiness) => {
                fills.keys.sort_unstable();
                fills.keys.dedup();
                let hash = Some(xxh3_128_with_seed(&answer, self.seed));
                Sight { hash, keys: Some(fills.keys), steadiness }
            }
            // Its readers may well get an answer, from a resident result or without the cache.
            Err(_) => {
                let reads_clock = !look.cache.definition.clock.readings.is_empty();
                let steadiness = reads_clock.then(|| Steadiness::none(look.time));
                Sight { hash: None, keys: None, steadiness }
            }
        }
    }

    /// Appends the answer, and finds the furthest horizon through which the clock leaves it alone.
    async fn answer_steadily(
        &self,
        &Look { ref cache, ref params, epoch, time }: &Look,
        fills: &mut Fills,
        out: &mut BytesMut,
    ) -> SqlResult<Option<Steadiness>> {
        let (clock, at) = (&cache.definition.clock, At::Exactly(epoch));
        let request = Request { cache, args: params, formats: Formats::default(), at };
        if clock.readings.is_empty() {
            return self.fill(&request, epoch, fills, out).await.map(|_| None);
        }
        let args_at = |time| clock.arguments(params, &Value::Timestamp(time));
        let request = Request { args: &args_at(time)?, ..request };
        let is_straight = |horizon: &i64| is_straight(clock, params, [time, time + horizon]);
        for horizon in HORIZONS.into_iter().filter(is_straight) {
            if self.answer_through(&request, &args_at(time + horizon)?, epoch, fills, out).await? {
                return Ok(Some(Steadiness::through(time, horizon)));
            }
        }
        self.answer_through(&request, request.args, epoch, fills, out).await?;
        Ok(Some(Steadiness::none(time)))
    }

    /// Appends the answer if it is the same for all arguments up to the `latest`, and returns whether it is.
    async fn answer_through(
        &self,
        request: &Request<'_>,
        latest: &[Value],
        epoch: Epoch,
        fills: &mut Fills,
        out: &mut BytesMut,
    ) -> SqlResult<bool> {
        if let Some(mut descent) = Descent::start(request, Some(latest), &self.host) {
            while descent.advance() {
                let held = self.fill(&descent.request(), epoch, fills, out).await?;
                match descent.finish(held, 0, out) {
                    Ok(None) => {}
                    Err(it) if it.state == SqlState::NOT_SUPPORTED && latest != request.args => {
                        return Ok(false);
                    }
                    finished => return finished.map(|_| true),
                }
            }
        }
        if latest == request.args {
            self.fill(request, epoch, fills, out).await?;
        }
        Ok(latest == request.args)
    }

    /// It depends on just the source keys that its program read.
    async fn fill(
        &self,
        request: &Request<'_>,
        epoch: Epoch,
        fills: &mut Fills,
        out: &mut BytesMut,
    ) -> SqlResult<Served> {
        let (&Request { cache, args, .. }, key) = (request, Key::new(request.cache, request.args));
        if let Some((_, served, reply)) = fills.replies.iter().find(|it| it.0 == key) {
            out.extend_from_slice(reply);
            return Ok(*served);
        }
        let (has_state, worth) = (false, Worth::OneRead);
        let order = Order { cache, key: &key, args, epoch, has_state, worth, is_owed: true };
        let filled = self.evaluator.evaluate(&order).await?;
        fills.keys.extend(filled.keys);
        render(request, &filled.listing, out)?;
        let served = Served { epoch, since: epoch, rows: filled.listing.rows as u64 };
        fills.replies.push((key, served, out.clone()));
        Ok(served)
    }
}
