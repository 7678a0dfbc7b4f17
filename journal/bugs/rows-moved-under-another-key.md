# In front of a PostgreSQL, rows that moved while their table had another key left a copy wrong

**How it showed.** One transaction gave a table another primary key, renumbered its rows, and put the first key back. Caches then had large values in the wrong rows, or a row under its old number, for good.

**Cause.** The follower looks at definitions only between transactions, and saw no change. An update says that its row has moved only if the key *of that moment* changed.

**Fix.** The stream says by which columns it names rows. An update or a delete that is not named by all of the copy's key has the table copied again.

**Test.** `crates/tributary/tests/process/follow/migrations.rs`, `rows_that_move_while_their_table_has_another_key_are_followed`.

**Cost.** A copy that went wrong under an earlier release stays so until its table is copied again, as after all its caches are dropped.
