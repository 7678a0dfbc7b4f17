//! Offering definitions to the cluster.
//!
//! Invariant: a definition is reported as left out only if the cluster refused it for what it is,
//! or could mistake a name in it. A cluster in trouble ends the import instead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::source::{Column, Definition, Sequence, Table};
use crate::{Report, reason};

/// How many times a statement is sent while the cluster says to try again.
const ATTEMPTS: usize = 30;
const RETRY: Duration = Duration::from_secs(1);

pub struct Definer<'a> {
    pub target: &'a Client,
    /// From [`crate::source::mistakable`].
    pub mistakable: BTreeMap<String, String>,
    pub report: Report,
}

/// Connections, rolled back transactions, resources, operators, and the system's own faults.
fn is_trouble(error: &tokio_postgres::Error) -> bool {
    let classes = ["08", "40", "53", "57", "58"];
    error.code().is_none_or(|state| {
        *state == SqlState::INSUFFICIENT_PRIVILEGE || classes.contains(&&state.code()[..2])
    })
}

fn unquote(name: &str) -> String {
    let quoted = name.strip_prefix('"').and_then(|name| name.strip_suffix('"'));
    quoted.map_or_else(|| name.into(), |name| name.replace("\"\"", "\""))
}

impl Definer<'_> {
    /// Why the cluster refuses a statement, if it does.
    async fn refusal(&self, sql: &str) -> Result<Option<String>> {
        let mut attempts = 1;
        loop {
            let Err(error) = self.target.batch_execute(sql).await else { return Ok(None) };
            if !is_trouble(&error) {
                return Ok(Some(reason(&error)));
            }
            if error.code() != Some(&SqlState::T_R_SERIALIZATION_FAILURE) || attempts == ATTEMPTS {
                return Err(error).with_context(|| format!("the cluster failed at: {sql}"));
            }
            attempts += 1;
            tokio::time::sleep(RETRY).await;
        }
    }

    /// Why `what` cannot be taken, if it cannot. It is not sent if it could be misread.
    async fn objection(&self, what: &str, sql: &str) -> Result<Option<String>> {
        match self.mistakable.get(what) {
            Some(used) => Ok(Some(format!("it uses the source's {used}"))),
            None => self.refusal(sql).await,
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
        for Sequence { name, options, cycles, is_identity, .. } in sequences {
            let what = format!("sequence {name}");
            if *cycles {
                self.report.omit(&what, "its CYCLE is left out");
            }
            if !is_identity
                && self.offer(what, &format!("CREATE SEQUENCE {name} {options}")).await?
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
            let create = format!("CREATE TABLE {} ({})", table.name, clauses.join(", "));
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
                    let dropped =
                        self.target.batch_execute(&format!("DROP TABLE {}", table.name)).await;
                    dropped.with_context(|| format!("{what} is incomplete: {why}"))?;
                    self.report.omit(what, format!("left out; {why}"));
                    self.report.lost_tables += 1;
                }
            }
        }
        Ok(kept)
    }

    /// Whether the cluster, which names an identity's sequence itself, chose the source's name.
    async fn has_its_name(&self, Sequence { name, owner, .. }: &Sequence) -> bool {
        let Some((table, column)) = owner else { return false };
        let (sql, column) = ("SELECT pg_get_serial_sequence($1, $2)", unquote(column));
        let chosen = self.target.query_one(sql, &[table, &column]).await.ok();
        let chosen = chosen.and_then(|row| row.try_get::<_, String>(0).ok());
        chosen.is_some_and(|chosen| chosen.strip_prefix("public.") == Some(name))
    }

    /// Takes the last value of each that has given it already in the source.
    async fn use_up(
        &self,
        sequences: &[Sequence],
        tables: &[Table],
        made: &BTreeSet<String>,
    ) -> Result<()> {
        for Sequence { name, owner, is_identity, .. } in sequences.iter().filter(|it| it.is_used_up)
        {
            match owner.as_ref().filter(|_| *is_identity) {
                Some((table, column)) if tables.iter().any(|it| it.name == *table) => {
                    let sql = "SELECT nextval(pg_get_serial_sequence($1, $2))";
                    self.target.execute(sql, &[table, &unquote(column)]).await?;
                }
                None if made.contains(name) => {
                    _ = self.target.execute("SELECT nextval($1::text)", &[name]).await?
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Adds the owners of sequences, and returns the defaults, which may name what is still to be made.
    /// `made` is from [`Definer::create_sequences`].
    pub async fn complete_columns(
        &mut self,
        tables: &[Table],
        sequences: &[Sequence],
        mut made: BTreeSet<String>,
    ) -> Result<Vec<Definition>> {
        for sequence @ Sequence { name, owner, is_identity, .. } in sequences {
            let is_owner = |it: &Table| owner.as_ref().is_some_and(|(table, _)| *table == it.name);
            if *is_identity && self.has_its_name(sequence).await {
                made.insert(name.clone());
            } else if *is_identity && tables.iter().any(is_owner) {
                self.report.omit(format!("sequence {name}"), "it has another name here");
            } else if let Some((table, column)) = owner.as_ref().filter(|_| made.contains(name)) {
                let own = format!("ALTER SEQUENCE {name} OWNED BY {table}.{column}");
                self.offer(format!("owner of sequence {name}"), &own).await?;
            }
        }
        self.use_up(sequences, tables, &made).await?;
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
                defaults
                    .push(Definition { what: format!("default of {table}.{name}"), sql: alter });
            }
        }
        Ok(defaults)
    }

    /// What was refused is offered again while others are taken, since a view may need a later one.
    pub async fn add(&mut self, mut definitions: Vec<Definition>) -> Result<()> {
        loop {
            let (offered, mut refused) = (definitions.len(), Vec::new());
            for definition in definitions {
                if let Some(why) = self.objection(&definition.what, &definition.sql).await? {
                    refused.push((definition, why));
                }
            }
            if refused.len() == offered {
                for (definition, why) in refused {
                    self.report.omit(definition.what, format!("left out; {why}"));
                }
                return Ok(());
            }
            definitions = refused.into_iter().map(|(definition, _)| definition).collect();
        }
    }
}
