# cancel_lost_behind_savepoint

- **Found by:** A model that tested the fixes of the gateway.
- **Symptom:** A DELETE committed although it was canceled while the SAVEPOINT before it waited for the catalog lease.
- **Cause:** The gateway passed the request on only behind BEGIN and SET.
- **Fix:** It judges by the command tags of the reply, and includes SAVEPOINT, RELEASE, ROLLBACK and an empty query. A request during a COMMIT is not passed on.
- **Cost:** None.
- **Test:** `tests/sessions/regressions/test_cancel_lost_behind_savepoint.py`.
