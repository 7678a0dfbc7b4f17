# A statement whose preparing was refused kept its name (pr6)

**Found by** an outside test of the core.

**How it showed.** `Parse`, `Describe` and `Sync` got `40001` on a node that was out of touch, and every retry got `42P05`.

**Cause.** `Parse` succeeded, and `Describe` then asked again whether the node was current.

**Fix.** A statement that has just been parsed is described without that. If it has any types to tell, `Parse` has asked.

**Test.** `a_statement_whose_preparing_was_refused_can_be_prepared_again`, in `crates/node/tests/sessions.rs`.

**Cost.** None. As in PostgreSQL, the name still outlives a failed `Bind` or `Execute`.
