# A committed write was found missing after a lost connection (cl5)

- **Found by:** an outside test of clients.
- **How it showed:** a node was killed after it had relayed a payment. PostgreSQL showed the payment, another node's cache did not, and the client paid again.
  The same followed when PostgreSQL ended a backend that had committed.
- **Cause:** a write was protected only by holding its reply, and a lost connection was not held.
- **Fix:** a node that loses a backend in mid-request waits for the caches before it tells the client. A dead node cannot wait, but its peers' connections break when its clients' do.
  For one lease after any such break, each read must show all that was committed before it arrived (`may_have_orphans`).
- **Test:** `follow/losses.rs`.
- **Cost:** for a second after a node dies or stops, the others' cached reads wait for the follower or are relayed, unless their sessions set `max_staleness`. A client hears of a lost backend up to a second later.
- **That left** a client that hangs up by itself, since nothing then breaks between the nodes.
- **Second fix:** its node tells all others, once when it sees the hang-up and again when PostgreSQL has ended the backend (`follow/src/freshness/orphans.rs`). Each then raises one floor for all its sessions.
  That costs their next hits one barrier. Having them all wait for a second, as after a node's death, would have let one impatient client a second slow every hit.
- **Its tests:** `when_it_hung_up_after_the_commit` and `when_it_hung_up_before_the_commit`.
- **What remains:** the news races the client's next read, for the time that one message takes, and a node that goes silent tells nobody. Only asking PostgreSQL at every hit closes both, as it does [while hits wait](../holds.md).

## Why the rest stays

Take two runs. In both, a write goes through one node and commits, and a read of its key then reaches another. In the first, the writer has hung up and the read is its own. In the second, it is still waiting, and the read is a stranger's.
A hang-up is a packet on another connection, and may be late or lost, so the reader's node has seen the same in both. That holds even if the two nodes are one. To be right in the first run, it must be current in the second.
So **every hit beside any write in flight would have to ask PostgreSQL or the follower.** A busy site always has one in flight.

| option, all reasoned | why not |
| --- | --- |
| Announce each write to all nodes before it is relayed | It costs each write a round trip, and tells only that one is in flight. Its keys are not known yet, and triggers hide even its tables. |
| Tell of a commit as soon as its reply is held | That races PostgreSQL's own showing of it, and makes every commit cost every node's next hits a barrier. |
| Have hits wait, always | That is a barrier of 0.4 ms or more in a hit of microseconds, and 45 µs of PostgreSQL's CPU for each barrier. |

A client that goes only through nodes cannot tell this from PostgreSQL alone. Once any node has shown the write, by a hit or a relayed result, all do. Until then it looks like a write that has yet to commit,
which PostgreSQL [also allows after a hang-up](hi3-a-dead-nodes-write-overwrote-a-later-one.md). The story above needs a connection straight to PostgreSQL, and what that shows is promised only within a second.
