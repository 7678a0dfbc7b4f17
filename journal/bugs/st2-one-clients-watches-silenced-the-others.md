# One client's costly watches silenced all others

**Found by** an outside stress test (st2).

**How it showed.** A connection watched 3,000 searches of 50,000 rows. Another, which watched one row, heard nothing of its update for over 30 s.

**Cause.** A node had one queue of looks, and one client could take all of its 1,024 places.

**Fix.** Each client has a line for each cache, and the lines take turns (`view/src/watch/queue.rs`). A line has about 20 ms of work under way, and costly looks take at most 32 places. A key that several clients watch waits in the shortest of their lines.
The same script now hears in under 0.1 s.

**Test.** `crates/sim/tests/sim/watchers.rs`, and the queue's own tests.

**Cost.** One client has at most 256 looks at one cache under way, where it had 1,024. Where those only wait for the network, its backlog takes up to four times as long.
