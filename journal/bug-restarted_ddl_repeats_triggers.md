# restarted_ddl_repeats_triggers

- **Found by:** A model that read the caveats in the project's own docs.
- **Symptom:** A BEFORE TRUNCATE trigger called `nextval` twice.
- **Cause:** DDL runs on its own node before it has the locks of the others. It is rolled back and run again to yield to a holder's DDL.
- **Open,** and not attempted. Without the restart these statements deadlock.
- **Test:** `tests/regressions/test_restarted_ddl_repeats_triggers.py`.
