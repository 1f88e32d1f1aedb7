# same_address_nodes_miss_revoke

- **Found by:** A model that tested privileges.
- **Symptom:** While two processes ran with one compute node's name and address, a role read a table on one after its REVOKE had returned on the other.
- **Cause:** DDL exempts processes by name and address. The new process fenced the old one's session with the log, and the old one opened another.
- **Fix:** A fenced process opens no session while a later one of its name has one. Without a session it has no catalog lease, so it runs no statement and confirms no DDL of another node. The new process waits out that lease before it serves clients.
- **Cost:** A restart that fences a session takes at least 500 ms. A node whose own request for a session was recorded but failed waits until the log has fenced that session.
- **Tests:** `tests/ddl/regressions/test_same_address_nodes_miss_revoke.py`.
