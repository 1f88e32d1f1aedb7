# A metadata service that started with a fast clock ended leases early

- **Found in** the project's own docs, as the limit of the fix of `clock_step_expires_scan_lease`.
- **Symptom:** DuckDB's scan failed on a deleted file within 15 s of a restart with a clock ten minutes ahead.
- **Cause:** a new process had no earlier reading to compare its clock with.
- **Fix:** the expiry clock saves its samples, each with its remaining delay, in the node's directory every second, and the next process continues from them. So repeated restarts neither shorten nor renew the delay. Without the file it starts from the time of the newest manifest.
- **Limit:** a node with an empty directory believes a manifest that a fast clock has stamped.
- **Cost:** after downtime, history expires later by that time, and by at most four hours at default settings. Not measured.
- **Tests:** `tests/tiering/regressions/test_restart_after_clock_step_expires_lease.py`, `delay_of_a_step_counts_the_uptime_of_all_processes`.
