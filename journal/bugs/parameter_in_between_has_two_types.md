# A parameter on the left of BETWEEN had two types

Found by a model that tested the fixes of the query server.

**Symptom.** `$1 BETWEEN date_column AND timestamp_column` selected other rows than on PostgreSQL.

**Cause.** bcd10e3 inferred a type only for a parameter with several references. BETWEEN binds its left operand once and compares it twice.

**Fix.** A parameter whose uses ask for different types also gets the type of the first.

**Cost.** None.

**Test.** `tests/analytics/regressions/test_parameter_in_between_has_two_types.py`, which fails on a0916a8.
