# The simulator's observer panicked under `--accept-data-loss`

**How it showed.** In 4 of 2,100 seeds that were given the flag, which no seed draws by itself.

**Cause.** The observer's own assumption, and no bug of the server. Each time the sequencer had been rebuilt. Without the flag that renews only indexes. With it, it renews every source, and the observer went on asking for its own by their old ids.

**Fix.** Under the flag it looks them up again, as it does after a truncation (`sim/src/observer.rs`).

**Test.** None in the suite, since no seed there has the flag. Those four pass when they are given it.
