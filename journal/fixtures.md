# Directories that other builds wrote

**Problem.** Working types were the disk format, and no test opened a directory that another build had written. Upgrades had been tried by hand, with both binaries at hand.

**Options.** CI could build the old commits, which takes ten minutes and a history that a tarball lacks. Or it could write old formats with today's code, which proves only that the code agrees
with itself. The directories are checked in instead: ten of them, 4.8 MB in all (`tests/fixtures/`).

**The answers are the old release's own.** The recorder starts it again on the same disks and keeps what it says. So the fixtures hold that `cad0be8` stored `1e+23` where `bbb366f`
stores `9.999999999999999e+22`, and accepted two dates that are now refused. Those statements are only in the tail of the log, so a build that replays them by its own rules fails.

**A kill has to leave something.** The recorder tries again unless no file of the store has changed since the last statements began, and some write across shards is in a log but in no table after the restart.
With eight writers the first try was always enough.

**Following needs its PostgreSQL.** Another server has another identity and no slot, so the cluster would just copy again. With no template databases and log segments of 1 MB, its directory packs to 1 MB.
That ties those four fixtures to PostgreSQL 15, which the other tests already take as their oracle.

**What went wrong.** Building both releases in one target directory failed at the link: each has its own profile, and cargo does not know that the dependencies were compiled with the other one.
`cad0be8` was built with `bbb366f`'s profile, which changes only its speed.
