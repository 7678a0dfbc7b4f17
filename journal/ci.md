# All tests in twenty minutes

**Problem.** `scripts/test` took 35 to 50 minutes on 32 cores, and failed four times in five. It linted, built, and then ran 58 test programs and five scripts one after
another, so each had its own tail. Within a program, simulations that took every core ran beside tests of real time. Six tests were ignored.

## Where the time went

Each test of `8c35c5ac` was first run as a process of its own on pinned cores, on the usual build (`opt-level = 1`). Compilers at idle priority filled the rest of the machine,
so the wall times are high. *Booked* is a test's wall time times its cores.

| tests | number | wall, s | CPU, s | booked, s | booked in the new schedule, s |
| --- | --- | --- | --- | --- | --- |
| faults | 83 | 3,368 | 2,410 | 10,727 | 7,261 |
| real processes, with the benchmarks | 537 | 5,268 | 2,250 | 15,533 | 11,675 |
| the simulator | 566 | 1,492 | 1,406 | 2,400 | 2,171 |
| the rest | 1,195 | about 2,100 | about 1,300 | about 2,100 | 1,877 |

The CPU of all tests is four minutes of 32 cores. The rest is cores that are booked and idle: a fault run on three nodes used half a core, and had booked seven.
So the limit that matters is the booked time, 12 minutes, and the build's CPU, about 6.

## What was chosen

- **Nextest, with a wrapper.** It has weights, priorities and timeouts, so our own code is one script that books cores and makes namespaces (`scripts/isolate`).
  The scripts of drivers, the browser and the known issues are one test each (`testkit/tests/suites.rs`). Together they take three minutes on three cores.
- **Cores are exclusive.** Filling idle cores with simulations at idle priority would approach the four minutes. The first run was such a mix by accident, and 11 of 83 fault runs failed in it.
- **Two cores at least,** unless time is simulated. One core would save two minutes, but threads could no longer race, and one test of the workers returns early on a single core.
- **One build, at `opt-level = 2` with assertions.** It overrides only this project's crates, so RocksDB and the other dependencies are shared with a plain `cargo test`.
  Lints have a directory of their own, where RocksDB is not compiled, and run during the build with the installs.
- **A node's start is boxed.** An `async fn` is compiled in the crate that awaits it. `tributary-node`'s library was 67 KB, and each of eleven test programs compiled the whole node again:
  235 s of CPU for the dashboard's few tests, of 141 minutes in all. The gain was not measured alone.

## Tests that changed

| test | change | what it gives up |
| --- | --- | --- |
| every fault run | One that is short of calls when its time is up begins more faults, for up to 30 s. No limit changed. Nine of the 11 failures above had kept every promise, with 136 to 191 of the 200 writes that a verdict needs. | A fixed time was a floor on throughput, of about 20 such writes a second. That is now about 5. `scripts/test` names each run that needed overtime. |
| `migrations_upstream`, `kept_results_and_migrations` | The `ALTER`'s `lock_timeout` grows from 200 ms to 2 s. The check's three slow readers keep their tables for a second on three cores, so the lock was won in about one attempt of a hundred, and 200 attempts were not always enough. | A lock of ours that lasted between 0.2 and 2 s would no longer show here. `follow/copying.rs` judges that. |
| the six recoveries | They are no longer ignored. `catches_histories_that_merge` missed its bug once, on the usual build and the overloaded machine. The cause was [found later](luck.md). | |
| `faults.rs` | It takes `TEST_SERVER`, and no longer builds the server a second time for a feature that it had already. | |

## Runs

| commit | machine | built after | ended after | failures |
| --- | --- | --- | --- | --- |
| `9c1a002f` | a fresh clone, beside compilers at a load of 100 to 160 | 8:03 | 23:28 | 3 of 2,479: two real faults of new code, and the lock above |
| `0a369652` | a fresh clone, on a quiet machine | 6:52 | 18:49 | none of 2,513 |

Both had Debian's packages and the registries' downloads at hand, which take about another minute. In both, two runs with planted bugs that slow the server needed overtime:
`catches_blocked_hits` and `catches_stale_caches`.

## Two minutes more

CI then grew to 1,175 s: 475 of build, and the rest tests. One run's record of 2,700 tests showed 747 s of all 32 cores booked, in 798. Its times were replayed through a model of the scheduler, which gave 816 for that run.

| change | gain | how that is known |
| --- | --- | --- |
| Nextest lets no test pass one that waits for cores. Runs of eight cores stood among those of six, a test of 72 s started 76 s before the end, and the doctests kept two cores from a fifth benchmark. They are now in order of width and length. | 60 s | the model: 816 to 752 |
| `cluster up` took 1.8 s for one node and 0.7 for three. A lone node waits 1.5 s for a cluster that may have lost it, which none has in a new directory. | about 35 s | some 380 tests of two cores |
| A test's first PostgreSQL is a copy. | about 15 s | 0.08 s, against 0.71 for `initdb` |
| `Session::execute` is boxed where it is defined. | about 20 s | ten programs compiled it, at 50 s of CPU or more each. It was not timed alone. |
| The doctests no longer compile the fuzzer, which has none. | about 10 s | They took 196 s of two cores, and that compiler 180 s of CPU. |
| Fault runs have [no overtime](changed-tests.md#the-last-changes). | 5 s | two runs, 25 s each |

In the next run, which shared its machine, the tests in front of a PostgreSQL booked 3,063 seconds of a core where they had booked 4,461.

| not done | why |
| --- | --- |
| Two idle tests on one pair of cores, for 110 s | Of 502 such tests on a machine with a load of 100, two failed by races of their own. |
| A lane of long tests for the two cores that runs of three leave | In the model it gained nothing. |
| Leaving `bindgen`, `syn` and the macros unoptimised, for perhaps 25 s | It was seen too late. RocksDB waits for `bindgen`, which took 88 s of a build of 850 on a busy machine, 77 of them to optimise it. |
| Compiling RocksDB beside the crates that wait for it, for perhaps 80 s | Cargo cannot. It takes a second target directory, and a linker that waits. `target/cargo-timings` has each build's chart. |

## Wrong guesses

- That optimising would shorten the simulations. 300 seeds took 225 s of CPU against 250, and the isolation tests no less than before. It is kept for the servers' margins, and costs about three minutes of build.
- That test programs would compile much faster at `opt-level = 1`, beside optimised libraries. The dashboard's took 217 s against 235.
- That `--tests --test suites` adds a target with `test = false`. Cargo drops the name, so the first run above left out seven suites without a word. They have a feature now.
- One test of 200 s, a conversion that is killed at each sync, was not marked as long. It ran last and alone, for over two minutes.

## Next

- The benchmarks' tests book six cores and use one and a half. Four would save 45 s, if their generators still keep up.
- A fault run spends 2.5 s between faults, and 3 s loading. Neither waits for a state yet.
- A seed of the simulator with very low limits on writes can get `54000` from `CREATE CACHE`, which its client does not expect. It was seen once, with seed 5500000002.
- `mirrors::every_kind_of_change_shows_at_once` took 7 s of CPU on `8c35c5ac`, and 59 s on `9c1a002f`. The cause was not looked for.
