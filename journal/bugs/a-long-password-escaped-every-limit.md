# A long password escaped every limit

**How it showed.** A read-only role set its own password to 15 MB of one ligature. That took 8 s, with a timeout of 5.

**Cause.** A password is normalised, which can make it eleven times as long. That runs on a thread of its own, where nothing counts its memory or stops it, for any number of connections at once.

**Fix.** A password may have 16 KiB. A longer one gets `54000`.

**Test.** `crates/tributary/tests/process/memory.rs`: `a_password_is_too_short_to_take_much_time_or_memory`.

**Cost.** A client has to hash a longer one itself, as `psql`'s `\password` does. Those that are set already go on working.
