# The baseline

`248b0b9`, called `baseline` here, is the first commit that did the whole job: load Quillhouse into three nodes, serve
it under writes and eviction, and check the answers.

[The benchmarks](benchmarks-928db49.md#against-the-first-version) have its latest figures. Before that it was measured in the same sitting as `b8036e7`, on [the same machine](benchmarks-b8036e7.md#method). Its own generator
has slightly different data and connections, so the newer one drove it:

```sh
old/tributary cluster up --dir d --nodes 3 --cache-memory 39600000 --storage-cache 256MiB --cpus 16-21
tributary bench --hosts SQL_ADDRESSES --http HTTP_ADDRESSES --cpus 22-29 --generator-cores 8 \
    --rate 30000 --duration 10     # the addresses are in d/cluster.json
```

| three runs each | `baseline`, at 30,000 requests/s | `b8036e7`, at 72,000 to 94,000 |
| --- | --- | --- |
| p99 of the slowest query, ms | 43, 60, 84 | 1.8, 1.9, 2.3 |
| reads/s per core within 5 ms | none | 11,775 to 15,401 |
| write acknowledgement p99, ms | 165, 184, 179 | 17, 17, 18 |
| best second of a search's warm-up, requests/s | 66,782, once | 123,374 to 159,969 |
| loading 26.6 million rows | 114 s, once | 49 to 54 s |
| a celebrity's post to a feed, median | 171 ms, in the first | 11 to 13 ms |
| stale answers | 115, 0, 0 | 0 in 23.7 million |
| wrong answers | 0 | 0 |

So there is no ratio of the main number, and saturation has about doubled. The two columns were not taken alike: `baseline`
had another benchmark beside it, and with `--hosts` the generator does not poll. Time ran out before the new commit could be
driven that way, and during the search on `baseline`, which had failed at 40,000 and 20,000 requests/s.

An older measurement, beside `2503212`, did finish its search. It saturated at 69,072 requests/s, with 948 stale answers in
1.3 million. Three steps of 4 s passed, at about 1,000 requests/s, but no long run did: even at 300 a second, feeds had a p99
of 5.9 ms. [The cost of a read](read-cost.md) follows what changed.
