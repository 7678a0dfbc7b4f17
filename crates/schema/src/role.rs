//! Who may connect to a secure cluster, and what they may do there.

use std::fmt;

use serde::{Deserialize, Serialize};
use tributary_value::{SqlError, SqlResult, SqlState};

/// The administrator that every cluster has. It is not in the catalog, so no statement can lock it out.
pub const BUILT_IN_ROLE: &str = "tributary";

/// Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Access {
    ReadOnly,
    ReadWrite,
    Admin,
}

impl Access {
    /// From the least to the most.
    pub const ALL: [Access; 3] = [Access::ReadOnly, Access::ReadWrite, Access::Admin];

    /// As `GRANT` spells it.
    pub fn name(self) -> &'static str {
        match self {
            Access::ReadOnly => "read_only",
            Access::ReadWrite => "read_write",
            Access::Admin => "admin",
        }
    }

    /// The opposite of [`Access::name`].
    pub fn named(name: &str) -> Option<Access> {
        Access::ALL.into_iter().find(|it| it.name() == name)
    }
}

/// Someone who may log in, and what they may do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Role {
    /// Tells it from an earlier role of the same name.
    pub id: u32,
    pub access: Access,
    /// SCRAM-SHA-256, in PostgreSQL's format. Without one, the role cannot log in.
    pub verifier: Option<Secret>,
}

/// The level of the built-in role, of a level by its own name, or of one of `roles`.
pub(crate) fn access_of(name: &str, roles: &crate::Map<String, Role>) -> SqlResult<Access> {
    let built_in = if name == BUILT_IN_ROLE { Some(Access::Admin) } else { Access::named(name) };
    roles.get(name).map(|role| role.access).or(built_in).ok_or_else(|| {
        SqlError::new(SqlState::UNDEFINED_OBJECT, format!("role \"{name}\" does not exist"))
    })
}

/// Text that `Debug` does not show.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Secret(pub String);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}
