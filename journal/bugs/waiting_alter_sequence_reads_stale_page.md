# waiting_alter_sequence_reads_stale_page

- **Found by:** A model that tested the core.
- **Symptom:** An ALTER SEQUENCE that waited for a transaction which gave the name to another sequence restarted that one, so its values repeated. On another node it failed with 22023, and after a DROP with XX000.
- **Cause:** `prepare_alter_sequence` resolved the name before its lock wait, and refreshed the local page of that OID. PostgreSQL resolved the name again, and copied the other sequence's stale page.
- **Fix:** It locks the name with PostgreSQL's own look-up, which repeats after a wait, and then refreshes the sequence that has the name.
- **Elsewhere:** `prepare_alter_table` already locks by name. The finder tried 19 statements on tables beside an exchange of names, and all were right.
- **Cost:** None.
- **Tests:** `tests/ddl/regressions/test_waiting_alter_sequence_reads_stale_page.py`.
