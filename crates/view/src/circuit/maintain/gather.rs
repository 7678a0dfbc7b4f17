//! Gathers what a run of epochs changed of the keys that this node depends on.
//!
//! Notices and rosters say which keys changed, so a key that nothing here reads costs one probe, and
//! is never pulled. A pull that is late [goes on by itself](super::pulls), so that a step need not wait.
//!
//! Invariant: of one key, either all the changes are gathered, in order, or all of them are late.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, MaybeDone, join_all, maybe_done};
use rustc_hash::FxHashSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tributary_epoch::{Body, Column, Epoch, Frame, Notice, Span, Sweep};
use tributary_schema::{KeyHash, SourceId};
use tributary_shard::{Abridged, KeyChanges, Selection, Shards, Sieve};

use super::changes::{Changes, Name};
use super::salvage::{Keys, changed_among};
use crate::config::Thresholds;

/// How long a step waits for the changes of a key with a crowd, all of whose members would miss meanwhile.
const CROWD_PATIENCE: Duration = Duration::from_millis(200);
/// As shares of the patience for a write's keys: when a step begins to salvage some, and when it goes on with only
/// those. That is after 1 s and 2.4 s, and writes stop waiting for it at 2.9 s.
const SALVAGING: Range<f32> = 0.25..0.6;
/// Other tasks get to run after this many of a roster's keys.
const TURN: usize = 4096;

pub trait Interest: Sync {
    fn wants_key(&self, source: SourceId, hash: KeyHash, epoch: Epoch) -> bool;
    fn wants_source(&self, source: SourceId) -> bool;
    fn has_crowd(&self, hash: KeyHash) -> bool;
    /// One that every wanted key passes.
    fn sieve(&self, most_bytes: usize) -> Sieve;
    /// Those that are worth [salvaging](super::salvage).
    fn keys_in_demand(&self) -> Keys {
        Keys::default()
    }
}

/// The changes of the keys that were late.
pub type Late = BoxFuture<'static, Changes>;

/// Some of one epoch's changes.
struct Part {
    epoch: Epoch,
    /// Those that are pulled, which are lost if that fails.
    pulled: Vec<Name>,
    changes: MaybeDone<BoxFuture<'static, Option<Abridged>>>,
}

/// For each span and source of which a frame names no keys: the wanted ones that changed and some others, if that could be learned.
type Asked = BTreeMap<(usize, SourceId), Option<Vec<KeyHash>>>;

pub async fn gather(
    shards: &Shards,
    frames: &[Arc<Frame>],
    interest: &impl Interest,
    Thresholds { pull_patience, longest_debt, sieve_bytes, .. }: Thresholds,
) -> (Changes, Option<Late>) {
    let (asked, salvaged) = ask(shards, frames, interest, sieve_bytes, longest_debt).await;
    let (mut gathered, mut parts) = (Changes { salvaged, ..Changes::default() }, Vec::new());
    for (asked, frame) in asked.into_iter().zip(frames) {
        let unknown =
            asked.iter().filter(|(_, hashes)| hashes.is_none() || !gathered.salvaged.is_empty());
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

/// Asks the shards about the sweeps that have no roster. The step waits for this, since to give up is to make
/// every result of the source stale. A sieve keeps the answers short. If it also returns some keys, the answers
/// are about those alone.
async fn ask(
    shards: &Shards,
    frames: &[Arc<Frame>],
    interest: &impl Interest,
    sieve_bytes: usize,
    patience: Duration,
) -> (Vec<Asked>, Keys) {
    let (started, made) = (Instant::now(), &OnceLock::new());
    let all = ask_each(frames, interest, |span, source| async move {
        let sieve = made.get_or_init(|| interest.sieve(sieve_bytes)).clone();
        timeout(patience, shards.changed_keys(span, source, sieve)).await.ok()?.ok()
    });
    let some = async {
        sleep(patience.mul_f32(SALVAGING.start)).await;
        let keys = Some(interest.keys_in_demand()).filter(|keys| !keys.is_empty())?;
        let asked =
            ask_each(frames, interest, |span, it| changed_among(shards, span, it, &keys)).await;
        sleep_until(started + patience.mul_f32(SALVAGING.end)).await;
        asked.iter().flat_map(Asked::values).all(Option::is_some).then_some((asked, keys))
    };
    tokio::select! {
        biased;
        asked = all => (asked, Keys::default()),
        Some(salvaged) = some => salvaged,
    }
}

/// Each source is asked about by itself, since there is no answer for one that has lapsed.
async fn ask_each<'a, F: Future<Output = Option<Vec<KeyHash>>>>(
    frames: &'a [Arc<Frame>],
    interest: &impl Interest,
    ask: impl Fn(&'a Span, SourceId) -> F,
) -> Vec<Asked> {
    let (mut all, mut asking) = (Vec::with_capacity(frames.len()), Vec::new());
    for frame in frames {
        let unlisted = frame.digest.unlisted().filter(|it| interest.wants_source(it.source));
        let asked = Asked::from_iter(unlisted.map(|it| ((it.span, it.source), None)));
        asking.extend(asked.keys().map(|&(span, source)| ask(&frame.spans[span], source)));
        all.push(asked);
    }
    let answers = join_all(asking).await;
    all.iter_mut().flat_map(Asked::values_mut).zip(answers).for_each(|(it, answer)| *it = answer);
    all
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
pub fn pulls_of(frames: &[Arc<Frame>], names: &FxHashSet<Name>) -> BTreeSet<(Name, Epoch)> {
    let mut pulls = BTreeSet::new();
    for frame in frames.iter().take_while(|_| !names.is_empty()) {
        let notices = frame.digest.columns().flat_map(Column::iter);
        let bare = notices.filter(|it| it.body.is_none()).map(|it| (it.source, it.hash));
        pulls.extend(bare.filter(|it| names.contains(it)).map(|it| (it, frame.epoch)));
        for sweep in frame.digest.sweeps().iter().filter(|it| it.roster.is_some()) {
            let listed = names.iter().filter(|it| it.0 == sweep.source && sweep.may_name(it.1));
            pulls.extend(listed.map(|name| (*name, frame.epoch)));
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
        let all = Abridged { changes, left_out: Vec::new() };
        Self { epoch, pulled: Vec::new(), changes: MaybeDone::Done(Some(all)) }
    }

    fn pull(shards: &Shards, (frame, at): (&Frame, usize), pulled: Vec<Name>) -> Self {
        let (shards, span) = (shards.clone(), frame.spans[at].clone());
        let keys = Selection::Named { hashes: pulled.clone(), sources: Vec::new() };
        let pull = async move { shards.abridged_changes(&span, keys).await.ok() };
        Self { epoch: frame.epoch, pulled, changes: maybe_done(pull.boxed()) }
    }

    fn is_late(&self) -> bool {
        matches!(self.changes, MaybeDone::Future(_))
    }

    /// Takes out the changes of these keys, which have to wait for others of theirs.
    fn split_off(&mut self, late: &FxHashSet<Name>) -> Option<Part> {
        let MaybeDone::Done(Some(Abridged { changes, .. })) = &mut self.changes else {
            return None;
        };
        let is_late = |it: &mut KeyChanges| !late.is_empty() && late.contains(&name_of(it));
        let waiting: Vec<_> = changes.extract_if(.., is_late).collect();
        (!waiting.is_empty()).then(|| Part::known(self.epoch, waiting))
    }

    fn add_to(self, all: &mut Changes, is_wanted: impl Fn(&Name) -> bool) {
        let MaybeDone::Done(Some(Abridged { changes, left_out })) = self.changes else {
            return all.lost_keys.extend(self.pulled.into_iter().filter(is_wanted));
        };
        all.lost_keys.extend(left_out.into_iter().filter(&is_wanted));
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
