# skip_locked_subquery_returns_stale_rows

- **Found by:** A model that tested transactions.
- **Symptom:** `DELETE ... WHERE NOT EXISTS (SELECT ... FOR UPDATE SKIP LOCKED)` deleted 97 of 100 orders that had items.
- **Cause:** The root of every subplan got a lookahead, whose buffer and end flag a rescan does not reset.
- **Fix:** Among subplans only a data-modifying WITH query runs its input ahead, besides a LIMIT that is never scanned again.
- **Cost:** A locking subquery without LIMIT takes one round trip for each row.
- **Tests:** `tests/transactions/regressions/test_skip_locked_subquery_returns_stale_rows.py`.
