# A follower that was lost just after a copy replayed old writes onto it

**How it showed.** A migration set a price and turned euros into cents. After a node was killed, that price was in euros again,
for good.

**Cause.** Transactions that a copy holds make no write, so only the position in memory moved past them. The catalog called the
copy finished up to a second before that position was stored.

**Fix.** The position is stored before any copy is finished.

**Test.** `crates/tributary/tests/process/follow/history.rs`,
`a_follower_that_starts_just_after_a_copy_applies_nothing_to_it_twice`. Without the fix it races a timer of one second, so it
tries four times.

**Cost.** One small write for each copy.
