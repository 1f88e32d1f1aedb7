# restored_build_escapes_purge

- **Found by:** A model that tested operations.
- **Symptom:** After a restore or ADD PRIMARY KEY had ended the job of a CREATE INDEX CONCURRENTLY, a purge succeeded and the index kept every deleted value.
- **Cause:** The purge dropped only an index that was marked as unmaintained, and these two ways to end a job set no mark.
- **Fix:** The metadata service drops the storage of each index that has files and no job, and is not ready in `pg_index` at the same position. It does so before it ends a requested purge, and in the background. Marking the index wherever a job ends was rejected: it would miss the existing indexes, and change how a commit is applied. A build that writes no file for `max_purge_delay_seconds` is now aborted, like a load.
- **Cost:** While such an invalid index exists, one read of `pg_index` after each schema change. An interrupted build can no longer be resumed after 28 days.
- **Tests:** `test_restored_build_escapes_purge.py`, `test_erasure.py`.
