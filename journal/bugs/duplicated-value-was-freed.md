# A value that two rows shared after a loss was freed by one of them

**How it showed.** In the simulator. An [accepted loss](indexes-outlived-an-accepted-loss.md) left two rows with one value of a `UNIQUE`. One was deleted, and a third row could then take the value.

**Cause.** A value has one claim, and it went with the row that had it.

**Fix.** In a cluster that has accepted a loss, a statement that gives up a value of a constraint which is not valid searches for another row that has it. It pins that row, and gives it the claim
(`pass_claims_on`, in `query/src/write/draft.rs`). Of two that give the value up at once, one fails on its pin and is drafted again.

**Test.** `crates/sim/tests/sim/leftovers.rs`: `a_value_that_a_loss_has_duplicated_stays_taken_while_a_row_has_it` and `a_value_that_a_loss_has_duplicated_is_free_just_when_its_last_row_gives_it_up`.

**Cost.** Until the constraint is valid again, each such statement scans the table, unless the column has an index. An upsert does that for each row whose value it changes.
In that cluster the same goes for a `UNIQUE` that is being built. The catalog has one more note, in an existing map.
