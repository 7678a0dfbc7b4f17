# `set_config` with a null did nothing

**How it showed.** `SELECT set_config('app.tenant', $1, false)` with a null succeeded and left the last tenant's id in force, so a pooled connection went on reading that tenant's rows. PostgreSQL resets the setting.
A null for its third argument was ignored too, and of a lasting and a local value in one statement, the lasting one was lost.

**Cause.** It was taken for a function that gives null for any null, without being called. A statement kept one request for each name.

**Fix.** It is always called. A null value resets, a null name gets `22004`, and a null flag is false. Lasting and local requests are kept apart (`gateway/src/session/settings.rs`).

**Test.** `crates/sim/tests/sim/answers.rs`: `set_config_with_a_null_resets`.
