# A `uint64` parameter of 2^63 gave an internal error

Found by a model that tested the query server.

- **Cause.** Every `uint64` was cast to `bigint`, and a failed cast of any parameter counted as internal.
- **Fix.** Such a value is `numeric`, like the literal in PostgreSQL. A failed cast, such as that of a time out of range, is `INVALID_ARGUMENT`.
- **Cost.** None.
- **Test.** `tests/analytics/regressions/test_unsigned_parameter_gets_internal_error.py`
