# Indexes and wider types let in what PostgreSQL rejects (sq8, sq5, us5)

**Found by** an outside comparison of SQL with PostgreSQL 15, and an outside check of drivers.

**How it showed.** An index on `(code::int)` took rows for which that fails. Mutable indexes, unknown operator classes and columns named `xmin` were accepted (sq8). Widening a column left a row that broke
a valid `CHECK` (sq5). The catalogs showed an index without its `INCLUDE` (us5).

**Cause.** An index was bound only to be recorded, and not all of it was. Wider integers were assumed to give the same results.

**Fix.** `sql/src/ddl/index_rules.rs` has PostgreSQL's demands. An index whose expression can fail gets a hidden check of its name, so every path of a write evaluates it, and older rows are checked as for any constraint.
A change of type checks the rows again under each condition that it has changed, within its migration. Included columns are stored as parts with an empty operator class, so no stored type changed.

**Left.** An index that an earlier release made has neither its check nor its `INCLUDE` until it is made again. A class of the wrong type gets `42704`, where PostgreSQL says `42804`.

**Test.** `crates/node/tests/fuzz/alike/definitions.sql`. Each of these cases differed from PostgreSQL before the fix.

**Cost.** Such an index costs what a `CHECK` of its expression does: one scan when it is made, and one evaluation for each written row. Widening a column takes a scan for each check that computes with it.
