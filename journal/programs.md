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
| **Steps over columns and indexes, for every operator** | One engine. Every plan compiles, and the interpreter is gone. | Each step has a fixed cost, and the rows that rank are copied once. |

The first three were rejected by reasoning, and only the last was built.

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

## What it gained

Each pair is the commit before and then programs, run in turn, with no profile and no link-time optimisation. **The machine was very busy,** and one build's rate varied
by 1.9 times between runs. The first three rows are three nodes of one core at scale 0.005, saturated for 6 to 8 s by one core of a generator that checks no answers.

| | before | with programs | times |
| --- | --- | --- | --- |
| a tenth of the results in memory, thousands of reads a second | 75, 77, 101 | 82, 68, 101 | 1.10, 0.88, 1.00: **no clear gain** |
| 0.7 MiB for each node | 40, 54, 54, 74 | 45, 74, 69, 89 | 1.13, 1.36, 1.28, 1.20 |
| Zipf 0.8 | 53, 54, 39, 70 | 46, 52, 46, 80 | 0.86, 0.98, 1.17, 1.15: **no clear gain** |
| [one of forty](one-of-forty.md), saturated: µs for a read, one run | 43.4 | 40.7 | 1.07 |
| the same beside stalls: a count's p50 in ms, and direct fills for 100 reads | 6.2; 37 | 0.95; 23 | |
| `docket` at scale 0.3 with 6 MiB: pages a second, one run | 8,951 | 9,121 | 1.02 |

So with tiny memory it gains about 1.25 times, where the spike gained 1.39, and with the usual memory the spike's 1.17 was not shown. The clearest gain is from saying when an answer changed.
The other two applications were not timed. At Zipf 0.8 three of the four runs refused 0.3 to 0.5% of reads for overload, where the commit before refused almost none.
The likely cause is that held misses used to throttle the clients, but that was not traced.

**What stands in the way.** In a profile of the rig's node near its peak, programs were 3% of the samples, mirrors 4% and rendering 3%, and all the rest of this crate 5%.
The kernel was 36%, futures and other generic code 22%, the workers' loop 6% and the gateway 5%. Some of the generic code is this crate's. So pages can win about a tenth there, and no more.

## Reads that go back: measured, and not yet in

On the rig over a third of reads are held, and many of those go back to an earlier epoch. A patch had two changes for that and for remote keys, which [have since been built](source-keys.md).

1. **A lookup that never calls.** A node without the replica took the slow way whenever its mirror or excerpt was an epoch off, although the frames had the changes.
2. **Excerpts take the changes that ride in frames,** until 16 have gone unread, instead of ending at the first.

A third is one line, and not in the patch: `make_room` forgets superseded versions once they take a quarter of the budget, and not a 64th. These are single runs of one build, each with one more switch on.

| one of forty | µs for a read, saturated | fills by the slow way for 100 reads: beside stalls, saturated | p50 of comments, of the front page, ms | hits, saturated |
| --- | --- | --- | --- | --- |
| as it is | 40.6 | 36, 23 | 2.3, 3.5 | 66% |
| with 1 | 40.8 | 21, 12 | 1.05, 4.0 | 64% |
| and 2 | 37.9 | 21, 11 | 0.64, 3.7 | 65% |
| and old versions kept | 36.4 | 13, 7 | 0.72, **0.12** | 62% |

Calls to peers hardly fell, from 10.3% of reads to 9.6%. A run is short and the rig's data small, so most of its fetches are of keys that it has never had.

**A wrong guess.** An excerpt was first cut back to the length that had been asked for, after each insert. With its latest row undone it was then too short, so a read that went back called after all.
The table was measured so. The patch lets it grow by a quarter, but **that last edit has not been run.** Its story, `a_snapshot_is_filled_on_the_spot_…`, failed before it, and the patch's other stories passed.

## Next

The first four have since been done: see [pages](pages.md).

1. Finish that patch, and keep old versions by evicting instead. Check the latter against a post that reaches many feeds, which is why they are forgotten early.
2. Find what still takes the slow way when it goes back: 13 fills for 100 reads, of which about 10 fetch a cold key.
3. Pages. A program's `Reads` are a page's marks, with its body's first. A decoration's distinct keys and its index of kinds are the slots. The writer in `render.rs` has yet to note their offsets.
4. A fetch still goes through flights, admission and a `Page` before its reply. A program can already wait in the middle, so that can be one call and no more.
5. A step pulls all the changes of each key that it reads, even for a window of 50. It could ask only as far as the window's last place.
