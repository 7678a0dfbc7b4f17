# One host interface for production and simulation

**Problem.** The simulator has to run the same orchestration code as production, not only the state
machines, and that code also carries every forwarded read.

**Options** (reasoned, not measured).

- *An RPC library such as gRPC.* A stream, a timer and several allocations per call, and a second
  transport to write for the simulator anyway.
- *Swapping tokio for a simulating runtime at compile time.* Two builds of everything, and RocksDB
  would still need a stand-in.
- *A small `Host` that all code goes through, on tokio's own paused clock.* Chosen. Any test can start
  a cluster in memory with no special build.

**What shaped it.**

- A response travels on the connection of its request, and a connection never reconnects. So an answer
  for an earlier boot cannot be matched to a new call, with no boot ids on the wire.
- One timer per connection serves all its calls. It moves only for a deadline earlier than the next.
- `NotDelivered` is kept apart from `Lost` and `TimedOut`: only the first lets a write say `40001`.
- Four lanes, each its own connection, so that a snapshot cannot delay a heartbeat. (A fifth was added for [measuring a link](bugs/a-narrow-link-stopped-all-writes.md).) All but the control
  lane yield once before writing, so that tasks which are ready add to the same system call.
- TCP doubles its retransmission timer during a cut, and can then stay silent for seconds after it
  heals. A connection with data unacknowledged for 1.5 s is dropped, and new attempts start every 250 ms.

**Measured** once, three debug-build nodes on a busy machine, cut apart with `iptables`, one writer at
each. After a 7 s cut healed, the node that had been cut off acknowledged a write in 0.23 s; after a
1 s cut, which its connections outlived, in 0.48 s. The other two paused for at most 0.53 s at the cut.
