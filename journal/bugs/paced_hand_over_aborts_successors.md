# paced_hand_over_aborts_successors

- **Found by:** A model that reviewed the log's half of lock-free commits, by reading. It was reproduced by itself only in a unit test.
- **Mechanism:** The hand-over of a hot row, beside [backpressure](../decisions/backpressure.md).
- **Symptom:** While writes were paced, a commit of a handed-over row waited for 500 ms, or was aborted and ran again.
- **Cause:** Only a predecessor's arrival released its successor, and not its admission from the queue of delayed writes. A successor that had arrived first was validated while its predecessor was still in that queue.
- **Fix:** The successor of a delayed short commit joins the same queue, and is validated when it leaves that.
- **Tests:** `the_successors_of_a_delayed_commit_follow_it` in `crates/log/src/node/lock_free/tests.rs`.
