# A short pause still ran an abandoned write (fc2)

**Found by** a test of the fix for hi1.

**How it showed.** A client gave up after 30 ms of a pause of 170 ms, and its first write landed on its second.

**Cause.** Only stalls of 250 ms counted. But a later write is logged during a shorter one, and only its reply waits.

**Fix.** A client whose close has arrived is probed before a message that may write, and a reset ends its session. Relayed sessions are not covered.

**Test.** The last of `crates/tributary/tests/process/stalls.rs`. Only the script that found it was seen to fail before.

**Cost.** A client that closes without waiting for its reply may have nothing run. One that has only finished sending waits 250 ms, once.
