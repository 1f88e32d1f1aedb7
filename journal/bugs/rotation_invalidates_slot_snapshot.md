# rotation_invalidates_slot_snapshot

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After a rotation of `cluster_secret`, a role without REPLICATION got 42704 for a slot's snapshot that it had imported before.
- **Cause:** The key of the name's signature derived from that secret.
- **Fix:** The key is random, and the first export of cluster version 5 stores it in the system table of nodes.
- **Cost:** One read for each export, and for each import by a role without REPLICATION.
- **Tests:** `tests/feed/regressions/test_rotation_invalidates_slot_snapshot.py`.
