# SERIALIZABLE committed write skew after a rewrite

- **Found by** a model that tested transactions.
- **Symptom.** Two withdrawals both committed after VACUUM FULL, CLUSTER or TRUNCATE.
- **Cause.** The reader got the storage of its snapshot, in which nothing changes again, so its reads always passed validation.
- **Fix.** A SERIALIZABLE transaction that has read replaced storage and wrote fails at its commit.
- **Cost.** It also fails if the rewrite changed no row.
- **Test.** `tests/transactions/regressions/test_write_skew_after_rewrite.py`.
