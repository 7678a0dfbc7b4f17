# SHOW UNCACHED QUERIES showed a superuser's literals

**How it showed.** In front of a PostgreSQL, the owner of the database was shown the text of a superuser's queries, with those
literals that are not made parameters.

**Cause.** Shapes were filtered by who owns their tables, and not by who sent them.

**Fix.** Each shape remembers the logins that sent it, and is shown only to those and to their members.

**Test.** `crates/tributary/tests/process/follow/access.rs`, `uncached_queries_are_shown_only_to_roles_that_could_have_sent_them`.

**Cost.** An owner who is no member of the app's role no longer gets suggestions for its queries.
