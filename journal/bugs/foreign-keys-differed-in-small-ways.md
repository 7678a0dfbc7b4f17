# Foreign keys differed from PostgreSQL's in small ways

**How it showed.** `ON UPDATE CASCADE` wrote a `GENERATED ALWAYS` identity. A parent's change from `1.0` to `1.00` set off no action. A `text` of 64 bytes found a parent
in the `name` of its first 63, and a `name` could not refer to a `varchar`. `COPY` and `TRUNCATE` did not warn of a key that an older version had left unenforced, and
`TRUNCATE … CASCADE` did not say which other tables it emptied.

**Cause.** Only the binder looked at identities, and actions are not bound. Keys were compared by their encoding, which is the same for equal values. A child's value was always
cast to its parent's type. The warning belonged to the analysed form of `INSERT`, `UPDATE` and `DELETE`.

**Fix.** An action checks its columns as the binder does, and compares keys as they are written (`query/src/write/enforce.rs`). A `text` is compared whole (`link.rs`).
The warning belongs to the prepared statement, and `TRUNCATE` gives PostgreSQL's notice.

**Test.** `crates/sim/tests/sim/foreign_keys.rs`: `no_action_writes_an_identity_that_is_generated_always`, `a_key_that_is_spelled_anew_has_changed`,
`a_name_and_a_text_are_compared_whole`, `truncate_names_the_tables_that_it_cascades_to`. For the warning, `a_backup_of_every_earlier_format_restores` in `crates/node/tests/backup/releases.rs`.

**Cost.** A stored `text` of over 63 bytes that had been matched with a `name` now has no parent.
