# Window functions, recursion and statistics

A forum needs comment trees and "three comments under each post". Both were refused. They now run uncached.
Statistics can be cached too, and [windows and recursions since](forum-pages.md). Nothing here has been timed.

- **A window** is a sort and one pass over each partition. An aggregate gives back the rows that leave its frame where that is exact, and otherwise starts again.
- **A recursion** runs its step once for each level, on all of that level's rows. Running it for each row, as a lateral join, would have needed no new leaf.
  But that makes a lookup for each row, and gives other answers than PostgreSQL where the step has a window or `DISTINCT`.
- **A percentile** is stored as SQL writes it: the fraction is the aggregate's argument, and the values are its sort key. So `Aggregate` kept its stored shape.
  A cache keeps a statistic's inputs, and computes a group again when it changes.
- **In front of a PostgreSQL** no cache answers a statistic, since the survey of releases does not cover those.
