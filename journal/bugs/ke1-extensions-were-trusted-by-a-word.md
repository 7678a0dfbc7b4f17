# ke1, ke13, ke18: extensions were trusted by a word

**Found by** an outside review of kept results.

**How it showed.** A kept search ignored `hnsw.ef_search`, a kept `ST_Transform` missed a change of `spatial_ref_sys`, and a row that `pg_surgery` removed was still served.

**Cause.** Any compiled `IMMUTABLE` function was admitted, and `pg_surgery` was listed as harmless.

**Fix.** `kept/src/facts.sql` lists the extensions, and for PostGIS and pgvector the functions, that read only their arguments. The list also covers what prints a type, casts to JSON, and the operators of a row comparison, which the census had missed. `pg_surgery` is no longer harmless.

**Test.** `a_compiled_function_is_not_believed_to_be_immutable` and `extensions_that_read_only_their_arguments_are_kept_until_one_can_hide_a_write`. Both fail on the build before.

**Cost.** Vector searches, queries of geographies and other extensions' functions are relayed.
