# A drain and its cancellation undid each other (up6)

- **Found by:** an outside test of the operator's tools.
- **How it showed:** `drain --cancel`, within 0.1 s of a drain's start, hung or said that the node stays, and the node was drained all the same.
- **Cause:** each command made its request again if the next poll found the flag changed back.
- **Fix:** a request that the sequencer has granted ends its step.
- **Test:** `a_drain_that_is_called_off_at_once_does_not_begin_again`, seen to fail without the fix.
- **Cost:** none.
