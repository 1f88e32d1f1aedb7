# A concurrent index build blocks the writers of a third node (open)

- **Found by** a model that tested the follow-up fixes of DDL and stored values.
- **Symptom.** Writers on compute-1 wait for as long as a transaction stays open on compute-2. a0916a8 has the bug too, and the fix of
  `concurrent_build_blocks_remote_writers` missed this case.
- **Cause.** `try_locking_request` locks one node after another. `Peer::run_request` leaves only the current node's queue, so the earlier nodes keep
  their SHARE lock.
- **No fix attempted.** The retry must move above the loop over nodes, and release the earlier nodes' locks without letting their writers starve the build.
- **Test.** `tests/regressions/test_concurrent_build_blocks_third_node.py`.
