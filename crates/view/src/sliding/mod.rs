//! Reads whose bounds slide with time, as in `created > now() - interval '1 hour'`.
//!
//! Such a read asks for an ordinary key of its cache's [second plan](Sliding), which holds a span around each bound,
//! and then [finishes](finish) the rows. Nothing else in this crate knows the time.
//!
//! Spans come in *levels*, each narrower than the last. A read takes the widest that has not been found too wide,
//! and past the last it uses the cache's first plan, with its own bounds in the key.
//!
//! Invariant: the choice of a span decides only what a read costs, and never its answer.

mod finish;
mod spans;

use std::sync::atomic::Ordering::Relaxed;

use bytes::BytesMut;
use tributary_host::{Bug, Host};
use tributary_query::clock;
use tributary_schema::Sliding;
use tributary_value::{Row, SqlError, SqlResult, SqlState, Value};

use self::finish::{Finished, Finisher};
use self::spans::Spans;
use crate::Views;
use crate::cache::published::{CacheHandle, Slider};
use crate::cache::tally::Answer;
use crate::circuit::dataflow::shown_range;
use crate::request::{Request, Served};

/// One read, on its way down the levels.
pub struct Descent<'a> {
    request: &'a Request<'a>,
    slider: &'a Slider,
    sliding: &'a Sliding,
    spans: Spans,
    /// The next to try.
    level: u32,
    /// What the finish reads as its parameters, which start with the arguments of the key.
    env: Row,
}

impl<'a> Descent<'a> {
    /// None if the read is better off with its bounds in its key. The answer has to hold for all the arguments
    /// from the request's to the `latest`, if those are given.
    pub fn start(request: &'a Request<'a>, latest: Option<&[Value]>, host: &Host) -> Option<Self> {
        let slider = request.cache.slider.as_ref()?;
        let sliding = request.cache.definition.clock.sliding.as_deref()?;
        let is_settled = |at: usize| {
            latest.is_none_or(|it| it[at] == request.args[at]) || sliding.moving.contains(&at)
        };
        (0..request.args.len()).all(is_settled).then_some(())?;
        let spans = Spans::around(sliding, request.args, latest, &clock(host))?;
        let arguments = slider.held.arguments();
        let mut env =
            Row::with_capacity(arguments + sliding.bounds.len() + sliding.finish.folds.len());
        env.extend_from_slice(request.args);
        sliding.moving.iter().for_each(|at| env[*at] = Value::Null);
        env.resize(arguments, Value::Null);
        if sliding.finish.is_capped() {
            let needed = shown_range(&sliding.finish.ranking, request.args).ok()?.end;
            env[arguments - 1] = i64::try_from(cap_for(needed)).map_or(Value::Null, Value::Int);
        }
        env.extend(spans.bounds(host.has_bug(Bug::BoundStandsStill)));
        Some(Self { request, slider, sliding, spans, level: 0, env })
    }

    pub fn request(&self) -> Request<'_> {
        let cache = &self.slider.held;
        Request { cache, args: &self.env[..cache.arguments()], ..*self.request }
    }

    /// Returns whether there was another level.
    fn narrow(&mut self) -> bool {
        self.level += 1;
        self.spans.write(self.level - 1, &mut self.env[self.request.args.len()..])
    }

    /// Goes on to the next level that is worth a try, if there is one.
    pub fn advance(&mut self) -> bool {
        while self.narrow() {
            let (slot, hash) = self.slider.slot(self.request().args);
            if slot.load(Relaxed) != hash {
                return true;
            }
        }
        false
    }

    fn note_too_wide(&self) {
        let (slot, hash) = self.slider.slot(self.request().args);
        slot.store(hash, Relaxed);
    }

    /// Turns the `held` rows, which are in `out` from `start`, into the answer. None, and no rows, if they are too few.
    pub fn finish(
        &mut self,
        held: Served,
        start: usize,
        out: &mut BytesMut,
    ) -> SqlResult<Option<Served>> {
        let is_whole = self.request().args.last().and_then(Value::as_int) != Some(held.rows as i64);
        let Self { request, sliding, spans, env, .. } = self;
        let finished = Finisher { request, finish: &sliding.finish, spans, env }.run(start, out);
        let Finished { rows, is_full, is_wasteful } =
            finished.inspect_err(|_| out.truncate(start))?;
        if !is_whole && !is_full {
            out.truncate(start);
            self.note_too_wide();
            return Ok(None);
        }
        if is_wasteful && self.spans.is_worth_its_fills(self.level) {
            self.note_too_wide();
        }
        Ok(Some(Served { rows, ..held }))
    }
}

/// The time is known too roughly to say what the answer is.
fn in_doubt() -> SqlError {
    SqlError::unsupported("a cached read whose answer is just changing with the time")
}

fn require_alike(request: &Request, latest: Option<&[Value]>) -> SqlResult<()> {
    latest.is_none_or(|latest| latest == request.args).then_some(()).ok_or_else(in_doubt)
}

impl Views {
    /// [`Views::hit_through`], for a cache whose arguments move with the time.
    pub(crate) fn hit_sliding(
        &self,
        request: &Request,
        latest: Option<&[Value]>,
        out: &mut BytesMut,
    ) -> Option<Answer> {
        let (mut descent, start) = (Descent::start(request, latest, &self.0.host), out.len());
        while let Some(descent) = descent.as_mut().and_then(|it| it.advance().then_some(it)) {
            let held = self.hit_key(&descent.request(), out)?;
            if let Some(served) = descent.finish(held.served, start, out).ok()? {
                return Some(Answer { served, ..held });
            }
        }
        require_alike(request, latest).ok().and_then(|()| self.hit_key(request, out))
    }

    /// The same for [`Views::read_through`].
    pub(crate) async fn read_sliding(
        &self,
        request: &Request<'_>,
        latest: Option<&[Value]>,
        out: &mut BytesMut,
    ) -> SqlResult<Answer> {
        let (mut descent, start) = (Descent::start(request, latest, &self.0.host), out.len());
        while let Some(descent) = descent.as_mut().and_then(|it| it.advance().then_some(it)) {
            let held = match self.0.misses.read(&descent.request(), out).await {
                // The reader does without the cache, and the next tries a narrower span.
                Err(error) if error.state == SqlState::PROGRAM_LIMIT_EXCEEDED => {
                    descent
                        .spans
                        .is_worth_its_fills(descent.level)
                        .then(|| descent.note_too_wide());
                    return Err(error);
                }
                held => held?,
            };
            if let Some(served) = descent.finish(held.served, start, out)? {
                return Ok(Answer { served, ..held });
            }
        }
        require_alike(request, latest)?;
        self.0.misses.read(request, out).await
    }

    /// The arguments of every key that a read with these parameters might use now, each with its plan's handle.
    pub(crate) fn keys_for<'a>(
        &self,
        cache: &'a CacheHandle,
        params: &[Value],
    ) -> SqlResult<Vec<(&'a CacheHandle, Row)>> {
        let now = clock(&self.0.host);
        let args = cache.definition.clock.arguments(params, &now)?;
        let (formats, at) = (crate::Formats::default(), crate::At::Latest(cache.published));
        let (request, mut keys) = (Request { cache, args: &args, formats, at }, Vec::new());
        if let Some((mut descent, slider)) =
            Descent::start(&request, None, &self.0.host).zip(cache.slider.as_ref())
        {
            while descent.narrow() {
                keys.push((&slider.held, descent.request().args.to_vec()));
            }
        }
        keys.push((cache, args));
        Ok(keys)
    }
}

/// How many rows a ranking holds, so that the `needed` are nearly always among them. A span is at most an eighth of its period.
fn cap_for(needed: usize) -> usize {
    needed.saturating_add(needed / 2).saturating_add(8)
}
