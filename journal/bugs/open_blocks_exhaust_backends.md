# open_blocks_exhaust_backends

- **Found by:** Taken from the project's known issues.
- **Symptom:** A thread that opens one more block than `max_backends` waits for `max_queue_wait_ms`, and gets 40001.
- **Cause:** A node accepts more clients than it can have processes, and a block needs a process from its first statement.
- **Fix for pgbench:** pgbench sends its statements without waiting, and blocked only in the `PQprepare` of a client's first statement. A lone Parse outside a block now runs on one reserve backend if all others are in use. That costs one more process.
- **Fix of the error:** The limit was reported late and as retryable. A statement now gets 53300, which names `max_backends`, after 4 s in which idle sessions held every backend and none ran a batch. That costs two atomic additions for each batch that leaves a block open, and one timer for each wait.
- **Rejected:** Failing when no backend was released for 1 s. Blocks that start together and each pause for 2 s, as for a payment, would fail although they complete today. So would the waiters behind long blocks of many short statements. No rule can tell a deadlocked client from a slow one: if every holder pauses for the same 4 s, the waiters now fail.
- **Failed:** The first version also failed a pipeline that never pauses, which ends its connection. Three tests of `busy_pipeline_loses_connection` and its relatives showed that. The error now has the condition of `statement_timeout`.
- **The limit stays** for a thread that waits for a statement inside a block. Parsing that one on the reserve would lose its table locks and its snapshot. The other options were not built:
  - More backends on demand: PostgreSQL fixes their number at its start, so this only moves the limit, and `max_backends` would bound nothing.
  - Taking the backend from an idle block: its table locks, snapshot, savepoints, cursors and pending triggers are private to the process. It would work only for a block that has used no table.
  - Accepting only `max_backends` clients, as PostgreSQL does: this refuses connections that work today. A configured `max_connections` of up to 10,000 has that effect.
- **Test:** `tests/sessions/regressions/test_open_blocks_exhaust_backends.py`.
