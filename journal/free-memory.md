# Free memory is not reason enough to keep a key

**Problem.** Two [applications](../crates/bench/apps/README.md) were 11% slower with 6 GiB of cache memory than with 384 MiB. The bar is 5%.
**It is still missed**, and the two rules below gave no gain that we could measure.

## Measuring

The machine was shared, and runs of one setting differed by a quarter. So two clusters of three one-core nodes ran at the same
time, one with each setting, and changed cores between runs. Even such a pair can differ by 5% or more by chance.

*Wrong guess:* that upkeep was the cause. With 6 GiB and with 192 MiB, `huddle`'s steps took 20 and 16 s of about 130.
With 6 GiB and with 384 MiB, `docket`'s took 4 and 3.5 of about 100. Results that nobody reads were already parked.

## Two rules

**A first read is a wager.** Keeping a key wins one fill if it is read again, and otherwise loses the work of keeping it. Each cache
has an account of that, in which every key counts whether it was kept or not. While the account has lost more than 0.1 s, beyond an
allowance of half a percent of a core, its keys are kept from their second read. A quiet node still keeps every key from its first.

**A result takes steps unasked only while its reads have paid for them.** Otherwise it is parked until it is read. Evicting it
was reasoned away: its next reader would fill it and keep it again.

| both with 6 GiB, one pair each | before | after |
| --- | --- | --- |
| `huddle`, pages a second | 7,080 | 6,995 |
| its resident keys of `membership` | 65,827 | 30,892 |
| `docket`, pages a second | 10,318 | 10,268 |
| its resident keys of `may_see` | 91,702 | 48,577 |
| Quillhouse's hits, with its usual memory | 85.4% | 85.6% |

So they halve what the cheapest caches hold, at the same throughput, for one to three points of these applications' hit rate.
Keeping *no* key from its first read while a node is overloaded was slower, by 3% and 8%, and was dropped.

## What is left

`docket` is 4 to 10% slower with more memory, although it hits 7 to 17 points more often. Most of its misses take about 20 µs, so a hit saves little.
Profiles of a pair differed in many small ways: the kernel's networking, hits that miss the processor's cache, clearing new pages, and growing tables.
It also has three or four times as many reads refused and sent again. No run was long enough for 6 GiB to stop growing.
