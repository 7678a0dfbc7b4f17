# Under overload, a write took over a second to show

**How it showed.** In three ways. Behind 2,000 connections that pipelined 1,200 statements each to one thread, a write showed after 1.38 s at p99, and now after 0.54.
On eight nodes that shared one core under 400 `local` writers, reads that were sent 0.8 s after a write's reply still lacked it at p99, and now at p99 none sent after the reply did.
(Single runs on a busy machine: a release build before, and a debug build after.) In the simulator, a node that took frames more slowly than they came fell behind without bound.

**Cause.** Nothing tied the rate of writes to what could be shown. A `local` commit was acknowledged however long the queue before the sequencer was. A node that fell behind
was no longer waited for, so it could fall further. And a connection kept its thread for all of a pipeline that had arrived, so a read waited for thousands of those.

**Fix.** A `local` commit [waits for its epoch](x17-local-commits-were-known-only-to-their-shard.md), and for settling too while that is 250 ms behind (`Cluster::keep_pace`).
A node that is 500 ms behind, is not marked slow and is making progress sets the pace at which epochs settle (`epoch/src/relay/absences.rs`).
A pipeline gives way after every 16 statements (`gateway/src/wire/mod.rs`).

**Test.** `crates/sim/tests/sim/pools.rs`: `writes_wait_for_a_node_that_falls_ever_further_behind`, `a_long_pipeline_of_hits_lets_other_connections_have_turns`.

**Still open.** The pace only narrows the third case. With 200 `local` writers the node's longest lag fell from 2.2 s to 0.7, but with 200 and 400 ordinary ones only from 2.1 to 1.2
and from 4.5 to 3.4. A threshold of 300 ms hardly helped. Probably the node seems to have stalled, since its warnings wait behind its frames. Its reads then wait, or miss
writes as on a stalled node. `writes_wait_for_a_node_that_falls_behind_under_many_writers` is the expected failure.

**Cost.** One overloaded node that is not marked slow now slows all writes. A long pipeline of hits pays for a look at the sockets every 16 statements.
