# hand_over_loses_increment

- **Found by:** The model that wrote lock-free commits, by reading, before they were turned on.
- **Mechanism:** Lock-free commits
- **Symptom:** An update of a handed-over row overwrites an acknowledged increment.
- **Cause:** The owner read its applied position after the grant. By then it could have replayed the predecessor's commit and an increment behind it. The leader looks for lock-free commits only above that position.
- **Fix:** The reply has the position from before the grant.
- **Test:** `tests/transactions/regressions/test_hand_over_loses_increment.py`.
