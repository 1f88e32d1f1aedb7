# purge_keeps_cached_index_keys

- **Found by:** An intermittent failure of the test below, whose sample had one of the values.
- **Mechanism:** The disk cache of column files.
- **Symptom:** After `waterline purge` had dropped an unmaintained index, each page server's disk still had 7 of its 20,000 deleted values.
- **Cause:** The purge's last fold drops the index, so the newest manifest still names its files, and the cache's sweep kept their page indexes.
- **Fix:** The sweep and the prefetch of keys consider only the tables in the manifest's catalog.
- **Test:** `tests/tiering/regressions/test_purge_keeps_unmaintained_index.py`.
