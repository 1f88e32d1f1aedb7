# CREATE TABLE AS ignored waterline.read_lsn for a locked table

Found by a model that tested the clients and connectors.

**Symptom.** After LOCK TABLE, a copy under `waterline.read_lsn` had the current rows.

**Cause.** Every scan in DDL read the newest position if its table's writers were excluded.

**Fix.** A query under the setting keeps its position. The statements that need the current rows suspend the setting, now including CLUSTER, VACUUM and ANALYZE.

**Cost.** None.

**Test.** `tests/transactions/regressions/test_locked_table_ignores_read_lsn.py`, which fails on a0916a8.
