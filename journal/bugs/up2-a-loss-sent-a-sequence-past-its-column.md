# up2: an accepted loss sent a sequence past its `integer` column

**Who found it.** An outside test of the operator's tools.

**How it showed.** After `--accept-data-loss`, a sequence with `INCREMENT BY 50` gave 13 billion, and every insert got `22003`.

**Cause.** The skip was an eighth of 2³¹ *numbers*, whatever the sequence's start and increment.

**Fix.** It is an eighth of the numbers that still fit an `integer`, and at least 65,536. A sequence that is past those skips 270 million or more.

**Test.** `numbers_that_fitted_an_integer_still_do_after_an_accepted_loss`, in the simulator's `flags.rs`.

**Cost.** That sequence now skips 5 million numbers, so it repeats some if the lost disks alone knew of more. One that is within 65,536 numbers of the end of `integer`, or has drawn eight ninths of them, still passes it.
