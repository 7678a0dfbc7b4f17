# `follow` could not verify a certificate of version 1

**How it showed.** With `sslrootcert`, a chain made as PostgreSQL's manual says, by an OpenSSL before 3.2, failed with "UnsupportedCertVersion".

**Cause.** The library reads only version 3.

**Fix.** If the server's own certificate is that old, `security/src/old_certificates.rs` checks the names, dates and signatures of its chain.
An intermediate must say that it is an authority, and have no extension that is not checked there.

**Test.** `crates/security/src/upstream.rs`, `a_certificate_of_version_1_needs_a_sound_chain_and_its_name`.
