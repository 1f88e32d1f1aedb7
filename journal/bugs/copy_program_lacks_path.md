# COPY FROM PROGRAM found no program

Found by a model that tested server-side SQL.

**Symptom.** `COPY ... FROM PROGRAM 'seq 5'` failed with "command not found".

**Cause.** PostgreSQL ran with the `PATH` that keeps the machine's locales out of a new catalog.

**Fix.** Only the creation of the catalog has that `PATH`.

**Cost.** None.

**Test.** `tests/sessions/regressions/test_copy_program_lacks_path.py`, which fails on a0916a8.
