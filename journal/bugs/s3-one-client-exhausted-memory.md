# Fifteen kinds of statement took all of a node's memory

**How it showed.** One connection, mostly of a read-only role, made a node allocate until it was killed: in the parser, the binder, the
planner, an evaluation's side tables, the cache of statements, a script's output and `COPY`.

**Cause.** Each limit counted what its author had thought of. Nothing counted the rest.

**Fix.** The allocator counts what each thread holds (`value/src/heap.rs`). What that grows by while a statement is bound, planned or
evaluated is on the statement's account, which may hold 1 GiB. Growth brings the meter's next look forward. Binding and planning
are stopped at [checkpoints](s10-planning-ignored-timeout.md). A prepared statement weighs what was measured.

What cannot be stopped halfway is checked before it starts. The parser, which is C, copies the source of `SET (a, b) = …` for each
column, so that is worked out from the tokens (`sql/src/parse/room.rs`). A range's bound is cut to 1 KiB, a filter is weighed before it is sent, and
so are a `COPY`'s nulls. A `RETURNING` that adds much is evaluated before the commit. A script's output needs room between statements,
`set_config` meets its limits at once, the tape counts bytes, and `COPY` parses 8 MiB at a time.

**Test.** `crates/tributary/tests/process/memory.rs`: `memory_that_only_the_allocator_sees_is_counted_in_binding_planning_and_evaluating` and
`what_is_small_in_memory_and_huge_once_it_is_written_out_is_refused`. `sql/src/parse/room.rs` has one for the parser.

**Cost.** An addition and a comparison for each allocation, not measured. A query or write of over 32 KiB drops its syntax tree once it is
bound, and is parsed again if the catalog changes. The simulator has no counting allocator, so only real processes test these limits.
