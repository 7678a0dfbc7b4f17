# ke19: two changes cancelled in a stamp

**Found by** an outside review of kept results.

**How it showed.** Two policies were tightened, and the hidden rows were served for good.

**Cause.** Stamps were sums of `xmin`, and 100 + 102 is also 101 + 101.

**Fix.** Each `xmin` is hashed first. The row's identity is not needed: a change brings a new `xmin`, or takes a row away.

**Test.** `a_migration_is_seen_whose_id_is_the_mean_of_those_that_it_replaces`, which fails on the build before.

**Cost.** A hash in place of a cast, unmeasured.
