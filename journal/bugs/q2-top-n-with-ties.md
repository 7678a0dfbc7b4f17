# With ties, a cached top N had other than N rows, and pages repeated rows

**How it showed.** `id IN (SELECT id … ORDER BY votes DESC LIMIT 2)` gave three rows, or one, after some writes. Ten cached pages of 100 tied rows
showed 20 different ones.

**Cause.** A source breaks ties by the primary key, and a ranking reads a window of it. But the ranking broke ties by the bytes of whichever rows
its window held, and that depended on the window's size and on when it was opened.

**Fix.** The planner completes the order of every `LIMIT` and `DISTINCT ON` (`plan/src/ties.rs`): first with the keys by which the window's source is
ordered anyway, then with what tells apart the rows joined to it. A union gains columns for its branch and that branch's keys. No two
different rows then tie, so every window gives the same first rows.

**Test.** `sim/tests/sim/ties.rs`, `the_best_two_of_a_group_stay_two_through_writes` and `pages_of_tied_rows_show_each_once`.

**Cost.** Rows under a limit carry those keys even if the query does not show them, so a source may be a column wider. One of the recorded plans
lost a shared source that way. A cache from an earlier version is [planned again](older-caches-keep-a-wrong-plan.md).
