//! What a session's role may do, and the statements that change roles.
//!
//! Invariant: once this node's catalog says that a role has lost a right, no further message from
//! its sessions is acted on. They are ended, so nothing that they had begun can commit either.

use tributary_schema::{Access, BUILT_IN_ROLE, Catalog, Secret};
use tributary_security::NodeSecrets;
use tributary_security::scram::{MECHANISM, Verifier};
use tributary_sql::{RoleChange, Statement};
use tributary_value::{SqlError, SqlResult, SqlState};

use super::Session;
use crate::wire::Tag;

/// A role of the catalog, as a session last saw it. Any other session is the built-in administrator's.
pub struct Login {
    pub name: String,
    pub access: Access,
    id: u32,
    catalog_version: u64,
}

/// What `user` has to prove. For one who may not log in, nothing can.
pub fn verifier_of(user: &str, secrets: &NodeSecrets, catalog: &Catalog) -> Verifier {
    if user == BUILT_IN_ROLE {
        return secrets.admin.clone();
    }
    let stored = catalog.roles.get(user).and_then(|role| role.verifier.as_ref());
    let stored = stored.and_then(|stored| Verifier::decode(&stored.0));
    stored.unwrap_or_else(|| secrets.admin.decoy(user))
}

/// There is no wildcard here, so that a new kind of statement has to be placed.
fn needed(statement: &Statement) -> Access {
    use Statement::*;
    match statement {
        Ddl(_) | Role(_) | CreateCache { .. } | DropCache { .. } | EvictCache { .. } => {
            Access::Admin
        }
        Mutation(_) | Truncate(..) | CopyFrom(_) | Select { locks: true, .. } => Access::ReadWrite,
        LockTables(_) => Access::ReadWrite,
        Select { locks: false, .. } | CopyTo { .. } | HoldTables | Explain(_) => Access::ReadOnly,
        ShowCaches | ShowUncachedQueries | Show { .. } | Set { .. } | ResetAll => Access::ReadOnly,
        Transaction(_) | DiscardAll | Deallocate(_) | Nothing { .. } => Access::ReadOnly,
        Declare { .. } | Fetch { .. } | Close(_) => Access::ReadOnly,
        // What they name is judged when it runs.
        Prepare { .. } | Execute { .. } => Access::ReadOnly,
    }
}

impl Login {
    pub fn require(&self, needed: Access) -> SqlResult<()> {
        if self.access >= needed {
            return Ok(());
        }
        let message = format!("permission denied for role \"{}\"", self.name);
        let detail = format!("It has {}, and this needs {}.", self.access.name(), needed.name());
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_detail(detail))
    }
}

impl Session {
    /// For a `user` who has proved the password that `catalog` knows.
    pub(crate) fn log_in(&mut self, user: &str, catalog: &Catalog) {
        self.locals.settings.login = catalog.roles.get(user).map(|role| Login {
            name: user.into(),
            access: role.access,
            id: role.id,
            catalog_version: catalog.version,
        });
    }

    pub(super) fn is_login_current(&self) -> bool {
        let login = self.locals.settings.login.as_ref();
        login.is_none_or(|login| login.catalog_version == self.shared.cluster.catalog_version())
    }

    /// Takes on any new rights. It fails for good if some were lost.
    pub(crate) fn renew_login(&mut self) -> SqlResult<()> {
        let Some(login) = &mut self.locals.settings.login else { return Ok(()) };
        let catalog = &self.shared.cluster.schema().catalog;
        if login.catalog_version == catalog.version {
            return Ok(());
        }
        let role = catalog.roles.get(&login.name).filter(|role| role.id == login.id);
        let Some(role) = role.filter(|role| role.access >= login.access) else {
            let message = format!("role \"{}\" has been dropped, or has lost rights", login.name);
            return Err(SqlError::new(SqlState::INVALID_AUTHORIZATION, message));
        };
        (login.access, login.catalog_version) = (role.access, catalog.version);
        Ok(())
    }

    /// A connection from before `tributary follow` has none of PostgreSQL's rights. It cannot reach a
    /// cache without passing here, since it first has to prepare a statement for the new catalog.
    pub(crate) fn check_not_following(&self) -> SqlResult<()> {
        if self.shared.cluster.schema().catalog.upstream.is_none() {
            return Ok(());
        }
        let message = "the cluster now follows a PostgreSQL; connect again as one of its users";
        Err(SqlError::new(SqlState::ADMIN_SHUTDOWN, message))
    }

    pub(super) fn authorize(&mut self, statement: &Statement) -> SqlResult<()> {
        self.renew_login()?;
        match (&self.locals.settings.login, statement) {
            (None, _) => Ok(()),
            (Some(login), Statement::Role(it)) if it.only_sets_password_of(&login.name) => Ok(()),
            (Some(login), _) => login.require(needed(statement)),
        }
    }

    pub(super) async fn change_roles(&mut self, change: &RoleChange) -> SqlResult<Tag> {
        self.check_writable(change.tag)?;
        let mut change = change.clone();
        if let Some(Some(password)) = &mut change.password {
            *password = self.hash(password.clone()).await?;
        }
        let tag = Tag::plain(change.tag);
        self.alter(move |catalog| Ok((change.apply(catalog)?, ()))).await?;
        self.start_clock();
        Ok(tag)
    }

    /// A client may have done this itself, as `psql`'s `\password` does.
    async fn hash(&mut self, Secret(password): Secret) -> SqlResult<Secret> {
        if Verifier::decode(&password).is_some() {
            return Ok(Secret(password));
        }
        let is_md5 = password.len() == 35 && password.starts_with("md5");
        if is_md5 || password.starts_with(&format!("{MECHANISM}$")) {
            return Err(SqlError::unsupported("a password hashed in this way"));
        }
        let (host, salt) = (&self.shared.host, self.shared.random_bytes());
        Ok(Secret(host.blocking(move || Verifier::new(&password, salt).encode()).await))
    }
}
