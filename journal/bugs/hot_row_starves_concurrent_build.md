# Transactions that queue for one row starve a concurrent index build

- **Found by** a model that tested the follow-up fixes of DDL and stored values.
- **Symptom.** The build did not end while the row's queue took over 20 ms. a0916a8 has the bug too.
- **Cause.** A batch of one row waited for `SINGLE_ROW_WAIT` (`index/backfill.rs`), and then joined the queue at its end again.
- **Fix.** The wait for the row has no timeout, since that transaction holds no lock yet. The wait for a unique entry keeps it. Deadlock detection
  now sees the wait, so a row's holder that waits for the build's table lock gives 40P01 instead of a hang.
- **Cost.** Writers of the row wait once for the build's commit. Not measured.
- **Test.** `tests/indexes/regressions/test_hot_row_starves_concurrent_build.py`.
