# us6, us7: example servers could not start together, and the tutorial miscounted

**Found by** an outside test of the examples.

**How it showed.** Of servers that started at once on a new cluster, one died with `40001` (us6). The tutorial claimed 1003 votes, where its statements cast 1002 (us7).

**Cause.** Each server made the tables with no lock. No test read the tutorial's prose.

**Fix.** Servers take an advisory lock while they make the tables and caches, which serves on PostgreSQL too. The tutorial says 1002.

**Test.** The browser's test of the example starts six servers at once. It rests on a race, so it may pass without the fix. `the_tutorial_counts_the_votes_that_it_casts` runs the page's statements.

**Cost.** Servers that start together set up in turn.
