# A transaction lost what `set_config` had set (dr1, dr3, cl7)

**Found by** two outside reviews of the relay. dr1 and dr3 came of the fixes for po4 and ad10.

**How it showed.** A transaction set its tenant, and then read and committed rows as another (dr3). A policy that casts the setting failed with `22P02` (dr1). A `set_config` that was bound and never run took effect (cl7).

**Cause.** A node answered `set_config(…, true)` from a kept result, and withheld the setting until PostgreSQL needed it. A failed study cleared what was withheld, taking locks did not send it, and a `Bind` made it.

**Fix.** That path is deleted. `set_config` is always relayed, and the reads after it still come from kept results.

**Cost.** Such a transaction takes a round trip for the `set_config`, and another when a read asks for the setting's value.

**Test.** `a_tenant_is_set_just_when_postgresql_would_set_it`.
