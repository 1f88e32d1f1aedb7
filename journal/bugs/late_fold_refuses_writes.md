# late_fold_refuses_writes

- **Found by:** A model that ran orders beside a slow transcoder.
- **Symptom:** With folds slower than writes, a client got 15 s of the full rate, 9 s of 53100, 18 s of the full rate, and 7 s of 53100.
- **Cause:** The leader admitted at least 1% of the limit per second, which is 115 MiB/s at the default budget, and otherwise slowed only the last 4 s of room.
- **Fix:** [Pacing by the measured fold rate](../decisions/backpressure.md).
- **Cost:** See that entry.
- **Tests:** `tests/log/regressions/test_late_fold_refuses_writes.py`, `crates/log/src/node/pacing/tests.rs`.
