//! Who sent a statement, and what that login has a right to.
//!
//! A *sender* is the oid of a login together with its name. A name alone may pass to a new role, and an
//! oid alone means another role on a server that was restored from a dump.
//!
//! Invariant: a sender has the rights of its oid, and none once that role is dropped.

/// SQL for the sender that is the role of this `oid`. It means the same in any session.
pub fn sender_of(oid: &str) -> String {
    format!("pg_catalog.concat({oid}, ' ', pg_catalog.pg_get_userbyid({oid}))")
}

/// SQL for whether one of the `senders` can act as a role `r` of which `test` holds.
pub fn any_may<'s>(senders: impl IntoIterator<Item = &'s str>, test: &str) -> String {
    // A session outlives the renaming of its role.
    let oids = Vec::from_iter(
        senders.into_iter().filter_map(|it| it.split(' ').next()?.parse::<u32>().ok()),
    );
    format!(
        "EXISTS (SELECT FROM pg_roles login, pg_roles r WHERE login.oid = ANY (ARRAY{oids:?}::oid[])
            AND pg_has_role(login.oid, r.oid, 'MEMBER') AND ({test}))"
    )
}
