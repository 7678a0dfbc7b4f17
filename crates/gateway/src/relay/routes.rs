//! Which queries a cache can serve, worked out once for all of a node's connections.
//!
//! Invariant: a [`Route`] is good for one version of the catalog, and says nothing of who may use it.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use parking_lot::RwLock;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tributary_follow::{Admitted, tables_of};
use tributary_scan::Traits;
use tributary_schema::{Aggregate, AggregateFunction, Catalog, Field, Query, Rel};
use tributary_sql::{Parsed, Statement};
use tributary_upstream::Message;
use tributary_value::planning::{self, Limits};
use tributary_value::resolve::postgres::{self, Kind};
use tributary_value::wire::Format;
use tributary_value::{Expr, SqlError, SqlResult, Type, Value, Zone};

use super::local::SharedProofs;
use crate::codec::{Body, Output, is_instant};
use crate::prepared::Prepared;
use crate::{Account, Shared};

/// Longer queries are relayed unread.
pub const MAX_TEXT_BYTES: usize = 32 << 10;
/// So are those that take more than this to bind, which has no timeout here. No cache is so large.
pub const LIMITS: Limits = Limits { nodes: 1 << 24, bytes: 64 << 20 };
/// More than an application has statements. One that writes literals into its text would fill any
/// number.
const GENERATION_ROUTES: usize = 2048;
/// The same for long texts.
const GENERATION_BYTES: usize = 2 << 20;

pub struct Route {
    /// As in a `Parse`: the text, without any trace, and the declared types.
    pub definition: Bytes,
    zone: Option<Zone>,
    pub version: u64,
    /// The same for all queries that one cache would serve.
    pub shape: String,
    account: OnceLock<Arc<Account>>,
    /// Whether a cache reads the same tables, so that the query may fit it with other literals.
    pub is_near: bool,
    pub reads_zone: bool,
    pub cached: Option<Arc<Cached>>,
    /// Whether it has no cache, and PostgreSQL's replies to it might be kept.
    pub may_be_kept: bool,
    /// Whether one has been.
    pub is_kept: AtomicBool,
    /// Why it is relayed, if a cache has its shape or a parameter's type is at fault.
    pub objection: Option<String>,
}

pub struct Cached {
    pub prepared: Prepared,
    pub admitted: Admitted,
    pub tables: Vec<u32>,
    /// What PostgreSQL took over it before it got an automatic cache. `None` if its cache was asked for.
    pub usual: Option<Duration>,
    /// Whether it needs no index but their primary keys.
    pub goes_by_key: bool,
    /// Those whose names are in its text, and that it may therefore cast to.
    pub named_enums: Vec<u32>,
    /// Whether `IntervalStyle`, or the order of `DateStyle`, could change its answer.
    pub prints_intervals: bool,
    pub reads_dates: bool,
    /// PostgreSQL reads such a literal when a statement is prepared, under the settings of that time.
    pub has_date_literal: bool,
    /// Whether a string in it could be an enum's label, which is read then too.
    pub has_enums: bool,
    /// Whether `backslash_quote` could make it an error.
    pub escapes_quote: bool,
    /// Those whose rules could change its answer.
    pub zones: Vec<Zone>,
    /// Whether two plans may rightly give it different rows.
    pub has_open_rows: bool,
    pub proofs: SharedProofs,
}

impl Route {
    pub fn new(definition: &[u8], zone: Option<&Zone>, catalog: Arc<Catalog>) -> Route {
        let mut body = Body(definition);
        let text = body.text().ok();
        let parsed = text.and_then(|text| tributary_sql::parse(text).ok());
        let parsed = parsed.and_then(|all| <[Parsed; 1]>::try_from(all).ok()).map(|[only]| only);
        let mut route = Route {
            definition: Bytes::copy_from_slice(definition),
            zone: zone.cloned(),
            version: catalog.version,
            shape: parsed.as_ref().map(Parsed::normalized).unwrap_or_default(),
            account: OnceLock::new(),
            is_near: false,
            reads_zone: false,
            cached: None,
            may_be_kept: false,
            is_kept: false.into(),
            objection: None,
        };
        if let Some(text) = text
            && parsed.is_some()
            && !catalog.caches.is_empty()
            && let Ok(declared) =
                declared_types(body, &catalog).map_err(|why| route.objection = Some(why.message))
            && let Ok(prepared) = planning::within(LIMITS, || {
                Prepared::bind(parsed, &declared, catalog.clone(), zone)
            })
            && let Statement::Select { query, .. } = &prepared.statement
        {
            let tables = tables_of(&query.rel, &catalog);
            let mut wanted = catalog.upstream.iter().flat_map(|upstream| upstream.caches.values());
            route.is_near = wanted.any(|wanted| wanted.tables == tables);
            route.reads_zone = prepared.reads_zone;
            if prepared.matches_a_cache() {
                match Cached::new(text, &declared, prepared, &tables) {
                    Ok(cached) => route.cached = Some(Arc::new(cached)),
                    Err(why) => route.objection = Some(why),
                }
            }
        }
        route.may_be_kept = route.cached.is_none()
            && catalog.upstream.as_ref().is_some_and(|it| it.automatic.is_on)
            && text.is_some_and(|text| Traits::of(text.as_bytes()).effects.reads);
        route
    }

    /// The same under another catalog, without parsing or binding it again. `None` unless it has a cache, and
    /// all that has changed is other tables and new caches.
    fn carried_over(&self, catalog: &Catalog) -> Option<Route> {
        let cached = self.cached.clone()?;
        tributary_follow::still_serves(&cached.prepared.catalog, catalog, &cached.tables).then(
            || Route {
                definition: self.definition.clone(),
                zone: self.zone.clone(),
                version: catalog.version,
                shape: self.shape.clone(),
                account: self.account.clone(),
                cached: Some(cached),
                is_kept: false.into(),
                objection: None,
                ..*self
            },
        )
    }

    /// The tables that it reads, if a cache could answer it. That proves that it runs no code of the database's own.
    pub fn plain_tables(&self, catalog: Arc<Catalog>) -> Option<Vec<u32>> {
        if let Some(cached) = &self.cached {
            return Some(cached.tables.clone());
        }
        let mut body = Body(&self.definition);
        let text = body.text().ok()?;
        let [parsed] = <[Parsed; 1]>::try_from(tributary_sql::parse(text).ok()?).ok()?;
        let declared = declared_types(body, &catalog).ok()?;
        let bind = || Prepared::bind(Some(parsed), &declared, catalog.clone(), self.zone.as_ref());
        let prepared = planning::within(LIMITS, bind).ok()?;
        let Statement::Select { query, .. } = &prepared.statement else { return None };
        let tables = tables_of(&query.rel, &catalog);
        Some(Cached::new(text, &declared, prepared, &tables).ok()?.tables)
    }

    pub fn account(&self, shared: &Shared) -> &Account {
        self.account.get_or_init(|| shared.ledger.account(&self.shape))
    }

    pub fn is_asked_for(&self) -> bool {
        self.cached.as_ref().is_some_and(|it| it.usual.is_none())
    }

    pub fn is_of(&self, definition: &[u8]) -> bool {
        *self.definition == *definition
    }

    pub fn suits(&self, version: u64, zone: Option<&Zone>) -> bool {
        self.version == version && self.zone.as_ref() == zone
    }

    pub fn signature(&self) -> Option<(&[Type], &[Field])> {
        self.cached.as_ref().map(|cached| (&cached.prepared.params[..], cached.prepared.fields()))
    }

    /// Whether its columns are those of the body of a `RowDescription`.
    pub fn gives(&self, description: &[u8]) -> bool {
        let columns =
            |body: &[u8]| Message { tag: b'T', body: Bytes::copy_from_slice(body) }.columns();
        let mut ours = Output(Default::default());
        self.cached.as_ref().is_none_or(|cached| {
            cached.describe(&[], &mut ours);
            columns(&ours.0[5..]) == columns(description)
        })
    }

    /// Whether its parameters are those of the body of a `ParameterDescription`.
    pub fn takes(&self, description: &[u8]) -> bool {
        let plain = |oid| if oid == Type::Varchar.oid() { Type::Text.oid() } else { oid };
        let (theirs, _) = description.get(2..).unwrap_or_default().as_chunks();
        let theirs = theirs.iter().map(|oid| plain(u32::from_be_bytes(*oid)));
        self.signature().is_some_and(|(ours, _)| ours.iter().map(|ty| plain(ty.oid())).eq(theirs))
    }
}

impl Cached {
    fn new(
        text: &str,
        declared: &[Option<Type>],
        prepared: Prepared,
        tables: &BTreeSet<String>,
    ) -> Result<Cached, String> {
        let (Statement::Select { query, .. }, Some(upstream)) =
            (&prepared.statement, &prepared.catalog.upstream)
        else {
            return Err("it is no query of PostgreSQL's tables".into());
        };
        // The cache was admitted, but the query may compute its arguments in ways that are not.
        tributary_follow::check_names(text, tables, upstream)?;
        let admitted =
            tributary_follow::admit(text, declared, prepared.zone.as_ref(), &prepared.catalog)?;
        let followed: Option<Vec<_>> =
            tables.iter().map(|name| upstream.tables.get(name)).collect();
        let followed = followed.ok_or("it reads a table that is not followed")?;
        let is_interval = |ty: Type| ty.element().unwrap_or(ty) == Type::Interval;
        let mut stored = followed.iter().flat_map(|it| &prepared.catalog.tables[&it.id].columns);
        let prints_intervals = stored.any(|column| is_interval(column.ty))
            || query.columns.iter().any(|field| is_interval(field.ty))
            || prepared.spells_interval;
        let motives = prepared.cache_names().map(|name| upstream.caches.get(name)?.motive.as_ref());
        let usual = motives.map(|it| Some(it?.mean_time)).min().flatten();
        let (tables, reads_dates) =
            (followed.iter().map(|it| it.relation.oid).collect(), reads_dates(query));
        let has_date_literal = mentions(query, &is_date_literal);
        let zones = zones(&prepared).ok_or("it names a time zone that Tributary lacks")?;
        let named_enums = named_enums(text, &prepared.catalog);
        let mut columns = followed.iter().flat_map(|it| &it.relation.attributes);
        Ok(Cached {
            has_enums: !named_enums.is_empty() || columns.any(|it| it.labels.is_some()),
            goes_by_key: !tributary_query::scans_a_table(&query.rel, &prepared.catalog),
            has_open_rows: has_open_rows(query),
            prepared,
            admitted,
            tables,
            usual,
            named_enums,
            prints_intervals,
            reads_dates,
            has_date_literal,
            escapes_quote: text.contains("\\'"),
            zones,
            proofs: SharedProofs::default(),
        })
    }

    /// The `RowDescription` that PostgreSQL would send.
    pub fn describe(&self, formats: &[Format], out: &mut Output) {
        let fields = self.prepared.fields();
        out.message(b'T', |body| {
            body.put_u16(fields.len() as u16);
            for (at, (field, origin)) in fields.iter().zip(&self.admitted.origins).enumerate() {
                body.put_slice(field.name.as_bytes());
                body.put_u8(0);
                body.put_u32(origin.map_or(0, |origin| origin.table));
                body.put_i16(origin.map_or(0, |origin| origin.number));
                body.put_u32(origin.map_or(field.ty.oid(), |origin| origin.ty));
                body.put_i16(origin.map_or(field.ty.size(), |origin| origin.size));
                body.put_i32(origin.map_or(field.modifier, |origin| origin.modifier));
                body.put_u16((formats.get(at) == Some(&Format::Binary)).into());
            }
        });
    }
}

/// The end of a `Parse`. An enum has its oid upstream.
pub fn declared_types(mut body: Body, catalog: &Catalog) -> SqlResult<Vec<Option<Type>>> {
    let declared = (0..body.count()?).map(|_| match body.int()? as u32 {
        0 => Ok(None),
        oid if catalog.enums.contains_key(&oid) => Ok(Some(Type::Enum(oid))),
        oid => match Type::from_oid(oid) {
            Some(ty) => Ok(Some(ty).filter(|ty| *ty != Type::Unknown)),
            None => Err(SqlError::unsupported(format!("a parameter of the type with OID {oid}"))),
        },
    });
    let declared = declared.collect::<SqlResult<_>>()?;
    body.end().map(|()| declared)
}

/// A built-in type hides an enum of its name here, as it does in PostgreSQL.
fn named_enums(text: &str, catalog: &Catalog) -> Vec<u32> {
    let bare = |text: &str| text.to_ascii_lowercase().replace('"', "");
    let text = bare(text);
    let is_named = |name: &str| !postgres::has(Kind::Type, name) && text.contains(&bare(name));
    catalog.enums.values().filter(|it| is_named(&it.name)).map(|it| it.oid).collect()
}

/// `None` if one is not known until the query runs.
fn zones(prepared: &Prepared) -> Option<Vec<Zone>> {
    let named = |name: &Expr| Zone::named(name.clone().fold().as_const()?.as_str()?).ok();
    let mut zones: Vec<_> = prepared.named_zones.iter().map(named).collect::<Option<_>>()?;
    let is_local = prepared.reads_zone || prepared.fields().iter().any(|it| is_instant(it.ty));
    zones.extend(prepared.zone.clone().filter(|_| is_local));
    zones.retain(Zone::has_rules);
    Some(zones)
}

/// A plan chooses among ties, orders lists and rounds sums of floats. Equal numbers can also be printed differently.
fn has_open_rows(query: &Query) -> bool {
    use AggregateFunction::{Avg, BoolAnd, BoolOr, Count, Max, Min, Sum};
    let is_fixed = |it: &Aggregate| match it.function {
        Count | BoolAnd | BoolOr => true,
        Min | Max => it.argument_type != Type::Numeric,
        Sum | Avg => !matches!(it.argument_type, Type::Float4 | Type::Float8),
        _ => false,
    };
    query.rel.any(&|rel| match rel {
        Rel::Limit { .. } | Rel::DistinctOn { .. } => true,
        Rel::Aggregate { aggregates, .. } => !aggregates.iter().all(is_fixed),
        _ => false,
    })
}

fn mentions(query: &Query, test: &impl Fn(&Expr) -> bool) -> bool {
    query.rel.any(&|rel| rel.expressions().into_iter().any(|expr| expr.contains(test)))
}

fn is_date_literal(expr: &Expr) -> bool {
    let Expr::Const(value) = expr else { return false };
    let mut values = value.as_array().unwrap_or(std::slice::from_ref(value)).iter();
    values.any(|value| matches!(value, Value::Date(_) | Value::Timestamp(_)))
}

fn reads_dates(query: &Query) -> bool {
    let is_date = |ty: &Type| {
        matches!(ty.element().unwrap_or(*ty), Type::Date | Type::Timestamp | Type::Timestamptz)
    };
    let is_written = |expr: &Expr| match expr {
        Expr::Cast { from, to, .. } => is_date(to) && !is_date(from),
        _ => is_date_literal(expr),
    };
    query.params.iter().any(is_date) || mentions(query, &is_written)
}

/// Recently used routes. When the young generation is full it replaces the old one, so a stream of
/// one-off queries displaces only unused ones.
#[derive(Default)]
pub struct Routes(RwLock<Generations>);

#[derive(Default)]
struct Generations {
    young: FxHashMap<u64, Arc<Route>>,
    young_bytes: usize,
    old: FxHashMap<u64, Arc<Route>>,
}

impl Routes {
    pub fn get(
        &self,
        definition: &[u8],
        zone: Option<&Zone>,
        version: u64,
        catalog: impl FnOnce() -> Arc<Catalog>,
    ) -> Arc<Route> {
        let hash = FxBuildHasher.hash_one((definition, zone.map(Zone::name)));
        let find = |generation: &FxHashMap<u64, Arc<Route>>| {
            generation
                .get(&hash)
                .filter(|it| it.suits(version, zone) && it.is_of(definition))
                .cloned()
        };
        let generations = self.0.read();
        if let Some(route) = find(&generations.young) {
            return route;
        }
        let old = find(&generations.old);
        let earlier = generations.young.get(&hash).or(generations.old.get(&hash));
        let earlier =
            earlier.filter(|it| it.suits(it.version, zone) && it.is_of(definition)).cloned();
        drop(generations);
        let route = old.unwrap_or_else(|| {
            let catalog = catalog();
            let carried = earlier.and_then(|it| it.carried_over(&catalog));
            Arc::new(carried.unwrap_or_else(|| Route::new(definition, zone, catalog)))
        });
        let mut generations = self.0.write();
        generations.young.insert(hash, route.clone());
        generations.young_bytes += definition.len();
        if generations.young.len() > GENERATION_ROUTES || generations.young_bytes > GENERATION_BYTES
        {
            let old = std::mem::take(&mut generations.young);
            let retired =
                std::mem::replace(&mut *generations, Generations { old, ..Default::default() });
            // Freeing thousands of plans should not hold up other connections.
            drop(generations);
            drop(retired);
        }
        route
    }
}
