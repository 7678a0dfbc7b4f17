# re15: a new role saw the queries of an old one of its name

**Found by** an outside review of rights.

**How it showed.** It read the old role's literals in `tributary.queries`.

**Cause.** The ledger went by name.

**Fix.** A sender is now its oid and its name, which PostgreSQL is asked for right after the login.

**Test.** `a_new_role_is_not_shown_the_queries_of_an_old_one_of_its_name`, which fails on the build before.

**Cost.** One round trip for each login, unmeasured. `SHOW CACHES` hides the text of automatic caches from before the upgrade, which recorded only names.
