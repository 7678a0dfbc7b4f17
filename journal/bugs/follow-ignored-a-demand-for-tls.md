# `follow` ignored some ways of insisting on TLS

**How it showed.** With `sslmode = require`, written with spaces, or with `channel_binding=require`, it followed a server that had
no TLS. psql refuses both.

**Cause.** `sslmode` is picked out of the URL by one spelling. The library read the others, and what it had found was not used.

**Fix.** If the library has found either, the mode is at least `require`. [A later fix](x85-logins-were-not-bound.md) binds the login to the channel.

**Test.** `crates/upstream/src/url.rs`, `no_way_of_insisting_on_tls_allows_plain_text`.
