# A syntax error kept what its text had committed (fb5)

**Found by** a test of the fix for ad11.

**How it showed.** `BEGIN; INSERT …; COMMIT; SHOW CACHES; SELEC 1` kept the row. PostgreSQL runs none of such a text.

**Cause.** A text with a statement of Tributary's runs in pieces, each of which was parsed in its turn.

**Fix.** What follows a commit is parsed first. The parser is ours, so those statements must suit its version of PostgreSQL too: a column called `system_user` needs quotes.
A test of this fix found that, and that the bodies of functions were refused (fg1). Those are now left to PostgreSQL.

**Test.** `a_simple_query_with_statements_of_ours_is_one_transaction`.
