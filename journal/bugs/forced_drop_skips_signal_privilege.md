# forced_drop_skips_signal_privilege

- **Found by:** A model that tested privileges.
- **Symptom:** A database's unprivileged owner ended a superuser's session on another node with `DROP DATABASE ... WITH (FORCE)`.
- **Cause:** Only the local sessions were checked against the dropping role.
- **Fix:** Under the database's lock, every node checks its sessions before any is terminated. The check first waits for the idle sessions that another node's DDL has left, which are a superuser's and could refuse an owner's drop. DROP and RENAME by another role now fail with 42501 before they ask the other nodes.
- **Cost:** The request needs cluster version 5. A forced drop by an ordinary role takes up to 3 s longer after DDL in that database.
- **Tests:** `tests/ddl/regressions/test_forced_drop_skips_signal_privilege.py`.
