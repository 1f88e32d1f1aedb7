# Transactions that queue for one row starve a concurrent index build (open)

- **Found by** a model that tested the follow-up fixes of DDL and stored values.
- **Symptom.** The build does not end while the row's queue takes over 20 ms. a0916a8 has the bug too.
- **Cause.** A batch of one row waits for `SINGLE_ROW_WAIT` (`index/backfill.rs`), and then joins the queue at its end again.
- **No fix attempted.** The short timeout keeps a writer from becoming the victim of a deadlock with the build. A longer one needs a request that
  always loses a deadlock.
- **Test.** `tests/regressions/test_hot_row_starves_concurrent_build.py`.
