# Texts that an earlier release had stored wrongly were still dumped so

**How it showed.** The fixes of [views after `ALTER TABLE`](z12-a-dump-lost-a-view-after-alter-table.md) and of [literals and defaults](b4-dump-changed-meaning.md) applied only to new definitions.
Of 720 views whose tables `cad0be8` had altered at random, 329 did not load from a dump or meant something else. Now 5 do.

**Cause.** Only what a definition was bound to is right, and nothing turns that back into SQL.

**Fix.** A text is mended as it is shown, and before `ALTER TABLE` rewords it (`sql/src/ddl/stale.rs`). A bound view knows how wide its tables were. Their old names are searched for, and
accepted only if the text then binds to exactly what is stored. The text is reworded from that past to the present. In views, defaults and `CHECK`s a `timestamptz`
literal gets its offset, and a default gets its parentheses.

**Test.** `crates/system/src/tests.rs`: those with `stale` or `earlier` in their names, and `a_text_that_is_true_is_shown_as_it_is_stored`.

**Cost.** Showing a view binds its text, a few times if its tables have grown, and up to 64 times if it plainly misses something. So does altering its table. With 300 views of 40 columns in a debug build, `pg_views` takes 0.3 s where it took 0.01 s, and `ALTER TABLE` up to three times as long. No format changed.

**Still open.** These are shown as they are stored: a view whose past is not found, as after a rename of a column in `USING`, or of columns that it reads to each other's names; one that was reworded when it was already wrong, and still binds;
a `CHECK` or an index that names its table by an old name; a default whose column was retyped; and a cast to an enum that has been dropped.
`a_stale_text_is_mended_though_three_columns_have_taken_each_others_names` is the expected failure.
