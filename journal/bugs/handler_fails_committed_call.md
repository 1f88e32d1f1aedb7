# handler_fails_committed_call

- **Found by:** A model that tested the late fixes.
- **Symptom:** After an overload had refused two pipelined calls of a procedure with dynamic SQL, the retry of the first committed its INSERT and then got FATAL 40001 in a block with an EXCEPTION clause. Another retry would repeat the work.
- **Cause:** `is_procedure_transaction` excluded transaction blocks, and `IsTransactionBlock` is also true in a subtransaction.
- **Fix:** In a subtransaction only the start times decide.
- **Elsewhere:** Not tried: a Query message with statements after its own COMMIT, while a later refused message is pending.
- **Regression:** Yes. 39505730 had no such check.
- **Cost:** None.
- **Tests:** `tests/sessions/regressions/test_handler_fails_committed_call.py`.
