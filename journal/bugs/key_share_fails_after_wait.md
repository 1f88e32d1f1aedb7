# A foreign key check failed with 40001 after a wait

Found by a model that tested transactions. In REPEATABLE READ it waited for a holder of FOR UPDATE, who changed nothing.

**Cause.** After any wait, an earlier update of the parent was taken for the holder's.

**Fix.** The recorded lock modes of the updates decide in that case too. The wait counts only if they are not known.

**Cost.** One more request after such a wait.

**Test.** `tests/transactions/regressions/test_key_share_fails_after_wait.py` fails on a0916a8 and passes now.
