# A materialized view blocked freezing

- **Found by** a model that tested the cluster under stress.
- **Symptom.** `datfrozenxid` never advanced, so the node headed for wraparound.
- **Cause.** PostgreSQL sets `relfrozenxid` when it swaps a relation's storage, and VACUUM skips stored relations.
- **Fix.** The commit clears `relfrozenxid` and `relminmxid` of permanent relations, and so does a node that applies or loads their rows.
- **Cost.** None.
- **Tests.** `tests/ddl/regressions/test_materialized_view_blocks_freezing.py`, and `tests/upgrade/test_damaged_catalog.py` for the repair.
