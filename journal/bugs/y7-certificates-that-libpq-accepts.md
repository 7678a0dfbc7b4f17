# `follow` refused certificates that libpq accepts

**How it showed.** `sslmode=verify-ca` checked the host's name. A self-signed certificate that was its own `sslrootcert` was
refused.

**Cause.** Every mode with an authority was verified as for the web.

**Fix.** `verify-ca` leaves the name out. A certificate that is itself in `sslrootcert` needs no chain, only its dates. One
without alternative names goes by its common name. `import` does the same.

**Test.** `crates/security/src/upstream.rs`, `only_verify_full_checks_the_name_and_both_check_the_authority` and
`a_certificate_may_be_its_own_authority`.

**Cost.** The catalog's `Tls` has a new last variant, which older versions cannot read. It is written only for `verify-ca`.
