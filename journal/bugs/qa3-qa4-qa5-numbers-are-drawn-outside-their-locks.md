# Numbers that a lock or a savepoint should protect (qa3, qa4, qa5)

These are open. **No fix was tried**, for lack of time. Each has a script.

**Found by** an outside test of sequences beside locks.

**`ROLLBACK TO` undoes a `setval` (qa3)** of a sequence that the transaction has made or restarted, so numbers repeat. The `setval` is one of the migration's steps, and all steps since the savepoint are dropped. It should be kept if the sequence's creation or restart is.

**`LOCK TABLE` does not wait for a lone `COPY` (qa4) or `INSERT` (qa5) that has drawn its ids.** They draw with no lock of the table. So a lower id can commit after the lock, and a reset of the sequence under it can make ids repeat. Inside `BEGIN` both are right. Their commit would have to prove that nobody has locked the table since the draw.
