# A new index waited for its mirror

**How it showed.** On 400 simulated nodes a request took 26 KB from peers, and mirrors were being seeded in the run's second eight seconds. We took it that they were seeded again and again.

**Wrong guesses.** That blocks were dropped because a large cluster may not pull them, or that the plan flapped. But each node had asked for only 19 seeds, and a log of the root's surveys showed one plan growing by one source.

**Cause.** Each shard that builds an index says once that any of its keys may have changed. The survey counted each of those as 1,024 changes. So the index of threads by author, which changed 40 times a second,
seemed to change 102,000 times, and to be too costly to mirror. That falls by a quarter with each survey. Its mirrors came at the seventh survey on 150 shards and the tenth on 400, where the others came at the third.
Meanwhile every feed called a shard for each author, which is [what swamps a cold cluster](../cold-start.md).

**Fix.** What is said of a source up to the epoch that publishes it is not counted as a bulk write (`shard/src/client/mirror/survey.rs`). No mirror could have heard it.
The same run now has no seeds in that time, and peers' replies fell from 15.3 KB for a request to 1.5.

**Test.** `crates/sim/tests/sim/mirrors.rs`: `a_large_cluster_mirrors_an_index_soon_after_building_it_on_however_many_shards`.

**Left alone.** A bulk load into a source that is already published still keeps its mirrors away, for some ten seconds after it has ended. Create the caches after loading.
