# Plans compiled to programs

**The problem.** Most misses are computed once and never kept. They ran an [interpreter](flat-fills.md), and a feed's fill took 128 µs where a bare
server takes 15.5. Of that, 50 µs were operators that read nothing. They built an environment of decoded values for each instance, copied every cell
through every operator, decoded keys to encode them again, and sorted rows that a window had already put in order. Feeds were 69% of the time in fills.

A spike that was one hand-written loop took 54 µs, and gave 1.17 times the reads at saturation, or 1.39 with tiny memory. But it fitted only 2 of the
other applications' 42 caches. It had integer keys only, needed whole mirrors, read past the ends of fields, and checked no checksum.

## The options

| | for | against |
| --- | --- | --- |
| Widen the spike, shape by shape, and keep the interpreter for the rest | The quickest code for each shape. | Two engines without state, beside the circuits. The aim was 33 of 42, so nine caches and every unusual query would gain nothing. |
| Pin every mirror for a whole fill, and borrow all rows | No copy at all. | A fill would hold several read locks, each with a writer waiting, which can deadlock. It could not wait for a remote key. |
| Give up at a missing key, fetch it, and run again from the start | No state to keep while waiting. | A fill of n levels would run n times, and its meter would count all of them. |
| **Steps over columns and indexes, for every operator** | One engine. Every plan compiles, and the interpreter is gone. | It is a little slower than the spike, and each step has a fixed cost. |

The last three rows were reasoned, and only the last was built.

## How it works

- **A register is a column or an index.** A join, a filter or a sort makes only indexes. The compiler notes each column as lying behind those, and emits a gather
  where one is first used. So picking columns costs nothing, and no analysis of liveness was needed.
- **A mirror is locked for one step.** Its keys are merged with a heap where they lie, and only the entries that rank are copied: 50 for a feed, where the old haul
  copied some 200 and threw most away. Checksums are checked afterwards, over just what was read. A slice lends the keys that it has, where it used to lend all or none.
- **A window's order is proved at compile time.** If the ranking starts with all of its source's keys, rows sort by their entry's position and no key is decoded.
  If no step can drop an entry either, the window takes exactly the limit. The planner completes every order, so this is the usual case.
- **A ranking runs for all of its instances at once,** each with its own window, and tries again only for those that fell short. The interpreter took them one at a time,
  so such plans had to build a circuit just to batch their lookups.
- **It stops at the step that lacks keys,** looks those up together, and goes on. All its state is in registers, so that needs no recursion and no boxed future for each operator.
- **It notes every key that it asks for.** Its rows depend on nothing else, so they were the same since the last frame that named one of those. A read is
  [held](held-reads.md) only if that epoch has not settled. Before, every miss claimed to have just changed.

There is no `unsafe` in it. All 42 caches compile, as every plan does.

## How it is checked

- Each of the dataflow tests' queries is run as a program and as a circuit, after every random write, and they must agree byte for byte and in their errors. The model lends
  as a mirror does, with runs that end early or are damaged, and as a replica does, and leaves the rest to lookups.
- `programs_agree_with_postgres` runs all five of the query tester's generators on nodes with no memory for results.
- `a_pool_does_not_go_back_between_fills` catches the planted `fill-hides-change`, and `a_fill_of_what_has_not_changed_is_not_held` holds the other side.
