# `status` missed a log member that the configuration lacked

- **Found by** a model that tested deployment, TLS and configuration.
- **Symptom:** the cluster was reported as healthy with three of four members, and the restart of one node stopped it.
- **Cause:** `status` looked only at the configured nodes.
- **Fix:** `status` compares the leader's members with its own file. A first attempt had the leader report it, but the leader reads an edited file up to a second later, and `status --wait` passed in that time.
- **Cost:** one more request to the leader for each status.
- **Test:** `tests/operations/regressions/test_status_misses_unconfigured_log_member.py`.
