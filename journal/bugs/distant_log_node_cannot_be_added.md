# `log add` failed for a distant node under load

Found by a model that tested the fixes of the log.

**Symptom.** At 5,000 commits a second and a round trip of 400 ms, the command timed out although the node had caught up.

**Cause.** A regression of 7acc8c9. A node could join only while it lacked at most 32 entries, and its acknowledgements trail by the rate times the round trip.

**Fix.** It must have reached a commit index that is at most 2 s old.

**Cost.** None.

**Test.** `tests/log/regressions/test_distant_log_node_cannot_be_added.py`, which fails on d368815.
