# In front of a PostgreSQL, caches described a few queries otherwise

**How it showed.** A column under `COLLATE` was described as its table's own, where PostgreSQL names no table. No notice said that a name of over 63 bytes was cut. The rows were right.

**Cause.** The binder drops what changes no value, and the parser cuts a name, before the relay sees either. So the siblings were all else that is dropped: `+id`, `b AND true`, a cast
there and back such as `v::text::varchar`, and the warning for `timestamp(7)`. `id COLLATE "C"` and two collations that conflict were answered, where PostgreSQL fails. And of
`JOIN … USING` over two types, PostgreSQL describes the side that needs no cast. The columns of a `FULL JOIN` were described as computed, since it is bound as a union.

**Fix.** Admission binds the query once more, [to learn what it needs](../releases.md). In that binding a column that PostgreSQL computes is never a bare column, so it is described as there, and is still cached.
A query that would get a notice or that error is relayed, and `EXPLAIN` and `CREATE CACHE` say why.

**What else was tried.** Sending the notice ourselves would have kept such a query's cache, and ORMs do write long aliases. But it names a line of PostgreSQL's source, which differs in each release,
and depends on `client_min_messages`. A shorter alias gets the cache back.

An earlier fix: with `backslash_quote = off`, a cache answered a query with `\'` in it, which PostgreSQL refuses. That is relayed.

**Test.** `crates/tributary/tests/process/follow/releases.rs`: `a_column_is_its_tables_own_only_where_postgresql_says_so` and `a_query_of_which_postgresql_has_more_to_say_is_relayed`.
In `exactness.rs` beside it, `no_cache_answers_a_query_that_backslash_quote_forbids`.

**Who tried to break it, and how.** The [comparison with 13 and 18](w3-caches-computed-as-release-15.md) covered each reply's description too. One difference was found.
If a table's primary key was dropped while a unique index on the same columns was its replica identity, a cache still answered `SELECT id, v … GROUP BY id`, which PostgreSQL then refuses.
A copy's key is the replica identity, and the binder took it for a primary key. So the siblings were a table that never had one, one that is deferrable, and one on other columns.
The survey now says whether the identity includes a primary key that is not deferrable. If not, the query does not bind, and so is relayed. No new copy is needed when that changes.
The test is `only_a_primary_key_stands_for_the_other_columns_of_a_group`, in `migrations.rs`.
