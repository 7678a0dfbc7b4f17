//! Finds one replica's state and entries on a disk of format 8, and hands them to its converter.
//!
//! Raft's own records are the same in format 9, but for a [staged snapshot](crate::staged). A replica's state is in the store, or in a snapshot that is
//! staged there, and it is told which as opening the replica will tell.
//!
//! Invariant: every entry that is kept has the index and the term that it had.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use anyhow::{Context, Result, bail};
use serde::de::DeserializeOwned;
use tributary_replica::stored::{LogState, encode};
use tributary_replica::{GroupId, Log};
use tributary_store::{Batch, KeyRange, Order, Reader, successor};

use crate::convert::sequencer::{self, Sequencer};
use crate::convert::shard::Shard;
use crate::convert::{Births, Converter, Entries, by_name, decode};
use crate::relog::{self, Writes};
use crate::staged::Staged;
use crate::v8::replica::{self as old, EntryId, own};

/// Those that have anything in the store or the log.
pub fn groups(store: &dyn Reader, log: &dyn Log) -> Result<BTreeSet<GroupId>> {
    let mut groups = BTreeSet::from_iter(log.groups());
    // The groups' own keys, and then those of their replicas.
    for prefix in [vec![0; 4], GroupId(u32::MAX).key(&[])] {
        let mut rest = KeyRange::prefix(&prefix);
        while let Some(key) = first_key(store, &rest)? {
            let id = key[prefix.len()..].first_chunk().context("a key that is too short")?;
            groups.insert(GroupId(u32::from_be_bytes(*id)));
            rest.start = successor(&key[..prefix.len() + id.len()]).into();
        }
    }
    groups.retain(|group| group.0 < old::note::LOSSES);
    Ok(groups)
}

pub fn first_key(store: &dyn Reader, range: &KeyRange) -> Result<Option<Vec<u8>>> {
    let mut first = None;
    if range.start < range.end {
        store.scan(&range.start, &range.end, Order::Forward, &mut |key, _| {
            first = Some(key.to_vec());
            ControlFlow::Break(())
        })?;
    }
    Ok(first)
}

/// Reads what begins with the version byte.
pub fn versioned<T: DeserializeOwned>(stored: &[u8]) -> Result<T> {
    let [old::VERSION, rest @ ..] = stored else { bail!("a record of an unknown version") };
    decode(rest)
}

pub struct Replica<'a> {
    pub group: GroupId,
    pub store: &'a dyn Reader,
    pub log: &'a dyn Log,
}

impl Replica<'_> {
    /// Adds the changes of its state to `batch` and `snapshots`, and returns those of its log.
    pub fn convert(
        &self,
        births: &mut Births,
        batch: &mut Batch,
        snapshots: &mut Vec<Staged>,
    ) -> Result<Writes> {
        let state = self.log_state()?;
        let stored = match self.own(own::RECORD)? {
            None => Some(EntryId::default()),
            Some(old::Record::Applied(it)) => Some(it.entry),
            Some(old::Record::Replacing) => None,
        };
        let (mut converter, mut applied) = (self.converter(), stored.unwrap_or_default());
        match stored {
            Some(_) => self.convert_stored(&mut *converter, batch)?,
            // It is some part of the snapshot, which is copied again.
            None => batch.delete_range(self.group.range()),
        }
        if let Some(old::Manifest { applied: staged, chunks }) = self.own(own::MANIFEST)? {
            let mut other = self.converter();
            let mut snapshot = Staged::new(self.own_key(&[]), by_name(&staged)?, chunks);
            self.convert_staged(&mut snapshot, &mut *other)?;
            snapshots.push(snapshot);
            let base = state.base.index;
            if stored.is_none_or(|it| it.index < base && base <= staged.entry.index) {
                (converter, applied) = (other, staged.entry);
            }
        }
        match self.has_earlier_entries()? {
            true => self.convert_log(state, applied, &mut *converter, births),
            false => Ok(Writes::new()),
        }
    }

    /// A group's entries are converted all at once, so the first that has data speaks for them all.
    pub fn has_earlier_entries(&self) -> Result<bool> {
        let last = self.log.last_index(self.group).unwrap_or(0);
        let mut next = self.log_state()?.base.index + 1;
        while next <= last {
            let page = self.log.read(self.group, next..next + 1, 0)?;
            if let Some(first) = page.first().and_then(|entry| entry.data.first()) {
                return Ok(*first == old::VERSION);
            }
            next += 1;
        }
        Ok(false)
    }

    fn log_state(&self) -> Result<old::LogState> {
        self.log.state(self.group).map_or(Ok(Default::default()), |it| versioned(&it))
    }

    fn converter(&self) -> Box<dyn Converter> {
        match self.group {
            sequencer::GROUP => Box::<Sequencer>::default(),
            _ => Box::<Shard>::default(),
        }
    }

    fn own_key(&self, suffix: &[u8]) -> Vec<u8> {
        GroupId(u32::MAX).key(&[&self.group.0.to_be_bytes(), suffix].concat())
    }

    fn own<T: DeserializeOwned>(&self, suffix: &[u8]) -> Result<Option<T>> {
        self.store.get(&self.own_key(suffix))?.map(|it| versioned(&it)).transpose()
    }

    fn convert_stored(&self, converter: &mut dyn Converter, batch: &mut Batch) -> Result<()> {
        let (range, mut result) = (self.group.range(), Ok(()));
        self.store.scan(&range.start, &range.end, Order::Forward, &mut |key, stored| {
            result = self.record(converter, key, stored).map(|converted| match converted {
                Some(converted) if converted == stored => {}
                Some(converted) => batch.put(key, converted),
                None => batch.delete(key),
            });
            if result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        result?;
        converter
            .correction()?
            .into_iter()
            .for_each(|(suffix, it)| batch.put(self.group.key(&suffix), it));
        Ok(())
    }

    fn record(
        &self,
        with: &mut dyn Converter,
        key: &[u8],
        stored: &[u8],
    ) -> Result<Option<Vec<u8>>> {
        let suffix = &key[tributary_store::PREFIX_LEN..];
        with.record(suffix, stored).with_context(|| format!("in its key {}", suffix.escape_ascii()))
    }

    fn convert_staged(&self, snapshot: &mut Staged, with: &mut dyn Converter) -> Result<()> {
        let own = self.group.key(&[]);
        for chunk in 0..snapshot.chunks {
            for (key, value) in snapshot.private_pairs(self.store, chunk)? {
                let value = match key.starts_with(&own) {
                    true => self.record(with, &key, &value)?,
                    false => Some(value.into()),
                };
                snapshot.private.extend(value.map(|value| (key.into(), value)));
            }
        }
        let correction = with.correction()?;
        snapshot.private.extend(correction.map(|(suffix, it)| (self.group.key(&suffix), it)));
        Ok(())
    }

    fn convert_log(
        &self,
        mut state: old::LogState,
        applied: EntryId,
        converter: &mut dyn Converter,
        births: &mut Births,
    ) -> Result<Writes> {
        let mut entries = relog::read(self.log, self.group, state.base.index + 1)?;
        let ids = entries.iter().map(|it| EntryId { term: it.term, index: it.index });
        let ids = Vec::from_iter([state.base].into_iter().chain(ids));
        let mut full = Vec::from_iter(entries.iter_mut().filter(|it| !it.data.is_empty()));
        let log = Entries {
            group: self.group.0,
            base: state.base.index,
            all: full.iter().map(|it| (it.index, &it.data[1..])).collect(),
            applied: ids
                .contains(&applied)
                .then(|| full.partition_point(|it| it.index <= applied.index)),
        };
        let converted = converter.entries(&log, births).context("in its log")?;
        let kept = full.split_off(full.len() - converted.len());
        kept.into_iter().zip(converted).for_each(|(entry, data)| entry.data = data.into());
        let discarded = full.last().map_or(0, |it| (it.index - state.base.index) as usize);
        entries.drain(..discarded);
        state.base = ids[discarded];
        state.commit = state.commit.max(state.base.index);
        relog::replace(self.group, encode(&by_name::<LogState>(&state)?), entries)
    }
}
