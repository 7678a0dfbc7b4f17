# A run of symbols held the scanner for hours

**How it showed.** `SELECT 1++++…1` of 100 KB, or as many `/*`, from a read-only role, had no answer after 14 s, whatever its timeout. The time grew with the square of the length, and
each such statement keeps one of a node's two turns for parsing large ones.

**Cause.** PostgreSQL's scanner reads to the end of a run of symbols, keeps one sign or `/*` of it, and starts again. Parsing [cannot be stopped](s10-planning-ignored-timeout.md), and was taken to be linear.

**Fix.** One pass over the text adds up what the scanner would read again, outside strings and names (`sql/src/parse/symbols.rs`). Past 8 MiB the statement gets `54001`.

**Test.** In that file, `a_long_run_of_symbols_is_refused_only_where_it_is_read_again_and_again`. `a_sign_is_counted_just_where_the_scanner_finds_one` holds the pass against the scanner.

**Cost.** One more pass over each text that is parsed. About four thousand signs or comments in a row, with no space between, are refused.
