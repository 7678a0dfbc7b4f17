# ad8: any certificate of the authority was an operator's

**Found by** an outside review of the admitted limits.

**How it showed.** A laptop's certificate, from the same authority, took a backup.

**Cause.** The peer port checked the chain and no name.

**Fix.** `security/src/members.rs` also demands the name `node.tributary.internal`, or the lone common name `Tributary admin` that `tributary certs` gives.

**Test.** `the_authoritys_other_certificates_are_no_operators`, which fails on the build before.

**Cost.** One more parse of a certificate for each handshake, unmeasured. An operator's certificate from another authority may need reissuing.
