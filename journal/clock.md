# Caches that read the clock

**The problem.** No cache could call `now()`, and a time passed as a parameter made each read a new key. "Top this hour" then took 1.6 s a miss,
since it read posts by score until enough were recent. `ff84a342` is the last commit like that.

| Option | Why, or why not |
| --- | --- |
| A time to live, or rounding the clock | Not exact: an expired session stays alive. It is kept as `clock_tick`, for scores that decay. |
| Keep an answer until the next row crosses its bound | It suits any query, but a count over a busy hour is filled again for each row that leaves. |
| Feed time to the operators as changes | A result then has one time, but transactions and apps each have their own. Unread results would cost work as time passes. |
| Hold a span around the bound, and finish the rows at each read | **Chosen.** The span is an ordinary key, so fills, upkeep, eviction and forwarding know nothing of time. |

Only the last was built, so the others have no figures.

The span lies around the bound's value, not the clock's, so a month ago may run backwards and nothing minds. The plan with the bound in its key stays beside the new one.
It serves cursors and midnights, which repeat, and whose hits would only get slower. A ranking of a period competes in two orders, as [joins do](pushdown.md).

## Figures

Milliseconds, from one client: a hit, a miss after an eviction, and PostgreSQL 15 with indexes. Posts span 30 days. One node had four shards, and the build had no profile.
Each is one run on a machine with a load of 90, where long fills give way to everything else, so the misses vary by ten times.

| | 10,000 posts | a million |
| --- | --- | --- |
| one row, unless expired | 0.037, 0.4, 0.049 | 0.019, 0.4, 0.032 |
| top 25, without the clock | 0.061, 0.7, 0.088 | 0.020, 0.8, 0.069 |
| top this hour | 0.076, 0.7, 0.10 | 0.030, 14, 0.73 |
| top this week | 0.073, 81, 0.14 | 0.022, 37, 0.045 |
| newest that are published | 0.068, 0.7, 0.072 | 0.021, 0.8, 0.049 |
| count of an hour | 0.063, 0.9, 0.078 | 0.072, 2.7, 0.17 |
| count of a week | 0.21, 8, 0.53 | 0.34, 3,600, 24 |
| boards by a day's count | 0.26, 1.9, 0.35 | 0.12, 230, 14 |
| hot in three days, with a tick | 0.037, 8, 1.1 | 0.015, 470, 60 |

An insert took 4 to 13 ms with any one of these caches and 5 to 8 with none, against PostgreSQL's 4: the disk's noise hid the difference. The read after it took 0.2 to 0.35.

**The aim of 2 ms a miss is met for a quiet hour, and missed for one of 1,400 posts**, whose first miss took 4.7 ms.

## Wrong guesses

- **Trying the period first.** A week was read in part up to three times, from every shard, before the window by score had grown enough. The window now goes first, and tries
  again at once if it nearly did. The table is from before that, and the gain was not timed.
- **That a total's new keys are rare enough not to matter.** Each reads its whole period, and a busy one took three such fills to find its width.
  Totals for aligned stretches of time, shared between spans, would end that. They were not built.
- **Ignoring the survey of releases.** In front of a PostgreSQL, `now` counted as a function that had never been compared, so such caches were accepted and never used.

The query tester found no difference in 4,600 queries that read the clock, or in 2,400 of any shape over tables of timestamps.
