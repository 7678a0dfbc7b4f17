# A bound for every queue

[Overload](overload.md) of reads is met by admission. This is about the rest, all of it reasoned. [The bounds](../docs/failures.md#overload)
are listed for operators.

A connection has one write in flight and batches grow with the queue, so too many writers mostly slow each
other. The limit of 16,384 for each shard was above the limit on connections, and could not be reached. A queue
that has stood for 1.5 s now refuses newcomers, who would otherwise have waited five seconds to be told.

Going through every queue found three things without a bound for the whole node: open transactions, large
commits, and large results that a client does not take. Each has one now, from which small ones are exempt. The
replica's three unbounded channels carry only the results of work that is bounded.
