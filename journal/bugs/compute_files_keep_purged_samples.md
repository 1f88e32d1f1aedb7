# compute_files_keep_purged_samples

- **Found by:** A model that tested privileges.
- **Symptom:** A deleted value stayed in a compute node's `pg_statistic` file and WAL after `pg_stats` had lost it.
- **Cause:** Nothing overwrites the free space of a page, and the node's WAL segment can stay current for months.
- **Fix:** Three times in `max_purge_delay_seconds`, each node prunes the pages of both statistics catalogs and their TOAST tables in every database, and zeroes their unused bytes. It then switches its WAL segment and takes a checkpoint, with `wal_recycle = off`. VACUUM FULL was not used, since its exclusive lock would block planning.
- **Cost:** By default one pass and one checkpoint in nine days. Each new WAL segment is zeroed instead of reused.
- **Tests:** `test_compute_files_keep_purged_samples.py`, `test_erasure.py`.
