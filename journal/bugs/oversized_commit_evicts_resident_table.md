# A transaction above the free disk budget drops the resident tables

- **Found by** a model that tested the core.
- **Symptom:** after one COPY of 30 MiB into another table, with a `disk_budget` of 64 MiB, reads of a resident table were cold on both replicas. The symptom is that of [an earlier bug](bulk_insert_evicts_resident_table.md), whose fix covers only transactions that a page server can store.
- **Cause:** a page server that cannot store a transaction waits until it is tiered and calls `Store::evict_through`, which drops every resident copy, also those of the catalog. They are then loaded again from the object store.
- **Open; no fix was tried.** The copies of tables that the transaction has not written could be refreshed first. That writes layers from the replay task, concurrently with eviction and merges, just after the disk budget was exhausted, and moves copies to an LSN that the store has not applied. A mistake there would return stale rows, whereas the bug causes a slower read, or 58030 while the object store is down.
- **Test:** `tests/pageserver/regressions/test_oversized_commit_evicts_resident_table.py`, expected to fail. The marker is not strict, since the free space depends on background eviction.
