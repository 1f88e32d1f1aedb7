# LOCK TABLE NOWAIT failed after the holder's COMMIT

- **Found by** a model that tested DDL.
- **Symptom.** About 1% of the requests failed with 55P03, which named an internal table.
- **Cause.** The page server had not yet applied the commit that releases the queue's key.
- **Fix.** A refused request is repeated at a current read position, and its error names the relation.
- **Cost.** By count, two more round trips for a refusal.
- **Test.** `tests/transactions/regressions/test_nowait_after_commit.py`.
