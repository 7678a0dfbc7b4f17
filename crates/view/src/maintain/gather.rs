//! Gathers what a run of epochs changed of the keys that this node depends on.
//!
//! Notices and rosters say which keys changed, so a key that nothing here reads costs one probe, and
//! is never pulled. A pull that is late [goes on by itself](super::pulls), so that a step need not wait.
//!
//! Invariant: of one key, either all the changes are gathered, in order, or all of them are late.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, MaybeDone, join_all, maybe_done};
use rustc_hash::FxHashSet;
use tokio::time::{Instant, timeout, timeout_at};
use tributary_epoch::{Advance, Epoch, Frame, Notice};
use tributary_schema::{KeyHash, SourceId};
use tributary_shard::{KeyChanges, Shards, Sieve};

use super::changes::{Changes, Name};
use crate::Thresholds;

/// How long a step waits for the changes of a key with a crowd, all of whose members would miss meanwhile.
const CROWD_PATIENCE: Duration = Duration::from_millis(200);
/// Other tasks get to run after this many of a roster's keys.
const TURN: usize = 4096;

pub trait Interest: Sync {
    fn wants_key(&self, source: SourceId, hash: KeyHash, epoch: Epoch) -> bool;
    fn wants_source(&self, source: SourceId) -> bool;
    fn has_crowd(&self, hash: KeyHash) -> bool;
    /// One that every wanted key passes.
    fn sieve(&self, most_bytes: usize) -> Sieve;
}

/// The changes of the keys that were late.
pub type Late = BoxFuture<'static, Changes>;

/// Some of one advance's changes.
struct Part {
    epoch: Epoch,
    /// Those that are pulled, which are lost if that fails.
    pulled: Vec<Name>,
    changes: MaybeDone<BoxFuture<'static, Option<Vec<KeyChanges>>>>,
}

/// For each source of which an advance names no keys: the wanted ones that changed and some others, if that could be learned.
type Asked = Vec<(SourceId, Option<Vec<KeyHash>>)>;

pub async fn gather(
    shards: &Shards,
    frames: &[Arc<Frame>],
    interest: &impl Interest,
    Thresholds { pull_patience, longest_debt, sieve_bytes, .. }: Thresholds,
) -> (Changes, Option<Late>) {
    let advances = || frames.iter().flat_map(|it| (0..it.advances.len()).map(move |at| (it, at)));
    let advances: Vec<_> = advances().collect();
    let made = OnceLock::new();
    let sieve = || made.get_or_init(|| interest.sieve(sieve_bytes)).clone();
    let asking = advances
        .iter()
        .map(|(frame, at)| ask_keys(shards, &frame.advances[*at], interest, &sieve, longest_debt));
    let asking: Vec<_> = asking.collect();
    let (mut gathered, mut parts) = (Changes::default(), Vec::new());
    for (asked, (frame, at)) in join_all(asking).await.into_iter().zip(advances) {
        let unknown = asked.iter().filter(|(_, hashes)| hashes.is_none());
        gathered.lost_sources.extend(unknown.map(|(source, _)| *source));
        let (epoch, advance) = (frame.epoch, &frame.advances[at]);
        let mut pulled = to_pull(advance, &asked, epoch, interest).await;
        let riders = riders(advance, &asked, epoch, interest, &mut pulled);
        parts.extend((!riders.is_empty()).then(|| Part::known(epoch, riders)));
        parts.extend((!pulled.is_empty()).then(|| Part::pull(shards, (frame, at), pulled)));
    }
    let has_crowd = |(_, hash): &Name| interest.has_crowd(*hash);
    let started = Instant::now();
    _ = timeout_at(started + pull_patience, finish(&mut parts, |_| true)).await;
    let is_awaited = |part: &Part| part.pulled.iter().any(has_crowd);
    _ = timeout_at(started + CROWD_PATIENCE, finish(&mut parts, is_awaited)).await;

    let missing = parts.iter().filter(|part| part.is_late()).flat_map(|part| &part.pulled);
    let (late, mut rest) = (FxHashSet::from_iter(missing.copied()), Vec::new());
    for mut part in parts {
        if part.is_late() {
            rest.push(part);
        } else {
            rest.extend(part.split_off(&late));
            part.add_to(&mut gathered, |_| true);
        }
    }
    gathered.late_keys.clone_from(&late);
    (gathered, (!late.is_empty()).then(|| finish_late(late, rest, longest_debt).boxed()))
}

/// Asks the shard about the sources for which a notice stands for every key. Each is asked by
/// itself, since there is no answer for one that has lapsed. The step waits for this, and readers
/// fill their keys meanwhile, since to give up is to evict every result of the source. The `sieve` keeps
/// the answer short.
async fn ask_keys(
    shards: &Shards,
    advance: &Advance,
    interest: &impl Interest,
    sieve: &(impl Fn() -> Sieve + Sync),
    patience: Duration,
) -> Asked {
    let whole = advance.notices.iter().filter(|it| matches!(it, Notice::All { .. }));
    let mut sources: Vec<_> = whole.map(Notice::source).collect();
    sources.retain(|source| interest.wants_source(*source));
    sources.sort_unstable();
    sources.dedup();
    let ask = async |source| {
        let hashes = timeout(patience, shards.changed_keys(&advance.span, source, sieve())).await;
        (source, hashes.ok().and_then(Result::ok))
    };
    let asking: Vec<_> = sources.into_iter().map(ask).collect();
    join_all(asking).await
}

/// The shard's answer about a source covers the whole advance, so it replaces all else that is said.
fn was_asked(asked: &Asked, source: SourceId) -> bool {
    asked.iter().any(|(other, _)| *other == source)
}

/// The wanted keys whose changes do not all ride along, in order.
async fn to_pull(
    advance: &Advance,
    asked: &Asked,
    epoch: Epoch,
    interest: &impl Interest,
) -> Vec<Name> {
    let mut pulled = Vec::new();
    for notice in advance.notices.iter() {
        if let Notice::Key { source, hash } = *notice
            && !was_asked(asked, source)
            && interest.wants_key(source, hash, epoch)
        {
            pulled.push((source, hash));
        }
    }
    for (source, roster) in advance.notices.rosters() {
        if interest.wants_source(*source) && !was_asked(asked, *source) {
            sift((*source, roster.hashes()), epoch, interest, &mut pulled).await;
        }
    }
    for (source, hashes) in asked {
        sift((*source, hashes.as_deref().unwrap_or_default()), epoch, interest, &mut pulled).await;
    }
    pulled.sort_unstable();
    pulled.dedup();
    pulled
}

/// The epochs in which any of these keys is named with a change that does not ride along.
pub fn pulls_of(frames: &[Arc<Frame>], hashes: &FxHashSet<KeyHash>) -> BTreeSet<(KeyHash, Epoch)> {
    let mut pulls = BTreeSet::new();
    for frame in frames.iter().take_while(|_| !hashes.is_empty()) {
        for notices in frame.advances.iter().map(|advance| &advance.notices) {
            let noticed = notices.iter().filter_map(|notice| match *notice {
                Notice::Key { hash, .. } if hashes.contains(&hash) => Some(hash),
                _ => None,
            });
            pulls.extend(noticed.map(|hash| (hash, frame.epoch)));
            for (_, roster) in notices.rosters() {
                let listed = hashes.iter().filter(|hash| roster.contains(**hash));
                pulls.extend(listed.map(|hash| (*hash, frame.epoch)));
            }
        }
    }
    pulls
}

async fn sift(
    (source, hashes): (SourceId, &[KeyHash]),
    epoch: Epoch,
    interest: &impl Interest,
    wanted: &mut Vec<Name>,
) {
    for turn in hashes.chunks(TURN) {
        let hashes = turn.iter().filter(|hash| interest.wants_key(source, **hash, epoch));
        wanted.extend(hashes.map(|hash| (source, *hash)));
        if turn.len() == TURN {
            tokio::task::yield_now().await;
        }
    }
}

/// The changes of the other wanted keys. If they cannot be unpacked, those are `pulled` too.
fn riders(
    advance: &Advance,
    asked: &Asked,
    epoch: Epoch,
    interest: &impl Interest,
    pulled: &mut Vec<Name>,
) -> Vec<KeyChanges> {
    let name = |notice: &Notice| {
        let Notice::Inline { source, hash } = *notice else { return None };
        let rides = interest.wants_key(source, hash, epoch)
            && !was_asked(asked, source)
            && pulled.binary_search(&(source, hash)).is_err();
        rides.then_some((source, hash))
    };
    if let Some(riders) = advance.notices.riders(|notice| name(notice).is_some()) {
        return riders;
    }
    let names: Vec<_> = advance.notices.iter().filter_map(name).collect();
    pulled.extend(names);
    Vec::new()
}

/// Waits for those of the `parts` that are `awaited`.
async fn finish(parts: &mut [Part], awaited: impl Fn(&Part) -> bool) {
    let late = parts.iter_mut().filter(|part| part.is_late() && awaited(part));
    let late: Vec<_> = late.map(|part| &mut part.changes).collect();
    join_all(late).await;
}

fn name_of(changes: &KeyChanges) -> Name {
    (changes.source, KeyHash::of(changes.source, &changes.key))
}

impl Part {
    fn known(epoch: Epoch, changes: Vec<KeyChanges>) -> Self {
        Self { epoch, pulled: Vec::new(), changes: MaybeDone::Done(Some(changes)) }
    }

    fn pull(shards: &Shards, (frame, at): (&Arc<Frame>, usize), pulled: Vec<Name>) -> Self {
        let (shards, held, keys) = (shards.clone(), frame.clone(), pulled.clone());
        let pull = async move { shards.advance_changes(&held.advances[at], &keys).await.ok() };
        Self { epoch: frame.epoch, pulled, changes: maybe_done(pull.boxed()) }
    }

    fn is_late(&self) -> bool {
        matches!(self.changes, MaybeDone::Future(_))
    }

    /// Takes out the changes of these keys, which have to wait for others of theirs.
    fn split_off(&mut self, late: &FxHashSet<Name>) -> Option<Part> {
        let MaybeDone::Done(Some(changes)) = &mut self.changes else { return None };
        let is_late = |it: &mut KeyChanges| !late.is_empty() && late.contains(&name_of(it));
        let waiting: Vec<_> = changes.extract_if(.., is_late).collect();
        (!waiting.is_empty()).then(|| Part::known(self.epoch, waiting))
    }

    fn add_to(self, all: &mut Changes, is_wanted: impl Fn(&Name) -> bool) {
        let MaybeDone::Done(Some(changes)) = self.changes else {
            return all.lost_keys.extend(self.pulled.into_iter().filter(is_wanted));
        };
        for changes in changes {
            let name = name_of(&changes);
            if is_wanted(&name) {
                all.add(name.1, self.epoch, changes);
            }
        }
    }
}

async fn finish_late(late: FxHashSet<Name>, mut parts: Vec<Part>, patience: Duration) -> Changes {
    _ = timeout(patience, finish(&mut parts, |_| true)).await;
    let mut all = Changes::default();
    parts.into_iter().for_each(|part| part.add_to(&mut all, |name| late.contains(name)));
    all
}
