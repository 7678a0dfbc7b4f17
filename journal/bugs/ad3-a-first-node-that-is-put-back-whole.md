# ad3, and the rest of ad2: a grown cluster's first node started a second history

**Who found it.** An outside review of the limits that the manual admitted.

**How it showed.** The first node was restored from before the growth. With its old `--join` it ran by itself (ad3). With its new one, beside two emptied stores, it took them for new nodes (ad2). Both acknowledged writes that were lost.

**Cause.** The disk's contents, the command line and all that the node hears are the same as at an honest restart or growth.

**Fix.** It now also asks the machine (`tributary/src/provenance.rs`). A file in the store holds its own time of birth, and the ids of the boot and the mount.

- Blank peers mean growth only if all three are unchanged. The guess that two blank stores must be new is gone.
- A node whose files are copies does not start alone until an operator says so.

**Test.** `a_copy_of_a_lone_nodes_directory_waits_for_an_operator_however_often_it_starts` in the process tests' `volumes.rs`, and `an_old_first_disk_and_two_empty_stores_are_not_taken_for_growth` in `fleet`.

**What is left, and why no fix can exist.** An *image* of the machine or the volume, with the old `--join`, still runs by itself. That is the story which ad3 tells, though its script copies files. The image was made before
the growth, so no way of growing can change it. Booted, it equals a cluster of one after a power cut, which has to start unattended. We weighed these:

- Only a cluster made with `init --may-grow` grows, and that never restarts unattended. All others move by backup. Their old image then answers the same clients at the same address, so the loss is only renamed.
- Growth retires the first node's name. Clients still have its address. An operator who can take that away can do so today, with `drain`.

A file system that rolls back while it stays mounted, as ZFS does, also passes for unbroken. So may a remount before Linux 6.8, and an original that was moved aside while its copy ran.
A copy that was made under an earlier release has no stamp, and so equals an honest upgrade (fj4). We weighed taking a file that was born after it was last written for a copy. That misses a plain `cp`,
and stops every lone node that is upgraded by moving its directory to a new machine, which earlier releases allowed unattended. Both have the provenance `Unknown`, as an image has, so one test stands for them.
The expected failure is `a_first_node_that_is_put_back_with_its_old_join_does_not_run_by_itself`.

**Cost.** A lone node whose directory was copied, or moved to another file system, needs one `resume`, unless `cluster up` starts it. So does a growth in which the first node reboots, or gets a new container,
before the new ones have met it. Growing to two nodes no longer does otherwise. Each start makes three more syncs.
