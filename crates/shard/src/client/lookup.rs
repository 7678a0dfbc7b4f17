//! Lookups that are exact at one epoch, for every kind.
//!
//! A table or summary is read at the epoch by the key's shard. A scattered source is read at the
//! epoch by every shard, and the windows are merged. An index answers at its own label, and the
//! window is rolled from there to the epoch, in either direction, with the changes in between. So
//! is a mirror's, which is asked first if there is one. An index that takes a large write in steps also says
//! which spans it is still owed, and the window gets their changes first.
//!
//! Invariant: at every step, a window holds exactly the entries of its range up to its boundary.
//! Rolling may leave it short, and it is then extended from that boundary. It takes only the changes up to there, and
//! ends the window early rather than take very many, so a write to a large key costs a reader only what it reads.

mod far;

use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tributary_epoch::{Cluster, Epoch, ShardId, Span};
use tributary_schema::{
    Change, Definition, Entry, Input, KeyHash, Source, SourceId, SourceKind, Window,
};
use tributary_store::Store;
use tributary_store::disk_reads;
use tributary_value::key;

use super::changes::{Mention, mentions};
use super::epochs::{moment, reach, touches};
use super::gather::ask_gatherers;
use super::mirror::{Hold, Mirrors, Probed, Prober};
use super::{Fetcher, ReadClass, ReadError, Trail};
use crate::machine::{BucketId, Sheet};
use crate::messages::{Answer, Question};
use crate::{Debt, KeyRange, Labelled, Target};

/// An index replica that is more epochs behind than this would cost too much to roll forward.
const MAX_ROLL: u64 = 4096;
/// A longer window is read in pieces, so that no one call holds a thread or a link for long.
const MAX_ENTRIES: usize = 4096;

/// Reads keys of sources at an epoch, from mirrors and replicas.
pub(super) struct Lookups {
    pub fetcher: Arc<Fetcher>,
    pub mirrors: Arc<Mirrors>,
    /// Only so that it can get ready for the keys.
    pub(super) store: Arc<dyn Store>,
    flights: far::Flights,
}

impl Lookups {
    pub fn new(fetcher: Arc<Fetcher>, mirrors: Arc<Mirrors>, store: Arc<dyn Store>) -> Self {
        Self { fetcher, mirrors, store, flights: far::Flights::default() }
    }

    fn of<'a>(&'a self, source: &'a Source, epoch: Epoch, class: ReadClass) -> Lookup<'a> {
        let (target, definition) = (Target::Source(source.id), &source.definition);
        Lookup { lookups: self, target, definition, epoch, class, may_call: true, holds: None }
    }

    /// See [`Shards::lookup`](super::Shards::lookup).
    pub async fn lookup(
        &self,
        source: &Source,
        epoch: Epoch,
        ranges: &[KeyRange],
        class: ReadClass,
    ) -> Result<Vec<Window>, ReadError> {
        self.of(source, epoch, class).run(ranges).await
    }

    /// See [`Shards::lookup_and_hold`](super::Shards::lookup_and_hold).
    pub async fn lookup_and_hold(
        &self,
        source: &Source,
        epoch: Epoch,
        ranges: &[KeyRange],
    ) -> Result<(Vec<Window>, Vec<Hold>), ReadError> {
        let holds = Mutex::default();
        let lookup = Lookup { holds: Some(&holds), ..self.of(source, epoch, ReadClass::Fill) };
        let windows = lookup.run(ranges).await?;
        Ok((windows, holds.into_inner()))
    }

    /// See [`Shards::lookup_at_once`](super::Shards::lookup_at_once).
    pub fn lookup_at_once(
        &self,
        source: &Source,
        epoch: Epoch,
        ranges: &[KeyRange],
        class: ReadClass,
    ) -> Option<Vec<Window>> {
        let lookup = Lookup { may_call: false, ..self.of(source, epoch, class) };
        lookup.run(ranges).now_or_never()?.ok()
    }

    /// See [`Shards::lookup_table`](super::Shards::lookup_table).
    pub async fn lookup_table(
        &self,
        definition: &Arc<Definition>,
        epoch: Epoch,
        ranges: &[KeyRange],
    ) -> Result<Vec<Window>, ReadError> {
        let (target, class) = (Target::Table(definition.clone()), ReadClass::Uncached);
        Lookup { lookups: self, target, definition, epoch, class, may_call: true, holds: None }
            .run(ranges)
            .await
    }

    /// Asks every shard, and merges their windows of a scattered source. It keeps up to `most` entries.
    pub(super) async fn scatter(
        &self,
        source: &Source,
        epoch: Epoch,
        (range, most): (KeyRange, usize),
        class: ReadClass,
    ) -> Result<Window, ReadError> {
        let kept = KeyRange { limit: most, ..range.clone() };
        let mut window = self.of(source, epoch, class).scatter(&[range]).await?.remove(0);
        fit(&mut window, &kept);
        Ok(window)
    }
}

struct Lookup<'a> {
    lookups: &'a Lookups,
    target: Target,
    definition: &'a Definition,
    epoch: Epoch,
    class: ReadClass,
    /// Otherwise it fails where it would have to ask another node.
    may_call: bool,
    /// If the caller wants a hold on each key that is fetched.
    holds: Option<&'a Mutex<Vec<Hold>>>,
}

/// A range's shard, and its position among the ranges.
type Home = (ShardId, usize);
/// A window's position, and the label from which it has to be rolled.
type Stale = (usize, Epoch);

/// One shard's changes to one key, between an index's label and the epoch.
struct Roll {
    slot: usize,
    backward: bool,
    trail: Trail,
}

impl Lookup<'_> {
    fn cluster(&self) -> &Cluster {
        &self.lookups.fetcher.cluster
    }

    async fn fetch(&self, questions: Vec<(ShardId, Question)>) -> Result<Vec<Answer>, ReadError> {
        let fetcher = &self.lookups.fetcher;
        if self.may_call {
            return fetcher.fetch(questions, self.class).await;
        }
        let answer =
            |(shard, question): &(_, _)| fetcher.service.answer(*shard, question, self.class);
        questions.iter().map(answer).collect::<Result<_, _>>().map_err(|_| ReadError::Unavailable)
    }

    async fn run(self, ranges: &[KeyRange]) -> Result<Vec<Window>, ReadError> {
        reach(self.cluster(), self.epoch).await?;
        let (mut windows, mut least) = (self.read(ranges).await?, 1);
        loop {
            let (slots, mut rests): (Vec<_>, Vec<_>) = (windows.iter_mut().zip(ranges).enumerate())
                .filter_map(|(slot, (window, range))| Some((slot, fit(window, range)?)))
                .unzip();
            if slots.is_empty() {
                assert_eq!(windows.len(), ranges.len(), "callers pair windows with ranges");
                return Ok(windows);
            }
            if least == MAX_ENTRIES
                || slots.iter().any(|slot| windows[*slot].entries.len() >= MAX_ENTRIES)
            {
                tokio::task::yield_now().await;
            }
            // A large delete may undo read after read, so they grow.
            rests.iter_mut().for_each(|rest| rest.limit = rest.limit.max(least));
            least = MAX_ENTRIES.min(4 * least);
            for (slot, more) in slots.into_iter().zip(Box::pin(self.read(&rests)).await?) {
                windows[slot].entries.extend(more.entries);
                windows[slot].boundary = more.boundary;
            }
        }
    }

    /// Exact windows, which may be shorter or longer than their limits.
    async fn read(&self, ranges: &[KeyRange]) -> Result<Vec<Window>, ReadError> {
        match self.definition.kind {
            SourceKind::Scattered if matches!(self.target, Target::Source(_)) => {
                self.read_far(ranges).boxed().await
            }
            SourceKind::Scattered => self.scatter(ranges).boxed().await,
            SourceKind::Table if self.definition.key.is_empty() => {
                self.scatter(ranges).boxed().await
            }
            SourceKind::Table | SourceKind::Summary | SourceKind::Index => {
                self.read_keys(ranges).await
            }
        }
    }

    fn question(&self, shard: ShardId, mut ranges: Vec<KeyRange>) -> Result<Question, ReadError> {
        ranges.iter_mut().for_each(|range| range.limit = range.limit.min(MAX_ENTRIES));
        Ok(match self.index(shard)? {
            Some((source, floor)) => Question::Index { source, floor, ranges },
            None => {
                let moment = moment(self.cluster(), shard, self.epoch)?;
                Question::Lookup { target: self.target.clone(), moment, ranges }
            }
        })
    }

    /// If an index is being read: which, and the oldest label that will do.
    fn index(&self, shard: ShardId) -> Result<Option<(SourceId, Epoch)>, ReadError> {
        let (&Target::Source(source), SourceKind::Index) = (&self.target, self.definition.kind)
        else {
            return Ok(None);
        };
        let schema = self.cluster().schema();
        let built = schema.sources.get(&source).and_then(|state| state.backfilled);
        // A replica that has lost touch with its leader may be too old to roll at all.
        let retained = self.cluster().horizon(shard).epoch;
        let recent = Epoch(self.epoch.0.saturating_sub(MAX_ROLL)).max(retained);
        Ok(Some((source, built.ok_or(ReadError::Gone)?.max(recent))))
    }

    /// Asks this node's mirror first, if the source has one.
    async fn read_keys(&self, ranges: &[KeyRange]) -> Result<Vec<Window>, ReadError> {
        let (Target::Source(source), Lookups { fetcher, mirrors, .. }) =
            (&self.target, self.lookups)
        else {
            return self.route(ranges).await;
        };
        if ranges.len() > 1 && self.class != ReadClass::Uncached {
            mirrors.note_demand(*source, ranges.len() as u64);
        }
        let Some(mirror) = mirrors.of(*source) else { return self.route(ranges).await };
        if (self.class == ReadClass::Fill || !self.may_call)
            && mirror.is_catching_up_with(self.epoch)
        {
            if !self.may_call {
                return Err(ReadError::Unavailable);
            }
            Box::pin(mirrors.let_catch_up(&mirror, self.epoch)).await;
        }
        let mut probed = Prober { fetcher, mirrors }.probe(&mirror, self.epoch, ranges, self.class);
        self.bring_to_epoch(*source, ranges, &mut probed).await?;
        if !probed.open.is_empty() {
            let found = Box::pin(self.route(&pick(ranges, &probed.open))).await?;
            put_back(&mut probed.windows, &probed.open, found);
        }
        Ok(probed.windows)
    }

    /// Rolls the windows that are of another epoch. If it cannot, they are open again.
    async fn bring_to_epoch(
        &self,
        source: SourceId,
        ranges: &[KeyRange],
        Probed { windows, elsewhen, open }: &mut Probed,
    ) -> Result<(), ReadError> {
        let mut stale = std::mem::take(elsewhen);
        let is_any_elsewhen = !stale.is_empty();
        stale.retain(|(slot, label)| self.may_differ(source, &ranges[*slot], *label));
        if is_any_elsewhen {
            self.check_heard(source)?;
        }
        if !stale.is_empty() && Box::pin(self.roll(&stale, ranges, windows)).await.is_err() {
            open.extend(stale.iter().map(|(slot, _)| *slot));
        }
        Ok(())
    }

    /// The frames after a source was dropped are silent about it, whatever changed. This proves that
    /// no frame so far is one of those, since the schema is always at least as new.
    fn check_heard(&self, source: SourceId) -> Result<(), ReadError> {
        self.cluster().schema().sources.contains_key(&source).then_some(()).ok_or(ReadError::Gone)
    }

    /// Whether a key may have changed between `label` and the epoch. Nearly always, it has not.
    fn may_differ(&self, source: SourceId, range: &KeyRange, label: Epoch) -> bool {
        let (after, through) = (label.min(self.epoch), label.max(self.epoch));
        !self.cluster().is_untouched(source, KeyHash::of(source, &range.key), after, through)
    }

    /// Asks this node's replicas, and then looks further for the keys that they could not give.
    async fn route(&self, ranges: &[KeyRange]) -> Result<Vec<Window>, ReadError> {
        let homes = self.homes(ranges);
        let Some(&(first, _)) = homes.first() else { return Ok(Vec::new()) };
        let (index, mut sheet) = (self.index(first)?, Sheet::new(ranges, MAX_ENTRIES));
        let (mut elsewhere, mut stale) = (SmallVec::<[usize; 8]>::new(), Vec::new());
        let reads_before = disk_reads();
        for group in homes.chunk_by(same_shard) {
            match self.read_here(group, index, &mut sheet) {
                Some(label) => self.note_stale(group, label, ranges, &mut stale),
                None => elsewhere.extend(group.iter().map(|(_, slot)| *slot)),
            }
        }
        let mut windows = sheet.windows;
        if !elsewhere.is_empty() {
            if disk_reads() > reads_before {
                // The disk has been told what to fetch, and asking again at once would be too soon.
                tokio::task::yield_now().await;
            }
            let found = Box::pin(self.read_far(&pick(ranges, &elsewhere))).await?;
            put_back(&mut windows, &elsewhere, found);
        }
        if !stale.is_empty() {
            Box::pin(self.roll(&stale, ranges, &mut windows)).await?;
        }
        Ok(windows)
    }

    /// Returns the epoch at which the group's windows are exact, if a replica here could fill them in.
    fn read_here(
        &self,
        group: &[Home],
        index: Option<(SourceId, Epoch)>,
        sheet: &mut Sheet,
    ) -> Option<Epoch> {
        let (shard, slots) = (group[0].0, group.iter().map(|(_, slot)| *slot));
        self.lookups.fetcher.service.look_up(shard, self.class, group.len(), |reader| match index {
            Some((source, floor)) => {
                reader.fill_in_index(source, sheet, slots).ok().filter(|label| *label >= floor)
            }
            None => {
                let moment = moment(self.cluster(), shard, self.epoch).ok()?;
                reader.fill_in(&self.target, &moment, sheet, slots).ok().map(|()| self.epoch)
            }
        })
    }

    /// Asks each key's own shard, at whichever replica answers.
    async fn ask_shards(&self, ranges: &[KeyRange]) -> Result<Vec<Window>, ReadError> {
        let (mut windows, mut stale) = (vec![Window::default(); ranges.len()], Vec::new());
        let homes = self.homes(ranges);
        let groups: SmallVec<[_; 4]> = homes.chunk_by(same_shard).collect();
        let (mut questions, mut repayments) = (Vec::with_capacity(groups.len()), Vec::new());
        for group in &groups {
            let ranges = group.iter().map(|&(_, slot)| ranges[slot].clone()).collect();
            questions.push((group[0].0, self.question(group[0].0, ranges)?));
        }
        for (group, answer) in groups.iter().zip(self.fetch(questions).await?) {
            let Labelled { label, windows: found, owed } =
                answer.into_windows(group.len(), self.epoch)?;
            group.iter().zip(found).for_each(|(&(_, slot), window)| windows[slot] = window);
            self.note_stale(group, label, ranges, &mut stale);
            self.plan_repayment(group, (label, owed), ranges, &mut repayments).await?;
        }
        if !repayments.is_empty() {
            let repaid = Box::pin(self.make_rolls(repayments, ranges, &mut windows)).await;
            repaid.map_err(|error| match error {
                ReadError::Unavailable | ReadError::TooOld => ReadError::Owed,
                other => other,
            })?;
        }
        if !stale.is_empty() {
            Box::pin(self.roll(&stale, ranges, &mut windows)).await?;
        }
        Ok(windows)
    }

    /// Notes what an index has passed over, on its way to `label`, that may have changed a group's keys.
    async fn plan_repayment(
        &self,
        group: &[Home],
        (label, owed): (Epoch, Vec<Debt>),
        ranges: &[KeyRange],
        rolls: &mut Vec<Roll>,
    ) -> Result<(), ReadError> {
        let (&Target::Source(source), false) = (&self.target, owed.is_empty()) else {
            return Ok(());
        };
        reach(self.cluster(), label).await?;
        self.check_heard(source)?;
        for Debt { epoch, span, .. } in owed {
            let is_owed = |slot: &usize| {
                let (hash, before) = (KeyHash::of(source, &ranges[*slot].key), Epoch(epoch.0 - 1));
                !self.cluster().is_untouched(source, hash, before, label)
            };
            for slot in group.iter().map(|(_, slot)| *slot).filter(is_owed) {
                if self.cluster().is_stopped(span.shard) {
                    return Err(ReadError::Owed);
                }
                rolls.push(Roll {
                    slot,
                    backward: false,
                    trail: Trail { span: span.clone(), inline: None },
                });
            }
        }
        Ok(())
    }

    fn note_stale(
        &self,
        group: &[Home],
        label: Epoch,
        ranges: &[KeyRange],
        stale: &mut Vec<Stale>,
    ) {
        let (&Target::Source(source), false) = (&self.target, label == self.epoch) else { return };
        let slots = group.iter().map(|(_, slot)| *slot);
        let differing = slots.filter(|slot| self.may_differ(source, &ranges[*slot], label));
        stale.extend(differing.map(|slot| (slot, label)));
    }

    /// Sorted, so that each shard's form one *group*. The store gets ready for them meanwhile.
    fn homes(&self, ranges: &[KeyRange]) -> SmallVec<[Home; 4]> {
        let space = match (self.definition.kind, self.definition.base, &self.target) {
            (SourceKind::Table, Input::Table { table, .. }, _) => table.0,
            (.., Target::Source(source)) => source.0,
            (.., Target::Table(_)) => 0,
        };
        let bucket = |range: &KeyRange| BucketId::new(space, key::shard_hash_encoded(&range.key)).0;
        let buckets: SmallVec<[u64; 4]> = ranges.iter().map(bucket).collect();
        if buckets.len() > 1 {
            self.lookups.store.for_lookups().prefetch(&buckets);
        }
        let membership = self.cluster().membership();
        let home = |bucket: &u64| membership.shard_of(BucketId(*bucket).hash());
        let mut homes: SmallVec<_> = buckets.iter().map(home).zip(0..).collect();
        homes.sort_unstable_by_key(|(shard, _)| *shard);
        homes
    }

    async fn gather(
        &self,
        source: SourceId,
        ranges: &[KeyRange],
    ) -> Result<Vec<Window>, ReadError> {
        let ([range], true) = (ranges, self.may_call) else { return self.scatter(ranges).await };
        let asking = ask_gatherers(&self.lookups.fetcher, source, self.epoch, range, self.class);
        if let Some((label, window)) = asking.await? {
            let mut windows = vec![window];
            if self.roll(&[(0, label)], ranges, &mut windows).await.is_ok() {
                return Ok(windows);
            }
        }
        self.scatter(ranges).await
    }

    async fn scatter(&self, ranges: &[KeyRange]) -> Result<Vec<Window>, ReadError> {
        let mut questions = Vec::new();
        for shard in self.cluster().membership().shards() {
            questions.push((shard.id, self.question(shard.id, ranges.to_vec())?));
        }
        let mut windows = vec![Window::default(); ranges.len()];
        for answer in self.fetch(questions).await? {
            for (window, part) in
                windows.iter_mut().zip(answer.into_windows(ranges.len(), self.epoch)?.windows)
            {
                window.entries.extend(part.entries);
                window.boundary = window.boundary.take().into_iter().chain(part.boundary).min();
            }
        }
        windows.iter_mut().for_each(|window| merge(window, self.definition));
        Ok(windows)
    }

    /// Notes what the timeline says of `key` between `label` and the epoch.
    async fn plan_roll(
        &self,
        slot: usize,
        (key, window): (&[u8], &Window),
        label: Epoch,
        rolls: &mut Vec<Roll>,
    ) -> Result<(), ReadError> {
        let (Target::Source(source), false) = (&self.target, label == self.epoch) else {
            return Ok(());
        };
        reach(self.cluster(), label).await?;
        self.check_heard(*source)?;
        let hash = KeyHash::of(*source, key);
        let (after, through) = (label.min(self.epoch), label.max(self.epoch));
        let (first, mut positions) = (rolls.len(), FxHashMap::default());
        let backward = label > self.epoch;
        for frame in touches(self.cluster(), *source, hash, after, through).await? {
            let sweeps = frame.digest.sweeps_of(*source).iter().filter(|it| it.may_name(hash));
            for Mention { span, body, .. } in
                mentions(frame.digest.column(*source).of(hash), sweeps)
            {
                let span = &frame.spans[span];
                let at = *positions.entry(span.shard).or_insert(rolls.len());
                if at == rolls.len() {
                    rolls.push(Roll { slot, backward, trail: Trail::before(span) });
                }
                rolls[at].trail.extend(span, body, window.boundary.as_deref());
            }
        }
        if backward {
            rolls[first..].reverse();
        }
        Ok(())
    }

    /// Two shards change the same entry only by adding to a tally, or if one was split from the
    /// other in between. So it is enough to take them in the order of their first changes.
    async fn roll(
        &self,
        stale: &[Stale],
        ranges: &[KeyRange],
        windows: &mut [Window],
    ) -> Result<(), ReadError> {
        let mut rolls = Vec::new();
        for &(slot, label) in stale {
            self.plan_roll(slot, (&ranges[slot].key, &windows[slot]), label, &mut rolls).await?;
        }
        self.make_rolls(rolls, ranges, windows).await
    }

    /// Pulls what did not ride along, and applies each roll in turn.
    async fn make_rolls(
        &self,
        rolls: Vec<Roll>,
        ranges: &[KeyRange],
        windows: &mut [Window],
    ) -> Result<(), ReadError> {
        let Target::Source(source) = self.target else { return Ok(()) };
        // The keys of one lookup are mostly behind by the same span, and then make one question.
        let (mut pulls, mut asked) = (Vec::<(&Span, Vec<KeyRange>)>::new(), Vec::new());
        for Roll { slot, trail, .. } in rolls.iter().filter(|roll| roll.trail.inline.is_none()) {
            let known = pulls.iter().rposition(|(span, _)| span.shard == trail.span.shard);
            let at = known.filter(|at| *pulls[*at].0 == trail.span).unwrap_or(pulls.len());
            pulls.extend((at == pulls.len()).then_some((&trail.span, Vec::new())));
            pulls[at].1.push(places(&ranges[*slot], &windows[*slot]));
            asked.push(at);
        }
        let question = |(span, ranges): (&Span, _)| {
            (span.shard, Question::Places { span: span.clone(), source, ranges })
        };
        let questions = Vec::from_iter(pulls.into_iter().map(question));
        let answers = self.fetch(questions).await?.into_iter();
        let mut answers = Vec::from_iter(answers.map(|answer| match answer {
            Answer::Places(each) => each.into_iter(),
            _ => Default::default(),
        }));
        let mut pulled = asked.into_iter().map(|at| answers[at].next());
        for Roll { slot, backward, trail } in rolls {
            let (window, range) = (&mut windows[slot], &ranges[slot]);
            let changes = match trail.inline {
                Some(inline) => {
                    let ours = inline.into_iter().filter(|it| *it.key == *range.key);
                    ours.flat_map(|it| it.changes).collect()
                }
                None => {
                    let pulled = pulled.next().flatten().ok_or(ReadError::Unavailable)?;
                    pulled.boundary.into_iter().for_each(|end| window.end_at(end));
                    pulled.changes
                }
            };
            apply(window, range, self.definition, changes, backward);
        }
        Ok(())
    }
}

fn pick(ranges: &[KeyRange], slots: &[usize]) -> SmallVec<[KeyRange; 1]> {
    slots.iter().map(|slot| ranges[*slot].clone()).collect()
}

/// For the windows that were found for what was [picked](pick).
fn put_back(windows: &mut [Window], slots: &[usize], found: Vec<Window>) {
    slots.iter().zip(found).for_each(|(slot, window)| windows[*slot] = window);
}

fn same_shard(a: &Home, b: &Home) -> bool {
    a.0 == b.0
}

impl Answer {
    /// Only an index's have another label than the `epoch` that was asked for.
    fn into_windows(self, count: usize, epoch: Epoch) -> Result<Labelled, ReadError> {
        match self {
            Answer::Lookup(windows) if windows.len() == count => {
                Ok(Labelled { label: epoch, windows, owed: Vec::new() })
            }
            Answer::Index(labelled) if labelled.windows.len() == count => Ok(labelled),
            _ => Err(ReadError::Unavailable),
        }
    }
}

/// Cuts a window down to its limit, or returns the range that it still lacks.
fn fit(window: &mut Window, range: &KeyRange) -> Option<KeyRange> {
    if window.entries.len() > range.limit {
        window.entries.truncate(range.limit);
        let last = window.entries.last().map(|entry| &entry.place).or(range.after.as_ref());
        window.boundary = Some(last.cloned().unwrap_or_default());
    }
    let limit = range.limit - window.entries.len();
    let after = window.boundary.as_ref().filter(|_| limit > 0)?;
    if range.through.as_ref().is_some_and(|through| through <= after) {
        window.boundary = None;
        return None;
    }
    Some(KeyRange { after: Some(after.clone()), limit, ..range.clone() })
}

/// Makes one window of the entries of several, given the least of their boundaries.
fn merge(window: &mut Window, definition: &Definition) {
    let Window { entries, boundary } = window;
    entries.retain(|entry| boundary.as_ref().is_none_or(|boundary| entry.place <= *boundary));
    entries.sort_by(|a, b| a.place.cmp(&b.place));
    // Only a tally has the same place on several shards.
    entries.dedup_by(|Entry { place, row }, sum| {
        if *place != sum.place {
            return false;
        }
        let share =
            Change { place: place.clone().into(), old: None, new: Some(row.clone().into()) };
        sum.row = definition.apply(Some(&sum.row), &share).expect("adding rows leaves some").into();
        true
    });
}

/// The places whose changes a window of `range` needs. The limit allows for each of its entries to be replaced.
fn places(range: &KeyRange, window: &Window) -> KeyRange {
    let through = window.boundary.iter().chain(&range.through).min().cloned();
    let limit = 2 * (window.entries.len() + range.limit.min(MAX_ENTRIES));
    KeyRange { through, limit, ..range.clone() }
}

/// Applies or undoes those of `found` that fall within the window.
fn apply(
    window: &mut Window,
    range: &KeyRange,
    definition: &Definition,
    found: Vec<Change>,
    backward: bool,
) {
    let changes = found.into_iter().filter(|change| {
        window.covers(&change.place)
            && range.after.as_ref().is_none_or(|after| *change.place > **after)
            && range.through.as_ref().is_none_or(|through| *change.place <= **through)
    });
    let mut changes: Vec<_> = match backward {
        true => changes.rev().map(|change| change.inverse()).collect(),
        false => changes.collect(),
    };
    // Each is made at the window's end, or a bulk write would take quadratic time. The sort is stable.
    changes.sort_by(|a, b| a.place.cmp(&b.place));
    let Some(first) = changes.first() else { return };
    let untouched = window.entries.partition_point(|entry| *entry.place < *first.place);
    let mut rest = Vec::from_iter(window.entries.drain(untouched..)).into_iter().peekable();
    for change in &changes {
        let reached = || rest.next_if(|entry| *entry.place <= *change.place);
        window.entries.extend(std::iter::from_fn(reached));
        window.apply(definition, change);
    }
    window.entries.extend(rest);
}
