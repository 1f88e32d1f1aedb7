# catalog_collector_deletes_other_cluster

- **Found by:** A model that tested the assumptions about other systems.
- **Symptom:** A cluster without a prefix deleted the column files of another cluster whose prefix was `iceberg/staging`.
- **Cause:** The catalog took any key `iceberg/*/tables/...` for one of its temporary copies.
- **Fix:** The second segment must be a table id, and the directory must have no manifest, which tells a cluster with a numeric prefix from the copies.
  Refusing such prefixes would have stopped clusters that work. Putting the cluster id in the keys would have left the existing copies forever.
- **Cost:** One listing for each table with expired copies, in each collection.
- **Tests:** `tests/tiering/regressions/test_catalog_collector_deletes_other_cluster.py`.
