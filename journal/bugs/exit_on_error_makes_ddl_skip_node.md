# exit_on_error_makes_ddl_skip_node

- **Found by:** A model that tested the core.
- **Symptom:** After `ALTER DATABASE ... SET exit_on_error = on`, a table lock with NOWAIT or `lock_timeout` passed another node's writer, and that node's open transactions failed with 40001.
- **Cause:** The session that takes the lock on the other node inherited the setting, so its timeout ended it, and the node counted as lost.
- **Fix:** That session undoes all settings of ALTER DATABASE and ALTER ROLE at its first request, as a background worker does. The sessions of the operator's commands keep the database's settings, but turn this one off.
- **Cost:** Each login of another node reads the values of all parameters.
- **Tests:** `tests/ddl/regressions/test_exit_on_error_makes_ddl_skip_node.py`.
