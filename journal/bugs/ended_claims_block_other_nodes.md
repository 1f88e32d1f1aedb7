# ended_claims_block_other_nodes

- **Found by:** A model that tested the log and the locks.
- **Symptom:** While one compute node cannot reach one page server, a healthy node's INSERT of a line for a committed order never ends (57014 after 40 s, instead of `INSERT 0 1`), although no transaction is open anywhere. Blocks on the affected node had inserted under a key reservation when that ended, and then rolled back. It does not show with `key_reservations = false`.
- **Cause:** `end_open_claims` (`crates/client/src/cluster/open_claims.rs`) builds `InstallClaims` once and repeats it without a limit, even after all its transactions have ended. `hold_reservation` logs the reservation's abort only afterwards. Requesters repeat their recall in `lock_reserved_targets`, also without a limit.
- **Fix:** `end_open_claims` stops once no open transaction has an uninstalled claim, and otherwise after `retry_timeout_ms`. The abort record then fails the commits whose claims no owner has confirmed. A request that may not wait takes a blocking reservation for a lock after 2 s, so insert checks continue under `lock_timeout`. `send_ended_transactions` retries each batch separately.
- **Cost:** Blocks whose claims stay uninstalled for `retry_timeout_ms` fail with 40001.
- **Tests:** `tests/transactions/regressions/test_ended_claims_block_other_nodes.py`, and the simulator's scenario `late-lock-requests`.
