# The three applications at `e1562aa` and `91d8b97`

## Figures of an unguided build

Commit `e1562aa`, built for release without link-time optimization, on one 32-core virtual machine (AMD EPYC, one disk), with
PostgreSQL 15. The three applications ran at the same time, each with six cores for its servers and four for its generator,
which was at most 63% busy. The seed was 1602014140, the warm-up 45 s and each measurement 8 s. Every run of the sitting is here.

### Pages a second at saturation

| | `bazaar` | `docket` | `huddle` | the machine's CPUs waited for their host |
| --- | --- | --- | --- | --- |
| **Tributary**, 1.5 GiB of cache memory (the default) | **18,355** | **14,844** | **11,110** | 49 s in this round |
| PostgreSQL, 72 connections | 6,058 | 7,093 | 11,827 | the same round |
| Tributary, 6 GiB | 20,340 | 14,414 | 11,717 | 10 s |
| Tributary, 384 MiB | 20,690 | 16,263 | 13,171 | 3 s |
| **PostgreSQL**, 24 connections (now the default) | **8,089** | **9,709** | **14,054** | under 1 s |
| PostgreSQL, 192 connections | 7,040 | 8,096 | 12,309 | under 1 s |
| Tributary's hits, with 384 MiB and with 6 GiB | 91%, 95% | 71%, 83% | 60%, 70% | |

The bold rows give 2.3, 1.5 and 0.8 times PostgreSQL's best. Its last two runs warmed up for 4 s and were measured for 5. The
first round was disturbed: within it the ratios are 3.0, 2.1 and 0.9, and Tributary's best runs against PostgreSQL's give 2.6, 1.7 and 0.9.

With 384 MiB Tributary hit less and was faster, which was [looked into later](#more-memory). In the first round, 5% of `bazaar`'s reads and 8% of
`docket`'s were refused and sent again. Loading and building the caches took 12 to 18 s, against 3 to 4 s for PostgreSQL and its indexes.

### Each query

Microseconds, Tributary's and then PostgreSQL's, in the first round at 1,200 pages a second. Bold is slower. The slower ones
mostly have keys that are seldom read twice, or that change between reads.

| | query | calls | p50 | p99 | a miss, and PostgreSQL's query, alone |
| --- | --- | --- | --- | --- | --- |
| `bazaar` | `menu` | 7,709 | 119 / 204 | 1,159 / 1,552 | 425 / 216 |
|  | `listing` | 2,751 | 105 / 844 | 631 / 2,457 | 726 / 853 |
|  | `listing_count` | 2,751 | 89 / 222 | 593 / 1,390 | 239 / 292 |
|  | `listing_brands` | 2,751 | 96 / 529 | 654 / 2,405 | 624 / 442 |
|  | `tags` | 2,704 | 121 / 556 | 570 / 2,325 | 365 / 441 |
|  | `product` | 4,747 | 97 / 226 | 962 / 1,315 | 514 / 284 |
|  | `variants` | 4,626 | 91 / 166 | 709 / 1,236 | 346 / 213 |
|  | `ratings` | 4,626 | 84 / 253 | 489 / 1,436 | 280 / 354 |
|  | `reviews` | 5,096 | 96 / 288 | 1,007 / 1,554 | 498 / 275 |
|  | `has_bought` | 1,068 | **463** / 338 | **3,561** / 2,881 | 562 / 306 |
|  | `bestsellers` | 211 | 148 / 2,157 | 1,722 / 19,455 | 1,740 / 1,515 |
|  | `cart` | 713 | 297 / 306 | 1,377 / 1,505 | 494 / 287 |
|  | `cart_total` | 2,405 | 166 / 223 | **1,285** / 1,269 | 498 / 253 |
|  | `orders` | 357 | 296 / 439 | 1,444 / 4,611 | 660 / 284 |
| `docket` | `signed_in` | 8,621 | 118 / 198 | 628 / 1,076 | 258 / 229 |
|  | `may_see` | 7,303 | 92 / 141 | 529 / 900 | 284 / 274 |
|  | `unread` | 7,086 | 83 / 171 | 466 / 1,028 | 281 / 284 |
|  | `my_projects` | 1,503 | 111 / 730 | 1,138 / 2,179 | 603 / 531 |
|  | `my_issues` | 1,568 | 104 / 371 | 988 / 1,966 | 594 / 349 |
|  | `newest_issues` | 5,706 | 100 / 247 | 547 / 1,512 | 903 / 348 |
|  | `older_issues` | 366 | **280** / 266 | **1,417** / 1,398 | 717 / 383 |
|  | `labelled_issues` | 566 | 285 / 514 | 1,297 / 5,123 | 810 / 744 |
|  | `state_counts` | 2,159 | 80 / 375 | 430 / 2,925 | 324 / 430 |
|  | `preload_users` | 5,140 | 118 / 180 | 520 / 1,056 | 428 / 355 |
|  | `preload_labels` | 2,882 | 164 / 336 | 704 / 1,569 | 372 / 452 |
|  | `comment_counts` | 2,416 | 178 / 385 | 825 / 1,528 | 527 / 425 |
|  | `issue` | 3,341 | 124 / 218 | 1,126 / 1,228 | 541 / 465 |
|  | `discussion` | 3,342 | 105 / 174 | 556 / 1,017 | 292 / 269 |
|  | `time_spent` | 3,342 | 89 / 133 | 535 / 882 | 274 / 273 |
|  | `roadmap` | 472 | 96 / 305 | 858 / 1,937 | 501 / 331 |
|  | `inbox` | 812 | 172 / 533 | 1,188 / 1,817 | 625 / 734 |
| `huddle` | `membership` | 3,506 | 166 / 228 | **1,351** / 1,002 | 193 / 200 |
|  | `sidebar` | 1,628 | **578** / 549 | **2,571** / 1,617 | 449 / 455 |
|  | `channel` | 1,243 | 115 / 287 | 1,264 / 1,766 | 361 / 347 |
|  | `history` | 2,772 | 387 / 766 | **2,223** / 1,916 | 742 / 800 |
|  | `earlier` | 195 | **733** / 588 | **2,341** / 1,808 | 501 / 517 |
|  | `reply_counts` | 1,533 | 218 / 348 | 1,004 / 1,589 | 239 / 329 |
|  | `replies` | 263 | **225** / 154 | **1,191** / 1,168 | 173 / 240 |
|  | `authors` | 263 | 118 / 130 | 664 / 1,057 | 200 / 361 |
|  | `online` | 281 | 448 / 618 | **2,809** / 2,701 | 468 / 633 |
|  | `badge` | 1,628 | 116 / 182 | 758 / 1,140 | 192 / 381 |
|  | `mentions` | 187 | 547 / 600 | **3,605** / 1,861 | 432 / 487 |

**Writes are slower.** A page that checks out took 8.0 ms at p50 against 2.6, one that comments 6.5 against 2.3, and one that sends
a message 11.1 against 1.0. Tributary's write is on a majority of three disks, and in every cache, before it is acknowledged.

### Advice

At 600 pages a second, with PostgreSQL's indexes and no caches, and then with every suggestion of every node.

| | caches suggested | the worst page's p50, after over before | p99 of the cacheable queries, ms | of writes |
| --- | --- | --- | --- | --- |
| `bazaar` | 10 | 0.57 | 1,100, then 583 | 85, then 147 |
| `docket` | 13 | 0.70 | 7.4, then 1.4 | 14, then 6.5 |
| `huddle` | 1 | 1.00 | 17, then 5.7 | 30, then 20 |

`bazaar` was overloaded both before and after. Its carts are found by the first column of a `UNIQUE`, which here [takes a scan](../docs/sql.md), and were
not advised a cache. They now are: at the later commit, 12 suggestions took its p99s from 945 and 90 ms to 1.1 and 6.8. The nodes had seen only 16 s of traffic, too little for most of `huddle`'s keys to repeat.

## A later commit, on a shared machine

Commit `91d8b97`, a release build, on twelve cores of a 32-core virtual machine (Intel Xeon, Linux 7.3, one disk). Compilers and tests kept
the other cores busy, and at times ran on these. Runs of one setting differed by a quarter or more. "Before" is `67ad6dd`.

| pages a second, after 30 or 40 s | Tributary | PostgreSQL | |
| --- | --- | --- | --- |
| `bazaar` | 23,336, and a run without a figure | 9,168 and 13,889 | **both of Tributary's runs failed** |
| `docket` | 15,678 | 15,719 | Tributary used only 4.3 of its 6 cores |
| `huddle` | 18,421 | 12,888 | PostgreSQL used only 3.9 |

These are too disturbed to give ratios.
No answer was wrong, of 7,964 against PostgreSQL's and 3,360 against uncached ones. But in both runs of `bazaar`, a checkout's `COMMIT` ended with `40003`,
outcome unknown, with every node up. It had queued for a popular row until its time was up, and [now gets `40001`](bugs-found.md).

### More memory

Two clusters of three one-core nodes ran at the same time, so that they met the same noise. Each figure is of one such pair.

| pages a second with 6 GiB, against 384 MiB | after 25 to 30 s | after 90 s | before, after 30 s |
| --- | --- | --- | --- |
| `bazaar` | +8%, 0% | | |
| `docket` | **-7%**, **-8%**, -5% | **-10%**, -4% | **-11%** |
| `huddle` | -2%, **-10%** | | +6% |

[The journal](free-memory.md) says what was tried.

### Beside the costliest caches

[`hog`](../crates/bench/apps/hog.sql) joins a million pairs for one key and reads a whole table for another, while six sessions read
and write flat out. It kept four to five of the six cores busy. The application ran at 1,200 pages a second, for 10 s alone and 10 s beside it.
A client is not told which reads hit, so *hot keys* are the calls that one thread of the generator had already made eight times. Some of those
wait for a change to be applied.

| p99 in ms, alone and then beside | cached queries, misses included | hot keys | writes |
| --- | --- | --- | --- |
| `bazaar`, before | 0.56, 5.8 | 0.27, 4.0 | 13, 28 |
| `bazaar` | 0.47, 0.62 | 0.21, 0.41 | 13, 7.5 |
| | 0.56, 0.75 | 0.26, 0.45 | 13, 11 |
| `docket`, before | 0.32, 4.7 | 0.16, 3.6 | 8.8, 23 |
| `docket` | 0.41, 0.69 | 0.24, **0.50** | 131, 6.5 |
| | 0.43, 0.69 | 0.28, 0.53 | 9.3, 6.8 |
| | 0.71, 1.18 | 0.94, 1.09 | 11, 11 |
| `huddle`, before | 1.00, 7.4 | 1.00, 4.3 | 15, 36 |
| `huddle` | 0.83, 1.46 | 0.69, **1.72** | 15, 17 |
| | 0.96, 1.72 | 3.94, 2.14 | 15, 17 |

Bold is over twice. Two of the figures alone, 131 and 3.94 ms, were disturbed, and flatter their ratios. Why writes were often *faster* beside `hog` was not
looked into. [The journal](giving-way.md) says what requests were waiting for.

## Aims and results at `ecd8ec4`

| what | aim | measured | |
| --- | --- | --- | --- |
| pages a second, the two read-heavy applications | 4x | 2.9x and 2.2x | **missed** |
| the write-heavy one | 2x | 1.2x | **missed** |
| cached queries slower than PostgreSQL's | none | of 42, one at p50 (by 1.2x) and none at p99 | **missed** |
| a miss, against PostgreSQL's whole query | 3x | 2.4x at most, by medians | met |
| what more cache memory costs in throughput | 5% | from 384 MiB to 6 GiB: nothing, 4 to 10%, and 2 to 10% | **missed** |
| pages slower after taking all advice | none | none at p50, but see [the runs](#advice) | met |
| beside the costliest caches: other reads' p99, misses included | 2x | 1.3x to 1.8x | met |
| that of hot keys alone, which hit | 2x | up to 2.5x, and over 2x in two runs of seven | **missed** |
| and other writes' p99 | 2x | 1.2x at most | met |
| wrong answers | none | none, in 12,821 against PostgreSQL's and 4,923 against uncached ones | met |

The first four rows and the last are from one run of each application at `ecd8ec4`, alone on a 32-core virtual machine (AMD EPYC), with six server cores and
`--warmup 30 --duration 8`. That build is [guided by a profile](guided-builds.md) of `bazaar` and `huddle`, but not of `docket`.

| pages a second at saturation | `bazaar` | `docket` | `huddle` |
| --- | --- | --- | --- |
| Tributary | 28,559 | 23,298 | 19,442 |
| PostgreSQL | 9,782 | 10,394 | 15,638 |

**Writes are slower than PostgreSQL's:** a chat message took 8.6 ms at p50 against 0.6. The other rows, and [the figures for each query](#figures-of-an-unguided-build), are of earlier, unguided builds.
[The journal](apps.md) says where the time goes.
