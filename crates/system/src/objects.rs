//! The catalog's contents as PostgreSQL sees them: relations, indexes and constraints with oids.
//!
//! A table or sequence owns a block of oids, chosen by its id, and a table's indexes and
//! constraints are numbered within it. Views, which have no ids, are numbered by name. So an oid
//! leads to its object without a search, and only those of tables outlast other DDL.

use tributary_schema::{
    self as schema, Field, Identity, IndexKey, IndexPart, IndexText, Reaction, Reference, Rules,
    SYSTEM_RELATIONS, Sequence, SequenceId, Table, TableId, Timing, View,
};
use tributary_sql::{Viewpoint, quoted};
use tributary_value::{
    AmbientCall, Direction, Expr, Function, SqlError, SqlResult, SqlState, Type, Value,
};

use crate::functions::or_why_not;

pub const PUBLIC: &str = "public";
pub const SCHEMAS: [(&str, i64); 4] =
    [("pg_catalog", 11), (PUBLIC, 2200), ("information_schema", 13000), ("tributary", 15000)];
pub const OWNER: i64 = 10;

const FIRST_VIEW: i64 = 16_384;
const FIRST_BLOCK: i64 = 1 << 20;
const BLOCK: i64 = 1024;

pub struct Relation<'a> {
    pub oid: i64,
    pub schema: &'a str,
    pub name: &'a str,
    pub kind: Kind<'a>,
}

pub enum Kind<'a> {
    System(&'static [(&'static str, Type)]),
    Table(&'a Table, Vec<Constraint<'a>>),
    View(&'a View),
    Sequence(&'a Sequence),
    Index(&'a Table, Index),
}

pub struct Index {
    name: String,
    pub text: IndexText,
    pub primary: bool,
    pub valid: bool,
}

pub struct Constraint<'a> {
    pub oid: i64,
    pub name: &'a str,
    /// As in `pg_constraint.contype`.
    pub kind: &'static str,
    pub columns: Vec<usize>,
    /// The oid of its index, or 0.
    pub index: i64,
    pub references: Option<(&'a Table, &'a Reference)>,
    pub valid: bool,
}

pub struct Attribute {
    pub number: i64,
    pub field: Field,
    pub not_null: bool,
    pub default: Option<String>,
    pub identity: Option<Identity>,
}

pub fn oid_of(id: u32) -> i64 {
    FIRST_BLOCK + BLOCK * i64::from(id % schema::ID_PERIOD)
}

/// In `pg_attrdef`, where it need only differ from the others: a table has at most 1,600 columns.
pub fn default_oid(table: i64, column: i64) -> i64 {
    2 * table + column
}

pub fn schema_oid(name: &str) -> Option<i64> {
    SCHEMAS.iter().find(|(schema, _)| *schema == name).map(|(_, oid)| *oid)
}

/// Counts from 1. Dropped columns keep their numbers, but a generated key has none.
pub fn column_number(table: &Table, column: usize) -> i64 {
    let key = table.key[0];
    column as i64 + i64::from(!(table.columns[key].hidden && key < column))
}

fn system_relations<'a>() -> impl Iterator<Item = Relation<'a>> {
    SYSTEM_RELATIONS.iter().filter_map(|relation| {
        let (schema, name) = relation.name.split_once('.')?;
        Some(Relation {
            oid: relation.oid.into(),
            schema,
            name,
            kind: Kind::System(relation.columns),
        })
    })
}

fn views<'a>(catalog: &'a Viewpoint) -> impl Iterator<Item = Relation<'a>> {
    let views = catalog.views.values().zip(FIRST_VIEW..FIRST_BLOCK);
    views.map(|(view, oid)| Relation {
        oid,
        schema: PUBLIC,
        name: &view.name,
        kind: Kind::View(view),
    })
}

fn sequence(sequence: &Sequence) -> Relation<'_> {
    Relation {
        oid: oid_of(sequence.id.0),
        schema: PUBLIC,
        name: &sequence.name,
        kind: Kind::Sequence(sequence),
    }
}

pub fn relations<'a>(catalog: &'a Viewpoint) -> SqlResult<Vec<Relation<'a>>> {
    some_relations(catalog, |_| true, |_| true)
}

/// The `tables` that are wanted, with their indexes, and the other relations whose `names` are.
pub fn some_relations<'a>(
    catalog: &'a Viewpoint,
    names: impl Fn(&str) -> bool,
    tables: impl Fn(&Table) -> bool,
) -> SqlResult<Vec<Relation<'a>>> {
    let sequences = catalog.sequences.values().map(|known| sequence(known));
    let others = system_relations().chain(views(catalog)).chain(sequences);
    let mut all = Vec::from_iter(others.filter(|it| names(it.name)));
    for table in catalog.tables.values().filter(|table| !table.hidden && tables(table)) {
        all.extend(table_and_indexes(table, catalog)?);
    }
    Ok(all)
}

/// The relations among which `oid` is, or whose constraint it is, if it is anything.
pub fn near<'a>(oid: i64, catalog: &'a Viewpoint) -> SqlResult<Vec<Relation<'a>>> {
    let Ok(id) = u32::try_from((oid - FIRST_BLOCK).div_euclid(BLOCK)) else {
        return Ok(system_relations()
            .chain(views(catalog))
            .filter(|known| known.oid == oid)
            .collect());
    };
    let Some(id) = catalog.id_like(id).filter(|_| id < schema::ID_PERIOD) else {
        return Ok(Vec::new());
    };
    match catalog.tables.get(&TableId(id)).filter(|table| !table.hidden) {
        Some(table) => table_and_indexes(table, catalog),
        None => {
            Ok(Vec::from_iter(catalog.sequences.get(&SequenceId(id)).map(|known| sequence(known))))
        }
    }
}

fn constraints<'a>(table: &'a Table, catalog: &'a Viewpoint) -> Vec<Constraint<'a>> {
    let new = |name: &'a str, kind, columns: &[usize]| Constraint {
        oid: 0,
        name,
        kind,
        columns: columns.to_vec(),
        index: 0,
        references: None,
        valid: true,
    };
    let mut all = Vec::from_iter(table.declared_key().map(|key| new(&table.key_name, "p", key)));
    all.extend(table.uniques.iter().filter(|unique| unique.name != table.key_name).map(|unique| {
        Constraint {
            valid: catalog.is_validated(table.id, unique),
            ..new(&unique.name, "u", unique.plain_key().map_or(&[], |it| it))
        }
    }));
    all.extend(catalog.declarations_of(table.id).map(|declared| {
        let references = declared.references.as_ref().map(|it| (&*catalog.tables[&it.parent], it));
        Constraint {
            references,
            valid: catalog.is_valid_key(declared),
            ..new(&declared.name, if references.is_some() { "f" } else { "u" }, &declared.columns)
        }
    }));
    all.extend(checks(table, catalog).map(|check| {
        let valid = !catalog
            .unvalidated
            .contains(&(table.id, schema::Constraint::Check(check.name.clone())));
        Constraint { valid, ..new(&check.name, "c", &Vec::from_iter(check.condition.columns())) }
    }));
    all
}

/// Those that are constraints.
pub fn checks<'a>(
    table: &'a Table,
    catalog: &Viewpoint,
) -> impl Iterator<Item = &'a schema::Check> {
    table.checks.iter().filter(|check| !catalog.texts.is_check_of_index(table.id, &check.name))
}

/// The key of `table` that has just these columns, in any order.
pub fn key_on<'a>(
    table: &'a Table,
    columns: &[usize],
    catalog: &'a Viewpoint,
) -> Option<Constraint<'a>> {
    constraints(table, catalog).into_iter().find(|key| {
        matches!(key.kind, "p" | "u")
            && key.columns.len() == columns.len()
            && columns.iter().all(|it| key.columns.contains(it))
    })
}

fn table_and_indexes<'a>(table: &'a Table, catalog: &'a Viewpoint) -> SqlResult<Vec<Relation<'a>>> {
    let mut constraints = constraints(table, catalog);
    let (oid, mut all) = (oid_of(table.id.0), Vec::new());
    let mut last = oid;
    let mut next = || {
        last += 1;
        last
    };
    let index =
        |oid, name, index| Relation { oid, schema: PUBLIC, name, kind: Kind::Index(table, index) };
    for (name, text) in catalog.texts.indexes.iter().filter(|(_, text)| text.table == table.id) {
        // `CREATE UNIQUE INDEX` makes a constraint here, but not in PostgreSQL.
        let unique =
            constraints.extract_if(.., |known| known.kind == "u" && known.name == name).next();
        let valid = unique.is_none_or(|unique| unique.valid);
        all.push(index(
            next(),
            name.as_str(),
            Index { name: name.clone(), text: text.clone(), primary: false, valid },
        ));
    }
    for constraint in &mut constraints {
        constraint.oid = next();
        if matches!(constraint.kind, "p" | "u") {
            constraint.index = next();
            all.push(index(constraint.index, constraint.name, constraint.implied_index(table)));
        }
    }
    if next() > oid + BLOCK {
        let message =
            format!("table \"{}\" has too many indexes and constraints to describe", table.name);
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    all.insert(
        0,
        Relation { oid, schema: PUBLIC, name: &table.name, kind: Kind::Table(table, constraints) },
    );
    Ok(all)
}

fn listed(table: &Table, columns: &[usize]) -> String {
    columns.iter().map(|column| quoted(&table.columns[*column].name)).collect::<Vec<_>>().join(", ")
}

/// Its code in `pg_constraint`, and its SQL unless it is the default.
pub fn action(reaction: Reaction) -> (&'static str, Option<&'static str>) {
    match reaction {
        Reaction::NoAction => ("a", None),
        Reaction::Restrict => ("r", Some("RESTRICT")),
        Reaction::Cascade => ("c", Some("CASCADE")),
        Reaction::SetNull => ("n", Some("SET NULL")),
        Reaction::SetDefault => ("d", Some("SET DEFAULT")),
    }
}

impl Constraint<'_> {
    fn implied_index(&self, table: &Table) -> Index {
        let part = |column: &usize| IndexPart {
            key: IndexKey::Column(*column),
            class: None,
            direction: Direction::ASCENDING,
        };
        let text = IndexText {
            table: table.id,
            unique: true,
            method: "btree".into(),
            parts: self.columns.iter().map(part).collect(),
            predicate: None,
            reads: self.columns.iter().copied().collect(),
        };
        Index { name: self.name.into(), text, primary: self.kind == "p", valid: self.valid }
    }

    /// Of a `CHECK`.
    pub fn condition(&self, table: &Table, catalog: &Viewpoint) -> Option<SqlResult<String>> {
        let text = catalog.texts.checks.get(&(table.id, self.name.to_owned()))?;
        Some(catalog.check(&text.sql, table, self.name))
    }

    pub fn definition(&self, table: &Table, catalog: &Viewpoint) -> SqlResult<String> {
        let columns = listed(table, &self.columns);
        let text = self.condition(table, catalog).transpose()?.unwrap_or_default();
        let validity = if self.valid { "" } else { " NOT VALID" };
        Ok(match (self.kind, self.references) {
            (_, Some((parent, key))) => format!(
                "FOREIGN KEY ({columns}) REFERENCES {}({}){}{validity}",
                catalog.name(&parent.name),
                listed(parent, &key.columns),
                self.options(table, &key.rules)
            ),
            ("p", _) => format!("PRIMARY KEY ({columns})"),
            ("u", _) => format!("UNIQUE ({columns})"),
            _ => format!("CHECK ({text}){validity}"),
        })
    }

    /// What follows the columns that a foreign key refers to.
    fn options(&self, table: &Table, rules: &Rules) -> String {
        let on = |event, reaction| action(reaction).1.map(|sql| format!(" ON {event} {sql}"));
        let sets_some = rules.set_on_delete != self.columns;
        let options = [
            rules.is_match_full.then(|| " MATCH FULL".into()),
            on("UPDATE", rules.on_update),
            on("DELETE", rules.on_delete),
            sets_some.then(|| format!(" ({})", listed(table, &rules.set_on_delete))),
            self.is_deferrable().then(|| " DEFERRABLE".into()),
            self.is_deferred().then(|| " INITIALLY DEFERRED".into()),
        ];
        options.into_iter().flatten().collect()
    }

    pub fn is_deferrable(&self) -> bool {
        self.references.is_some_and(|(_, it)| it.rules.timing != Timing::NotDeferrable)
    }

    pub fn is_deferred(&self) -> bool {
        self.references.is_some_and(|(_, it)| it.rules.timing == Timing::Deferred)
    }
}

impl Index {
    pub fn key(&self, table: &Table, key: &IndexKey, catalog: &Viewpoint) -> SqlResult<String> {
        match key {
            IndexKey::Column(column) => Ok(quoted(&table.columns[*column].name)),
            IndexKey::Expression(sql) => catalog.index_expression(sql, table, &self.name),
        }
    }

    pub fn predicate(&self, table: &Table, catalog: &Viewpoint) -> Option<SqlResult<String>> {
        Some(catalog.index_expression(self.text.predicate.as_ref()?, table, &self.name))
    }

    pub fn definition(
        &self,
        table: &Table,
        qualified: bool,
        catalog: &Viewpoint,
    ) -> SqlResult<String> {
        let part = |IndexPart { key, class, direction }: &IndexPart| {
            let order = match (direction.descending, direction.nulls_first) {
                (false, false) => "",
                (false, true) => " NULLS FIRST",
                (true, true) => " DESC",
                (true, false) => " DESC NULLS LAST",
            };
            let class = class.as_ref().map(|class| format!(" {class}")).unwrap_or_default();
            Ok(format!("{}{class}{order}", self.key(table, key, catalog)?))
        };
        let IndexText { unique, method, .. } = &self.text;
        let mut parts =
            self.text.keys().iter().map(part).collect::<SqlResult<Vec<_>>>()?.join(", ");
        for (at, included) in self.text.included().iter().enumerate() {
            parts += if at == 0 { ") INCLUDE (" } else { ", " };
            parts += &self.key(table, &included.key, catalog)?;
        }
        let predicate = self.predicate(table, catalog).transpose()?;
        let predicate = predicate.map(|sql| format!(" WHERE {sql}")).unwrap_or_default();
        let (unique, name) = (if *unique { "UNIQUE " } else { "" }, quoted(&self.name));
        let table = match qualified {
            true => format!("{PUBLIC}.{}", quoted(&table.name)),
            false => catalog.name(&table.name),
        };
        Ok(format!("CREATE {unique}INDEX {name} ON {table} USING {method} ({parts}){predicate}"))
    }
}

/// Those that a default draws from.
pub fn sequences_of(default: &Expr) -> Vec<SequenceId> {
    let mut ids = Vec::new();
    default.visit(&mut |node| {
        if let Expr::Call(Function::Ambient(AmbientCall::NextVal), args) = node {
            let id = args.first().and_then(Expr::as_const).and_then(Value::as_int);
            ids.extend(id.and_then(|id| u32::try_from(id).ok()).map(SequenceId));
        }
    });
    ids
}

/// The sequence of an identity column, which is found by way of its default and not among all the sequences.
pub fn identity_of<'a>(
    table: &Table,
    column: usize,
    catalog: &'a Viewpoint,
) -> Option<&'a Sequence> {
    let id = *sequences_of(table.columns[column].default.as_ref()?).first()?;
    let is_its_own = |it: &&Sequence| it.identity.is_some() && it.owner == Some((table.id, column));
    catalog.sequences.get(&id).map(|it| &**it).filter(is_its_own)
}

fn default_text(table: &Table, column: usize, catalog: &Viewpoint) -> Option<String> {
    if let Some(default) = catalog.texts.defaults.get(&(table.id, column)) {
        return Some(or_why_not(catalog.default(&default.sql, table, column)));
    }
    // It is a `serial` column, whose sequence may have been given to another since.
    let id = *sequences_of(table.columns[column].default.as_ref()?).first()?;
    let sequence = catalog.sequences.get(&id).filter(|sequence| sequence.identity.is_none())?;
    Some(format!("nextval({}::regclass)", catalog.literal(&sequence.name)))
}

impl Relation<'_> {
    /// Whether its name alone finds it.
    pub fn is_visible(&self) -> bool {
        matches!(self.schema, PUBLIC | "pg_catalog")
    }

    pub fn attributes(&self, catalog: &Viewpoint) -> Vec<Attribute> {
        let field = |name: &str, ty| Field { name: name.into(), ty, modifier: -1 };
        let fields = match &self.kind {
            Kind::Table(table, _) => {
                let attribute = |(index, column): (usize, &schema::Column)| Attribute {
                    number: column_number(table, index),
                    field: column.field(),
                    // Older rows may break one that is half built, and a dump would then lose them all.
                    not_null: column.not_null
                        && !catalog
                            .unvalidated
                            .contains(&(table.id, schema::Constraint::NotNull(index))),
                    default: default_text(table, index, catalog),
                    identity: identity_of(table, index, catalog)
                        .and_then(|sequence| sequence.identity),
                };
                return table.visible_columns().map(attribute).collect();
            }
            Kind::System(columns) => columns.iter().map(|(name, ty)| field(name, *ty)).collect(),
            Kind::View(view) => view.query.columns.clone(),
            Kind::Sequence(_) => Vec::new(),
            Kind::Index(table, index) => {
                let key = |part: &IndexPart| match part.key {
                    IndexKey::Column(column) => table.columns[column].field(),
                    IndexKey::Expression(_) => field("expr", Type::Unknown),
                };
                index.text.parts.iter().map(key).collect()
            }
        };
        let attribute = |(field, number)| Attribute {
            number,
            field,
            not_null: false,
            default: None,
            identity: None,
        };
        fields.into_iter().zip(1..).map(attribute).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn oids_fit_and_differ_however_many_ids_have_been_used() {
        let mut catalog = schema::Catalog::default();
        for last_id in [7, 7 + schema::ID_PERIOD, 7 + 3 * schema::ID_PERIOD, 4_200_000_000] {
            catalog.last_id = last_id;
            let (id, name) = (SequenceId(catalog.next_id()), last_id.to_string());
            catalog.sequences.insert(id, Arc::new(Sequence::new(id, name)));
        }
        for known in catalog.sequences.values() {
            let oid = sequence(known).oid;
            assert!(default_oid(oid, 1600) <= u32::MAX.into());
            assert_eq!(near(oid, &Viewpoint::of(&catalog)).unwrap()[0].name, known.name);
        }
    }
}
