//! The sequencer's state, its frames and its log entries.
//!
//! They hold the catalog as deltas, and only a whole catalog can be converted. So the frozen catalog is followed from
//! version to version, and a delta becomes the difference between two converted ones. Which of two rival deltas takes effect is
//! found by rehearsing the log on a ledger in memory.
//!
//! Entries that the state already has are discarded, since their catalogs are gone. A replica that lacks them
//! takes a snapshot, which is small.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use tributary_epoch::stored::{
    Command, Counters, Doubt, Ledger, Mark, Open, Rebuilt, Request, Stake, State,
};
use tributary_epoch::{Epoch, Event, Frame, Schema, ShardId};
use tributary_replica::GroupId;
use tributary_replica::stored::encode_under;
use tributary_schema::{Catalog, Delta, SequenceId, SourceId};
use tributary_store::{Batch, MemoryStore, Store};
use tributary_value::Rules;

use super::{Births, Converter, Entries, by_name, catalog, decode, each, encode, recode};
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
    current: Version,
    /// The versions that have been asked for in place of the current one.
    rivals: Vec<(v8::Catalog, Arc<Delta>)>,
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
            kind::FRAME => encode(&self.frame(decode(stored)?)?)?,
            kind::TRANSACTION => {
                let mut open: old::Open = decode(stored)?;
                let stake = open.stake.take().map(|it| self.stake(it)).transpose()?;
                encode(&Open { stake, ..by_name(&open)? })?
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
    fn frame(&mut self, mut frame: old::Frame) -> Result<Frame> {
        let is_replayed = frame.epoch > self.checkpoint;
        let events = each(std::mem::take(&mut frame.events), |event| match event {
            old::Event::Catalog(delta) if is_replayed => {
                let converted;
                (self.current, converted) = self.current.after(&delta)?;
                Ok(Event::Catalog(converted))
            }
            // Indexes still read this frame's notices. But every node takes a later state than any that
            // was converted, so only loading applies converted frames.
            old::Event::Catalog(delta) => {
                let v8::Delta { version, last_id, since, .. } = *delta;
                Ok(Event::Catalog(Arc::new(Delta { version, last_id, since, ..Delta::default() })))
            }
            other => {
                self.is_marked |= matches!(other, old::Event::Mark(_));
                by_name(&other)
            }
        })?;
        Ok(Frame { events, ..by_name(&frame)? })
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
        let command = Command { requests, ..by_name(&old)? };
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
        let (old, _) =
            winner.context("a change of the catalog was not made from the version before it")?;
        self.current = Version::of(v8::Catalog { since: taken.since, ..old })?;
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
        self.rivals.push((next.old, delta.clone()));
        Ok(Stake { expected, delta })
    }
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
