# Other nodes reported a row wait before the waiter's own node

**Symptom.** `pg_blocking_pids` named the holder on another node, and then returned `{}` on the waiter's node, for 0.1 to 0.2 s. `test_blocker_is_found_and_terminated` failed in CI.

**Mechanism:** diagnosis across nodes.

**Cause.** The waiter's node asks the page servers only about a backend that shows a storage wait, which takes 0.1 s. Its answer to other nodes had every edge of the page servers.

**Fix.** Both use `are_storage_waits_listed`.

**Test.** `test_own_node_reports_a_wait_no_later_than_the_others` failed before.
