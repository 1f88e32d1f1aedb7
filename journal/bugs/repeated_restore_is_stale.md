# A second backup into one bucket reported success and copied nothing

- **Found by** a model that tested operations.
- **Symptom:** `restore --from` exited with 0 and the first backup's LSN.
- **Cause:** any restore that no cluster had used was taken for the first machine's run of the same restore.
- **Fix:** a restore records its source's cluster id, and one empty object for each log node that it has prepared. A run joins an earlier one only for the same source, and at another position only for nodes that are not prepared yet.
- **Cost:** one PUT and one HEAD for each log node (counted).
- **Tests:** `tests/operations/regressions/test_repeated_restore_is_stale.py`, `tests/operations/test_cluster_identity.py`.
