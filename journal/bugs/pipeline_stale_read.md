# pipeline_stale_read

- **Found by:** A model that tested the gateway.
- **Symptom:** A statement sent after a Flush missed a commit that was acknowledged before it.
- **Cause:** The position that the gateway prefetched covered every later message of the stream's transaction.
- **Fix:** The gateway puts a Flush before the statements of each read from the client. At a Flush the backend drops its position. This also covers the messages after a COPY.
- **Cost:** One position request for each later statement of a stream, and replies leave earlier. Not measured.
- **Tests:** `tests/sessions/regressions/test_pipeline_stale_read.py`. The program test also sends a Flush instead of a Sync.
