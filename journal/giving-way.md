# Costly work gives way every 100 µs

**Problem.** Costly fills and steps already ran [aside](apps.md#a-costly-cache-delayed-everyone), on threads of low priority. Yet beside
[`hog`](apps-runs.md#beside-the-costliest-caches), the p99 of other caches' reads rose ninefold, and nobody knew why. Counting only keys
that were surely resident made it worse: 3.5 ms against 0.22. So hits themselves were waiting. The machine was shared with other work throughout.

## Half of it was not aside

A profile by thread showed the workers running the *uncached* executor. One of `hog`'s keys is too large to fill, so each read of it
used up a fill's whole budget aside, and then ran without its cache on a worker, a millisecond at a time.

Any statement now goes aside once it has taken 3 ms, and one whose fill was too large goes at once. Such a key is also not filled again for 64 times
as long as its fill took. The first two changes alone brought other tables' writes within 2x, and hardly helped hits: 2.7 ms.

## A low priority is not enough

*Wrong guess:* that a waking worker always interrupts such a thread. A trace of the kernel's scheduler showed 281 waits of 1.3 ms on
average in three seconds, each of a woken worker behind one. We take it that the kernel lets a thread in only if it has not
lately had more than its share, and otherwise does not look again until its next tick.

These settings took turns of 4 s in one cluster, with `pgbench` reading ten resident keys beside `hog`. Alone, the p99 was 0.18 and 0.23 ms.

| the threads aside | a hit's p99, ms | |
| --- | --- | --- |
| nice 3, turns of 5 ms, as before | 2.7, 2.4 | |
| nice 3, turns of 100 µs | 1.9 | |
| nice 19, turns of 100 µs and of 5 ms | 1.5, 1.0 | gets 1.4% of a busy core |
| `SCHED_IDLE` | 0.73, 0.47 | gets 0.3%, perhaps while it holds a lock, and cannot be undone |
| **a timer's signal makes it yield every 100 µs**, with turns as long: nice 3 | 0.41, 0.31, 0.40 | |
| the same at nice 10 | 0.25, 0.33 | nice 6 was chosen, for a larger share of a busy core |
| every 200 µs | 0.45, 0.38 | |
| every 50 µs | 1.9, 0.27 | no better in the application either |

Yielding from the meter would have needed no signal, but sorting, packing and freeing do not look at it. That was only reasoned.

The first version's timer was periodic. A thread that had been away for a period then came back to another signal and yielded again, so on a
busy core it might never have worked. The timer is now set after each yield (`host/src/workers/alarm.rs`).

## What came of it

Other reads' p99 now rises 1.3 to 1.8 times, and that of hot keys alone about twice, which is the bar and not safely under it.
[The runs](apps-runs.md#beside-the-costliest-caches) are all there. Some of what is left is the 100 µs themselves. What the signals cost the costly work was not measured.

A node has four more such threads than workers, and further costly work still runs on the workers. So do a statement's first 3 ms.
