# A log disk from before a restore overwrote the restored log

- **Found by** a model that tested operations.
- **Symptom:** one log node returned with its old disk, was elected, and replaced the logs of both healthy nodes.
- **Cause:** a restored log starts at index 1 and term 1, and nothing said that the old disk was of another history.
- **Fix:** the control state has a random cluster id. The first leader assigns it, and each restore draws a new one. Every consensus message states its sender's id and position, and is dropped on a mismatch. Handshakes carry the id too. A disk without an id is accepted only while it is empty or below the LSN at which the id was assigned.
- **Limit:** a restore by an earlier build was not covered until `log_disk_from_before_old_restore`.
- **Cost:** format and protocol 3; about 15 bytes on each consensus message and one `GetControlState` at each process's start (counted).
- **Tests:** `tests/operations/regressions/test_log_disk_from_before_restore.py`, `tests/operations/test_cluster_identity.py`, `only_nodes_of_one_history_exchange_messages`.
