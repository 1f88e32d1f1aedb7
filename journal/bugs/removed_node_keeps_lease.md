# removed_node_keeps_lease

- **Found by:** The [promise check](../decisions/promise-check.md), by reading the change that fences a refusing compute node after 0.3 s.
- **Symptom:** A compute node that was cut off and refused connections ran the old body of a function after `CREATE OR REPLACE FUNCTION` had returned on another node. It needed a statement that neither speculates nor reads storage.
- **Cause:** DDL waits for the 500 ms catalog lease of each registered node that it skips, but first removes a skipped node whose session is fenced. That assumed that a fence takes longer than a lease. It does not after a refused connection, or with a `session_timeout_ms` under 2,500.
- **Fix:** `remove_if_fenced` waits for one lease, and removes the node only if it still has no session. `tests/ddl/test_removed_node_lease.py` failed in two of two runs before.
- **Cost:** 0.5 s, once, for the statements that find a dead node in the registry.
