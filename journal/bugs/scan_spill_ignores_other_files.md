# scan_spill_ignores_other_files

- **Found by:** A model that fixed [scan_spill_exceeds_disk_budget](scan_spill_exceeds_disk_budget.md).
- **Symptom:** A compute node with a `disk_budget` of 96 MiB accepted a temporary table of about 80 MiB beside a cursor that had spilled most of a 77 MB table. A page server with 32 MiB had 15.5 MiB of layers and cache beside 21.8 MiB of spilled rows.
- **Cause:** Scans had a counter of their own. A compute node's backends counted their files in PostgreSQL's shared memory, which the gateway does not map.
- **Fix, for compute nodes:** The counters are in the memory that the gateway passes to the postmaster, and one function checks their sum (`ipc/src/disk_usage.rs`). Each postmaster has new counters: a backend that outlived its postmaster would otherwise subtract from one that was reset.
- **Cost:** While temporary tables or open transactions fill the budget, a scan that must spill fails with 53100, and the reverse. Only a merge of over 16 overlapping files spills, and only once the memory for reads ahead is in use. Sorts and hashes still have `temp_file_limit` for each session.
- **Still open, for page servers:** They spill while they load a resident table. Reserving from the layers' counter was considered and not built. A load that fails is repeated, so it would again and again take the space that flushes and intents need, and delay replay. A fixed share would shrink the layers of every cluster. A query server counts separately too, but its ordered scans read only the catalog.
- **Tests:** `tests/tiering/regressions/test_scan_spill_ignores_other_files.py`, whose test of a page server is expected to fail.
