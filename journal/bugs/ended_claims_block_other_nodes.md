# ended_claims_block_other_nodes

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested the log and the locks.
- **Symptom:** While one compute node cannot reach one page server, a healthy node's INSERT of a line for a committed order never ends (57014 after 40 s, instead of `INSERT 0 1`), although no transaction is open anywhere. Blocks on the affected node had inserted under a key reservation when that ended, and then rolled back. It does not show with `key_reservations = false`.
- **Cause:** `end_open_claims` (`crates/client/src/cluster/open_claims.rs`) builds `InstallClaims` once and repeats it without a limit, even after all its transactions have ended. `hold_reservation` logs the reservation's abort only afterwards. Requesters repeat their recall in `lock_reserved_targets`, also without a limit. This is from reading the code; the failure does not show without the trigger.
- **Proposed fix:** A reservation must end in bounded time. Rebuild the request from the claims that are still open, and after `retry_timeout_ms` log the abort, which already fails uninstalled claims at their commit.
- **Tests:** `tests/transactions/regressions/test_ended_claims_block_other_nodes.py`, marked as an expected failure.
