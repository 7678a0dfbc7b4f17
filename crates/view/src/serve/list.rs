//! An `IN` list as a union of keys, so that lists that overlap share their results.
//!
//! A list's *parts* are the keys of its elements alone. Most are a lookup or two, which is less work
//! than asking an owner or keeping a result. So those that are not resident here are filled here, and each
//! is kept only once it is popular. Costly parts are read like any other key.
//! A list of cheap parts that keeps coming back, as the children
//! of a popular page do, is also kept whole, and is then one hit. A [busy](crate::keep) node fills
//! such a list directly, as one key.
//!
//! If the query has an order, each part's rows come with their ranks, and are merged by those.
//!
//! Invariant: the parts of an answer are all exact at one epoch.

use bytes::BytesMut;
use futures::future::{join_all, try_join_all};
use tributary_epoch::Epoch;
use tributary_value::{Row, SqlResult, Value, sorted_distinct};

use super::filler::Standing;
use super::{Misses, Read};
use crate::cache::published::CacheHandle;
use crate::cache::tally::{self, Answer};
use crate::circuit::dataflow::shown_range;
use crate::keep::Keeping;
use crate::key::Key;
use crate::render::merge;
use crate::request::{At, Formats, Request, Served};

/// A longer list is one key, since a single fill reads it in far fewer messages.
const MOST_PARTS: usize = 100;

/// Arguments that stand for several keys.
#[derive(Clone)]
pub struct List<'a> {
    args: &'a [Value],
    /// Which of them is the list.
    position: usize,
    /// Without repeats.
    elements: Vec<&'a Value>,
    way: Way,
}

/// How the parts that are not resident here are had.
#[derive(Clone, Copy, PartialEq)]
enum Way {
    Cheapest,
    /// Each has been found on some node, so none may be refused for overload.
    Owed,
    /// Some cannot be filled, so each is read like any other key, from whichever node has it.
    Anywhere,
}

impl<'a> List<'a> {
    pub fn of(cache: &CacheHandle, args: &'a [Value]) -> Option<Self> {
        let plan = &cache.definition.plan;
        let position = plan.list?;
        let all = args[position].as_array().filter(|all| (2..=MOST_PARTS).contains(&all.len()))?;
        if shown_range(&plan.ranking, args).ok()?.start > 0 {
            return None;
        }
        Some(Self { args, position, elements: sorted_distinct(all), way: Way::Cheapest })
    }

    /// The arguments of each part.
    pub fn parts(&self) -> impl Iterator<Item = Row> {
        self.elements.iter().map(|element| {
            let mut args = self.args.to_vec();
            args[self.position] = Value::array([(*element).clone()]);
            args
        })
    }
}

/// What a list's answer has come to so far.
#[derive(Default)]
struct Union {
    rows: u64,
    has_missed: bool,
    way: tally::Way,
    /// The latest of its parts'.
    since: Epoch,
    epoch: Epoch,
}

impl Union {
    fn add(&mut self, Answer { served: part, was_resident, way }: Answer) {
        (self.rows, self.has_missed) = (self.rows + part.rows, self.has_missed || !was_resident);
        (self.since, self.way) = (self.since.max(part.since), self.way.max(way));
        self.epoch = self.epoch.max(part.epoch);
    }
}

impl List<'_> {
    pub(super) async fn answer(
        &self,
        misses: &Misses,
        request: &Request<'_>,
        out: &mut BytesMut,
    ) -> SqlResult<Answer> {
        let Misses { keeping, filler, .. } = misses;
        let (whole, floor) =
            (Key::new(request.cache, request.args), request.earliest(&keeping.cluster));
        filler.is_done_soon(floor).await;
        if keeping.residents.contains(&whole) {
            return filler.read_here(request, &whole, floor, &Standing::default(), out).await;
        }
        let is_here = |args: Row| keeping.residents.contains(&Key::new(request.cache, &args));
        if !misses.takes_lists_whole(request.cache) {
            keeping.charge_for_circuits(request.cache.fill_cost.of_keeping());
        } else if self.way == Way::Cheapest
            && misses.direct.is_worth_waiting(request.cache, &whole)
            && !self.parts().all(is_here)
            && let read = (Read { request, key: &whole, epoch: floor })
            && let Some(answer) = misses.direct.read_patiently(read, out).await?
        {
            return Ok(answer);
        }
        let (start, mut epoch) = (out.len(), floor);
        let mut at = if request.is_exact() { request.at } else { At::Latest(epoch) };
        let formats = Formats { has_ranks: is_sorted(request.cache), ..request.formats };
        // Each part nearly always answers at the epoch that it is asked for. If one had to move
        // later, all are asked for exactly there.
        let union = loop {
            let union =
                self.unite(misses, &Request { at, formats, ..*request }, epoch, out).await?;
            if union.epoch <= epoch {
                break union;
            }
            (epoch, at) = (union.epoch, At::Exactly(union.epoch));
            out.truncate(start);
        };
        if formats.has_ranks {
            let ranked = out[start..].to_vec();
            out.truncate(start);
            merge(&ranked, out);
        }
        if !request.cache.fill_cost.has_costly_parts() {
            self.adopt(misses, request, &whole, out.len() - start);
        }
        Ok(Answer {
            served: Served { epoch, since: union.since, rows: union.rows },
            was_resident: !union.has_missed,
            way: union.way,
        })
    }

    /// A list that has been refused is owed an answer if any node has it whole, or each part is on some node.
    pub(super) async fn answer_if_resident(
        self,
        misses: &Misses,
        request: &Request<'_>,
        out: &mut BytesMut,
    ) -> Option<SqlResult<Answer>> {
        let (whole, epoch) =
            (Key::new(request.cache, request.args), request.earliest(&misses.keeping.cluster));
        Some(tokio::select! {
            biased;
            true = misses.is_resident(&whole) => {
                misses.filler.read_here(request, &whole, epoch, &Standing::new(true), out).await
            }
            true = self.are_parts_resident(misses, request.cache) => {
                Self { way: Way::Owed, ..self }.answer(misses, request, out).await
            }
            else => return None,
        })
    }

    /// For a list that could not be filled for want of a shard.
    pub(super) async fn answer_from_holders(
        self,
        misses: &Misses,
        request: &Request<'_>,
        out: &mut BytesMut,
    ) -> SqlResult<Answer> {
        match misses.ask_holders(request, request.earliest(&misses.keeping.cluster), out).await {
            Some(whole) => Ok(whole),
            None => Self { way: Way::Anywhere, ..self }.answer(misses, request, out).await,
        }
    }

    /// One part is asked about first, so that a flood of long, cold lists makes short questions.
    async fn are_parts_resident(&self, misses: &Misses, cache: &CacheHandle) -> bool {
        let keys = self.parts().map(|args| Key::new(cache, &args));
        let mut absent = keys.filter(|key| !misses.keeping.residents.contains(key));
        let Some(first) = absent.next() else { return true };
        let is_resident = |key| async move { misses.is_resident(&key).await };
        is_resident(first).await && !join_all(absent.map(is_resident)).await.contains(&false)
    }

    /// Keeps the list whole, if it comes back. That is before its parts are popular.
    fn adopt(&self, misses: &Misses, request: &Request, whole: &Key, bytes: usize) {
        let Keeping { policy, residents, .. } = &*misses.keeping;
        let saving = request.cache.fill_cost.saving_of_parts(self.elements.len());
        let reads = policy.record(whole.hash);
        let is_costly = |args: Row| {
            residents.find(&Key::new(request.cache, &args)).is_some_and(|it| it.is_costly)
        };
        if reads >= 2 && policy.admits_copy(saving, reads, bytes) && !self.parts().any(is_costly) {
            misses.filler.adopt(request, whole, saving, bytes);
        }
    }

    /// Appends every part, as of `epoch` unless it can only be had at a later one.
    async fn unite(
        &self,
        misses: &Misses,
        request: &Request<'_>,
        epoch: Epoch,
        out: &mut BytesMut,
    ) -> SqlResult<Union> {
        let (mut union, mut missing) = (Union::default(), Vec::new());
        let are_cheap = self.way == Way::Cheapest && !request.cache.fill_cost.has_costly_parts();
        for args in self.parts() {
            let key = Key::new(request.cache, &args);
            let request = Request { args: &args, at: At::Exactly(epoch), ..*request };
            let answer = match misses.keeping.residents.read(&request, &key, epoch, out) {
                None if are_cheap => {
                    misses.direct.read_part(Read { request: &request, key: &key, epoch }, out)
                }
                served => served.map(Answer::hit),
            };
            match answer {
                Some(answer) => union.add(answer),
                None => missing.push((args, key)),
            }
        }
        // The lookups that they make of one node leave in one call.
        let read = async |(args, key): (Row, Key)| -> SqlResult<_> {
            let (part, mut rows) = (Request { args: &args, ..*request }, BytesMut::new());
            let answer = if self.way == Way::Anywhere || request.cache.fill_cost.has_costly_parts()
            {
                misses.answer_key(&part, epoch, &mut rows).await
            } else {
                let standing =
                    Standing { is_cheap_part: are_cheap, ..Standing::new(self.way == Way::Owed) };
                misses.filler.read_here(&part, &key, epoch, &standing, &mut rows).await
            };
            Ok((answer?, rows))
        };
        for (answer, rows) in try_join_all(Vec::from_iter(missing.into_iter().map(read))).await? {
            union.add(answer);
            out.extend_from_slice(&rows);
        }
        Ok(union)
    }
}

fn is_sorted(cache: &CacheHandle) -> bool {
    !cache.definition.plan.ranking.order.is_empty()
}
