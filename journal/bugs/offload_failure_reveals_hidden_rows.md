# A failure of the query server revealed values of hidden rows

- **Found by** a model that reviewed offloading.
- **Symptom:** with `WHERE 100 / (amount - 30) = -5`, `EXPLAIN ANALYZE` showed a fallback exactly if a hidden row had the amount 30.
- **Cause:** the query server pushes conditions below the join of a policy's subquery. Simple policies were safe only by the order of the conjuncts.
- **Fix:** if any condition or column of a subquery can fail, each barrier gets a `LIMIT`, below which nothing is pushed. The binder drops `OFFSET 0`.
- **Cost:** such a statement's own conditions skip no files of the protected tables. Not measured.
- **Tests:** `tests/analytics/regressions/test_offload_failure_reveals_hidden_rows.py`.
