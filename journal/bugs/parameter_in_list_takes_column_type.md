# A parameter before IN took the type of a column

Found by a model that tested the fixes of analytics.

**Symptom.** `$1 IN (date_column, timestamp '...', timestamp '...')` truncated the parameter to a date on the query server.

**Cause.** The members were compared in list order. PostgreSQL compares with the constants first.

**Fix.** The parameter's first use is its cast to the constants' type.

**Cost.** None.

**Test.** `tests/analytics/regressions/test_parameter_in_list_takes_column_type.py`, which fails on a0916a8.
