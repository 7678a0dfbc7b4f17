//! The catalog, with what it knows of a PostgreSQL that is followed, and the deltas between its versions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::{
    CacheId, Direction, Enum, Expr, Plan, Query, SequenceId, Source, SourceId, TableId, Type, Value,
};

/// A hidden table that every catalog has. Entries of format 3 write to it. Under its id,
/// [`Texts::constraints`] has notes that are not texts.
pub const LOCKS: TableId = 1 << 31;

/// The keys whose values differ, with the new value if there is one.
pub type Edits<K, V> = Vec<(K, Option<V>)>;

frozen! {
    #[derive(Default)]
    pub struct Catalog {
        pub version: u64,
        pub last_id: u32,
        pub tables: BTreeMap<TableId, Arc<Table>>,
        pub sources: BTreeMap<SourceId, Arc<Source>>,
        pub caches: BTreeMap<CacheId, Arc<Cache>>,
        pub views: BTreeMap<String, Arc<View>>,
        pub sequences: BTreeMap<SequenceId, Sequence>,
        pub roles: BTreeMap<String, Role>,
        pub declarations: Vec<Declaration>,
        /// A set, in no order that matters.
        pub unvalidated: Vec<(TableId, Constraint)>,
        pub provisional: Vec<(TableId, usize)>,
        pub texts: Texts,
        pub since: u64,
        pub leases: BTreeMap<LeaseId, Lease>,
        pub rewritten: BTreeMap<TableId, u32>,
        pub upstream: Option<Arc<Upstream>>,
        pub enums: BTreeMap<u32, Enum>,
    }
    pub struct Table {
        pub id: TableId, pub name: String, pub revision: u32, pub columns: Vec<Column>, pub key: Vec<usize>,
        pub key_name: String, pub checks: Vec<Check>, pub uniques: Vec<Unique>, pub indexes: Vec<Index>,
        pub hidden: bool,
    }
    pub struct Column {
        pub name: String, pub ty: Type, pub modifier: i32, pub not_null: bool, pub default: Option<Expr>,
        pub missing: Value, pub hidden: bool,
    }
    pub struct Check { pub name: String, pub condition: Expr }
    pub struct Unique { pub name: String, pub columns: Vec<usize>, pub claims: TableId }
    pub struct Index { pub name: String, pub columns: Vec<usize>, pub source: SourceId }
    pub struct Cache {
        pub id: CacheId, pub name: String, pub sql: String, pub query: Query, pub plan: Plan,
        pub sources: Vec<SourceId>,
    }
    pub struct View {
        pub name: String, pub sql: String, pub query: Query, pub views: BTreeSet<String>, pub reads_zone: bool,
    }
    pub struct Sequence {
        pub id: SequenceId, pub name: String, pub start: i64, pub first: i64, pub increment: i64,
        pub owner: Option<(TableId, usize)>, pub identity: Option<Identity>,
    }
    pub enum Identity { Always, ByDefault }
    pub struct Role { pub id: u32, pub access: Access, pub verifier: Option<String> }
    pub enum Access { ReadOnly, ReadWrite, Admin }

    pub struct Declaration {
        pub table: TableId, pub name: String, pub columns: Vec<usize>, pub references: References,
    }
    pub enum References {
        Nothing, Unenforced((TableId, Vec<usize>)), Enforced((TableId, Vec<usize>), Rules),
    }
    pub struct Rules {
        pub on_delete: Reaction, pub on_update: Reaction, pub set_on_delete: Vec<usize>,
        pub is_match_full: bool, pub timing: Timing, pub binds_children: bool, pub binds_parents: bool,
    }
    pub enum Reaction { NoAction, Restrict, Cascade, SetNull, SetDefault }
    pub enum Timing { NotDeferrable, Immediate, Deferred }
    pub enum Constraint { NotNull(usize), Check(String), Unique(TableId), Unfinished(Arc<Unfinished>) }
    pub struct Addition {
        pub before: Arc<Table>, pub after: Arc<Table>, pub declarations: Vec<Declaration>,
        pub defaults: Vec<(usize, DefaultText)>,
    }
    #[derive(Copy, Eq, PartialOrd, Ord)]
    pub struct LeaseId { pub node: u32, pub nonce: u64 }
    pub struct Lease { pub locked: BTreeSet<TableId>, pub created: BTreeMap<TableId, Arc<Table>> }

    #[derive(Default)]
    pub struct Texts {
        pub defaults: BTreeMap<(TableId, usize), DefaultText>,
        pub constraints: BTreeMap<(TableId, String), String>,
        pub indexes: BTreeMap<String, IndexText>,
    }
    pub struct DefaultText { pub sql: String, pub reads_zone: bool }
    pub struct IndexText {
        pub table: TableId, pub unique: bool, pub method: String, pub parts: Vec<IndexPart>,
        pub predicate: Option<String>, pub reads: BTreeSet<usize>,
    }
    pub struct IndexPart { pub key: IndexKey, pub class: Option<String>, pub direction: Direction }
    pub enum IndexKey { Column(usize), Expression(String) }

    pub struct Upstream {
        pub server: Server, pub position: TableId, pub follower: Option<u32>, pub term: u64,
        pub lineage: String, pub fingerprint: String, pub collation: Collation,
        pub overloaded: BTreeSet<String>, pub tables: BTreeMap<String, Followed>,
        pub obstacles: BTreeMap<String, String>, pub caches: BTreeMap<String, Wanted>,
    }
    pub struct Server {
        pub host: String, pub port: u16, pub database: String, pub user: String,
        pub password: Option<String>, pub tls: Tls,
    }
    pub enum Tls { Disable, Prefer, Require, Verify(String), VerifyCa(String), Bound(Box<Tls>) }
    pub struct Wanted { pub sql: String, pub tables: BTreeSet<String>, pub problem: Option<String> }
    pub struct Followed { pub id: TableId, pub relation: Relation, pub numbers: Vec<i16>, pub is_copied: bool }
    pub struct Relation {
        pub oid: u32, pub name: String, pub storage: u32, pub membership: Option<u32>, pub key: Vec<i16>,
        pub attributes: Vec<Attribute>, pub last_number: i16, pub obstacle: Option<String>,
    }
    pub struct Attribute {
        pub number: i16, pub name: String, pub declared: u32, pub base: u32, pub type_name: String,
        pub size: i16, pub modifier: i32, pub labels: Option<BTreeMap<u64, (i64, String)>>,
        pub collation: Option<Collation>, pub is_generated: bool, pub is_irregular: bool,
        pub missing: Option<String>,
    }
    pub struct Collation { pub equality: bool, pub order: bool, pub case: bool }

    pub struct Delta {
        pub version: u64, pub last_id: u32, pub since: u64, pub leases: Edits<LeaseId, Lease>,
        pub definitions: Definitions,
    }
    pub struct Definitions {
        pub tables: Edits<TableId, Arc<Table>>,
        pub sources: Edits<SourceId, Arc<Source>>,
        pub caches: Edits<CacheId, Arc<Cache>>,
        pub sequences: Edits<SequenceId, Sequence>,
        pub views: Edits<String, Arc<View>>,
        pub enums: Edits<u32, Enum>,
        pub roles: Edits<String, Role>,
        pub declarations: Splice,
        /// The members that come or go.
        pub unvalidated: Vec<(TableId, Constraint)>,
        pub provisional: Vec<(TableId, usize)>,
        pub rewritten: Edits<TableId, u32>,
        pub defaults: Edits<(TableId, usize), DefaultText>,
        pub constraints: Edits<(TableId, String), String>,
        pub indexes: Edits<String, IndexText>,
        pub upstream: Option<Option<Arc<Upstream>>>,
    }
    pub struct Splice { pub start: usize, pub removed: usize, pub inserted: Vec<Declaration> }
}

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Unfinished {
    pub owner: LeaseId,
    pub addition: Addition,
}

/// As a member of [`Catalog::unvalidated`], it is known by its owner.
impl PartialEq for Unfinished {
    fn eq(&self, other: &Self) -> bool {
        self.owner == other.owner
    }
}

impl Table {
    /// See [`LOCKS`].
    pub fn of_locks() -> Table {
        let column = |name: &str| Column {
            name: name.into(),
            ty: Type::Int8,
            modifier: -1,
            not_null: true,
            default: None,
            missing: Value::Null,
            hidden: false,
        };
        Table {
            id: LOCKS,
            name: "locks".into(),
            revision: 0,
            columns: vec![column("slot"), column("stamp")],
            key: vec![0],
            key_name: String::new(),
            checks: Vec::new(),
            uniques: Vec::new(),
            indexes: Vec::new(),
            hidden: true,
        }
    }
}

impl Delta {
    /// `catalog` must be the one that it was made from.
    pub fn apply(&self, catalog: &mut Catalog) {
        (catalog.version, catalog.last_id, catalog.since) =
            (self.version, self.last_id, self.since);
        let changed = &self.definitions;
        edit(&mut catalog.leases, &self.leases);
        edit(&mut catalog.tables, &changed.tables);
        edit(&mut catalog.sources, &changed.sources);
        edit(&mut catalog.caches, &changed.caches);
        edit(&mut catalog.sequences, &changed.sequences);
        edit(&mut catalog.views, &changed.views);
        edit(&mut catalog.enums, &changed.enums);
        edit(&mut catalog.roles, &changed.roles);
        edit(&mut catalog.rewritten, &changed.rewritten);
        edit(&mut catalog.texts.defaults, &changed.defaults);
        edit(&mut catalog.texts.constraints, &changed.constraints);
        edit(&mut catalog.texts.indexes, &changed.indexes);
        let Splice { start, removed, inserted } = &changed.declarations;
        let kept = catalog.declarations.len();
        let replaced = kept.min(*start)..kept.min(start.saturating_add(*removed));
        catalog.declarations.splice(replaced, inserted.iter().cloned());
        toggle(&mut catalog.unvalidated, &changed.unvalidated);
        toggle(&mut catalog.provisional, &changed.provisional);
        if let Some(upstream) = &changed.upstream {
            catalog.upstream = upstream.clone();
        }
    }
}

fn edit<K: Ord + Clone, V: Clone>(map: &mut BTreeMap<K, V>, edits: &Edits<K, V>) {
    for (key, value) in edits {
        match value {
            Some(value) => map.insert(key.clone(), value.clone()),
            None => map.remove(key),
        };
    }
}

fn toggle<T: PartialEq + Clone>(set: &mut Vec<T>, members: &[T]) {
    for member in members {
        match set.iter().position(|it| it == member) {
            Some(at) => _ = set.remove(at),
            None => set.push(member.clone()),
        }
    }
}
