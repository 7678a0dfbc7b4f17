# Chosen values passed for the rows that a transaction had read

**How it showed.** A user who could choose only his display name overdrew an account that a transaction had locked and checked.

**Cause.** After a conflict, a commit compared the rows of its `SELECT`s by a 64-bit hash with a fixed key, for which a collision takes
seconds to find. A migration compared whole tables by a sum of such hashes.

**Fix.** Both use HMAC-SHA-256, under a key that each boot draws at random (`query/src/digest.rs`). The sum for a table has 128 bits.

**Test.** `crates/node/tests/isolation/told.rs`: `chosen_values_do_not_pass_for_the_rows_that_were_read`.

**Cost.** The hash is slower. It is taken of what a transaction selects after its first write or lock.
