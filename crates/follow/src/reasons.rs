//! Why a query that PostgreSQL runs does not bind here.
//!
//! The binder's own error speaks of our catalog, which has only the schema `public`, and in which
//! `json` stands in for the types that we lack. Of PostgreSQL's, it would be false.
//!
//! Invariant: a column is blamed only if the error goes once that column is text.

use std::sync::Arc;

use tributary_schema::{Attribute, Catalog};
use tributary_value::{SqlError, SqlState, Type};

use crate::catalog::bind_cache;
use crate::exact::refusal;
use crate::holding::Holding;

/// Rewords the `error` that binding `sql` to `scratch` gave.
pub fn reword(error: SqlError, sql: &str, scratch: &Catalog) -> SqlError {
    let message = match (column_at_fault(&error, sql, scratch), error.state) {
        (Some(attribute), _) => refusal(attribute),
        (_, SqlState::UNDEFINED_TABLE | SqlState::INVALID_SCHEMA_NAME) => {
            "it names something outside the schema public".into()
        }
        (
            _,
            SqlState::UNDEFINED_COLUMN | SqlState::UNDEFINED_FUNCTION | SqlState::UNDEFINED_OBJECT,
        ) => {
            format!("in Tributary, {}", error.message)
        }
        _ => return error,
    };
    SqlError { message, ..error }
}

fn column_at_fault<'a>(error: &SqlError, sql: &str, scratch: &'a Catalog) -> Option<&'a Attribute> {
    let text = sql.to_lowercase();
    scratch.upstream.as_ref()?.tables.values().find_map(|followed| {
        (0..followed.numbers.len()).find_map(|at| {
            let attribute = followed.attribute(at).filter(|it| {
                Holding::of(it) != Holding::Value && text.contains(&it.name.to_lowercase())
            })?;
            let mut retyped = scratch.clone();
            Arc::make_mut(retyped.tables.get_mut(&followed.id)?).columns[at].ty = Type::Text;
            (bind_cache(sql, &retyped).err().as_ref() != Some(error)).then_some(attribute)
        })
    })
}
