# A concurrent index build blocks the writers of a third node

- **Found by** a model that tested the follow-up fixes of DDL and stored values.
- **Symptom.** Writers on compute-1 wait for as long as a transaction stays open on compute-2. a0916a8 has the bug too, and the fix of
  `concurrent_build_blocks_remote_writers` missed this case.
- **Cause.** `try_locking_request` locks one node after another. `Peer::run_request` left only the current node's queue, so the earlier nodes kept
  their SHARE lock.
- **Fix.** The retry is above the loop over nodes (`try_lock_nodes`), and releases the SHARE lock on all other nodes before it waits. Its timeout still doubles,
  so their writers cannot starve the build.
- **Cost.** By count, two more requests to each node for each retry.
- **Test.** `tests/indexes/regressions/test_concurrent_build_blocks_third_node.py`.
