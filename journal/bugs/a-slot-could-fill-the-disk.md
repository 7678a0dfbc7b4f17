# A slot could fill PostgreSQL's disk

**How it showed.** With `max_slot_wal_keep_size` at its default, a stopped cluster made PostgreSQL keep its log for ever. `follow` printed a note.

**Fix.** A new `follow` is refused without the limit, unless it is given `--unlimited-slot`. One that only changes the address or the password gets the note,
since it may be needed in the middle of a failover. The limit is the whole server's, so we do not set it ourselves.

**Test.** `a_new_following_needs_a_limit_on_the_slot_or_the_flag`, in `crates/tributary/tests/process/follow/operations.rs`.
