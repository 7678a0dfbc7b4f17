# An edited token moved `now()`

**What was wrong.** A token carries its session's time, and a node accepted one of up to five minutes ahead. Applications keep tokens in cookies, so a visitor could move `now()` for
everybody on a pooled connection: sessions expired early, and embargoed rows showed. No release had this.

**How we knew.** An outside check raised the digits after the token's dot, and `now()` was then 280 s ahead.

**The fix.** A token's time counts only if it is at most half a second ahead of the node's clock. So an edited one can still move `now()` by that much, and clocks that differ by more can let it go back between nodes, as in `bbb366f`.

**What would not do.** Signing the time needs a secret that all nodes share, and a cluster without certificates has none. Asking the node that made the token would make `SET` wait.

**Test.** `a_client_never_goes_back_although_clocks_differ_or_are_set_back`. It had required a token of three minutes ahead to count, and now requires that it does not, and that one of 0.45 s does.
