# A parallel dump outlived its table locks

- **Found by** a model that tested operations.
- **Symptom.** If its node paused while another replaced a table, `pg_dump --jobs 2` exited 0 without that table's rows.
- **Cause.** Only the dump's leader locks all tables, and the node terminated it to apply the change. The workers never commit, which is where a transaction learned of a missed change.
- **Fix.** Every statement of a transaction that has imported a snapshot fails with 40001 once its node has missed a change or a table lock.
- **Cost.** Such a dump also fails if the missed change was unrelated.
- **Test.** `tests/ddl/regressions/test_parallel_dump_survives_lost_locks.py`.
