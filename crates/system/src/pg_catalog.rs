//! The rows of `pg_catalog`.

use std::collections::BTreeSet;

use tributary_schema::{Access, Identity, IndexKey, IndexPart, Reference, Role, Sequence, Table};
use tributary_sql::Viewpoint;
use tributary_value::{Type, Value};

use crate::functions::{all_types, or_why_not, view_definition};
use crate::objects::{
    Attribute, Constraint, Index, Kind, OWNER, Relation, SCHEMAS, action, checks, column_number,
    default_oid, key_on, near, oid_of, schema_oid,
};
use crate::record::{Record, record};
use crate::{DATABASE, USER, dependencies, enums};

const PG_CATALOG: i64 = SCHEMAS[0].1;
const DEFAULT_COLLATION: i64 = 100;
const C_COLLATION: i64 = 950;
pub const DATABASE_OID: i64 = 5;
pub const UTF8: i64 = 6;
const METHODS: [(&str, i64); 7] = [
    ("heap", 2),
    ("btree", 403),
    ("hash", 405),
    ("gist", 783),
    ("gin", 2742),
    ("brin", 3580),
    ("spgist", 4000),
];
/// The operator classes that indexes name follow this one.
const DEFAULT_CLASS: i64 = 10_000;

pub fn records(name: &str, relations: &[Relation], catalog: &Viewpoint) -> Vec<Record> {
    match name {
"pg_namespace" => SCHEMAS.map(namespace).into(),
"pg_description" => vec![record! {
    objoid: SCHEMAS[1].1, classoid: dependencies::PG_NAMESPACE, objsubid: 0_i64,
    description: "standard public schema",
}],
"pg_type" => all_types(catalog).map(|ty| type_record(ty, catalog)).collect(),
"pg_enum" => enums::labels(catalog),
"pg_am" => METHODS.map(|(name, oid)| record! { oid: oid, amname: name, amtype: if name == "heap" { "t" } else { "i" } }).into(),
"pg_opclass" => {
let named = classes(catalog).into_iter().zip(DEFAULT_CLASS + 1..);
let class = |(name, oid): (&str, i64)| record! { oid: oid, opcname: name, opcnamespace: PG_CATALOG, opcowner: OWNER, opcdefault: oid == DEFAULT_CLASS };
named.chain([("default_ops", DEFAULT_CLASS)]).map(class).collect()
}
"pg_collation" => {
let collations = [("default", DEFAULT_COLLATION), ("C", C_COLLATION), ("POSIX", 951)];
collations.map(|(name, oid)| record! { oid: oid, collname: name, collnamespace: PG_CATALOG, collowner: OWNER, collencoding: -1_i64 }).into()
}
"pg_database" => vec![record! {
    oid: DATABASE_OID, datname: DATABASE, datdba: OWNER, encoding: UTF8, datlocprovider: "c",
    datallowconn: true, datconnlimit: -1_i64, datcollate: "C", datctype: "C",
}],
"pg_roles" => roles(catalog),
"pg_user" => users(catalog),
"pg_depend" => dependencies::all(relations, catalog),
"pg_extension" => vec![dependencies::extension()],
"pg_auth_members" => {
let member = |role: &Role| record! { roleid: level_oid(role.access), member: role_oid(role), grantor: OWNER };
catalog.roles.values().map(member).collect()
}
_ => relations.iter().flat_map(|relation| about(relation, name, catalog)).collect(),
}
}

/// `public` has the privileges and the comment that PostgreSQL gives it, or `pg_dump` would change those.
fn namespace((name, oid): (&str, i64)) -> Record {
    let grants = [format!("{USER}=UC/{USER}"), format!("=U/{USER}")];
    let acl = (name == crate::objects::PUBLIC).then(|| Value::array(grants.map(Value::from)));
    record! { oid: oid, nspname: name, nspowner: OWNER, nspacl: acl }
}

fn level_oid(level: Access) -> i64 {
    OWNER + 1 + level as i64
}

fn role_oid(role: &Role) -> i64 {
    login_oid(Some(role.id))
}

/// Of the role with this id, or else of the built-in one.
pub fn login_oid(id: Option<u32>) -> i64 {
    id.map_or(OWNER, |id| level_oid(Access::Admin) + 1 + i64::from(id))
}

/// The levels of access are listed too, as the roles that the others are members of.
fn roles(catalog: &Viewpoint) -> Vec<Record> {
    let levels = Access::ALL.map(|level| (level_oid(level), level.name(), level, false));
    let users = catalog
        .roles
        .iter()
        .map(|(name, role)| (role_oid(role), &**name, role.access, role.verifier.is_some()));
    let record = |(oid, name, access, can_log_in): (i64, &str, Access, bool)| {
        record! {
            oid: oid, rolname: name, rolsuper: access == Access::Admin, rolinherit: true,
            rolcanlogin: can_log_in, rolconnlimit: -1_i64,
        }
    };
    let built_in = [(OWNER, USER, Access::Admin, true)].into_iter().chain(levels);
    built_in.chain(users).map(record).collect()
}

/// The roles that can log in.
fn users(catalog: &Viewpoint) -> Vec<Record> {
    let user = |oid: i64, name: &str, access| {
        record! { usename: name, usesysid: oid, usesuper: access == Access::Admin, passwd: "********" }
    };
    let others = catalog.roles.iter().filter(|(_, role)| role.verifier.is_some());
    let others = others.map(|(name, role)| user(role_oid(role), name, role.access));
    [user(OWNER, USER, Access::Admin)].into_iter().chain(others).collect()
}

/// The rows of `name` that describe one relation.
fn about(relation: &Relation, name: &str, catalog: &Viewpoint) -> Vec<Record> {
    let &Relation { oid, schema, .. } = relation;
    let attributes = || relation.attributes(catalog).into_iter();
    let record = match (name, &relation.kind) {
        ("pg_attribute", kind) => {
            return attributes()
                .map(|known| attribute(oid, known))
                .chain(dropped(oid, kind))
                .collect();
        }
        ("pg_attrdef", _) => {
            let default = |known: Attribute| {
                Some(
                    record! { oid: default_oid(oid, known.number), adrelid: oid, adnum: known.number, adbin: known.default? },
                )
            };
            return attributes().filter_map(default).collect();
        }
        ("pg_constraint", Kind::Table(table, constraints)) => {
            return constraints.iter().map(|known| constraint(table, known, catalog)).collect();
        }
        ("pg_class", _) => class(relation, catalog),
        ("pg_index", Kind::Index(table, known)) => index(oid, table, known, catalog),
        ("pg_sequence", Kind::Sequence(known)) => sequence(known, catalog),
        ("pg_rewrite", Kind::View(_)) => dependencies::rule(oid),
        ("pg_tables", Kind::Table(table, constraints)) => record! {
            schemaname: schema, tablename: relation.name, tableowner: USER,
            hasindexes: has_index(table, constraints, catalog),
            hastriggers: has_foreign_key(table, constraints, catalog),
        },
        ("pg_views", Kind::View(view)) => record! {
            schemaname: schema, viewname: relation.name, viewowner: USER,
            definition: or_why_not(view_definition(view, catalog)),
        },
        ("pg_indexes", Kind::Index(table, index)) => record! {
            schemaname: schema, tablename: table.name.as_str(), indexname: relation.name,
            indexdef: or_why_not(index.definition(table, true, catalog)),
        },
        _ => return Vec::new(),
    };
    vec![record]
}

fn has_index(table: &Table, constraints: &[Constraint], catalog: &Viewpoint) -> bool {
    constraints.iter().any(|known| known.index != 0)
        || catalog.texts.indexes.values().any(|index| index.table == table.id)
}

/// PostgreSQL's are triggers, and psql only looks for them on a table that has some.
fn has_foreign_key(table: &Table, constraints: &[Constraint], catalog: &Viewpoint) -> bool {
    constraints.iter().any(|known| known.kind == "f")
        || catalog.declarations.iter().any(|known| known.refers_to(table.id))
}

fn class(relation: &Relation, catalog: &Viewpoint) -> Record {
    let method =
        |name: &str| METHODS.iter().find(|known| known.0 == name).map_or(0, |known| known.1);
    let common = record! {
        oid: relation.oid, relname: relation.name, relnamespace: schema_oid(relation.schema),
        relowner: OWNER, relpages: 0_i64, reltuples: Value::float(-1.0), relpersistence: "p",
        relnatts: relation.attributes(catalog).len() as i64, relchecks: 0_i64,
        relispopulated: true, relreplident: "n",
    };
    common.and(match &relation.kind {
        Kind::Table(table, constraints) => record! {
            relkind: "r", relam: method("heap"), relreplident: "d",
            relchecks: checks(table, catalog).count() as i64,
            relhasindex: has_index(table, constraints, catalog),
            relhastriggers: has_foreign_key(table, constraints, catalog),
        },
        Kind::System(_) | Kind::View(_) => record! { relkind: "v" },
        Kind::Sequence(_) => record! { relkind: "S" },
        Kind::Index(_, index) => record! { relkind: "i", relam: method(&index.text.method) },
    })
}

fn collation(ty: Type) -> i64 {
    match ty.element().unwrap_or(ty) {
        Type::Name => C_COLLATION,
        ty if ty.is_string() => DEFAULT_COLLATION,
        _ => 0,
    }
}

fn attribute(
    relation: i64,
    Attribute { number, field, not_null, default, identity }: Attribute,
) -> Record {
    let identity = match identity {
        None => "",
        Some(Identity::Always) => "a",
        Some(Identity::ByDefault) => "d",
    };
    let ty = field.ty;
    record! {
        attrelid: relation, attname: field.name, attnum: number, atttypid: i64::from(ty.oid()),
        atttypmod: i64::from(field.modifier), attlen: i64::from(ty.size()),
        attndims: i64::from(ty.element().is_some()), attstattarget: -1_i64,
        attstorage: storage(ty), attnotnull: not_null,
        atthasdef: default.is_some(), attidentity: identity, attislocal: true, attinhcount: 0_i64,
        attcollation: collation(ty),
    }
}

/// `pg_dump` insists that a table's columns be numbered without gaps.
fn dropped(relation: i64, kind: &Kind) -> Vec<Record> {
    let Kind::Table(table, _) = kind else { return Vec::new() };
    let columns = table.columns.iter().enumerate();
    let dropped = columns.filter(|(at, column)| column.hidden && *at != table.key[0]);
    let record = |number: i64| {
        record! {
            attrelid: relation, attname: format!("........pg.dropped.{number}........"),
            attnum: number, atttypmod: -1_i64, attlen: -1_i64, attndims: 0_i64, attstattarget: 0_i64,
            attisdropped: true, attislocal: true, attinhcount: 0_i64,
        }
    };
    dropped.map(|(at, _)| record(column_number(table, at))).collect()
}

fn storage(ty: Type) -> &'static str {
    if ty.size() < 0 { "x" } else { "p" }
}

fn type_record(ty: Type, catalog: &Viewpoint) -> Record {
    use Type::*;
    let oid = |ty: Option<Type>| ty.map_or(0, |ty| i64::from(ty.oid()));
    let category = match ty {
        Array(_) | Int2Vector => "A",
        Bool => "B",
        Date | Time | Timestamp | Timestamptz => "D",
        Int2 | Int4 | Int8 | Oid | Reg(_) | Float4 | Float8 | Numeric => "N",
        Void => "P",
        Text | Varchar | Bpchar | Name => "S",
        Enum(_) => "E",
        Inet => "I",
        Interval => "T",
        Unknown => "X",
        Char => "Z",
        Bytea | Uuid | Json | Jsonb => "U",
    };
    let input = match (category, ty) {
        (_, Array(_)) => "array_in".to_owned(),
        ("D" | "E" | "I" | "P" | "T", _) | (_, Numeric | Uuid | Json | Jsonb) => {
            format!("{}_in", ty.name())
        }
        _ => format!("{}in", ty.name()),
    };
    let kind = match ty {
        Void | Unknown => "p",
        Enum(_) => "e",
        _ => "b",
    };
    record! {
        oid: oid(Some(ty)), typname: enums::name(ty, catalog), typowner: OWNER,
        typnamespace: schema_oid(enums::schema(ty)), typlen: i64::from(ty.size()), typtype: kind,
        typcategory: category, typisdefined: true, typdelim: ",", typelem: oid(ty.element()),
        typarray: oid(ty.array()), typinput: input, typtypmod: -1_i64, typndims: 0_i64,
        typcollation: collation(ty), typstorage: storage(ty),
    }
}

fn classes<'a>(catalog: &'a Viewpoint) -> BTreeSet<&'a str> {
    let parts = catalog.texts.indexes.values().flat_map(|index| index.keys());
    parts.filter_map(|part| part.class.as_deref()).collect()
}

fn index(oid: i64, table: &Table, index: &Index, catalog: &Viewpoint) -> Record {
    let parts = index.text.keys();
    let each = |number: &dyn Fn(&IndexPart) -> i64| {
        Value::array(parts.iter().map(|part| number(part).into()))
    };
    let keys = Value::array(index.text.parts.iter().map(|part| match part.key {
        IndexKey::Column(column) => Value::Int(column_number(table, column)),
        IndexKey::Expression(_) => Value::Int(0),
    }));
    let options = each(&|part| {
        i64::from(part.direction.descending) + 2 * i64::from(part.direction.nulls_first)
    });
    let classes = each(&|part| {
        let named =
            |class: &str| classes(catalog).iter().take_while(|known| **known <= class).count();
        DEFAULT_CLASS + part.class.as_deref().map_or(0, named) as i64
    });
    let expressions = parts.iter().filter_map(|part| match &part.key {
        IndexKey::Column(_) => None,
        key => Some(or_why_not(index.key(table, key, catalog))),
    });
    record! {
        indexrelid: oid, indrelid: oid_of(table.id.0), indnatts: index.text.parts.len() as i64,
        indnkeyatts: parts.len() as i64, indisunique: index.text.unique,
        indisprimary: index.primary, indimmediate: true, indisvalid: index.valid,
        indisready: true, indislive: true, indkey: keys, indclass: classes, indoption: options,
        indexprs: expressions.reduce(|all, next| format!("{all}, {next}")),
        indpred: index.predicate(table, catalog).map(or_why_not),
    }
}

fn constraint(table: &Table, constraint: &Constraint, catalog: &Viewpoint) -> Record {
    let numbers = |table, columns: &[usize]| {
        Value::array(columns.iter().map(|column| column_number(table, *column).into()))
    };
    let common = record! {
        oid: constraint.oid, conname: constraint.name, connamespace: SCHEMAS[1].1,
        contype: constraint.kind, condeferrable: constraint.is_deferrable(),
        condeferred: constraint.is_deferred(), convalidated: constraint.valid,
        conrelid: oid_of(table.id.0), conindid: constraint.index, conislocal: true,
        coninhcount: 0_i64, connoinherit: constraint.kind != "c",
        conkey: numbers(table, &constraint.columns),
        conbin: constraint.condition(table, catalog).map(or_why_not),
    };
    common.and(match constraint.references {
        Some((parent, Reference { columns, rules, .. })) => record! {
            conindid: unique_index(parent, columns, catalog).unwrap_or_default(),
            confrelid: oid_of(parent.id.0), confkey: numbers(parent, columns),
            confupdtype: action(rules.on_update).0, confdeltype: action(rules.on_delete).0,
            confmatchtype: if rules.is_match_full { "f" } else { "s" },
        },
        None => record! { confupdtype: " ", confdeltype: " ", confmatchtype: " " },
    })
}

/// The oid of the index that a foreign key to these columns relies on. JDBC finds foreign keys through it.
fn unique_index(table: &Table, columns: &[usize], catalog: &Viewpoint) -> Option<i64> {
    let key = key_on(table, columns, catalog)?;
    let relations = near(oid_of(table.id.0), catalog).ok()?;
    Some(relations.iter().find(|it| it.name == key.name)?.oid)
}

fn sequence(sequence: &Sequence, catalog: &Viewpoint) -> Record {
    let (ty, (least, most)) =
        (catalog.sequence_type(sequence), catalog.sequence_range(sequence).into_inner());
    record! {
        seqrelid: oid_of(sequence.id.0), seqtypid: i64::from(ty.oid()), seqstart: sequence.first,
        seqincrement: sequence.increment, seqmin: least, seqmax: most, seqcache: sequence.cache,
    }
}
