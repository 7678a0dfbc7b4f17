# Printing a definition

**The problem.** `pg_dump` and the catalogs need the SQL of each view, default, `CHECK` and index. Up to `bbb366f` the catalog kept the text beside the bound form. Each `ALTER TABLE` reworded
the texts that it might have changed, and bound them again to see whether that had worked. Each drop searched them for words such as `with` and `regclass`, and bound those that had one.
Showing a text bound it up to 64 times, in case an earlier release had left it stale. Five files did that by trial, and five known bugs were left, because a text does not say what its names meant.

| Option | For | Against |
| --- | --- | --- |
| Go on mending, and store a list of dependencies | Small | Qualifying names for `pg_dump` still needs to know where each one is. A prototype found them by trial, and took 9 s for one view |
| Print the bound form, as PostgreSQL does | One source of truth | Ours is lowered. It has no types, a `FULL JOIN` is a union, one call may become many, and an unused `WITH` query is gone. Every function would need a way back to SQL (*reasoned*) |
| Keep a second, resolved syntax tree | As PostgreSQL | A second binder, and a printer for all of the grammar (*reasoned*) |
| **Cut the text where the binder finds a name** | The binder already resolves each name, and knows its location. What names nothing stays text | The text keeps its author's spelling, and not PostgreSQL's |

**The choice.** A definition's SQL is a list of pieces (`schema/src/sql.rs`): text, or a reference to a table, column, relation or enum. The binder records them once (`sql/src/bind/wording.rs`).
An `ALTER TABLE` touches none, a drop reads them as the dependencies, and printing binds nothing. The literal in `'t'::regclass` is the one thing that a rename changes.

A view's references to *columns* are not pieces. Each would have to be printed by the rules for `USING`, output names and ambiguity, which is the hard part of PostgreSQL's printer.
Instead each table in `FROM` is printed so that it looks as it did (`sql/src/definition/mention.rs`):

- It is printed as written, if that gives the query the same names.
- Otherwise it gets its old names as aliases. A new column gets an alias if its name is among the view's words, or the view has a `NATURAL JOIN`. Each `*` is written out.
- Where columns count by position, as in a `*` with two columns of one name, a subquery stands in for the table. That has no primary key, so a view that also
  groups by this table's key is refused when it is made.

**Earlier releases' texts** are recorded by the migration, in the past in which they were true: see [that bug](bugs/stale-texts-were-still-dumped.md).
Comparing bound forms would not do as the test of a guess, since the binder has changed and `bbb366f` put subqueries into texts. It compares which columns are read, and where.

**How it is tested.** 30 views that cover each spelling, and 300 random ones, go through random renames, additions and drops. After each, what is printed under both kinds of path
has to give the view's rows and names (`sql/tests/sql/definitions.rs`). Dumps are loaded into PostgreSQL in `tributary/tests/process/dumps.rs`.

**What else it bought.** Binding a write used to bind the text of each of its table's `CHECK`s, to learn whether that reads the time zone. It is now a flag.

The old mechanism is `sql/src/ddl/{view_text,literals,shown,stale,unused}.rs` in `bbb366f`.

**Who tried to break it.** Someone else ran 70 random series of renames, swaps, new columns and drops, with and without `CASCADE`, under 25 shapes of view, beside PostgreSQL 15. Each dump was loaded there, and had the same rows, names,
constraints and indexes. One difference is older than this design: a view with a `FULL JOIN` depends on every column of its tables, so `DROP COLUMN` is refused, or with `CASCADE` drops the view.
