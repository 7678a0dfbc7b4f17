# Each small write during a copy took 13 KB of memory

**How it showed.** At 1,000 writes a second the follower grew by 10 MB a second, and its limit of 512 MiB never acted.

**Cause.** A change's values were slices of the socket's buffer, so each kept up to 16 KiB alive, while only its own bytes were counted.
The queue of transactions that wait for a cut had the same fault.

**Fix.** Each message of the stream is copied out of that buffer. A copy's changes go to a file, and the limit is gone: see [copying](../copying.md).

**Test.** `any_number_of_changes_come_back_in_order_from_bounded_memory`, in `crates/follow/src/follower/spool.rs`, and
`a_change_that_is_kept_does_not_keep_the_sockets_buffer`, in `crates/upstream/src/replication.rs`.

**Who tried to break it, and how.** A reviewer who had not written the fix kept an old transaction open, so that the copy could not begin. Its changes went to the file all the same, without limit, on the disk of the node's store.
Nothing is kept now until the first snapshot is asked for (`a_copy_that_has_yet_to_begin_keeps_no_changes`), and a file that has taken half of the free room fails its copy (`it_leaves_the_disk_as_much_as_it_takes`).
