//! The sequencer's state, its frames and its log entries.
//!
//! They hold the catalog as deltas, and only a whole catalog can be converted. So the frozen catalog is followed from
//! version to version, and an entry's delta becomes the difference between two converted ones. Which of two rival deltas takes effect is
//! found by rehearsing the log on a ledger in memory.
//!
//! Stored frames may have thousands of deltas. No node applies those again, since each takes a later state when it joins. Only loading
//! the ledger does, from its checkpoint on. So each keeps just its [`outline`], and the last is followed by all the rest.
//!
//! Entries that the state already has are discarded, since their catalogs are gone. A replica that lacks them
//! takes a snapshot, which is small.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use tributary_epoch::stored::{
    Command, Counters, Doubt, Ledger, Mark, Open, Rebuilt, Request, ShardReport, Stake, State,
};
use tributary_epoch::{Epoch, Event, Frame, Schema, ShardId};
use tributary_replica::GroupId;
use tributary_replica::stored::encode_under;
use tributary_schema::{Catalog, Delta, SequenceId, SourceId};
use tributary_store::{Batch, MemoryStore, Store};
use tributary_value::Rules;

use super::{
    Births, Converter, Entries, by_name, catalog, decode, digest, each, encode, recode,
    source_edits,
};
use crate::v8::sequencer::kind;
use crate::v8::{self, sequencer as old};

pub const GROUP: GroupId = GroupId(0);

/// One version of the catalog, in both forms.
struct Version {
    old: v8::Catalog,
    new: Arc<Catalog>,
}

/// That of a sequencer which has stored nothing.
impl Default for Version {
    fn default() -> Version {
        let tables = [(v8::LOCKS, Arc::new(v8::Table::of_locks()))].into();
        Version { old: v8::Catalog { tables, ..Default::default() }, new: Arc::default() }
    }
}

impl Version {
    fn of(old: v8::Catalog) -> Result<Version> {
        match old.version {
            0 => Ok(Version::default()),
            _ => Ok(Version { new: Arc::new(catalog(&old)?), old }),
        }
    }

    /// The version that `delta` leads to, and the converted delta.
    fn after(&self, delta: &v8::Delta) -> Result<(Version, Arc<Delta>)> {
        let mut old = self.old.clone();
        delta.apply(&mut old);
        old.version = self.old.version + 1;
        let next = Version::of(old)?;
        let delta = Arc::new(Delta::between(&self.new, &next.new));
        Ok((next, delta))
    }
}

#[derive(Default)]
pub struct Sequencer {
    /// The converted state.
    records: Batch,
    checkpoint: v8::Epoch,
    /// While there is a `last_change`, `new` has only the outlines of the frames' deltas.
    current: Version,
    /// The last frame so far that changes the catalog after the checkpoint, with its suffix.
    last_change: Option<(Vec<u8>, Frame)>,
    correction: Option<(Vec<u8>, Vec<u8>)>,
    /// The versions that have been asked for in place of the current one.
    rivals: Vec<(Version, Arc<Delta>)>,
    /// Whether a leader has named its epochs, as none of format 3 did.
    is_marked: bool,
}

impl Converter for Sequencer {
    fn record(&mut self, suffix: &[u8], stored: &[u8]) -> Result<Option<Vec<u8>>> {
        let converted = match suffix.first().copied().unwrap_or_default() {
            // These sizes were running totals. The frames so far are now let go by their age alone.
            kind::COUNTERS => {
                encode(&by_name::<Counters>(&old::Counters { bytes: 0, ..decode(stored)? })?)?
            }
            kind::MARK => encode(&by_name::<Mark>(&old::Mark { bytes: 0, ..decode(stored)? })?)?,
            kind::CHECKPOINT => {
                let checkpoint: old::State = v8::grown(stored)?;
                (self.checkpoint, self.is_marked) =
                    (checkpoint.epoch, !checkpoint.lineage.is_empty());
                self.current = Version::of(checkpoint.schema.catalog.clone())?;
                encode(&state(checkpoint)?)?
            }
            kind::FRAME => self.frame(suffix, decode(stored)?)?,
            kind::TRANSACTION => {
                self.complete_frames()?;
                let mut open: old::Open = decode(stored)?;
                let stake = open.stake.take().map(|it| self.stake(it)).transpose()?;
                let prepares = each(std::mem::take(&mut open.prepares), |(shard, it)| {
                    Ok((ShardId(shard), digest::prepare(it)?))
                })?;
                encode(&Open { stake, prepares, ..by_name(&open)? })?
            }
            kind::BACKFILL => recode::<(u32, u32), (SourceId, ShardId)>(stored)?,
            kind::SEQUENCE => recode::<(u32, u64), (SequenceId, u64)>(stored)?,
            kind::SWAPS => recode::<Vec<(u64, u64)>, Vec<(u64, Epoch)>>(stored)?,
            kind::DOUBT => recode::<old::Doubt, Doubt>(stored)?,
            _ => bail!("an unknown key"),
        };
        self.records.put(GROUP.key(suffix), converted.clone());
        Ok(Some(converted))
    }

    fn correction(&mut self) -> Result<Option<(Vec<u8>, Vec<u8>)>> {
        self.complete_frames()?;
        Ok(self.correction.take())
    }

    fn entries(&mut self, log: &Entries, _: &mut Births) -> Result<Vec<Vec<u8>>> {
        // Such a log is from another time, and opening drops it. No rules have the number 0, so it is never applied.
        let Some(applied) = log.applied else { return Ok(vec![vec![0]; log.all.len()]) };
        let store = MemoryStore::new();
        store.write(&std::mem::take(&mut self.records))?;
        let mut ledger = Ledger::load(&store)?;
        log.all[applied..].iter().map(|(_, data)| self.entry(decode(data)?, &mut ledger)).collect()
    }
}

impl Sequencer {
    fn frame(&mut self, suffix: &[u8], mut frame: old::Frame) -> Result<Vec<u8>> {
        let (is_replayed, version) = (frame.epoch > self.checkpoint, self.current.old.version);
        let events = each(std::mem::take(&mut frame.events), |event| {
            self.is_marked |= matches!(event, old::Event::Mark(_));
            let old::Event::Catalog(delta) = event else { return by_name(&event) };
            let outline = outline(&delta)?;
            if is_replayed {
                delta.apply(&mut self.current.old);
                outline.apply(Arc::make_mut(&mut self.current.new));
            }
            Ok(Event::Catalog(Arc::new(outline)))
        })?;
        let frame = Frame { events, ..digest::frame(frame)? };
        let converted = encode(&frame)?;
        if self.current.old.version != version {
            self.last_change = Some((suffix.into(), frame));
        }
        Ok(converted)
    }

    fn complete_frames(&mut self) -> Result<()> {
        let Some((suffix, mut frame)) = self.last_change.take() else { return Ok(()) };
        let whole = Version::of(std::mem::take(&mut self.current.old))?;
        frame.events.push(Event::Catalog(Arc::new(Delta::between(&self.current.new, &whole.new))));
        self.records.put(GROUP.key(&suffix), encode(&frame)?);
        (self.current, self.correction) = (whole, Some((suffix, encode(&frame)?)));
        Ok(())
    }

    fn entry(&mut self, commands: Vec<old::Command>, ledger: &mut Ledger) -> Result<Vec<u8>> {
        let mut requests = commands.iter().flat_map(|it| &it.requests);
        self.is_marked |=
            requests.any(|it| matches!(it, old::Request::Mark(_) | old::Request::Rebuild(_)));
        let rules = if self.is_marked { Rules::V8 } else { Rules::V3 };
        let commands = rules.govern(|| each(commands, |it| self.rehearse(it, ledger)))?;
        Ok(encode_under(rules, &commands))
    }

    /// Converts a command, and follows what it does to the catalog.
    fn rehearse(&mut self, mut old: old::Command, ledger: &mut Ledger) -> Result<Command> {
        let rebuilt = match &old.requests[..] {
            [old::Request::Rebuild(it)] if old.orders.base == ledger.state().epoch.0 => {
                Some(it.state.schema.catalog.clone())
            }
            _ => None,
        };
        let requests = each(std::mem::take(&mut old.requests), |it| self.request(it))?;
        let reports =
            each(std::mem::take(&mut old.reports), |old::ShardReport { shard, term, report }| {
                Ok(Arc::new(ShardReport {
                    shard: ShardId(shard),
                    term,
                    report: digest::report(report)?,
                }))
            })?;
        let command = Command { requests, reports, ..by_name(&old)? };
        let frame = ledger.apply(command.clone(), &mut Batch::new()).frame;
        if let Some(rebuilt) = rebuilt {
            (self.current, self.rivals) = (Version::of(rebuilt)?, Vec::new());
        }
        for event in frame.iter().flat_map(|it| &it.events) {
            if let Event::Catalog(taken) = event {
                self.take_rival(taken)?;
            }
        }
        Ok(command)
    }

    /// The ledger sets a delta's version, and perhaps its `since`.
    fn take_rival(&mut self, taken: &Delta) -> Result<()> {
        let is_taken = |it: &Delta| {
            (it.last_id, &it.leases, &it.definitions)
                == (taken.last_id, &taken.leases, &taken.definitions)
        };
        let winner = self.rivals.drain(..).find(|(_, delta)| is_taken(delta));
        (self.current, _) =
            winner.context("a change of the catalog was not made from the version before it")?;
        self.current.old.since = taken.since;
        Arc::make_mut(&mut self.current.new).since = taken.since;
        Ok(())
    }

    fn request(&mut self, request: old::Request) -> Result<Request> {
        use old::Request as R;
        Ok(match request {
            R::SwapCatalog { nonce, expected, delta } => {
                let Stake { expected, delta } = self.stake(old::Stake { expected, delta })?;
                Request::SwapCatalog { nonce, expected, delta }
            }
            R::Stake(transaction, stake) => {
                Request::Stake(by_name(&transaction)?, self.stake(stake)?)
            }
            R::Rebuild(rebuilt) => Request::Rebuild(Box::new(Rebuilt {
                clock: by_name(&rebuilt.clock)?,
                shared: Epoch(rebuilt.shared),
                guesses: by_name(&rebuilt.guesses)?,
                state: state(rebuilt.state)?,
            })),
            R::Allocate { sequence, count } => {
                Request::Allocate { sequence: SequenceId(sequence), count }
            }
            R::Found(_)
            | R::Join { .. }
            | R::Drain(_)
            | R::Split { .. }
            | R::Announce(_)
            | R::Census
            | R::Newest
            | R::Mark(_)
            | R::Doubt
            | R::Heard(_)
            | R::Return { .. } => by_name(&request)?,
        })
    }

    /// One that expects another version is rejected whatever it says.
    fn stake(&mut self, old::Stake { expected, delta }: old::Stake) -> Result<Stake> {
        if expected != self.current.old.version {
            return Ok(Stake { expected, delta: Arc::default() });
        }
        let (next, delta) = self.current.after(&delta)?;
        self.rivals.push((next, delta.clone()));
        Ok(Stake { expected, delta })
    }
}

/// What of a delta matters to the rest of the state: when sources come and go, and that sequences go.
fn outline(old: &v8::Delta) -> Result<Delta> {
    let v8::Delta { version, last_id, since, .. } = *old;
    let mut delta = Delta { version, last_id, since, ..Delta::default() };
    delta.definitions.sources = source_edits(old)?;
    let dropped = old.definitions.sequences.iter().filter(|(_, it)| it.is_none());
    delta.definitions.sequences = dropped.map(|(id, _)| (SequenceId(*id), None)).collect();
    Ok(delta)
}

pub fn state(old: old::State) -> Result<State> {
    let old::State { epoch, shards, schema, membership, horizon, lineage, drawn } = old;
    let (catalog, sources) = (Version::of(schema.catalog)?.new, by_name(&schema.sources)?);
    Ok(State {
        epoch: Epoch(epoch),
        shards: by_name(&shards)?,
        schema: Arc::new(Schema { catalog, sources, epoch: Epoch(schema.epoch) }),
        membership: by_name(&membership)?,
        horizon: Epoch(horizon),
        lineage: by_name(&lineage)?,
        drawn: by_name(&drawn)?,
        holders: Default::default(),
    })
}
