# handed_over_node_is_no_successor

- **Found by:** A model that tested client histories under faults.
- **Symptom:** For 60 s after a hand-over of a page server that kept running, the death of another was not failed over.
- **Cause:** A process that had handed over was no candidate for any duty, whatever had become of the holder.
- **Fix:** It takes the duties of a holder that has failed, or that hands over at least 10 s later. That applies to transcoders and metadata services too.
- **Cost:** None.
- **Tests:** `tests/log/regressions/test_handed_over_node_is_no_successor.py`, `a_node_that_has_handed_over_replaces_a_dead_one`, `a_node_that_keeps_running_after_its_hand_over_accepts_a_later_one`.
