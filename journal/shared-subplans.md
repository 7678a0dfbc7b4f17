# Keys that show the same subquery

**Problem.** Each result owns its circuit. So 400 users' pages that each showed their organization's greatest amount each read its 5,000 rows, and
held them: 543 MiB at `ff84a342`, for answers of twenty bytes.

**Choice.** A join's right side that is a ranking or an aggregate can be *shared* (`view/src/dataflow/shared.rs`). Its state is in a table of the node,
under the values that it reads of its environment. A result keeps only its rows and its source keys.

| option | why not, or why |
| --- | --- |
| A node of the graph that the maintainer steps, with results as its readers. This was the plan. | *Reasoned.* Parked results and late fills need its rows at earlier epochs, so it needs a log of its own, pins and a cascade on eviction. |
| Have the planner store the subquery on the shards | It does wherever it can. This expression may fail, so no shard can keep it. |
| **Each result still hears of every change, and the first to take one steps the instance** | The maintainer does not change. An instance may go at any time, since a result can open it again. |

The price is that a change still visits each reader, if only to compare rows.

An instance is shared only once a second key has opened it. Otherwise a heavy result would look light to the policy, and its state would outlast it.

**Wrong guesses.** At first only a heavy *state* was shared. Meanwhile rankings had learned to keep only a reserve of rows, which by itself brought the example
to 1.0 MiB, and so nothing was shared though every miss still read 5,000 rows. Much work to open now counts too. A subplan was first named by every parameter
that it reads, including those that its own joins add. The simulator and the query tester both failed on that at once.

**What it gains by itself** (`crates/sim/tests/sim/subplans.rs`, 200 keys over 3,000 rows): from the third key on, a miss makes one lookup and reads none of those rows.
Each further key takes under 800 bytes, also with a `count(DISTINCT)`. It was not timed.

**What is left.** Flat and direct fills do not borrow an instance. Two caches do not share one, nor do two nodes. The history check's results are too small to reach this.
