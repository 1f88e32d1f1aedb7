# uncommitted_watermark_refuses_intent

- **Found by:** Repeated runs of a new test, of which 10 in 37 failed.
- **Mechanism:** Backpressure.
- **Symptom:** A large transaction that waited for space in the log got 53100 just as the fold that freed the space was published.
- **Cause:** While a watermark was appended but not committed, admission took the log's usage from the old watermark, and whether a fold could free more from the new one. The log looked full for good.
- **Fix:** Both come from the appended watermark. The log's real size still limits every write.
- **Cost:** None.
- **Test:** `test_intents_wait_for_space_in_the_log` in `tests/log/regressions/test_delayed_write_is_refused.py`. It meets that window in about a quarter of its runs.
