# DDL missed the old process of a moved compute node

Found by a model that tested deployment, TLS and configuration.

**Symptom.** While both processes of a moved node ran, a role read a table on the old one after its REVOKE had returned.

**Cause.** The registry and the log's sessions knew a compute node by its name alone. One process took the locks, and both were exempt from the invalidation.

**Fix.** The name includes the node's address. A new process removes its node's fenced processes from the registry. A first attempt added a random number for each process, and `test_compute_cannot_start_on_full_log.py` failed, because every restart then had to write the registry. For two machines with one address, see `same_address_nodes_miss_revoke`.

**Cost.** One more commit when a compute node first starts at an address. Counted.

**Test.** `tests/ddl/regressions/test_moved_compute_node_misses_changes.py`, which fails on a0916a8.
