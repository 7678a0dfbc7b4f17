# A listener missed a commit, and a pool went back after a chained rollback (pg8, pg12)

- **Found by:** an outside test of clients.
- **How it showed:** a worker ran `LISTEN` and then read its queue from a cache. In 89 of 100 races a job was neither read nor notified. After `ROLLBACK AND CHAIN`, another connection read less than the ended transaction had.
- **Cause:** `LISTEN` was given no effects, though its reply says that no earlier commit will be notified. A transaction counted as ended, with another open, only if the batch had committed.
- **Fix:** `LISTEN` counts as a write, so its reply waits until every node shows all earlier commits. Every `ROLLBACK` without `TO` counts as an end.
- **Test:** `by_not_being_notified_of_it` and `by_a_read_whose_transaction_gives_way_to_another`, both seen to fail without the fix.
- **Cost:** `LISTEN` takes as long as a write.
