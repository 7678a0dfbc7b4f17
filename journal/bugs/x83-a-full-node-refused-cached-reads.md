# A full node refused cached reads of over 128 tokens

**How it showed.** A client left an unnamed statement on each of some hundreds of connections. Others' cached queries of a dozen columns then got `40001`, unless they were prepared.

**Cause.** Whether a cache serves a text is known only once it is parsed and bound. Parsing needed room for its tree, which is many times what a bound statement needs.

**Fix.** A text of up to 32 KiB is parsed and bound without room, up to 4 MiB, since each thread does one at a time (`heap::in_passing`). It is refused afterwards, for what it would keep.
On a full node a query does without its tree, and a cached one is not refused for what its connection has prepared before.
Portals could keep 256 such statements alive on each connection, whatever the node held: 60 connections took 430 MiB more of a full node. A named portal now needs room for those of the others.

**Test.** `crates/tributary/tests/process/memory.rs`: `a_cache_is_read_when_others_have_taken_the_reserve_too`.

**Cost.** A full node parses what it then refuses, and parses such a query again after DDL.

**What is left.** A query that takes 128 KiB even without its tree is still refused: one of 500 columns was answered, and one of 600 was not. So is a text of over 32 KiB, a list of 3,000 literals,
and an array parameter of 10,000 numbers. A message of over 128 KiB ends its connection.

A further reserve for cached reads would only move that line. A read needs room as it arrives and as it is parsed, before anyone knows that a cache serves it, and a client can hold such room with
half a message. It can also keep cached statements of its own. Exempting a few megabytes on each of 10,000 connections would let it exhaust the machine instead. It takes a quota for each role, or ending the connections that hold most.
