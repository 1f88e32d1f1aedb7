# paused_node_loses_temporary_column

- **Found by:** A model that read the caveats in the project's own docs.
- **Symptom:** DROP DOMAIN succeeded while a node was paused, and a temporary table there lost its column.
- **Cause:** Only that node knows its temporary objects, and it must apply the committed DROP.
- **Open,** and not attempted. The DROP would have to wait for every silent node, or each temporary object be recorded in the log.
- **Test:** `tests/regressions/test_paused_node_loses_temporary_column.py`.
