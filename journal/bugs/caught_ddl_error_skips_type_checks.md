# An event trigger's caught error skipped the checks of a type change

- **Found by** a model that tested the fixes of DDL.
- **Symptom.** If a trigger caught an error of its own DDL, DROP ATTRIBUTE corrupted stored values or an index, and DROP TYPE dropped
  another node's temporary column without CASCADE.
- **Cause.** The failed statement cleared the changes that the enclosing one had recorded for its end.
- **Fix.** Each statement processes and discards only its own records.
- **Cost.** None by count.
- **Test.** `tests/ddl/regressions/test_caught_ddl_error_skips_type_checks.py`.
