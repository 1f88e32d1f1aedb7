# An INSERT in a function waited under its caller's `lock_timeout`

Found by a model that tested the fixes of the executor. With `SET lock_timeout` on a function, its INSERT failed with 55P03 although
its own timeout was 0, or waited without limit.

**Cause.** The check of an inserted key is deferred, and took the setting of the moment when it ran, after the function had returned.

**Fix.** An insert sets the wait policy of its check. If that differs from the policy of the pending checks, those run first.

**Cost.** One more lock request whenever two consecutive inserts of a statement have different timeouts. Counted from the code.

**Test.** `tests/transactions/regressions/test_insert_uses_lock_timeout_of_caller.py` fails without the fix in both directions.
