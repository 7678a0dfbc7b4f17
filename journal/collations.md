# Sorting text as people do

**The problem.** Nearly every PostgreSQL database is `en_US`, and a query such as `ORDER BY n DESC, tag` got no cache in front of one. On own tables, `COLLATE "en-US-x-icu"` was refused.

## In front of a PostgreSQL

The order has to be the server's, whose library and version are unknown. The two common ones disagree even on ASCII: glibc 2.36 ignores punctuation at first, and ICU does not.

| option | for | against |
| --- | --- | --- |
| Sort with our own ICU | Every script | Wrong for glibc, which most servers use, and for another version of ICU |
| Answer only if no text decides the order | Right for any collation | A tag cloud nearly always has ties. |
| A fixed model for letters and digits, and relay if a row has another character | No new function | One underscore or accent among 50 rows relays the read. A model with punctuation as letters missed 6% of random pairs under glibc. |
| **Have the server sort the alphabet, and relay only where that leaves two rows' order open** | Any library. Accents and punctuation are fine. | English only, and Latin letters only |

Only the last was built.

- The survey sorts 286 characters, each followed by `mb`. Two neighbours are one letter if what follows them decides, and those that equal the empty text are ignored. That takes 3.5 ms.
  A letter that is no form of an ASCII one is left out, since it may be two, as `ß` is. Other languages are left out because they may take two letters as one, which no such probe would find.
- **A key stops at the first unknown character,** and is then *open*. It comes just before all the keys that it starts, in either direction. So only neighbours need to be compared, and a name in Cyrillic spoils only its own tie.
- **The check is a query:** `lead()` over the first `OFFSET + LIMIT + 1` rows, and a filter that fails. It needed no operator of its own, and the relay already passes on whatever a cache fails at.
- The key cannot fail, so a source can be kept in its order, and a miss still reads only a window.
- No such cache is made unasked. Where ties are between texts of another script every read would be relayed, and a kept result does better.

**Checked** outside the suite against PostgreSQL 15, with ICU's `en-US` and glibc 2.36's `en_US.UTF-8`: of 3.35 million random pairs for each, with control characters, combining marks and other scripts, none was ordered against the server.
The suite has only ICU (`follow/letters.rs`), since a machine may lack the locale. musl, macOS, Windows and glibc before 2.28 were not tried.

**What it lacks.** A sliding `now()` cannot pass the check's window, so such a query needs a `clock_tick`. Joined columns are looked up for every row of the window, and not patched.
A `LIMIT` that falls between two rows with the same text is relayed, though that is seldom needed.

## On own tables

`icu_collator` makes the sort key, and the text's bytes follow it, as in a deterministic collation. Sources store these keys, so the library's version is exact, and a test pins a hash of keys in twelve locales.
A newer library has to be a new variant of the function, with the old one kept. The other choice was to keep such keys out of sources, but then a page of 50 names would read the whole table.

A value carries no collation, so one is taken only where it is written on a key of a query's `ORDER BY`, or on a side of an inequality. It agreed with PostgreSQL 15's ICU in nine locales.

### The case of letters

The database's own `lower` has to stay ASCII: stored indexes and claims hold its results, and PostgreSQL's `C` locale does the same. So, as there, the statement names a collation.

| option | for | against |
| --- | --- | --- |
| Rust's `to_lowercase` | No library | Its tables change with the compiler, and sources store what it gives. It knows no Turkish. |
| Carry a collation with each value in the binder | Columns could have one | Each place that builds a value or orders one must pass it on, and one that forgot would sort wrongly without a word. |
| **`icu_casemap`, with the collation taken only where it is used up or no longer matters** | What is not listed is refused | No `max(lower(…))`, and none in a subquery's result |

Only the last was built. The trap is that the collation passes through the function: `ORDER BY 1` of `lower(name COLLATE …)` sorts by ICU in PostgreSQL. The bound call names its locale, so that case is seen and handled.
`ILIKE` is bound as `LIKE` of both sides in lower case, which is what PostgreSQL does for UTF-8. A cache of a prefix therefore reads a range.
`fuzz/alike/cases.sql` compares it with PostgreSQL 15, in Turkish, Lithuanian and Greek too. The library's tables are newer than an old server's, so in front of one all of this is relayed.

## Next

1. A collation on a column or an index, and in a window's or an aggregate's `ORDER BY`. The binder would have to carry it with each value.
2. `initcap` and regular expressions beyond ASCII.
3. Full-text search was not begun. It needs a source with several entries for one row, which no shard can derive today, and PostgreSQL's parser of words, which tells hosts, paths, numbers and hyphenated words apart. A stemmer alone would give other matches than PostgreSQL's.
