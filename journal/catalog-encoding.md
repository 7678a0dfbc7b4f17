# How the catalog is stored

**The problem.** Up to `bbb366f` the catalog was `postcard`, which has no names or tags, so it could gain no field. Fixes hid their state as strings among the texts of `CHECK`s, under the id of a table that
nothing used: a sequence's type and its last restart, the planner's version, four notes on losses and upgrades, the step of a restore, and where a shard key had stood. Others became variants at the end of some enum:
a running `ALTER TABLE` was a `Constraint`, and channel binding was a mode of TLS. A foreign key's actions were read back out of its SQL.

| Option | For | Against |
| --- | --- | --- |
| `postcard`, and a migration for each field | Smallest and fastest | It is what drove state into strings |
| Protocol Buffers | Numbered fields | A second copy of every type down to `Expr`, and conversions both ways |
| JSON | Already a dependency | No NaN, no bytes, and only strings as keys |
| **MessagePack with names** (`rmp-serde`) | The types and derives stay. The migration recodes by name with the same library | Several times the bytes. `Some(None)` is `None` |

Only the last was built; the others are *reasoned*.

**The choice.** Each kind of state has a field. `Catalog` and `Delta` encode themselves as one string of bytes, whatever holds them, so no place that stores one can forget to (`schema/src/tagged.rs`).
A shard's tables and sources, and a backup's definitions, use the same wrapper. The bytes are compressed with zstd, since names repeat. Limits on size are still taken before that (`Catalog::weight`).
The set of provisional columns went, since the running statements say the same.

**What went wrong.** With compression, `CREATE TABLE` among 1,000 tables took 22 ms where it had taken 3. Each node keeps a copy of the catalog in its log, and paces those by the bytes written. They were now so small
that it encoded the whole catalog after nearly every statement. They are now paced by its weight.

**What it costs.** Medians of 100 statements among 1,000 tables of ten columns, with three nodes on three cores. It is one run of each release build on a very busy machine.
The newer build also has other changes, and was guided by the older one's profile. The causes of what is left were not separated.

| | `bbb366f` | with names |
| --- | --- | --- |
| `CREATE TABLE` | 2.9 ms | 5.9 ms |
| `CREATE VIEW` | 2.1 ms | 3.5 ms |
| `ALTER TABLE … ADD` | 4.7 ms | 6.7 ms |
| `ALTER TABLE … RENAME` | 5.8 ms | 6.6 ms |
| `DROP TABLE` | 7.0 ms | 9.8 ms |
| reading `information_schema.columns` | 100 ms | 103 ms |
