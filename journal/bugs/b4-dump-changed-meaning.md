# A dump did not load, or meant something else

**How it showed.** `pg_dump` succeeded, but in a PostgreSQL outside UTC a view had other rows, a default was hours late,
and a `CHECK` rejected the table's rows. A default lost its parentheses. A foreign key joined the wrong columns, or lost
the columns of its `SET NULL`. Sequences lost their defaults, could not be set, or crashed the node.

**Cause.** Definitions were kept as they were written, and not as they had been read. A primary key was known only in
its storage order. A sequence's type was taken from whatever column owned it, and its reserved numbers could pass that
type's end.

**Fix.** A `timestamptz` literal is stored with its offset, and a default with the parentheses that it needs. A foreign key refers to a primary key in its written order. The
columns of `SET NULL` and a column's `DEFERRABLE` are kept. A `serial` default names
the sequence that it draws from. A sequence has its `AS`, or the type of the column that it fills, reserves few numbers
if that is `smallint`, and never shows a value past its end.

**Test.** `crates/tributary/tests/process/dumps.rs`: `a_dump_loads_and_means_what_its_source_does`.

**Cost.** Definitions that an older version stored keep their texts, which are [mended as they are shown](stale-texts-were-still-dumped.md). No format changed.
