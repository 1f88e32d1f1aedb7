# A table lock outlasted its holder on another node

- **Found by** a model that tested the core under faults.
- **Symptom.** A transaction rolled back during a partition between two compute nodes, and its ACCESS EXCLUSIVE lock stayed on the
  other after the repair.
- **Cause.** The ROLLBACK and the close were both lost, and the other node ended such a session only if the log had fenced the
  holder's node.
- **Fix.** The transaction locks a random key in storage while it needs its sessions. Each launcher probes those keys once a
  second, and terminates a session whose key is free. TCP keepalives would not cover a proxy or a paused holder; they were not
  tried.
- **Cost.** By count, a lock and a release more for each transaction with DDL, a table lock or `setval`, if there is another node.
  A failover of the key's page server ends the sessions.
- **Test.** `tests/ddl/regressions/test_peer_session_outlives_lock_holder.py`.
