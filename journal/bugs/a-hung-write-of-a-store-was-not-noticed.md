# A hung write of a store was not noticed

**Who found it.** It was left over from [cr3](cr3-one-hung-read-stopped-writes.md).

**How it showed.** Syncs of one node's store hung while its log still synced. Once its buffer was full it applied nothing more, and stayed `up`.

**Cause.** Only the appliers' reads were watched.

**Fix.** The store also counts the writes that wait for the disk. After five seconds in one, the node hands over what it leads and is `recovering`, until the write ends.

**Test.** `writes_go_on_beside_a_node_whose_write_of_its_store_hangs`, in the process tests.

**Cost.** Writes that it leads wait for those five seconds. A read gets only one, but a sound store's write can take that long behind a compaction.
