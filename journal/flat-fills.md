# A fill that builds no state

## The problem

Most filled results are read once and never kept, yet every fill built each operator's state, and a key that nobody else
wanted still set up a flight to share. In a profile of one of 40 servers, with mirrors in place, fills were 15% of the CPU.

## The options

- **Make the operators cheaper.** Their cost was spread over some thirty pieces of half a percent each.
- **Fill flat first, and again with state if the result is admitted.** Exact, but a kept key pays twice, and a sixth of
  all misses were being offered. Not built.
- **Guess before the fill.** The policy knows the key's recent reads, and what its cache's results usually cost and weigh.
  A key that would not be admitted even at half the usual size gets a flat fill. A wrong guess costs one more miss. **Kept.**

A flat fill (`view/src/dataflow/flat.rs`) handles chains of lookups, filters and projections. Its rows are lists of offsets
into one buffer. It shares the code that reads windows with the operators, and the operators' randomised test checks that
both give the same bytes. Plans with aggregates or nested rankings are filled as before.

A feed also took up to three rounds of lookups for its authors' posts, each four times as long as the last. Once the first
round has shown how far down the ranking reaches, the second now takes all that is left.
