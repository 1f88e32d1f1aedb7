# reinstalled_standby_is_never_ready

- **Found by:** A model that tested operations.
- **Symptom:** A replaced log node that returned with an empty directory never became ready, and `status --wait` failed from then on.
- **Cause:** It learns that it is no member from the reply to its vote request, and the driver dropped the requests of a node without a cluster id.
- **Fix:** The leader sends that reply to every candidate that is no member. Such a node still gets no vote.
- **Cost:** None.
- **Tests:** `tests/log/regressions/test_reinstalled_standby_is_never_ready.py`.
