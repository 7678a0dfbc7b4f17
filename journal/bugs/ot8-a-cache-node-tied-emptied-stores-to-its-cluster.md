# ot8: a cache node tied emptied stores to its cluster

**Who found it.** An outside review of the operator's tools.

**How it showed.** All stores were emptied for a restore, and `init` said "starting the sequencer" for ever.

**Cause.** They took the old cluster's charter from a cache node that still ran, and saved it.

**Fix.** A blank disk takes no charter from a cache node. `init` names the node that knows of a cluster, and goes on once that has stopped. If a store has passed the charter on, `init` says what to do.

**Test.** `a_cache_node_does_not_tie_emptied_stores_to_its_cluster`, in `fleet`.

**Cost.** None: a greeting has one more byte.
