//! The state that format 8 kept as strings, among the texts of constraints and under the id [`v8::LOCKS`].
//!
//! Invariant: a note that cannot be read fails the conversion. None is guessed at.

use std::str::FromStr;

use anyhow::{Context, Result, bail};
use tributary_schema::{
    Doubts, Map, NotedLoss, Occasion, Restoring, Resumption, Sequence, SequenceId, Upgrade,
};
use tributary_value::Type;

use crate::convert::by_name;
use crate::v8;

#[derive(Clone, Copy)]
pub(super) struct Notes<'a>(pub &'a v8::Catalog);

fn number<T: FromStr>(word: &str) -> Result<T> {
    word.parse().ok().with_context(|| format!("the catalog has {word:?} in place of a number"))
}

fn halves(note: &str) -> Result<(&str, &str)> {
    note.split_once(' ').with_context(|| format!("the catalog has half a note: {note:?}"))
}

impl<'a> Notes<'a> {
    fn get(self, name: &str) -> Option<&'a str> {
        self.0.texts.constraints.get(&(v8::LOCKS, name.to_owned())).map(String::as_str)
    }

    pub fn doubts(self) -> Result<Doubts> {
        let claims = match self.get("\0claims") {
            None => None,
            Some("upgrade") => Some(Occasion::Upgrade),
            Some(version) => Some(Occasion::Loss(number(version)?)),
        };
        let has_tables = self.0.tables.values().any(|table| !table.hidden);
        let upgrade = match self.get("\0vouched") {
            Some(last_id) => Upgrade::Begun(number(last_id)?),
            // `cad0be8` kept no record of a loss, and some of its functions gave other values. Copies of a
            // PostgreSQL's tables are made again in any case.
            None if has_tables && self.0.upstream.is_none() => Upgrade::Due,
            None => Upgrade::Needless,
        };
        let duplicates = self.get("\0duplicates").is_some();
        Ok(Doubts { claims, duplicates, planned_by: 0, upgrade })
    }

    pub fn losses(self) -> Result<Map<u32, NotedLoss>> {
        let notes = self.0.texts.constraints.iter().filter(|((table, _), _)| *table == v8::LOCKS);
        let notes = notes.filter_map(|((_, name), it)| Some((name.strip_prefix("\0loss ")?, it)));
        let loss = |(shard, note): (&str, &String)| {
            let (through, since) = halves(note)?;
            Ok((number(shard)?, NotedLoss { through: number(through)?, since: number(since)? }))
        };
        notes.map(loss).collect()
    }

    pub fn restoring(self) -> Result<Option<Restoring>> {
        Ok(match self.get("\0restoring").map(halves).transpose()? {
            None => None,
            Some(("loading", id)) => Some(Restoring::Loading(number(id)?)),
            Some((_, id)) => Some(Restoring::Building(number(id)?)),
        })
    }

    pub fn sequence(self, old: &v8::Sequence) -> Result<Sequence> {
        let v8::Sequence { id, ref name, start, first, increment, .. } = *old;
        let declared = match self.get(name) {
            None => None,
            Some("smallint") => Some(Type::Int2),
            Some("integer") => Some(Type::Int4),
            Some("bigint") => Some(Type::Int8),
            Some(other) => bail!("the sequence {name} has the type {other:?}"),
        };
        let restart = self.get(&["\0restart ", name].concat()).map(halves).transpose()?;
        let resumption = match restart {
            Some((_, "true")) => Resumption::Called,
            Some((_, "spent")) => Resumption::Spent,
            _ => Resumption::Fresh,
        };
        Ok(Sequence {
            start,
            first,
            increment,
            owner: by_name(&old.owner)?,
            identity: by_name(&old.identity)?,
            declared,
            first_id: SequenceId(restart.map_or(Ok(id), |(id, _)| number(id))?),
            resumption,
            // Its range was widened to take in where it started.
            min: Some(first.min(start)).filter(|min| increment > 0 && *min < 1),
            max: Some(first.max(start)).filter(|max| increment < 0 && *max > -1),
            ..Sequence::new(SequenceId(id), name.clone())
        })
    }
}
