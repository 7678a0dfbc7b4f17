//! Which tables may be published: the operator's `--include` and `--exclude`.
//!
//! PostgreSQL refuses some things on a published table, so merely reading one must not publish it. What is
//! said of a table holds for its partitions too, and comes before what is said of its schema.
//!
//! Invariant: a table is admitted only if the operator has included it, or its owner has made a cache on it.

use std::collections::BTreeSet;
use std::fmt;

use tributary_schema::{Automatic, Upstream};
use tributary_upstream::{Connection, literal};
use tributary_value::SqlResult;

use crate::catalog::{is_asked_for, wanted_tables};
use crate::messages::Choices;
use crate::survey::Survey;
use crate::watchlist::KEYED;

/// Why no query is even studied.
pub const NOTHING_INCLUDED: &str = "no table is included; run tributary follow with --include";

/// A table's schema and name.
pub type Name = (String, String);

/// Why a table must be neither published nor held.
#[derive(Debug, PartialEq)]
pub enum Bar {
    Excluded,
    Spared,
    /// With what to include.
    Unnamed(String),
}

impl fmt::Display for Bar {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Bar::Excluded => write!(out, "it is excluded"),
            Bar::Spared => write!(out, "a migration is changing it"),
            Bar::Unnamed(name) => {
                write!(out, "it is not included; run tributary follow with --include {name}")
            }
        }
    }
}

/// How both lists have a name.
fn spelling(name: &str) -> String {
    name.trim().replace('"', "").to_lowercase()
}

/// A bare name is excluded in every schema, but included only in `public`.
pub fn qualified(name: &str) -> String {
    let name = spelling(name);
    if name.contains('.') { name } else { format!("public.{name}") }
}

/// `ancestors` are the tables of which it is a partition or a child, the nearest first.
pub fn bar(upstream: &Upstream, schema: &str, name: &str, ancestors: &[Name]) -> Option<Bar> {
    let Automatic { included, excluded, .. } = &upstream.automatic;
    let family = || [(schema, name)].into_iter().chain(ancestors.iter().map(|it| (&*it.0, &*it.1)));
    let has = |list: &BTreeSet<String>, form: fn(&str, &str) -> String| {
        family().any(|(schema, name)| list.contains(&spelling(&form(schema, name))))
    };
    let [bare, full, all]: [fn(&str, &str) -> String; 3] = [
        |_, name| name.into(),
        |schema, name| format!("{schema}.{name}"),
        |schema, _| format!("{schema}.*"),
    ];
    let is_named = has(included, full);
    if has(excluded, bare) || has(excluded, full) || has(excluded, all) && !is_named {
        Some(Bar::Excluded)
    } else if is_named || has(included, all) || schema == "public" && is_asked_for(name, upstream) {
        None
    } else {
        family().last().map(|(schema, name)| Bar::Unnamed(full(schema, name)))
    }
}

/// Whether any table could be published.
pub fn admits_any(upstream: &Upstream) -> bool {
    !upstream.automatic.included.is_empty()
        || upstream.caches.values().any(|it| it.motive.is_none())
}

/// Why these tables of a scratch catalog get no cache unasked.
pub fn omission(scratch: &Upstream, tables: &BTreeSet<String>) -> Option<String> {
    let unnamed = |table: &String| match bar(scratch, "public", table, &[])? {
        Bar::Unnamed(name) => Some(name),
        Bar::Excluded | Bar::Spared => None,
    };
    let names = Vec::from_iter(tables.iter().filter_map(unnamed)).join(",");
    (!names.is_empty())
        .then(|| format!("a table is not included; run tributary follow with --include {names}"))
}

/// Includes what an earlier release has published without being told to, so that no cache is lost.
pub fn inherit(upstream: &mut Upstream, survey: &Survey) {
    let cached = wanted_tables(upstream).into_iter().map(|name| format!("public.{name}"));
    // A partition that is made later must be included too.
    let roots = survey.published.keys().filter_map(|oid| survey.ancestors.get(oid)?.last());
    let roots = roots.map(|(schema, name)| format!("{schema}.{name}"));
    let tables = cached.chain(survey.published.values().cloned()).chain(roots);
    let tables = BTreeSet::from_iter(tables.map(|name| spelling(&name)));
    tracing::info!(?tables, "the tables that an earlier release published count as included");
    upstream.automatic.included.extend(tables);
    upstream.automatic.has_inherited = true;
}

/// What is both included and excluded at once is excluded.
pub fn choose(Automatic { included, excluded, .. }: &mut Automatic, choices: &Choices) {
    for name in choices.exclude.iter().map(|it| qualified(it)) {
        let schema = name.strip_suffix('*').filter(|it| it.ends_with('.'));
        included.retain(|it| schema.is_none_or(|schema| !it.starts_with(schema)));
    }
    for name in choices.include.iter().map(|it| qualified(it)) {
        excluded.retain(|it| qualified(it) != name);
        included.insert(name);
    }
    for name in &choices.exclude {
        included.remove(&qualified(name));
        excluded.insert(if name.trim() == "*" { qualified(name) } else { spelling(name) });
    }
}

/// What the operator is told once `choices` have been made. A slip in a name would otherwise go unnoticed.
pub async fn notes(upstream: &Upstream, choices: &Choices) -> SqlResult<Vec<String>> {
    const TABLES: &str = "pg_class c JOIN pg_namespace n ON n.oid = relnamespace";
    let (mut connection, mut notes) = (Connection::open(&upstream.server).await?, Vec::new());
    let excluded = choices.exclude.iter().map(|it| (it, spelling(it), "excluded"));
    let included = choices.include.iter().map(|it| (it, qualified(it), "included"));
    for (given, name, fate) in excluded.chain(included) {
        let question = format!(
            "SELECT FROM {TABLES}, unnest(ARRAY[relname::text, nspname || '.' || relname, nspname || '.*']) AS name
             WHERE lower(replace(name, '\"', '')) = {} LIMIT 1",
            literal(&name)
        );
        if connection.query(&question).await?.is_empty() {
            let name = if given.contains('.') { given } else { &name };
            notes.push(format!("There is no table {name}. It is {fate} in case one is made."));
        }
    }
    let Automatic { is_on, included, .. } = &upstream.automatic;
    if *is_on && included.is_empty() {
        let question = format!(
            "SELECT coalesce(string_agg(DISTINCT nspname || '.*', ','), 'public.*') FROM {TABLES}
             WHERE c.oid >= 16384 AND relkind = 'r' AND relpersistence = 'p'"
        );
        let [all] = connection.query_one(&question).await?;
        notes.push(format!(
            "No table is included, so nothing is cached unasked. Run this again with --include and \
             the tables' names, or for all of them:\n    --include '{}'",
            all.replace('\'', r"'\''")
        ));
    } else if *is_on {
        notes.push(format!("Included: {}.", Vec::from_iter(included.iter().cloned()).join(", ")));
        notes.extend(note_on_keys(upstream, &mut connection).await?);
    }
    Ok(notes)
}

/// One join table without a key can keep most of an app's queries from being cached.
async fn note_on_keys(
    upstream: &Upstream,
    connection: &mut Connection,
) -> SqlResult<Option<String>> {
    let question = format!(
        "SELECT nspname, relname, c.oid::regclass FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
         WHERE c.oid >= 16384 AND relkind = 'r' AND relpersistence = 'p' AND NOT relispartition AND relreplident = 'd'
            AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '') AND NOT {KEYED}
         ORDER BY 1, 2"
    );
    let remedy = |row: Vec<Option<String>>| match &row[..] {
        [Some(schema), Some(name), Some(table)] if bar(upstream, schema, name, &[]).is_none() => {
            Some(format!("\n    ALTER TABLE {table} REPLICA IDENTITY FULL;"))
        }
        _ => None,
    };
    let remedies =
        String::from_iter(connection.query(&question).await?.into_iter().filter_map(remedy));
    Ok((!remedies.is_empty()).then(|| {
        format!(
            "No query of a table without a key is cached. Give each of these a primary key, or else have \
             PostgreSQL log the whole of each row that it updates or deletes:{remedies}"
        )
    }))
}

#[cfg(test)]
mod tests {
    use tributary_schema::Catalog;

    use super::*;
    use crate::{catalog, upstream_mut};

    fn following() -> Catalog {
        let server = tributary_upstream::parse_url("postgres://u@h/d").unwrap();
        catalog::begin(&Catalog::default(), server)
    }

    #[test]
    fn an_upgrade_includes_the_parent_of_a_published_partition() {
        let (mut catalog, mut survey) = (following(), Survey::default());
        let parent = vec![("s".into(), "Events".into())];
        survey.published.insert(7, "s.first".into());
        survey.ancestors.insert(7, parent.clone());
        let upstream = upstream_mut(&mut catalog).unwrap();
        inherit(upstream, &survey);
        assert_eq!(bar(upstream, "s", "second", &parent), None);
    }

    #[test]
    fn a_table_goes_by_what_was_last_said_of_it_or_its_parent_and_then_by_its_schema() {
        let mut catalog = following();
        let mut admitted = |include: &str, exclude: &str| {
            let [include, exclude] =
                [include, exclude].map(|it| it.split_terminator(',').map(String::from).collect());
            let upstream = upstream_mut(&mut catalog).unwrap();
            choose(&mut upstream.automatic, &Choices { include, exclude, ..Choices::default() });
            let parent = [("public".into(), "A".into())];
            [
                ("public", "A", &[][..]),
                ("s", "part", &parent),
                ("public", "b", &[]),
                ("s", "A", &[]),
            ]
            .map(|(schema, name, above)| u8::from(bar(upstream, schema, name, above).is_none()))
        };
        assert_eq!(admitted("", ""), [0, 0, 0, 0]);
        assert_eq!(admitted("\"A\"", ""), [1, 1, 0, 0]);
        assert_eq!(admitted("public.*, s.*", "public.a"), [0, 0, 1, 1]);
        assert_eq!(admitted("public.*", ""), [0, 0, 1, 1]);
        assert_eq!(admitted("a,b", "b"), [1, 1, 0, 1]);
        assert_eq!(admitted("b", "public.*"), [0, 0, 1, 1]);
    }
}
