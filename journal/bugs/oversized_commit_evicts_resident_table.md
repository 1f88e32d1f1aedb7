# A transaction above the free disk budget drops the resident tables

- **Found by** a model that tested the core.
- **Symptom:** after one COPY of 30 MiB into another table, with a `disk_budget` of 64 MiB, reads of a resident table were cold on both replicas. The symptom is that of [an earlier bug](bulk_insert_evicts_resident_table.md), whose fix covers only transactions that a page server can store.
- **Cause:** a page server that cannot store a transaction waits until it is tiered and calls `Store::evict_through`, which drops every resident copy, also those of the catalog. They are then loaded again from the object store.
- **Fix:** Such a commit is [skipped](large_commit_in_outage_stops_reads.md), and the eviction task handles it once it is applied and tiered. So it can first refresh the copies of the tables that the commit has not written, as for any eviction.
- **Cost:** None.
- **Tests:** `tests/pageserver/regressions/test_oversized_commit_evicts_resident_table.py`, and the model test in `crates/pageserver/tests/store`.
