# A full node refused cached reads of over 128 tokens

**How it showed.** A client left an unnamed statement on each of some hundreds of connections. Others' cached queries of a dozen columns then got `40001`, unless they were prepared.

**Cause.** Whether a cache serves a text is known only once it is parsed and bound. Parsing needed room for its tree, which is many times what a bound statement needs.

**Fix.** A text of up to 32 KiB is parsed and bound without room, up to 4 MiB, since each thread does one at a time (`heap::in_passing`). It is refused afterwards, for what it would keep.
On a full node a query does without its tree, and a cached one is not refused for what its connection has prepared before.
Portals could keep 256 such statements alive on each connection, whatever the node held: 60 connections took 430 MiB more of a full node. A named portal now needs room for those of the others.

**Test.** `crates/tributary/tests/process/memory.rs`: `a_cache_is_read_when_others_have_taken_the_reserve_too`.

**Cost.** A full node parses what it then refuses, and parses such a query again after DDL.

**What that left, at `bbb366f`.** A query that takes 128 KiB even without its tree is still refused: one of 500 columns was answered, and one of 600 was not. So is a text of over 32 KiB, a list of 3,000 literals,
and an array parameter of 10,000 numbers. A message of over 128 KiB ends its connection.

A further reserve for cached reads would only move that line. A read needs room as it arrives and as it is parsed, before anyone knows that a cache serves it, and a client can hold such room with
half a message. It can also keep cached statements of its own. Exempting a few megabytes on each of 10,000 connections would let it exhaust the machine instead. It takes a quota for each role, or ending the connections that hold most.

## A share for each role

**Options.** A hard quota for each role would halve what a node with one role may use, and most have one. A share for each *connection* overcommits by the harmonic sum as connections
arrive: 8 GiB for 10,000 of them, on a total of 2. Ending the connections that hold most punishes a client for what another one asks.

**Choice.** The totals stay, and any role may fill them. A role that holds less than its share is refused nothing (`value/src/share.rs`). One counter covers statements, large messages and unsent
results, since a client could shut others out of each. A connection's task carries its role, and a claim remembers whose it is, so shared statements are given back to the role that made them.

That did not close the script, whose hog and victim are one role. Two more causes showed:

- An *unnamed* statement could be left in the reserve that is meant for running statements. It now needs the same room as a named one, unless a cache serves it.
- A text of 12 KB with 1,000 columns claims 6 MiB while it is parsed, and work in passing was exempt only up to 4. It is now exempt up to 64 MiB on each thread, which is enough for any text of 32 KiB.

**What failed.** Dropping every statement's tree on a full node, and not only a cached one's, made small statements too small ever to be refused. A test that opens connections until one is refused then never ended.

**What remains, as a limit.** A role can still fill its own share and the reserve with large statements that caches serve, and so have its *own* large ones refused.

**Tests.** In `memory.rs`: `a_role_that_fills_a_node_leaves_others_their_shares` and `unnamed_statements_that_are_left_behind_keep_no_large_cached_read_out`.
`a_cache_is_read_when_others_have_taken_the_reserve_too` now fills the reserve with cached statements, since others are kept out of it; its assertions are as they were.

**Who tried to break it, and how.** A reviewer who had not written the fix had one role fill a node in four ways: half-sent messages, unread results, prepared statements and open transactions.
Each time, another role's wide read, long list, result of 8 MB, large insert and `COPY` were all served at once. `bbb366f` refused some of those in the first three.
