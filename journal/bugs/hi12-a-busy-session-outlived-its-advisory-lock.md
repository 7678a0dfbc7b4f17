# A busy session outlived its advisory lock (hi12)

**Found by** an outside review of faults under load.

**How it showed.** A holder whose node was cut off stayed connected for 6 s beside the next holder, while its statement ran.

**Cause.** The connection watched for the loss only between messages.

**Fix.** The whole conversation is raced against the loss, and an evaluation looks for it wherever it looks for a cancellation (`gateway/src/session/interrupts.rs`).

**Test.** The last of `crates/node/tests/isolation/advisory.rs`, which failed before.

**Cost.** A client that is being sent rows at that moment loses its connection with no `57P01`. Unmeasured otherwise.
