# In front of a PostgreSQL, a cache cast to another enum than the session's

**How it showed.** With `search_path = other, public` and an enum `mood` in both schemas, `label::mood > 'ok'` was answered by the order of `public.mood`.

**Cause.** A session was asked what the names of tables mean to it, but not those of types.

**Fix.** It is asked about each enum too. A query that has the name of one that means something else is relayed.

**Test.** `crates/tributary/tests/process/follow/exactness.rs`, `a_cast_to_an_enum_is_relayed_where_its_name_means_another_type`.
