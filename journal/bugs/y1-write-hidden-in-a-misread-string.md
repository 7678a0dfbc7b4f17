# A write that hid in a misread string was not waited for

**How it showed.** Following, in SJIS or with `standard_conforming_strings = off`, a simple query of a string, a `;` and an
`UPDATE` was acknowledged before the caches had it: 100 of 100 reads on another connection lacked it. A string that held `; SHOW
CACHES;` was cut in pieces.

**Cause.** The relay's scanner knew one way for a string to end, and took effects and statement boundaries from that.

**Fix.** A text with a backslash or a high byte is read in each way that a session could: with and without escapes, and with the
second bytes of SJIS, and of BIG5 and its like, masked. If the readings differ it counts as a write, with the effects of all of
them. Such a text is split, or taken for one of Tributary's statements, only if PostgreSQL has reported the usual settings. A
string that continues an `E'…'` keeps its escapes.

**Test.** `crates/gateway/src/relay/scan.rs`, `a_write_that_any_session_would_find_counts`;
`crates/tributary/tests/process/follow/relay.rs`, `a_string_is_never_cut_where_the_session_would_not_end_it`.

**Cost.** A relayed text with a backslash is scanned up to three times, and more if one follows a high byte. One whose readings
differ is held as a write is, even in a session with the usual settings.
