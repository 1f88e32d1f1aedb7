# unread_result_blocks_ddl

- **Found by:** A model that tested the gateway.
- **Symptom:** A client that stopped reading blocked DDL on every table.
- **Cause:** Its backend deferred a commit that the session's task, blocked on the socket, never registered.
- **Fix:** A batch that has sent output early commits in its backend, which holds only its own table locks meanwhile.
- **Cost:** A writing batch with over 64 KiB of output or a notice keeps its backend during the commit. Not measured.
- **Tests:** `tests/ddl/regressions/test_unread_result_blocks_ddl.py`.
