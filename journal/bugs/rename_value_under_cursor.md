# RENAME VALUE fails under an open cursor (open)

- **Found in** the project's own list of known issues.
- **Symptom.** 55006 while the session has a cursor on a table that stores the enum.
- **Cause.** The statement rewrites the table, because rows hold labels, and the cursor reads the old storage.
- **Options, reasoned about and not built.** Materializing the cursor first evaluates its volatile functions early and breaks WHERE CURRENT OF.
  Leaving it on the old storage needs a label mapping for each scan, or it returns the wrong value after two labels are swapped. Both
  risk a wrong answer to remove an error. Deferring the rewrite to the commit, when the cursors are closed or materialized, needs the old
  labels in every encoder and decoder until then, and they collide with a label that the transaction adds under the old name.
- **Test.** `tests/ddl/regressions/test_rename_value_under_cursor.py`.
