# A semicolon let a long query escape its timeout (ad18)

**Found by** an outside review of what the journal left open.

**How it showed.** Under a timeout of 0.1 s, large inserts with `a;b` in a literal failed seconds late.

**Cause.** Any such text was taken for a script, whose parsing had no deadline.

**Fix.** The timeout binds all parsing, as in PostgreSQL. The test had demanded the exception.

**Test.** `the_parsing_of_a_long_simple_query_times_out`, in `crates/node/tests/sessions.rs`.

**Cost.** A script has to be parsed within one timeout.
