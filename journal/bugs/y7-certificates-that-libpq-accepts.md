# `follow` refused certificates that libpq accepts

**How it showed.** `sslmode=verify-ca` checked the host's name. A self-signed certificate that was its own `sslrootcert` was
refused.

**Cause.** Every mode with an authority was verified as for the web.

**Fix.** `verify-ca` leaves the name out. A certificate that is itself in `sslrootcert` needs no chain, only its dates. One
without alternative names goes by its common name. `import` does the same.

**Test.** `crates/security/src/upstream.rs`, `only_verify_full_checks_the_name_and_both_check_the_authority` and
`a_certificate_may_be_its_own_authority`.

**Holes in that fix.** It accepted four things that libpq refuses. A common name escaped its authority's name constraints, so it
now counts only if no authority has any. A certificate in `sslrootcert` stood for a chain even if another had issued it, or if it
was only for clients. And `import` skipped the name if any `sslmode` said `verify-ca`, not just the last. Tests:
`a_common_name_does_not_escape_the_names_that_its_authority_is_held_to`, `only_a_servers_own_signature_stands_for_a_chain` and,
in `client.rs`, `the_last_mode_says_whether_the_name_is_checked`.

**Cost.** The catalog's `Tls` has a new last variant, which older versions cannot read. It is written only for `verify-ca`.
