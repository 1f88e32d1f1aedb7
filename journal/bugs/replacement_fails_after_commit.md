# replacement_fails_after_commit

- **Found by:** A model that tested the fixes of refused statements.
- **Symptom:** After an overload had refused `CALL run_job('first')`, `CALL run_job('second')` committed its INSERT and then failed with FATAL 40001, so a client that retries inserts the row twice.
- **Cause:** A retry with other arguments had to have assigned every reachable parameter at its command tag. The procedure's COMMIT had already discarded the record of its assignments.
- **Fix:** That check is removed, which reopens a part of [`function_hides_refused_set`](function_hides_refused_set.md).
- **Elsewhere:** Each statement in a procedure repeats the check of the refused statements. After the procedure's COMMIT, the repeated entry was gone, so a later refused call with a computed parameter name ended the session. The check no longer ends a session in a transaction that a procedure or a DO block has started, [nor in its subtransactions](handler_fails_committed_call.md).
- **Rejected:** Keeping the assignments across the COMMIT, which would still fail a procedure whose conditional assignment does not run.
- **Regression:** Yes, of 0e352bd9. The case of the later call is older. No release had either.
- **Tests:** `tests/sessions/regressions/test_replacement_fails_after_commit.py`.
