# workers_inherit_database_role

- **Found by:** A model that tested privileges.
- **Symptom:** After `ALTER DATABASE ... SET role`, deleted values stayed in `pg_stats`, and a node that missed a CREATE DATABASE closed all its sessions.
- **Cause:** The background workers overrode five of the database's settings and inherited the rest.
- **Fix:** They undo every setting of ALTER DATABASE and ALTER ROLE, except `default_statistics_target` and custom parameters.
- **Cost:** None.
- **Tests:** `tests/ddl/regressions/test_workers_inherit_database_role.py`.
