# The history check and the simulator, up to `2ae0099`

## What has run

**At `2ae0099`, all 23 runs kept every promise that they judge.** They were of a release build, on 1 to 40 nodes and in front of a PostgreSQL, for 25 to 60 s each.
17 were of this check, which among them used every trap, foreign keys, migrations, backups and small caches. The rest were of an outside checker, with power cuts.
[The journal](checks.md) has each run, and the earlier ones on the way there, with their failures.
These runs do not make the requests behind the [known issues](../docs/known-issues.md), so [the list of promises](../docs/promises.md) has more that are broken.

The runs below were made before the traps existed, and missed the bugs that the list names.

**That round found no wrong answer and no lost write, but it broke Deadline in two ways and Errors in one, all since fixed. The three runs after the last fix kept every promise.** The
[simulator](#long-runs) meanwhile found two wrong answers, both since fixed. [Earlier rounds](earlier-checks.md) are in the journal, with their failures.

These are release builds, with no slack and with disks in memory. Each cluster had four to eight cores of one machine, often shared with a compiler. The fault is `mixed` unless it is
named. *Small* and *tiny* are a `TRIBUTARY_STORAGE_CACHE` of 2 MiB and 256 KiB. *Resumed* is the longest that writes took to resume after the loss of a node.

| server | seed | nodes | seconds | options | faults | writes acknowledged | resumed, s | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ecd8ec4` | 92121 | 12 | 330 | tiny, `--ballast 5000 --migrations --joins` | 42 | 254,941 | 0.69 | kept |
| | 93031 | 3 | 150 | `--follow --joins` | 21 | 146,760 | 1.48 | kept |
| | 93032 | 3 | 150 | `--migrations --joins` | 20 | 90,799 | 0.63 | kept |
| `a0b1ecd` | 92031 | 3 | 300 | small, `--secure --backups --migrations --joins` | 31 | 135,978 | 1.15 | kept |
| | 92052 | 5 | 330 | `--migrations --joins` | 34 | 211,503 | 1.51 | kept |
| | 91062 | 6 | 330 | tiny, `--ballast 5000 --joins` | 37 | 236,184 | 0.81 | kept |
| | 92121 | 12 | 330 | tiny, `--ballast 5000 --migrations --joins` | 35 | 179,833 | 1.01 | **Errors** |
| `928db49` | 91031 | 3 | 380 | `--migrations --joins` | 51 | 248,313 | 1.28 | kept |
| | 91032 | 3 | 360 | small, `--secure --backups --migrations` | 40 | 155,030 | 1.25 | kept |
| | 91033 | 3 | 330 | `--follow --joins --shards 1` | 35 | 234,434 | 1.50 | kept |
| | 91034 | 3 | 80 | `--rush` | 13 | 56,980 | 0.89 | kept |
| | 91036 | 3 | 120 | `grow`, `--joins` | 9 | 110,280 | | kept |
| | 91041 | 4 | 120 | `split-kill`, small, `--joins` | 20 | 109,376 | 0.93 | kept |
| | 91042 | 4 | 100 | `replace`, small, `--migrations` | 15 | 97,058 | | kept |
| | 91051 | 5 | 400 | small, `--secure --backups --migrations --joins` | 51 | 237,877 | 0.91 | kept |
| | 91052 | 5 | 380 | `--migrations --joins` | 38 | 179,293 | 1.24 | kept |
| | 91053 | 5 | 80 | small, `--rush --secure` | 3 | 42,085 | 0.66 | kept |
| | 91054 | 5 | 300 | `--follow` | 25 | 214,496 | 1.46 | kept |
| | 91062 | 6 | 330 | tiny, `--ballast 5000 --joins` | 32 | 136,464 | 0.85 | **Deadline** |
| | 91062 | 6 | 330 | tiny, `--ballast 5000 --joins` | 37 | 218,898 | 0.91 | **Deadline** |
| | 91121 | 12 | 420 | tiny, `--ballast 5000 --migrations --joins` | 41 | 282,904 | 0.96 | kept |
| | 91122 | 12 | 380 | small, `--migrations` | 37 | 293,162 | 0.71 | kept |
| | 81031 | 3 | 380 | `--migrations --joins` | 47 | 188,127 | 1.12 | kept |
| `1d145d4` | 81031 | 3 | 380 | `--migrations --joins` | 54 | 221,687 | 0.95 | kept |
| | 90001 | 3 | 30 | `replace` | 5 | 34,430 | | kept |
| | 90002 | 3 | 100 | `--follow --joins` | 10 | 98,632 | 1.44 | kept |
| `67ad6dd` | 81031 | 3 | 380 | `--migrations --joins` | 53 | 210,347 | 1.06 | kept |

Freshness was at most 19 ms at p99, and 101 ms in front of a PostgreSQL. Of 48 backups 40 succeeded, and all of those were right once restored.

**Real power loss broke no promise.** Five separate machines ran with a small storage cache and `--migrations --joins`:

| server | seed | seconds | power was cut to | writes acknowledged |
| --- | --- | --- | --- | --- |
| `a0b1ecd` | 92005 | 165 | one machine; two in a row; all; and all during a partition | 60,554 |
| `928db49` | 91005 | 230 | the same; all, and again 5 s after it had come back; and one more | 88,686 |

The failures:

- **Seed 92121, at `a0b1ecd`.** One migration, whose node was cut off, ended with `23502` (a column contains nulls) where it should have got `40001`. It did not
  commit, and every other promise held. Its locks had lapsed, others inserted rows, and its `SET NOT NULL` then found those. `8c15ee7` [fixes that](bugs-found.md), and
  the cause was confirmed by a [scripted test](../crates/sim/tests/sim/outages.rs) that fails without it. The seed then ran once more, unchanged, and passed. That alone proves little, since a seed does not fix the timing.
- **Seed 91062.** Over a hundred uncached reads ended up to 7 s after their timeout, while a compiler shared the cores. `a0b1ecd` [fixes that](bugs-found.md). The seed
  then ran on both builds at once, each beside the same other work. The old one failed again, by up to 1.5 s, and the new one was at most 0.5 s late, where 1 s is allowed.
- **Seed 81031, at `6e7149b`.** A `COPY` went on waiting after a partition had healed. `67ad6dd` fixed that for some partitions, and `ffd4a15` for
  [the rest](bugs-found.md). That run's options were lost, so the runs of this seed above have the likeliest.

**The logs of all runs before `67ad6dd` in this round were lost.** Beside that failure, it is known only that three `mixed` runs kept every promise at
`ee275a8`, and that all 11 planted bugs were caught at `6e7149b`.

## Long runs

Since `cad0be8`, release builds have run over 243,000 new seeds, spread over all the kinds that each had. Shorter runs beside single fixes are in [their files](bugs).

| commit | seeds | failures |
| --- | --- | --- |
| `7cc4fff`, `6b0c737`, `3be0e9f` | 10,000, 40,000 and over 26,000 | none |
| `873faef` | 70,000 | one. 1003505121: [a short cut ended a drained node](bugs/a-short-cut-ended-a-drained-node.md) |
| `2903d8b` | 18,500 | none |
| `11deed3`, `6665aa7` | 37,500 and 2,160 | none |
| `2ae0099`, after the last change to the server | 39,600 | none |

The round before that found five bugs, **two of which gave wrong answers**. Those are [fixed](bugs-found.md), each with a scripted test. The 224,000 seeds that followed found two more, also fixed, but no wrong answer and no lost write. The seeds of all seven now pass.

| commit | seeds | failures |
| --- | --- | --- |
| `ee275a8` | 200. The results of any others before `67ad6dd` were lost with their logs | none |
| `67ad6dd` | 50,000 from 9,100,000 | one. 9119388 never ended: two relays sent each other news for ever |
| | 10,000 upheavals from 1,200,000,000 | two. 1200002966: **a cached result lacked a write.** 1200002704: a drain ended too soon, and left a shard stopped |
| `91d8b97` | over 9,000 from 9,500,000, and 30,200 upheavals from 1,300,000,000 on | one, 1300003640, like 1200154324 below |
| a draft of `ffd4a15`, with the first fixes | over 67,000 upheavals between 1,200,120,000 and 1,200,200,000 | two. 1200155367: **a ranking kept a stale row.** 1200154324: a drain ended before a split was reported, and left a shard stopped |
| all five fixes on top of `ffd4a15` | over 113,000 upheavals between 1,200,300,000 and 1,200,500,000 | none |
| `928db49` | **224,000**: 117,000 between 10,000,000 and 10,600,000, and 107,000 upheavals between 1,400,000,000 and 1,400,600,000 | three. 10351614 and 10358448: `EVICT CACHE` outlived its timeout. 1400507380: a leader gave a drained node a seat again, and after crashes the shard waited for it |
| `a0b1ecd`, with their fixes | 78,500: 25,500 between 11,000,000 and 11,400,000, 47,000 upheavals between 1,410,000,000 and 1,410,400,000, and 6,000 from 1,500,000,000 | none |

One more fix, `8c15ee7`, came after the last long run. It changes which error a migration gets that has [lost its locks](#what-has-run), and has a scripted test.

Runs of "over" so many seeds were stopped at a set time, and are counted in whole thousands. A seed takes 0.2 to 0.5 s of one core.

The run at `928db49` had 2.3 million faults, 21 million acknowledged writes and 95 million reads, of which 199 could not be checked. One seed in 75,000 failed, about as in
[earlier rounds](earlier-checks.md#the-simulator). So more bugs are likely to remain.
