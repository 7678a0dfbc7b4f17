//! `CREATE`, `ALTER` and `DROP ROLE`, `GRANT` and `REVOKE`.
//!
//! A role has one of three levels of access, which are granted as if they were roles. An option
//! that would restrict a role in PostgreSQL is honoured or refused, never ignored.

use std::collections::BTreeSet;

use pg_query::protobuf::RoleSpecType;
use tributary_schema::{Access, BUILT_IN_ROLE, Catalog, Role, Secret};
use tributary_value::{SqlError, SqlResult};

use crate::ast::{self, N, Node, each, pg};
use crate::error::{bail, error, refuse, unsupported};

/// One change to some roles.
#[derive(Clone, Debug)]
pub struct RoleChange {
    /// The command tag.
    pub tag: &'static str,
    names: Vec<String>,
    verb: Verb,
    grant: Option<Access>,
    revoke: Option<Access>,
    /// `Some(None)` removes it. The caller replaces it by its verifier before applying the change.
    pub password: Option<Option<Secret>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Verb {
    Create,
    Alter,
    Drop { if_exists: bool },
}

impl RoleChange {
    /// `None` for any other kind of statement.
    pub(crate) fn bind(node: &N) -> SqlResult<Option<RoleChange>> {
        let new = |tag, verb, names| RoleChange {
            tag,
            verb,
            names,
            grant: None,
            revoke: None,
            password: None,
        };
        Ok(Some(match node {
            N::CreateRoleStmt(create) => {
                new("CREATE ROLE", Verb::Create, vec![create.role.clone()]).with(&create.options)?
            }
            N::AlterRoleStmt(alter) => {
                let name = name(ast::required(&alter.role)?)?;
                new("ALTER ROLE", Verb::Alter, vec![name]).with(&alter.options)?
            }
            N::DropRoleStmt(drop) => {
                new("DROP ROLE", Verb::Drop { if_exists: drop.missing_ok }, names(&drop.roles)?)
            }
            N::GrantRoleStmt(grant) => {
                refuse(&[(!grant.opt.is_empty(), "an option on GRANT or REVOKE")])?;
                let levels = each!(AccessPriv, grant.granted_roles).map(|it| it.priv_name.clone());
                let level = Some(level(&levels.collect::<Vec<_>>())?);
                let names = names(&grant.grantee_roles)?;
                match grant.is_grant {
                    true => RoleChange { grant: level, ..new("GRANT ROLE", Verb::Alter, names) },
                    false => RoleChange { revoke: level, ..new("REVOKE ROLE", Verb::Alter, names) },
                }
            }
            _ => return Ok(None),
        }))
    }

    fn with(mut self, options: &[Node]) -> SqlResult<RoleChange> {
        let mut seen = BTreeSet::new();
        for option in each!(DefElem, options) {
            if !seen.insert(&option.defname) {
                bail!(SYNTAX_ERROR, "conflicting or redundant options");
            }
            let is_on = || ast::option_flag(option);
            match option.defname.as_str() {
                "password" => {
                    let password = option.arg.as_deref().and_then(ast::word);
                    self.password = Some(password.filter(|it| !it.is_empty()).map(Secret));
                }
                "superuser" if is_on()? => self.grant = Some(Access::Admin),
                "superuser" => self.revoke = Some(Access::Admin),
                "addroleto" => {
                    let levels = names(ast::items(ast::required(&option.arg)?))?;
                    self.grant = self.grant.max(Some(level(&levels)?));
                }
                "canlogin" | "inherit" if is_on()? => {}
                "createdb" | "createrole" | "isreplication" | "bypassrls" if !is_on()? => {}
                "canlogin" => {
                    let error = SqlError::unsupported("NOLOGIN");
                    return Err(error.with_hint("Use PASSWORD NULL, or drop the role."));
                }
                other => return unsupported(format_args!("the role option {other}")),
            }
        }
        Ok(self)
    }

    /// Whether all that it does is to set the password of `user`, which anyone may do for themselves.
    pub fn only_sets_password_of(&self, user: &str) -> bool {
        self.verb == Verb::Alter && self.names == [user] && self.grant.or(self.revoke).is_none()
    }

    pub fn apply(&self, catalog: &Catalog) -> SqlResult<Catalog> {
        let mut catalog = catalog.clone();
        for name in &self.names {
            check_name(name)?;
            match (self.verb, catalog.roles.contains_key(name)) {
                (Verb::Create, true) => bail!(DUPLICATE_OBJECT, "role \"{name}\" already exists"),
                (Verb::Create, false) => {
                    let id = catalog.next_id();
                    let role = Role { id, access: Access::ReadOnly, verifier: None };
                    self.amend(catalog.roles.entry(name.clone()).or_insert(role));
                }
                (Verb::Alter | Verb::Drop { if_exists: false }, false) => {
                    bail!(UNDEFINED_OBJECT, "role \"{name}\" does not exist")
                }
                (Verb::Alter, true) if self.revoke == Some(Access::ReadOnly) => {
                    let error = SqlError::unsupported("REVOKE read_only");
                    return Err(error.with_hint("Every role may read. Drop the role instead."));
                }
                (Verb::Alter, true) => self.amend(catalog.roles.get_mut(name).expect("it exists")),
                (Verb::Drop { .. }, _) => _ = catalog.roles.remove(name),
            }
        }
        Ok(catalog)
    }

    fn amend(&self, role: &mut Role) {
        if self.revoke.is_some_and(|revoked| revoked <= role.access) {
            role.access = Access::ReadOnly;
        }
        role.access = self.grant.unwrap_or(role.access);
        if let Some(verifier) = &self.password {
            role.verifier = verifier.clone();
        }
    }
}

fn check_name(name: &str) -> SqlResult<()> {
    if name != BUILT_IN_ROLE && Access::named(name).is_none() {
        return Ok(());
    }
    let hint = format!("The password of {BUILT_IN_ROLE} is set by `tributary certs`.");
    Err(error!(INSUFFICIENT_PRIVILEGE, "role \"{name}\" is built in").with_hint(hint))
}

fn level(names: &[String]) -> SqlResult<Access> {
    let level = if let [name] = names { Access::named(name) } else { None };
    level.ok_or_else(|| {
        SqlError::unsupported(format_args!("granting {}", names.join(", ")))
            .with_hint("Grant one of read_only, read_write and admin.")
    })
}

fn name(role: &pg::RoleSpec) -> SqlResult<String> {
    refuse(&[(role.roletype() != RoleSpecType::RolespecCstring, "a role other than by its name")])?;
    Ok(role.rolename.clone())
}

fn names(roles: &[Node]) -> SqlResult<Vec<String>> {
    each!(RoleSpec, roles).map(name).collect()
}
