# A low max_worker_processes stopped a compute node

Found by a model that tested deployment, TLS and configuration.

**Symptom.** With 4, a node could not load its catalog after a restart. With 8, parallel queries kept it from applying a missed change.

**Cause.** The extension's workers shared those slots with parallel workers.

**Fix.** The node adds six slots for its own workers, and lowers `max_parallel_workers` to the configured number. A session that raises that parameter can still take the two slots that are used only at times.

**Cost.** None.

**Test.** `tests/operations/regressions/test_few_worker_processes_stop_node.py`, which fails on a0916a8.
