# The SQL front end

## Bounding depth

An expression nested 10,000 deep must not overflow a stack, in the parser or in anything after it.

- *Estimate depth from the tokens, and lift the protobuf decoder's limit* (reasoned). It would allow a
  few hundred levels, but the estimate has to be an upper bound for every production of PostgreSQL's
  grammar, and a mistake aborts the process. `a.and + a.and + …` and `BETWEEN … AND` already defeat the
  obvious rule that `AND` ends a chain.
- *Keep the decoder's limit of 100 messages.* Reading libpg_query showed that its C side checks its
  own stack, so this limit is the only one needed, and it holds by construction.

We keep the limit. The price is that `a + b + …` stops at about 45 terms. `AND`, `OR`, `IN` and `VALUES`
are flat in the tree, and those are what programs make long.

A shallow tree can still bind to a huge relation: a `WITH` that names the previous one twice doubles
at each step, as do nested `CASE x`, `BETWEEN` and `FULL JOIN`, and `FROM a, b, c, …` is flat text but
a deep join. So every copy is charged to a budget, and depth is checked wherever a relation can grow.

## Subqueries as columns

`Expr` holds no subquery, so a subquery is an operator that appends a column. Its position is unknown
until we know whether the query is grouped, which an aggregate in `ORDER BY` can decide last. Binding
twice, or scanning ahead for aggregates, would have changed the order in which parameters get their
types, and drivers depend on PostgreSQL's. Expressions are bound once, in PostgreSQL's order, with
placeholder columns, and each subquery is placed below the first operator that needs it. That also
puts a select list's subqueries above `LIMIT`.

## Matching a cache

Comparing normalised text cannot see through aliases, and comparing relations with `==` breaks when a
column is added, since every position to its right moves and the cache would silently stop serving.
The matcher walks both relations with a map between their columns.

## DDL

- `TRUNCATE` as a new table id would be instant, but every cache's plan and sources name the id, and it
  could not be rolled back. It is a delete, and a large one deletes [a range of keys](bounded-entries.md).
- `pgbench -i` adds primary keys after loading. Moving rows to new shards would be a rewrite, so such a
  key is `NOT NULL` plus `UNIQUE` over the hidden key.
- Undoing a failed constraint by restoring the old table would also undo DDL that ran meanwhile. The
  undo removes only what its statement added, and a statement that both drops and validates is refused.

## Error positions

The `pg_query` crate drops the position of a syntax error. Calling the C function ourselves would need
`unsafe`; instead we bisect over the occurrences of the offending word, parsing prefixes. It only runs
on errors, and the tests compare the result with PostgreSQL's.

## Testing

Types and names are not enough to show that a rewrite is right, so the tests hold a naive interpreter
of `Rel` and compare rows with PostgreSQL, for written statements and for random nests of lateral and
outer joins, subqueries and grouping. Both agreed on the first run, so we planted two differences to
see the comparison fail.

## Literals in simple queries

Many drivers write their values into the text, so each key is a new statement to parse, bind and
match. A small scanner lifts the literals that can only be values into parameters, and the result is
looked up among the prepared statements. It is safe because a number becomes a parameter of the
literal's own type and a string one of unknown type, and because anything doubtful, or any error,
falls back to the original text. The tests run every statement both ways against PostgreSQL.

Server CPU for each cached read of `top_threads` (empty results, 20,000 keys, `pgbench -M simple`, a
development build on a busy machine, two runs): 138 and 180 µs before, 28 and 36 µs after.

The first draft kept an `IN` list open after its parenthesis, as it must for `VALUES`, and would have
turned the column number in `ORDER BY a IN (1), (2)` into a constant. That is now a test.
