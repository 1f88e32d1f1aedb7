# A function saw a commit that happened during its statement's wait for a row

- **Found by** a model that tested the fixes of hot rows.
- **Symptom.** `UPDATE orders SET total = apply_rate(total) WHERE id = 1` stored 700, where PostgreSQL stores 100.
- **Cause.** ca91588f assumed that an immutable function reads no table. PostgreSQL does not enforce that, and marks every aggregate as immutable,
  also one with a stable transition function.
- **Fix.** That part of ca91588f is undone.
- **Cost.** [function_call_overflows_row_queue](function_call_overflows_row_queue.md) again applies to immutable functions.
- **Test.** `tests/transactions/regressions/test_immutable_function_reads_after_row_wait.py`, which fails on 1fb9c331 and a0916a8.
