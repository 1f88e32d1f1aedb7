# failing_transcoder_stays_active

- **Found by:** A model that tested the limits.
- **Symptom:** A transcoder with a full disk stayed active beside a healthy standby.
- **Cause:** The coordinator deposed only silent nodes.
- **Fix:** A standby without a problem replaces a transcoder or metadata service that has reported one for 15 s.
- **Cost:** If the cause is shared, the nodes take turns every 15 s, and each new transcoder reads the unfolded log again.
- **Tests:** `tests/tiering/regressions/test_failing_transcoder_stays_active.py`, `a_standby_without_a_problem_takes_over_from_a_node_with_a_lasting_one`.
