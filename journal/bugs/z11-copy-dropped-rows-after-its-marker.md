# `COPY` dropped rows after its end marker

**How it showed.** Two binary files, sent as one stream, loaded only the first and gave no error. A last CSV row of `\.` with no line end was dropped. In `text`, a `\.` within a line was stored as a dot.

**Cause.** All that followed a marker was ignored in every format, and the marker was looked for only as a whole line.

**Fix.** Bytes after a binary trailer fail with `22P04`, as in PostgreSQL. So does `\.` within a line of `text`, which PostgreSQL 15 either rejects or takes for the end. In CSV the marker needs its line end.

**Test.** `crates/query/src/copy/split.rs`: `an_end_marker_drops_no_row_and_is_never_stored`.
