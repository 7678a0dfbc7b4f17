# Half a transaction committed after a right was taken and given back (ff1)

**Found by** a test of the fix for cr7, which caused it.

**How it showed.** Between two statements of a transfer, an administrator lowered the client's role and raised it again. The debit was rolled back, the credit committed alone, and `COMMIT` succeeded.

**Cause.** A revoked session gave up its transaction, and counted on its next message to end it. That message looked only at the newest catalog.

**Fix.** A login that has once been seen to lack a right fails for good.

**Test.** `a_right_that_is_given_back_does_not_hide_a_rollback`, in `tributary/tests/process/security.rs`.
