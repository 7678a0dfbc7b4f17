//! A shard's own state and its log entries. Rows stay as they are.
//!
//! Format 8 told an entry's rules from the variants of its commands, and from a flag in the state. Here
//! they become the entry's first byte.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, bail};
use tributary_epoch::{Epoch, Position};
use tributary_replica::stored::encode_under;
use tributary_schema::{Catalog, Change, Delta, Map, SourceId, TableId, Tagged};
use tributary_shard::stored::{Header, KnownGateway, PreparedRows, Record};
use tributary_shard::{
    Command, Division, Expect, Extent, Ingest, KeyChanges, Mending, OnDuplicate, Op, Prepare,
    Progress, Request, RequestId, Verb, WriteResult,
};
use tributary_value::{Expr, Row, Rules, Value};

use super::{
    Births, Converter, Entries, by_name, decode, each, encode, recode, source, source_edits, table,
};
use crate::v8::shard::tag;
use crate::v8::{self, shard as old};

#[derive(Default)]
pub struct Shard {
    /// Whether the state is past the last entry of format 3.
    has_flag: bool,
}

impl Converter for Shard {
    fn record(&mut self, suffix: &[u8], stored: &[u8]) -> Result<Option<Vec<u8>>> {
        /// The tag, a deadline and a transaction's id.
        const VOTE_BYTES: usize = 1 + 8 + 16;
        Ok(Some(match suffix {
            [tag::HEADER] => recode::<old::Header, Header>(stored)?,
            [tag::CATALOG] => recode::<(u64, u32), (u64, u32)>(stored)?,
            [tag::TABLE, ..] => encode(&Tagged(table(&decode(stored)?)?))?,
            [tag::SOURCE, ..] => encode(&Tagged(source(&decode(stored)?)?))?,
            [tag::SOURCES] => {
                recode::<BTreeMap<u32, old::Progress>, Map<SourceId, Progress>>(stored)?
            }
            [tag::PATCH, ..] => {
                recode::<(u32, Option<old::Progress>), (SourceId, Option<Progress>)>(stored)?
            }
            [tag::EXTENT] => recode::<old::Extent, Extent>(stored)?,
            [tag::DIVISION] => recode::<old::Division, Division>(stored)?,
            [tag::LOSS] => recode::<v8::Position, Position>(stored)?,
            [tag::MENDING] => {
                recode::<BTreeMap<u32, old::Mending>, BTreeMap<SourceId, Mending>>(stored)?
            }
            [tag::UNTOLD] => {
                self.has_flag = decode(stored)?;
                return Ok(None);
            }
            [tag::GATEWAY, ..] => encode(&gateway(decode(stored)?)?)?,
            [tag::VOTE, ..] if suffix.len() > VOTE_BYTES => recode::<bool, bool>(stored)?,
            [tag::VOTE, ..] => recode::<old::WriteResult, WriteResult>(stored)?,
            [tag::RECORD, ..] => encode(&record(v8::grown(stored)?)?)?,
            _ => bail!("an unknown key"),
        }))
    }

    fn entries(&mut self, log: &Entries, births: &mut Births) -> Result<Vec<Vec<u8>>> {
        // A shard whose birth the store has lost is born again, with its parent's flag, and then takes this log.
        let inherits_flag = births.get(&(log.group, log.base)).is_some_and(|it| *it > Rules::V3);
        let (mut converted, mut has_flag) = (Vec::new(), self.has_flag || inherits_flag);
        // The flag may have been set by an applied entry, and then those before it are format 3's.
        let mut is_in_doubt = self.has_flag;
        for (at, (index, data)) in log.all.iter().enumerate() {
            use old::Command as C;
            let commands: Vec<C> = decode(data)?;
            let has = |test: fn(&C) -> bool| commands.iter().any(test);
            let sets_flag = has(|it| matches!(it, C::Catalog(_) | C::Amend { .. }));
            if is_in_doubt && sets_flag && Some(at) < log.applied {
                converted.clear();
            }
            is_in_doubt &= !sets_flag && !has(|it| matches!(it, C::Write(_) | C::Prepare(_)));
            has_flag |= sets_flag;
            let rules = match has(|it| matches!(it, C::EarlierWrite(_) | C::EarlierPrepare(_))) {
                _ if !has_flag => Rules::V3,
                true => Rules::V7,
                false => Rules::V8,
            };
            if let [C::Split(split)] = &commands[..] {
                births.insert((split.child, *index), rules);
            }
            converted.push(encode_under(rules, &each(commands, command)?));
        }
        Ok(converted)
    }
}

fn command(command: old::Command) -> Result<Command> {
    use old::Command as C;
    Ok(match command {
        C::Write(requests) | C::EarlierWrite(requests) => Command::Write(each(requests, request)?),
        C::Prepare(prepare) | C::EarlierPrepare(prepare) => {
            let old::Prepare { transaction, last_try, ops } = prepare;
            let (transaction, ops) = (by_name(&transaction)?, each(ops, op)?);
            Command::Prepare(Prepare { transaction, last_try, ops })
        }
        C::Catalog(whole) | C::EarlierCatalog(whole) => Command::Catalog(catalog(&whole)?.into()),
        C::Amend { after, delta } | C::EarlierAmend { after, delta } => {
            Command::Amend { after, delta: amendment(after, &delta)?.into() }
        }
        C::Ingest(ingests) => Command::Ingest(each(ingests, ingest)?),
        C::Refuse(_)
        | C::Resolve(_)
        | C::Backfill { .. }
        | C::Trim { .. }
        | C::Split(_)
        | C::WriteOff(_)
        | C::Cede(_)
        | C::Mend(_) => by_name(&command)?,
    })
}

/// A shard keeps only tables and sources. Among them is [`v8::LOCKS`], which its entries may write to, until
/// it takes a catalog of this release.
fn catalog(whole: &v8::Catalog) -> Result<Catalog> {
    let tables = whole.tables.iter().map(|(id, it)| Ok((TableId(*id), Arc::new(table(it)?))));
    let sources = whole.sources.iter().map(|(id, it)| Ok((SourceId(*id), Arc::new(source(it)?))));
    let (tables, sources) = (tables.collect::<Result<_>>()?, sources.collect::<Result<_>>()?);
    let v8::Catalog { version, last_id, .. } = *whole;
    Ok(Catalog { version, last_id, tables, sources, ..Catalog::default() })
}

fn amendment(after: u64, old: &v8::Delta) -> Result<Delta> {
    let mut delta = Delta { version: old.version, last_id: old.last_id, ..Delta::default() };
    // The catalog before the first had that table already.
    let locks = (after == 0).then(|| (v8::LOCKS, Some(Arc::new(v8::Table::of_locks()))));
    for (id, it) in old.definitions.tables.iter().chain(&locks) {
        let it = it.as_deref().map(table).transpose()?;
        delta.definitions.tables.push((TableId(*id), it.map(Arc::new)));
    }
    delta.definitions.sources = source_edits(old)?;
    Ok(delta)
}

fn request(old::Request { id, low_water, last_try, writes }: old::Request) -> Result<Request> {
    let id = RequestId { gateway: id.gateway, sequence: id.sequence, issued: Epoch(id.issued) };
    Ok(Request { id, low_water, last_try, writes: each(writes, |ops| each(ops, op))? })
}

fn op(old::Op { table, revision, verb: does, returning, expect, loading }: old::Op) -> Result<Op> {
    let (table, expect) = (TableId(table), expect.map(expectation).transpose()?);
    Ok(Op { table, revision, verb: verb(does)?, returning, expect, loading })
}

fn verb(verb: old::Verb) -> Result<Verb> {
    use old::Verb as V;
    let maybe = |it: Option<v8::Row>| it.map(row).transpose();
    let condition = |it: Option<v8::Expr>| it.as_ref().map(by_name::<Expr>).transpose();
    Ok(match verb {
        V::Insert { row: it, on_duplicate } => {
            let on_duplicate = match on_duplicate {
                old::OnDuplicate::Fail => OnDuplicate::Fail,
                old::OnDuplicate::Nothing => OnDuplicate::Nothing,
                old::OnDuplicate::Update(upsert) => OnDuplicate::Update(by_name(&upsert)?),
            };
            Verb::Insert { row: row(it)?, on_duplicate }
        }
        V::Update { key, filter, set } => {
            Verb::Update { key: row(key)?, filter: condition(filter)?, set: by_name(&set)? }
        }
        V::Delete { key, filter } => Verb::Delete { key: row(key)?, filter: condition(filter)? },
        V::Swap { key, old, new } => {
            Verb::Swap { key: row(key)?, old: maybe(old)?, new: maybe(new)? }
        }
        V::Put { key, row: it } => Verb::Put { key: row(key)?, row: maybe(it)? },
        V::Read { key, filter } => Verb::Read { key: row(key)?, filter: condition(filter)? },
        V::Vacate { key, old } => Verb::Vacate { key: row(key)?, old: row(old)? },
    })
}

fn expectation(expect: old::Expect) -> Result<Expect> {
    use old::Expect as E;
    Ok(match expect {
        E::Count(count) => Expect::Count(count),
        E::Rows(rows) => Expect::Rows(each(rows, row)?),
        E::Unwritten { shard, position, epoch } => {
            let (position, epoch) = (Position(position), Epoch(epoch));
            Expect::Unwritten { shard: by_name(&shard)?, position, epoch }
        }
        E::Never => Expect::Never,
        E::Undisturbed { since, by, must_count } => {
            // The leader had judged it before it was logged, so what it watched for no longer matters.
            let is_gone = matches!(by, old::Disturbance::Lock | old::Disturbance::Exclusion);
            let by = if is_gone { old::Disturbance::Write } else { by };
            Expect::Undisturbed { since: by_name(&since)?, by: by_name(&by)?, must_count }
        }
        E::Locking | E::Excluding => Expect::Locking,
        E::Late => Expect::Late,
        E::Referring | E::ReferringSince(_) => Expect::Referring,
    })
}

/// Most of a log is rows, so the usual values take a short cut.
fn row(row: v8::Row) -> Result<Row> {
    each(row, |value| match value {
        v8::Value::Null => Ok(Value::Null),
        v8::Value::Int(int) => Ok(Value::Int(int)),
        v8::Value::Text(text) => Ok(Value::Text(text.into())),
        v8::Value::Bytes(bytes) => Ok(Value::Bytes(bytes[..].into())),
        other => by_name(&other),
    })
}

fn ingest(ingest: old::Ingest) -> Result<Ingest> {
    let old::Ingest { source, after, through, changes: all, owed, repaid } = ingest;
    Ok(Ingest {
        source: SourceId(source),
        after: Epoch(after),
        through: Epoch(through),
        changes: changes(all),
        owed: by_name(&owed)?,
        repaid: by_name(&repaid)?,
    })
}

fn changes(all: Vec<old::KeyChanges>) -> Vec<KeyChanges> {
    let change = |old::Change { place, old, new }| Change { place, old, new };
    let of_key = |old::KeyChanges { source, key, changes }| KeyChanges {
        source: SourceId(source),
        key,
        changes: changes.into_iter().map(change).collect(),
    };
    all.into_iter().map(of_key).collect()
}

fn gateway(mut gateway: old::KnownGateway) -> Result<KnownGateway> {
    for answer in gateway.answers.values_mut() {
        *answer = recode::<(bool, Vec<old::WriteResult>), (bool, Vec<WriteResult>)>(answer)?.into();
    }
    by_name(&gateway)
}

fn record(mut record: old::Record) -> Result<Record> {
    let (all, prepared) = (std::mem::take(&mut record.changes), record.prepared.take());
    let prepared = prepared.map(|mut prepared| {
        let (rows, all) =
            (std::mem::take(&mut prepared.rows), std::mem::take(&mut prepared.changes));
        by_name(&prepared).map(|rest| PreparedRows { rows, changes: changes(all).into(), ..rest })
    });
    Ok(Record {
        changes: changes(all).into(),
        prepared: prepared.transpose()?,
        ..by_name(&record)?
    })
}
