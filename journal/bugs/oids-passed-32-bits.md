# Oids passed 32 bits after some millions of `setval`s

**How it showed.** By reading. A column default's oid passed 2^32 after 2.1 million ids, and a table's after 4.2 million.

**Cause.** An oid was 1,024 times an id, ids are never reused, and each `setval` takes one.

**Fix.** Oids repeat after 1.9 million ids, and an id is passed over if a table or sequence that exists would have the same oid.

**Test.** `crates/system/src/objects.rs`, `oids_fit_and_differ_however_many_ids_have_been_used`.

**Cost.** A table whose id is already past 1.9 million gets another oid.
