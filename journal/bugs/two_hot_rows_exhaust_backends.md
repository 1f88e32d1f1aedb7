# Waiters for two locked rows take every backend

- **Found by** a model that tested the fixes of hot rows.
- **Symptom.** With `max_backends = 40`, 80 autocommit updates by a secondary key wait for two locked rows, and an unrelated `SELECT 1` times out.
  At the defaults, three rows and 1,100 clients took all 1,000 backends.
- **Cause.** The limit that all rows share omitted each further row's 8 granted requests: 2 × 8 + 24 = 40. The limit for one row bypassed it.
  Expired speculations, requests for several rows and insert checks had no limit at all.
- **Origin.** A regression of [the higher limit](converted_increment_overflows_row_queue.md).
- **Rejected by arithmetic.** Counting the granted requests in the limit does not help when the second row's waiters arrive after the first row's.
- **Fix.** One budget of three quarters of `max_backends`, in `blocked_backends.rs`, replaces the three kinds of `OverflowLimit`. It evicts the youngest waiter
  of the longest queue, so a full budget does not fail the first waiter of another row.
- **Rejected by reading.**
  - Counting every request in flight, which needs no listing. A slow page server, or 8 uncontended requests on a node with 10 backends, would give 40001. So the
    gateway evicts only what the lock owners list as blocked.
  - Evicting a speculation at any time. It is repeatable only until its wait expires, after about 100 ms, so a periodic check would often be late. The decision is
    made on the reply that reports the expiry.
  - A semaphore for the evicted speculations. One whose own row is free would wait behind another row's idle holder, so they retry after a delay.
- **Cost.**
  - One mutex, a hash table entry and a channel for each lock request outside a speculation. No request is added below the budget. At the budget, each page server gets 20 listings a second, and up to 200 during evictions.
  - Blocks that wait for different rows could use every backend before. Beyond 750 of them, they now get 40001.
  - The blocks of 5,000 clients on one row may now use 750 backends instead of 70, so the pool grows for longer in the first burst.
- **Measured** on a busy machine with development builds and `max_backends = 200`: 900 pgbench clients run blocks on one row for 10 s, and one client updates another row.
  Each row has three runs, which alternated with the former limits. The median was 1.6 to 3.7 ms in all of them.

  | Design | The other client's p99, ms | Its slowest statement, ms |
  |---|---|---|
  | The former limits | 8.4, 6.5, 9.0 | 164, 159, 130 |
  | A listing every 50 ms (only 8 s of each run were measured) | 8.8, 8.7, 22.8 | 675, 738, 773 |
  | The same, but 5 ms after an eviction (chosen) | 7.9, 9.1, 4.9 | 430, 371, 223 |

- **Test.** `tests/sessions/regressions/test_two_hot_rows_exhaust_backends.py`.
