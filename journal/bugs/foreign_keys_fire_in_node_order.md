# Foreign keys fired in the order of their nodes

- **Found by** a model that tested the catalog.
- **Symptom.** A DELETE that RESTRICT refuses in PostgreSQL cascaded, or the reverse. A duplicate named another unique constraint.
- **Cause.** PostgreSQL orders triggers and indexes by OID, and each node has its own range.
- **Fix.** A new trigger of a foreign key that would sort before an older one gets a suffix. A statement that adds a unique index leases new OIDs if
  the table has an index with a higher one. Renewing the lease after every remote DDL was rejected: it exhausts the OIDs after 262,000 alternations,
  and trigger names still sort wrongly when OIDs gain a digit. `ORDER BY oid`, inheritance children and indexes that a statement rebuilds still follow
  the nodes' ranges.
- **Cost.** Such a unique index discards the rest of a lease.
- **Tests.** `tests/ddl/regressions/test_foreign_keys_fire_in_node_order.py`.
