# A result's arguments were not charged to `--cache-memory`

**How it showed.** 1,500 lookups of names of 1 MB took over a gigabyte, on a budget of 16 MiB.

**Cause.** A result holds its key, and its size left that out.

**Fix.** The arguments count in admission, in the queue of offers and in eviction (`view/src/maintain/inventory.rs`, `size_of_result`). The keys of
recently fetched windows count against `--lookup-memory` too (`shard/src/client/mirror/recent.rs`).

**Test.** `sim/tests/sim/budgets.rs`, `a_result_is_charged_for_its_arguments`.
