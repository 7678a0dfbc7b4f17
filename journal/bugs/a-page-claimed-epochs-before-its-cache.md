# A page claimed epochs from before its cache

It came with [pages](../pages.md), and was in no release.

**How it showed.** Simulator seed 7000000007 gave a wrong answer, after a change that only moved its timing. A cache was dropped, a user was renamed at epoch 96, and the cache was made again.
A hit at epoch 113 rightly showed the new name, but said that its rows had been the same since 92 or earlier. The session's token therefore stayed at 92.

**Cause.** A check that finds no stamp on a page's marks lets the page answer from as far back as the stamps go. But the frames say nothing of a source before it is published, so the rename left no stamp.
The rows were right for the epoch that was read. A session could only have gone back if the hidden change had yet to settle. Snapshots were safe, since the gateway gives no cache to one that is older.

**Fix.** The stamps vouch for no epoch before the cache was published (`view/src/page/stamps.rs`).

**Test.** In two seeds of three, `view/src/page/tests.rs` now publishes its cache after some writes of which the stamps hear nothing. *Why it was missed:* that test's caches were all published at epoch 0,
and in the simulator another cache must keep pages throughout, or the stamps doubt everything.
