# ad2: a blank peer vouched for a cluster of one

**Who found it.** An outside review of the limits that the manual admitted.

**How it showed.** A cluster had grown from one node. That node got its disk from before, and the only other in its `--join` an empty one. The two served old rows, and acknowledged writes that were lost.

**Cause.** `ask_witnesses` took a peer with no charter as proof that the cluster had never grown.

**Fix.** A witness must have a charter, which a new node gets by meeting the first while that still runs alone. A node that has yet to be confirmed no longer passes its own on, or it would come back as testimony.
With blank peers it waits for `resume --disks-are-current`, which `cluster up` gives by itself.

Two blank stores were at first still taken for growth. [That ended later](ad3-a-first-node-that-is-put-back-whole.md).

**Test.** `an_old_first_disk_and_an_empty_second_are_no_cluster_of_their_own`, in `fleet`'s `disks.rs`. `a_cluster_of_one_restarts_alone_or_once_its_join_peers_know_no_better` required the bug, and now requires the wait.

**Cost.** Growing to two nodes takes a `resume` if the second had not met the first before its restart.
