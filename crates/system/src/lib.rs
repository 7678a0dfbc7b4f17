//! The catalog as PostgreSQL's tools expect to find it: the rows of `pg_catalog` and
//! `information_schema`, and the functions that go with them.
//!
//! Invariant: nothing is stored. All is computed from one catalog and the search path, so every node gives the same
//! rows and oids for it, and queries over them run like any other. [`backends`] and [`sizes`] are given what the nodes said too.

pub mod backends;
mod dependencies;
mod enums;
mod functions;
mod information_schema;
mod objects;
mod pg_catalog;
mod privileges;
mod record;
pub mod sizes;
mod subjects;
#[cfg(test)]
mod tests;

pub use functions::call;
pub use subjects::columns as subject_columns;
use tributary_schema::SYSTEM_RELATIONS;
pub use tributary_sql::{Viewpoint, without_unfinished};
use tributary_value::{Row, SqlError, SqlResult, Value};

pub const USER: &str = tributary_schema::BUILT_IN_ROLE;
pub const DATABASE: &str = tributary_schema::DATABASE;

/// The rows of a relation of `pg_catalog` or `information_schema`, by its qualified name. With `subjects`, it may
/// leave out those that have none of them in any of its [`subject_columns`].
pub fn rows(name: &str, subjects: Option<&[Value]>, catalog: &Viewpoint) -> SqlResult<Vec<Row>> {
    let relation = SYSTEM_RELATIONS.iter().find(|relation| relation.name == name);
    let (Some(relation), Some((schema, name))) = (relation, name.split_once('.')) else {
        return Err(SqlError::unsupported(name));
    };
    let relations = match subjects {
        Some(subjects) => subjects::relations(subjects, catalog)?,
        None => objects::relations(catalog)?,
    };
    let records = match schema {
        "pg_catalog" => pg_catalog::records(name, &relations, catalog),
        _ => information_schema::records(name, &relations, catalog),
    };
    Ok(records.into_iter().map(|record| record.into_row(relation)).collect())
}
