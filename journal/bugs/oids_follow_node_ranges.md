# oids_follow_node_ranges

- **Found by:** A model that tested the catalog, with [foreign_keys_fire_in_node_order](foreign_keys_fire_in_node_order.md).
- **Symptom:** `ORDER BY oid` lists the objects by the nodes' ranges, and not in the order of their creation.
- **Cause:** Each node leases its own range of OIDs.
- **Fix:** None, since it is no bug: the rows are in the order of their OIDs. In PostgreSQL that is not the order of creation either after the counter has wrapped around, and the restore of a dump assigns new OIDs in another order. `docs/guide/sql-compatibility.md` lists the difference.
- **Cost:** None.
- **Tests:** None.
