# Resident keys were refused beside other keys' misses

**How it showed.** Three hot, costly results were written to 40 times a second. Beside a flood of cold keys their readers waited half a second,
and one in ten got "a node is overloaded".

**Cause.** Such a result is parked at each write. Its job went last as misses do, and then ran on a thread of low priority, which the flood starved.
Its reader gave up and became a miss, and one that seemed cold, since reads of a parked result were not counted.

**Fix.** A reader who has found its key resident, here or at its owner, is *owed* an answer (`view/src/serve/filler.rs`). If the key must be filled all the same,
that has a turnstile and places of its own, waits as long as it takes, and asks other nodes as maintenance does (`shard/src/service/admission.rs`).
A job that a reader wants has lanes of its own, and stays at full priority while misses are queueing (`view/src/maintain/schedule.rs`). Its reads count.

**Test.** `crates/sim/tests/sim/herds.rs`, `a_resident_key_is_not_refused_while_misses_are`.

**Cost.** While costly results are catching up beside a flood, fewer misses are answered, and other hits wait some milliseconds longer.
An owner that cannot give a resident result in time now answers with a refusal, where it gave nothing. An older node would pass that on to its client.
A write still parks the results that it touches (`tests/known/k21_*`).
