# A dump had half of a transaction that ran DDL

- **Found by** a model that tested recovery.
- **Symptom.** `pg_dump` exited 0 with a transaction's rows, but without its partition.
- **Cause.** Catalog tables are read with PostgreSQL's snapshot, which was older than the position of the rows.
- **Fix.** `local_snapshots.rs` takes the local snapshot again once the position is known, and repeats both if a history entry
  committed meanwhile. It applies to a transaction's snapshot, to an exported one, and to a statement that reads both kinds of
  table.
- **The same mistake.** A REPEATABLE READ transaction's first plan was made before its position, and so lacked a new partition whose
  transaction's other rows it saw. The position now precedes planning. A prepared SELECT whose cached plan has become invalid is planned
  again; a prepared write fails with 40001.
- **Cost.** By count, one more local snapshot for each such transaction or statement, and one more request for each concurrent
  schema change.
- **Test.** `tests/transactions/regressions/test_dump_misses_new_partition.py`.
