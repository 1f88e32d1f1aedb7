# The override skipped a log node that had already learned the new timeline

- **Found by** `test_override_accepts_diverged_log.py`, which failed once on a busy machine.
- **Symptom:** `waterline log accept-data-loss-risk` failed with "no log leader answered".
- **Cause:** the first node accepted, and sent its new term to the second. That one then closed the command's connection, whose handshake predated the timeline, and stayed unconfirmed.
- **Wrong guess:** the new version check on open connections. The build cd63ffc fails in the same way.
- **Fix:** the command repeats the request once, on a new connection.
- **Cost:** none.
- **Test:** `tests/log/regressions/test_override_skips_node_on_new_timeline.py`.
