//! Offering definitions to the cluster.
//!
//! Invariant: a definition is reported as left out only if the cluster refused it for what it is,
//! or could take it for something else. A cluster in trouble ends the import instead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::source::{Column, Definition, Sequence, Table};
use crate::stage::{self, Stage};
use crate::{Progress, Report, reason};

/// How many times a transaction is sent while the cluster says to try again.
const ATTEMPTS: usize = 30;
const RETRY: Duration = Duration::from_secs(1);

/// Each with why.
type Refused<'d> = Vec<(&'d Definition, String)>;

/// How it ended, once the tables may have appeared. A failure is then no reason to drop the report.
pub type Ending = Result<()>;

pub struct Definer<'a> {
    pub target: &'a Client,
    pub stage: &'a Stage,
    /// What is not to be offered, as the report calls it, with why.
    pub mistakable: BTreeMap<String, String>,
    /// The types, by oid, of the columns that are stored as text.
    pub retyped: BTreeSet<u32>,
    pub report: Report,
}

/// Connections, rolled back transactions, resources, operators, and the system's own faults.
pub fn is_trouble(error: &tokio_postgres::Error) -> bool {
    error.code().is_none_or(|state| ["08", "40", "53", "57", "58"].contains(&&state.code()[..2]))
}

/// The transaction was rolled back, and may be sent again.
fn is_passing(error: &tokio_postgres::Error) -> bool {
    matches!(
        error.code(),
        Some(&SqlState::T_R_SERIALIZATION_FAILURE | &SqlState::T_R_DEADLOCK_DETECTED)
    )
}

/// Does `work` again while the cluster says to.
async fn insist<T>(work: impl AsyncFn() -> Result<T>) -> Result<T> {
    for _ in 1..ATTEMPTS {
        match work().await {
            Err(error) if error.downcast_ref().is_some_and(is_passing) => {
                tokio::time::sleep(RETRY).await
            }
            outcome => return outcome,
        }
    }
    work().await
}

/// Why the cluster refuses `sql`, if it does.
async fn send(target: &Client, sql: &str) -> Result<Option<String>> {
    let Err(error) = target.batch_execute(sql).await else { return Ok(None) };
    if is_trouble(&error) || error.code() == Some(&SqlState::INSUFFICIENT_PRIVILEGE) {
        return Err(error).with_context(|| format!("the cluster failed at: {sql}"));
    }
    Ok(Some(reason(&error)))
}

/// As [`send`], outside a transaction.
pub async fn refusal(target: &Client, sql: &str) -> Result<Option<String>> {
    insist(async || send(target, sql).await).await
}

async fn refusal_in_transaction(target: &Client, sql: &str) -> Result<Option<String>> {
    target.batch_execute("SAVEPOINT offer").await?;
    let why = send(target, sql).await?;
    let end = if why.is_some() { "ROLLBACK TO offer; RELEASE offer" } else { "RELEASE offer" };
    target.batch_execute(end).await?;
    Ok(why)
}

pub async fn demand(target: &Client, sql: &str) -> Result<()> {
    let Some(why) = refusal(target, sql).await? else { return Ok(()) };
    bail!("the cluster refused {sql}: {why}")
}

fn unquote(name: &str) -> String {
    let quoted = name.strip_prefix('"').and_then(|name| name.strip_suffix('"'));
    quoted.map_or_else(|| name.into(), |name| name.replace("\"\"", "\""))
}

impl Definer<'_> {
    /// Why `what` cannot be taken, if it cannot. It is not sent if it could be misread.
    async fn objection(&self, what: &str, sql: &str) -> Result<Option<String>> {
        match self.mistakable.get(what) {
            Some(why) => Ok(Some(why.clone())),
            None => refusal(self.target, sql).await,
        }
    }

    pub async fn offer(&mut self, what: String, sql: &str) -> Result<bool> {
        let Some(why) = self.objection(&what, sql).await? else { return Ok(true) };
        self.report.omit(what, format!("left out; {why}"));
        Ok(false)
    }

    /// Returns the names of those that were made. They come before the tables, so that no identity's
    /// sequence takes one of those names.
    pub async fn create_sequences(&mut self, sequences: &[Sequence]) -> Result<BTreeSet<String>> {
        let mut made = BTreeSet::new();
        for (at, Sequence { name, options, cycles, is_identity, .. }) in
            sequences.iter().enumerate()
        {
            let what = format!("sequence {name}");
            if *cycles {
                self.report.omit(&what, "its CYCLE is left out");
            }
            if !is_identity
                && self.offer(what, &self.stage.create_sequence(at, name, options)).await?
            {
                made.insert(name.clone());
            }
        }
        Ok(made)
    }

    /// Returns those that were made. They have no constraint yet that would slow a load.
    pub async fn create_tables(
        &mut self,
        tables: Vec<Table>,
        sequences: &[Sequence],
    ) -> Result<Vec<Table>> {
        let mut created = Vec::new();
        for table in tables {
            let mut clauses = Vec::new();
            for column in &table.columns {
                clauses.push(self.column(&table, column, sequences).await?);
            }
            clauses.extend(table.primary_key.clone());
            let create = self.stage.create_table(&table, &clauses.join(", "));
            match self.offer(format!("table {}", table.name), &create).await? {
                true => created.push(table),
                false => self.report.lost_tables += 1,
            }
        }
        Ok(created)
    }

    async fn column(
        &mut self,
        table: &Table,
        column: &Column,
        sequences: &[Sequence],
    ) -> Result<String> {
        let what = format!("column {}.{}", table.name, column.name);
        let mut ty = column.ty.as_str();
        if self.objection(&what, &format!("SELECT NULL::{ty}")).await?.is_some() {
            self.report.omit(&what, format!("{ty} is stored as text"));
            self.retyped.insert(column.type_oid);
            ty = "text";
        }
        if let Some(domain) = &column.domain {
            self.report.omit(&what, format!("the rules of the domain {domain} are left out"));
        }
        if column.is_generated {
            self.report.omit(&what, "its values are copied, but new ones are not generated");
        }
        let mut clause = format!("{} {ty}", column.name);
        if column.not_null {
            clause += " NOT NULL";
        }
        let owner = Some((table.name.clone(), column.name.clone()));
        let sequence = sequences.iter().find(|it| it.is_identity && it.owner == owner);
        if let Some((when, sequence)) = column.identity.as_ref().zip(sequence) {
            clause += &format!(" GENERATED {when} AS IDENTITY ({})", sequence.options);
        }
        Ok(clause)
    }

    /// Drops the tables that have only some of their rows.
    pub async fn keep_copied(
        &mut self,
        tables: Vec<Table>,
        counts: Vec<Result<u64, String>>,
    ) -> Result<Vec<Table>> {
        let mut kept = Vec::new();
        for (table, count) in tables.into_iter().zip(counts) {
            match count {
                Ok(rows) => {
                    self.report.copied.push((table.name.clone(), rows));
                    kept.push(table);
                }
                Err(why) => {
                    let what = format!("table {}", table.name);
                    let staged = self.stage.name_of(&table);
                    let why = why.replace(&staged, &table.name);
                    let dropped = demand(self.target, &format!("DROP TABLE {staged}")).await;
                    dropped.with_context(|| format!("{what} is incomplete: {why}"))?;
                    self.report.omit(what, format!("left out; {why}"));
                    self.report.lost_tables += 1;
                }
            }
        }
        Ok(kept)
    }

    /// What the cluster calls a sequence, if it has it. It names an identity's itself.
    async fn name_here(
        &self,
        Sequence { name, owner, is_identity, .. }: &Sequence,
        tables: &[Table],
        made: &BTreeSet<String>,
    ) -> Result<Option<String>> {
        let Some((table, column)) = owner.as_ref().filter(|_| *is_identity) else {
            return Ok(made.get(name).cloned());
        };
        let Some(table) = tables.iter().find(|it| it.name == *table) else { return Ok(None) };
        let (table, column) = (self.stage.name_of(table), unquote(column));
        let sql = "SELECT pg_get_serial_sequence($1, $2)";
        let chosen: String = self.target.query_one(sql, &[&table, &column]).await?.try_get(0)?;
        Ok(Some(chosen.strip_prefix("public.").unwrap_or(&chosen).into()))
    }

    /// Takes the last value of each sequence that has given it already in the source. `made` is from
    /// [`Definer::create_sequences`], and gets the identities' that have the source's names.
    pub async fn complete_sequences(
        &mut self,
        tables: &[Table],
        sequences: &[Sequence],
        made: &mut BTreeSet<String>,
    ) -> Result<()> {
        for sequence in sequences {
            let Some(here) = self.name_here(sequence, tables, made).await? else { continue };
            if sequence.is_used_up {
                self.target.execute("SELECT nextval($1::text)", &[&here]).await?;
            }
            if here == sequence.name {
                made.insert(here);
            } else {
                self.report.omit(format!("sequence {}", sequence.name), "it has another name here");
            }
        }
        Ok(())
    }

    /// They may name what is still to be made. `made` has the sequences.
    pub fn defaults(&mut self, tables: &[Table], made: &BTreeSet<String>) -> Vec<Definition> {
        let mut defaults = Vec::new();
        for Table { name: table, columns, .. } in tables {
            for column @ Column { name, ty, default, .. } in columns {
                let Some(default) = default.as_ref().filter(|_| !column.is_generated) else {
                    continue;
                };
                // The name may be another sequence's here, whose values would be in use.
                if let Some(missing) = column.sequences.iter().find(|it| !made.contains(*it)) {
                    let why =
                        format!("left out; the sequence {missing} was not taken under that name");
                    self.report.omit(format!("default of {table}.{name}"), why);
                    continue;
                }
                // A literal needs no cast, least of all to a type that has become text.
                let literal = default.strip_suffix(&format!("::{ty}"));
                let default = literal.filter(|it| it.starts_with('\'')).unwrap_or(default);
                let alter =
                    format!("ALTER TABLE {table} ALTER COLUMN {name} SET DEFAULT {default}");
                defaults.push(Definition {
                    what: format!("default of {table}.{name}"),
                    sql: alter,
                    is_view: false,
                });
            }
        }
        defaults
    }

    /// Gives the tables their names and adds the `definitions`, all in one transaction. The `sequences`
    /// are those that the stage holds. If that is too much for one, the views follow it. If it is
    /// too much even then, there is none.
    pub async fn show(
        &mut self,
        (tables, sequences): (&[Table], &[&Sequence]),
        definitions: &[Definition],
        progress: impl Fn(Progress),
    ) -> Result<Ending> {
        let all = Vec::from_iter(definitions);
        let (refused, ending) =
            match self.show_at_once((tables, sequences), &all, &progress).await? {
                Some(shown) => shown,
                None => {
                    progress(Progress::InParts);
                    let (views, others): (Vec<_>, Vec<_>) = all.iter().partition(|it| it.is_view);
                    let (left, ending) =
                        match self.show_at_once((tables, sequences), &others, &progress).await? {
                            Some((refused, ending)) => (
                                refused.into_iter().map(|(it, _)| it).chain(views).collect(),
                                ending,
                            ),
                            None => (all, self.unstage(tables, sequences).await),
                        };
                    let added = match ending {
                        Ok(()) => self.add(left.clone(), refusal).await,
                        Err(error) => Err(error),
                    };
                    if added.is_err() {
                        left.iter().for_each(|it| self.report.omit(&it.what, "may be missing"));
                    }
                    added.map_or_else(|error| (Vec::new(), Err(error)), |refused| (refused, Ok(())))
                }
            };
        for (definition, why) in refused {
            self.report.omit(&definition.what, format!("left out; {why}"));
        }
        Ok(ending)
    }

    /// `None` if it is more than one transaction may define.
    async fn show_at_once<'d>(
        &self,
        (tables, sequences): (&[Table], &[&Sequence]),
        definitions: &[&'d Definition],
        progress: impl Fn(Progress),
    ) -> Result<Option<(Refused<'d>, Ending)>> {
        let transaction = async || {
            self.target.batch_execute("BEGIN ISOLATION LEVEL READ COMMITTED").await?;
            let refused = async {
                self.unstage(tables, sequences).await?;
                self.add(definitions.to_vec(), refusal_in_transaction).await
            };
            let refused = refused.await.inspect(|_| progress(Progress::Committing));
            let end = if refused.is_ok() { "COMMIT" } else { "ROLLBACK" };
            match (self.target.batch_execute(end).await, refused?) {
                (Err(error), _) if error.code() == Some(&SqlState::PROGRAM_LIMIT_EXCEEDED) => {
                    Ok(None)
                }
                // It takes effect long before it is answered, if it has indexes to build.
                (Err(error), refused) if is_trouble(&error) && !is_passing(&error) => {
                    Ok(Some((refused, Err(error.into()))))
                }
                (ended, refused) => Ok(ended.map(|()| Some((refused, Ok(()))))?),
            }
        };
        insist(transaction).await
    }

    async fn unstage(&self, tables: &[Table], sequences: &[&Sequence]) -> Result<()> {
        for table in tables {
            let (staged, name) = (self.stage.name_of(table), &table.name);
            self.target.batch_execute(&format!("ALTER TABLE {staged} RENAME TO {name}")).await?;
        }
        for Sequence { name, .. } in sequences {
            self.target.batch_execute(&format!("ALTER SEQUENCE {name} OWNED BY NONE")).await?;
        }
        stage::leave(self.target).await
    }

    /// What is refused is offered again while others are taken, since a view may need a later one.
    async fn add<'d>(
        &self,
        mut offered: Vec<&'d Definition>,
        offer: impl AsyncFn(&Client, &str) -> Result<Option<String>>,
    ) -> Result<Refused<'d>> {
        loop {
            let mut refused = Vec::new();
            for &definition in &offered {
                let why = match self.mistakable.get(&definition.what) {
                    Some(why) => Some(why.clone()),
                    None => offer(self.target, &definition.sql).await?,
                };
                refused.extend(why.map(|why| (definition, why)));
            }
            if refused.len() == offered.len() {
                return Ok(refused);
            }
            offered = refused.into_iter().map(|(definition, _)| definition).collect();
        }
    }
}
