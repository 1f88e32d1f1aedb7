# Waiters for two locked rows take every backend

Open. No fix has been built.

- **Found by** a model that tested the fixes of hot rows.
- **Symptom.** With `max_backends = 40`, 80 autocommit updates by a secondary key wait for two locked rows, and an unrelated `SELECT 1` times out.
  The default `max_backends` was not tested.
- **Cause.** The limit that all rows share omits each further row's 8 granted requests: 2 × 8 + 24 = 40.
- **Origin.** A regression of [the higher limit](bug-converted_increment_overflows_row_queue.md). That stays, because its bug failed transactions without any
  idle holder, and because by arithmetic four locked rows could already take 40 backends.
- **Rejected by arithmetic.** Counting the granted requests in the limit does not help when the second row's waiters arrive after the first row's.
- **Test.** `tests/regressions/test_two_hot_rows_exhaust_backends.py`.
