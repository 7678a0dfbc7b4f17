# Pages

**The problem.** A busy node kept cheap keys as [memos](memos.md), which any change spoiled. A feed shows fifty counts, so its memo was nearly always stale, and every hot key still needed a circuit.
A circuit takes three times its reply, and every write visits it. Reads were also answered at the newest epoch that the node had. On 40 servers a quarter were then held, and two thirds of those were filled again at an earlier one.
A key on another node took the general way, through flights, admission and a second form of the result.

## How it works

- **A read is answered at its bound.** Nothing reads at `done` any more. With [the schedule](schedule.md) the bound has been released, so the answer is not held and needs no `since`.
- **A page is one allocation:** the reply, a mark for each source key that was read, and the keys of its decorations, which are its *slots*. Writes only leave stamps. A page's first reader in an epoch checks its marks.
- **A stamped slot is patched.** That key alone is read again, and its fields are written anew. A stamped key of the body runs the program again.
- **A page holds the keys that it read from other nodes,** and pays for them. [Those take the frames' changes](source-keys.md), so the program can run again with their shard gone. So a page counts as resident.
- **A program that lacks a key stops,** the key is fetched, and it runs again. The read carries what it fetched, so it ends even if nothing is kept.
- **The stamps follow the frames by themselves,** so pages hit while the circuits are late.
- **A busy node builds a circuit only for a key whose runs have cost over twice what steps would,** by as much as the circuit takes to build. A circuit from quieter times becomes a page at its next read.
- Pages and circuits have one score. Wagers, helpings, the share that was ceded to memos, and each result's price of reassembly are gone.

## The options

| | |
| --- | --- |
| Keep each slot's offset, and overwrite it | *Reasoned:* a count in text changes its length. Walking 50 rows' lengths is cheap in a reply that is being copied anyway, and needs no change to the writer. |
| Patch by the frames' deltas | *Reasoned:* it needs every frame since the last read, which may be minutes. A value that is read again cannot be taken twice either, so that bug cannot be planted. |
| A page copies its first key's window, and frames are applied to it | *Reasoned:* that needs routes from keys to pages, which the cache of fetched keys already is. It would also cover only the first key. |
| Wait for a fetch in the middle of the program | *Reasoned:* its memory would be tied up across the call, so that each concurrent miss allocates its own. The first run stops at its first key, and costs about a microsecond. |
| Use the table that tells mirrors which keys are untouched | *Reasoned:* it remembers about a second, and a feed has 150 marks. |
| Serve a page that is newer than the bound, and hold it | Built first. On the rig 2.6% of reads then went back, since a node's bound jumps ahead whenever a promise is late. It now runs the program at once. |
| Counts keep nothing | Not built. A count's page takes 170 bytes, and competes by the same score as any other. |

## Wrong guesses

- That circuits would give way by themselves. Those built in a load's first second were the hottest keys, so they never lost their room, and only 1% of feeds' hits were patches.
- That a page needs no more than its reply to outlast its shard. A sorted list asks for its parts in another format, and so does a client that reads text.
