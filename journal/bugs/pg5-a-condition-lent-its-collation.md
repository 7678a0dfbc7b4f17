# A cache sorted or printed otherwise than PostgreSQL (pg5, pg6)

- **Found by:** an outside test of clients.
- **How it showed:** `CASE WHEN code ILIKE … THEN 'apple' ELSE 'Banana' END` was sorted as under `C`, the collation of `code`, in a database with another. A constant interval's text ignored `IntervalStyle`.
- **Cause:** the trace of collations mixed a `CASE`'s conditions with its results, and took some calls that give no text to pass theirs on. Printed intervals were looked for after constants had been folded.
- **Fix:** a `CASE` has only its results' collation, and those calls have none. The relay uses the binder's own note of printed intervals. Folded dates were tried as a sibling, but only ISO dates are accepted, which no `DateStyle` changes.
- **Test:** `what_cannot_be_exact_goes_upstream` and `a_constant_interval_is_printed_in_the_sessions_style`, both seen to fail without the fix.
- **Cost:** those queries are relayed.
