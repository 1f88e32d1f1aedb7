# removed_node_keeps_lease

- **Found by:** A model that checked the promises, by reading.
- **Symptom:** A compute node that was cut off and refused connections ran the old body of a function after `CREATE OR REPLACE FUNCTION` had returned on another node. It needed a statement that neither speculates nor reads storage, and a short `session_timeout_ms`.
- **Cause:** DDL waits for the 500 ms catalog lease of each registered node that it skips, but first removes a skipped node whose session is fenced. That assumed that a fence takes longer than a lease.
- **Fix:** `remove_if_fenced` waits for one lease, and removes the node only if it still has no session. The fix comes from the [unreleased work](../decisions/unreleased-work.md).
- **Cost:** 0.5 s, once, for the statements that find a dead node in the registry.
- **Tests:** `tests/ddl/regressions/test_removed_node_keeps_lease.py`.
