# unlock_hides_loss_from_repeatable_read

- **Found by:** A model that tested the fixes of advisory locks.
- **Symptom:** After a pause of its node, a REPEATABLE READ transaction whose only query reads under a lost advisory lock and releases it commits without an error.
- **Cause:** Read, not confirmed: `may_rely_on_locks` sees the snapshots of statements, but not that of the transaction.
- **Fix:** Open, and not tried. A read of a stored table under any snapshot must count.
- **Cost:** None yet.
- **Tests:** `tests/transactions/regressions/test_unlock_hides_loss_from_repeatable_read.py`.
