# unlock_hides_loss_from_repeatable_read

- **Found by:** A model that tested the fixes of advisory locks.
- **Symptom:** After a pause of its node, a REPEATABLE READ transaction whose only query reads under a lost advisory lock and releases it commits without an error.
- **Cause:** `may_rely_on_locks` saw the snapshots of statements, but not that of the transaction. It also missed a read that follows the release in the same statement, at any isolation level. In READ COMMITTED that read got its position after the release, so without any fault it could see the commit of the lock's next holder.
- **Fix:** Every scan of a stored table counts, also a later one of the statement that has released a lost lock. A statement that may scan gives its snapshot a position before the release.
- **Cost:** Up to two more requests to the log for a release in a statement that names a user's relation or function.
- **Tests:** `tests/transactions/regressions/test_unlock_hides_loss_from_repeatable_read.py`.
