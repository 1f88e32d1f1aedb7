# slot_misses_rows_of_uncommitted_table

- **Found by:** A model that tested the connectors.
- **Symptom:** Of 13 rows of a transaction that had created its table, 0 were in a new slot's snapshot and 3 in its feed.
- **Cause:** The slot waited only for the writers of the tables that the committed catalog published.
- **Fix:** A barrier on relation 0 waits, on each node, for the writers of every relation of the database, as PostgreSQL does. That also covers a writer that later adds its table to a publication. The barriers of the published tables remain, because a node of 39505730 ignores the new one.
- **Cost:** Creating a slot also waits for writers of unpublished tables, and for running DDL.
- **Tests:** `tests/feed/regressions/test_slot_misses_rows_of_uncommitted_table.py`.
