# `certs` overwrote `ca.key`

**How it showed.** Found by reading, and then shown: in a directory with `ca.key` and no certificates, `tributary certs` replaced the key.

**Cause.** It made a new key whenever `ca.crt` was missing.

**Fix.** A key that is there is used for the new certificate.

**Test.** `crates/tributary/tests/process/directories.rs`: `an_authoritys_key_is_never_replaced`.
