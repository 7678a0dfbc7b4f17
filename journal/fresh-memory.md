# Stalls for fresh memory, and for bursts of evictions

## The problem

The main number is set by the p99, and that is lost while a fifth of the CPU is still idle. [An earlier look](stalls.md) had seen stalls of a few
milliseconds, and dismissed them as too rare. But at 80% use a core needs five times as long as a stall to work off the queue behind it.

So we sampled three one-core nodes 10,000 times a second, soon after a restart and on a busy machine, and listed the stretches in which a worker neither served
nor polled. **Of the 40 longest, 33 were the kernel clearing a huge page**, for 3 to 7 ms each. The machine is virtual, and its host has to find
each of the 512 small pages too. The heap was growing as the storage cache filled, and the allocator also gives free memory back every four seconds.

## The options

- **Never give memory back.** The longest stalls were then gone from the samples.
- **No huge pages**, so that the same cost comes in pieces of microseconds.
- **Take the whole budget at the start.** That also removed the stalls from the samples. But every idle node would be as large as a full one, and the
  right amount is not known: a node holds 200 to 300 MiB beyond its budgets. Not measured further.

The first two need only an environment variable. They took turns with the default in random order, alone on a 32-core virtual machine, at `1876d0b`.
Each run was a restart, 14 s of warm-up, a search, and 8 s at the final rate.

| six runs each | reads/s for each core | median | peak MiB, median |
| --- | --- | --- | --- |
| **as it was** | 18,980, 20,015, 20,410, 20,788, 20,990, 22,043 | **20,600** | 1,520 |
| never give back | 14,895, 17,335, 18,857, 19,887, 23,168, 23,217 | 19,400 | 1,560 |
| no huge pages | 17,639, 18,001, 18,840, 19,576, 21,091, 22,343 | 19,200 | 1,360 |

**Neither helped, and nothing was changed.** We had expected a tenth or more. The stalls are real, but the rate at which a run fails moves more with the
machine's other tenants, and runs this short would hide a gain of a few percent. `MIMALLOC_ALLOW_THP=0` does save about 50 MiB for each node.

## Evictions

With those stalls gone, two of the four longest were the maintainer evicting in one go, for 4 and 6 ms. Replies that readers keep, and a post that reaches many
feeds, can use up the budget's last 64th between two steps, and all of it was then freed at once. Now at most 32 results go after each step, unless the budget itself
would be passed. In one pair of 16 s samples, the longest run of evictions fell from 1.5 ms to 0.8. Its effect on the main number was not measured apart.

## Also tried

- **Code on huge pages.** The program has 50 MB of it. Two clusters at saturation side by side, then with their cores swapped: 5% and 0% faster. With a
  [guided build](guided-builds.md), 4% faster and 6% slower. Not kept.
- **CUBIC in place of BBR**, whose pacing might hold back replies: 10% and 5% slower in the same kind of test, which is within its noise.
- **Writing zeros ahead of the Raft log**, so that a sync has no extent to convert. In a loop of small synced writes, the median went from 343 µs to
  297, on a file system without a journal. That would be under half a percent of a node's CPU.

## Keeping memory while busy

We tried *never give back* again, at `e8bc2aec` and `bb881b7b` without a profile: scale 0.005, a fixed 125,000 requests a second on six cores, 14 s after 16 of warm-up.
The machine's host was crowded during the first four pairs, so those were overloaded, and show throughput.

| pair | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| as it was: thousand reads/s, p99 in ms | 109, 1,791 | 111, 1,554 | 101, 2,630 | 109, 1,847 | 123, 6.9 | 123, **1.7** |
| never give back | 124, 245 | 115, 1,203 | 109, 1,914 | 123, 32 | 123, 1.3 | 123, 2.2 |

It was better in five pairs of six, and its peak was 7 MiB less to 29 more, of about 1,140. It always ran second, which is a flaw, and the earlier test found nothing. So this is weak evidence.
It costs so little that a node now keeps freed memory for a minute while it polls. A quiet node gives it back as before. That rule itself was not timed apart.
