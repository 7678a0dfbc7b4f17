# Texts that an earlier release had stored wrongly were still dumped so

**How it showed.** The fixes of [views after `ALTER TABLE`](z12-a-dump-lost-a-view-after-alter-table.md) and of [literals and defaults](b4-dump-changed-meaning.md) applied only to new definitions.
Of 720 views whose tables `cad0be8` had altered at random, 329 did not load from a dump or meant something else. Now 5 do.

**Cause.** Only what a definition was bound to is right, and nothing turns that back into SQL.

**First fix.** A text is mended as it is shown, and before `ALTER TABLE` rewords it (`sql/src/ddl/stale.rs`). A bound view knows how wide its tables were. Their old names are searched for, and
accepted only if the text then binds to exactly what is stored. The text is reworded from that past to the present. In views, defaults and `CHECK`s a `timestamptz`
literal gets its offset, and a default gets its parentheses.

**Test.** `crates/system/src/tests.rs`: those with `stale` or `earlier` in their names, and `a_text_that_is_true_is_shown_as_it_is_stored`.

**Cost.** Showing a view binds its text, a few times if its tables have grown, and up to 64 times if it plainly misses something. So does altering its table. With 300 views of 40 columns in a debug build, `pg_views` takes 0.3 s where it took 0.01 s, and `ALTER TABLE` up to three times as long. No format changed.

**Tried against it.** About 2,400 random views, made by this release or the one before, were dumped between random changes of their tables, and their rows compared in PostgreSQL. The mending spoiled none. But:

- Every `CHECK` with four digits in a string was bound whenever tables were listed, as for `'pg_class'::regclass`. With 200 of them that took 90 times as long, and with 2 MB of them `pg_dump` failed.
  One is now bound only when it is shown (`a_name_is_looked_up_however_long_the_checks_of_all_tables_are`).
- A table that only an unused `WITH` query reads is not in the bound view. So the view was not reworded when that was altered, and could be dumped before it. This was so before the fix.
  Both now go by the text, which is bound if it has the word `with` (the two tests with `unused_with_query` in their names). A text that went stale so is not mended.
  Such a table [could also be dropped](an-unused-with-query-held-nothing.md).

**What that left.** These were shown as they are stored: a view whose past is not found, as after a rename of a column in `USING`, or of columns that it reads to each other's names; one that was reworded when it was already wrong, and still binds;
a `CHECK` or an index that names its table by an old name; a default whose column was retyped; and a cast to an enum that has been dropped.

**Second fix.** The migration records each text once, [as a new one is](../printed-definitions.md), in the past in which it was true (`migrate/src/convert/catalog/`). Nothing is mended later.
A past is accepted only if the text then reads the same columns, in the same places, as what is stored. So a text that binds is no longer trusted for that alone, and the
places where two lineages differ say which names were exchanged. Where no past is found, the text is marked as lost, and `pg_dump` fails with its name and the way out.
A constant default is printed from its value if its text gives another. A definition with `current_schema`, which `cad0be8` bound as a constant, is bound again.

**Tried against it.** The real `cad0be8` made 700 views of 50 shapes, and altered their tables at random. After an upgrade, the SQL of 699 gave their rows, one was refused, and none was wrong.
Of 500 that `bbb366f` made, all were right. Comparing lineages at first missed that a `*` also gives the keys of `row_to_json`.

**Tests.** `crates/migrate/src/convert/catalog/tests.rs`, which took over those of `system`, and the two expected failures.
