# A forward step of the clock deleted files under a scan

- **Found by** a model that tested recovery.
- **Symptom:** DuckDB got HTTP 404 within 15 s of a step of ten minutes, although its lease had 300 s left.
- **Cause:** the collector compared expiry times with the system clock.
- **Fix:** the collector compares the system clock with the monotonic one, and ignores a forward step until the retention period and the longest lease have passed.
- **Limit:** a process that starts after the step cannot tell it from downtime, and believes its clock.
- **Cost:** after a step, collection can lag by that time.
- **Tests:** `tests/tiering/regressions/test_clock_step_expires_scan_lease.py`, `forward_step_takes_effect_after_the_delay_and_backward_step_at_once`.
