# A forgotten boot was taken back by a node that had not met its stand-in

**How it showed.** As in [the first case](forgotten-boot-returns.md), two restarted nodes had gone on with a replaced machine. But only one had heard from it, and the other still took its forgotten successor
for the member. Those two would be a majority without the writes since. The test shows the successor being heeded; the loss was not staged.

**Cause.** Ranks are in memory, and only a node that had met the stand-in knew to prefer it, and said so only on hearing of the other.

**Fix.** A node that hears from a boot ranks it no lower than its own admission at once (`host/src/boots.rs`). Ranks go ahead of all else on a connection, so whoever has recovered with that node's help knows too.

Ranks stay in memory: a boot that is forgotten by all is just a crashed replica, and its stand-in one with an old disk, which recovery allows for.

**Test.** `crates/host/tests/peers.rs`: `a_forgotten_boot_is_shut_out_too_by_one_that_only_heard_of_its_stand_in`.

**Cost.** After each start of a node, about 35 bytes for each of its peers cross every connection once more.
