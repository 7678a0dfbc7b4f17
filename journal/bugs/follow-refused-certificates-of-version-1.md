# `follow` could not reach a server with a certificate of version 1, even unverified

**How it showed.** With a chain made as PostgreSQL's manual says, by an OpenSSL before 3.2, even a URL without `sslmode` failed
with "UnsupportedCertVersion".

**Cause.** Any certificate was accepted, but the library had to read it to check the handshake's signature.

**Fix.** Without `sslrootcert` that signature is not checked: an impostor could sign with a certificate of its own anyway.
A login that is bound to the channel needs it, and so does `sslrootcert`: see [the later fix](x84-old-certificates-were-not-verified.md).

**Test.** `crates/security/src/upstream.rs`, `a_server_must_have_its_key_unless_any_certificate_will_do`.
