# A cache that never fitted was slower than none

**What was wrong.** `DISTINCT ON`, `min`, `max` and a ranking without a window held every input row. The newest post of each of 50 boards, from 300,000 posts, was too large to keep.
So each read built all that state and threw it away, while `SHOW CACHES` said `ready`. Only its count of hits, 0, showed it.

**The fix.** Each now holds the square root of its rows in reserve, and at least 32. It reads its input again once those have left. A fixed reserve was the
other choice, but a queue that loses its first rows would then read a large table every few writes. That query now hits.

A key that is still too large to keep is filled without state, and its cache says `oversized`, and why. `sim/tests/sim/leaders.rs` tests both.

**What is left.** A fill still holds all its input at once. With a million posts, `max` for each board stayed resident in 1.9 MB, but `DISTINCT ON` and a ranking by `ln`
were too large to fill. They are read uncached, in 3 to 5 s either way, but the read that finds that out took up to 15 s. A join beneath any of these keeps its own rows,
unless the two sides can be stored together.
