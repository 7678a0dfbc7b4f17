# Looking like PostgreSQL to tools

psql, SQLAlchemy and Django read `pg_catalog` before they do anything else. We logged what they send
to a real PostgreSQL 15, and built what those queries use.

**Relations, not recognised texts.** Matching known query texts is less code, but breaks with each
release of each tool. Rows are instead computed from our catalog (`crates/system`) and queried by
the ordinary executor. That cost three things in the binder: `regclass`, `int2vector`, and several
set-returning functions in one select list. Diffing psql's output against PostgreSQL's for
`describe.sql` left two lines, both casts that PostgreSQL adds when it prints an expression.

**Oids are computed.** Storing one for each index and constraint would touch all DDL. Hashing names
would collide (reasoned: 2% at 10,000 objects). A table's id picks a block, and its parts are
numbered within it. The price is that an index's oid may change with DDL on its table.

**Expressions are kept as text.** A bound expression has lost its operators' names and its identity
casts, so printing it back would need a second table of overloads. The parser's deparse of what was
written is stored beside it, and renaming a column rewrites those tokens.

**Time zones are a matter for the binder.** JDBC sends the JVM's zone, so refusing zones refused
every connection from outside UTC. Passing a zone to evaluation would put it in every cache's key.
Instead the binder writes the zone out, as if the query said `AT TIME ZONE`, and notes whether a
statement depends on it; only those are bound again for another zone. A cache holds encoded rows,
so a `timestamptz` is [rewritten](values.md#differences-that-were-silent) for a session outside UTC.

**`setval` gives the sequence a new id.** Its [holder](sequences.md) has a block of numbers, and recalling
that would be a protocol. A new id voids it with the catalog change that we already have.

**A column that is being checked takes no values.** `ADD COLUMN ... CHECK` removes the column if the
check fails, which used to take acknowledged values with it. Hiding it until then would leave
nothing to `DROP` if the statement were cut short, so it is visible, and writes to it get `40001`.

**`REPEATABLE READ` reads caches, and pays at commit.** A transaction that writes must show that
what it read still holds, and a cache does not say which rows it rests on. The cache and key are
remembered, and read from the tables at the snapshot only if there turns out to be a write.

**`TRUNCATE` does not swap ids.** Swapping in a new table id is constant time, but a catalog change
is not ordered against reads and writes as a write is: a session could see the table empty and then,
on another node, full. That needs a fence and a rule for read epochs, so it stayed a write. A large one
now [deletes a range of keys](bounded-entries.md).

**Checked.** 7,500 random expressions around changes of daylight saving, in five zones, gave
PostgreSQL's answer or `0A000` (711). Trying Django's query API by hand found that `Now()` needs
`statement_timestamp()`, and that `iterator()`, which its forms use, needs cursors.

## One table among thousands

Asking for one table's columns took seconds among 2,000 tables. Each read made the whole relation, and each column searched all sequences for its identity.
A column now finds its sequence through its default. And a read is told the oids or names that its condition or its join wants (`system/src/subjects.rs`), and describes only those relations.
One table's columns now take under a millisecond among 2,000 tables, as among 100.
An oid leads straight to its table. A name is still found by a scan, which compares strings and makes nothing.

Up to 64 tables, relations are read whole as before, so that tools' small queries keep their plans and the order of their rows. `pg_depend` is always made whole.
