//! Who sent a statement, and what that login has a right to.
//!
//! A *sender* is the oid of a login together with its name. A name alone may pass to a new role, and an
//! oid alone means another role on a server that was restored from a dump.
//!
//! Invariant: a sender that no longer stands for a role has no rights, and is nobody's own.

use tributary_upstream::literal;

/// SQL for the sender that is the role of this `oid`. It means the same in any session.
pub fn sender_of(oid: &str) -> String {
    format!("pg_catalog.concat({oid}, ' ', pg_catalog.pg_get_userbyid({oid}))")
}

/// SQL for whether one of the `senders` can act as a role `r` of which `test` holds.
pub fn any_may<'s>(senders: impl IntoIterator<Item = &'s str>, test: &str) -> String {
    let senders = Vec::from_iter(senders.into_iter().map(literal)).join(",");
    format!(
        "EXISTS (SELECT FROM pg_roles login, pg_roles r WHERE {} = ANY (ARRAY[{senders}]::text[])
            AND pg_has_role(login.oid, r.oid, 'MEMBER') AND ({test}))",
        sender_of("login.oid")
    )
}
