# One node gathers a site-wide ranking

Every shard holds a piece of such a ranking, and every node wants the whole.
The figures are single runs, under [these conditions](scale.md#how-these-were-measured).

| wall | how it showed | what changed |
| --- | --- | --- |
| **Every node asked every shard** for the site-wide ranking, when it adopted it and whenever its window was refilled. | 210 nodes: 154,000 lookups a second, nearly all for that key. | One node gathers, and the others roll its answer to their own epochs. |

## It took three tries

1. It shared a lookup only among callers at the same epoch. With 16 epochs a second it made 18 scatters a
   second, callers timed out and scattered for themselves, and the benchmark never ended.
2. It gave out one answer for a second, labelled, and callers rolled it as they roll an index's. The run
   ended, but that node sent 23 MB/s: a merged window has no boundary if no shard reached the limit, so
   each answer was the whole ranking.
3. It cuts the window to twice the limit. With that and the longer pause for labels, write-to-visible p99 on
   1,000 nodes fell from 4.6 s to 0.65 s, and the busiest node from 6.2 to 3.3 times the median's CPU.
