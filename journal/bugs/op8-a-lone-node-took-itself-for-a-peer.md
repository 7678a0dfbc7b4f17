# op8: a lone node took itself for a peer

**Who found it.** An outside review of the operator's tools.

**How it showed.** A cluster of one named itself as `localhost` in `--join`. On a damaged log it put all its data aside, and `init` then made a new, empty cluster.

**Cause.** Whether it had peers was decided by the spelling of `--join`.

**Fix.** A store that names this node as the only voter overrules `--join`. If the store itself cannot be read, the data is still put aside, but `init` refuses to found a cluster of one beside `damaged-*`.

**Test.** `a_node_alone_does_not_take_another_name_of_its_own_for_a_peer`, in the tests of processes. The refusal of `init` has none.

**Cost.** None.
