# A script lost its first writes

It came with row locks, and was in no release.

**How it showed.** The isolation test failed for a harmless reason: its eight seeds no longer showed the write skew that `REPEATABLE READ` allows. More seeds were run to see how rare that had become. Under `READ COMMITTED`, about one in fifteen
then had a committed script with only some of its writes. Each was a simple query of several statements, beside DDL. The usual eight seeds, the simulator and both history checks had all missed it.

**Cause.** A script's writes are put off, and moved into a transaction when a later statement needs that. One of them waited for a lock, found its table altered, and failed with the error that means "bind me again".
The session took that for the *later* statement's error, and ran only that again. The write that had failed, and those behind it, were gone, and the rest committed.

**Fix.** A write that was put off is bound again where it is run, and that error never leaves there (`gateway/src/session/write.rs`). A `COMMIT` could have met the same error in a deferred check, and would then have been run again with no
transaction, and succeeded. That was not seen, and now gives `40001` (`control.rs`).

**Test.** `crates/node/tests/isolation/main.rs` now runs 48 seeds, of which the first eight are the old ones. Seed 44, and two of 8 to 23, failed before. `REPEATABLE READ` shows its write skew in about a third of them.
