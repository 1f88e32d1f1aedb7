# copied_record_reads_false_xmin

- **Found by:** A model that tested statements.
- **Symptom:** After `previous := OLD`, `previous.xmin` was a tuple length.
- **Cause:** Only the fields of OLD and NEW were refused.
- **Fix:** A row trigger fails with 0A000 at its end if PL/pgSQL has resolved any record's field to such a system column. **Open:** PostgreSQL's answer, since versions store no transaction id. A trigger that raises its own error because of the false value does so before the check.
- **Cost:** One more pass over a row trigger's variables. After the first refusal, the session refuses that trigger at its start.
- **Tests:** `tests/transactions/regressions/test_copied_record_reads_false_xmin.py`.
