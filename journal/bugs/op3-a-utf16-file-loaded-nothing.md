# A `COPY` of a UTF-16 file loaded nothing, with no error (op3)

**Found by** an outside review of the operator's tools.

**How it showed.** psql cuts each line at its first zero byte, so one line arrived. With `HEADER` it was dropped, and a script that empties and reloads a table committed it empty.

**Cause.** Only fields were checked for their encoding, and a header has none.

**Fix.** Each line of a text or CSV stream is checked before it is split or dropped. That also catches a character that a quote cuts in two.

**Test.** `bytes_that_reach_no_field_must_be_utf8_too`, in `query/src/copy/split.rs`.

**Cost.** One more pass over each line. Not timed.

68 ways to save one small CSV file were loaded into both Tributary and PostgreSQL 15. None gave other rows. Tributary refuses four that PostgreSQL takes, with `0A000`: `NaN`, `Infinity` and two forms of dates. It takes mixed line ends, which PostgreSQL refuses.
