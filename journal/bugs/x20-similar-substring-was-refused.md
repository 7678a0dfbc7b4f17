# `substring(… SIMILAR …)` refused a text of a few kilobytes

**How it showed.** A text of 5,000 characters got `54000`.

**Cause.** It tried each place to cut the text, and each try cost the text's length.

**Fix.** If only single characters repeat before the second separator, one search finds the answer: lazily in the first part, and greedily in
the second. Any other pattern is followed through the text once, keeping the best cuts that lead to each place in it (`value/src/function/middle.rs`).

**Test.** `crates/sim/tests/sim/answers.rs`, `a_similar_substring_of_a_long_text_takes_one_pass`.
