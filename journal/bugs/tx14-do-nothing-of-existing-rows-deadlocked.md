# `DO NOTHING` of rows that all existed deadlocked (tx14)

**Found by** an outside comparison of transactions with PostgreSQL.

**How it showed.** Over a third of six writers' transactions got `40P01`, and none in PostgreSQL.

**Cause.** It kept every key until the statement ended, also those that it passed over.

**Fix.** It takes as many rows at a time as have free keys, halving on a refusal. It waits only for a single row's, and gives up what it has passed over first.

**Test.** `do_nothing_keeps_no_existing_key_while_it_waits_for_the_next`, in `crates/node/tests/isolation/needless.rs`.

**Cost.** None without contention. A busy key among n rows takes about 2 log n more calls.
