# `verify` failed after a canceled DROP INDEX CONCURRENTLY

- **Found by** a model that tested client histories.
- **Symptom.** It reported entries that did not match the table.
- **Cause.** The descriptor still claimed that the index was complete.
- **Fix.** The phase that makes the index invalid commits `InvalidateIndex`, which keeps the descriptor's version for concurrent
  writers.
- **Cost.** The log has a new kind of catalog change, in format 3.
- **Test.** `tests/operations/regressions/test_verify_fails_on_invalid_index.py`.
