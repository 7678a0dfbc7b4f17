# A child's writer starved beside holders of its parent

**How it showed.** Ten clients worked on one parent without a pause: three locked it `FOR UPDATE`, and seven added children. The two that read after their insert waited for
seconds, and one got `40001` at its timeout. No answer was wrong.

**Cause.** It was a cost of [z61's first fix](z61-a-locked-parent-got-children.md). Such a writer ran again whenever a holder had committed.

**Fix.** [Locks wait in order](../row-locks.md), and nothing runs again.

**Test.** `crates/node/tests/isolation/locks.rs`: `a_holder_gets_through_a_steady_stream_of_children`.
