# lateral_join_misses_earlier_item

- **Found by:** A model that tested clients.
- **Symptom:** On the query server, a LATERAL subquery inside a join did not see an item before a comma, and failed with "does not exist".
- **Cause:** Only a right-hand item that was itself LATERAL saw the items to its left.
- **Fix:** A join that contains one does too, so the name can no longer bind to an outer query's column. A reference across that join is refused as unsupported.
- **Cost:** None.
- **Tests:** `tests/analytics/regressions/test_lateral_join_misses_earlier_item.py`.
