//! An `IN` list as a union of keys, so that lists that overlap share their results.
//!
//! Invariant: the parts of an answer are all exact at one epoch. Each is asked for at the same
//! epoch and nearly always answers there. If one had to move later, the others follow it.

use bytes::BytesMut;
use futures::future::try_join_all;
use tributary_value::{Row, SqlResult, Value, key};

use super::{Answer, Misses};
use crate::{At, CacheHandle, Request, Served};

/// A longer list is one key, since a single fill reads it in far fewer messages.
const MOST_PARTS: usize = 100;
/// After this many tries at one epoch, the whole list is evaluated instead.
const TRIES: usize = 3;

/// The arguments of each key that `args` stands for, if it stands for others than itself.
pub fn parts(cache: &CacheHandle, args: &[Value]) -> Option<Vec<Row>> {
    let list = cache.definition.plan.list?;
    let elements = args[list].as_array().filter(|all| (2..=MOST_PARTS).contains(&all.len()))?;
    let mut elements: Vec<&Value> = elements.iter().collect();
    elements.sort_by_cached_key(|element| key::encode([*element]));
    elements.dedup_by(|a, b| a.sql_cmp(b).is_eq());
    let part = |element: &Value| {
        let mut args = args.to_vec();
        args[list] = Value::array([element.clone()]);
        args
    };
    Some(elements.into_iter().map(part).collect())
}

pub(super) async fn answer(
    misses: &Misses,
    request: &Request<'_>,
    parts: &[Row],
    out: &mut BytesMut,
) -> SqlResult<Answer> {
    let Misses { keeping, filler, .. } = misses;
    let mut epoch = request.earliest_shared(request.earliest(&keeping.cluster), &keeping.residents);
    for _ in 0..TRIES {
        let read = async |args: &Row| -> SqlResult<_> {
            let mut rows = BytesMut::new();
            let answer = misses
                .answer_key(
                    &Request { args, at: At::Earliest(epoch), ..*request },
                    epoch,
                    &mut rows,
                )
                .await?;
            Ok((answer, rows))
        };
        let mut reads = Vec::with_capacity(parts.len());
        for args in parts {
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
        epoch = Request { at: At::Earliest(latest), ..*request }.earliest(&keeping.cluster);
    }
    filler.read_once(request, epoch, out).await
}
