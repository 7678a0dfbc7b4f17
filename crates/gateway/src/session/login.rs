//! What a session's role may do.
//!
//! Invariant: once this node's catalog says that a role has lost a right, no further message from
//! its sessions is acted on, and nothing that they had begun is sent to be committed. A statement
//! can be made to wait for any time, so the login is checked again after each wait and while it runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tributary_epoch::Cluster;
use tributary_schema::{Access, BUILT_IN_ROLE, Catalog};
use tributary_security::NodeSecrets;
use tributary_security::scram::Verifier;
use tributary_sql::Statement;
use tributary_value::{SqlError, SqlResult, SqlState};

/// A role of the catalog, as a session last saw it. Any other session is the built-in administrator's.
#[derive(Clone)]
pub struct Login {
    pub name: String,
    pub access: Access,
    pub id: u32,
    catalog_version: u64,
    cluster: Cluster,
    /// Whether it or a clone has seen a right missing. Its transaction may be gone, so no grant brings it back.
    is_revoked: Arc<AtomicBool>,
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
        Transaction(_) | DiscardAll | DiscardSequences | Deallocate(_) | Nothing { .. } => {
            Access::ReadOnly
        }
        SetConstraints { .. } | Watch(_) => Access::ReadOnly,
        Declare { .. } | Fetch { .. } | Close(_) => Access::ReadOnly,
        // What they name is judged when it runs.
        Prepare { .. } | Execute { .. } | Analyze { .. } => Access::ReadOnly,
    }
}

impl Login {
    /// For a `user` who has proved the password that `catalog` knows.
    pub fn of(user: &str, catalog: &Catalog, cluster: &Cluster) -> Option<Login> {
        catalog.roles.get(user).map(|role| Login {
            name: user.into(),
            access: role.access,
            id: role.id,
            catalog_version: catalog.version,
            cluster: cluster.clone(),
            is_revoked: Arc::default(),
        })
    }

    pub fn is_current(&self) -> bool {
        self.catalog_version == self.cluster.catalog_version()
    }

    /// Takes on any new rights. It fails for good if some were lost.
    pub fn renew(&mut self) -> SqlResult<()> {
        if !self.is_current() {
            let catalog = self.cluster.catalog();
            (self.access, self.catalog_version) = (self.access_in(&catalog)?, catalog.version);
        }
        Ok(())
    }

    /// Fails if the role has lost a right by now.
    pub fn check(&self) -> SqlResult<()> {
        if self.is_current() { Ok(()) } else { self.access_in(&self.cluster.catalog()).map(drop) }
    }

    /// Ends, with the error for it, once the role has lost a right.
    pub fn revoked(&self) -> impl Future<Output = SqlError> + use<> {
        let (login, mut schema) = (self.clone(), self.cluster.watch_schema());
        async move {
            loop {
                if let Err(error) = login.access_in(&schema.borrow_and_update().catalog) {
                    return error;
                }
                schema.changed().await.expect("the login keeps its node");
            }
        }
    }

    /// A later role of the same name is another.
    fn access_in(&self, catalog: &Catalog) -> SqlResult<Access> {
        let role = catalog.roles.get(&self.name).filter(|role| role.id == self.id);
        let role = role.filter(|_| !self.is_revoked.load(Ordering::Relaxed));
        role.map(|role| role.access).filter(|access| *access >= self.access).ok_or_else(|| {
            self.is_revoked.store(true, Ordering::Relaxed);
            let message = format!("role \"{}\" has been dropped, or has lost rights", self.name);
            SqlError::new(SqlState::INVALID_AUTHORIZATION, message)
        })
    }
}

/// The role whose rights a statement has: the login, or what `SET ROLE` named.
#[derive(Clone, Copy)]
pub struct Actor<'a> {
    pub name: &'a str,
    pub access: Access,
}

impl<'a> Actor<'a> {
    pub fn of(login: Option<&'a Login>) -> Self {
        let built_in = Actor { name: BUILT_IN_ROLE, access: Access::Admin };
        login.map_or(built_in, |login| Actor { name: &login.name, access: login.access })
    }

    /// An administrator may become anyone. Others are members only of their level, and of those below it.
    pub fn check_may_become(&self, role: &str, catalog: &Catalog) -> SqlResult<()> {
        let unknown = |it: SqlError| SqlError::new(SqlState::INVALID_PARAMETER_VALUE, it.message);
        catalog.access_of(role).map_err(unknown)?;
        if role == self.name || self.access >= Access::named(role).unwrap_or(Access::Admin) {
            return Ok(());
        }
        let message = format!("permission denied to set role \"{role}\"");
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }

    /// It never gains by this, whatever has become of the role. One that has been dropped can only read.
    pub fn acting_as(self, name: &'a str, catalog: &Catalog) -> Self {
        Actor { name, access: catalog.access_of(name).unwrap_or(Access::ReadOnly).min(self.access) }
    }

    pub fn authorize(&self, statement: &Statement) -> SqlResult<()> {
        match statement {
            Statement::Role(it) if it.only_sets_password_of(self.name) => Ok(()),
            _ => self.require(needed(statement)),
        }
    }

    pub fn require(&self, needed: Access) -> SqlResult<()> {
        if self.access >= needed {
            return Ok(());
        }
        let message = format!("permission denied for role \"{}\"", self.name);
        let detail = format!("It has {}, and this needs {}.", self.access.name(), needed.name());
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_detail(detail))
    }
}
