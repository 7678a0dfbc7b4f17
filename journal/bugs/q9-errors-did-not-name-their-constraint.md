# A constraint's error did not name it in its fields

**How it showed.** A `23505`, `23514` or `23502` had no schema, table, column or constraint field, so an application's test for
"that email is taken" was never true. After `RENAME COLUMN`, a duplicate's detail had the old name.

**Cause.** An error has no such parts. The hidden table behind a `UNIQUE` kept its own copy of the column's name.

**First fix.** The gateway took the names from the message, which is worded as PostgreSQL's (`gateway/src/codec/subject.rs`, last in `bbb366f`).
Shards store errors, so adding parts would have changed their format. A rename now reaches the hidden table.

**What that left (n8).** A name that holds a quote and a space was cut short there. The same habit had spread: eight other places told
errors apart by their words. They were a contained panic, a table that is being altered, a catalog that has changed, a fill with no room, an overloaded
node, a read that a shard has overtaken, a snapshot that is no longer held, and a foreign key that has been changed. The last took any key whose
name appeared anywhere in the message, even as a table's.

**Fix.** An error carries its `Subject`, which is set where the constraint is found broken, and its `Cause`, if some caller handles it. A snapshot's replies have an error type.
Only the messages of PostgreSQL's parser are still read, because its bindings give nothing else.

**Tests.** `crates/sim/tests/sim/answers.rs`, `an_error_names_its_constraint` and `an_error_gives_whole_names_whatever_they_hold`.

**Who tried to break it.** Someone else compared the code, schema, table, column and constraint of 29 failing statements with PostgreSQL 15: writes, upserts, deferred keys, commits and `ALTER`s, with quotes in the names. None differed.
