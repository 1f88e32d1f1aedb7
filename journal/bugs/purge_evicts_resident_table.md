# A purge evicted a resident table

- **Found by** a model that tested the fixes of purges.
- **Symptom:** beside bulk inserts, a page server at its eviction threshold loaded a resident table again.
- **Cause:** a large transaction that met a full disk gave up at once and evicted everything, although a rewrite held the space only for a moment. A purge also dropped a copy that it had no space to refresh.
- **Fix:** the files of a large transaction wait up to 1.5 s for space, and meanwhile every other writer fails and frees its file. A purge refreshes the copies as a step of its own, which it repeats when space is lacking.
- **Cost:** a transaction that cannot fit pauses replay 1.5 s longer (counted).
- **Tests:** `tests/tiering/regressions/test_purge_evicts_resident_table.py`, `large_transaction_gets_the_space_of_a_failed_rewrite`, `purge_without_space_keeps_a_resident_table`.
