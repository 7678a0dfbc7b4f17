# What a node does with the directory that it finds

**Problem.** The same command line must restart a node whatever is left on its disk, and yet never
destroy what may be the last copy. All reasoned; each case has a test on real processes.

- *Locked, or made under another address:* refuse. Votes on a disk are true only of the node that cast them.
- *From another cluster:* peers refuse each other in the handshake, and at first that left such a node
  waiting for ever. Both sides see the same mismatch, so a node gives up only if most of its `--join`
  list disagrees with it.
- *Empty, or half there:* the replicas' recovery deals with it.
- *Corrupt:* move the store and log to `damaged-N` and start empty, unless `--join` names no other node.
  Deleting would be wrong if every replica were damaged, and stopping would need an operator. Other I/O
  errors, such as a full disk, only stop the node.

RocksDB checks a block when it reads it, not when it opens. A node with one bad block would start, stop
and start for ever, so the store leaves a note when it sees corruption, and refuses to open again.

**A wrong guess:** that `raft-engine` checks its whole log on opening. It checks only its index. In two of
six runs of the corrupt-file test the node started, voted, and died later, when a peer needed the bad
entry, which is when it could least be spared. Now the log leaves the same note, both are read for up to
250 ms on opening, and a node that meets corruption later restarts itself.

**A second wrong guess:** that 250 ms was an amount. On a machine at a load of 100 it did not cover a file of 9 MB, and two long
history checks failed by damage that was found minutes later, once while another node was missing. Opening now reads 256 MiB of each, and
goes by time (3 s) only on a slow disk. That cured one of the two. The other failed again in the same way, and showed a second cause:
RocksDB's iterator jumps over deleted ranges, so the damage lay unseen until a compaction read it. The check now reads those too.

A test that damaged one spot of each file of a running node then waited in vain for it to notice. We
guessed that no query read that block, and added a scrub, which goes round the store for 4 ms in every
2 s. The test still failed. The spot was in the record of a finished transaction, already in the block
cache and since deleted, and the node's answers were right throughout. So the test was wrong to expect a
reaction, and now damages every block. The scrub stays, for live rows that nothing reads. It does not
see damage under a cached block, or in the log.
