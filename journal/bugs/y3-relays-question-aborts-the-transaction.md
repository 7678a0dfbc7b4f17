# The relay's own question aborted the client's transaction

**How it showed.** With a followed table whose name is not ASCII, a session in SJIS or EUC_JP got `25P02` in any transaction that
had relayed something. So did every session, once `pg_relation_size` was revoked from `PUBLIC`.

**Cause.** The question about rights and settings ran in the open transaction, and its error was hidden. It spelt names in UTF-8,
whatever the session's encoding.

**Fix.** In a transaction, that question and those about ownership and roles run under a savepoint, which a failure rolls back.
The read is then relayed. Literals spell high bytes as escapes.

**Test.** `crates/tributary/tests/process/follow/relay.rs`, `a_question_of_ours_never_fails_the_clients_transaction`.

**Cost.** Two more statements in the same round trip, and one more round trip after a failure.
