//! `has_table_privilege` and its kin.
//!
//! Invariant: a role's one level of access decides, whatever the object is.

use tributary_schema::Access::{self, Admin, ReadOnly, ReadWrite};
use tributary_sql::Viewpoint;
use tributary_value::{Named, Securable, SqlError, SqlResult, SqlState, Value};

use crate::DATABASE;
use crate::functions::{name_of, required};
use crate::pg_catalog::DATABASE_OID;

/// Whether `role` has any of `privileges`. It is null for an oid that stands for nothing.
pub fn has(
    kind: Securable,
    role: &str,
    object: &Value,
    privileges: &str,
    catalog: &Viewpoint,
) -> SqlResult<Option<bool>> {
    let access = catalog.access_of(role)?;
    let (exists, mut has_any) = (exists(kind, object, catalog)?, false);
    for privilege in privileges.split(',') {
        has_any |= access >= needed(kind, privilege.trim())?;
    }
    Ok(exists.then_some(has_any))
}

/// A name that stands for nothing is an error.
fn exists(kind: Securable, object: &Value, catalog: &Viewpoint) -> SqlResult<bool> {
    let oid = object.as_int().unwrap_or_default();
    let named = if kind == Securable::Schema { Named::Schema } else { Named::Relation };
    match (kind, object.as_str()) {
        (Securable::Database, None) => Ok(oid == DATABASE_OID),
        (Securable::Database, Some(DATABASE)) => Ok(true),
        (Securable::Database, Some(name)) => {
            Err(SqlError::new(SqlState(*b"3D000"), format!("database \"{name}\" does not exist")))
        }
        (_, None) => Ok(name_of(named, oid, catalog)?.is_some()),
        (_, Some(name)) => required(named, name, catalog).map(|_| true),
    }
}

fn needed(kind: Securable, privilege: &str) -> SqlResult<Access> {
    use Securable::*;
    let lower = privilege.to_ascii_lowercase();
    let granted = lower.strip_suffix(" with grant option");
    let access = match (kind, granted.unwrap_or(&lower)) {
        (Database, "connect") | (Schema, "usage") | (Table | Sequence, "select") => ReadOnly,
        (Table, "insert" | "update" | "delete" | "truncate") | (Sequence, "usage" | "update") => {
            ReadWrite
        }
        (Database, "create" | "temp" | "temporary")
        | (Schema, "create")
        | (Table, "references" | "trigger") => Admin,
        _ => {
            let message = format!("unrecognized privilege type: \"{privilege}\"");
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
    };
    Ok(if granted.is_some() { Admin } else { access })
}
