# A mere waiter kept sharers out (tx20)

**Found by** an outside comparison of transactions with PostgreSQL.

**How it showed.** While a `DELETE` waited for a row that was held `FOR SHARE`, other sharers and new children were refused or had to wait.

**Cause.** The queue was strictly in order.

**Fix.** A sharer passes the waiters while one of the holders that they found is left. PostgreSQL always lets it pass, but then a stream of children starves their parent's `DELETE`, which the simulator forbids. So once only those who passed are left, a sharer still queues.

**Test.** `a_mere_waiter_keeps_no_sharer_out`, in `crates/node/tests/isolation/needless.rs`.

**Cost.** A writer may wait for two generations of sharers in place of one.
