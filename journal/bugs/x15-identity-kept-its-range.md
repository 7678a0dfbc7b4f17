# An identity kept its `AS` type when its column was widened

**How it showed.** After `ALTER COLUMN id TYPE bigint`, `setval` past 2^31 got `22003`.

**Cause.** A sequence's declared type came before its column's, and a change of the column did not forget it.

**Fix.** It is forgotten then, for an identity. A `serial`'s stays, as in PostgreSQL.

**Test.** `crates/sim/tests/sim/effects.rs`, `an_identity_is_widened_with_its_column`.
