//! The statements that change roles.
//!
//! Invariant: no password reaches the catalog but as a SCRAM verifier.

use tributary_schema::Secret;
use tributary_security::scram::{MECHANISM, Verifier};
use tributary_sql::RoleChange;
use tributary_value::{SqlError, SqlResult, SqlState};

use super::ddl::Definer;
use crate::Shared;
use crate::codec::Tag;

/// Normalising a password cannot be stopped, and may make it eleven times as long.
const MAX_PASSWORD_BYTES: usize = 16 << 10;

pub async fn change_roles(mut definer: Definer<'_>, change: &RoleChange) -> SqlResult<Tag> {
    definer.caller.settings().check_writable(change.tag)?;
    let mut change = change.clone();
    if let Some(Some(password)) = &mut change.password {
        *password = hash(definer.shared, password.clone()).await?;
    }
    let tag = Tag::plain(change.tag);
    definer.alter(move |catalog| Ok((change.apply(catalog)?, ()))).await?;
    Ok(tag)
}

/// A client may have done this itself, as `psql`'s `\password` does.
async fn hash(shared: &Shared, Secret(password): Secret) -> SqlResult<Secret> {
    if password.len() > MAX_PASSWORD_BYTES {
        let message = format!("the password is longer than {} KiB", MAX_PASSWORD_BYTES >> 10);
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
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
