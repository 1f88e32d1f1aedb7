# The built-in store recomputed checksums from damaged bytes

- **Found by** reading `docs/operations/object-store.md`, which described it.
- **Symptom:** once a checksum file was lost, an engine could read a damaged object.
- **Cause:** checksum files are not synced, and nothing else described the object.
- **Fix:** a digest of the checksums is an extended attribute of the object's file, so it is synced and renamed with the data. Without extended attributes the checksum file is synced; no test covers that. Objects of earlier builds have no digest.
- **Cost:** one system call for each write. Not measured.
- **Tests:** `tests/tiering/regressions/test_lost_checksum_file_blesses_damage.py`.
