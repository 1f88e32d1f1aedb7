# CREATE DATABASE on two nodes at once restarted a node

- **Found by** a model that tested faults beside DDL.
- **Symptom.** With no fault, three clients that created and dropped the same databases made the nodes rebuild their catalogs six times in 25 s.
- **Cause.** A node's first attempt to apply the entry was rolled back after `createdb` had copied the files, and every further one failed
  with "data directory with the specified OID already exists". From the code, the first attempt times out behind the local statement of the same name.
- **Fix.** An attempt removes the files of an earlier one. CREATE DATABASE also queues in storage, and then waits until its node has applied
  the previous one.
- **Cost.** Databases are created one at a time in the cluster, with two more requests each by count.
- **Test.** `tests/ddl/regressions/test_concurrent_database_creation_restarts_node.py`.
