# The import changed sequences and triggers without a word

**How it showed.** A sequence ran past the end of its `AS` type, past a `MAXVALUE` that was another type's largest value, or below
its `MINVALUE`. One that was used up gave its last value again. A renamed table's identity lost its sequence's name. A foreign key
whose triggers were disabled cascaded again, and a partition's own trigger vanished. None was listed.

**Cause.** The import read neither a sequence's type nor its minimum, and looked only at the triggers of whole tables.

**Fix.** The type is kept. The rest is listed, as is all else that the cluster does not take.

**Test.** `crates/tributary/tests/process/transfer.rs`: `an_import_keeps_or_lists_the_ends_of_sequences_and_the_state_of_triggers`.
