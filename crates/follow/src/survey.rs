//! What PostgreSQL's catalogs say.
//!
//! The stream carries no DDL and no grants, so the follower takes a [`Probe`] whenever a check finds a sign of any. It is
//! cheaper, and changes whenever a [`Survey`] would, or a role's right to read a table might.
//!
//! Invariant: each is one statement, and so of one snapshot.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use tributary_schema::{Collation, Relation, Upstream};
use tributary_upstream::{Connection, INCARNATION, Lsn, Message, Snapshot, literal};
use tributary_value::{SqlError, SqlResult};

use crate::inclusion::{self, Bar, Name};
use crate::{extensions, watchlist};

/// `$1` holds the names of the tables, and `$2` is the publication's.
const PROBE: &str = include_str!("sql/probe.sql");
/// Parts that a probe shares with the watchlist.
pub const CODE: &str = include_str!("sql/code.sql");
pub const MEANINGS: &str = include_str!("sql/meanings.sql");
const DEFINITIONS: &str = include_str!("sql/definitions.sql");
const KNOWN_FUNCTIONS: &str = include_str!("sql/functions.sql");

pub struct Probe {
    pub snapshot: Snapshot,
    /// The snapshot shows no commit beyond this.
    pub inserted: Lsn,
    /// The stream can come no further than this.
    pub flushed: Lsn,
    /// Changes if the publication is dropped, or what it publishes is altered.
    pub publication: String,
    pub fingerprint: String,
}

#[derive(Default, Deserialize)]
pub struct Survey {
    pub release: u32,
    pub collation: Collation,
    pub alphabet: Option<String>,
    /// Names of functions, and symbols of operators, that may not mean the built-in ones.
    pub overloaded: BTreeSet<String>,
    /// Those of the schema `public`, by name.
    pub relations: BTreeMap<String, Relation>,
    /// The tables in the publication that we could put back, or whose updates PostgreSQL refuses for
    /// their being there. They go by oid, with their quoted names.
    pub published: BTreeMap<u32, String>,
    /// The latter, with the oids of their owners.
    pub unwritable: BTreeMap<u32, String>,
    /// All others in the publication. An operator may have put them there.
    pub foreign: BTreeMap<u32, String>,
    /// As in [`Upstream`].
    pub routines: BTreeSet<String>,
    /// Of the relations, watched and published ones too, that are partitions or children: what is above each, the nearest first.
    pub ancestors: BTreeMap<u32, Vec<Name>>,
    #[serde(skip)]
    pub watched: watchlist::Sightings,
    /// As [`extensions::objection`] takes them.
    extensions: Vec<(String, String)>,
}

impl Survey {
    /// Why the table of this `oid` may not be published.
    pub fn bar(&self, upstream: &Upstream, oid: u32, schema: &str, name: &str) -> Option<Bar> {
        let ancestors = self.ancestors.get(&oid).map_or(&[][..], Vec::as_slice);
        let spared = upstream.automatic.withdrawn.contains(&oid).then_some(Bar::Spared);
        inclusion::bar(upstream, schema, name, ancestors).or(spared)
    }
}

/// The fields of all the rows of these statements, with nulls as empty strings.
pub async fn fields<const N: usize>(
    connection: &mut Connection,
    sql: &str,
) -> SqlResult<[String; N]> {
    let rows = connection.replies(sql, b"D").await?;
    let rows = rows.iter().map(Message::row).collect::<SqlResult<Vec<_>>>()?;
    let fields = Vec::from_iter(rows.into_iter().flatten().map(Option::unwrap_or_default));
    fields.try_into().map_err(|_| SqlError::internal("a cut has other columns than were asked for"))
}

/// A connection on which both are prepared.
pub struct Surveyor {
    pub connection: Connection,
    publication: String,
    /// The watched relations that both cover, as an array in SQL.
    pub watched: String,
}

impl Surveyor {
    pub async fn new(mut connection: Connection, publication: &str) -> SqlResult<Surveyor> {
        let probe = PROBE.replace("INCARNATION", INCARNATION);
        let probe =
            probe.replace("CODE", &CODE.replace("COUNTS", "true")).replace("MEANINGS", MEANINGS);
        let (probe, watched) =
            (probe.replace("WATCHED", &watchlist::stamp("$3")), watchlist::survey("$3"));
        let definitions = DEFINITIONS
            .replace("KNOWN_FUNCTIONS", KNOWN_FUNCTIONS)
            .replace("LIBRARIES", extensions::LIBRARIES);
        let prepare = format!(
            "PREPARE probe (name[], name, oid[]) AS SELECT {probe}, '', '';
             PREPARE survey (name[], name, oid[]) AS SELECT {probe}, ({definitions}), ({watched})"
        );
        connection.query(&prepare).await?;
        Ok(Surveyor {
            connection,
            publication: literal(publication),
            watched: watchlist::oids(&Default::default()),
        })
    }

    pub async fn probe(&mut self, tables: &BTreeSet<String>) -> SqlResult<Probe> {
        Ok(self.execute("probe", tables).await?.0)
    }

    pub async fn survey(&mut self, tables: &BTreeSet<String>) -> SqlResult<(Probe, Survey)> {
        let (probe, [json, watched]) = self.execute("survey", tables).await?;
        let unreadable =
            |error| SqlError::internal(format!("cannot read PostgreSQL's catalogs: {error}"));
        let mut survey: Survey = serde_json::from_str(&json).map_err(unreadable)?;
        survey.watched = serde_json::from_str(&watched).map_err(unreadable)?;
        let found = survey.extensions.iter().map(|(kind, list)| (&**kind, &**list));
        if let Some(why) = extensions::objection(found) {
            survey.relations.values_mut().for_each(|it| it.obstacle = Some(why.clone()));
            survey.watched.relations.values_mut().for_each(|it| it.obstacle = Some(why.clone()));
        }
        Ok((probe, survey))
    }

    /// Of every table that `text` may name.
    pub async fn survey_for(&mut self, text: &str) -> SqlResult<Survey> {
        let named = format!(
            "SELECT relname FROM pg_class WHERE relkind <> 'i' AND relnamespace = to_regnamespace('public')
             AND strpos({}, translate(lower(relname), '\"', '')) > 0",
            literal(&text.to_ascii_lowercase().replace('"', ""))
        );
        let names = self.connection.query(&named).await?.into_iter().flatten().flatten();
        Ok(self.survey(&names.collect()).await?.1)
    }

    async fn execute(
        &mut self,
        what: &str,
        tables: &BTreeSet<String>,
    ) -> SqlResult<(Probe, [String; 2])> {
        let names: Vec<_> = tables.iter().map(|name| literal(name)).collect();
        let sql = format!(
            "EXECUTE {what}(ARRAY[{}]::name[], {}, {})",
            names.join(","),
            self.publication,
            self.watched
        );
        let [snapshot, inserted, flushed, publication, fingerprint, rest @ ..] =
            fields::<7>(&mut self.connection, &sql).await?;
        let (snapshot, inserted, flushed) =
            (snapshot.parse()?, inserted.parse()?, flushed.parse()?);
        Ok((Probe { snapshot, inserted, flushed, publication, fingerprint }, rest))
    }
}
