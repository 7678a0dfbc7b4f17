# A syntax error kept what its text had committed (fb5)

**Found by** a test of the fix for ad11.

**How it showed.** `BEGIN; INSERT …; COMMIT; SHOW CACHES; SELEC 1` kept the row. PostgreSQL runs none of such a text.

**Cause.** A text with a statement of Tributary's runs in pieces, each of which was parsed in its turn.

**Fix.** If it commits before its last piece, all of it is parsed first. The parser is ours, so such a text cannot use the syntax of a later PostgreSQL.

**Test.** `a_simple_query_with_statements_of_ours_is_one_transaction`.
