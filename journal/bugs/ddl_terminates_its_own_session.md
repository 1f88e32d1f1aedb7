# A node terminated the session that ran DDL

- **Found by** a model that tested client histories.
- **Symptom.** With another node cut off from storage, the DDL succeeded and its session then got 57P01.
- **Cause.** The session waited 5 s for that node before its local commit, and the launcher took it for a blocker of its own
  change.
- **Fix.** The launcher spares the process that is committing the entry.
- **Cost.** None.
- **Test.** `tests/ddl/regressions/test_ddl_terminates_its_own_session.py`.
