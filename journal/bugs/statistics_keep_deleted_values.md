# Planner statistics kept values after a restore or a dropped partition

Found by a model that tested the operator's tools.

**Symptom.** A value that was deleted before a restore, or whose partition was dropped, stayed in `pg_stats` past `max_purge_delay_seconds`.

**Cause.** Only tables with a newer write position, and their ancestors, were analyzed again. A restore forgets those positions, and a dropped partition has no parent.

**Fix.** A table without a write position counts as written. After any DDL, every parent with statistics is analyzed.

**Cost.** After a restore, each round analyzes the tables that have not been written since. By default that is every nine days.

**Test.** `tests/ddl/regressions/test_statistics_keep_deleted_values.py`, which fails on a0916a8.
