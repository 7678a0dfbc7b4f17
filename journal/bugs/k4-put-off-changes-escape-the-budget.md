# Changes that parked results had put off escaped `--cache-memory`

**How it showed.** With a budget of 16 MiB, a node grew by a gigabyte under writes that changed one short row and two long ones of each key.

**Cause.** A key's changes were all taken to be as large as the first, and a backlog was charged half of that, as if another reader shared it.

**Fix.** Every row, place and key is counted, and each backlog is charged in full (`view/src/maintain/changes.rs`). Crowds' logs use the same size.

**Test.** The same file, `a_backlog_is_charged_for_every_row_and_key`.

**Cost.** A change that many parked results share is charged to each, at twice the earlier price, so they are evicted somewhat sooner.
