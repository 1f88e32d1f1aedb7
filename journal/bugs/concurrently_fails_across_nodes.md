# Two statements with CONCURRENTLY failed on two nodes

- **Found in** the project's own list of known issues.
- **Symptom.** 40P01 or XX000 for one of two DROP INDEX CONCURRENTLY on a table, and 40P01 for one of two detaches with a common referenced table.
- **Cause.** They cannot restart, and their first commit released their lock in the queue.
- **Fix.** They queue among themselves on a connection of their own, until their last commit (`concurrent_queues.rs`).
- **Cost.** One connection to the gateway and two requests, by count. Detaches from tables that reference the same table run one at a time.
- **Test.** `tests/indexes/regressions/test_concurrently_fails_across_nodes.py`.
