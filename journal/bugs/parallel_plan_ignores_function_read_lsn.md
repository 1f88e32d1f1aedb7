# A parallel plan ignored a function's waterline.read_lsn

Found by a model that tested the clients and connectors.

**Symptom.** A function with a SET clause read current rows when its caller ran in parallel.

**Cause.** The parallel query's position took precedence over the setting.

**Fix.** The setting comes first. A query that itself reads the past starts no workers, since a function that resets the setting would have no position in them.

**Cost.** Queries under `waterline.read_lsn` use one process. Not measured.

**Test.** `tests/transactions/regressions/test_parallel_plan_ignores_function_read_lsn.py`, which fails on a0916a8.
