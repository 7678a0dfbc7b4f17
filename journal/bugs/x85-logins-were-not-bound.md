# `follow` did not bind its logins to the channel

**How it showed.** With `channel_binding=require` it logged in to a server that bound nothing, or that asked for the password in the clear. psql refuses both.

**Cause.** The parameter was taken only as a demand for TLS.

**Fix.** It is kept with the server's address. Such a login uses SCRAM-SHA-256-PLUS, and any other challenge is refused before a password is sent.
The handshake's signature is checked, or anyone could show the certificate. A client is relayed only to a server that has the certificate to which a login
of the cluster's own was bound. Without the parameter nothing is bound, as before, so a proxy that ends TLS still works.

**Test.** `crates/tributary/tests/process/follow/binding.rs`.

**Cost.** The catalog has a new form of TLS setting, which earlier releases cannot read. It is stored only if binding is required.
A cluster that was given the parameter earlier has to be given its URL again.
