# ad26: an interrupted import left half a table in service

**Found by** a test of the manual's caveats.

**How it showed.** After Ctrl-C, a table answered with some of its rows and took duplicates, and the command refused to run again.

**Cause.** Tables were loaded under their own names. A lost connection counted as one table's fault, so the rest was put in service without it.

**Fix.** `import/src/stage.rs` loads under other names, and one transaction renames the tables and adds all definitions. Enums and sequences cannot be renamed, so staged tables hold them.
Trouble on either side ends the whole import, which drops what it made. Imports take turns by an advisory lock, and each first drops what a killed one left.

**Test.** `an_interrupted_import_shows_nothing_and_can_be_run_again` cuts the source, sends `SIGINT`, and kills the command in its last transaction. It fails on the build before.

**Cost.** Into three nodes of one release build, on three busy cores: 100 small tables with keys and views took 22 and 24 s, against 35 and 40 s before. Two tables of 400,000 rows took 26 s, against 36 and 37 s.
The new command was a debug build. A foreign key to an earlier import's table holds up that table's writes until the commit.
