//! The statements that change roles.
//!
//! Invariant: no password reaches the catalog but as a SCRAM verifier.

use tributary_schema::Secret;
use tributary_security::scram::{MECHANISM, Verifier};
use tributary_sql::RoleChange;
use tributary_value::{SqlError, SqlResult};

use super::ddl::Definer;
use crate::Shared;
use crate::codec::Tag;

pub async fn change_roles(mut definer: Definer<'_>, change: &RoleChange) -> SqlResult<Tag> {
    definer.caller.settings().check_writable(change.tag)?;
    let mut change = change.clone();
    if let Some(Some(password)) = &mut change.password {
        *password = hash(definer.shared, password.clone()).await?;
    }
    let tag = Tag::plain(change.tag);
    definer.alter(move |catalog| Ok((change.apply(catalog)?, ()))).await?;
    definer.caller.start_clock();
    Ok(tag)
}

/// A client may have done this itself, as `psql`'s `\password` does.
async fn hash(shared: &Shared, Secret(password): Secret) -> SqlResult<Secret> {
    if Verifier::decode(&password).is_some() {
        return Ok(Secret(password));
    }
    let is_md5 = password.len() == 35 && password.starts_with("md5");
    if is_md5 || password.starts_with(&format!("{MECHANISM}$")) {
        return Err(SqlError::unsupported("a password hashed in this way"));
    }
    let (host, salt) = (&shared.host, shared.random_bytes());
    Ok(Secret(host.blocking(move || Verifier::new(&password, salt).encode()).await))
}
