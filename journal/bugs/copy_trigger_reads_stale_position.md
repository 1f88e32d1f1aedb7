# copy_trigger_reads_stale_position

- **Found by:** A model that tested clients and connectors.
- **Symptom:** A trigger of COPY FROM STDIN missed a commit that was acknowledged before its row was sent. So did a function's first read after a sleep.
- **Cause:** The 50 ms in which snapshots share a prefetched position began at its first use, however late. And a whole COPY counted as one client message.
- **Fix:** They begin with the batch. A position is not shared once COPY has read more input, which its progress counter shows. With `track_activities` off, none is shared in that transaction.
- **Cost:** One request for each piece of input whose triggers read. Counted.
- **Test:** `tests/transactions/regressions/test_copy_trigger_reads_stale_position.py`, which failed before the fix.
