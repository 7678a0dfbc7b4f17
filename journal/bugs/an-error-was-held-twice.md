# An error was held twice, and a rollback once more

**Found by** the fault test `cache_nodes_in_front_of_postgresql`, in two of six runs on a busy machine.

**How it showed.** On a node that was cut off, a read with a timeout of 1 s took 2.009 s, right after a unique violation. A transaction of three such statements that got `40001` took 4.019 s.

**Cause.** There each hold takes a whole lease. PostgreSQL sends an error ahead of its `ReadyForQuery`, and each was held by itself. The driver goes on at the error, so its next statement waited out the second hold. A `ROLLBACK` was then held as if it had committed the transaction's writes.

**Fix.** The end of a failed batch is held only if its error has not been. A batch that only rolls back is not held.

**Test.** `an_error_is_held_once` and `a_rollback_is_held_only_with_something_else`, in `crates/gateway/src/relay/conversation/replies.rs`. Both fail without the fix.

**Open.** A write's hold still comes on top of its wait for a lock, so beside a failed node it can pass its timeout by a second.
