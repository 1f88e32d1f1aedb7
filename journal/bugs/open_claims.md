# open_claims

- **Found by:** A model that reviewed the round trips of transaction blocks.
- **Symptom:** A block with a reserved insert got 40001 if it also wrote a table that was loaded during the reservation. `SELECT ... FOR UPDATE` of an absent key in a silent node's reserved range waited until that node was fenced.
- **Cause:** The log compares a commit's one `reservation_lsn` with the attachments of all its tables. `lock_reserved_targets` recalled a reservation even for a lock that its caller releases at once.
- **Fix:** After a schema change, the commit raises the position of each claim whose own table has no later attachment. A request that needs an existing row returns "absent" once the owner has applied a new position.
- **Cost:** One request for the control state in such a commit.
- **Tests:** `test_claim_commits_after_files_are_attached_to_another_table` and `test_absent_key_lock_ignores_a_silent_node` in `tests/transactions/test_open_claims.py`.
