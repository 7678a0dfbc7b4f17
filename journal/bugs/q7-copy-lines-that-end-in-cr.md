# A file whose lines end in a carriage return loaded nothing

**How it showed.** `COPY ... (FORMAT csv, HEADER)` of such a file answered `COPY 0`. Without a header, it stored the whole file as one value.
A stray carriage return in any other file was stored in its field.

**Cause.** The splitter knew only the line feed.

**Fix.** The first line decides whether lines end in a bare carriage return, as in PostgreSQL. A break of the other kind, neither quoted nor
escaped, fails with `22P04`. Line feeds with and without a carriage return may still be mixed.

**Test.** `crates/query/src/copy/split.rs`: `lines_may_end_in_a_carriage_return` and `a_line_end_of_the_other_kind_is_an_error`.
