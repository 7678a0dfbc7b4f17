# One cache of source keys

## The problems

- A mirror followed the newest frame, and so lacked exactly the hot keys for a read that was an epoch or two behind. With epochs released on a schedule, that is nearly every read.
- An [excerpt](excerpts.md) was kept only of a key that was fetched alone, and ended at its first change. So where a source was too large to mirror, every feed fetched all its authors again.
