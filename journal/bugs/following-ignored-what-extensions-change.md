# Following ignored access methods, labels and hooks

**How it showed.** By reading. A table of another access method may write nothing to the stream, Citus keeps rows on other servers, and anon
and sepgsql change what a role may see. Caches would have gone stale, or shown what was masked.

**Fix.** Only heap tables with no label are followed. No catalog says which code hooks queries, so any compiled extension or loaded library
stops all caching unless it is on a list, or the database vouches for it (`follow/src/extensions.rs`). A list of bad ones alone would miss the unknown.
Judging table by table was dropped: it would take knowing each extension's own catalogs.

A role without `pg_read_all_settings` cannot read `shared_preload_libraries`, but sees the settings that a library defines, and what is preloaded for a role.
Each session is asked once, and again after anything that could be a `LOAD`, since listing the settings costs too much to do at every vetting.
A library with no settings and no extension stays unseen without that right, so `follow` asks for it.

**Test.** `crates/tributary/tests/process/follow/extensions.rs`. The real extensions were not run.

**Who tried to break it, and how.** A reviewer who had not written the fix installed every extension that comes with 15 and with 18, and preloaded three. Caches went on answering. PostGIS was not run.
A library that a *reload* added to `session_preload_libraries` went unseen, since that commits nothing. A probe now notes reloads (`a_library_that_a_reload_adds_stops_caching`).
