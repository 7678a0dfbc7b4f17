# A long statement waited for its parser, past its timeout

**How it showed.** Three nodes shared one core with 100 busy loops. An `INSERT` with 20,000 rows in its text had a timeout of 1 s, and got `40001` after 7.6 s at the median, and 18.8 s at worst.

**Cause.** A statement of over 32 KiB is parsed and then bound on another thread, and its session waited for that thread with no timer. Parsing had no deadline at all.
Binding had one, but noticed it only when its thread next had a core and passed a checkpoint.

**Fix.** The session stops waiting at the deadline, as it already did at a cancellation (`off_the_worker`, in `gateway/src/session/statements.rs`). The thread keeps its turn until
it has ended, so no more are at work than before. The same load now gives 1.1 s at the median and 2.3 s at worst, in a debug build.

**Test.** `crates/node/tests/sessions.rs`: `a_long_statement_times_out_while_its_parsing_or_binding_waits_for_a_core` and
`the_parsing_of_a_long_simple_query_times_out_unless_it_is_a_script`.

**Cost.** A statement that takes longer to parse than `statement_timeout` gets `40001`, even if it has a syntax error or is DDL under the default timeout.

**What is left.** Each statement of a script has a timeout of its own, which starts once the whole text is parsed. Only the parser can tell a script, so a simple query with a semicolon
anywhere but at its end is still waited for, even if that is in a literal.
