# Replicas on unlike processors computed different floats

**How it showed.** With one node on a processor without FMA, `SET hot = ln(votes) + exp(-age / 45000)` left some rows different
there in the last bit. That replica then judged a later transaction's guard otherwise, and skipped an acknowledged write.

**Cause.** `exp`, `ln`, `log` and `power` were the system's, whose last bit depends on the processor and the release. The bits of a
NaN that arithmetic makes also differ between x86 and ARM.

**Fix.** `value/src/function/elementary.rs` works them out from the four exact operations, to some 70 bits, and rounds once. In
80,000 trials it always gave the nearest float. The crate `libm` alone would be portable, but gives 2.7182818284590455 for `exp(1)`. A NaN
that arithmetic gives has no payload, and the sign that x86 would give it. The rest of applying was read for other such inputs, and has none: time zones are
built in, allowances count steps and not time or sizes in memory, and no hash table there is iterated.

**Test.** `crates/value/tests/properties.rs`: `floats_do_not_depend_on_the_machine`, `the_bits_of_a_nan_do_not_depend_on_the_machine` and `floats_are_as_near_as_the_systems`.

**Cost.** A call is priced at 400 steps, or 800 for a power, and was 8. Results differ in the last bit from the GNU C library's for 5% of `log`s
and under 0.1% of the others. These are new kinds of call, since [what an older version stored](an-upgrade-changed-stored-floats.md) has to keep its bits.
