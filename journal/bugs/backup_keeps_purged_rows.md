# A backup after a purge contained the purged rows

- **Found by** a model that tested deployment, TLS and configuration.
- **Symptom:** PyArrow read an erased address from a pack in the backup's bucket.
- **Cause:** `restore --from` copied the whole pack of each live file.
- **Fix:** it stores each packed file under its own key, and copies no pack.
- **Cost:** a GET and a PUT for each packed file instead of each pack (counted).
- **Test:** `tests/operations/regressions/test_backup_keeps_purged_rows.py`.
