//! An `IN` list as a union of keys, so that lists that overlap share their results.
//!
//! A list's *parts* are the keys of its elements alone. Most are a lookup or two, which is less work
//! than asking an owner or keeping a result. So those that are not resident here are evaluated
//! together, and each is kept only once doing without it has cost as much as keeping it does. Costly
//! parts go to their owners like any other key. A list that keeps coming back, as the children of a
//! popular page do, is also kept whole, and is then one hit.
//!
//! Invariant: the parts of an answer are all exact at one epoch.

use bytes::BytesMut;
use futures::future::try_join_all;
use tributary_epoch::Epoch;
use tributary_value::{Row, SqlResult, Value, sorted_distinct};

use super::{Answer, Misses};
use crate::dataflow::shown_range;
use crate::policy::{POPULAR, Saving};
use crate::resident::{Key, Residents};
use crate::{At, CacheHandle, Request, Served};

/// A longer list is one key, since a single fill reads it in far fewer messages.
const MOST_PARTS: usize = 100;
/// After this many tries at one epoch, the whole list is evaluated instead.
const TRIES: usize = 3;

/// Arguments that stand for several keys.
pub struct List<'a> {
    args: &'a [Value],
    /// Which of them is the list.
    position: usize,
    /// Without repeats.
    elements: Vec<&'a Value>,
}

impl<'a> List<'a> {
    pub fn of(cache: &CacheHandle, args: &'a [Value]) -> Option<Self> {
        let plan = &cache.definition.plan;
        let position = plan.list?;
        let all = args[position].as_array().filter(|all| (2..=MOST_PARTS).contains(&all.len()))?;
        if shown_range(&plan.ranking, args).ok()?.start > 0 {
            return None;
        }
        Some(Self { args, position, elements: sorted_distinct(all) })
    }

    /// The arguments of each part.
    pub fn parts(&self) -> impl Iterator<Item = Row> {
        self.elements.iter().map(|element| self.with([*element]))
    }

    fn with(&self, elements: impl IntoIterator<Item = &'a Value>) -> Row {
        let mut args = self.args.to_vec();
        args[self.position] = Value::array(elements.into_iter().cloned());
        args
    }
}

/// The parts that this node's memory did not give.
#[derive(Default)]
struct Missing<'a> {
    elements: Vec<&'a Value>,
    keys: Vec<(Row, Key)>,
}

impl Missing<'_> {
    /// Has the parts that are worth it ready for their next reader.
    fn adopt(&self, Misses { keeping, filler, .. }: &Misses, request: &Request, saving: Saving) {
        for (args, key) in &self.keys {
            if let Some(parked) = keeping.residents.parked(key) {
                keeping.inbox.want(&parked);
                continue;
            }
            let reads = keeping.policy.record(key.hash);
            if saving.repays_keeping(reads) && keeping.policy.admits_copy(saving, reads, 0) {
                filler.adopt(&Request { args, ..*request }, key, saving);
            }
        }
    }
}

impl<'a> List<'a> {
    pub(super) async fn answer(
        &self,
        misses: &Misses,
        request: &Request<'_>,
        out: &mut BytesMut,
    ) -> SqlResult<Answer> {
        let Misses { keeping, filler, .. } = misses;
        let (whole, floor) =
            (Key::new(request.cache, request.args), request.earliest(&keeping.cluster));
        if filler.is_done_soon(floor).await && keeping.residents.contains(&whole) {
            return filler.read_here(request, &whole, floor, out).await;
        }
        let epoch = request.earliest_shared(floor, &keeping.residents);
        if request.cache.fill_cost.has_costly_parts() {
            return Box::pin(self.ask_for_parts(misses, request, epoch, out)).await;
        }
        let start = out.len();
        let (mut rows, missing) = self.read_parts_here(&keeping.residents, request, epoch, out);
        let mut saving = Saving::of_parts(self.elements.len());
        let mut for_each_part = None;
        if !missing.elements.is_empty() {
            let args = &self.with(missing.elements.iter().copied());
            let (filled, cost) =
                filler.read_priced(&Request { args, ..*request }, epoch, out).await?;
            (rows, saving) = (rows + filled.served.rows, saving + cost);
            for_each_part = Some(cost.shared_by(missing.keys.len()));
        }
        let reads = keeping.policy.record(whole.hash);
        if reads >= POPULAR && keeping.policy.admits_copy(saving, reads, out.len() - start) {
            filler.adopt(request, &whole, saving);
        } else if let Some(saving) = for_each_part {
            missing.adopt(misses, request, saving);
        }
        Ok(Answer { served: Served { epoch, rows }, was_resident: missing.keys.is_empty() })
    }

    /// Appends the parts that are resident and exact at `epoch`. Returns how many rows they have.
    fn read_parts_here(
        &self,
        residents: &Residents,
        request: &Request<'_>,
        epoch: Epoch,
        out: &mut BytesMut,
    ) -> (u64, Missing<'a>) {
        let (mut rows, mut missing) = (0, Missing::default());
        for (element, args) in self.elements.iter().zip(self.parts()) {
            let (key, start) = (Key::new(request.cache, &args), out.len());
            let part = Request { args: &args, at: At::Earliest(epoch), ..*request };
            match residents.read(&part, &key, epoch, out) {
                Some(served) if served.epoch == epoch => rows += served.rows,
                _ => {
                    out.truncate(start);
                    missing.elements.push(element);
                    missing.keys.push((args, key));
                }
            }
        }
        (rows, missing)
    }

    /// Each part is asked for at the same epoch and nearly always answers there. If one had to move
    /// later, the others follow it.
    async fn ask_for_parts(
        &self,
        misses: &Misses,
        request: &Request<'_>,
        mut epoch: Epoch,
        out: &mut BytesMut,
    ) -> SqlResult<Answer> {
        let parts: Vec<Row> = self.parts().collect();
        for _ in 0..TRIES {
            let read = async |args: &Row| -> SqlResult<_> {
                let (part, mut rows) =
                    (Request { args, at: At::Earliest(epoch), ..*request }, BytesMut::new());
                Ok((misses.answer_key(&part, epoch, &mut rows).await?, rows))
            };
            let mut reads = Vec::with_capacity(parts.len());
            for args in &parts {
                reads.push(read(args));
            }
            let answers = try_join_all(reads).await?;
            let epochs = || answers.iter().map(|(answer, _)| answer.served.epoch);
            let latest = epochs().fold(epoch, Ord::max);
            if epochs().all(|served| served == latest) {
                answers.iter().for_each(|(_, rows)| out.extend_from_slice(rows));
                let rows = answers.iter().map(|(answer, _)| answer.served.rows).sum();
                let was_resident = answers.iter().all(|(answer, _)| answer.was_resident);
                return Ok(Answer { served: Served { epoch: latest, rows }, was_resident });
            }
            epoch =
                Request { at: At::Earliest(latest), ..*request }.earliest(&misses.keeping.cluster);
        }
        misses.filler.read_once(request, epoch, out).await
    }
}
