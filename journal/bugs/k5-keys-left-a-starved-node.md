# Keys left a starved node, or seemed to

**How it showed.** Once, on a debug build that was short of CPU, `SHOW CACHES` fell from 30,004 keys to 22,124 after a large write that touched none of them.
It did not happen again, so its cause is not known for certain. Reading the code showed two ways to get it, and a test shows each.

**Causes.** `SHOW CACHES` left out any node that took half a second to answer, with no sign of that. And a maintainer that was behind by more than the frames that
a node keeps, ten seconds or 32 MiB of them, evicted every result.

**Fix.** `SHOW CACHES` waits for a node until it is marked down, or for two seconds (`view/src/cache/stats.rs`). Frames that the maintainer has yet to take are
spared (`epoch/src/timeline.rs`): nothing can be read at their epochs, but they still say which keys did not change.

**Test.** `crates/sim/tests/sim/loads.rs`: `the_keys_of_a_slow_node_are_counted`, `a_maintainer_that_is_slow_keeps_the_keys_that_no_write_touches`.

**Cost.** On a node that is cut off, `SHOW CACHES` takes two seconds. A node whose maintainer is behind holds up to 128 MiB more of frames, and past that starts again as before.
