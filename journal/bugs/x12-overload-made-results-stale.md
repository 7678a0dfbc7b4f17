# Under overload, a write took over a second to show

**How it showed.** In three ways. Behind 2,000 connections that pipelined 1,200 statements each to one thread, a write showed after 1.38 s at p99, and now after 0.54.
On eight nodes that shared one core under 400 `local` writers, reads that were sent 0.8 s after a write's reply still lacked it at p99, and now at p99 none sent after the reply did.
(Single runs on a busy machine: a release build before, and a debug build after.) In the simulator, a node that took frames more slowly than they came fell behind without bound.

**Cause.** Nothing tied the rate of writes to what could be shown. A `local` commit was acknowledged however long the queue before the sequencer was. A node that fell behind
was no longer waited for, so it could fall further. And a connection kept its thread for all of a pipeline that had arrived, so a read waited for thousands of those.

**Fix.** A `local` commit [waits for its epoch](x17-local-commits-were-known-only-to-their-shard.md), and for settling too while that is 250 ms behind (`Cluster::keep_pace`).
A node that stays late, is 300 ms behind and is not marked slow sets the pace at which epochs settle, and `local` commits then wait to settle too (`epoch/src/relay/laggards.rs`).
A pipeline gives way after every 16 statements (`gateway/src/wire/mod.rs`).

**Test.** `crates/sim/tests/sim/pools.rs` and `paces.rs`: `writes_wait_for_a_node_that_falls_ever_further_behind`, `a_long_pipeline_of_hits_lets_other_connections_have_turns`.

**A first version did little.** It left lags of 1.2, 3.4 and 2.6 s (200 and 400 ordinary writers, 400 `local`), and its test used the only one of seven workloads that got under 1 s.
It learnt of a lag a whole lag late, and forgot it once the node had caught up. The writers that it had held were then let go together, and came back together. Now the root goes by
its own clock, and the pace lasts for 10 s more. Those three lag 0.53, 0.39 and 0.39 s. Of 58 workloads (125 to 1,000 writers, of both kinds), 57 stay under 0.7 s.

**The last workload.** With 375 ordinary writers the lag was 2.06 s. They fell into step, until one batch kept the node from hearing anything for two seconds. It answered no warning,
and was taken to have stalled. Now a node that hears nothing while the pace is set *calls out* to the root, which no dead or paused node does, and the one that sets the pace is waited for
while it calls. That workload lags 0.38 s, and all 72 (125 to 1,000 writers in steps of 25, of both kinds) stay under 0.7 s.
The tests are `writes_wait_for_a_node_that_takes_seconds_over_one_batch` and `writes_soon_go_on_without_a_node_that_fails_while_it_sets_the_pace`.

**Cost.** One overloaded node that is not marked slow now slows all writes, and so does one that is 300 ms away. If it dies meanwhile, they wait until it is marked down. The pulse has a new field. A long pipeline of hits pays for a look at the sockets every 16 statements.
If the links *to* the node that sets the pace fail, and not those from it, ten writes take 4.3 s where they took 1.8. If they keep failing and coming back, writes wait each time until its ten seconds run out
(`a_node_that_keeps_going_deaf_does_not_hold_up_writes_for_ever`). A kill, a pause and a full cut cost what they did. There is a new message.
