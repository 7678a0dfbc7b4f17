# An unread result kept a dropped role's locks (ff2)

**Found by** a test of the fix for cr7.

**How it showed.** A client stopped reading a large result. Dropping its role did not free its locks.

**Cause.** The session watched its role only while it waited to receive.

**Fix.** It does so while it sends too, and then ends.

**Test.** `a_dropped_role_keeps_no_locks_by_leaving_a_result_unread`, in `crates/tributary/tests/process/security.rs`.

**Cost.** One allocation for each reply inside a transaction of a role's.
