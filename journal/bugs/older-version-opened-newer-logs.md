# An older version would open a directory that it cannot read

**How it showed.** By reading. Several fixes added kinds of log entry and stored call, but directories were still labelled as format 3. So `cad0be8`, started on one again,
would have met entries that it does not know.

**Cause.** Each fix kept older directories readable, and so none changed the label.

**Fix.** The format is 4. A directory of format 3 opens, and is labelled anew before anything is written to it. `cad0be8` then refuses it untouched.

**Test.** `crates/tributary/src/data_dir.rs`, `a_directory_of_an_earlier_format_opens_and_is_labelled_anew`.

**Cost.** Going back to `cad0be8` needs a backup from before the upgrade.
