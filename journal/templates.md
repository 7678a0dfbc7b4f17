# Dates in other styles, and templates

**Problem.** Outside test suites and a first `COPY` of a spreadsheet's file most often met `0A000` for `3/5/2024`, `to_timestamp` with a template, and `to_char` of a number.

## Options

| option | |
| --- | --- |
| A date library's parser | None has PostgreSQL's rules for ambiguous texts or its templates, and an answer that differs is worse than a refusal. |
| All that PostgreSQL takes | Much of that is accident: signs between digits, fields that overlap, a year after the time. It also varies by release. |
| **The regular forms, and refuse the rest** | A date in another style is rewritten year first, and then read as before. Templates share one splitter. |

Random templates and texts are compared with PostgreSQL (`value/tests/postgres/templates.rs`), and the [survey](releases.md) has them too. It found no difference in 13 to 18.
In front of a PostgreSQL, a number's template with `D`, `G`, `L` or `S` is relayed, since the locale decides.

## What the comparison caught

- `MSTMS` has the prefix `TM` in it. A template was refused only on reaching such a piece, so an earlier field could first fail with another error. Now all of it is checked before any text is read.
- `TH` after `TZH` or `TZM` is a suffix that PostgreSQL accepts and then does not skip.

## A log entry must keep its verdict

`UPDATE t SET d = s::date` failed on `3/5/2024`, and a replica that applies that entry after an upgrade must fail too. So these are rules 10, and earlier entries refuse what they refused.
That parted the rules from the encoding, which is still that of format 9. The test of stored types now allows only new last variants on top of the released encoding.

## Not done

`NaN` and the infinities as a `numeric` need a place in keys, rows and running sums. `DateStyle` is still only `MDY`. There is no `to_number`.
