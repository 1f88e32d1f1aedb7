# former_key_survives_background_purge

- **Found by:** A model that tested privileges.
- **Symptom:** If a build of format 3 had dropped a primary key, an overwritten value outlasted the purge delay in its row's key.
- **Cause:** Only `waterline purge` replaced such keys, since that needs an exclusive table lock.
- **Fix:** `upgrade finalize` does it for every table, before it raises the version. It fails with the tables' names if it cannot, and can be repeated.
- **Cost:** The command reads the keys of every table without a primary key, and runs VACUUM FULL on each affected one.
- **Tests:** `test_former_key_survives_background_purge.py`. It clears `indisprimary` to get such a table, because CI has no build of format 3.
