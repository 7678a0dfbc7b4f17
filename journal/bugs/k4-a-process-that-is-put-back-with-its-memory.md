# K4: a process that is put back with its memory. K9, K11 and K55: no fix can exist

**Who found it.** An outside review of the limits that the manual admitted.

**How it showed.** It was reasoned, and not run. A snapshot of a virtual machine forgets votes and acknowledgements, and does not restart, so it does not recover.

**Cause.** Only a restart made a replica doubt itself.

**Fix, in part.** Each message between replicas has its sender's age in ticks, and the highest that the sender has had from the receiver (`replica/src/replica/ages.rs`). A process that hears an age which it has yet to reach stops, and recovers at its next start.

**Test.** `replica`'s `memories.rs`, which plays such a peer. No virtual machine was tried.

**Cost.** The ages take half of the boots' numbers, so two boots in a row are alike once in 2³² restarts. No message is longer. Two earlier versions added bytes, and `a_node_leads_again_once_its_link_is_wide` failed with both.
That test has little slack: the simulated link keeps its backlog when it widens, and with the first version the node led again after 58 to 69 s, against a limit of 60.

## What cannot be fixed

Each argument has two runs in which the running nodes hold the same bits and hear the same. In one they must go on, and in the other must not.

**The rest of K4.** A is paused at the moment of the snapshot, C is cut off, and B stops. A and C then meet, and must go on, or no pause beside a dead node could heal. In the other run, A and B acknowledge a write before A is put back.
Only B could tell. Counting also misses a process that has run for longer since it was put back than it did in its lost run. Random numbers would not help, since their generator is put back too.
The expected failure, `a_process_that_is_put_back_waits_for_the_only_peer_that_heard_its_future`, plays both runs from one seed.

**K9: every directory is put back at once.** That equals a power cut at the earlier time. Only a client knows better, and [its token is refused](ad5-a-token-of-a-lost-history-was-taken.md).
A lone node now [notices copied files](ad3-a-first-node-that-is-put-back-whole.md), but the writes are on no disk.

**K11: most of a shard's disks are lost, or lie about `fsync`.** A write is acknowledged by two of three, so that one may be down. If those two lose it, no copy is left. Waiting for all three would stop writes at every failure.
The shard stops if the sequencer knows of the write.

**K55: a crash beside a dead node, among three.** C dies and B crashes. Or A lagged while B and C acknowledged a write, C dies, and B returns on an image of its disk from before. Going on loses the write in the second run.
Waiting is the only safe answer to both. Two voters give the group a witness that tells them apart. [The vouchers](../vouchers.md) were our attempt without one.
