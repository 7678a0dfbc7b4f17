//! Gathers what a run of epochs changed of the keys that this node depends on.
//!
//! Notices and rosters say which keys changed, so a key that nothing here reads costs one probe, and
//! is never pulled. A pull that is late [goes on by itself](super::pulls), so that a step need not wait.
//!
//! Invariant: of one key, either all the changes are gathered, in order, or all of them are late.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, MaybeDone, join_all, maybe_done};
use rustc_hash::FxHashSet;
use tokio::time::{Instant, timeout, timeout_at};
use tributary_epoch::{Body, Column, Epoch, Frame, Notice, Sweep};
use tributary_schema::{KeyHash, SourceId};
use tributary_shard::{KeyChanges, Selection, Shards, Sieve};

use super::changes::{Changes, Name};
use crate::config::Thresholds;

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

/// Some of one epoch's changes.
struct Part {
    epoch: Epoch,
    /// Those that are pulled, which are lost if that fails.
    pulled: Vec<Name>,
    changes: MaybeDone<BoxFuture<'static, Option<Vec<KeyChanges>>>>,
}

/// For each span and source of which a frame names no keys: the wanted ones that changed and some others, if that could be learned.
type Asked = BTreeMap<(usize, SourceId), Option<Vec<KeyHash>>>;

pub async fn gather(
    shards: &Shards,
    frames: &[Arc<Frame>],
    interest: &impl Interest,
    Thresholds { pull_patience, longest_debt, sieve_bytes, .. }: Thresholds,
) -> (Changes, Option<Late>) {
    let made = OnceLock::new();
    let sieve = || made.get_or_init(|| interest.sieve(sieve_bytes)).clone();
    let asking = Vec::from_iter(
        frames.iter().map(|it| ask_keys(shards, it, interest, &sieve, longest_debt)),
    );
    let (mut gathered, mut parts) = (Changes::default(), Vec::new());
    for (asked, frame) in join_all(asking).await.into_iter().zip(frames) {
        let unknown = asked.iter().filter(|(_, hashes)| hashes.is_none());
        gathered.lost_sources.extend(unknown.map(|((_, source), _)| *source));
        add_parts(shards, frame, &wanted(frame, &asked, interest).await, &mut parts);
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

/// Asks the shard about the sources whose sweeps have no roster. Each is asked by
/// itself, since there is no answer for one that has lapsed. The step waits for this, and readers
/// fill their keys meanwhile, since to give up is to evict every result of the source. The `sieve` keeps
/// the answer short.
async fn ask_keys(
    shards: &Shards,
    frame: &Frame,
    interest: &impl Interest,
    sieve: &(impl Fn() -> Sieve + Sync),
    patience: Duration,
) -> Asked {
    let unlisted = frame.digest.unlisted().filter(|it| interest.wants_source(it.source));
    let unlisted = BTreeSet::from_iter(unlisted.map(|it| (it.span, it.source)));
    let ask = async |(span, source): (usize, SourceId)| {
        let hashes =
            timeout(patience, shards.changed_keys(&frame.spans[span], source, sieve())).await;
        ((span, source), hashes.ok().and_then(Result::ok))
    };
    let asking: Vec<_> = unlisted.into_iter().map(ask).collect();
    join_all(asking).await.into_iter().collect()
}

/// A notice for each wanted key that a frame changed, by span and then in the order in which they apply.
async fn wanted<'a>(frame: &'a Frame, asked: &Asked, interest: &impl Interest) -> Vec<Notice<'a>> {
    // The shard's answer about a source covers the whole span, so it replaces all else that is said.
    let was_asked = |span, source| !asked.is_empty() && asked.contains_key(&(span, source));
    let is_wanted = |it: &Notice| interest.wants_key(it.source, it.hash, frame.epoch);
    let mut wanted = Vec::new();
    for column in frame.digest.columns().filter(|it| interest.wants_source(it.source)) {
        wanted.extend(column.iter().filter(|it| is_wanted(it) && !was_asked(it.span, it.source)));
    }
    for &Sweep { source, span, ref roster } in frame.digest.sweeps() {
        if let Some(roster) = roster
            && interest.wants_source(source)
            && !was_asked(span, source)
        {
            sift((span, source), roster.hashes(), is_wanted, &mut wanted).await;
        }
    }
    for (swept, hashes) in asked {
        sift(*swept, hashes.as_deref().unwrap_or_default(), is_wanted, &mut wanted).await;
    }
    wanted.sort_by_key(|notice| notice.span);
    wanted
}

async fn sift(
    (span, source): (usize, SourceId),
    hashes: &[KeyHash],
    is_wanted: impl Fn(&Notice) -> bool,
    wanted: &mut Vec<Notice<'_>>,
) {
    for turn in hashes.chunks(TURN) {
        let notices = turn.iter().map(|&hash| Notice { source, hash, span, body: None });
        wanted.extend(notices.filter(&is_wanted));
        if turn.len() == TURN {
            tokio::task::yield_now().await;
        }
    }
}

/// Opens the bodies of the `wanted` notices, and makes one pull for the others of each span.
fn add_parts(shards: &Shards, frame: &Frame, wanted: &[Notice], parts: &mut Vec<Part>) {
    let mut riders = Vec::new();
    for notices in wanted.chunk_by(|a, b| a.span == b.span) {
        riders.extend(notices.iter().filter_map(|it| it.body).map(Body::open));
        let bare = notices.iter().filter(|it| it.body.is_none());
        let mut pulled = Vec::from_iter(bare.map(|it| (it.source, it.hash)));
        if !pulled.is_empty() {
            pulled.sort_unstable();
            pulled.dedup();
            parts.push(Part::known(frame.epoch, std::mem::take(&mut riders)));
            parts.push(Part::pull(shards, (frame, notices[0].span), pulled));
        }
    }
    parts.extend((!riders.is_empty()).then(|| Part::known(frame.epoch, riders)));
}

/// The epochs in which any of these keys is named with a change that does not ride along.
pub fn pulls_of(frames: &[Arc<Frame>], hashes: &FxHashSet<KeyHash>) -> BTreeSet<(KeyHash, Epoch)> {
    let mut pulls = BTreeSet::new();
    for frame in frames.iter().take_while(|_| !hashes.is_empty()) {
        let notices = frame.digest.columns().flat_map(Column::iter);
        let bare = notices.filter(|it| it.body.is_none() && hashes.contains(&it.hash));
        pulls.extend(bare.map(|it| (it.hash, frame.epoch)));
        for roster in frame.digest.sweeps().iter().flat_map(|sweep| &sweep.roster) {
            let listed = hashes.iter().filter(|hash| roster.contains(**hash));
            pulls.extend(listed.map(|hash| (*hash, frame.epoch)));
        }
    }
    pulls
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

    fn pull(shards: &Shards, (frame, at): (&Frame, usize), pulled: Vec<Name>) -> Self {
        let (shards, span) = (shards.clone(), frame.spans[at].clone());
        let keys = Selection::Named { hashes: pulled.clone(), sources: Vec::new() };
        let pull = async move { shards.changes(&span, keys).await.ok() };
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
