# A deposed leader went on in its own term after a `resume`

**How it showed.** By reading, and then in a test. A leader stood still while the two others elected another and wrote. One of those was then missing, and an operator vouched for the other's old disk. The first leader woke, and went on with that.
The missing node had the later term, so it won the next election when it returned, and the two others stopped in its place.

**Cause.** A survey that ended on the operator's word [leapt to a later term](d14-replicas-differ-after-resume.md) only if it had no leader.

**Fix.** A shard's replica leaps then too (`replica/src/replica/inbound.rs`).

**Test.** `crates/replica/src/tests/recovery.rs`: `a_deposed_leader_does_not_go_on_in_its_term_on_an_operators_word`.

**Cost.** A `resume` may cause one more election in a shard that has a leader, and a replica that has yet to catch up.
