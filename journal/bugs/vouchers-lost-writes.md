# A node took its machine's memory as proof that its disk was current

A node whose disk had been copied and resumed elsewhere, or whose machine was put back to a snapshot, went on with a peer that had missed the later writes.
Reading found it, and [two stories](../../crates/sim/tests/sim/doubles.rs) then failed. Four repairs were weighed, and each left a loss, so [vouchers were removed](../vouchers.md#why-they-were-removed).
