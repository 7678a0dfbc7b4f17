# A read of the Raft log that overlapped a purge called a sound log corrupt

**How it showed.** In a small program on `DiskLog`, and never on a whole node. One thread read a lagging group's old entries while another reclaimed space. The read failed with `file seqno out of range`.
That counts as damage, so the node would have stopped, and started empty.

**Cause.** raft-engine 0.4.2 looks up where entries are, lets go of its lock, and then reads them. A purge may move them and drop their file in between. It may also hand the file to later batches, whose entries' checksums do not name their file, so the read could even give other entries.

**Fix.** The engine takes a file off its list before it deletes or reuses it. So `DiskLog::read` notes the oldest file of each queue before and after, and reads again if either has changed. Only then does it believe the result, good or bad.

| Option | Why not |
|---|---|
| A later raft-engine | 0.4.2 is the last that was published. Its fixes (#370, #382) are only in its repository. |
| A lock that excludes reads from a purge | Raft's driver reads the log, and a purge can rewrite for seconds. Its heartbeats would wait. |
| Trying again only after an error | It would believe a read of a reused file. |

**Test.** `crates/replica/src/tests/disk.rs`: `a_read_that_overlaps_a_reclaiming_finds_its_entries`.

## Its other faults

We could not get a full list of its commits since 0.4.2. Searches of its issues, and of TiKV's updates to it, found only those two fixes, so we also read the code that we call.

- `get_entry` has the same race. We call it only while opening, before any purge.
- `Engine::sync` does nothing, since an empty batch returns early. We never call it: every batch is written with its own sync.
- A failed sync panics. We catch that around a write, and stop the node. In a purge it ends the process.
- Each thread keeps the last block that it read, under a key that does not name the engine. A node has one log.

**Who tried to break it.** Someone else went through the orders in which a read, a rewrite and the unlisting of a file can meet, and found none that returns a wrong entry or a false error. It was a reading, with no new runs.
