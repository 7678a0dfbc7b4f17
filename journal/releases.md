# Where PostgreSQL 13 to 18 differ from a cache

A cache may answer only as the server behind it would. Tributary computes as 15 does, so each other release needs a list of what it does otherwise.

## The design

`needs_of_query` binds a query once more, and notes each call, cast, literal and piece of syntax that some release treats otherwise (`sql/src/needs/`). Each such *feature*
names the releases that agree with us, and admission checks that the followed release has them all. A release that was not surveyed has none, and so gets only what has never changed.
Both a cache's definition and each query that matches it are checked, since two spellings can bind to one shape.

The release is stored with the fingerprint, which begins with the server's start time. An upgrade restarts the server, so no session is served until the follower has read the new release and judged every cache again.

| option | why not, or why |
| --- | --- |
| Compute as each release does | The release would have to reach every stored expression and every replica, for functions that are nearly all rare. Relaying is always right. |
| Look for functions in the bound query, as `exact.rs` does for collations | Constants are folded by then: `2.0 ^ 3` and `'1.55 years'` leave no trace. Nor does syntax. |
| Take notes in every binding | It would slow bulk writes on our own tables. The second binding is made once for each text and catalog, and only if a cache matches. |
| Relay a whole function if any value differs | `timestamp + interval` differs in the year 294276. Such values are refused instead (`value/src/accidents.rs`), and an error always goes to PostgreSQL. |

## The survey

`sql/tests/releases/` gives the same SQL to the binder and to a server, and compares types, text and binary output. It calls every operator, function and aggregate with every list of
types that resolves, casts every value to every type, reads texts that are put together from pieces, sends damaged binary parameters, repeats the calls of `timestamptz` in two time zones, and describes some 90 statements.
It fails if we answer otherwise than the server, unless the query needs a feature that this release lacks. A function with no entry is relayed, and fails a test in `needs/calls.rs`.

```sh
PATH=/usr/lib/postgresql/18/bin:$PATH cargo test -p tributary-sql --test releases -- --nocapture
```

To add a release, raise `LAST` in `needs/feature.rs`, run that, read its release notes, and add a feature for each difference.

At the last run against all six, before the time zones were added, about 218,000 cases had an answer here. These many of them differ, under the first feature that accounts for each:

| feature | 13.23 | 14.23 | 15.18 | 16.14 | 17.10 | 18.6 | for instance |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `Extract` | 729 | | | | | | It gives a float, in a column named `date_part`. |
| `FloatLimits` | 185 | | | | | | `1 / 'inf'::float8` is an underflow. |
| `MixedArray` | 1,644 | | | | | | `text[] \|\| varchar` does not resolve. |
| `ClassEscape` | 7,685 | | | | | | `[\D]` and `[\w-]` are errors. |
| `NegativePart` | 774 | | | | | | `split_part(s, ',', -1)` is an error. |
| `KeywordLabel`, `GroupQuantifier` | 7 | | | | | | `SELECT id name` is a syntax error. |
| `IntervalInput` | 4,947 | 4,973 | | | | | `'1.55 years'` is a month shorter, and each field has 32 bits. |
| `CharInput` | 295 | 295 | | | | | `'\101'::"char"` is a backslash. |
| `OuterScale` | 105 | 105 | | | | | `numeric(2, -3)` is an error. |
| `UnnamedBoolean` | 4 | 4 | | | | | The column of `SELECT true` is named `bool`. |
| `UnnamedSubquery`, `NumberSpelling` | 7 | 7 | 7 | | | | `0x10` is `0 AS x10` until 14, and an error in 15. |
| `VerticalTab` | 1 | 1 | 1 | 1 | | | It is no space. |
| `ExtremeBytes` | 50 | 50 | 50 | 50 | 50 | | There is no `min(bytea)`. |
| `NumericPower` | | | | 294 | 294 | 294 | The scale is chosen otherwise, so `0.00123 ^ 12` is not zero. |
| `DecimalOid` | | | | 86 | 86 | 86 | `'011'::oid` is 9. |
| `IntervalQuarter` | | | | | | 6 | That of `'-7 months'` is -3, and not -1. |
| those that no release has | 1,607 | 1,607 | 1,635 | 1,635 | 1,635 | 1,635 | See below. |

Two more differences are of values, and are refused: 17's infinite intervals as binary parameters, and 18's check of the unit of `date_trunc` on an infinite timestamp.
Text and binary output differed nowhere. A stored value that we would print otherwise already takes its column out of use (`follow/src/holding.rs`).

## What it found in all releases

The guess was that 15 would show nothing, since `value/tests/postgres` compares with it. It showed 3,691 differences at the first run, from sharper values.

- **Wrong values, now refused with `0A000`**, on our own tables too: `'1:02 1.5 weeks'`, where PostgreSQL drops the fraction; `'0044-03-15BC-08'`; the difference of timestamps that are 292,000 years apart, which overflows there; rounding such an interval.
- **Texts that we read and PostgreSQL rejects**, now refused: `'2024-02-29T'`, `'1.5h-02'`, `'\x0 377'`, a binary array with bad flags.
- **Calls that only we resolve**, such as `int4[] = int8[]` and `to_char($1, 'YYYY')`. They are relayed. On our own tables they still work, since definitions may hold them.

The refusals begin with the rules of format 9, so older log entries apply as they did.

## Limits

- Only the latest minor version of each release was run, on Linux and x86-64.
- A float's `exp`, `ln` and `power` depend on the server's C library in the last digit. None differed here.
- `avg` of floats near `1e308` is answered where PostgreSQL overflows, and of equal values that print differently, `min` and `max` may show another.
- A cache describes a column as `Describe` of a statement does. For a simple query or a portal, PostgreSQL describes its plan, where `coalesce(v, NULL)` has become `v` and so has a length.
- 13 and 14 cannot print an interval of over 2³¹ hours. A cache that computes one prints it.

**Who tried to break the refused spellings.** Someone else cast 381 dates, times and intervals in `bbb366f`, this build and PostgreSQL 15. They were written as common drivers and ORMs write them, or printed by PostgreSQL in its four interval styles.
Of those that both took before, only a point with no digit after it and a fraction of sixteen nines are now refused.
