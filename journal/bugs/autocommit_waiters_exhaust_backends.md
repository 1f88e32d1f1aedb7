# Autocommit waiters took all backends

Found by a model that tested the fixes of hot-row queues.

**Symptom.** Behind one idle holder, statements that do not speculate left no backend even for `pg_terminate_backend`.

**Cause.** d5487c5c removed the row queue's limit for statements outside a block.

**Fix.** That commit is undone.

**Cost.** `function_call_overflows_row_queue` and `converted_increment_overflows_row_queue` are open again.

**Test.** `tests/sessions/regressions/test_autocommit_waiters_exhaust_backends.py`, which fails on 99d5f002.
