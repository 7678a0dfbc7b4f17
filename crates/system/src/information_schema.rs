//! The rows of `information_schema`.

use tributary_schema::{Field, Identity, Table};
use tributary_sql::Viewpoint;
use tributary_value::Type;

use crate::enums;
use crate::functions::{or_why_not, view_definition};
use crate::objects::{Attribute, Constraint, Kind, PUBLIC, Relation, SCHEMAS};
use crate::record::{Record, record};
use crate::{DATABASE, USER};

pub fn records(name: &str, relations: &[Relation], catalog: &Viewpoint) -> Vec<Record> {
    if name == "schemata" {
        let schema = |(name, _): (&str, i64)| record! { catalog_name: DATABASE, schema_name: name, schema_owner: USER };
        return SCHEMAS.map(schema).into();
    }
    let about = |relation: &Relation| {
        let records = about(relation, name, catalog).into_iter();
        records.map(|record| place(relation.schema, relation.name).and(record)).collect::<Vec<_>>()
    };
    relations.iter().flat_map(about).collect()
}

fn place(schema: &str, table: &str) -> Record {
    record! { table_catalog: DATABASE, table_schema: schema, table_name: table }
}

fn yes_or_no(answer: bool) -> &'static str {
    if answer { "YES" } else { "NO" }
}

/// The rows of `name` that describe one relation, less the columns that say which.
fn about(relation: &Relation, name: &str, catalog: &Viewpoint) -> Vec<Record> {
    match (name, &relation.kind) {
        (_, Kind::Index(..) | Kind::Sequence(_)) => Vec::new(),
        ("tables", Kind::Table(..)) => {
            vec![record! { table_type: "BASE TABLE", is_insertable_into: "YES" }]
        }
        ("tables", _) => vec![record! { table_type: "VIEW", is_insertable_into: "NO" }],
        ("views", Kind::View(view)) => {
            vec![record! { view_definition: or_why_not(view_definition(view, catalog)) }]
        }
        ("columns", _) => {
            relation.attributes(catalog).into_iter().map(|it| column(it, catalog)).collect()
        }
        (_, Kind::Table(table, constraints)) => {
            constraints.iter().flat_map(|known| about_constraint(table, known, name)).collect()
        }
        _ => Vec::new(),
    }
}

fn about_constraint(table: &Table, constraint: &Constraint, name: &str) -> Vec<Record> {
    let named = || record! { constraint_catalog: DATABASE, constraint_schema: PUBLIC, constraint_name: constraint.name };
    let column = |table: &Table, column: &usize| {
        named().and(record! { table_name: table.name.as_str(), column_name: table.columns[*column].name.as_str() })
    };
    match name {
        "table_constraints" => {
            let kind = match constraint.kind {
                "p" => "PRIMARY KEY",
                "u" => "UNIQUE",
                "f" => "FOREIGN KEY",
                _ => "CHECK",
            };
            vec![named().and(record! {
                constraint_type: kind, is_deferrable: yes_or_no(constraint.is_deferrable()),
                initially_deferred: yes_or_no(constraint.is_deferred()),
            })]
        }
        "key_column_usage" if constraint.kind != "c" => {
            let columns = constraint.columns.iter().zip(1_i64..);
            columns
                .map(|(known, position)| {
                    column(table, known).and(record! { ordinal_position: position })
                })
                .collect()
        }
        "constraint_column_usage" => {
            let referenced = constraint.references.map(|(parent, key)| (parent, &key.columns));
            let (table, columns) = referenced.unwrap_or((table, &constraint.columns));
            columns.iter().map(|known| column(table, known)).collect()
        }
        _ => Vec::new(),
    }
}

fn column(
    Attribute { number, field, not_null, default, identity }: Attribute,
    catalog: &Viewpoint,
) -> Record {
    let generation =
        identity.map(|identity| if identity == Identity::Always { "ALWAYS" } else { "BY DEFAULT" });
    let data_type = match field.ty {
        Type::Array(_) => "ARRAY".into(),
        Type::Enum(_) => "USER-DEFINED".into(),
        ty => ty.to_string(),
    };
    dimensions(&field).and(record! {
        column_name: field.name, ordinal_position: number, column_default: default,
        is_nullable: yes_or_no(!not_null), data_type: data_type, udt_catalog: DATABASE,
        udt_schema: enums::schema(field.ty), udt_name: enums::name(field.ty, catalog),
        is_identity: yes_or_no(identity.is_some()), identity_generation: generation,
        is_generated: "NEVER",
    })
}

fn dimensions(field: &Field) -> Record {
    use Type::*;
    let spelled = field.ty.with_modifier(field.modifier);
    let mut numbers = spelled.split(['(', ',', ')']).filter_map(|part| part.parse::<i64>().ok());
    let (first, second) = (numbers.next(), numbers.next());
    let number = |precision: Option<i64>, radix: i64, scale: Option<i64>| {
        record! {
            numeric_precision: precision, numeric_precision_radix: radix, numeric_scale: scale,
        }
    };
    match field.ty {
        Varchar | Bpchar => record! { character_maximum_length: first },
        Int2 | Int4 | Int8 => number(Some(8 * i64::from(field.ty.size())), 2, Some(0)),
        Float4 => number(Some(24), 2, None),
        Float8 => number(Some(53), 2, None),
        Numeric => number(first, 10, second),
        Date => record! { datetime_precision: 0_i64 },
        Time | Timestamp | Timestamptz | Interval => {
            record! { datetime_precision: first.unwrap_or(6) }
        }
        _ => record! {},
    }
}
