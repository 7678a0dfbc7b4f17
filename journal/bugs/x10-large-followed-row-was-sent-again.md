# A followed row that was too large was sent to the shards at each retry

**How it showed.** Beside one row of 250 MB, a node grew by gigabytes.

**Cause.** Only the shard checked a row's size, once the row had been sent to each replica and logged. A copy's backlog was also cut
into writes by its rows alone, so that one could have 512 MiB.

**Fix.** The copy checks each row, and fails before it sends one of over 64 MiB. The table's queries are relayed, and the copy is tried
again ever more seldom. The backlog is cut by bytes too.

**Test.** `crates/tributary/tests/process/follow/history.rs`, `a_row_that_is_too_large_is_not_sent_to_the_shards`.
