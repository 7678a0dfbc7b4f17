# Upgrading without stopping

**Problem.** The peers' greeting had one byte for the protocol, and a node hung up on any other. So every release stopped the whole cluster, and a node of the wrong release advised `init`.
Three things differ between releases: messages, the [rules](formats.md) of log entries, and the directory's format. An old node that is sent a new entry takes its log for damaged.

## The design

One number, the *version*, covers all three. A release speaks a range, and a node goes by the cluster's.

| question | chosen | why not the others |
| --- | --- | --- |
| Where is the cluster's version? | In the catalog, which is in the sequencer's log and is stored with its fields' names. | A field of the membership would have needed a conversion of every stored state. |
| When does a node learn of it? | From the catalog, or from any peer, whichever is first. It precedes all that a node sends, as boots' ranks do. | With the catalog alone, a node that had not yet heard could store a new entry under an old label, or pass it on to an old node. |
| What keeps an old release off a directory? | The label is synced before the node goes by the version. That blocks a worker once. | Writing it in the background leaves a moment in which a crash and a downgrade would set the data aside as damaged. |
| Who raises it? | An operator, and `init` in a new cluster. | Raising it as the last node restarts would leave no time to go back. |
| How are messages pinned? | A test reads every encoded type and message name from the source. | Sampling the handlers' types, as for stored ones, would compile a second decoder for each, and miss what travels inside bytes. |

*A wrong first draft* had a node send its version only once it had risen. A later release that begins at 11 would then have sent new entries to a node that still went by 10.

## What was run

Two development builds: this one, and [a patch](next-version.patch) that speaks 10 and 11, with new rules that the first cannot decode and a new message.

**Node by node under load.** Sixteen clients inserted rows, and reconnected to any node. The first node went forward, back and forward again, then the others, and then the version was raised. The machine was busy with compilers.

| nodes | took | acknowledged | lost | a client's longest gap | connections closed under a write |
| --- | --- | --- | --- | --- | --- |
| 3 | 14 s | 38,578 | 0 | 0.08 s | 24 |
| 3 | 14 s | 18,644 | 0 | 0.09 s | 25 |
| 5 | 19 s | 21,098 | 0 | 0.07 s | 21 |

None of those last writes had run, but a client could not know that, since the node closed its connections without a word. It now says `57P01`.

**Under faults.** The history check ran for 130 s, each restart chose either build, and the version was raised after a minute or so, amid the faults.

| faults | verdict |
| --- | --- |
| kills, 3 nodes | Nothing lost or wrong. Eight statements outlived their timeouts by up to 4.5 s, a minute after the raise, at a load of 130 on 32 cores. |
| all kinds, 5 nodes | Nothing lost or wrong, until the machine's disk filled and ended the run. Writes once took 2.95 s to resume after a stutter, before any node had the new build. |
| storm, 3 nodes | Every promise was kept. |

With release builds on cores of their own, [the same runs, and others on 30 nodes,](drills.md#upgrades) kept every limit.

*Found by reading:* a label that had outlived its store and log would have raised the next cluster that its node joined. Such a directory now counts as new.

## What is left

- The pins cannot see encodings that are written by hand, or hashes that nodes must agree on.
- Outside a log, a node evaluates by its release's latest rules, whatever the version. A release that changes what a function gives must add a variant instead, as before.
- A format that needs a conversion cannot yet be reached by raising the version. The release that first needs one has to convert at the next start.
