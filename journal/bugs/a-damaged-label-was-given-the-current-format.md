# A damaged label was given the current format

**How it showed.** With `node.json` empty, cut short, missing, or saved with a byte order mark, a node wrote a new one with its own format and address, and opened the data. That data might be of any
format, or another node's. The build that could have read it then refused it.

**Cause.** The label was taken to hold nothing that the command line does not. But it is the only record of the format, and of whose votes the log has. A refused directory also got a lock file.

**Fix.** The label is read before anything is made, and a directory with data and no sound label is refused, with the ways out (`tributary/src/label.rs`). A byte order mark and CRLF change no meaning, and are read.
Someone may still write a wrong label by hand, so from format 9 on the store has a stamp of its own, and each entry names its rules. Both are held against the label.

**Tried.** Telling the format from the data. `postcard` has no tags, so one format's bytes often decode as another's.

**Test.** `crates/tributary/tests/process/upgrades.rs`: `a_directory_of_unknown_format_is_refused_untouched` and `a_label_that_gives_too_new_a_format_is_found_out`.
