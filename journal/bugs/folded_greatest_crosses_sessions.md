# A folded GREATEST crossed sessions

- **Mechanism:** Shared plans (`session/pool/constant_folding.rs`).
- **Symptom:** If the comparison function of a user's operator class read a setting, one session got another's result of GREATEST or LEAST on constants.
- **Cause:** The check for a folded call ran in the hook that reports a function's execution. PostgreSQL only looks this function up.
- **Fix:** The hook of the look-up makes the same check.
- **Same kind:** A comparison of arrays, rows or ranges calls that function through the type cache, and reaches neither hook. b3081022 shares that result too. Folding a built-in function with such a parameter now keeps the plan private, whatever the element type.
- **Regression:** For GREATEST and LEAST, from 09e24d23. No release has it.
- **Test:** `test_folded_value_stays_in_its_session` in `tests/sessions/test_shared_plans.py`.
