# An upgrade changed stored floats, and lost acknowledged transactions

**How it showed.** The older version ran `SET hot = log(x)` on 200 rows, then a transaction on each, and was killed. With
the fix of [m1](m1-floats-differ-between-machines.md), its directory opened without 12 of those transactions.

**Cause.** That fix changed the last bit of `exp`, `ln`, `log` and `power`, also for calls that were already stored. The log's entries
were applied again with other results, so a later transaction did not find the row that it expected. Likewise a source that is
ordered by such a call finds a row's entry by working it out again, so it would miss it, even after a clean stop.

**Fix.** The stored variants keep their meaning and their price, under the names `SystemLog` and so on. Statements are bound to new
variants, which are the same on every machine.

**Test.** `crates/value/tests/properties.rs`, `a_call_that_an_older_version_stored_still_asks_the_system`.

**Cost.** A cache, view or `CHECK` that an older version made with these functions depends on the machine until it is made again. Until
then such a cache does not match its query either, which is answered without it. The older version cannot read the new calls.
