# Keeping the process near its memory budget

Under `bench memory`, a node should grow by at most 1.3 times `--cache-memory`, beyond its storage caches. Three tries at better
accounting for views missed that. The cause was elsewhere, and the bar was then met.

Unless they say otherwise, the figures are from unoptimised builds on a machine with a load average near 90 on 32 cores, mostly
one run each. They show directions, and are not results.

## Better accounting did not help

With a budget of 256 MiB, a node grew by 1.27 and 1.40 times that beyond its storage caches, with two and five
threads. About 30 MiB came in the first second, mostly as huge pages. The rest rose 1.15 to 1.2 times as fast as
the accounts, which left out the allocator's rounding. Adding an eighth to pages and packed state was not
enough: three threads then gave 1.39, and turning huge pages off changed little. Most results are counts, and adding
up what one really takes, with the slack of tables that double, came to about 500 bytes and not 400.
That gave 1.41, so the bar of 1.3 was still missed. The process levels off at about 1.25, and later takes one step
of 30 MiB whose cause we have not found; a write buffer, which `--storage-cache` does not cover, has that size. None of
these runs read more than three times the budget, since the machine was too slow for ten.

Charging a further seventh, for fragmentation, did not close it either: 1.45 with four threads, after reading 6.5
times the budget. That run had grown by 1.1 times when the budget first filled, and by another 90 MiB over the next
four minutes of writes. So what is left is probably write buffers, undo and the timeline, and not views.

## The write buffer did

That guess was about right. Small writes now go to a [buffer](write-buffer.md) that `--storage-cache` covers, and leave the
memtables empty. On one node of three cores, with 256 MiB for views and 64 MiB for storage, a release build read ten
times the budget and grew by **1.06** times it, where the build before grew by 1.43 (one run each). It also started
32 MiB higher; counted from the older start, it is 1.19.

## Threads cost megabytes

A later build used 16% more memory than the one before, with the same budgets. One node with 82 MiB of budgets and 35 threads had 288 MiB
of heap, and 189 MiB with huge pages turned off (one run each). `mimalloc` gives each thread a page for each size that it has ever used,
up to 9 MiB in all, and huge pages make the unused parts resident. That build had added spare workers, and a pool for the
disk that reached 60 threads on a node. The pool is now at most 16. Huge pages stay, for speed. We did not run the two builds side by side to
see how much of the 16% this explains.
