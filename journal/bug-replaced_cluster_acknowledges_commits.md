# A replaced cluster acknowledged commits (partly open)

- **Found in** the project's own docs.
- **Symptom:** with its metadata service cut off from the bucket, a cluster acknowledged an INSERT 10 s after a restore in place had replaced it.
- **Cause:** only the active metadata service looked at the bucket, and the restore did not wait for it.
- **Fix:** the restore writes a marker and waits 3 s. Every node polls for the marker each second and can log the fence.
- **Still open:** a cluster in which no node reaches the bucket. Its nodes receive exactly the messages of an outage of the object store, in which commits must continue, and the restore sees exactly what it sees when those machines are destroyed, in which case it must succeed. So no rule satisfies both promises. A lease from the bucket would stop writes in every longer outage. Contacting the old nodes helps only where they are reachable and their secret is known: the restore already refuses to run beside a node of its own configuration, and the bucket holds neither the log nodes' addresses nor the secret.
- **Cost:** 3 s for each restore in place, and one HEAD request a second for each node (counted). The wait is no guarantee if every node's request takes over 2 s.
- **Tests:** `tests/regressions/test_replaced_cluster_acknowledges_commits.py`; the open case is marked as expected to fail.
