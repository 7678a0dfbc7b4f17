# Limits for each connection multiplied by the connections

**How it showed.** Each connection could keep 128 MiB of prepared statements, and as much again in portals, deferred writes, cursors or
half a row of `COPY`. Some dozens of connections together could take any amount.

**Cause.** Nothing added them up.

**Fix.** Each of those, and parsed statements, savepoints, settings and the writes that a transaction keeps, holds a claim on one total
of 2 GiB for the node, as running statements [do](s3-one-client-exhausted-memory.md). Past it they get `40001`. A statement that connections
share is counted once. What is under 128 KiB is never refused, and what is under 4 MiB has room of its own, so ordinary requests go on.

At first prepared statements could use up that room too, and then a cached read of over 128 tokens was refused before it was parsed. Now what is kept,
the node's shared statements included, stops at half of it. The rest is for running statements, and for preparing those that a cache serves.

**Test.** `crates/tributary/tests/process/memory.rs`: `what_connections_keep_is_bounded_for_all_together` and
`a_cache_is_read_however_many_statements_others_have_prepared`.

**Cost.** More than two statements of near a million tokens at once may now be refused, where a large machine had room. While the total is
used up, a client must take a reply of over 128 KiB within a second, or is disconnected.
