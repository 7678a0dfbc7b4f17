//! The rows about a few relations, made without those about all the others.
//!
//! Invariant: [`relations`] finds every relation that has a row with one of the values in its [subject](columns).

use std::collections::{BTreeMap, BTreeSet};

use tributary_schema::{SYSTEM_RELATIONS, Table};
use tributary_sql::Viewpoint;
use tributary_value::{SqlResult, Value};

use crate::objects::{self, Relation};

/// A column that has the oid or the name of the relation that a row describes, or of that index's table.
const SUBJECTS: [(&str, &str); 14] = [
    ("pg_catalog.pg_attrdef", "adrelid"),
    ("pg_catalog.pg_attribute", "attrelid"),
    ("pg_catalog.pg_class", "oid"),
    ("pg_catalog.pg_class", "relname"),
    ("pg_catalog.pg_constraint", "conrelid"),
    ("pg_catalog.pg_index", "indexrelid"),
    ("pg_catalog.pg_index", "indrelid"),
    ("pg_catalog.pg_indexes", "tablename"),
    ("pg_catalog.pg_sequence", "seqrelid"),
    ("pg_catalog.pg_tables", "tablename"),
    ("information_schema.columns", "table_name"),
    ("information_schema.key_column_usage", "table_name"),
    ("information_schema.table_constraints", "table_name"),
    ("information_schema.tables", "table_name"),
];

/// The columns of a system relation that say which relation a row is about. Most have none.
pub fn columns(name: &str) -> impl Iterator<Item = usize> {
    let relation = SYSTEM_RELATIONS.iter().find(|relation| relation.name == name);
    let named = relation.into_iter().flat_map(|it| it.columns.iter().enumerate());
    named.filter(move |(_, (column, _))| SUBJECTS.contains(&(name, column))).map(|(at, _)| at)
}

/// At least those with these oids or names, and with each table its indexes.
pub fn relations<'a>(subjects: &[Value], catalog: &'a Viewpoint) -> SqlResult<Vec<Relation<'a>>> {
    let mut found = BTreeMap::new();
    for oid in subjects.iter().filter_map(Value::as_int) {
        if !found.contains_key(&oid) {
            found.extend(objects::near(oid, catalog)?.into_iter().map(|it| (it.oid, it)));
        }
    }
    let names = BTreeSet::from_iter(subjects.iter().filter_map(Value::as_str));
    if !names.is_empty() {
        let indexed = names.iter().filter_map(|name| Some(catalog.texts.indexes.get(*name)?.table));
        let declared = catalog.declarations.iter().filter(|it| names.contains(&*it.name));
        let owners = BTreeSet::from_iter(indexed.chain(declared.map(|it| it.table)));
        let is_wanted = |table: &Table| {
            let mut own =
                table.uniques.iter().map(|it| &it.name).chain([&table.name, &table.key_name]);
            owners.contains(&table.id) || own.any(|name| names.contains(name.as_str()))
        };
        let named = objects::some_relations(catalog, |name| names.contains(name), is_wanted)?;
        found.extend(named.into_iter().map(|it| (it.oid, it)));
    }
    Ok(found.into_values().collect())
}
