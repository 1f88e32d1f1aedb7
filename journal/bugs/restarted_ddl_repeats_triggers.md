# Restarted DDL repeated its triggers

- **Found by** a model that read the caveats in the project's own docs.
- **Symptom.** A BEFORE TRUNCATE trigger called `nextval` twice. Event triggers and notices were repeated too.
- **Cause.** DDL runs on its own node before it has the locks of the others. It is rolled back and run again to yield to a holder's DDL.
- **Fix.** `ddl_command_start`, `sql_drop` and `ddl_command_end` fire around the loop of attempts. A REINDEX that commits for each table
  omits `ddl_command_start` when it restarts. Before any other trigger, a statement takes its locks on all nodes, and then no longer yields.
  DDL inside a trigger restarts by itself. A pooled backend omits the notices that an earlier attempt has sent, up to 1,024.
- **Cost.** From the code: a lock that a statement takes after its TRUNCATE or `table_rewrite` trigger can end in 40P01 instead of a restart.
  A TRUNCATE with a trigger makes one more request to each node.
- **Test.** `tests/ddl/regressions/test_restarted_ddl_repeats_triggers.py`.
