# A compute node deleted another server's database

Found by a model that tested deployment, TLS and configuration.

**Symptom.** A stock PostgreSQL database in `postgres/` under the node's `data_directory` was deleted at the first start.

**Cause.** Every start replaces that directory, and nothing checked who had created it. The query server and the built-in store treated `spill/` and `staging/` likewise.

**Fix.** A compute node refuses a directory without its own files. The other two delete only entries with the names that they generate.

**Cost.** None.

**Test.** `tests/operations/regressions/test_compute_node_deletes_foreign_database.py`, which fails on a0916a8.
