//! The catalog that goes with what is wanted and with PostgreSQL's definitions. It does no I/O.
//!
//! A table keeps its copy through a change of definition only if the rows that are stored, and those
//! that are still in the stream, can be read without doubt. Otherwise it is copied again.
//!
//! Invariant: a cache is in the result only if its SQL means the same there as it does upstream.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tributary_schema::{
    Attribute, Automatic, Cache, Catalog, Column, Followed, Map, Query, Relation, Server, Table,
    TableId, Upstream, Wanted,
};
use tributary_sql::Statement;
use tributary_value::{Enum, SqlError, SqlResult, Type, Value};

use crate::holding::{Decoder, Holding, enum_of, limitation, stored_type};
use crate::inclusion::{self, Bar};
use crate::letters;
use crate::survey::Survey;
use crate::{exact, upstream_mut, upstream_of, watchlist};

/// What the follower has learned that a survey does not say.
#[derive(Default)]
pub struct Findings {
    /// Copies that can no longer be kept up.
    pub spoiled: BTreeSet<TableId>,
    /// Copies that have caught up, with the membership of the publication that they began under.
    pub copied: BTreeMap<TableId, u32>,
    /// Copies that are out of use until they have caught up again.
    pub detached: BTreeSet<TableId>,
    /// Copies whose every change of definition the stream has passed.
    pub settled: BTreeSet<TableId>,
    /// Why each of these tables is not being copied for now.
    pub setbacks: BTreeMap<String, String>,
    /// Columns that cannot be held, by their table's storage and their number.
    pub irregular: BTreeSet<(u32, i16)>,
    /// Whether it has admitted every cache that is in use. An earlier release may have admitted more.
    pub has_judged_caches: bool,
}

/// The catalog of a cluster that begins to follow `server`.
pub fn begin(catalog: &Catalog, server: Server) -> Catalog {
    let mut catalog = catalog.clone();
    let id = TableId(catalog.next_id());
    let columns = ["id", "term", "lsn"].map(|name| Column::required(name, Type::Int8));
    let table = Table { hidden: true, ..table(id, "position", columns.into(), vec![0]) };
    catalog.tables.insert(id, Arc::new(table));
    catalog.upstream = Some(Arc::new(Upstream {
        server,
        position: id,
        follower: None,
        term: 0,
        lineage: String::new(),
        history: String::new(),
        fingerprint: String::new(),
        release: None,
        collation: Default::default(),
        alphabet: None,
        overloaded: BTreeSet::new(),
        routines: BTreeSet::new(),
        tables: BTreeMap::new(),
        obstacles: BTreeMap::new(),
        caches: BTreeMap::new(),
        watched: Default::default(),
        in_transition: BTreeSet::new(),
        may_be_unlimited: false,
        waiting_hits: None,
        automatic: Automatic { is_on: true, has_inherited: true, ..Automatic::default() },
    }));
    catalog
}

/// The same without any copy, and so without any cache in use.
pub fn emptied(catalog: &Catalog) -> SqlResult<Catalog> {
    upstream_of(catalog)?;
    let mut next = catalog.clone();
    next.drop_copies();
    Ok(next)
}

/// The same without the caches that are `doomed`, be they in use or not.
pub fn without_caches(
    catalog: &Catalog,
    doomed: impl Fn(&String, &Wanted) -> bool,
) -> SqlResult<Catalog> {
    let mut next = catalog.clone();
    for (name, _) in upstream_of(catalog)?.caches.iter().filter(|(name, it)| doomed(name, it)) {
        if let Some(cache) = catalog.cache_named(name) {
            next = tributary_plan::drop_cache(&next, cache.id);
        }
        upstream_mut(&mut next)?.caches.remove(name);
    }
    Ok(next)
}

/// The names of the tables that some cache needs.
pub fn wanted_tables(upstream: &Upstream) -> BTreeSet<String> {
    upstream.caches.values().flat_map(|wanted| wanted.tables.iter().cloned()).collect()
}

/// Whether a cache that was made by hand needs it.
pub fn is_asked_for(table: &str, upstream: &Upstream) -> bool {
    upstream.caches.values().any(|it| it.motive.is_none() && it.tables.contains(table))
}

/// Of a table that some cache needs.
pub fn state_of(table: &str, upstream: &Upstream) -> &'static str {
    match upstream.tables.get(table) {
        Some(followed) if followed.is_copied => "followed",
        _ if upstream.obstacles.contains_key(table) => "upstream",
        _ => "copying",
    }
}

pub fn reconcile(catalog: &Catalog, survey: &Survey, findings: &Findings) -> SqlResult<Catalog> {
    let mut next = catalog.clone();
    if !upstream_of(catalog)?.automatic.has_inherited {
        inclusion::inherit(upstream_mut(&mut next)?, survey);
    }
    let old = &upstream_of(&next)?.clone();
    next.tables.retain(|_, table| table.hidden);
    let (mut tables, mut obstacles) = (BTreeMap::new(), BTreeMap::new());
    let mut in_transition = BTreeSet::new();
    for name in wanted_tables(old) {
        let before = old.tables.get(&name);
        let Some(relation) = survey.relations.get(&name) else {
            obstacles.insert(name, "it does not exist in the schema public".into());
            continue;
        };
        let relation = with_irregulars(relation, before, findings);
        let bar = survey.bar(old, relation.oid, "public", &name);
        if let Some(why) = obstacle(&relation, bar).or(findings.setbacks.get(&name).cloned()) {
            obstacles.insert(name, why);
            continue;
        }
        let kept =
            before.filter(|before| !findings.spoiled.contains(&before.id)).and_then(|before| {
                let copied = findings.copied.get(&before.id).copied();
                let (mut followed, table) =
                    carry_on(before, catalog.tables.get(&before.id)?, &relation, copied)?;
                followed.is_copied &= !findings.detached.contains(&before.id);
                Some((followed, table))
            });
        if let Some((before, (now, _))) = before.zip(kept.as_ref()) {
            let is_pending =
                old.in_transition.contains(&now.id) && !findings.settled.contains(&now.id);
            if is_pending || numbers(&before.relation) != numbers(&now.relation) {
                in_transition.insert(now.id);
            }
        }
        let (followed, table) = kept.unwrap_or_else(|| fresh(TableId(next.next_id()), relation));
        next.tables.insert(table.id, Arc::new(table));
        tables.insert(name, followed);
    }
    next.enums = enums_of(&tables);
    record(upstream_mut(&mut next)?, survey, tables, obstacles);
    upstream_mut(&mut next)?.watched = watchlist::reconcile(old, survey);
    upstream_mut(&mut next)?.in_transition = in_transition;
    let unchanged = if findings.has_judged_caches {
        unchanged_tables(&next, catalog)?
    } else {
        BTreeSet::new()
    };
    reconcile_caches(next, &unchanged)
}

/// A catalog with every relation of the survey, to try statements on. It is never installed.
pub fn scratch(catalog: &Catalog, survey: &Survey) -> SqlResult<Catalog> {
    let (old, mut next) = (upstream_of(catalog)?, emptied(catalog)?);
    let (mut tables, mut obstacles) = (BTreeMap::new(), BTreeMap::new());
    for (name, relation) in survey.relations.iter().filter(|(_, it)| !it.attributes.is_empty()) {
        let relation = with_irregulars(relation, old.tables.get(name), &Findings::default());
        let bar = survey.bar(old, relation.oid, "public", name);
        if bar.is_none() {
            // Whoever asks later does not know of its ancestors.
            upstream_mut(&mut next)?.automatic.included.insert(inclusion::qualified(name));
        }
        // Its owner may yet make a cache on it.
        let bar = bar.filter(|bar| !matches!(bar, Bar::Unnamed(_)));
        obstacles.extend(obstacle(&relation, bar).map(|why| (name.clone(), why)));
        let (followed, table) = fresh(TableId(next.next_id()), relation);
        next.tables.insert(table.id, Arc::new(table));
        tables.insert(name.clone(), followed);
    }
    next.enums = enums_of(&tables);
    record(upstream_mut(&mut next)?, survey, tables, obstacles);
    Ok(next)
}

fn record(
    upstream: &mut Upstream,
    survey: &Survey,
    tables: BTreeMap<String, Followed>,
    obstacles: BTreeMap<String, String>,
) {
    (upstream.tables, upstream.obstacles) = (tables, obstacles);
    (upstream.release, upstream.routines) = (Some(survey.release), survey.routines.clone());
    (upstream.collation, upstream.overloaded) = (survey.collation, survey.overloaded.clone());
    upstream.alphabet.clone_from(&survey.alphabet);
}

fn enums_of(tables: &BTreeMap<String, Followed>) -> Map<u32, Arc<Enum>> {
    let attributes = tables.values().flat_map(|table| &table.relation.attributes);
    attributes.filter_map(enum_of).map(|it| (it.oid, Arc::new(it))).collect()
}

fn with_irregulars(
    relation: &Relation,
    before: Option<&Followed>,
    findings: &Findings,
) -> Relation {
    let before = before.map(|it| &it.relation).filter(|it| it.storage == relation.storage);
    let mut relation = relation.clone();
    for attribute in &mut relation.attributes {
        let known = before.and_then(|before| numbered(before, attribute.number));
        attribute.is_irregular = known.is_some_and(|known| known.is_irregular)
            || findings.irregular.contains(&(relation.storage, attribute.number))
            || missing(attribute).is_none();
    }
    relation
}

fn numbers(relation: &Relation) -> Vec<i16> {
    relation.attributes.iter().map(|attribute| attribute.number).collect()
}

fn numbered(relation: &Relation, number: i16) -> Option<&Attribute> {
    relation.attributes.iter().find(|attribute| attribute.number == number)
}

fn missing(attribute: &Attribute) -> Option<Value> {
    let text = attribute.missing.as_ref();
    text.map_or(Some(Value::Null), |text| Decoder::new(attribute).read(text.as_bytes()))
}

fn obstacle(relation: &Relation, bar: Option<Bar>) -> Option<String> {
    let mut key = relation.key.iter().filter_map(|number| numbered(relation, *number));
    let unfit = key.find(|it| Holding::of(it) == Holding::Nothing || !stored_type(it).is_ordered());
    let unfit = unfit.map(|it| format!("its key column {} {}", it.name, limitation(it)));
    bar.map(|bar| bar.to_string()).or(relation.obstacle.clone()).or(unfit)
}

fn table(id: TableId, name: &str, columns: Vec<Column>, key: Vec<usize>) -> Table {
    let (checks, uniques, indexes) = Default::default();
    let (name, key_name) = (name.to_owned(), format!("{name}_pkey"));
    Table { id, name, revision: 0, columns, key, key_name, checks, uniques, indexes, hidden: false }
}

/// PostgreSQL enforces the constraints, and may drop them before the stream says so.
fn column(attribute: &Attribute, relation: &Relation) -> Column {
    let is_known = Holding::of(attribute) == Holding::Value;
    Column {
        name: attribute.name.clone(),
        ty: stored_type(attribute),
        modifier: if is_known { attribute.modifier } else { -1 },
        not_null: relation.key.contains(&attribute.number),
        default: None,
        missing: missing(attribute).unwrap_or_default(),
        hidden: false,
    }
}

/// A table that is yet to be copied. The copy learns its own membership of the publication.
fn fresh(id: TableId, relation: Relation) -> (Followed, Table) {
    let numbers = numbers(&relation);
    let columns = relation.attributes.iter().map(|attribute| column(attribute, &relation));
    let mut key: Vec<_> =
        relation.key.iter().filter_map(|key| numbers.iter().position(|it| it == key)).collect();
    if key.is_empty() {
        key.push(0);
    }
    let table = table(id, &relation.name, columns.collect(), key);
    let relation = Relation { membership: None, ..relation };
    (Followed { id, relation, numbers, is_copied: false }, table)
}

/// `None` if the table has to be copied again.
fn carry_on(
    before: &Followed,
    table: &Table,
    relation: &Relation,
    copied: Option<u32>,
) -> Option<(Followed, Table)> {
    // Until it is copied, only the copy knows which membership it began under.
    let is_copied = before.is_copied || copied.is_some();
    let membership = copied.or(before.relation.membership);
    if is_copied && relation.membership != membership {
        return None;
    }
    let identity = |it: &Relation| (it.oid, it.storage, it.key.clone());
    let added: Vec<_> =
        relation.attributes.iter().filter(|it| it.number > before.relation.last_number).collect();
    let has_dropped = before.relation.attributes.len() + added.len() != relation.attributes.len();
    // The stream does not number a row's columns, and they may have had any names between two surveys. Only
    // if they have just come, or just gone, does their count say which they are.
    let is_traceable = identity(&before.relation) == identity(relation)
        && (added.is_empty() || !has_dropped)
        // A finished copy notices two rows with one key. One that is under way does not.
        && (before.is_copied || before.relation.key_index == relation.key_index)
        && i32::from(relation.last_number - before.relation.last_number) == added.len() as i32
        && relation.attributes.iter().all(|it| keeps_its_meaning(it, &before.relation));
    if !is_traceable {
        return None;
    }
    let mut followed = Followed {
        relation: Relation { membership, ..relation.clone() },
        is_copied,
        ..before.clone()
    };
    followed.numbers.extend(added.iter().map(|attribute| attribute.number));
    let columns = (0..followed.numbers.len()).map(|at| match followed.attribute(at) {
        Some(attribute) => column(attribute, relation),
        None => Column { hidden: true, ..table.columns[at].clone() },
    });
    let columns: Vec<_> = columns.collect();
    let revision = table.revision + u32::from(columns != table.columns);
    Some((followed, Table { columns, revision, ..table.clone() }))
}

fn keeps_its_meaning(attribute: &Attribute, before: &Relation) -> bool {
    let old = numbered(before, attribute.number);
    are_labels_clear(old, attribute)
        && old.is_none_or(|old| {
            // Plans rely on a modifier to give each value one spelling, and totals one scale. The
            // length of a `varchar` says nothing of how its values are held.
            let modifier =
                |it: &Attribute| (stored_type(it) != Type::Varchar).then_some(it.modifier);
            let kind =
                |it: &Attribute| (it.declared, it.is_generated, stored_type(it), modifier(it));
            kind(old) == kind(attribute) && old.missing == attribute.missing
        })
}

/// Whether a label in the stream can mean only one value. Two that are new may have traded names since a row was written.
fn are_labels_clear(old: Option<&Attribute>, new: &Attribute) -> bool {
    let none = BTreeMap::new();
    let [old, new] =
        [old, Some(new)].map(|it| it.and_then(|it| it.labels.as_ref()).unwrap_or(&none));
    old.iter().all(|(id, label)| new.get(id) == Some(label)) && new.len() <= old.len() + 1
}

/// The tables whose queries mean the same under both catalogs.
fn unchanged_tables(new: &Catalog, old: &Catalog) -> SqlResult<BTreeSet<String>> {
    let (now, then) = (upstream_of(new)?, upstream_of(old)?);
    let setting =
        |it: &Upstream| (it.release, it.collation, it.overloaded.clone(), it.alphabet.clone());
    let is_alike = setting(now) == setting(then) && new.enums == old.enums;
    let same =
        now.tables.iter().filter(|(name, it)| is_alike && then.tables.get(*name) == Some(it));
    Ok(same.map(|(name, _)| name.clone()).collect())
}

/// Whether a query of `tables` that was matched to its cache under `old` need not be again under `new`.
pub fn still_serves(old: &Catalog, new: &Catalog, tables: &[u32]) -> bool {
    let (Ok(then), Ok(unchanged)) = (upstream_of(old), unchanged_tables(new, old)) else {
        return false;
    };
    let mut read = then.tables.iter().filter(|(_, it)| tables.contains(&it.relation.oid));
    let stays =
        |(id, cache)| new.caches.get(id).is_some_and(|it| Arc::ptr_eq(it, cache) || it == cache);
    read.all(|(name, _)| unchanged.contains(name)) && old.caches.iter().all(stays)
}

fn reconcile_caches(mut catalog: Catalog, unchanged: &BTreeSet<String>) -> SqlResult<Catalog> {
    let mut wanted = upstream_of(&catalog)?.caches.clone();
    let mut new = Vec::new();
    let mut kept = BTreeSet::new();
    for (name, wanted) in &mut wanted {
        if let Some(cache) = catalog.cache_named(name)
            && cache.sql == wanted.sql
            && wanted.tables.is_subset(unchanged)
        {
            kept.insert(cache.id);
            continue;
        }
        let query = query_for(wanted, &catalog);
        wanted.problem = query.as_ref().err().cloned();
        let Ok(Some(query)) = query else { continue };
        match catalog.cache_named(name) {
            Some(cache)
                if cache.query.params == query.params
                    && cache.sql == wanted.sql
                    && letters::is_lettered(&cache.query) == letters::is_lettered(&query)
                    && tributary_sql::match_shape(cache, &query).is_some() =>
            {
                kept.insert(cache.id);
            }
            _ => new.push((name.clone(), query)),
        }
    }
    catalog.caches.retain(|id, _| kept.contains(id));
    for (name, query) in new {
        catalog = put_to_use(catalog, &mut wanted, &name, query);
    }
    catalog.drop_unused_sources();
    upstream_mut(&mut catalog)?.caches = wanted;
    Ok(catalog)
}

/// An automatic cache gives way to any other of its shape.
fn put_to_use(
    mut catalog: Catalog,
    wanted: &mut BTreeMap<String, Wanted>,
    name: &str,
    query: Query,
) -> Catalog {
    let is_twin = |cache: &&Arc<Cache>| {
        wanted[&cache.name].tables == wanted[name].tables
            && tributary_sql::match_shape(cache, &query).is_some()
    };
    let twins = Vec::from_iter(catalog.caches.values().filter(is_twin).cloned());
    if wanted[name].motive.is_some() && !twins.is_empty() {
        wanted.remove(name);
        return catalog;
    }
    for twin in twins {
        if wanted[&twin.name].motive.is_some() {
            wanted.remove(&twin.name);
            catalog.caches.remove(&twin.id);
        }
    }
    let wanted = wanted.get_mut(name).expect("only caches that are in use have been removed");
    tributary_plan::create_cache(&catalog, name, &wanted.sql, query).unwrap_or_else(|error| {
        wanted.problem = Some(error.message);
        catalog
    })
}

/// `None` while its tables are being copied. An error is the cache's problem.
fn query_for(wanted: &Wanted, catalog: &Catalog) -> Result<Option<Query>, String> {
    let upstream = upstream_of(catalog).map_err(|error| error.message)?;
    exact::check_names(&wanted.sql, &wanted.tables, upstream)?;
    let is_copied = |name| upstream.tables.get(name).is_some_and(|table| table.is_copied);
    let is_ready = wanted.tables.iter().all(is_copied);
    // Nobody waits to hear of its problem, and there may be hundreds.
    if !is_ready && wanted.motive.is_some() {
        return Ok(None);
    }
    let mut query = bind_cache(&wanted.sql, catalog).map_err(|error| error.message)?;
    tributary_sql::set_clock_tick(&mut query, wanted.tick);
    exact::admit(&wanted.sql, &[], None, catalog)?.letters.mark(&mut query)?;
    Ok(is_ready.then_some(query))
}

/// The query of a cache for the `SELECT` in `sql`.
pub fn bind_cache(sql: &str, catalog: &Catalog) -> SqlResult<Query> {
    let parsed = tributary_sql::parse(&format!("CREATE CACHE c AS {sql}"))?;
    match parsed.first().map(|parsed| tributary_sql::bind(parsed, catalog, &[])).transpose()? {
        Some(Statement::CreateCache { query, .. }) => Ok(query),
        _ => Err(SqlError::internal("a cache has no query")),
    }
}
