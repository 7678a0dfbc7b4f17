//! Statements that are parsed, bound and matched to a cache once for all of a node's connections.
//!
//! Invariant: a [`Prepared`] is good for exactly one version of the catalog, and says which.

use std::hash::{BuildHasher, DefaultHasher, Hash, Hasher};
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tributary_query::PreparedWrite;
use tributary_schema::{Action, Cache, Catalog, Field, Query};
use tributary_sql::{Bound, Constants, LockedTables, Parsed, Statement};
use tributary_value::heap::{self, Claim};
use tributary_value::{
    Expr, Meter, SqlError, SqlResult, SqlState, Type, Value, Zone, meter, panics, planning,
};
use tributary_view::{CacheHandle, Views};

use crate::activity::Label;
use crate::codec::{RowDescription, is_instant};
use crate::session::{TOKEN, is_private, report_fields};

/// More than an application has. One that writes literals into its text would fill any number.
const GENERATION_STATEMENTS: usize = 2048;
/// The same for long statements, which take many times their text once they are bound.
const GENERATION_TEXT_BYTES: usize = 1 << 20;
/// A longer statement is nearly always a bulk write that is sent once.
const MAX_SHARED_TEXT_BYTES: usize = 32 << 10;
/// More than a statement of that length takes, unless it repeats much once it is written out.
const MAX_SHARED_BYTES: usize = 32 << 20;
/// So much memory counts as a byte of text. A generation then takes 128 MiB at most.
const BYTES_FOR_TEXT: usize = 128;

pub struct Prepared {
    /// `None` for the empty query.
    pub parsed: Option<Parsed>,
    pub catalog: Arc<Catalog>,
    pub statement: Statement,
    pub params: Vec<Type>,
    /// The time zone that it was bound in, unless that was UTC, and whether that could matter.
    pub zone: Option<Zone>,
    pub reads_zone: bool,
    /// See [`Bound::spells_interval`].
    pub spells_interval: bool,
    /// Whether a `timestamptz` literal has no offset, and the zone that such a one is read in for
    /// good, once a session has given the statement a name.
    pub has_local_literal: bool,
    pub literal_zone: Option<Zone>,
    /// See [`Bound::named_zones`].
    pub named_zones: Vec<Expr>,
    pub constants: Constants,
    /// What they make it fail with whenever it is run, whatever its parameters.
    pub certain_error: Option<Box<SqlError>>,
    pub locked_tables: LockedTables,
    /// `None` unless it returns rows.
    pub description: Option<RowDescription>,
    /// The analysed form of a mutation or `TRUNCATE`, and its command tag.
    pub write: Option<(Arc<PreparedWrite>, &'static str)>,
    caches: Vec<Match>,
    /// For its hits.
    pub label: Label,
    shape: OnceLock<String>,
    /// At most what its constants take, which may be far more than their text.
    constant_bytes: usize,
    /// For what binding has made.
    claim: Claim,
}

/// A cache that can serve a statement.
pub struct Match {
    pub cache: Arc<Cache>,
    /// `None` if the cache's arguments are just the statement's parameters.
    pub arguments: Option<Vec<Expr>>,
    handle: OnceLock<CacheHandle>,
}

impl Prepared {
    pub fn bind(
        parsed: Option<Parsed>,
        declared: &[Option<Type>],
        catalog: Arc<Catalog>,
        zone: Option<&Zone>,
    ) -> SqlResult<Prepared> {
        Self::bind_in(parsed, declared, catalog, [zone, None])
    }

    /// The same statement for one session, which has its own zone for literals.
    pub fn pinned(
        &self,
        catalog: Arc<Catalog>,
        zone: Option<&Zone>,
        literals: &Zone,
    ) -> SqlResult<Prepared> {
        let declared: Vec<_> = self.params.iter().copied().map(Some).collect();
        Self::bind_in(self.parsed.clone(), &declared, catalog, [zone, Some(literals)])
    }

    /// `zones` are the session's, and that of literals.
    ///
    /// Only binding shows whether a cache serves a statement, so a full node refuses it afterwards,
    /// for what it would keep. Without its tree, nearly any is too small to be refused.
    fn bind_in(
        parsed: Option<Parsed>,
        declared: &[Option<Type>],
        catalog: Arc<Catalog>,
        zones: [Option<&Zone>; 2],
    ) -> SqlResult<Prepared> {
        let mut bound = heap::in_passing(|| Self::bind_measured(parsed, declared, catalog, zones))?;
        let is_long =
            bound.parsed.as_ref().is_some_and(|it| it.text().len() > MAX_SHARED_TEXT_BYTES);
        let is_crowded = heap::is_crowded();
        let needs_room = is_crowded && (bound.matches_a_cache() || bound.check_room().is_err());
        if (is_long || needs_room)
            && matches!(bound.statement, Statement::Select { .. } | Statement::Mutation(_))
        {
            bound.parsed = bound.parsed.map(Parsed::without_tree);
        }
        if is_crowded {
            bound.check_room()?;
        }
        Ok(bound)
    }

    /// Its tree and what it was bound to each have a claim.
    fn check_room(&self) -> SqlResult<()> {
        heap::check_reserve(self.parsed.as_ref().map_or(0, Parsed::bytes).max(self.claim.bytes()))
    }

    fn bind_measured(
        parsed: Option<Parsed>,
        declared: &[Option<Type>],
        catalog: Arc<Catalog>,
        zones: [Option<&Zone>; 2],
    ) -> SqlResult<Prepared> {
        let parsed = parsed.map(Parsed::with_tree).transpose()?;
        let mut meter = Meter::new(meter::EVALUATION_STEPS);
        let bind = || panics::contain(|| Self::bind_unmetered(parsed, declared, catalog, zones));
        let (bound, bytes) = heap::measure(|| meter.run(|| planning::run(bind)));
        let mut bound = bound?;
        bound.constant_bytes = (meter.used() / meter::STEPS_PER_BYTE) as usize;
        bound.claim = Claim::of(bytes);
        Ok(bound)
    }

    fn bind_unmetered(
        parsed: Option<Parsed>,
        declared: &[Option<Type>],
        catalog: Arc<Catalog>,
        [zone, literal_zone]: [Option<&Zone>; 2],
    ) -> SqlResult<Prepared> {
        let Bound {
            statement,
            reads_zone,
            spells_interval,
            has_local_literal,
            named_zones,
            constants,
            locked_tables,
        } = match &parsed {
            Some(parsed) => tributary_sql::bind_in(parsed, &catalog, declared, zone, literal_zone)?,
            None => Bound {
                statement: Statement::Nothing { tag: "" },
                reads_zone: false,
                spells_interval: false,
                has_local_literal: false,
                named_zones: Vec::new(),
                constants: Constants::default(),
                locked_tables: LockedTables::default(),
            },
        };
        // A client sends a value for each parameter that it declared, used or not.
        let mut params = statement.params().to_vec();
        params.extend(declared.iter().skip(params.len()).map(|ty| ty.unwrap_or(Type::Text)));
        let caches = match &statement {
            // The id of a cache that has not been committed may yet be given to another.
            Statement::Select { query, locks: false, .. } if !is_private(&catalog) => {
                matches(query, params.len(), &catalog)
            }
            _ => Vec::new(),
        };
        let text = parsed.as_ref().filter(|_| !caches.is_empty()).map(Parsed::text);
        Ok(Prepared {
            label: text.map(Label::of).unwrap_or_default(),
            description: fields(&statement).map(RowDescription::new),
            write: analyse_write(&statement, &catalog)?,
            shape: OnceLock::new(),
            constant_bytes: 0,
            claim: Claim::default(),
            zone: zone.cloned(),
            has_local_literal,
            literal_zone: literal_zone.cloned(),
            named_zones,
            certain_error: constants.error(&[]).map(Box::new),
            constants,
            locked_tables,
            spells_interval,
            reads_zone: reads_zone || params.iter().any(|ty| is_instant(*ty)),
            parsed,
            catalog,
            statement,
            params,
            caches,
        })
    }

    pub fn text(&self) -> &str {
        self.parsed.as_ref().map_or("", Parsed::text)
    }

    /// Whether it is a query with `FOR UPDATE` or one of its kin.
    pub fn locks(&self) -> bool {
        matches!(self.statement, Statement::Select { locks: true, .. })
    }

    pub fn shows_token(&self) -> bool {
        matches!(&self.statement, Statement::Show { name } if name == TOKEN)
    }

    pub fn changes_catalog(&self) -> bool {
        use Statement::{CreateCache, Ddl, DropCache, LockTables, Role};
        matches!(
            self.statement,
            Ddl(_) | Role(_) | LockTables(_) | CreateCache { .. } | DropCache { .. }
        )
    }

    /// Fails if PostgreSQL would run it only outside `BEGIN`, and as its query's only statement.
    pub fn check_fits_a_block(&self) -> SqlResult<()> {
        let command = match &self.statement {
            Statement::Nothing { tag: tag @ "VACUUM" } => (*tag).to_owned(),
            Statement::Ddl(ddl) if ddl.is_concurrent() => format!("{} CONCURRENTLY", ddl.tag()),
            _ => return Ok(()),
        };
        let message = format!("{command} cannot run inside a transaction block");
        Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message))
    }

    pub fn fields(&self) -> &[Field] {
        self.description.as_ref().map_or(&[], RowDescription::fields)
    }

    /// The memory that it keeps alive, as far as the allocator has measured that.
    pub fn bytes(&self) -> usize {
        self.claim.bytes() + self.parsed.as_ref().map_or(0, Parsed::bytes)
    }

    /// What it counts for against a connection's limits. It goes by the text, unless that misleads.
    pub fn weight(&self) -> usize {
        let text = self.parsed.as_ref().map_or(0, |parsed| parsed.text().len());
        (2048 + self.constant_bytes + 16 * text).max(self.bytes() / 8)
    }

    /// About what a transaction holds of it until it ends.
    pub fn kept_bytes(&self) -> usize {
        /// The text and constants of a short statement.
        const ORDINARY: usize = 4 << 10;
        let bytes = self.constant_bytes + self.parsed.as_ref().map_or(0, |it| it.text().len());
        if self.changes_catalog() { bytes + ORDINARY } else { 0 }
    }

    /// The oldest matching cache that has been published.
    pub fn cache(&self, views: &Views) -> Option<(&Match, &CacheHandle)> {
        self.caches.iter().find_map(|matched| match matched.handle.get() {
            Some(handle) => Some((matched, handle)),
            None => views
                .handle_of(matched.cache.id)
                .map(|new| (matched, matched.handle.get_or_init(|| new))),
        })
    }

    /// Of those that match it.
    pub fn cache_names(&self) -> impl Iterator<Item = &str> {
        self.caches.iter().map(|it| &*it.cache.name)
    }

    pub fn matches_a_cache(&self) -> bool {
        !self.caches.is_empty()
    }

    /// The same for calls that one key of a cache would serve.
    pub fn hash_of_call(&self, params: &[Value]) -> u64 {
        let mut hasher = DefaultHasher::new();
        (self.parsed.as_ref().map(Parsed::text), params).hash(&mut hasher);
        hasher.finish()
    }

    /// The same for all statements that one cache would serve.
    pub fn shape(&self) -> &str {
        self.shape.get_or_init(|| self.parsed.as_ref().map(Parsed::normalized).unwrap_or_default())
    }
}

pub fn matches(query: &Query, params: usize, catalog: &Catalog) -> Vec<Match> {
    let matching = catalog.caches.values().filter_map(|cache| {
        let arguments = tributary_sql::match_shape(cache, query)?;
        let direct = arguments.iter().cloned().eq((0..params).map(Expr::Param));
        let arguments = (!direct).then_some(arguments);
        Some(Match { cache: cache.clone(), arguments, handle: OnceLock::new() })
    });
    matching.collect()
}

fn fields(statement: &Statement) -> Option<Vec<Field>> {
    match statement {
        Statement::Select { query, .. } => Some(query.columns.clone()),
        Statement::Mutation(mutation) if !mutation.returning.is_empty() => {
            Some(mutation.returning.iter().map(|(field, _)| field.clone()).collect())
        }
        other => report_fields(other),
    }
}

fn analyse_write(
    statement: &Statement,
    catalog: &Catalog,
) -> SqlResult<Option<(Arc<PreparedWrite>, &'static str)>> {
    Ok(match statement {
        Statement::Mutation(mutation) => {
            let tag = match mutation.action {
                Action::Insert { .. } => "INSERT 0",
                Action::Update { .. } => "UPDATE",
                Action::Delete { .. } => "DELETE",
            };
            Some((PreparedWrite::new(mutation.clone(), catalog)?, tag))
        }
        Statement::Truncate(deletes, ..) => {
            let tables = deletes.iter().map(|delete| delete.table).collect();
            Some((PreparedWrite::truncate(tables), "TRUNCATE TABLE"))
        }
        _ => None,
    })
}

/// Recently used statements, by their text and declared parameter types.
///
/// When the young generation fills up it replaces the old one, and a statement found in the old
/// one becomes young again. So a stream of one-off statements displaces only unused ones.
#[derive(Default)]
pub struct Statements(RwLock<Generations>);

#[derive(Default)]
struct Generations {
    /// Of the catalog that they all are bound to.
    version: u64,
    young: FxHashMap<u64, Filed>,
    young_bytes: usize,
    old: FxHashMap<u64, Filed>,
}

struct Filed {
    text: Box<str>,
    declared: Box<[Option<Type>]>,
    prepared: Arc<Prepared>,
}

impl Statements {
    pub fn get(
        &self,
        text: &str,
        declared: &[Option<Type>],
        version: u64,
    ) -> Option<Arc<Prepared>> {
        let hash = FxBuildHasher.hash_one((text, declared));
        let find = |generation: &FxHashMap<u64, Filed>| {
            let entry = generation.get(&hash)?;
            let same = *entry.text == *text && *entry.declared == *declared;
            (same && entry.prepared.catalog.version == version).then(|| entry.prepared.clone())
        };
        let generations = self.0.read();
        if let Some(prepared) = find(&generations.young) {
            return Some(prepared);
        }
        let prepared = find(&generations.old)?;
        drop(generations);
        self.insert(text, declared, &prepared);
        Some(prepared)
    }

    pub fn insert(&self, text: &str, declared: &[Option<Type>], prepared: &Arc<Prepared>) {
        let bytes = text.len() + prepared.constant_bytes / 16;
        if bytes > MAX_SHARED_TEXT_BYTES
            || prepared.bytes() > MAX_SHARED_BYTES
            || heap::is_crowded()
        {
            return;
        }
        let bytes = bytes.max(prepared.bytes() / BYTES_FOR_TEXT);
        let hash = FxBuildHasher.hash_one((text, declared));
        let entry =
            Filed { text: text.into(), declared: declared.into(), prepared: prepared.clone() };
        let mut generations = self.0.write();
        let version = prepared.catalog.version;
        if version < generations.version {
            return;
        }
        // No statement of an older catalog will be asked for again.
        let next = || Generations { version, ..Default::default() };
        let _outdated =
            (version > generations.version).then(|| std::mem::replace(&mut *generations, next()));
        generations.young.insert(hash, entry);
        generations.young_bytes += bytes;
        if generations.young.len() > GENERATION_STATEMENTS
            || generations.young_bytes > GENERATION_TEXT_BYTES
        {
            let old = std::mem::take(&mut generations.young);
            let retired = std::mem::replace(&mut *generations, Generations { old, ..next() });
            // Freeing thousands of plans should not hold up other connections.
            drop(generations);
            drop(retired);
        } else {
            drop(generations);
        }
    }
}
