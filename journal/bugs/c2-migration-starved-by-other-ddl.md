# A migration's commit starved under DDL on other tables, and kept its locks

**How it showed.** On twelve busy nodes with three other DDL statements a second, renames never committed, and nor did
most transactions with a `TRUNCATE` once those were migrations. Writes to their tables waited all the while.

**Cause.** A migration's commit is aborted by any other change of the catalog. It takes a round of votes, and a lone
statement only one request, so it lost every race.

**Fix.** While a commit that is staked on the catalog is undecided, the sequencer's leader holds back other changes of
the catalog, for a second at most. That is only the order in which it proposes them, so old logs replay as before.

**Test.** `crates/node/tests/migrations/meanwhile.rs`: `a_slow_commit_is_not_starved_by_ddl_on_other_tables`.

**Cost.** DDL, a new lock and `setval` may wait up to a second for another's commit.
