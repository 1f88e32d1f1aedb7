# A compute node could not start after the last DROP

Found by a model that tested the fixes of DDL across nodes.

**Symptom.** After CREATE TABLE and DROP TABLE in a new cluster, a restarted compute node never became ready.

**Cause.** Only the worker that loads a database made the catalog's version visible, and there was nothing to load.

**Fix.** The launcher does it after the workers.

**Cost.** None.

**Test.** `tests/ddl/regressions/test_node_cannot_start_with_emptied_catalog.py`, which fails on a0916a8.
