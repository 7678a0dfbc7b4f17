# re9: a cache ignored a type that hid a built-in one

**Found by** an outside review of rights.

**How it showed.** With `pg_catalog` last on the path and a domain called `date`, a cache cast to the built-in type.

**Cause.** A vetting asked only about the names of tables and enums.

**Fix.** If anything comes before `pg_catalog`, it asks whether each built-in type and collation is visible. If not, no cache answers that session.

**Test.** `no_cache_answers_where_a_built_in_types_name_means_another`, which fails on the build before.

**Cost.** A longer vetting, unmeasured.
