//! Everything that DDL defines.
//!
//! Invariants: an id is never reused, and a column keeps its position for the life of its table.
//! So a stored row or plan never has to be rewritten when a table is altered.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tributary_value::wire::{self, Format};
use tributary_value::{Enum, Expr, SqlResult, Type, Value};

use crate::tagged::always_tagged;
use crate::{
    Addition, Doubts, Field, Input, Lease, LeaseId, Map, NotedLoss, Plan, Query, Reference,
    Restoring, Resumption, Role, Source, Sql, Texts, Upstream,
};

/// The only database, unless a PostgreSQL is followed.
pub const DATABASE: &str = "tributary";

/// An oid has only 32 bits, and each `setval` takes an id. So oids repeat after this many ids, and no
/// two tables or sequences that exist together have ids that differ by a multiple of it.
pub const ID_PERIOD: u32 = 1_900_000;

macro_rules! ids {
    ($($name:ident),*) => {$(
        /// From [`Catalog::next_id`].
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u32);
    )*};
}
ids!(TableId, SourceId, CacheId, SequenceId);

/// A catalog is immutable. DDL builds the next version and swaps it in at the sequencer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self", default)]
pub struct Catalog {
    pub version: u64,
    /// Ids of all kinds come from this one counter.
    pub last_id: u32,
    pub tables: Map<TableId, Arc<Table>>,
    pub sources: Map<SourceId, Arc<Source>>,
    pub caches: Map<CacheId, Arc<Cache>>,
    pub views: Map<String, Arc<View>>,
    pub sequences: Map<SequenceId, Arc<Sequence>>,
    pub roles: Map<String, Role>,
    pub declarations: imbl::Vector<Declaration>,
    /// Constraints that bind new writes, but that older rows may still break. No read may rely on
    /// one: in particular, the claims of such a [`Unique`] are incomplete.
    pub unvalidated: BTreeSet<(TableId, Constraint)>,
    /// The lone statements that are checking older rows, by their owners.
    pub unfinished: Map<LeaseId, Arc<Addition>>,
    pub texts: Texts,
    /// The first epoch at which the rows are as this catalog says: its constraints hold, and what
    /// its migrations wrote is there. Nothing that is bound to it may read at an earlier one.
    pub since: u64,
    pub leases: Map<LeaseId, Arc<Lease>>,
    /// The revision that a table got when its name or columns last changed, it gained a [`Unique`],
    /// or a migration that had locked it committed. A write that was drafted earlier is refused.
    pub rewritten: Map<TableId, u32>,
    /// The PostgreSQL that the tables are copies of, if they are not the cluster's own.
    pub upstream: Option<Arc<Upstream>>,
    /// By oid.
    pub enums: Map<u32, Arc<Enum>>,
    pub doubts: Doubts,
    /// The last of each shard that has had one.
    pub losses: Map<u32, NotedLoss>,
    /// The restore that has begun here and not returned, if one has.
    pub restoring: Option<Restoring>,
    /// What an upgrade has raised the version that all nodes go by to, or 0.
    #[serde(skip_serializing_if = "is_zero")]
    pub cluster_version: u32,
}

/// So that what has no version is stored as it was before there were any.
pub(crate) fn is_zero(version: &u32) -> bool {
    *version == 0
}

always_tagged!(Catalog);

impl Catalog {
    /// Tables, sources, caches and sequences share one series of ids, so none is ever reused.
    pub fn next_id(&mut self) -> u32 {
        self.last_id += 1;
        while self.last_id >= ID_PERIOD && self.id_like(self.last_id).is_some() {
            self.last_id += 1;
        }
        self.last_id
    }

    /// The id of the one table or sequence whose id differs from `id` by whole [`ID_PERIOD`]s.
    pub fn id_like(&self, id: u32) -> Option<u32> {
        (id % ID_PERIOD..=self.last_id.max(id)).step_by(ID_PERIOD as usize).find(|id| {
            self.tables.contains_key(&TableId(*id)) || self.sequences.contains_key(&SequenceId(*id))
        })
    }

    /// What any role that `pg_roles` lists may do.
    pub fn access_of(&self, role: &str) -> SqlResult<crate::Access> {
        crate::role::access_of(role, &self.roles)
    }

    /// Never a table of claims.
    pub fn table_named(&self, name: &str) -> Option<&Arc<Table>> {
        self.tables.values().find(|table| !table.hidden && table.name == name)
    }

    /// The table whose claims `table` holds, if it holds any, and otherwise `table`.
    pub fn claimant<'a>(&'a self, table: &'a Table) -> &'a Table {
        let claims_here = |it: &&Arc<Table>| it.uniques.iter().any(|it| it.claims == table.id);
        let found = table.hidden.then(|| self.tables.values().find(claims_here));
        found.flatten().map_or(table, |claimant| claimant)
    }

    /// It goes through all the caches.
    pub fn cache_named(&self, name: &str) -> Option<&Arc<Cache>> {
        self.caches.values().find(|cache| cache.name == name)
    }

    /// Their names, each after those of the views that it reads.
    pub fn views_in_order(&self) -> Vec<String> {
        let mut waiting = BTreeSet::from_iter(self.views.keys());
        let (mut path, mut ordered) = (Vec::new(), Vec::new());
        while let Some(name) = path.pop().or_else(|| waiting.pop_first()) {
            match self.views[name].views.iter().find_map(|it| waiting.take(it)) {
                Some(read) => path.extend([name, read]),
                None => ordered.push(name.clone()),
            }
        }
        ordered
    }

    /// It goes through all the sequences.
    pub fn sequence_named(&self, name: &str) -> Option<&Arc<Sequence>> {
        self.sequences.values().find(|sequence| sequence.name == name)
    }

    /// It goes through all the enums.
    pub fn enum_named(&self, name: &str) -> Option<&Arc<Enum>> {
        self.enums.values().find(|it| it.name == name)
    }

    /// The enum that `ty` is, or is an array of.
    pub fn enum_of(&self, ty: Type) -> Option<&Arc<Enum>> {
        self.enums.get(&ty.enum_oid()?)
    }

    /// [`wire::read`], for enums too.
    #[inline]
    pub fn read_value(&self, bytes: &[u8], ty: Type, format: Format) -> SqlResult<Value> {
        match self.enum_of(ty) {
            Some(definition) => definition.read(bytes, ty, format),
            None => wire::read(bytes, ty, format),
        }
    }

    /// The sequence of a `serial` or identity column.
    pub fn sequence_of(&self, table: TableId, column: usize) -> Option<&Arc<Sequence>> {
        self.sequences.values().find(|sequence| sequence.owner == Some((table, column)))
    }

    /// The constraints of a table that no shard has to know of.
    pub fn declarations_of(&self, table: TableId) -> impl Iterator<Item = &Declaration> {
        self.declarations.iter().filter(move |declaration| declaration.table == table)
    }

    /// [`Table::declared_key`] in the order in which it was written, wherever its shard key stood.
    pub fn written_key(&self, table: &Table) -> Option<Vec<usize>> {
        let mut key = table.declared_key()?.to_vec();
        let place = self.texts.shard_key_places.get(&table.id);
        if let Some(moved) = place.and_then(|place| key.get_mut(..=*place)) {
            moved.rotate_left(1);
        }
        Some(key)
    }

    /// Whether every row of `table` has its claim, so that a row can be found through it.
    pub fn is_validated(&self, table: TableId, unique: &Unique) -> bool {
        !self.unvalidated.contains(&(table, Constraint::Unique(unique.claims)))
    }

    /// Gives `table` a revision that no earlier write is carried over to.
    pub fn mark_rewritten(&mut self, table: TableId) {
        if let Some(table) = self.tables.get_mut(&table).map(Arc::make_mut) {
            table.revision += 1;
            self.rewritten.insert(table.id, table.revision);
        }
    }

    /// Whether a write that was drafted for this revision of `table` has to be refused.
    pub fn is_rewritten_since(&self, table: TableId, revision: u32) -> bool {
        self.rewritten.get(&table).is_some_and(|at| revision < *at)
    }

    /// Removes the sources that no cache or index reads, directly or through another source, but for spares.
    pub fn drop_unused_sources(&mut self) {
        let cached = self.caches.values().flat_map(|cache| cache.sources.iter().copied());
        let indexes = self.tables.values().flat_map(|table| &table.indexes);
        let mut pending: Vec<SourceId> = cached.chain(indexes.map(|index| index.source)).collect();
        pending.extend(self.spares().into_iter().map(|(_, spare)| spare));
        let mut used = BTreeSet::new();
        while let Some(id) = pending.pop() {
            let Some(source) = self.sources.get(&id).filter(|_| used.insert(id)) else { continue };
            let attached = source.definition.attachments.iter().map(|a| a.input);
            for input in attached.chain([source.definition.base]) {
                if let Input::Tally(tally) = input {
                    pending.push(tally);
                }
            }
        }
        self.sources.retain(|id, _| used.contains(id));
    }
}

/// A table's definition. Its rows are spread over the shards by the first column of its key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub id: TableId,
    pub name: String,
    /// Rises with each change to the name, columns or constraints. A shard refuses a write that
    /// was planned against another revision.
    pub revision: u32,
    pub columns: Vec<Column>,
    /// The primary key in storage order: the shard key, then the rest as declared.
    pub key: Vec<usize>,
    pub key_name: String,
    pub checks: Vec<Check>,
    pub uniques: Vec<Unique>,
    pub indexes: Vec<Index>,
    /// Whether no statement can name it, as when it only holds the claims of another table's [`Unique`].
    pub hidden: bool,
}

impl Table {
    /// A visible table with no columns yet.
    pub fn empty(id: TableId, name: &str) -> Table {
        Table {
            id,
            name: name.to_owned(),
            revision: 0,
            columns: Vec::new(),
            key: Vec::new(),
            key_name: String::new(),
            checks: Vec::new(),
            uniques: Vec::new(),
            indexes: Vec::new(),
            hidden: false,
        }
    }

    /// With their positions.
    pub fn visible_columns(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| !column.hidden)
    }

    /// Its position in a row. Hidden columns have no name.
    pub fn column_named(&self, name: &str) -> Option<usize> {
        self.visible_columns().find(|(_, column)| column.name == name).map(|(index, _)| index)
    }

    /// The primary key as the user knows it. One that was added to a table with a generated key is
    /// the [`Unique`] called `key_name`, and does not decide where rows are stored.
    pub fn declared_key(&self) -> Option<&[usize]> {
        if !self.columns[self.key[0]].hidden {
            return Some(&self.key);
        }
        let added = self.uniques.iter().find(|unique| unique.name == self.key_name);
        added.map(|unique| &unique.columns[..])
    }
}

/// One column of a table. It keeps its position for as long as the table exists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub ty: Type,
    /// PostgreSQL's typmod, or -1.
    pub modifier: i32,
    pub not_null: bool,
    pub default: Option<Expr>,
    /// The value in rows that were stored before this column was added, and so are shorter.
    pub missing: Value,
    /// Dropped, or the generated key of a table that declared none.
    pub hidden: bool,
}

impl Column {
    /// A visible `NOT NULL` column with no default.
    pub fn required(name: &str, ty: Type) -> Column {
        Column {
            name: name.into(),
            ty,
            modifier: -1,
            not_null: true,
            default: None,
            missing: Value::Null,
            hidden: false,
        }
    }

    /// How a result describes it.
    pub fn field(&self) -> Field {
        Field { name: self.name.clone(), ty: self.ty, modifier: self.modifier }
    }
}

/// A `CHECK` constraint, which a shard tests on every row that it stores.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Check {
    pub name: String,
    pub condition: Expr,
}

impl Check {
    /// One that only makes the `evaluations` of an index for the rows that pass its `predicate`. It is true unless it fails.
    pub fn of_index(name: String, predicate: Expr, evaluations: Expr) -> Check {
        let (arms, otherwise) = (vec![(predicate, evaluations)], Expr::And(Vec::new()).into());
        Check { name, condition: Expr::Case { arms, otherwise } }
    }

    /// A shard has no texts, and knows such a one by its empty conjunction, which no SQL is bound to.
    pub fn is_of_index(&self) -> bool {
        matches!(&self.condition, Expr::Case { otherwise, .. } if **otherwise == Expr::And(Vec::new()))
    }
}

/// A row claims its values of `columns`, unless one is null, with a row in the table `claims`:
/// those values, which are that table's key, followed by the claimant's key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unique {
    pub name: String,
    /// With a `formula`, these are the columns that it reads, and are no key.
    pub columns: Vec<usize>,
    pub claims: TableId,
    /// Without one it is stored just as before, so a replica that applies an older entry again writes the same bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub formula: Option<ClaimFormula>,
}

/// What a row claims under a unique index that is partial, or is on expressions. Nothing in it can fail.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClaimFormula {
    pub values: Vec<Expr>,
    /// A row claims nothing unless all of these hold.
    pub conditions: Vec<Expr>,
}

impl Unique {
    /// The columns in which no two rows agree, if it is that simple.
    pub fn plain_key(&self) -> Option<&Vec<usize>> {
        self.formula.is_none().then_some(&self.columns)
    }

    /// What a row claims, as expressions of that row.
    pub fn values(&self) -> Vec<Expr> {
        let plain = || self.columns.iter().copied().map(Expr::Column).collect();
        self.formula.as_ref().map_or_else(plain, |it| it.values.clone())
    }

    /// Whether every row that passes the conditions `known` is one that it covers.
    pub fn covers(&self, known: &[Expr]) -> bool {
        self.formula.iter().flat_map(|it| &it.conditions).all(|it| known.contains(it))
    }

    /// The values that `row` claims, if any.
    pub fn claimed_by(&self, row: &[Value]) -> Option<Vec<Value>> {
        let eval = |expr: &Expr| expr.eval_total(row).expect("only a panic can fail it");
        let values: Vec<Value> = match &self.formula {
            None => self.columns.iter().map(|column| row[*column].clone()).collect(),
            Some(it) if it.conditions.iter().any(|it| eval(it) != Value::Bool(true)) => {
                return None;
            }
            Some(it) => it.values.iter().map(eval).collect(),
        };
        (!values.iter().any(Value::is_null)).then_some(values)
    }
}

/// The source of one [`Ordering`](crate::Ordering) of the index, `UNIQUE` or primary key that has this name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Index {
    pub name: String,
    pub columns: Vec<usize>,
    pub source: SourceId,
}

/// A query named by `CREATE CACHE`, with its plan and the sources which that reads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cache {
    pub id: CacheId,
    pub name: String,
    pub sql: String,
    /// Its parameters are the cache's arguments. An `IN` list of parameters is one array.
    pub query: Query,
    pub plan: Plan,
    #[serde(default)]
    pub clock: crate::Clock,
    /// Every source that its plans read, directly or through another.
    pub sources: Vec<SourceId>,
}

/// A view is inlined wherever it is named.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub name: String,
    pub sql: Sql,
    pub query: Query,
    /// The views that its text names.
    pub views: BTreeSet<String>,
    /// Whether it would mean something else outside UTC.
    pub reads_zone: bool,
}

/// Its `n`th value, from 0, is `start + n * increment`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sequence {
    pub id: SequenceId,
    pub name: String,
    pub start: i64,
    /// The `start` that it was made with, before any restart.
    pub first: i64,
    pub increment: i64,
    /// The `serial` or identity column that it is dropped with.
    pub owner: Option<(TableId, usize)>,
    pub identity: Option<Identity>,
    /// Its `AS`.
    pub declared: Option<Type>,
    /// Each restart gives it a new id. This one stays, and tells it from others that have had its name.
    pub first_id: SequenceId,
    pub resumption: Resumption,
    /// `None` for `NO MINVALUE`.
    pub min: Option<i64>,
    pub max: Option<i64>,
    pub cache: i64,
}

/// Whether an `INSERT` may give an identity column a value of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Identity {
    Always,
    ByDefault,
}

/// A constraint that no shard has to know of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Declaration {
    pub table: TableId,
    pub name: String,
    pub columns: Vec<usize>,
    /// For a foreign key, what it refers to. Otherwise this is a `UNIQUE`
    /// that holds the whole primary key, and so cannot be broken.
    pub references: Option<Reference>,
}

impl Declaration {
    /// Whether it is a foreign key to that table.
    pub fn refers_to(&self, table: TableId) -> bool {
        self.references.as_ref().is_some_and(|it| it.parent == table)
    }
}

/// Names one constraint of a table.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Constraint {
    NotNull(usize),
    /// A `CHECK` or a foreign key, by its name.
    Check(String),
    /// By its table of claims.
    Unique(TableId),
}
