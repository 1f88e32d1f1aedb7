# A full disk for messages ended the supervisor and its nodes

Found by a model that ran the cluster on separate machines. The fix and its test were first made in 6f70970, whose speed changes are not part of the product.

**Symptom.** When the disk that received standard error filled, `waterline machine` exited, and took its nodes with it.

**Cause.** The logging library reports a failed write on standard error, and that report panics if it fails too.

**Fix.** The report is off. **Cost.** None.

**Test.** `tests/sessions/regressions/test_full_message_disk_ends_node.py`, which fails on a0916a8.
