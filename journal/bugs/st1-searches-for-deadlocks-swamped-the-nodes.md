# Searches for deadlocks swamped the nodes, and stopped at a broken link (st1, nb3)

**Found by** outside tests under load and under faults.

**How it showed.** 3,000 waiters behind 3,000 sharers used up every node (st1). A deadlock between the two ends of a broken link was never found (nb3).

**Cause.** Each waiter called each holder's node about that one holder, every second, and only directly.

**Fix.** A search asks each node once about all its lockers. Those that reach over 64 lockers take turns on their node, and rest in proportion. A node that has not answered in 0.1 s is also asked by way of two others.

**Test.** `a_deadlock_across_a_broken_link_is_noticed`, in `crates/node/tests/isolation/needless.rs`.

**Cost.** A deadlock through a row with very many holders is found later if many others search too.

**Then some waiters got `40001`, for too many costly statements.** A statement is asked whether it may go on whenever its memory grows, as a wide search makes it. On a thread that had been relieved, it was refused however little it had computed.
Now only one that has taken a tenth of a millisecond of steps can be (`Ambience::watch`). `crates/node/tests/sessions/crowds.rs` failed before.

**Left.** A test build on three cores failed 2,727 of the 3,000 holders' commits, most for want of their locks in time. The script stays, since the last fix was not tried with it on a release build.
