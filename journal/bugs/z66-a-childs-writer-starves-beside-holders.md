# A child's writer can starve beside holders of its parent (open)

**How it shows.** Ten clients work on one parent without a pause: three lock it `FOR UPDATE`, and seven add children. The two that read after their insert commit a seventh to a sixteenth as often as they did, and wait for
seconds. One got `40001` at its timeout. No answer is wrong.

**Cause.** It is a cost of [z61's fix](z61-a-locked-parent-got-children.md), which stays because the old bug lost a write. Such a writer runs again whenever a holder has committed, and children give way to holders that keep losing.

**Tried, and not kept.** Letting it go ahead of those holders still left waits of 4 s.

**Test.** `tests/known/z66_a_childs_writer_starves_beside_holders.py`, an expected failure.
