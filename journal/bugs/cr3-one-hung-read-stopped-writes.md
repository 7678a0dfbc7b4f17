# cr3: one hung read of a disk stopped writes on all nodes

**Who found it.** An outside review of the core.

**How it showed.** Reads of one node's store hung while its log still synced. It went on leading, and `status` called every node safe to stop.

**Cause.** Only the log's syncs were watched.

**Fix.** The store counts the start and the end of each read that waits for the disk, and each tick looks at the appliers' counts (`replica/src/hangs.rs`). After a second in one read, the node hands over what it leads, and is `recovering`. We did not watch the applier's progress instead, since a large entry stops that on every replica.

**Test.** `writes_go_on_beside_a_node_whose_read_of_its_store_hangs`, in the process tests. In the script that found it, writes now pause for 1.1 s.

**The rest.** A hung *write* of the store was [fixed later](a-hung-write-of-a-store-was-not-noticed.md).

**Cost.** Two uncontended additions for each read that goes to the disk anyway.
